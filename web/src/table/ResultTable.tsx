import "./table.css";
import { useMemo } from "react";
import type { Table } from "../api/sql";
import { duration, fullTime, timeZone } from "../time/format";
import { VirtualList } from "../ui/VirtualList";
import { Link } from "../url/navigation";
import { asTraceId, traceRoute } from "../url/route";
import { showInterval } from "./intervals";
import { sortKeys } from "./order";
import { SortHeader, type Sorting } from "./sorting";
import { cellText, isNumeric } from "./table";

const MEASURED_ROWS = 500;
const COLUMN_CHARACTERS_MAX = 140;
const TOOLTIP_CHARACTERS_MAX = 2_000;
const TIME_CHARACTERS = 23;
const SORT_MARK_CHARACTERS = 2;

export function ResultTable({ table, ...sorting }: { table: Table } & Sorting) {
  const { columns, types, units, rows } = table;
  const [zone, keys] = [timeZone.use(), sortKeys(columns)];
  const lengthOf = (cell: unknown, type?: string) =>
    type === "timestamp"
      ? TIME_CHARACTERS
      : (type === "interval" ? showInterval(cellText(cell)) : cellText(cell)).length;
  const isAmount = (index: number) => isNumeric(types[index]) || types[index] === "interval";
  const styles = useMemo(
    () =>
      columns.map((name, index) => {
        const lengths = rows.slice(0, MEASURED_ROWS).map((row) => lengthOf(row[index], types[index]));
        const characters = Math.min(Math.max(4, name.length + SORT_MARK_CHARACTERS, ...lengths), COLUMN_CHARACTERS_MAX);
        return { width: `${characters + 1}ch`, textAlign: isAmount(index) ? ("right" as const) : undefined };
      }),
    [table],
  );
  const show = (cell: unknown, text: string, index: number) => {
    if (cell === null) return <span className="muted">NULL</span>;
    const unit = units?.[index];
    if (unit === "ns") return duration(Number(cell));
    if (types[index] === "interval") return showInterval(text);
    if (types[index] === "timestamp" && /^\d{4}-/.test(text))
      return fullTime(Date.parse(text), unit === "wall_clock" ? "utc" : zone);
    return columns[index]!.endsWith("trace_id") && asTraceId(text) ? <Link to={traceRoute(text)}>{text}</Link> : text;
  };
  return (
    <div className="pane result-table mono">
      <VirtualList
        label="Result"
        count={rows.length}
        header={columns.map((name, index) => (
          <SortHeader
            key={index}
            className="clip"
            name={keys[index]!}
            descendsFirst={isAmount(index)}
            {...sorting}
            title={units?.[index] === "wall_clock" ? "timestamp without a zone, shown as it is" : types[index]}
            style={styles[index]}
          >
            {name}
          </SortHeader>
        ))}
        row={(at) => (
          <div key={at} className="list-row" role="row">
            {rows[at]!.map((cell, index) => {
              const text = cellText(cell).slice(0, TOOLTIP_CHARACTERS_MAX);
              return (
                <span key={index} className="clip" role="cell" title={text} style={styles[index]}>
                  {show(cell, text, index)}
                </span>
              );
            })}
          </div>
        )}
      />
    </div>
  );
}
