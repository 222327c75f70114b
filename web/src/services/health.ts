// The SQL behind Services, and its order. Counts and percentiles are asked apart, because counts are far cheaper.

import type { Scope, Signal } from "../api/search";
import { sqlText } from "../api/sql";
import { perWholeStep, type Interval } from "../time/range";
import { sum } from "../ui/numbers";
import { requestCondition, requestKinds, type RequestKinds } from "./requests";

/** Above this share of errors a service or a call is shown in red. */
export const ERROR_SHARE_BAD = 0.05;

/** Of a service's logs, or of its requests. */
export interface Health {
  service: string;
  total: number;
  errors: number;
  /** Null if none of its requests has an end. */
  p95?: number | null;
  requests?: RequestKinds;
  /** The failed spans that are no requests. */
  otherErrors: number;
}

export type Order = "worst" | "name" | "rate" | "errors" | "p95";

const severityColumn = ({ signal }: Scope) => (signal === "logs" ? "level" : "status");

function groupedSql({ signal, from, to }: Scope, groups: string[], value: string, conditions: string[] = []) {
  const where = [`time >= ${sqlText(from!)}`, `time < ${sqlText(to!)}`, ...conditions].join(" AND ");
  const positions = groups.map((_, index) => index + 1);
  return `SELECT ${groups.join(", ")}, ${value} FROM ${signal} WHERE ${where} GROUP BY ${positions.join(", ")}`;
}

/** Gives the service, the severity, a span's kind, and the count. */
export const totalsSql = (scope: Scope) =>
  groupedSql(scope, ["service", severityColumn(scope), ...(scope.signal === "spans" ? ["kind"] : [])], "count(*)");

/**
 * Gives the service, the bucket's start if there is a step, the severity of a count, and the measure.
 * Without a step, the `services` must be all.
 */
export function measureSql(scope: Scope, measure: "counts" | "p95", services: Health[], stepMs?: number): string {
  const keys = ["service", ...(stepMs ? [`date_bin(INTERVAL '${stepMs} milliseconds', time)`] : [])];
  const names = services.map(({ service }) => sqlText(service)).sort();
  const conditions = [
    ...(stepMs ? [`service IN (${names.join(", ")})`] : []),
    ...(scope.signal === "spans" ? [requestCondition(services)] : []),
  ];
  return measure === "counts"
    ? groupedSql(scope, [...keys, severityColumn(scope)], "count(*)", conditions)
    : groupedSql(scope, keys, "approx_percentile_cont(duration_ns, 0.95)", conditions);
}

const isError = (severity: unknown) => severity === "ERROR" || severity === "FATAL";

/** From the rows of `totalsSql`. */
export function summarise(signal: Signal, totals: unknown[][]): Health[] {
  const byService = new Map<string, unknown[][]>();
  for (const row of totals) byService.set(row[0] as string, [...(byService.get(row[0] as string) ?? []), row]);
  const count = (rows: unknown[][]) => sum(rows.map((row) => row.at(-1) as number));
  const errorsIn = (rows: unknown[][]) => count(rows.filter(([, severity]) => isError(severity)));
  return [...byService].map(([service, rows]) => {
    const requests = signal === "spans" ? requestKinds(rows.map(([, , kind]) => kind)) : undefined;
    const measured = rows.filter(([, , kind]) => requests?.kinds.includes(kind as string) ?? true);
    const errors = errorsIn(measured);
    return { service, requests, total: count(measured), errors, otherErrors: errorsIn(rows) - errors };
  });
}

/** A share of fewer rows than this says little. */
const FEW_ROWS = 20;
/** Errors times their share: neither a giant's usual 1% nor a tiny service's only failure outranks a real outage. */
const harmOf = (errors: number, total: number) => (errors * errors) / (total + FEW_ROWS);
/** Failed spans that fail no request may be retries. They rank above stray errors, and below any such outage. */
const OTHER_HARM_MAX = 1;
const harm = ({ errors, total, otherErrors }: Health) =>
  Math.max(harmOf(errors, total), Math.min(OTHER_HARM_MAX, harmOf(otherErrors, total + otherErrors)));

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
