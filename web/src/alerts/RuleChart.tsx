// A rule's measure over its last windows, with its limits, to choose those by.

import { useMemo } from "react";
import { useRefreshing } from "../api/refreshing";
import { pause } from "../api/request";
import type { AlertRule } from "../api/saved";
import * as api from "../api/search";
import { byTime, leadingMeasure } from "../records/steps";
import { POLL_MS } from "../saved/drafts";
import type { Limits } from "../table/chart";
import { ResultChart } from "../table/ResultChart";
import { lengthMs } from "../time/format";
import { Age } from "../ui/Age";
import { Caveats } from "../ui/Caveats";
import { Loading } from "../ui/Notice";
import { refreshes } from "../url/route";

/** Few enough that a rule with thousands of groups stays within a search's limit on those. */
const WINDOWS = 24;
const TYPING_PAUSE_MS = 700;

export function RuleChart({ rule }: { rule: AlertRule }) {
  const [, length, unit] = /^(\d+)([smhd])$/.exec(rule.window ?? "") ?? [];
  const query = length && byTime(rule.query, rule.window);
  if (!query) return null;
  const { signal = "logs", filters = [] } = rule;
  const scope = api.rounded({ signal, query, filters, from: `now-${WINDOWS * +length}${unit}`, to: "now" });
  return (
    <>
      <h3>The last {WINDOWS} windows</h3>
      <div className="pane rule-chart">
        <Measure scope={scope} measure={leadingMeasure(rule.query)} limits={rule} everyMs={lengthMs(rule.every)} />
      </div>
      {rule.every !== rule.window && (
        <p className="muted rule-note">
          Each point covers a fixed {rule.window}. The rule’s window slides, so it can reach values that no point has.
        </p>
      )}
    </>
  );
}

function Measure({
  scope,
  measure,
  limits,
  everyMs,
}: {
  scope: api.Scope;
  measure: number;
  limits: Limits;
  everyMs: number;
}) {
  const refreshMs = Math.max(everyMs, POLL_MS);
  const answer = useRefreshing(
    ["rule", "chart", scope, refreshes.use()],
    (signal) => pause(TYPING_PAUSE_MS).then(() => api.table(scope, signal)),
    refreshMs,
  );
  const data = useMemo(() => answer.data && onlyMeasure(answer.data, measure), [answer.data, measure]);
  // The preview below says what is wrong with the rule itself.
  if (answer.error && !data) return <p className="muted">This search could not be drawn.</p>;
  if (!data) return <Loading>Searching</Loading>;
  if (data.rows.length === 0) return <p className="muted">Nothing matches.</p>;
  return (
    <>
      <Age of={answer} refreshMs={refreshMs} />
      <Caveats answers={[data]} />
      <ResultChart key={`${limits.above} ${limits.below}`} table={data} elapsed={api.elapsed(data)} limits={limits} />
    </>
  );
}

/** A rule judges no other. */
function onlyMeasure(table: api.StatsTable, measure: number): api.StatsTable {
  const groups = table.roles?.filter((role) => role === "group" || role === "time").length ?? 0;
  const cut = <T,>(all: T[]) => all.filter((_, at) => at < groups || at === groups + measure);
  return {
    ...table,
    columns: cut(table.columns),
    types: cut(table.types),
    roles: table.roles && cut(table.roles),
    rows: table.rows.map(cut),
  };
}
