// A table of this week's groups, with the same measures of last week.

import type { Shape } from "../api/search";
import type { Table } from "../api/sql";

/** Ends the name of a measure that `beside` has added. */
export const EARLIER = " a week earlier";

/**
 * `now`, with the measures that `then` has for the same groups, `shiftMs` earlier. `then` must have all its groups.
 * Those that only it has are added, unless the steps of `now` might have dropped them. Undefined if the two cannot be
 * matched group for group.
 */
export function beside<T extends Table & Shape>(now: T, then: Table & Shape, shiftMs: number): T | undefined {
  const { roles, step_ms: stepMs } = now;
  if (!roles || then.step_ms !== stepMs || (stepMs && shiftMs % stepMs !== 0)) return undefined;
  const places = roles.map((_, at) => at);
  const measures = places.filter((at) => roles[at] === "count" || roles[at] === "measure");
  const keyOf = (row: unknown[]) => JSON.stringify(row.filter((_, at) => !measures.includes(at)));
  // The server's form has nine decimals, of which a Date keeps three.
  const shift = (time: string) => new Date(Date.parse(time) + shiftMs).toISOString().slice(0, 23) + time.slice(23);
  const shifted = then.rows.map((row) =>
    row.map((cell, at) => (now.types[at] === "timestamp" && !measures.includes(at) ? shift(String(cell)) : cell)),
  );
  const earlier = new Map(shifted.map((row) => [keyOf(row), row]));
  const present = new Set(now.rows.map(keyOf));
  if (earlier.size < then.rows.length || present.size < now.rows.length) return undefined;

  const absent = (at: number) => (roles[at] === "count" ? 0 : null);
  const vanished = (now.all_groups ? shifted : [])
    .filter((row) => !present.has(keyOf(row)))
    .map((row) => row.map((cell, at) => (measures.includes(at) ? absent(at) : cell)));
  const rows = [...now.rows, ...vanished].map((row) => {
    const other = earlier.get(keyOf(row));
    return [...row, ...measures.map((at) => (other ? other[at] : absent(at)))];
  });
  const time = roles.indexOf("time");
  const timeOf = (row: unknown[]) => Date.parse(String(row[time]));
  const isByTime = time >= 0 && now.rows.every((row, at) => at === 0 || timeOf(now.rows[at - 1]!) <= timeOf(row));
  const twice = <V>(values: V[]) => [...values, ...measures.map((at) => values[at]!)];
  return {
    ...now,
    columns: [...now.columns, ...measures.map((at) => now.columns[at] + EARLIER)],
    types: twice(now.types),
    units: now.units && twice(now.units),
    roles: twice(roles),
    rows: isByTime ? rows.sort((a, b) => timeOf(a) - timeOf(b)) : rows,
  };
}
