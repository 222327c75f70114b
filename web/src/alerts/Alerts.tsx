// Every rule with its state, the worst first, or one rule to look at and to change.

import "../saved/saved.css";
import "./alerts.css";
import { useQuery, useQueryClient } from "@tanstack/react-query";
import { useEffect } from "react";
import * as api from "../api/saved";
import { filtersOf } from "../records/filters";
import { POLL_MS, useEditing, useFollowed } from "../saved/drafts";
import { Outdated } from "../saved/Outdated";
import { exactDuration, fullTime, timeZone } from "../time/format";
import { Failure, Loading, Notice } from "../ui/Notice";
import { figure, whole } from "../ui/numbers";
import { amend, Link, useRoute } from "../url/navigation";
import { AlertList } from "./AlertList";
import { judgesCount, judgesDuration } from "./limits";
import { RuleEditor } from "./RuleEditor";

const SHOWN_MAX = 300;
const GROUPS_NAMED_MAX = 5;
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
          to={{ view: "alerts", params: { q: "level>=error | stats count() by service" } }}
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
            <State of={statusOf(name)} rule={document} />
            <Link to={{ view: "alerts", params: { name } }}>{name}</Link>
            <span className="clip mono muted">{document.query}</span>
            <span className="grow rule-condition">{conditionOf(document)}</span>
            <Muted of={statusOf(name)} />
            <span className="clip">{groupsOf(statusOf(name)?.firing ?? [])}</span>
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
  const [editing, zone] = [useEditing("alerts", id, stored), timeZone.use()];
  const signal = params.signal === "spans" ? "spans" : "logs";
  const blank: api.AlertRule = { query: params.q!, signal, filters: filtersOf(params), window: "5m", every: "30s" };
  const draft = editing.draft ?? (params.name ? stored : { name: "", document: blank });
  // The chart and the preview follow the state.
  const client = useQueryClient();
  const alerts = JSON.stringify([status?.state, status?.firing.map((it) => it.began), status?.history[0]?.ended]);
  useEffect(() => () => void client.invalidateQueries({ queryKey: ["rule"] }), [alerts]);
  if (!draft) return <Notice title="No rule has this name" />;
  return (
    <RuleEditor
      editing={editing}
      draft={draft}
      isNew={!params.name}
      badge={stored && <State of={status} rule={stored.document} />}
    >
      <Muted of={status} />
      {status?.judged_from && (
        <p className="muted rule-note">
          Late records can still raise an alert in windows that end from{" "}
          {fullTime(Date.parse(status.judged_from), zone).replace(/\.\d+$/, "")} on. A change of the condition closes
          all but the newest.
        </p>
      )}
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

function groupsOf(firing: api.Alert[]): string {
  const named = firing.slice(0, GROUPS_NAMED_MAX).map((it) => Object.values(it.labels).join(" "));
  return (firing.length > named.length ? `${whole(firing.length)} groups, such as ` : "") + named.join(", ");
}

/** A mute can end an alert, or raise one for silence. */
function Muted({ of }: { of?: api.RuleStatus }) {
  const services = [...new Set(of?.muted?.map((it) => it.service))];
  return (
    services.length > 0 && (
      <span className="clip bad" role="note">
        lacks the muted logs of {services.join(", ")}
      </span>
    )
  );
}

/** A count of no rows is 0, and the rule has judged that. Any other measure of no rows is nothing to judge. */
const State = ({ of, rule }: { of?: api.RuleStatus; rule: api.AlertRule }) =>
  of && (
    <span className="rule-state" data-state={of.state}>
      {of.state !== "ok" || !of.no_data ? of.state : judgesCount(rule) ? "ok: 0 rows" : "no data"}
    </span>
  );
