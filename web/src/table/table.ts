// A result as text and as CSV.

import type { Table } from "../api/sql";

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
