// `/api/v1/search` and the routes under it, as docs/interface.md describes them.

import { isServerTime, justAfter } from "../time/format";
import { mayRound, type Bounds, type Interval } from "../time/range";
import type { Answer, OnPreview } from "./request";
import { orNewest, type Snapshot } from "./snapshot";
import type { Table } from "./sql";

export type Signal = "logs" | "spans";

export interface Scope {
  signal: Signal;
  /** As it was typed. */
  query: string;
  /** What clicks have added. The server reads each apart from the query. */
  filters?: string[];
  from?: string;
  to?: string;
  /** Lets the server widen the range to round times, which it can count far more cheaply. */
  round?: boolean;
  snapshot?: Snapshot;
  /** As the answer that gave the snapshot has it. It is not sent. */
  until?: string;
  allow_partial?: boolean;
}

export interface SearchAnswer extends Answer {
  from: string | null;
  to: string | null;
  /**
   * Added here: where the rows of its snapshot end. That is when it was first searched, or just after a listed row that
   * a fast clock stamped later. A rounded `to` lies beyond this, in time that a newer snapshot would have filled.
   */
  until: string;
  sql: string;
  stats: Answer["stats"] & { now: string };
}

/** A log line or a span. */
export interface Row {
  time: string;
  service: string;
  host: string | null;
  trace_id: string | null;
  span_id: string | null;
  attributes: Record<string, string>;
  resource: Record<string, string>;
  level?: string | null;
  body?: string | null;
  name?: string;
  kind?: string;
  status?: string;
  /** Null for a span without an end. */
  duration_ns?: number | null;
  parent_span_id?: string | null;
  event_name?: string | null;
  status_message?: string | null;
  /** Each is a list, as JSON text. */
  events?: string | null;
  links?: string | null;
}

export interface Page extends SearchAnswer {
  rows: Row[];
  /** Those that a row may have. It lacks the minor ones that say nothing. */
  keys: (keyof Row)[];
  next: string | null;
}

export interface Counts extends Bounds {
  snapshot?: Snapshot;
  until?: string;
  step_ms: number;
  total: number;
  buckets: { time: string; counts: Record<string, number> }[];
}

export interface ValueCount {
  value: string;
  count: number;
}

export interface Field {
  /** As it is typed in a search. */
  name: string;
  source: "column" | "attributes" | "resource";
  count: number;
  distinct: number;
  values: ValueCount[];
}

export interface Fields extends SearchAnswer {
  fields: Field[];
  rows: number;
  sampled: boolean;
}

export interface Differences extends SearchAnswer {
  differences: { field: string; value: string; term: string; selection: number; baseline: number }[];
  selection: { total: number; rows: number };
  baseline: { total: number; rows: number };
  sampled: boolean;
  shortlist: string[] | null;
}

export interface Evidence {
  kind: "slow_call" | "slow_operation" | "repeated_call" | "error" | "stopped" | "crash" | "release" | "host";
  reason: string;
  query: string;
  signal: Signal;
  /** If it is about only a part of the selection. */
  from: string | null;
  to: string | null;
  trace_id: string | null;
  span_id: string | null;
}

export interface SuspectList extends SearchAnswer {
  suspects: (Evidence & { service: string; more: Evidence[] })[];
  selection: { traces: number };
  baseline: { traces: number };
  sampled: boolean;
  /** The levels that a retention rule cuts off within the range, and that were therefore not compared. */
  left_out?: { service: string; level: string }[];
  services: string[];
  shortlist: string[] | null;
}

export interface Pattern {
  pattern: string;
  count: number;
  errors: number;
  query: string;
  term: string;
  counts: number[];
  change: "new" | "vanished" | null;
}

export type PatternList = SearchAnswer & {
  patterns: Pattern[];
  total: number;
  distinct: number;
  only_commonest: boolean;
  start: string;
  step_ms: number;
};

/** What the answer to a `stats` step says of its own shape. */
export interface Shape {
  /** A `count` is 0 for a group without rows, and another `measure` is absent. */
  roles: ("time" | "group" | "count" | "measure")[] | null;
  step_ms: number | null;
  /** A group that is not listed has no rows. */
  all_groups: boolean;
}

export type StatsTable = SearchAnswer &
  Table &
  Shape & {
    more: boolean;
    /** For each column, how many values its measure left out for being no numbers. */
    skipped: (number | null)[];
  };

export interface Hint {
  reason: string;
  query: string;
  signal: Signal;
  time?: string;
}

interface Around {
  around_from?: string;
  around_to?: string;
}

/** Every route outlives its snapshot in the same way: it reads the newest, and ends where the expired one did. */
const route =
  <Extra, Reply extends SearchAnswer>(path: string) =>
  async (asked: Scope & Extra, signal: AbortSignal, onPreview?: OnPreview<Reply>): Promise<Reply> => {
    const { until, ...body }: Scope = asked;
    // A row then has a parsed field `x` as `parsed.x`, so its own columns are always as they were stored.
    const request = { ...body, qualify_parsed: true };
    const ended = reachesAhead(asked) ? { to: until, round: undefined } : {};
    const answer = await orNewest(`/api/v1/search${path}`, signal, request, ended, onPreview);
    return { ...answer, until: (body.snapshot && !answer.isRenewed && until) || endOfRows(answer) };
  };

/** Whether a part of the range had yet to happen when its snapshot was first searched. */
export const reachesAhead = ({ from, to, until = "" }: Bounds & { until?: string }) =>
  Date.parse(from ?? "") < Date.parse(until) && !(Date.parse(to ?? "") <= Date.parse(until));

function endOfRows({ stats, rows = [] }: SearchAnswer & { rows?: { time?: string }[] }): string {
  const newest = rows.reduce((latest, { time = "" }) => (time > latest && isServerTime(time) ? time : latest), "");
  return newest < stats.now ? stats.now : justAfter(newest);
}

export const search = route<{ limit: number; order?: "newest" | "oldest"; cursor?: string }, Page>("");
export const histogram = route<{ buckets: number }, Counts & SearchAnswer>("/histogram");
export const fields = route<unknown, Fields>("/fields");
export const values = route<
  { field: string; prefix?: string; limit: number },
  SearchAnswer & { values: ValueCount[]; more: boolean }
>("/values");
export const difference = route<Around, Differences>("/difference");
export const suspects = route<{ only_matching?: boolean; around_to?: string }, SuspectList>("/suspects");
export const patterns = route<{ limit: number }, PatternList>("/patterns");
export const table = route<unknown, StatsTable>("/table");
export const hints = route<unknown, SearchAnswer & { hints: Hint[] }>("/hints");
export const tail = route<
  { after?: number; cursor?: string; limit: number; wait_ms: number },
  SearchAnswer & { rows: Row[]; next: string; behind: boolean }
>("/tail");

/** The scope, with leave to round its range if that moves no time that a person chose. */
export const rounded = (scope: Scope): Scope => ({ ...scope, round: mayRound(scope) });

/** The scope that reads exactly what `answer` read, so that other answers agree with it. */
export function pin(scope: Scope, answer: SearchAnswer): Scope {
  const { from, to, snapshot, until } = answer;
  const pinned = { ...scope, from: from ?? undefined, to: to ?? undefined, snapshot, until };
  return { ...pinned, round: pinned.to !== undefined && mayRound(pinned) };
}

/** An answer's statement, with other bounds. Those of the answer may lie in time that a newer snapshot would fill. */
export function sqlWithin(answer: SearchAnswer, from: string | undefined, to: string): string {
  const conditions = (from?: string | null, to?: string | null) =>
    [from && `time >= '${from}'`, to && `time < '${to}'`].filter(Boolean).join(" AND ");
  const [own, wanted] = [conditions(answer.from, answer.to), conditions(from, to)];
  // Within a literal the quotes would be doubled, so this finds no text of the search.
  return own ? answer.sql.replaceAll(` WHERE ${own}`, ` WHERE ${wanted}`) : answer.sql;
}

/** A page's statement lists the first 100 rows, unless its search has a limit. This one lists all that are `loaded`. */
export const sqlListing = (sql: string, loaded: number) =>
  sql.replace(/ LIMIT 100$/, ` LIMIT ${Math.max(100, loaded)}`);

/** The part of an answer's range that had happened when it was given. */
export function elapsed({ from, to, stats }: SearchAnswer): Interval {
  const [fromMs, nowMs] = [Date.parse(from ?? ""), Date.parse(stats.now)];
  const toMs = to ? Date.parse(to) : nowMs;
  return { fromMs, toMs: fromMs < nowMs ? Math.min(toMs, nowMs) : toMs };
}

/** The request that compares a part of `scope` with the rest of it. */
export const compared = (scope: Scope, part: { from: string; to: string }): Scope & Around => ({
  ...scope,
  ...part,
  round: undefined,
  around_from: scope.from,
  around_to: scope.to,
});

/** What changes in a request to get a later page, whose range must be that of the `first`. */
export const after = (first: Page, cursor: string) => ({
  cursor,
  ...(first.isRenewed && { to: first.to ?? undefined }),
});
