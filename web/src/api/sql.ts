import { requestJson, type Answer } from "./request";

export interface Table {
  columns: string[];
  types: string[];
  /** Where a type does not say it. A `wall_clock` timestamp is what some clock reads, and no instant. */
  units?: ("ns" | "wall_clock" | null)[];
  /** Of SQL with `GROUP BY` or an aggregate. A column that comes from neither has no role. */
  column_roles?: ("group" | "measure" | null)[];
  rows: unknown[][];
}

export interface SqlRequest {
  sql: string;
  snapshot?: number;
  allow_partial?: boolean;
}

export const runSql = (body: SqlRequest, signal: AbortSignal) =>
  requestJson<Table & Answer>("/api/v1/sql", signal, body);

export const sqlText = (text: string) => `'${text.replaceAll("'", "''")}'`;
