import type { StatsTable } from "../api/search";
import { plural } from "../ui/numbers";

/** The values that a table's measures have left out. */
export const Skipped = ({ table }: { table?: StatsTable }) =>
  table?.skipped.map(
    (count, at) =>
      Boolean(count) && (
        <p key={at} className="aside" role="note">
          <code>{table.columns[at]}</code> leaves out {plural(count!, "value")} that it cannot read as a number.
        </p>
      ),
  );
