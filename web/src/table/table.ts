// A result as text and as CSV.

import type { Table } from "../api/sql";
import { lengthNanos } from "../time/format";

export const isNumeric = (type?: string) => type === "integer" || type === "float" || type === "decimal";

export const cellText = (cell: unknown) =>
  typeof cell === "object" && cell !== null ? JSON.stringify(cell) : String(cell ?? "");

/** As the server sorts them. */
const LEVELS = ["TRACE", "DEBUG", "INFO", "WARN", "ERROR", "FATAL"];
const NUMBER = /^[+-]?(\d+\.?\d*|\.\d+)(e[+-]?\d+)?$/i;
const TEXTS = new Intl.Collator("en", { numeric: true });

/** A number too long for a double is given as its digits. */
function compareNumbers(a: unknown, b: unknown): number {
  const scaled = (cell: unknown) => {
    const [, whole, fraction = ""] = /^(-?\d+)(?:\.(\d+))?$/.exec(String(cell)) ?? [];
    return whole ? BigInt(whole + fraction.padEnd(80, "0")) : 0n;
  };
  return Number(a) - Number(b) || (a === b ? 0 : Number(scaled(a) - scaled(b)));
}

/** An attribute is text, even if it holds a number or a length of time. As in a `sort` step, those come first. */
function compareTexts(a: unknown, b: unknown): number {
  const [one, other] = [cellText(a), cellText(b)];
  const rank = (text: string) => (NUMBER.test(text) ? 0 : lengthNanos(text) === undefined ? 2 : 1);
  const own = rank(one);
  if (own !== rank(other)) return own - rank(other);
  if (own === 1) return lengthNanos(one)! - lengthNanos(other)!;
  return own === 0 ? compareNumbers(one, other) : TEXTS.compare(one, other);
}

/** By the column that `order` names, descending if a `-` comes before its name. Missing values come last. */
export function sortedBy<T extends Table>(table: T, order: string): T {
  const descends = !table.columns.includes(order) && order.startsWith("-");
  const at = table.columns.indexOf(descends ? order.slice(1) : order);
  if (at < 0 || !order) return table;
  const isNumber = isNumeric(table.types[at]);
  const isMissing = (row: unknown[]) => row[at] == null || (isNumber && Number.isNaN(Number(row[at])));
  const present = table.rows.filter((row) => !isMissing(row));
  const compare = isNumber
    ? compareNumbers
    : present.every((row) => LEVELS.includes(row[at] as string))
      ? (a: unknown, b: unknown) => LEVELS.indexOf(a as string) - LEVELS.indexOf(b as string)
      : compareTexts;
  present.sort((a, b) => (descends ? -1 : 1) * compare(a[at], b[at]));
  return { ...table, rows: present.concat(table.rows.filter(isMissing)) };
}

/**
 * A spreadsheet runs a cell that begins with one of these signs as a formula, and logs hold whatever an attacker sent.
 * By its settings it may also begin a cell at a semicolon, a tab or a line break, even within quotes, and trim spaces.
 */
const FORMULA = /^[\t\r]|[=+\-@＝＋－＠](?<=(?:^|[;\t\r\n])[" ]*.)/g;
/** An attribute is text, even if it holds a number. Such a one is no formula. */
const NEGATIVE = /^-\d+(\.\d+)?(e[+-]?\d+)?$/i;

function csvField(cell: unknown, type?: string): string {
  const plain = cellText(cell);
  const text = isNumeric(type) || NEGATIVE.test(plain) ? plain : plain.replace(FORMULA, "'$&");
  return /[",\r\n]/.test(text) || cell === "" ? `"${text.replaceAll('"', '""')}"` : text;
}

const csvLine = (cells: unknown[], types: string[] = []) =>
  `${cells.map((cell, index) => csvField(cell, types[index])).join(",")}\r\n`;

export const csvRows = ({ types, rows }: Table) => rows.map((row) => csvLine(row, types)).join("");

export const toCsv = (table: Table) => csvLine(table.columns) + csvRows(table);
