// Arithmetic on a histogram.

import type { Counts, Row } from "../api/search";
import { severityOf } from "../records/row";
import type { Interval } from "../time/range";
import { sum } from "../ui/numbers";

type Bucket = Counts["buckets"][number];

/** From the bottom of a bar up. Errors stand on the axis, where small changes are easiest to see. */
export const SEVERITIES = ["FATAL", "ERROR", "WARN", "INFO", "OK", "UNSET", "DEBUG", "TRACE", "NONE"];

export function severityColor(severity: string): string {
  const borrowed: Record<string, string> = { OK: "series-1", UNSET: "info", TRACE: "debug" };
  return `--${borrowed[severity] ?? severity.toLowerCase()}`;
}

export const totalOf = (bucket: Bucket) => sum(Object.values(bucket.counts));
export const errorsOf = ({ counts }: Bucket) => (counts.ERROR ?? 0) + (counts.FATAL ?? 0);

const SPIKES_MAX = 3;

/** The stretches in which errors are above their usual level by more than chance, the largest first. */
export function findSpikes(counts: Counts): Interval[] {
  const [errors, runs] = [counts.buckets.map(errorsOf), []] as [number[], Run[]];
  while (runs.length < SPIKES_MAX) {
    const run = highestRun(errors, runs);
    // A lesser spike must be clearer, since the noise around any large one has a highest run too.
    if (!run || run.excess <= (runs.length > 0 ? 7 : 4) * Math.sqrt(run.expected)) break;
    if (runs[0] && run.excess < runs[0].excess / 8) break;
    runs.push(run);
  }
  return runs.map((run) => timesOf(run, counts));
}

/** The stretch in which all records are most above their usual level. */
export function findSurge(counts: Counts): Interval | undefined {
  const run = highestRun(counts.buckets.map(totalOf), []);
  return run && timesOf(run, counts);
}

export const allBars = (counts: Counts) => timesOf({ first: 0, last: counts.buckets.length - 1 }, counts);

const timesOf = ({ first, last }: Pick<Run, "first" | "last">, { buckets, step_ms }: Counts): Interval => ({
  fromMs: Date.parse(buckets[first]!.time),
  toMs: Date.parse(buckets[last]!.time) + step_ms,
});

interface Run {
  first: number;
  last: number;
  excess: number;
  expected: number;
}

/** Outside those that are `taken`. A run ends where the values stay low for a twentieth of the chart. */
function highestRun(values: number[], taken: Run[]): Run | undefined {
  const isFree = (at: number) => !taken.some(({ first, last }) => at >= first && at <= last);
  const free = values.filter((_, at) => isFree(at));
  const [mean, gapMax] = [sum(free) / free.length, Math.max(2, values.length / 20)];
  // Bars that are above the mean by chance must not lengthen a run.
  const level = mean + Math.sqrt(mean);
  let best: Pick<Run, "first" | "last"> | undefined;
  let [first, excess, peak, peakAt, most] = [0, 0, 0, 0, 0];
  for (const [last, value] of values.entries()) {
    if (excess <= 0 || last - peakAt > gapMax) [first, excess, peak] = [last, 0, 0];
    excess = isFree(last) ? excess + value - level : 0;
    if (excess >= peak) [peak, peakAt] = [excess, last];
    if (excess > most) [most, best] = [excess, { first, last }];
  }
  if (!best) return undefined;
  const expected = mean * (best.last - best.first + 1);
  return { ...best, expected, excess: sum(values.slice(best.first, best.last + 1)) - expected };
}

/** Rows of a live tail, counted by the start of their bucket and then by severity. */
export type Arrivals = Map<number, Record<string, number>>;

export function tally(arrivals: Arrivals, rows: Row[], stepMs: number): Arrivals {
  const next = new Map(arrivals);
  for (const row of rows) {
    const start = Math.floor(Date.parse(row.time) / stepMs) * stepMs;
    const [counts, severity] = [next.get(start), severityOf(row)];
    next.set(start, { ...counts, [severity]: (counts?.[severity] ?? 0) + 1 });
  }
  return next;
}

/** Beyond this, the bars of a range that grows are merged. */
const BUCKETS_MAX = 260;

/**
 * Adds a live tail's rows, and buckets until they hold `nowMs` and every row. If the range `slides`, as "the last
 * hour" does, its start keeps pace with `nowMs`.
 */
export function advance(counts: Counts, arrivals: Arrivals, nowMs: number, slides: boolean): Counts {
  const { buckets, step_ms } = counts;
  const firstMs = Date.parse(buckets[0]!.time);
  const endAfter = (ms: number) => Math.max(buckets.length, Math.floor((ms - firstMs) / step_ms) + 1);
  const end = endAfter([...arrivals.keys()].reduce((a, b) => Math.max(a, b), nowMs));
  const start = slides ? endAfter(nowMs) - buckets.length : 0;
  const merged = 2 ** Math.max(0, Math.ceil(Math.log2((end - start) / BUCKETS_MAX)));
  const moved = Array.from({ length: Math.ceil((end - start) / merged) }, (_, index): Bucket => ({
    time: new Date(firstMs + (start + index * merged) * step_ms).toISOString(),
    counts: {},
  }));
  const add = (index: number, added: Bucket["counts"]) => {
    const counts = moved[Math.floor((index - start) / merged)]?.counts ?? {};
    for (const [severity, count] of Object.entries(added)) counts[severity] = (counts[severity] ?? 0) + count;
  };
  buckets.forEach(({ counts }, index) => add(index, counts));
  arrivals.forEach((counts, ms) => add((ms - firstMs) / step_ms, counts));
  const from = start > 0 ? moved[0]!.time : counts.from;
  return { from, step_ms: step_ms * merged, buckets: moved, total: sum(moved.map(totalOf)) };
}
