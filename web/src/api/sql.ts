import { request, type Answer } from "./request";

export interface Table {
  columns: string[];
  types: string[];
  rows: unknown[][];
}

export interface SqlRequest {
  sql: string;
  snapshot?: number;
  allow_partial?: boolean;
}

export async function runSql(body: SqlRequest, signal: AbortSignal): Promise<Table & Answer> {
  const { text } = await request("/api/v1/sql", signal, body);
  // A reviver makes parsing several times slower, so it is used only where it may matter.
  return JSON.parse(text, /\d{16}/.test(text) ? keepDigits : undefined);
}

/** An integer that a double cannot hold is kept as its digits. */
function keepDigits(_key: string, value: unknown, context?: { source?: string }): unknown {
  const source = context?.source ?? "";
  return typeof value === "number" && !Number.isSafeInteger(value) && /^-?\d+$/.test(source) ? source : value;
}

export const sqlText = (text: string) => `'${text.replaceAll("'", "''")}'`;
