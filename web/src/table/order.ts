// The order of a column's cells: that of SQL's `ORDER BY`. But an attribute is text even if it holds a number, a length
// of time or a level, so such texts are in the order of a search's `sort` step.

import type { Table } from "../api/sql";
import { lengthNanos } from "../time/format";
import { intervalNanos } from "./intervals";
import { isNumeric } from "./table";

type Compare = (a: unknown, b: unknown) => number;

const LEVELS = ["TRACE", "DEBUG", "INFO", "WARN", "ERROR", "FATAL"];
const NUMBER = /^[+-]?(\d+\.?\d*|\.\d+)(e[+-]?\d+)?$/i;

/** A number too long for a double is given as its digits. NaN is the greatest. */
const compareNumbers: Compare = (a, b) => {
  const scaled = (cell: unknown) => {
    const [, whole, fraction = ""] = /^(-?\d+)(?:\.(\d+))?$/.exec(String(cell)) ?? [];
    return whole ? BigInt(whole + fraction.padEnd(80, "0")) : 0n;
  };
  return a === b ? 0 : +(a === "NaN") - +(b === "NaN") || Number(a) - Number(b) || Number(scaled(a) - scaled(b));
};

/** As their bytes in UTF-8 compare. */
const compareCodePoints: Compare = (a, b) => {
  const [one, other] = [String(a), String(b)];
  let at = 0;
  while (at < one.length && one[at] === other[at]) at++;
  return (one.codePointAt(at) ?? -1) - (other.codePointAt(at) ?? -1);
};

const compareTexts: Compare = (a, b) => {
  const [one, other] = [String(a), String(b)];
  const rank = (text: string) => (NUMBER.test(text) ? 0 : lengthNanos(text) === undefined ? 2 : 1);
  const own = rank(one);
  if (own !== rank(other)) return own - rank(other);
  if (own === 1) return lengthNanos(one)! - lengthNanos(other)!;
  return own === 0 ? compareNumbers(one, other) : compareCodePoints(one, other);
};

/** Of values whose type is not stated: a list, a map or a struct by its members in turn, with NULL as the greatest. */
const compareMembers: Compare = (a, b) => {
  if (a === null || b === null) return +(a === null) - +(b === null);
  if (typeof a === "number" || typeof b === "number") return compareNumbers(a, b);
  if (typeof a !== "object" || typeof b !== "object") {
    const [one, other] = [intervalNanos(a), intervalNanos(b)];
    return one === undefined || other === undefined ? compareCodePoints(a, b) : Number(one - other);
  }
  const [one, other] = [a, b].map((it) => (Array.isArray(it) ? it : Object.entries(it))) as [unknown[], unknown[]];
  const differences = one.slice(0, other.length).map((member, at) => compareMembers(member, other[at]));
  return differences.find(Boolean) ?? one.length - other.length;
};

function compareOf(type: string | undefined, cells: unknown[]): Compare {
  if (isNumeric(type)) return compareNumbers;
  if (type === "binary") return (a, b) => compareCodePoints(atob(a as string), atob(b as string));
  if (type !== "text") return compareMembers;
  const rank = (cell: unknown) => LEVELS.indexOf(cell as string);
  return cells.every((cell) => rank(cell) >= 0) ? (a, b) => rank(a) - rank(b) : compareTexts;
}

/** What an order calls each column: its name, or `#2` for the second if the name would not tell which is meant. */
export const sortKeys = (columns: string[]) =>
  columns.map((name, at) => (columns.indexOf(name) === at && /^[^-#]/.test(name) ? name : `#${at + 1}`));

/** By the column that `order` names, descending if a `-` comes before its key. Missing values come last. */
export function sortedBy<T extends Table>(table: T, order: string): T {
  const sign = order.startsWith("-") ? -1 : 1;
  const at = sortKeys(table.columns).indexOf(order.replace(/^-/, ""));
  if (at < 0) return table;
  const present = table.rows.filter((row) => row[at] != null);
  const compare = compareOf(
    table.types[at],
    present.map((row) => row[at]),
  );
  present.sort((a, b) => sign * compare(a[at], b[at]));
  return { ...table, rows: present.concat(table.rows.filter((row) => row[at] == null)) };
}
