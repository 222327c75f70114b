import { expect, test } from "vitest";
import type { Page, Row } from "../api/search";
import { fromNanos } from "../time/format";
import { readAround } from "./around";

const START_NANOS = 1_800_000_000_000_000_000n;

/** So many rows in each second, in the order of a search for the oldest first. */
const rowsOf = (...sizes: number[]) =>
  sizes.flatMap((size, second) =>
    Array.from({ length: size }, (_, at) => {
      const time = fromNanos(START_NANOS + BigInt(second * 1e9));
      return { time, service: "job", host: null, body: `${second}.${at}` } as Row;
    }),
  );

const around = (stored: Row[], row: Row, twin = 0) =>
  readAround(row, twin, async ({ from, to, order, limit }) => {
    const rows = stored.filter(({ time }) => time >= from! && time < to!);
    if (order === "newest") rows.reverse();
    return { rows: rows.slice(0, limit), next: rows.length > limit ? "more" : null } as Page;
  });

test("each row is shown with the 40 on either side, however they share their times", async () => {
  const stored = rowsOf(1, 100, 3, 39, 1, 41, 7, 60);
  for (const [at, row] of stored.entries()) {
    const { rows, current, isCut } = await around(stored, row);
    expect([rows, rows[current], isCut]).toEqual([stored.slice(Math.max(0, at - 40), at + 41), row, false]);
  }
});

test("a time with too many rows is left out, and that is said", async () => {
  const stored = rowsOf(10_001, 2);
  expect(await around(stored, stored.at(-1)!)).toMatchObject({ rows: stored.slice(-2), isCut: true });
});

test("a row that the node has yet to see has its neighbours", async () => {
  const all = rowsOf(2, 1, 2);
  expect(await around(all.toSpliced(2, 1), all[2]!)).toMatchObject({ rows: all, current: 2 });
});

test("of equal rows, the one that was chosen has its own neighbours", async () => {
  const stored = rowsOf(5).map((row, at) => (at % 2 ? row : { ...row, body: "retry" }));
  const places = await Promise.all([0, 1, -1].map(async (twin) => (await around(stored, stored[0]!, twin)).current));
  expect(places).toEqual([0, 2, 4]);
});
