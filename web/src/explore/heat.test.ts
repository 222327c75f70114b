import { expect, test } from "vitest";
import { regionOf, toHeat } from "./heat";

test("a drag selects the whole cells that it touches, and none outside the map", () => {
  const groups = [
    ["1970-01-01T00:01:00Z", 5_000_000, 9],
    ["1970-01-01T00:02:00Z", 15_000_000, 1],
    ["1970-01-01T00:02:00Z", null, 1],
  ];
  const heat = toHeat(groups, 60_000, 60_000, 3);
  expect(heat.edges).toEqual([5e6, 7e6, 10e6, 15e6, 20e6]);
  expect(heat.cells[1]).toEqual({ column: 1, row: 3, count: 1 });
  expect(regionOf(heat, { fromMs: 130_000, toMs: 999_000 }, 2.5, 9)).toEqual([
    { fromMs: 120_000, toMs: 240_000 },
    [10e6, 20e6],
  ]);
});
