import "./services.css";
import { keepPreviousData, skipToken, useQuery } from "@tanstack/react-query";
import { useMemo, useRef } from "react";
import * as api from "../api/search";
import { runSql } from "../api/sql";
import { useStatus } from "../api/status";
import { NoMatches, Welcome } from "../explore/Empty";
import { Histogram, Legend } from "../explore/Histogram";
import { term } from "../explore/query";
import { RangeTools } from "../explore/RangeTools";
import { duration } from "../time/format";
import { rangeOf } from "../time/range";
import { Choice } from "../ui/Choice";
import { Caveats, Cost } from "../ui/Cost";
import { Icon } from "../ui/Icon";
import { Failure, Loading, Notice } from "../ui/Notice";
import { compact, percent, plural, rate, whole } from "../ui/numbers";
import { useShortcuts } from "../ui/shortcuts";
import { amend, Link, update, useRoute } from "../url/navigation";
import { refreshes, type Route } from "../url/route";
import { healthSql, rank, summarise, trends, type Health, type Order, type Trend } from "./health";
import { Sparkline } from "./Sparkline";

/** Only the services in view get sparklines, which bounds what is asked when there are thousands. */
const PAGE_SERVICES = 40;
const BUCKETS = 64;
/** Above this share of errors a service is shown in red. */
const ERROR_SHARE_BAD = 0.05;

export function Services() {
  const { params } = useRoute();
  const signal = params.of === "logs" ? "logs" : "spans";
  const [range, filter, page] = [rangeOf(params), params.find ?? "", Number(params.page) || 0];
  const order = (["name", "rate", "errors", "p95"] as const).find((known) => known === params.order) ?? "worst";
  const asked: api.Scope = { signal, query: "", ...range, allow_partial: Boolean(params.partial) };

  const overview = useQuery({
    queryKey: ["overview", asked, refreshes.use()],
    queryFn: ({ signal }) => api.histogram({ ...asked, buckets: BUCKETS }, signal),
  });
  const scope = overview.data && api.pin(asked, overview.data);
  const counts = useSql(scope, scope && healthSql(scope, "counts"));
  const p95s = useSql(scope, counts.data && signal === "spans" ? healthSql(scope!, "p95") : undefined);

  const all = useMemo(() => summarise(counts.data?.rows ?? [], p95s.data?.rows), [counts.data, p95s.data]);
  const matching = useMemo(
    () =>
      rank(
        all.filter(({ service }) => service.toLowerCase().includes(filter.toLowerCase())),
        order,
      ),
    [all, filter, order],
  );
  const shown = matching.slice(page * PAGE_SERVICES, (page + 1) * PAGE_SERVICES);

  const over =
    overview.data && shown.length > 0
      ? { stepMs: overview.data.step_ms, services: shown.map(({ service }) => service).sort() }
      : undefined;
  const countTrends = useSql(scope, over && healthSql(scope!, "counts", over), keepPreviousData);
  const p95Trends = useSql(scope, over && p95s.data && healthSql(scope!, "p95", over), keepPreviousData);
  const starts = overview.data?.buckets.map(({ time }) => Date.parse(time)) ?? [];
  const isCurrent = (table?: { scope: api.Scope }) => JSON.stringify(table?.scope) === JSON.stringify(scope);
  const lines = trends(
    starts,
    isCurrent(countTrends.data) ? countTrends.data?.rows : [],
    isCurrent(p95Trends.data) ? p95Trends.data?.rows : [],
  );

  const finder = useRef<HTMLInputElement>(null);
  useShortcuts({ "/": () => finder.current!.focus() });
  const isStoreEmpty = useStatus()?.rows === 0;
  const answers = [overview.data, counts.data, p95s.data, countTrends.data, p95Trends.data];
  const error = overview.error ?? counts.error;
  const lateError = p95s.error ?? countTrends.error ?? p95Trends.error;
  const heading = (name: string, by: Order, className?: string) => (
    <th className={className} aria-sort={order === by ? "descending" : undefined}>
      <button className="quiet small" onClick={() => amend({ order: order === by ? undefined : by, page: undefined })}>
        {name} {order === by && <Icon name="down" />}
      </button>
    </th>
  );
  const turnPage = (by: number) => amend({ page: String(page + by) });

  return (
    <>
      <div className="bar toolbar">
        <input
          ref={finder}
          className="grow"
          aria-label="Find a service"
          placeholder="Find a service"
          value={filter}
          onChange={(event) => amend({ find: event.target.value, page: undefined })}
          onKeyDown={(event) => event.key === "Escape" && event.currentTarget.blur()}
        />
        <Choice
          label="Measure by"
          value={signal}
          options={[
            ["spans", "Spans"],
            ["logs", "Logs"],
          ]}
          onChange={(of) => update({ of, page: undefined })}
        />
        <RangeTools range={range} resolved={scope} />
      </div>
      <Caveats answers={answers} />
      {error ? (
        <Failure error={error} />
      ) : !counts.data || !overview.data ? (
        <Loading>Counting</Loading>
      ) : all.length === 0 ? (
        isStoreEmpty ? (
          <Welcome />
        ) : (
          <NoMatches signal={signal} query="" range={range} />
        )
      ) : (
        <>
          <section className="overview">
            <div className="bar">
              <b>{plural(overview.data.total, signal === "logs" ? "log" : "span")}</b>
              <Legend signal={signal} counts={overview.data} />
            </div>
            <Histogram counts={overview.data} />
          </section>
          <div className="scrolls" key={page}>
            <table className="services">
              <thead>
                <tr>
                  {heading(order === "worst" ? "Service, worst first" : "Service", "name")}
                  {heading("Rate", "rate")}
                  {heading("Errors", "errors")}
                  {signal === "spans" && heading("p95", "p95")}
                  <th />
                </tr>
              </thead>
              <tbody>
                {shown.map((health) => (
                  <ServiceRow
                    key={health.service}
                    health={health}
                    trend={lines.get(health.service)}
                    scope={scope!}
                    range={range}
                  />
                ))}
              </tbody>
            </table>
            {shown.length === 0 && (
              <Notice title="No service matches">
                <button onClick={() => amend({ find: undefined, page: undefined })}>Show all services</button>
              </Notice>
            )}
          </div>
        </>
      )}
      <footer className="bar status-bar">
        {shown.length > 0 && (
          <span>
            {whole(page * PAGE_SERVICES + 1)}–{whole(page * PAGE_SERVICES + shown.length)} of{" "}
            {plural(matching.length, "service")}
          </span>
        )}
        {page > 0 && (
          <button className="quiet small" onClick={() => turnPage(-1)}>
            Previous
          </button>
        )}
        {matching.length > (page + 1) * PAGE_SERVICES && (
          <button className="quiet small" onClick={() => turnPage(1)}>
            Next
          </button>
        )}
        <span className="grow clip bad">
          {lateError && `Some figures are missing; press r to ask again. ${lateError.message}`}
        </span>
        <Cost answers={answers} />
      </footer>
    </>
  );
}

function useSql(scope: api.Scope | undefined, sql: string | undefined, placeholderData?: typeof keepPreviousData) {
  return useQuery({
    queryKey: ["health", scope, sql],
    queryFn:
      scope && sql
        ? async ({ signal }) => ({
            scope,
            ...(await runSql({ sql, snapshot: scope.snapshot, allow_partial: scope.allow_partial }, signal)),
          })
        : skipToken,
    placeholderData,
  });
}

function ServiceRow({
  health,
  trend,
  scope,
  range,
}: {
  health: Health;
  trend?: Trend;
  scope: api.Scope;
  range: Route["params"];
}) {
  const { service, total, errors, p95 } = health;
  const explore = (view: api.Signal, also = ""): Route => ({
    view,
    params: { q: `${term("service", service)} ${also}`.trim(), ...range },
  });
  const isBad = errors / total > ERROR_SHARE_BAD;
  return (
    <tr>
      <th className="clip" scope="row">
        <Link to={explore(scope.signal)}>{service}</Link>
      </th>
      <td>
        <Link to={explore(scope.signal)}>
          <span>{rate(total, Date.parse(scope.to!) - Date.parse(scope.from!))}</span>
          <Sparkline values={trend?.total} color="--series-0" />
        </Link>
      </td>
      <td>
        <Link
          title="Show these errors"
          to={explore(scope.signal, scope.signal === "logs" ? "level>=error" : "status:error")}
        >
          <span className="muted">{compact(errors)}</span>
          <span className={isBad ? "bad" : undefined}>{percent(errors / total)}</span>
          <Sparkline values={trend?.errors} color={isBad ? "--error" : "--none"} />
        </Link>
      </td>
      {scope.signal === "spans" && (
        <td>
          <Link
            title="Show the spans that are this slow"
            to={explore("spans", p95 ? `duration>=${Math.floor(p95 / 1000)}us` : "")}
          >
            <span>{p95 === undefined ? "…" : duration(p95)}</span>
            <Sparkline values={trend?.p95} color="--series-2" />
          </Link>
        </td>
      )}
      <td className="onward">
        <Link to={explore("logs")}>Logs</Link> <Link to={explore("spans")}>Spans</Link>
      </td>
    </tr>
  );
}
