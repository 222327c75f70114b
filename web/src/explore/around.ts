// The rows of a search next to a given row, without a gap, in the order of a search for the oldest first.
//
// Rows that share a time stay in the server's order. So a search for the newest only finds how far back to go, and
// every row that is shown comes from a search for the oldest.

import type { Page, Row, Scope } from "../api/search";
import { fingerprint } from "../records/row";
import { fromNanos, toNanos } from "../time/format";

const ROWS_EACH_WAY = 40;
const REACH_NANOS = 3_600_000_000_000n;
export const SAME_TIME_ROWS_MAX = 10_000;

type Search = (request: Partial<Scope> & { limit: number; order: "newest" | "oldest" }) => Promise<Page>;

/** `twin` says which it is of the rows that equal it, as an index of `Array.at` among the oldest first. */
export async function readAround(row: Row, twin: number, search: Search) {
  const answers: Page[] = [];
  const read = async (from: bigint, to: bigint, order: "newest" | "oldest", limit: number) => {
    const range = { from: fromNanos(from < 0n ? 0n : from), to: fromNanos(to), snapshot: answers[0]?.snapshot };
    const page = await search({ ...range, order, limit });
    answers.push(page);
    return page;
  };

  const nanos = toNanos(row.time);
  const same = await read(nanos, nanos + 1n, "oldest", SAME_TIME_ROWS_MAX);
  const print = fingerprint(row);
  const twins = [...same.rows.keys()].filter((at) => fingerprint(same.rows[at]!) === print);
  const found = twins.at(twin) ?? twins[0] ?? -1;
  if (found < 0 && same.next) return { answers, rows: [row], current: 0, isCut: true };
  // A row that a tail has just brought may be newer than this node's snapshot.
  const place = found < 0 ? same.rows.length : found;
  let [before, after] = [same.rows.slice(0, place), same.rows.slice(place + 1)];
  let isCut = same.next !== null && after.length < ROWS_EACH_WAY;
  const [earlier, later] = await Promise.all([
    before.length < ROWS_EACH_WAY ? read(nanos - REACH_NANOS, nanos, "newest", ROWS_EACH_WAY) : undefined,
    after.length < ROWS_EACH_WAY && !isCut ? read(nanos + 1n, nanos + REACH_NANOS, "oldest", ROWS_EACH_WAY) : undefined,
  ]);
  const start = earlier?.rows.at(-1)?.time;
  let older = start ? await read(toNanos(start), nanos, "oldest", SAME_TIME_ROWS_MAX) : undefined;
  if (start && older?.next) {
    // Too many share the first time to reach its last rows.
    isCut = true;
    older = toNanos(start) + 1n < nanos ? await read(toNanos(start) + 1n, nanos, "oldest", ROWS_EACH_WAY) : undefined;
  }
  before = [...(older?.rows ?? []), ...before].slice(-ROWS_EACH_WAY);
  after = [...after, ...(later?.rows ?? [])].slice(0, ROWS_EACH_WAY);
  return { answers, rows: [...before, row, ...after], current: before.length, isCut };
}
