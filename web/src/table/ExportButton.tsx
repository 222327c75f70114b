import type { Table } from "../api/sql";
import { Icon } from "../ui/Icon";
import { toCsv } from "./table";

/** Saves a result as a CSV file, whose name says so if the result is partial. */
export function ExportButton({ table, isPartial, title }: { table?(): Table; isPartial?: boolean; title?: string }) {
  const download = () => {
    const href = URL.createObjectURL(new Blob([toCsv(table!())], { type: "text/csv" }));
    Object.assign(document.createElement("a"), {
      href,
      download: isPartial ? "stratum-partial.csv" : "stratum.csv",
    }).click();
    URL.revokeObjectURL(href);
  };
  return (
    <button className="export" disabled={!table} title={title} onClick={download}>
      <Icon name="download" />
      CSV
    </button>
  );
}
