// One service: its traffic and latency with its releases marked, its endpoints, and who it talks to.

import { skipToken, useQuery } from "@tanstack/react-query";
import type { Call } from "../api/calls";
import * as api from "../api/search";
import { NoMatches } from "../overview/Empty";
import { Histogram, Legend } from "../overview/Histogram";
import { Bounds, RangeTools } from "../overview/RangeTools";
import { only, rowsRoute } from "../records/filters";
import { term } from "../records/query";
import { ResultChart } from "../table/ResultChart";
import { duration } from "../time/format";
import { rangeOf, within, type Interval } from "../time/range";
import { Caveats } from "../ui/Caveats";
import { Cost } from "../ui/Cost";
import { Failure, Loading } from "../ui/Notice";
import { percent, plural, rate, whole } from "../ui/numbers";
import { changed, Link, navigate, useRoute } from "../url/navigation";
import { heldBy, writeRange } from "../url/pin";
import type { Route } from "../url/route";
import { ERROR_SHARE_BAD } from "./health";
import { useCalls, useOverview } from "./queries";
import { requestFilter, requestKinds } from "./requests";
import { Estimate } from "./ServiceMap";

/** Of the busiest lines of a table, and again of the others that fail. */
const LINES_MAX = 15;
const ENDPOINTS_MAX = 1000;
const RELEASES_MAX = 20;

interface Line {
  name: string;
  to: Route;
  count: number;
  errors: number;
  nanos: number | null;
}

export function ServicePage({ service }: { service: string }) {
  const { params } = useRoute();
  const [range, query] = [rangeOf(params), term("service", service)];
  const { overview, scope, elapsed, lengthMs } = useOverview({
    signal: "spans",
    query,
    ...range,
    ...heldBy(params),
    allow_partial: Boolean(params.partial),
  });
  const kinds = useTable(scope, [], "count() by kind");
  const present = kinds.data?.rows.map(([kind]) => kind) ?? [];
  const requests = requestKinds(present);
  const [measured, filter] = [kinds.data && scope, requestFilter(requests)];
  const latency = useTable(measured, [filter], "p50(duration), p95(duration) by time()");
  const endpoints = useOperations(measured, filter);
  const hasOthers = present.some((kind) => !requests.kinds.includes(kind as string));
  const others = useOperations(hasOthers ? measured : undefined, `-${filter}`, true);
  // Counts by step come from summaries, where the exact first time would read every span.
  const versions = useTable(scope, ["resource.service.version:*"], "count() by resource.service.version, time()");
  const { data: links, error: linksError } = useCalls(scope);

  const queries = [overview, kinds, latency, ...endpoints.queries, ...others.queries, versions];
  const [answers, error] = [queries.map((it) => it.data), queries.find((it) => it.error)?.error];
  const counted = (versions.data?.rows ?? []) as [string, string][];
  const firstSeen = new Map(counted.toReversed().map(([label, time]) => [label, Date.parse(time)]));
  const releases = [...firstSeen]
    .map(([label, ms]) => ({ label, ms }))
    .sort((a, b) => a.ms - b.ms)
    .slice(-RELEASES_MAX);
  // Those that are there when the traffic begins are not news.
  const marks = releases.filter(({ ms }) => ms - Date.parse(counted[0]![1]) > 2 * (overview.data?.step_ms ?? 0));
  const explore = (view: api.Signal): Route => ({ view, params: { q: query, ...range } });
  const findCause = (interval: Interval) => {
    const { view, params } = rowsRoute(scope!, filter);
    navigate({
      view,
      params: { ...params, as: "latency", spike: writeRange(within(interval, scope!)), why: "1" },
    });
  };
  const neighbours = (own: "parent" | "child", other: "parent" | "child") =>
    links?.calls
      .filter((call) => call[own] === service)
      .map((call: Call) => ({
        name: call[other],
        to: changed({ service: call[other] }),
        count: call.callCount,
        errors: call.errorCount,
        nanos: call.meanDurationNanos,
      }));
  return (
    <>
      <div className="bar toolbar">
        <Link to={changed({ service: undefined })}>All services</Link>
        <h2 className="grow clip">{service}</h2>
        <Link className="button" to={explore("logs")}>
          Logs
        </Link>
        <Link className="button" to={explore("spans")}>
          Spans
        </Link>
        <RangeTools shown={scope} />
      </div>
      <Caveats answers={[...answers, links]} />
      {error ? (
        <Failure error={error} />
      ) : !overview.data ? (
        <Loading>Counting</Loading>
      ) : overview.data.total === 0 ? (
        <NoMatches signal="spans" query="" range={range} />
      ) : (
        <div className="scrolls service-page">
          <section className="overview">
            <div className="bar">
              <b>{plural(overview.data.total, "span")}</b>
              <Legend signal="spans" counts={overview.data} />
              <span className="grow clip number muted">
                {releases.length > 0 && `Versions: ${releases.map(({ label }) => label).join(", ")}`}
              </span>
            </div>
            <Histogram counts={overview.data} marks={marks} />
          </section>
          <section className="overview">
            {latency.data ? (
              <ResultChart table={latency.data} elapsed={elapsed} onSelect={findCause} />
            ) : (
              <Loading>Measuring</Loading>
            )}
          </section>
          <div className="service-tables">
            <Lines title="Endpoints" measure="p95" lines={endpoints.lines} lengthMs={lengthMs} />
            {hasOthers && <Lines title="Other spans" measure="p95" lines={others.lines} lengthMs={lengthMs} />}
            {linksError ? (
              <Failure error={linksError} />
            ) : (
              <>
                <Lines title="Callers" measure="Mean" lines={neighbours("child", "parent")} lengthMs={lengthMs} />
                <Lines title="Callees" measure="Mean" lines={neighbours("parent", "child")} lengthMs={lengthMs} />
              </>
            )}
          </div>
          {requests.remark && (
            <p className="aside" role="note">
              This service has {requests.remark}, so its latency and endpoints are those of <code>{filter}</code>.
            </p>
          )}
          {links?.share && (
            <p className="aside">
              Callers and callees: <Estimate share={links.share} />
            </p>
          )}
        </div>
      )}
      <footer className="bar status-bar">
        <span className="grow" />
        <Bounds of={overview.data} />
        <Cost answers={answers} />
      </footer>
    </>
  );
}

function useTable(scope: api.Scope | undefined, filters: string[], stats: string) {
  const request = scope && { ...scope, filters, query: `${scope.query} | stats ${stats}` };
  return useQuery({
    queryKey: ["table", request],
    queryFn: request ? ({ signal }) => api.table(request, signal) : skipToken,
  });
}

/** A line for each name among the spans that pass the filter. A call often has the name of the request that makes it. */
function useOperations(scope: api.Scope | undefined, filter: string, namesKind = false) {
  const groups = `by name${namesKind ? ", kind" : ""} | limit ${ENDPOINTS_MAX}`;
  const all = useTable(scope, [filter], `count(), p95(duration) ${groups}`);
  const failures = useTable(scope, [filter, "status:error"], `count() ${groups}`);
  const keyOf = (row: unknown[]) => row.slice(0, namesKind ? 2 : 1) as [name: string | null, kind?: string];
  const errors = new Map(failures.data?.rows.map((row) => [JSON.stringify(keyOf(row)), row.at(-1) as number]));
  const lines =
    failures.data &&
    all.data?.rows.map((row): Line => {
      const [name, kind] = [keyOf(row)[0], keyOf(row)[1]?.toLowerCase()];
      return {
        name: (name || "(unnamed)") + (kind ? ` (${kind})` : ""),
        to: rowsRoute(scope!, kind ? `kind:${kind}` : filter, name === null ? "-name:*" : only("name", name)),
        count: row.at(-2) as number,
        errors: errors.get(JSON.stringify(keyOf(row))) ?? 0,
        nanos: row.at(-1) as number | null,
      };
    });
  return { lines, queries: [all, failures] };
}

function Lines({
  title,
  measure,
  lines,
  lengthMs,
}: {
  title: string;
  measure: string;
  lines?: Line[];
  lengthMs: number;
}) {
  if (!lines) return <Loading>{title}</Loading>;
  const isBad = ({ errors, count }: Pick<Line, "errors" | "count">) => errors / count > ERROR_SHARE_BAD;
  const byCount = lines.toSorted((a, b) => b.count - a.count);
  const failing = byCount
    .slice(LINES_MAX)
    .filter(isBad)
    .sort((a, b) => b.errors - a.errors)
    .slice(0, LINES_MAX);
  const shown = [...byCount.slice(0, LINES_MAX), ...failing];
  const cut = `the ${LINES_MAX} busiest${failing.length > 0 ? ` and ${failing.length} failing` : ""} of ${whole(lines.length)}${lines.length === ENDPOINTS_MAX ? " or more" : ""}`;
  return (
    <table aria-label={title}>
      <thead>
        <tr>
          <th>{shown.length < lines.length ? `${title}: ${cut}` : title}</th>
          <td>Rate</td>
          <td>Errors</td>
          <td>{measure}</td>
        </tr>
      </thead>
      <tbody>
        {shown.map(({ name, to, count, errors, nanos }) => (
          <tr key={name}>
            <th className="clip" scope="row">
              <Link to={to}>{name}</Link>
            </th>
            <td>{rate(count, lengthMs)}</td>
            <td className={isBad({ errors, count }) ? "bad" : undefined}>{percent(errors / count)}</td>
            <td>{nanos === null ? "–" : duration(nanos)}</td>
          </tr>
        ))}
      </tbody>
    </table>
  );
}
