// A range as the address and the API write it: each end is `now`, `now-15m` or RFC 3339.

import { fullTime, isoTime, parseTime, period, shortTime, type Zone } from "./format";

export type Range = { from: string; to: string };

export interface Interval {
  fromMs: number;
  toMs: number;
}

const UNITS: Record<string, [name: string, ms: number]> = {
  s: ["second", 1000],
  m: ["minute", 60_000],
  h: ["hour", 3_600_000],
  d: ["day", 86_400_000],
};
const AGO = /^now-(\d{1,5})([smhd])$/;

export function rangeOf(params: { from?: string; to?: string }): Range {
  return { from: params.from ?? "now-1h", to: params.to ?? "now" };
}

function instant(end: string, nowMs: number): number {
  const ago = AGO.exec(end);
  if (ago) return nowMs - Number(ago[1]) * UNITS[ago[2]!]![1];
  return end === "now" ? nowMs : parseTime(end, "utc");
}

export function resolve(range: Range, nowMs: number): Interval {
  return { fromMs: instant(range.from, nowMs), toMs: instant(range.to, nowMs) };
}

/** The finest period that the server rounds to. */
const ROUND_MS = 10_000;

/**
 * Whether the server may round a range, which makes counts far cheaper. It may if that moves no time that a person
 * chose: for "the last hour", and for round bounds with their snapshot, which it leaves as they are.
 */
export function mayRound({ from = "now-1h", to = "now", snapshot }: Partial<Range> & { snapshot?: string }): boolean {
  const { fromMs, toMs } = resolve({ from, to }, Date.now());
  const isRound = (end: string) => parseTime(end, "utc") % ROUND_MS === 0 && !/\.\d*[1-9]/.test(end);
  // Round bounds mean bars of 10 s or more, which would not do for someone who has zoomed in to seconds.
  if (!(toMs - fromMs >= 5 * 60_000)) return false;
  return (AGO.test(from) && to === "now") || (snapshot !== undefined && isRound(from) && isRound(to));
}

export const isRelative = ({ from, to }: Range) => from.startsWith("now") || to.startsWith("now");

/** The bounds of an answer. A missing one is open. */
export interface Bounds {
  from?: string | null;
  to?: string | null;
}

/** The part of `interval` that an answer covers. Its first and last bars usually reach beyond its bounds. */
export function within(interval: Interval, { from, to }: Bounds): Range {
  const range = absolute(interval);
  return {
    from: from && Date.parse(from) >= Date.parse(range.from) ? shortTime(from) : range.from,
    to: to && Date.parse(to) < Date.parse(range.to) ? shortTime(to) : range.to,
  };
}

export function absolute({ fromMs, toMs }: Interval): Range {
  return { from: isoTime(Math.floor(fromMs)), to: isoTime(Math.ceil(toMs)) };
}

export function describe(range: Range, zone: Zone): string {
  const ago = AGO.exec(range.from);
  if (ago && range.to === "now") {
    const [unit] = UNITS[ago[2]!]!;
    return ago[1] === "1" ? `Last ${unit}` : `Last ${ago[1]} ${unit}s`;
  }
  const { fromMs, toMs } = resolve(range, Date.now());
  if (!(fromMs < toMs)) return `${range.from} – ${range.to}`;
  const text = period(fromMs, toMs, zone);
  return range.to === "now" ? text.replace(/– .*/, "– now") : text;
}

/** One end as a person typed it, in the range's own form. */
export function parseEnd(text: string, zone: Zone): string | undefined {
  const end = text.trim().replace(/^(?=\d+[smhd]$)/, "now-");
  if (end === "now" || AGO.test(end)) return end;
  const ms = parseTime(end, zone);
  return Number.isNaN(ms) ? undefined : isoTime(ms);
}

/** One end as a person edits it. In the hour that a clock repeats, it needs its offset to be read back. */
export function spellEnd(end: string, zone: Zone): string {
  const ms = parseTime(end, "utc");
  if (Number.isNaN(ms)) return end;
  const text = fullTime(ms, zone).replace(".000", "");
  if (parseTime(text, zone) === ms) return text;
  const minutes = new Date(ms).getTimezoneOffset();
  return `${text}${minutes > 0 ? "-" : "+"}${new Date(Math.abs(minutes) * 60_000).toISOString().slice(11, 16)}`;
}

/** Scaling up less of a step than this would only show noise. */
const COVERED_MIN = 0.25;

/**
 * Counts by step, as if each step lay wholly within `elapsed`, or null where too little of it does. Unscaled, a steady
 * rate would fall at both ends, and every outage would seem to be ending.
 */
export function perWholeStep(counts: number[], startMs: number, stepMs: number, elapsed: Interval) {
  return counts.map((count, index) => {
    const start = startMs + index * stepMs;
    const covered = (Math.min(start + stepMs, elapsed.toMs) - Math.max(start, elapsed.fromMs)) / stepMs;
    return covered >= COVERED_MIN ? count / covered : null;
  });
}

/** Moves each end by a share of the range's width. It stops at the present, and keeps its new width. */
export function move(range: Range, fromShare: number, toShare: number, nowMs: number): Range {
  const { fromMs, toMs } = resolve(range, nowMs);
  const width = toMs - fromMs;
  if (!(width > 0)) return range;
  const excess = Math.max(0, toMs + toShare * width - Math.max(nowMs, toMs));
  return absolute({ fromMs: fromMs + fromShare * width - excess, toMs: toMs + toShare * width - excess });
}
