// A result as text, as CSV and as a chart.

import type { Table } from "../api/sql";

/** More lines than colours cannot be told apart. */
const LINES_MAX = 10;
const BARS_MAX = 200;
const STEPS_MAX = 2000;

export const isNumeric = (type?: string) => type === "integer" || type === "float" || type === "decimal";

export const cellText = (cell: unknown) =>
  typeof cell === "object" && cell !== null ? JSON.stringify(cell) : String(cell ?? "");

export function toCsv({ columns, types, rows }: Table): string {
  const field = (cell: unknown, type?: string) => {
    // A spreadsheet would run such a text as a formula, and logs hold whatever an attacker sent.
    // Where the comma is the decimal sign, a semicolon or a line break begins a cell, even within quotes.
    const text = isNumeric(type) ? cellText(cell) : cellText(cell).replace(/^[\t\r]|(?<=^|[;\r\n]"?)[=+\-@]/g, "'$&");
    return /[",\r\n]/.test(text) || cell === "" ? `"${text.replaceAll('"', '""')}"` : text;
  };
  const lines = [
    columns.map((name) => field(name)),
    ...rows.map((row) => row.map((cell, index) => field(cell, types[index]))),
  ];
  return lines.map((line) => `${line.join(",")}\r\n`).join("");
}

export type Chart =
  | { kind: "lines"; times: number[]; lines: { name: string; values: (number | null)[] }[]; omitted: number }
  | { kind: "bars"; measure: string; bars: { name: string; value: number; earlier?: number }[]; omitted: number };

/** Numbers are drawn over the first time column if there is one, and the other columns name the lines or bars. */
export function toChart({ columns, types, rows, groups }: Table & { groups?: number | null }): Chart | undefined {
  const indexes = columns.map((_, index) => index);
  const time = types.findIndex((type) => type === "timestamp" || type === "date");
  let measures = indexes.filter((index) => isNumeric(types[index]) && index >= (groups ?? 0));
  if (time < 0) measures = measures.length === columns.length ? measures.slice(-1) : measures.slice(0, 1);
  if (measures[0] === undefined) return undefined;
  const labels = indexes.filter(
    (index) => index !== time && !measures.includes(index) && (!isNumeric(types[index]) || index < measures[0]!),
  );
  const label = (row: unknown[]) => labels.map((index) => cellText(row[index] ?? "NULL"));
  const number = (cell: unknown) => (cell !== null && Number.isFinite(Number(cell)) ? Number(cell) : null);

  if (time < 0) {
    const earlier = columns.indexOf(columns[measures[0]] + EARLIER);
    const bars = rows.slice(0, BARS_MAX).map((row) => ({
      name: label(row).join(" · "),
      value: number(row[measures[0]!]) ?? 0,
      earlier: number(row[earlier] ?? null) ?? undefined,
    }));
    return { kind: "bars", measure: columns[measures[0]]!, bars, omitted: rows.length - bars.length };
  }

  const points = new Map<string, Map<number, number | null>>();
  const timeOf = (row: unknown[]) => Date.parse(String(row[time]));
  const timed = rows.filter((row) => !Number.isNaN(timeOf(row)));
  for (const row of timed) {
    for (const measure of measures) {
      const name = [...label(row), ...(measures.length > 1 || labels.length === 0 ? [columns[measure]] : [])].join(
        " · ",
      );
      points.set(name, (points.get(name) ?? new Map()).set(timeOf(row), number(row[measure])));
    }
  }
  // A group with no rows is left out of a result, and a line drawn across it would show rows that are not there.
  const areCounts = measures.every((measure) => /^count\b/.test(columns[measure]!));
  const listed = [...new Set(timed.map(timeOf))].sort((a, b) => a - b);
  const times = areCounts ? withEveryStep(listed) : listed;
  const drawn = [...points].filter(([, values]) => [...values.values()].some((value) => value !== null));
  const lines = drawn
    .map(([name, values]) => ({
      name,
      values,
      size: [...values.values()].reduce((sum: number, value) => sum + Math.abs(value ?? 0), 0),
    }))
    .sort((a, b) => b.size - a.size)
    .slice(0, LINES_MAX)
    .map(({ name, values }) => ({ name, values: times.map((ms) => values.get(ms) ?? (areCounts ? 0 : null)) }));
  return { kind: "lines", times, lines, omitted: drawn.length - lines.length };
}

/** The times with those between them, if they are all whole steps apart and not too many. */
function withEveryStep(times: number[]): number[] {
  const step = times.slice(1).reduce((least, ms, at) => Math.min(least, ms - times[at]!), Infinity);
  const length = (times.at(-1)! - times[0]!) / step + 1;
  const areSteps = length > times.length && length <= STEPS_MAX && times.every((ms) => (ms - times[0]!) % step === 0);
  return areSteps ? Array.from({ length }, (_, at) => times[0]! + at * step) : times;
}

/** Ends the name of a measure that `beside` has added. */
export const EARLIER = " a week earlier";

/** `now`, with the measures of `then` for the same groups. The first `groups` columns are those. */
export function beside<T extends Table>(now: T, then: Table, groups: number, shiftMs: number): T {
  const key = (row: unknown[], shift: number) =>
    JSON.stringify(
      row.slice(0, groups).map((cell, at) => (now.types[at] === "timestamp" ? Date.parse(String(cell)) + shift : cell)),
    );
  const earlier = new Map(then.rows.map((row) => [key(row, shiftMs), row.slice(groups)]));
  const measures = now.columns.slice(groups);
  return {
    ...now,
    columns: [...now.columns, ...measures.map((name) => name + EARLIER)],
    types: [...now.types, ...now.types.slice(groups)],
    rows: now.rows.map((row) => [...row, ...(earlier.get(key(row, 0)) ?? measures.map(() => null))]),
  };
}

/** Such as `p99(duration)`, whose numbers are nanoseconds. */
export const isDuration = (column: string) => /^(?!count|distinct)\w+\(duration(_ns)?\)/.test(column);
