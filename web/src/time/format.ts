// Times and durations as people read them.

import { createSavedStore } from "../store";

export type Zone = "utc" | "local";
export const timeZone = createSavedStore<Zone>("zone", "local");

const MONTHS = ["Jan", "Feb", "Mar", "Apr", "May", "Jun", "Jul", "Aug", "Sep", "Oct", "Nov", "Dec"];

/** `2027-01-31 04:05:06.789`, which the other forms are cut from. */
export function fullTime(ms: number, zone: Zone): string {
  const offsetMs = zone === "utc" ? 0 : new Date(ms).getTimezoneOffset() * 60_000;
  return new Date(ms - offsetMs).toISOString().slice(0, 23).replace("T", " ");
}

/** With its year, unless that is this one. */
export function day(ms: number, zone: Zone): string {
  const text = fullTime(ms, zone);
  const year = text.slice(0, 4) === fullTime(Date.now(), zone).slice(0, 4) ? "" : `, ${text.slice(0, 4)}`;
  return `${MONTHS[Number(text.slice(5, 7)) - 1]} ${text.slice(8, 10)}${year}`;
}

/** The time of day, as finely as times `stepMs` apart need. */
export function clock(ms: number, zone: Zone, stepMs = 1): string {
  return fullTime(ms, zone).slice(11, stepMs % 60_000 === 0 ? 16 : stepMs % 1000 === 0 ? 19 : 23);
}

export function period(fromMs: number, toMs: number, zone: Zone): string {
  const stepMs = toMs - fromMs < 2000 ? 1 : fromMs % 60_000 === 0 && toMs % 60_000 === 0 ? 60_000 : 1000;
  const endDay = day(toMs, zone) === day(fromMs, zone) ? "" : `${day(toMs, zone)} `;
  return `${day(fromMs, zone)} ${clock(fromMs, zone, stepMs)} – ${endDay}${clock(toMs, zone, stepMs)}`;
}

/** Reads what `fullTime` writes, with or without its later parts, or RFC 3339. NaN if it is neither. */
export function parseTime(text: string, zone: Zone): number {
  const [, date, hour = "0", rest = ":00", offset = zone === "utc" ? "Z" : ""] =
    /^(\d{4}-\d\d-\d\d)(?:[ T](\d\d?)(:\d\d(?::\d\d(?:\.\d+)?)?))?(Z|[+-]\d\d:\d\d)?$/.exec(text.trim()) ?? [];
  // A browser reads November 31 as December 1.
  if (!date || !new Date(date).toJSON()?.startsWith(date)) return NaN;
  return Date.parse(`${date}T${hour.padStart(2, "0")}${rest}${offset}`);
}

export const isoTime = (ms: number) => new Date(ms).toISOString().replace(".000Z", "Z");

/** The same time without the decimals that are zero. */
export const shortTime = (time: string) => time.replace(/(\.\d*[1-9])0*Z$|\.0*Z$/, "$1Z");

/** A time with decimals in the server's form, in which times compare as texts do. */
export const longTime = (time: string) => `${time.slice(0, -1).padEnd(29, "0")}Z`;

/** From the server's form, which has nine decimals. */
export const toNanos = (time: string) =>
  BigInt(Date.parse(`${time.slice(0, 19)}Z`)) * 1_000_000n + BigInt(time.slice(20, 29));

export function fromNanos(nanos: bigint): string {
  const seconds = new Date(Number(nanos / 1_000_000n)).toISOString().slice(0, 19);
  return `${seconds}.${String(nanos % 1_000_000_000n).padStart(9, "0")}Z`;
}

export const isServerTime = (text: string) => /^\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d\.\d{9}Z$/.test(text);

/** The end of a range whose last row has this time. */
export const justAfter = (time: string) => fromNanos(toNanos(time) + 1n);

const DURATION_UNITS = [
  ["d", 86_400e9],
  ["h", 3_600e9],
  ["min", 60e9],
  ["s", 1e9],
  ["ms", 1e6],
  ["µs", 1e3],
] as const;

export function duration(nanos: number, digits = 3): string {
  const [unit, size] = DURATION_UNITS.find(([, size]) => Math.abs(nanos) >= size) ?? ["ns", 1];
  return nanos === 0 ? "0" : `${Number((nanos / size).toPrecision(digits))} ${unit}`;
}

export const spanLength = (nanos?: number | null) => (nanos == null ? "no end" : duration(nanos));

/** Without rounding, as in `1.5ms`, `90s` or `2min`. */
export function exactDuration(nanos: number, gap = ""): string {
  const fits = (size: number) => Math.abs(nanos) >= size && nanos % (size > 1e9 ? size : size / 1000) === 0;
  const [unit, size] = DURATION_UNITS.find(([, size]) => fits(size)) ?? ["ns", 1];
  return nanos === 0 ? "0" : `${nanos / size}${gap}${unit}`;
}

/** The nanoseconds in a unit, as it is shown here or typed in a search. */
export function unitNanos(unit: string): number | undefined {
  const shown = unit.replace(/^m$/, "min").replace(/^[uμ]s$/, "µs");
  return shown === "ns" ? 1 : DURATION_UNITS.find(([name]) => name === shown)?.[1];
}

/** Undefined unless all of the text is a length of time, such as `1.5s` or `1m 30s`. */
export function lengthNanos(text: string): number | undefined {
  if (!/^-?(\d+(\.\d+)? ?\p{L}+ ?)+$/u.test(text)) return undefined;
  const parts = [...text.matchAll(/([\d.]+) ?(\p{L}+)/gu)];
  const nanos = parts.reduce((sum, [, count, unit]) => sum + +count! * (unitNanos(unit!) ?? NaN), 0);
  return Number.isNaN(nanos) ? undefined : text.startsWith("-") ? -nanos : nanos;
}

/** Of a saved length such as `1m 30s`. 0 if the text has none. */
export const lengthMs = (length = "") =>
  [...length.matchAll(/([\d.]+)\s*(ms|[smhd])/g)].reduce(
    (sum, [, count, unit]) => sum + (+count! * unitNanos(unit!)!) / 1e6,
    0,
  );
