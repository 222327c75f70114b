// The SQL behind Services, and its order. Counts and percentiles are asked apart, because counts are far cheaper.

import type { Scope } from "../api/search";
import { sqlText } from "../api/sql";
import { perWholeStep, type Interval } from "../time/range";

/** Above this share of errors a service or a call is shown in red. */
export const ERROR_SHARE_BAD = 0.05;

export interface Health {
  service: string;
  total: number;
  errors: number;
  p95?: number;
}

export type Order = "worst" | "name" | "rate" | "errors" | "p95";

/** Each query gives `service`, then the bucket's start if there is a step, then its own columns. */
export function healthSql(
  { signal, from, to }: Scope,
  measure: "counts" | "p95",
  over?: { stepMs: number; services: string[] },
): string {
  const keys = ["service", ...(over ? [`date_bin(INTERVAL '${over.stepMs} milliseconds', time)`] : [])];
  const groups = measure === "counts" ? [...keys, signal === "logs" ? "level" : "status"] : keys;
  const value = measure === "counts" ? "count(*)" : "approx_percentile_cont(duration_ns, 0.95)";
  const conditions = [`time >= ${sqlText(from!)}`, `time < ${sqlText(to!)}`];
  if (over) conditions.push(`service IN (${over.services.map(sqlText).join(", ")})`);
  const positions = groups.map((_, index) => index + 1);
  return `SELECT ${groups.join(", ")}, ${value} FROM ${signal} WHERE ${conditions.join(" AND ")} GROUP BY ${positions.join(", ")}`;
}

const isError = (severity: unknown) => severity === "ERROR" || severity === "FATAL";

export function summarise(counts: unknown[][], percentiles: unknown[][] = []): Health[] {
  const p95s = new Map(percentiles as [string, number][]);
  const all = new Map<string, Health>();
  for (const [service, severity, count] of counts as [string, string, number][]) {
    const { total = 0, errors = 0 } = all.get(service) ?? {};
    all.set(service, {
      service,
      total: total + count,
      errors: errors + (isError(severity) ? count : 0),
      p95: p95s.get(service),
    });
  }
  return [...all.values()];
}

/** A share of fewer rows than this says little. */
const FEW_ROWS = 20;
/** Errors times their share: neither a giant's usual 1% nor a tiny service's only failure outranks a real outage. */
const harm = ({ errors, total }: Health) => (errors * errors) / (total + FEW_ROWS);

export function rank(services: Health[], order: Order): Health[] {
  const score = (it: Health) =>
    ({ worst: harm(it), name: 0, rate: it.total, errors: it.errors / it.total, p95: it.p95 ?? 0 })[order];
  return services.toSorted(
    (a, b) => score(b) - score(a) || (order === "name" ? 0 : b.total - a.total) || a.service.localeCompare(b.service),
  );
}

/** A value for each bucket, or null where none is known. */
export type Trend = Record<"total" | "errors" | "p95", (number | null)[]>;

/** `elapsed` is the part of the range that has happened. */
export function trends(
  elapsed: Interval,
  stepMs: number,
  counts: unknown[][] = [],
  percentiles: unknown[][] = [],
): Map<string, Trend> {
  const firstStep = Math.floor(elapsed.fromMs / stepMs);
  const filled = <T>(value: T) => Array<T>(Math.max(0, Math.ceil(elapsed.toMs / stepMs) - firstStep)).fill(value);
  const indexOf = (time: string) => Date.parse(time) / stepMs - firstStep;
  const sums = new Map<string, Record<"total" | "errors", number[]>>();
  for (const [service, time, severity, count] of counts as [string, string, string, number][]) {
    if (!sums.has(service)) sums.set(service, { total: filled(0), errors: filled(0) });
    const [{ total, errors }, index] = [sums.get(service)!, indexOf(time)];
    if (total[index] === undefined) continue;
    total[index] += count;
    if (isError(severity)) errors[index]! += count;
  }
  const scaled = (counts: number[]) => perWholeStep(counts, firstStep * stepMs, stepMs, elapsed);
  const all = new Map<string, Trend>();
  for (const [service, { total, errors }] of sums)
    all.set(service, { total: scaled(total), errors: scaled(errors), p95: filled(null) });
  for (const [service, time, p95] of percentiles as [string, string, number][]) {
    const line = all.get(service)?.p95;
    if (line?.[indexOf(time)] === null) line[indexOf(time)] = p95;
  }
  return all;
}
