import { skipToken, useQuery } from "@tanstack/react-query";
import * as api from "../api/search";
import { Lines } from "../records/Lines";
import { parseNested } from "../records/members";
import { Properties, type FieldActions } from "../records/Properties";
import {
  columnsOf,
  findRow,
  isSpan,
  itemProperties,
  parsedOf,
  propertiesOf,
  rowKey as keyOf,
  severityOf,
  timeOfKey,
  twinsBefore,
} from "../records/row";
import { readSort } from "../records/steps";
import { Severity } from "../records/Severity";
import { fromNanos, fullTime, spanLength, timeZone, toNanos } from "../time/format";
import { TracePreview } from "../trace/TracePreview";
import { Choice } from "../ui/Choice";
import { CopyButton } from "../ui/CopyButton";
import { Caveats } from "../ui/Caveats";
import { Icon, IconButton } from "../ui/Icon";
import { Failure, Loading, Notice } from "../ui/Notice";
import { useShortcuts } from "../ui/shortcuts";
import { amend, Link, navigate, useRoute } from "../url/navigation";
import { traceRoute } from "../url/route";
import { readAround, SAME_TIME_ROWS_MAX } from "./around";
import { otherSource, processFilters, serviceFilters } from "./source";

interface Props extends FieldActions {
  scope: api.Scope;
  rowKey: string;
  /** The row, if it is among those loaded. A link may name one that is not. */
  loaded?: api.Row;
}

export function RowPanel({ scope, rowKey, loaded, ...actions }: Props) {
  const { params } = useRoute();
  const zone = timeZone.use();
  const time = loaded ? undefined : timeOfKey(rowKey);
  const lookup = useQuery({
    queryKey: ["row", scope, time],
    queryFn: time
      ? ({ signal }) =>
          api.search({ ...scope, from: time, to: fromNanos(toNanos(time) + 1n), limit: SAME_TIME_ROWS_MAX }, signal)
      : skipToken,
  });
  const row = loaded ?? lookup.data?.rows[findRow(lookup.data.rows, rowKey)];
  const trace = row?.trace_id ? traceRoute(row.trace_id, row.span_id, row.service) : undefined;
  useShortcuts({ Enter: trace && (() => navigate(trace)) });

  const twin = readSort(scope.query) === "time" ? twinsBefore(rowKey) : -1 - twinsBefore(rowKey);
  const tabs: [string | undefined, string][] = [
    [undefined, "Fields"],
    ["around", "Around it"],
  ];
  if (trace) tabs.push(["trace", "Trace"]);
  const tab = tabs.find(([name]) => name === params.tab)?.[0];
  return (
    <aside className="side-panel" aria-label="Record">
      <header className="bar">
        {row && <Severity of={severityOf(row)} />}
        <span className="grow clip mono muted">
          {row && fullTime(Date.parse(row.time), zone) + row.time.slice(23, 29)}
        </span>
        {trace && (
          <Link className="button small" title="Open trace (Enter)" to={trace}>
            <Icon name="trace" />
            Open trace
          </Link>
        )}
        {row && <CopyButton label="Copy as JSON" text={() => JSON.stringify(row, null, 2)} />}
        <IconButton
          className="quiet small"
          icon="close"
          label="Close"
          shortcut="Esc"
          onClick={() => amend({ row: undefined })}
        />
      </header>
      {row ? (
        <>
          <pre className={/\n\s/.test(row.body ?? "") ? "body stack-trace" : "body"}>
            {isSpan(row) ? `${row.name}  ·  ${spanLength(row.duration_ns)}` : (row.body ?? row.event_name)}
          </pre>
          <Choice look="tabs" label="Details" value={tab} options={tabs} onChange={(tab) => amend({ tab })} />
          {tab === "around" && <Around signal={scope.signal} row={row} twin={twin} />}
          {tab === "trace" && <TracePreview traceId={row.trace_id!} spanId={row.span_id} service={row.service} />}
          {!tab && (
            <div className="scrolls">
              <Properties title="Record" properties={columnsOf(row)} {...actions} />
              <Properties title="Parsed" properties={parsedOf(row)} {...actions} />
              <Properties title="Attributes" properties={propertiesOf("attributes", row.attributes)} {...actions} />
              <Items title="Event" list="events" row={row} {...actions} />
              <Items title="Link" list="links" row={row} {...actions} />
              <Properties title="Resource" properties={propertiesOf("resource", row.resource)} {...actions} />
            </div>
          )}
        </>
      ) : lookup.error ? (
        <Failure error={lookup.error} retry={lookup.refetch} />
      ) : lookup.isFetching ? (
        <Loading>Finding the record</Loading>
      ) : (
        <Notice title="This record was not found">It does not match this search, or it has expired.</Notice>
      )}
    </aside>
  );
}

/** A span's events or links. */
function Items({
  title,
  list,
  row,
  ...actions
}: { title: string; list: "events" | "links"; row: api.Row } & FieldActions) {
  const items = (parseNested(row[list] ?? "") ?? []) as object[];
  return items.map((item, index) => (
    <Properties key={index} title={`${title} ${index + 1}`} properties={itemProperties(list, item)} {...actions} />
  ));
}

/** What the same process wrote just before and after, whatever the search. */
function Around({ signal, row, twin }: { signal: api.Signal; row: api.Row; twin: number }) {
  const isOfService = useRoute().params.around === "service";
  const filters = isOfService ? serviceFilters(row) : processFilters(row);
  const { data, error, refetch } = useQuery({
    queryKey: ["around", signal, keyOf([row], 0), twin, filters],
    queryFn: ({ signal: stop }) =>
      readAround(row, twin, (request) => api.search({ signal, query: "", filters, ...request }, stop)),
  });
  return (
    <>
      <div className="bar result-tools">
        <Choice
          label="Lines of"
          value={isOfService ? "service" : undefined}
          options={[
            [undefined, "This process"],
            ["service", "The whole service"],
          ]}
          onChange={(around) => amend({ around })}
        />
      </div>
      {error ? (
        <Failure error={error} retry={refetch} />
      ) : !data ? (
        <Loading>Reading the lines around it</Loading>
      ) : (
        <>
          <p className="aside" title={filters.join(" ")}>
            From {row.service}
            {!isOfService && `${row.host ? ` on ${row.host}` : ""}, with this record’s resource`}, within an hour,
            oldest first.
            {data.isCut && " Too many share one time to show all of its neighbours."}
          </p>
          <Caveats answers={data.answers} />
          <div className="scrolls">
            <Lines rows={data.rows} current={data.current} remarkOn={(other) => otherSource(row, other)} />
          </div>
        </>
      )}
    </>
  );
}
