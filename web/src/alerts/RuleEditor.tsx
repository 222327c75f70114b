// A rule's form, and when it would have fired. Fields that the form lacks, such as its labels, are kept.

import { skipToken, useQuery } from "@tanstack/react-query";
import { useState, type ReactNode } from "react";
import { pause } from "../api/request";
import * as api from "../api/saved";
import { FilterChips } from "../records/FilterChips";
import { onlyServices } from "../records/filters";
import { ignoreSecondClick, type Editing } from "../saved/drafts";
import { exploreRoute } from "../saved/queries";
import { duration, lengthMs } from "../time/format";
import { Choice } from "../ui/Choice";
import { Loading } from "../ui/Notice";
import { Link, navigate } from "../url/navigation";
import { refreshes } from "../url/route";
import { AlertList } from "./AlertList";
import { LimitInput } from "./LimitInput";
import { judgesDuration } from "./limits";
import { RuleChart } from "./RuleChart";

/** A preview is some hundred searches, so it waits longer for typing to end than one does. */
const PREVIEW_PAUSE_MS = 700;

interface Props {
  editing: Editing<"alerts">;
  /** What the form shows: the draft, if there is one. */
  draft: api.Item<"alerts">;
  isNew: boolean;
  badge: ReactNode;
  children: ReactNode;
}

const LABELS = {
  window: "Over",
  every: "Every",
  for: "For",
  above: "Above",
  below: "Below",
  no_data: "Or without data",
  description: "Description",
  query: "Query",
};
const FIELD = new RegExp(`^(${Object.keys(LABELS).join("|")})(?=[:,])|\`(${Object.keys(LABELS).join("|")})\``, "g");

/** The server speaks of a document's fields and lines, and the form has neither. */
const inFormsWords = (message: string) =>
  message
    .replace(/ at line \d+ column \d+$/, "")
    .replace(FIELD, (_, first?: keyof typeof LABELS, named?: keyof typeof LABELS) => `“${LABELS[(first ?? named)!]}”`);

const showList = () => navigate({ view: "alerts", params: {} });

export function RuleEditor({ editing, draft, isNew, badge, children }: Props) {
  // Each makes the form anew, so that its fields forget what was typed.
  const [cancels, setCancels] = useState(0);
  const cancel = () => {
    editing.cancel();
    setCancels(cancels + 1);
  };
  const rule = draft.document;
  // A search has no `services`, so it needs a filter to read what the rule does.
  const asSearch = rule.services ? { ...rule, filters: [...(rule.filters ?? []), onlyServices(rule.services)] } : rule;
  const edit = (changes: Partial<api.AlertRule>) => editing.setDraft({ ...draft, document: { ...rule, ...changes } });
  const length = (key: "window" | "every" | "for") => (
    <label>
      {LABELS[key]}
      <input
        placeholder={key === "for" ? "0s" : "5m"}
        required={key !== "for"}
        value={rule[key] ?? ""}
        onChange={({ target }) => edit({ [key]: target.value.trim() ? target.value : undefined })}
      />
    </label>
  );
  const limit = (key: "above" | "below") => (
    <LimitInput
      label={LABELS[key]}
      value={rule[key]}
      isDuration={judgesDuration(rule)}
      onChange={(it) => edit({ [key]: it })}
    />
  );
  return (
    <>
      <form
        key={cancels}
        onSubmit={(event) => {
          event.preventDefault();
          editing.save(isNew ? { ...draft, name: draft.name.trim() } : draft, showList);
        }}
      >
        <div className="rule-row">
          {badge}
          {!isNew ? (
            <h1 className="saved-title grow clip">{draft.name}</h1>
          ) : (
            <input
              className="grow"
              aria-label="Name"
              placeholder="The rule's name"
              required
              pattern=".*\S.*"
              value={draft.name}
              onChange={({ target }) => editing.setDraft({ ...draft, name: target.value })}
            />
          )}
          {!isNew && (
            <button
              type="button"
              disabled={editing.isPending}
              onClick={() => confirm(`Delete ${draft.name}?`) && editing.remove(draft, showList)}
            >
              Delete
            </button>
          )}
          {editing.draft && (
            <>
              <span className="kind">Not saved yet</span>
              <button type="button" disabled={editing.isPending} onClick={cancel}>
                Cancel
              </button>
            </>
          )}
          <button className="primary" disabled={editing.isPending} onClickCapture={ignoreSecondClick}>
            {editing.saveLabel}
          </button>
        </div>
        <div className="rule-row">
          <select
            aria-label="Signal"
            value={rule.signal}
            onChange={({ target }) => edit({ signal: target.value === "spans" ? "spans" : "logs" })}
          >
            <option>logs</option>
            <option>spans</option>
          </select>
          <input
            className="grow mono"
            aria-label="Query"
            value={rule.query}
            onChange={({ target }) => edit({ query: target.value })}
          />
          <FilterChips filters={rule.filters ?? []} onChange={(filters) => edit({ filters })} />
          {rule.services && <span className="muted">Only in {rule.services.join(", ")}</span>}
          <Link to={exploreRoute(asSearch, {})}>Open in Explore</Link>
        </div>
        <div className="rule-row">
          {limit("above")}
          {limit("below")}
          {length("window")}
          {length("every")}
          {length("for")}
          <label>
            <input
              type="checkbox"
              checked={rule.no_data ?? false}
              onChange={({ target }) => edit({ no_data: target.checked || undefined })}
            />
            {LABELS.no_data}
          </label>
        </div>
        {lengthMs(rule.window) > 0 && lengthMs(rule.window) < lengthMs(rule.every) && (
          <p className="bad" role="note">
            {LABELS.window} is shorter than {LABELS.every}, so this rule never reads the time between two windows.
          </p>
        )}
        <div className="rule-row">
          <textarea
            className="grow"
            aria-label="Description"
            placeholder="What it means, and what to do. {{ $labels.service }} and {{ $value }} are filled in."
            value={rule.description ?? ""}
            onChange={({ target }) => edit({ description: target.value || undefined })}
          />
        </div>
        {editing.problem && (
          <p className="bad" role="alert">
            {inFormsWords(editing.problem)}
          </p>
        )}
      </form>
      <RuleChart rule={asSearch} />
      {children}
      <Preview rule={{ ...rule, description: undefined }} />
    </>
  );
}

function Preview({ rule }: { rule: api.AlertRule }) {
  const [from, setFrom] = useState("now-1h");
  const hasCondition = rule.above != null || rule.below != null || rule.no_data;
  const isComplete = hasCondition && rule.window && rule.every;
  const { data, error } = useQuery({
    queryKey: ["rule", "preview", rule, from, refreshes.use()],
    queryFn: isComplete
      ? ({ signal }) => pause(PREVIEW_PAUSE_MS).then(() => api.previewRule(rule, from, signal))
      : skipToken,
  });
  return (
    <>
      <h3>When it would have fired</h3>
      <div className="rule-row">
        <Choice
          label="Preview of"
          value={from}
          options={["1h", "6h", "24h", "7d"].map((it) => [`now-${it}`, `Last ${it}`])}
          onChange={setFrom}
        />
        <span className="muted">{data && verdictOf(data, rule)}</span>
      </div>
      {!isComplete ? (
        <p className="muted">
          {hasCondition ? "Give a length for Over and Every." : "Give a number for Above or Below."}
        </p>
      ) : error ? (
        <p className="bad">{inFormsWords(error.message)}</p>
      ) : data ? (
        <AlertList label="Preview" alerts={data.alerts} />
      ) : (
        <Loading>Evaluating</Loading>
      )}
    </>
  );
}

/** A long preview skips windows, so it cannot say that the rule would never have fired. */
function verdictOf({ alerts, more, step_ms }: api.RulePreview, { every }: api.AlertRule): string {
  const step = duration(step_ms * 1e6);
  const verdict =
    step_ms > lengthMs(every)
      ? `Judged only every ${step}. The rule is judged every ${every}, so it can fire at times that are not listed.`
      : `${alerts.length === 0 ? "Never, judged" : "Judged"} every ${step}.`;
  return more ? `${verdict} There may have been more.` : verdict;
}
