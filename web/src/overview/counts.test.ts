import { expect, test } from "vitest";
import type { Counts, Row } from "../api/search";
import { advance, findSpikes, findSurge, tally, totalOf } from "./counts";

const histogram = (info: number[], errors: number[]): Counts => ({
  step_ms: 1000,
  total: 0,
  buckets: info.map((INFO, index) => ({
    time: new Date(index * 1000).toISOString(),
    counts: { INFO, ERROR: errors[index]! },
  })),
});

test.each([
  ["it is of errors", [900, 99, 99, 99, 99], [1, 1, 80, 90, 1], { fromMs: 2000, toMs: 4000 }],
  ["a stray error is none", [900, 99, 99, 99, 99], [1, 1, 3, 1, 1], undefined],
  ["a dip does not split a spike", [0, 0, 0, 0, 0, 0], [0, 200, 50, 200, 0, 0], { fromMs: 1000, toMs: 4000 }],
  ["noise does not lengthen it", [0, 0, 0, 0, 0, 0, 0], [90, 90, 90, 90, 90, 115, 200], { fromMs: 6000, toMs: 7000 }],
  ["a flat line has none", [5, 5], [0, 0], undefined],
])("finding the spike: %s", (_, info, errors, spike) => expect(findSpikes(histogram(info, errors))[0]).toEqual(spike));

test("a surge is of all records", () =>
  expect(findSurge(histogram([900, 99, 99], [1, 1, 3]))).toEqual({ fromMs: 0, toMs: 1000 }));

test("two incidents are two spikes", () => {
  const errors = Array.from({ length: 60 }, (_, at) =>
    at >= 20 && at < 27 ? 40 : at >= 40 && at < 47 ? 30 : 4 + (at % 3),
  );
  expect(findSpikes(histogram(errors, errors))).toEqual([
    { fromMs: 20_000, toMs: 27_000 },
    { fromMs: 40_000, toMs: 47_000 },
  ]);
});

test("a tail's rows are added to their own buckets, and the window slides", () => {
  const rows = [500, 1500, 3100, 3200].map((ms) => ({ time: new Date(ms).toISOString(), level: "INFO" }) as Row);
  const moved = advance(histogram([10, 20, 30], [0, 0, 0]), tally(new Map(), rows, 1000), 3500, true);
  expect([moved.buckets.map(totalOf), moved.total]).toEqual([[21, 30, 2], 53]);
});

test("a range with a fixed start keeps its first rows however long it grows", () => {
  const arrivals = tally(new Map(), [{ time: new Date(3100).toISOString(), level: "INFO" } as Row], 1000);
  const grown = (nowMs: number) => advance(histogram([10, 20, 30], [0, 0, 0]), arrivals, nowMs, false);
  expect(grown(4500).buckets.map(totalOf)).toEqual([10, 20, 30, 1, 0]);
  const later = grown(86_400_000);
  expect([later.total, later.buckets[0]!.time, later.buckets.length <= 260]).toEqual([
    61,
    new Date(0).toISOString(),
    true,
  ]);
});
