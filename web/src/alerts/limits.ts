// A rule's limits as people type and read them. One on a span's duration is stored in nanoseconds.

import type { Searching } from "../api/saved";
import { leadingMeasure, statsOf } from "../records/steps";
import { exactDuration, unitNanos } from "../time/format";

const OF_DURATION = /^(min|max|sum|avg|p[\d.]+)\(\s*("?)duration(_ns)?\2\s*\)(\s+as\s.*)?$/i;

/** Read from the search's text, since the list of rules runs none of them. */
const measureOf = (query: string) => statsOf(query)?.measures[leadingMeasure(query)] ?? "";

export const judgesDuration = ({ signal, query }: Searching) =>
  signal === "spans" && OF_DURATION.test(measureOf(query));

export const judgesCount = ({ query }: Searching) => /^count(\(\s*\))?(\s+as\s.*)?$/i.test(measureOf(query));

export const spellLimit = (limit: number, isDuration: boolean) => (isDuration ? exactDuration(limit) : String(limit));

/** Undefined unless all of the text is a number, with or without a unit of time. */
export function parseLimit(text: string): { value: number; hasUnit: boolean } | undefined {
  const [, number, unit] = /^([+-]?[\d.]+(?:[eE][+-]?\d+)?)\s*(\p{L}*)$/u.exec(text.trim()) ?? [];
  const value = unit ? Math.round(Number(number) * (unitNanos(unit) ?? NaN)) : Number(number);
  return Number.isFinite(value) ? { value, hasUnit: Boolean(unit) } : undefined;
}
