// The table that a query's steps give, and controls that write a `stats` step for those who would rather click.

import { useMemo } from "react";
import { ApiError } from "../api/request";
import type * as api from "../api/search";
import { nameInSteps } from "../records/filters";
import { spellName } from "../records/query";
import { readSort, readStats, rowsQuery, withAllGroups, writeStats, type SimpleStats } from "../records/steps";
import { hasGroups } from "../table/chart";
import { ExportButton } from "../table/ExportButton";
import { sortKeys } from "../table/order";
import { ResultChart } from "../table/ResultChart";
import { ResultTable } from "../table/ResultTable";
import { Skipped } from "../table/Skipped";
import { beside } from "../table/beside";
import { useSorted, type Sorting } from "../table/sorting";
import { absolute, type Interval } from "../time/range";
import { Caveats } from "../ui/Caveats";
import { Choice } from "../ui/Choice";
import { SoFar } from "../ui/Cost";
import { Loading, Notice } from "../ui/Notice";
import { whole } from "../ui/numbers";
import { amend, editSearch, useRoute } from "../url/navigation";
import { allRows } from "./export";
import { Refusal } from "./Refusal";
import { useTable } from "./results";
import { sortRows } from "./RowTools";

const WEEK_MS = 7 * 86_400_000;
const MEASURES = ["count", "distinct", "sum", "avg", "min", "max", "p50", "p95", "p99"];

interface Props {
  /** With the whole query. Undefined until its snapshot is known. */
  scope?: api.Scope;
  /** The answer for `scope`. */
  now: ReturnType<typeof useTable>;
  /** The part of its range that its snapshot has seen. */
  elapsed?: Interval;
  query: string;
  fields: api.Field[];
  onCompare(interval: Interval): void;
}

export function StatsView({ scope, now, elapsed, query, fields, onCompare }: Props) {
  const { params } = useRoute();
  const [fromMs, toMs] = [scope?.from, scope?.to].map((end) => Date.parse(end ?? "") - WEEK_MS) as [number, number];
  const weekAgo =
    scope && params.week && toMs ? { ...scope, ...absolute({ fromMs, toMs }), query: withAllGroups(query) } : undefined;
  const then = useTable(weekAgo);
  // A pasted line that is no valid query is a mistake in a range that lacks it.
  const lacksLine = then.error instanceof ApiError && then.error.at !== undefined;
  const wasEmpty = lacksLine || then.data?.rows.length === 0;
  const shown = now.data ?? now.preview;
  // Beside a preview, groups that are yet to be found would seem to have vanished.
  const joined = useMemo(
    () => (now.data && then.data?.rows.length ? beside(now.data, then.data, WEEK_MS) : undefined),
    [now.data, then.data],
  );
  // Only the server can sort rows of which the table has just the first, and only it can give the rest.
  const isCut = Boolean(shown?.more);
  const { table = shown, ...inBrowser } = useSorted(isCut ? undefined : (joined ?? shown));
  const isChart = !params.grid && Boolean(shown && hasGroups(shown));
  const remark =
    !now.data || !(then.data || wasEmpty)
      ? undefined
      : wasEmpty
        ? "Nothing matched a week earlier."
        : !joined
          ? "Last week cannot be set beside this. That takes a stats step, all its groups, and steps of time that divide a week."
          : !joined.all_groups && "Last week is shown only for the groups that the steps keep this week.";
  const [stats, error] = [readStats(query), now.error ?? (lacksLine ? null : then.error)];
  // A step that has been typed over, and that the controls cannot show, is sent as it is.
  const change = (changes: Partial<SimpleStats>) =>
    editSearch((text) => {
      const typed = readStats(text);
      return typed || rowsQuery(text) === text ? writeStats(text, { ...(typed ?? stats!), ...changes }) : text;
    });
  return (
    <>
      <Caveats answers={[now.data, then.data]} />
      <div className="bar result-tools">
        {stats && <Controls stats={stats} fields={fields} onChange={change} />}
        <SoFar preview={now.preview} />
        <span className="grow clip muted">{now.data?.more && `The first ${whole(now.data.rows.length)} rows.`}</span>
        <button
          className="small"
          aria-pressed={Boolean(params.week)}
          onClick={() => amend({ week: params.week ? undefined : "1" })}
        >
          Beside last week
        </button>
        <Choice
          label="Show as"
          value={params.grid}
          options={[
            [undefined, "Graph"],
            ["1", "Table"],
          ]}
          onChange={(grid) => amend({ grid })}
        />
        <ExportButton
          table={now.data && ((stop) => (isCut ? allRows(scope!, stop) : table!))}
          answers={[now.data, then.data]}
        />
      </div>
      {remark && <p className="aside">{remark}</p>}
      <Skipped table={now.data} />
      {error ? (
        <Refusal query={query} error={error} />
      ) : !table || (now.preview && table.rows.length === 0) ? (
        <Loading>Counting</Loading>
      ) : table.rows.length === 0 ? (
        <Notice title="No group is left">Loosen a step.</Notice>
      ) : isChart ? (
        <ResultChart table={table} elapsed={elapsed} onSelect={onCompare} />
      ) : (
        <ResultTable table={table} {...(isCut ? onServer(query, table.columns) : inBrowser)} />
      )}
    </>
  );
}

/** Sorts a table of rows by a `sort` step. */
function onServer(query: string, columns: string[]): Sorting {
  const orders = sortKeys(columns).flatMap((key, at) =>
    ["", "-"].map((sign) => [sign + key, sign + nameInSteps(spellName(columns[at]!))]),
  );
  return {
    order: orders.find(([, step]) => step === readSort(query))?.[0] ?? "",
    onSort: (order) => sortRows(orders.find(([name]) => name === order)?.[1] ?? ""),
  };
}

function Controls(props: { stats: SimpleStats; fields: api.Field[]; onChange(changes: Partial<SimpleStats>): void }) {
  const { stats, fields, onChange } = props;
  const spelt = ({ name, source }: api.Field) =>
    source === "column" ? name.replace(/^duration_ns$/, "duration") : name === "time" ? `${source}.time` : name;
  const isNumber = ({ values }: api.Field) =>
    values.length > 0 && values.every(({ value }) => /^-?[\d.]+$/.test(value) && !isNaN(+value));
  const [names, numbers] = [fields.map(spelt), fields.filter(isNumber).map(spelt)];
  const choices = (measure: string) => (measure === "distinct" ? names : numbers);
  const setMeasure = (measure: string) => {
    const of = choices(measure).includes(stats.of) ? stats.of : (choices(measure)[0] ?? "duration");
    onChange({ measure, of: measure === "count" ? "" : of });
  };
  return (
    <>
      <Select label="Measure" value={stats.measure} options={MEASURES} onChange={setMeasure} />
      {stats.of && (
        <>
          of
          <Select
            label="Of"
            value={stats.of}
            options={choices(stats.measure)}
            onChange={(of) => onChange({ measure: stats.measure, of })}
          />
        </>
      )}
      by
      <Select label="By" value={stats.by} options={["", "pattern", ...names]} onChange={(by) => onChange({ by })} />
      <button
        className="small"
        aria-pressed={Boolean(stats.time)}
        onClick={() => onChange({ time: stats.time ? "" : "time()" })}
      >
        Over time
      </button>
    </>
  );
}

function Select(props: { label: string; value: string; options: string[]; onChange(value: string): void }) {
  return (
    <select aria-label={props.label} value={props.value} onChange={({ target }) => props.onChange(target.value)}>
      {[...new Set([...props.options, props.value])].map((option) => (
        <option key={option} value={option}>
          {option || "nothing"}
        </option>
      ))}
    </select>
  );
}
