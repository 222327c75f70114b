// A result as text and as CSV.

import type { Table } from "../api/sql";

export const isNumeric = (type?: string) => type === "integer" || type === "float" || type === "decimal";

export const cellText = (cell: unknown) =>
  typeof cell === "object" && cell !== null ? JSON.stringify(cell) : String(cell ?? "");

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
