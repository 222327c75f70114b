// Every rule with its state, the worst first, or one rule to look at and to change.

import "../saved/saved.css";
import "./alerts.css";
import { useQuery } from "@tanstack/react-query";
import * as api from "../api/saved";
import { filtersOf } from "../records/filters";
import { POLL_MS, useEditing, useFollowed } from "../saved/drafts";
import { Outdated } from "../saved/Outdated";
import { exactDuration } from "../time/format";
import { Failure, Loading, Notice } from "../ui/Notice";
import { figure, whole } from "../ui/numbers";
import { amend, Link, useRoute } from "../url/navigation";
import { AlertList } from "./AlertList";
import { judgesDuration } from "./limits";
import { RuleEditor } from "./RuleEditor";

const SHOWN_MAX = 300;
const WORST_FIRST = ["failing", "firing", "pending", "new", "ok"];

export function Alerts() {
  const { params } = useRoute();
  const id = JSON.stringify(params.name ?? [params.q, params.signal, params.filters]);
  const rules = useFollowed("alerts", id);
  const statuses = useQuery({
    queryKey: ["saved", "statuses"],
    queryFn: async ({ signal }) => new Map((await api.ruleStatuses(signal)).map((it) => [it.name, it])),
    refetchInterval: POLL_MS,
  });
  if (!rules.data) return rules.error ? <Failure error={rules.error} /> : <Loading>Loading rules</Loading>;
  const statusOf = (name: string) => (statuses.error ? undefined : statuses.data?.get(name));
  const unknown = statuses.error ? (
    <p className="bad" role="alert">
      The states are unknown: {statuses.error.message}
    </p>
  ) : (
    rules.error && <Outdated error={rules.error} />
  );
  const refusal = [...(statuses.data?.values() ?? [])].find(
    (it) => it.delivery_error && (!params.name || it.name === params.name),
  );
  const undelivered = refusal && (
    <p className="bad" role="alert">
      A receiver does not confirm alerts, so they are being sent again. {refusal.delivery_error}
    </p>
  );

  if (params.name || params.q) {
    const stored = rules.data.find((it) => it.name === params.name);
    return (
      <div className="scrolls saved-page">
        {unknown || undelivered}
        <OneRule key={id} id={id} stored={stored} status={stored && statusOf(stored.name)} />
      </div>
    );
  }

  const rank = (name: string) => WORST_FIRST.indexOf(statusOf(name)?.state ?? "new");
  const sought = (params.find ?? "").toLowerCase();
  const found = rules.data.filter((it) => `${it.name} ${it.document.query}`.toLowerCase().includes(sought));
  found.sort((a, b) => rank(a.name) - rank(b.name));
  return (
    <div className="scrolls saved-page">
      <div className="rule-row">
        <input
          className="grow"
          aria-label="Find a rule"
          placeholder="Find a rule"
          value={params.find ?? ""}
          onChange={({ target }) => amend({ find: target.value })}
        />
        <Link
          className="button primary"
          to={{ view: "alerts", params: { q: "level:error | stats count() by service" } }}
        >
          New rule
        </Link>
      </div>
      {unknown || undelivered}
      {rules.data.length === 0 && (
        <Notice title="There is no alert rule yet">Make one here, or from the bookmark beside any search.</Notice>
      )}
      <ul className="saved-list" aria-label="Rules">
        {found.slice(0, SHOWN_MAX).map(({ name, document }) => (
          <li key={name}>
            <State of={statusOf(name)} />
            <Link to={{ view: "alerts", params: { name } }}>{name}</Link>
            <span className="clip mono muted">{document.query}</span>
            <span className="grow rule-condition">{conditionOf(document)}</span>
            <span className="clip">
              {statusOf(name)
                ?.firing.slice(0, 5)
                .map((it) => Object.values(it.labels).join(" "))
                .join(", ")}
            </span>
          </li>
        ))}
      </ul>
      {found.length > SHOWN_MAX && (
        <p className="list-end">{whole(found.length - SHOWN_MAX)} more. Type to find one.</p>
      )}
    </div>
  );
}

/** The rule that the address names, or a new one of its search. */
function OneRule({ id, stored, status }: { id: string; stored?: api.Item<"alerts">; status?: api.RuleStatus }) {
  const { params } = useRoute();
  const editing = useEditing("alerts", id, stored);
  const signal = params.signal === "spans" ? "spans" : "logs";
  const blank: api.AlertRule = { query: params.q!, signal, filters: filtersOf(params), window: "5m", every: "30s" };
  const draft = editing.draft ?? (params.name ? stored : { name: "", document: blank });
  if (!draft) return <Notice title="No rule has this name" />;
  return (
    <RuleEditor editing={editing} draft={draft} isNew={!params.name} badge={<State of={status} />}>
      {status && status.firing.length + status.history.length > 0 && (
        <>
          <h3>Its alerts</h3>
          <AlertList label="Its alerts" alerts={[...status.firing, ...status.history]} />
        </>
      )}
    </RuleEditor>
  );
}

/** Such as "above 50 or no data in 5m". */
function conditionOf(rule: api.AlertRule): string {
  const { above, below, no_data, window } = rule;
  const show = judgesDuration(rule) ? exactDuration : figure;
  const causes = [
    above != null && `above ${show(above)}`,
    below != null && `below ${show(below)}`,
    no_data && "no data",
  ];
  return `${causes.filter(Boolean).join(" or ")} in ${window}`;
}

const State = ({ of }: { of?: api.RuleStatus }) =>
  of && (
    <span className="rule-state" data-state={of.state}>
      {of.state === "ok" && of.no_data ? "no data" : of.state}
    </span>
  );
