import { memo, useMemo } from "react";
import type { Row, Signal } from "../api/search";
import { nameInSteps, withoutSource } from "../records/filters";
import { highlighter } from "../records/query";
import { isSpan, parsedNames, severityOf, valueOf } from "../records/row";
import { Severity } from "../records/Severity";
import { hasLimit, readSort } from "../records/steps";
import { SortHeader } from "../table/sorting";
import { clock, day, spanLength, timeZone, type Zone } from "../time/format";
import { Failure } from "../ui/Notice";
import { cssShare, whole } from "../ui/numbers";
import { VirtualList } from "../ui/VirtualList";
import { ROWS_MAX, type Results } from "./results";
import { sortRows } from "./RowTools";

/** More than the widest screen shows. A body may be a megabyte. */
const TEXT_SHOWN_MAX = 600;
const LARGEST_FIRST = ["time", "level", "duration"];

interface Props {
  signal: Signal;
  query: string;
  results: Results;
  columns: string[];
  wraps: boolean;
  selected: number;
  onSelect(index: number): void;
}

export function RowList({ signal, query, results, columns: chosen, wraps, selected, onSelect }: Props) {
  const { rows, pages, tail, showsHistory } = results;
  const zone = timeZone.use();
  const parsed = parsedNames(rows[0]).join("\t");
  const columns = useMemo(() => [...new Set([...parsed.split("\t").filter(Boolean), ...chosen])], [parsed, chosen]);
  const highlight = useMemo(() => highlighter(query), [query]);
  const mayLoad = showsHistory && pages.hasNextPage && !pages.isFetching && !pages.error;
  const sorting = {
    order: readSort(query) || "-time",
    onSort: (order: string) => sortRows(order === "-time" ? "" : order),
  };
  const heading = (name: string, className: string, text: string) => (
    <SortHeader key={name} {...{ name, className, ...sorting }} descendsFirst={LARGEST_FIRST.includes(name)}>
      {text}
    </SortHeader>
  );
  const header = (
    <>
      {heading("time", "time", `Time (${zone === "utc" ? "UTC" : "local"})`)}
      {signal === "logs" ? heading("level", "severity", "Level") : heading("status", "severity", "Status")}
      {heading("service", "service", "Service")}
      {columns.map((name) => heading(nameInSteps(name), "extra", withoutSource(name)))}
      {signal === "logs" ? heading("body", "grow", "Message") : heading("name", "grow", "Name")}
      {signal === "spans" && heading("duration", "duration", "Duration")}
    </>
  );
  return (
    <VirtualList
      label="Results"
      count={rows.length}
      wraps={wraps}
      header={header}
      footer={pages.error ? <Failure error={pages.error} /> : <p className="list-end">{ending(results, query)}</p>}
      active={{ key: rows[selected], index: selected }}
      prepended={tail.received}
      onNearEnd={mayLoad ? pages.fetchNextPage : undefined}
      row={(index) => (
        <div
          key={index - tail.received}
          className="list-row result"
          role="row"
          aria-selected={index === selected}
          data-severity={severityOf(rows[index]!)}
          onClick={() => onSelect(index)}
        >
          <Cells row={rows[index]!} zone={zone} columns={columns} highlight={highlight} wraps={wraps} />
        </div>
      )}
    />
  );
}

function ending({ rows, pages, searching, showsHistory, histogram }: Results, query: string): string {
  if (searching)
    return rows.length > 0 ? "Still searching. Newer rows may yet be found." : "Nothing so far. Still searching.";
  if (!showsHistory) return `A live tail keeps the last ${whole(rows.length)} rows. Stop it to go further back.`;
  if (pages.hasNextPage) return "Loading more";
  if (pages.data?.pages.at(-1)?.next)
    return `These are the first ${whole(ROWS_MAX)}. Drag over the histogram to see others.`;
  if (pages.data?.pages.some((page) => page.partial)) return "That is all that could be read. Records are missing.";
  const total = histogram.isPlaceholderData ? undefined : histogram.data?.total;
  if (hasLimit(query) && total !== rows.length)
    return `These are the first ${whole(rows.length)}${total ? ` of ${whole(total)}` : ""}, as the limit step asks.`;
  return rows.length > 0 ? "That is all in this range." : "Waiting for records. They will appear here as they arrive.";
}

const Cells = memo(function Cells(props: {
  row: Row;
  zone: Zone;
  columns: string[];
  highlight(text: string): string[];
  wraps: boolean;
}) {
  const { row, zone, columns, highlight, wraps } = props;
  const ms = Date.parse(row.time);
  const parts = highlight((row.body ?? row.name ?? "").slice(0, TEXT_SHOWN_MAX * (wraps ? 10 : 1)));
  return (
    <>
      <span className="time muted" data-year={day(ms, zone).includes(",") || undefined}>
        <span className="wide-only">{day(ms, zone)} </span>
        {clock(ms, zone)}
      </span>
      <Severity of={severityOf(row)} />
      <span className="service clip">{row.service}</span>
      {columns.map((name) => (
        <span key={name} className="extra clip">
          {valueOf(row, name)}
        </span>
      ))}
      <span className="grow clip text">
        {row.event_name && <span className="event-name">{row.event_name}</span>}
        {parts.map((part, index) => (index % 2 ? <mark key={index}>{part}</mark> : part))}
        {row.status_message && <span className="muted"> {row.status_message.slice(0, TEXT_SHOWN_MAX)}</span>}
      </span>
      {isSpan(row) && (
        <span className="duration">
          {spanLength(row.duration_ns)}
          <i style={{ width: cssShare(slowness(Math.max(1, row.duration_ns ?? 0))) }} />
        </span>
      )}
    </>
  );
});

/** From 0 at 100 µs to 1 at 10 s. A fixed scale, so that bars do not change as more rows load. */
const slowness = (nanos: number) => Math.max(0, Math.min((Math.log10(nanos) - 5) / 5, 1));
