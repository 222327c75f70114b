// The cells of a latency heat map, and the region that a drag over them selects.

import type { Interval } from "../time/range";

/** Durations in nanoseconds, the second not included. */
export type Band = [from: number, to: number];

/** Where the server's `bucket(duration)` cuts, and one more to close the last row. */
const EDGES = [
  0,
  ...Array.from({ length: 97 }, (_, at) => [10, 15, 20, 30, 50, 70][at % 6]! * 10 ** (2 + Math.floor(at / 6))),
];

export interface Heat {
  startMs: number;
  stepMs: number;
  columns: number;
  /** One more than the rows, from the bottom up. */
  edges: number[];
  cells: { column: number; row: number; count: number }[];
}

/** `groups` are times, buckets and counts. The rows run from the fastest span to the slowest. */
export function toHeat(groups: unknown[][], startMs: number, stepMs: number, columns: number): Heat {
  const cells = (groups as [string, number | null, number][])
    .map(([time, nanos, count]) => ({
      column: (Date.parse(time) - startMs) / stepMs,
      row: EDGES.indexOf(nanos!),
      count,
    }))
    .filter(({ row }) => row >= 0);
  const rows = [...new Set(cells.map(({ row }) => row))];
  const [lowest, highest] = rows.length > 0 ? [Math.min(...rows), Math.max(...rows)] : [0, 0];
  const edges = EDGES.slice(lowest, highest + 2);
  return { startMs, stepMs, columns, edges, cells: cells.map((cell) => ({ ...cell, row: cell.row - lowest })) };
}

const within = (value: number, count: number) => Math.max(0, Math.min(Math.floor(value), count - 1));

export const cellAt = ({ startMs, stepMs, columns, edges }: Heat, ms: number, height: number) => ({
  column: within((ms - startMs) / stepMs, columns),
  row: within(height, edges.length - 1),
});

/** All the cells that a rectangle touches. Its heights are in rows. */
export function regionOf(heat: Heat, { fromMs, toMs }: Interval, bottom: number, top: number): [Interval, Band] {
  const [first, last] = [cellAt(heat, fromMs, bottom), cellAt(heat, toMs, top)];
  const timeOf = (column: number) => heat.startMs + column * heat.stepMs;
  return [
    { fromMs: timeOf(first.column), toMs: timeOf(last.column + 1) },
    [heat.edges[first.row]!, heat.edges[last.row + 1]!],
  ];
}

/** From the address. */
export function readBand(text = ""): Band | undefined {
  const [, from, to] = /^(\d+)_(\d+)$/.exec(text) ?? [];
  return from && to ? [Number(from), Number(to)] : undefined;
}

export const bandTerms = ([from, to]: Band) => `duration>=${from}ns duration<${to}ns`;
