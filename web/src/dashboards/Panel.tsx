// One search of a dashboard: a chart, some figures, or its newest rows.

import type { ReactNode } from "react";
import { useRefreshing } from "../api/refreshing";
import type * as saved from "../api/saved";
import * as api from "../api/search";
import { Lines } from "../records/Lines";
import { rowsQuery } from "../records/steps";
import { exploreRoute } from "../saved/queries";
import { hasGroups } from "../table/chart";
import { ResultChart, showMeasure } from "../table/ResultChart";
import { ResultTable } from "../table/ResultTable";
import { Skipped } from "../table/Skipped";
import type { Interval, Range } from "../time/range";
import { Age } from "../ui/Age";
import { Caveats } from "../ui/Caveats";
import { Loading } from "../ui/Notice";
import { plural } from "../ui/numbers";
import { Link } from "../url/navigation";
import { fixedTo } from "../url/pin";
import { refreshes } from "../url/route";

export const WIDTH_DEFAULT = 6;
const ROWS = 30;

interface Props {
  panel: saved.Panel;
  /** The filters of the dashboard's variables. */
  added: string[];
  range: Range;
  refreshMs: number;
  onZoom(interval: Interval): void;
  /** In place of the title. */
  children?: ReactNode;
}

export function Panel({ panel, added, range, refreshMs, onZoom, children }: Props) {
  const { query, signal = "logs", filters = [], width = WIDTH_DEFAULT } = panel;
  const scope = api.rounded({ signal, query, filters: [...filters, ...added], ...range });
  const answer = useRefreshing<api.Page | api.StatsTable>(
    ["panel", scope, refreshes.use()],
    (signal) => (rowsQuery(query) === query ? api.search({ ...scope, limit: ROWS }, signal) : api.table(scope, signal)),
    refreshMs,
  );
  const { data, error } = answer;
  const title = panel.title ?? (query || `All ${signal}`);
  const pin = data ? api.pin(scope, data) : range;
  return (
    <section className="panel" aria-label={title} style={{ gridColumnEnd: `span ${width}` }}>
      <header>
        {children || (
          <Link className="clip" title="Open in Explore" to={exploreRoute(scope, fixedTo(pin))}>
            {title}
          </Link>
        )}
      </header>
      {scope.filters!.length > 0 && (
        <p className="aside" role="note">
          Only <code>{scope.filters!.join(" ")}</code>
        </p>
      )}
      <Age of={answer} refreshMs={refreshMs} />
      <Caveats answers={[data]} />
      {data && <Omissions answer={data} />}
      {error && !data ? (
        <p className="aside bad" role="alert">
          {error.message}
        </p>
      ) : !data ? (
        <Loading>Searching</Loading>
      ) : data.rows.length === 0 ? (
        <p className="aside">Nothing matches.</p>
      ) : "columns" in data ? (
        <Result table={data} onZoom={onZoom} />
      ) : (
        <div className="scrolls panel-body">
          <Lines rows={data.rows} showsService />
        </div>
      )}
    </section>
  );
}

function Omissions({ answer }: { answer: api.Page | api.StatsTable }) {
  const isTable = "columns" in answer;
  return (
    <>
      {isTable && <Skipped table={answer} />}
      {(isTable ? answer.more : answer.next !== null) && (
        <p className="aside" role="note">
          The first {plural(answer.rows.length, "row")}. The title leads to the rest.
        </p>
      )}
    </>
  );
}

function Result({ table, onZoom }: { table: api.StatsTable } & Pick<Props, "onZoom">) {
  if (table.roles && !hasGroups(table) && table.rows.length === 1)
    return (
      <dl className="panel-figures">
        {table.columns.map((name, at) => (
          <div key={at}>
            <dd className="number">{showMeasure(table.rows[0]![at], table.units?.[at] === "ns")}</dd>
            <dt className="muted clip">{name}</dt>
          </div>
        ))}
      </dl>
    );
  return (
    <div className="pane panel-body">
      {hasGroups(table) ? (
        <ResultChart table={table} elapsed={api.elapsed(table)} onSelect={onZoom} selectionHint="Drag to zoom." />
      ) : (
        <ResultTable table={table} order="" onSort={() => {}} />
      )}
    </div>
  );
}
