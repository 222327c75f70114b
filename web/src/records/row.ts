// A row's fields by the names that a search uses, and a name for the row itself.

import type { Row } from "../api/search";
import { absolute } from "../time/range";
import type { Route } from "../url/route";
import { nameIn } from "./filters";
import { membersOf } from "./members";
import { spellName, term, unquote } from "./query";

/** The columns that are shown elsewhere than among a row's properties. */
const SHOWN_APART = ["time", "body", "duration_ns", "attributes", "resource", "events", "links"];
/** Of the others, those that come first. */
const FIRST = [
  ...["service", "host", "level", "event_name", "name", "kind", "status", "status_message"],
  ...["trace_id", "span_id", "parent_span_id"],
];

/** Begins the name of a field that a `parse` step has given a row. */
const PARSED = "parsed.";

export interface Property {
  key: string;
  value: string;
  /** What a search calls it. */
  name: string;
  isParsed?: boolean;
  /** Of a map or a list. */
  isMember?: boolean;
}

export function columnsOf(row: Row): Property[] {
  const shown = Object.entries(row).filter(
    ([key, value]) => value && !SHOWN_APART.includes(key) && !key.startsWith(PARSED),
  );
  const place = (key: string) => FIRST.indexOf(key) + 1 || Infinity;
  return shown
    .map(([key, value]) => ({ key, value: String(value), name: key }))
    .sort((a, b) => place(a.key) - place(b.key) || 0);
}

/** An event or a link of a span. It is a member of a list, so a text in it has no members, even if it is JSON. */
export function itemProperties(list: "events" | "links", item: object): Property[] {
  const { attributes = {}, ...own } = item as { attributes?: object };
  const described = (prefix: string, values: object) =>
    membersOf(values).map(({ path, place, value }) => ({
      ...{ key: place.slice(1), value },
      ...{ name: spellName(prefix + path), isMember: true },
    }));
  return [...described(list, own), ...described(`${list}.attributes`, attributes)];
}

export function propertiesOf(source: "attributes" | "resource", values: Record<string, string>): Property[] {
  return Object.entries(values)
    .map(([key, value]) => ({ key, value, name: nameIn(source, key) }))
    .sort((a, b) => a.key.localeCompare(b.key));
}

/** The names of the fields that a `parse` step has given the row. */
export const parsedNames = (row?: Row) =>
  Object.keys(row ?? {})
    .filter((name) => name.startsWith(PARSED))
    .map(spellName);

export const parsedOf = (row: Row): Property[] =>
  parsedNames(row).flatMap((name) => {
    const value = valueOf(row, name);
    return value === undefined ? [] : [{ key: unquote(name).slice(PARSED.length), name, value, isParsed: true }];
  });

export function valueOf(row: Row, spelt: string): string | undefined {
  const own = (values: object, key: string) =>
    (Object.hasOwn(values, key) ? (values as Record<string, string | null>)[key] : null) ?? undefined;
  const name = unquote(spelt);
  const [, source, key] = /^(attributes|resource)\.(.*)/s.exec(name) ?? [];
  if (source) return own(source === "resource" ? row.resource : row.attributes, key!);
  const isColumn = Object.hasOwn(row, name) && !["time", "attributes", "resource"].includes(name);
  return isColumn ? own(row, name) : (own(row.attributes, name) ?? own(row.resource, name));
}

export const isSpan = (row: Row) => row.kind !== undefined;

export const severityOf = (row: Row) => row.level ?? row.status ?? "NONE";

/** FNV-1a. It only has to tell apart the rows of one nanosecond, and is the same whatever a search parses. */
export function fingerprint(row: Row): string {
  const stored = Object.fromEntries(Object.entries(row).filter(([name]) => !name.startsWith(PARSED)));
  let hash = 0x811c9dc5;
  for (const character of JSON.stringify(stored)) hash = Math.imul(hash ^ character.codePointAt(0)!, 0x01000193);
  return (hash >>> 0).toString(36);
}

/** Rows have no ids, so a link names one by its time, its content and how many of its twins come before it. */
export function rowKey(rows: Row[], index: number): string {
  const row = rows[index]!;
  const print = fingerprint(row);
  const twins = rows.filter(
    (other, at) => at < index && other.time === row.time && fingerprint(other) === print,
  ).length;
  return [row.time, print, ...(twins ? [twins] : [])].join("_");
}

export const twinsBefore = (key: string) => Number(key.split("_")[2] ?? 0);

export function findRow(rows: Row[], key: string): number {
  const [time, print] = key.split("_");
  let skip = twinsBefore(key);
  return rows.findIndex((row) => row.time === time && fingerprint(row) === print && skip-- === 0);
}

export const timeOfKey = (key: string) => /^\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d\.\d{9}Z/.exec(key)?.[0];

/** Explore with this row open, among what its service wrote in the minutes around it. */
export function rowRoute(row: Row): Route {
  const ms = Date.parse(row.time);
  const range = absolute({ fromMs: ms - 300_000, toMs: ms + 60_000 });
  const view = isSpan(row) ? "spans" : "logs";
  return { view, params: { q: term("service", row.service), ...range, row: rowKey([row], 0) } };
}
