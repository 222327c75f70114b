// The rows of one process next to a given row, without a gap, in the order of a search for the oldest first.
//
// Rows that share a time are in one order whichever way a search goes. So a page of the newest may end with the first
// rows of a time, where those next to the later ones are the last, and such a time is read whole.

import type { Page, Row, Scope } from "../api/search";
import { only } from "../records/filters";
import { findRow, rowKey } from "../records/row";
import { fromNanos, toNanos } from "../time/format";

const ROWS_EACH_WAY = 40;
const REACH_NANOS = 3_600_000_000_000n;
export const SAME_TIME_ROWS_MAX = 10_000;

type Search = (request: Partial<Scope> & { limit: number; order: "newest" | "oldest" }) => Promise<Page>;

export async function readAround(row: Row, search: Search) {
  const filters = [only("service", row.service), row.host === null ? "-host:*" : only("host", row.host)];
  const answers: Page[] = [];
  const read = async (from: bigint, to: bigint, order: "newest" | "oldest", limit: number) => {
    const range = { from: fromNanos(from < 0n ? 0n : from), to: fromNanos(to), snapshot: answers[0]?.snapshot };
    const page = await search({ filters, ...range, order, limit });
    answers.push(page);
    return page;
  };
  const readTime = (time: string) => read(toNanos(time), toNanos(time) + 1n, "oldest", SAME_TIME_ROWS_MAX);

  const [nanos, same] = [toNanos(row.time), await readTime(row.time)];
  const found = findRow(same.rows, rowKey([row], 0));
  if (found < 0 && same.next) return { answers, rows: [row], current: 0, isCut: true };
  // A row that a tail has just brought may be newer than this node's snapshot.
  const place = found < 0 ? same.rows.length : found;
  let [before, after] = [same.rows.slice(0, place), same.rows.slice(place + 1)];
  let isCut = same.next !== null && after.length < ROWS_EACH_WAY;
  const [earlier, later] = await Promise.all([
    before.length < ROWS_EACH_WAY ? read(nanos - REACH_NANOS, nanos, "newest", ROWS_EACH_WAY) : undefined,
    after.length < ROWS_EACH_WAY && !isCut ? read(nanos + 1n, nanos + REACH_NANOS, "oldest", ROWS_EACH_WAY) : undefined,
  ]);
  let older = earlier?.rows.toSorted((a, b) => Number(a.time > b.time) - Number(a.time < b.time)) ?? [];
  if (earlier?.next && older[0]) {
    const oldest = older[0].time;
    const whole = await readTime(oldest);
    isCut ||= whole.next !== null;
    older = [...(whole.next === null ? whole.rows : []), ...older.filter(({ time }) => time !== oldest)];
  }
  before = [...older, ...before].slice(-ROWS_EACH_WAY);
  after = [...after, ...(later?.rows ?? [])].slice(0, ROWS_EACH_WAY);
  return { answers, rows: [...before, row, ...after], current: before.length, isCut };
}
