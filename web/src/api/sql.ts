import type { Answer } from "./request";
import { orNewest, type Snapshot } from "./snapshot";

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
  snapshot?: Snapshot;
  allow_partial?: boolean;
}

/** The `changes` are for when its snapshot has expired. */
export const runSql = (request: SqlRequest, signal: AbortSignal, changes?: Partial<SqlRequest>) =>
  orNewest<SqlRequest, Table & Answer>("/api/v1/sql", signal, request, changes);

export const sqlText = (text: string) => `'${text.replaceAll("'", "''")}'`;
