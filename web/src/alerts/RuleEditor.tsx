// A rule's form, and when it would have fired. Fields that the form lacks, such as its labels, are kept.

import { skipToken, useQuery } from "@tanstack/react-query";
import { useState, type ReactNode } from "react";
import { pause } from "../api/request";
import * as api from "../api/saved";
import { onlyServices } from "../records/filters";
import { exploreRoute, useChange } from "../saved/queries";
import { duration } from "../time/format";
import { Choice } from "../ui/Choice";
import { Loading } from "../ui/Notice";
import { Link, navigate } from "../url/navigation";
import { AlertList } from "./AlertList";
import { RuleChart } from "./RuleChart";

/** A preview is some hundred searches, so it waits longer for typing to end than one does. */
const PREVIEW_PAUSE_MS = 700;

export function RuleEditor({
  item,
  badge,
  children,
}: {
  item: api.Item<"alerts">;
  badge: ReactNode;
  children: ReactNode;
}) {
  // It keeps the revision from which it was made.
  const [draft, setDraft] = useState(item);
  const change = useChange(() => navigate({ view: "alerts", params: {} }));
  const rule = draft.document;
  // A search has no `services`, so it needs a filter to read what the rule does.
  const asSearch = rule.services ? { ...rule, filters: [...(rule.filters ?? []), onlyServices(rule.services)] } : rule;
  const edit = (changes: Partial<api.AlertRule>) => setDraft({ ...draft, document: { ...rule, ...changes } });
  const length = (key: "window" | "every" | "for", label: string) => (
    <label>
      {label}
      <input
        placeholder="0s"
        value={rule[key] ?? ""}
        onChange={({ target }) => edit({ [key]: target.value || undefined })}
      />
    </label>
  );
  const limit = (key: "above" | "below", label: string) => (
    <label title="A span's duration is in nanoseconds: 250 ms is 250e6">
      {label}
      <input
        type="number"
        step="any"
        defaultValue={rule[key]}
        onChange={({ target }) => edit({ [key]: target.value ? +target.value : undefined })}
      />
    </label>
  );
  return (
    <>
      <form
        onSubmit={(event) => {
          event.preventDefault();
          change.run(() => api.save("alerts", draft));
        }}
      >
        <div className="rule-row">
          {badge}
          {item.revision ? (
            <h1 className="saved-title grow clip">{item.name}</h1>
          ) : (
            <input
              className="grow"
              aria-label="Name"
              placeholder="The rule's name"
              required
              value={draft.name}
              onChange={({ target }) => setDraft({ ...draft, name: target.value })}
            />
          )}
          {item.revision && (
            <button
              type="button"
              onClick={() => confirm(`Delete ${item.name}?`) && change.run(() => api.remove("alerts", draft))}
            >
              Delete
            </button>
          )}
          <button className="primary" disabled={change.isPending}>
            Save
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
          {rule.filters?.map((filter) => (
            <code key={filter}>{filter}</code>
          ))}
          {rule.services && <span className="muted">Only in {rule.services.join(", ")}</span>}
          <Link to={exploreRoute(asSearch, {})}>Open in Explore</Link>
        </div>
        <div className="rule-row">
          {limit("above", "Above")}
          {limit("below", "Below")}
          {length("window", "Over")}
          {length("every", "Every")}
          {length("for", "For")}
          <label>
            <input
              type="checkbox"
              checked={rule.no_data ?? false}
              onChange={({ target }) => edit({ no_data: target.checked || undefined })}
            />
            Or without data
          </label>
        </div>
        <div className="rule-row">
          <input
            className="grow"
            aria-label="Description"
            placeholder="What it means, and what to do"
            value={rule.description ?? ""}
            onChange={({ target }) => edit({ description: target.value || undefined })}
          />
        </div>
        {change.error && (
          <p className="bad" role="alert">
            {change.error.message}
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
  const { data, error } = useQuery({
    queryKey: ["preview", rule, from],
    queryFn: hasCondition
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
        <span className="muted">
          {data &&
            `${data.alerts.length === 0 ? "Never, judged" : "Judged"} every ${duration(data.step_ms * 1e6)}.${data.more ? " There may have been more." : ""}`}
        </span>
      </div>
      {!hasCondition ? (
        <p className="muted">Give a number for Above or Below.</p>
      ) : error ? (
        <p className="bad">{error.message}</p>
      ) : data ? (
        <AlertList label="Preview" alerts={data.alerts} />
      ) : (
        <Loading>Evaluating</Loading>
      )}
    </>
  );
}
