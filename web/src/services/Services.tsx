import "./services.css";
import { useMemo, useRef } from "react";
import type * as api from "../api/search";
import { useStatus } from "../api/status";
import { NoMatches, Welcome } from "../overview/Empty";
import { Histogram, Legend } from "../overview/Histogram";
import { Bounds, RangeTools } from "../overview/RangeTools";
import { rowsRoute } from "../records/filters";
import { term } from "../records/query";
import { ExportButton } from "../table/ExportButton";
import { duration } from "../time/format";
import { rangeOf } from "../time/range";
import { Caveats } from "../ui/Caveats";
import { Choice } from "../ui/Choice";
import { Cost } from "../ui/Cost";
import { Icon } from "../ui/Icon";
import { Failure, Loading, Notice } from "../ui/Notice";
import { compact, percent, plural, rate, whole } from "../ui/numbers";
import { Sparkline } from "../ui/Sparkline";
import { useShortcuts } from "../ui/shortcuts";
import { amend, changed, Link, update, useRoute } from "../url/navigation";
import { heldBy } from "../url/pin";
import { type Route } from "../url/route";
import { ERROR_SHARE_BAD, rank, type Health, type Order, type Trend } from "./health";
import { useHealth, useTrends } from "./queries";
import { requestFilter } from "./requests";
import { ServiceMap } from "./ServiceMap";
import { ServicePage } from "./ServicePage";

/** Only the services in view get sparklines, which bounds what is asked when there are thousands. */
const PAGE_SERVICES = 40;
/** An estimate may be so far above the true percentile, and then above every span, as of time-outs. */
const PERCENTILE_FACTOR_MAX = 1.01;

export function Services() {
  const { service } = useRoute().params;
  return service ? <ServicePage service={service} /> : <AllServices />;
}

function AllServices() {
  const { params } = useRoute();
  const signal = params.of === "logs" ? "logs" : "spans";
  const [range, filter, page] = [rangeOf(params), params.find ?? "", Number(params.page) || 0];
  const order = (["name", "rate", "errors", "p95"] as const).find((known) => known === params.order) ?? "worst";
  const health = useHealth({ signal, query: "", ...range, ...heldBy(params), allow_partial: Boolean(params.partial) });
  const { overview, scope, counts, p95s, services, lengthMs } = health;
  const matching = useMemo(() => {
    const named = services?.filter(({ service }) => service.toLowerCase().includes(filter.toLowerCase()));
    return rank(named ?? [], order);
  }, [services, filter, order]);
  const shown = params.map ? [] : matching.slice(page * PAGE_SERVICES, (page + 1) * PAGE_SERVICES);
  const trends = useTrends(health, shown);

  const finder = useRef<HTMLInputElement>(null);
  useShortcuts({ "/": () => finder.current!.focus() });
  const isStoreEmpty = useStatus()?.rows === 0;
  const answers = [overview.data, counts.data, p95s.data, ...trends.answers];
  const error = overview.error ?? counts.error;
  const lateError = p95s.error ?? trends.error;
  const heading = (name: string, by: Order) => (
    <th aria-sort={order === by ? "descending" : undefined}>
      <button className="quiet small" onClick={() => amend({ order: order === by ? undefined : by, page: undefined })}>
        {name} {order === by && <Icon name="down" />}
      </button>
    </th>
  );
  const table = () => ({
    columns: ["service", signal === "logs" ? "logs" : "requests", "errors", "p95_ns"],
    types: ["text", "integer", "integer", "float"],
    rows: matching.map(({ service, total, errors, p95 }) => [service, total, errors, p95 ?? null]),
  });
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
          label="Show as"
          value={params.map}
          options={[
            [undefined, "List"],
            ["1", "Map"],
          ]}
          onChange={(map) => update({ map })}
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
        <RangeTools shown={scope} />
      </div>
      <Caveats answers={answers} />
      {error ? (
        <Failure error={error} />
      ) : !services || !overview.data ? (
        <Loading>Counting</Loading>
      ) : services.length === 0 ? (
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
          {params.map ? (
            <ServiceMap scope={scope!} lengthMs={lengthMs} filter={filter} />
          ) : (
            <div className="scrolls" key={page}>
              <table className="services">
                <thead>
                  <tr>
                    {heading(order === "worst" ? "Service, worst first" : "Service", "name")}
                    {heading(signal === "logs" ? "Rate" : "Requests", "rate")}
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
                      trend={trends.lines?.get(health.service)}
                      scope={scope!}
                      lengthMs={lengthMs}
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
          )}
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
        {!params.map && matching.length > (page + 1) * PAGE_SERVICES && (
          <button className="quiet small" onClick={() => turnPage(1)}>
            Next
          </button>
        )}
        {!params.map && matching.length > 0 && <ExportButton table={table} answers={[counts.data, p95s.data]} />}
        <span className="grow clip bad">
          {lateError && `Some figures are missing; press r to ask again. ${lateError.message}`}
        </span>
        <Bounds of={overview.data} />
        <Cost answers={answers} />
      </footer>
    </>
  );
}

function ServiceRow({
  health,
  trend,
  scope,
  lengthMs,
  range,
}: {
  health: Health;
  trend?: Trend;
  scope: api.Scope;
  lengthMs: number;
  range: Route["params"];
}) {
  const { service, total, errors, p95, requests, otherErrors } = health;
  const query = term("service", service);
  const explore = (view: api.Signal): Route => ({ view, params: { q: query, ...range } });
  const measured = requests ? [requestFilter(requests)] : [];
  const counted = (...filters: string[]) => rowsRoute({ ...scope, query }, ...measured, ...filters);
  const isBad = errors / total > ERROR_SHARE_BAD;
  return (
    <tr>
      <th className="clip" scope="row">
        <Link to={scope.signal === "spans" ? changed({ service }) : explore("logs")}>{service}</Link>
        {requests?.remark && <small>{requests.remark}</small>}
        {otherErrors > 0 && (
          <small>
            <Link
              title="Show the failed spans that are no requests, such as calls and background work"
              to={rowsRoute({ ...scope, query }, `-${measured[0]}`, "status:error")}
            >
              {plural(otherErrors, "other error")}
            </Link>
          </small>
        )}
      </th>
      <td>
        <Link to={counted()}>
          <span>{rate(total, lengthMs)}</span>
          <Sparkline values={trend?.total} color="--series-0" />
        </Link>
      </td>
      <td>
        <Link title="Show these errors" to={counted(scope.signal === "logs" ? "level>=error" : "status:error")}>
          <span className="muted">{compact(errors)}</span>
          <span className={isBad ? "bad" : undefined}>{percent(errors / total)}</span>
          <Sparkline values={trend?.errors} color={isBad ? "--error" : "--none"} />
        </Link>
      </td>
      {scope.signal === "spans" && (
        <td>
          <Link
            title="Show the spans that are this slow"
            to={p95 ? counted(`duration>=${Math.floor(p95 / PERCENTILE_FACTOR_MAX / 1000)}us`) : counted()}
          >
            <span>{p95 === undefined ? "…" : p95 === null ? "–" : duration(p95)}</span>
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
