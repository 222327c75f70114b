import type { Row, Signal } from "../api/search";
import { readSort, writeSort } from "../records/steps";
import { ExportButton } from "../table/ExportButton";
import { Choice } from "../ui/Choice";
import { plural } from "../ui/numbers";
import { amend, update, useRoute } from "../url/navigation";

const ORDERS: [string, string][] = [
  ["", "Newest"],
  ["time", "Oldest"],
  ["-duration", "Slowest"],
];

/** The order of the rows, whether they wrap, and their export. */
export function RowTools(props: { signal: Signal; query: string; rows: Row[]; isPartial?: boolean }) {
  const { signal, query, rows, isPartial } = props;
  const { params } = useRoute();
  const table = () => {
    const columns = Object.keys(rows[0] ?? {}) as (keyof Row)[];
    const types = columns.map((name) => (name === "duration_ns" ? "integer" : "text"));
    return { columns, types, rows: rows.map((row) => columns.map((name) => row[name])) };
  };
  return (
    <>
      <Choice
        label="Order"
        value={readSort(query)}
        options={ORDERS.slice(0, signal === "spans" ? 3 : 2)}
        onChange={(order) => update({ q: writeSort(query, order), live: undefined, row: undefined })}
      />
      <button
        className="small wide-only roomy-only"
        aria-pressed={Boolean(params.wrap)}
        onClick={() => amend({ wrap: params.wrap ? undefined : "1" })}
      >
        Wrap
      </button>
      <ExportButton table={table} isPartial={isPartial} title={`The ${plural(rows.length, "row")} loaded so far`} />
    </>
  );
}
