// The filters that clicks add to a search. They travel beside the typed text, in the address and in each request:
// joined to it, they could change how it reads.

import type { Scope } from "../api/search";
import { fixedTo } from "../url/pin";
import type { Params, Route } from "../url/route";
import { quote, spellName, spellValue } from "./query";

/** Begins a filter that names a field which the search parses. */
const OF_PARSED = "| where ";

export function filtersOf({ filters = "[]" }: Params): string[] {
  try {
    return (JSON.parse(filters) as unknown[]).map(String);
  } catch {
    return [filters];
  }
}

export const writeFilters = (filters: string[] = []) => (filters.length > 0 ? JSON.stringify(filters) : undefined);

/** The name of a key in just this map. The key alone could also mean the other map, a column or a keyword. */
export const nameIn = (source: "attributes" | "resource", key: string) => spellName(`${source}.${key}`);

/** A name or a filter as people read it. */
export const withoutSource = (text: string) => text.replace(/^(-?"?)(attributes|resource|parsed)\./, "$1");

/** What a step calls a column of an answer. */
export const nameInSteps = (spelt: string) => spelt.replace(/^("?)parsed\./, "$1");

/** For exactly this value of the field with this spelt name. Unquoted, `5s` would also find 5000 in `took_ms`. */
export const only = (name: string, value: string) => `${name}:${/^\d/.test(value) ? quote(value) : spellValue(value)}`;

/** The same for a field that the search parses. */
export const onlyParsed = (key: string, value: string) => OF_PARSED + only(spellName(key), value);

/** For these services. In a name, `*` stands for any text, and all else for itself. */
export function onlyServices(names: string[]): string {
  const literal = (text: string) => text.replace(/[^\w-]/gu, (it) => `\\x{${it.codePointAt(0)!.toString(16)}}`);
  return `service:/^(${names.map((name) => name.split("*").map(literal).join(".*")).join("|")})$/`;
}

/** Of a filter that is one term. */
export function opposite(filter: string): string {
  const start = filter.startsWith(OF_PARSED) ? OF_PARSED : "";
  const term = filter.slice(start.length);
  return start + (term.startsWith("-") ? term.slice(1) : `-${term}`);
}

/** A filter that says the opposite gives way. */
export const withFilter = (filters: string[], added: string) => [
  ...filters.filter((it) => it !== added && it !== opposite(added)),
  added,
];

/** Explore with exactly the rows that `scope` has counted, and that the `added` filters match. */
export function rowsRoute({ signal, query, filters = [], ...pin }: Scope, ...added: string[]): Route {
  return { view: signal, params: { q: query, filters: writeFilters([...filters, ...added]), ...fixedTo(pin) } };
}
