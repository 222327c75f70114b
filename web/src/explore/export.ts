// Every row of a search, for a file. The list on the screen has only those that have been scrolled to.

import * as api from "../api/search";
import type { Piece } from "../table/ExportButton";

const PAGE_ROWS = 10_000;
/** As far as the server pages through a sorted search. */
export const EXPORT_ROWS_MAX = 100_000;

/** The rows of `scope`, and then the `older` ones. */
export async function* allRows(scope: api.Scope, stop: AbortSignal, older: api.Row[] = []): AsyncGenerator<Piece> {
  const request = { ...scope, round: undefined, limit: PAGE_ROWS };
  const first = await api.search(request, stop);
  const { keys: columns, isRenewed } = first;
  const types = columns.map((name) =>
    ["duration", "duration_ns"].includes(name) && scope.signal === "spans" ? "integer" : "text",
  );
  for (let page = first, left = EXPORT_ROWS_MAX; ;) {
    left -= page.rows.length;
    const rows = page.rows.concat(page.next === null ? older : []).map((row) => columns.map((name) => row[name]));
    yield { columns, types, rows, partial: page.partial, stale: page.stale, isRenewed, isCut: page.next !== null };
    if (page.next === null || left <= 0) return;
    const next = { snapshot: undefined, ...api.after(first, page.next), limit: Math.min(PAGE_ROWS, left) };
    page = await api.search({ ...request, ...next }, stop);
  }
}
