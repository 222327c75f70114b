import type { Signal } from "../api/search";
import { readSort, writeSort } from "../records/steps";
import { ExportButton } from "../table/ExportButton";
import { Choice } from "../ui/Choice";
import { whole } from "../ui/numbers";
import { amend, editSearch, useRoute } from "../url/navigation";
import { allRows, EXPORT_ROWS_MAX } from "./export";
import type { Results } from "./results";

const ORDERS: [string, string][] = [
  ["", "Newest"],
  ["time", "Oldest"],
  ["-duration", "Slowest"],
];

/** The server sorts, since the browser has only the first rows. */
export const sortRows = (order: string) => editSearch((text) => writeSort(text, order), { live: undefined });

/** The order of the rows, whether they wrap, and their export. */
export function RowTools({ signal, query, results }: { signal: Signal; query: string; results: Results }) {
  const { params } = useRoute();
  const { shown, older } = results;
  return (
    <>
      <Choice
        label="Order"
        value={readSort(query)}
        options={ORDERS.slice(0, signal === "spans" ? 3 : 2)}
        onChange={sortRows}
      />
      <button
        className="small wide-only roomy-only"
        aria-pressed={Boolean(params.wrap)}
        onClick={() => amend({ wrap: params.wrap ? undefined : "1" })}
      >
        Wrap
      </button>
      <ExportButton
        table={shown && ((stop) => allRows(shown, stop, older))}
        title={`Every row of this search, up to ${whole(EXPORT_ROWS_MAX)}`}
      />
    </>
  );
}
