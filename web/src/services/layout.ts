// Places the services of a map in columns, callers to the left of their callees.

import type { Call } from "../api/calls";

/** One failure among so few calls is no harm. */
const FEW_CALLS = 20;

/** Failing calls first, as the list of services has it, and then the busiest. */
export function mostTelling(calls: Call[], count: number): Call[] {
  const harm = ({ errorCount, callCount }: Call) => (errorCount * errorCount) / (callCount + FEW_CALLS);
  return calls
    .toSorted((a, b) => Math.floor(harm(b)) - Math.floor(harm(a)) || b.callCount - a.callCount)
    .slice(0, count);
}

/** A service's column is its distance from one that nobody calls. A loop is entered at its first caller in `calls`. */
export function columnsOf(calls: Call[]): string[][] {
  const [columns, placed] = [[] as string[][], new Set<string>()];
  const callees = new Set(calls.map(({ child }) => child));
  const callers = calls.map(({ parent }) => parent);
  for (const start of [callers.filter((it) => !callees.has(it)), ...callers.map((it) => [it])]) {
    for (let [depth, next] = [0, start]; ; depth++) {
      const fresh = [...new Set(next)].filter((it) => !placed.has(it));
      if (fresh.length === 0) break;
      fresh.forEach((it) => placed.add(it));
      (columns[depth] ??= []).push(...fresh);
      next = fresh.flatMap((service) => calls.filter(({ parent }) => parent === service).map(({ child }) => child));
    }
  }
  return columns;
}
