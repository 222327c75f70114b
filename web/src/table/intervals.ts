// SQL's intervals. A difference of two times arrives as `-PT90.5S`, and any other as `1 days 2 hours 3.500 secs`.

import { exactDuration } from "../time/format";

const SECOND = 1_000_000_000n;
const [MINUTE, HOUR, DAY] = [60n * SECOND, 3_600n * SECOND, 86_400n * SECOND];
/** SQL compares intervals with 30 days to a month. */
const UNITS = { years: 360n * DAY, mons: 30n * DAY, days: DAY, hours: HOUR, mins: MINUTE, secs: SECOND };

const ISO = /^(-?)P(?:(\d+)D)?(?:T([\d.]+)S)?$/;
const PART = /(-?[\d.]+) (years|mons|days|hours|mins|secs) ?/g;

function times(count: string, unit: bigint): bigint {
  const [whole, fraction = ""] = count.split(".");
  return (BigInt(whole + fraction.padEnd(9, "0")) * unit) / SECOND;
}

/** Undefined if the cell is no interval. */
export function intervalNanos(cell: unknown): bigint | undefined {
  if (typeof cell !== "string") return undefined;
  const [iso, sign, days = "0", seconds = "0"] = ISO.exec(cell) ?? [];
  if (iso) return times(sign + days, DAY) + times(sign + seconds, SECOND);
  if (cell.replace(PART, "") !== "") return undefined;
  return [...cell.matchAll(PART)].reduce((sum, [, count, unit]) => sum + times(count!, UNITS[unit as "secs"]), 0n);
}

/** Without rounding, as in `34min 13.38s`. One with months, which have no one length, stays as it is. */
export function showInterval(text: string): string {
  const nanos = intervalNanos(text);
  if (nanos === undefined || /mons|years/.test(text)) return text;
  const size = nanos < 0n ? -nanos : nanos;
  if (size < SECOND) return exactDuration(Number(nanos));
  const parts = { d: size / DAY, h: (size % DAY) / HOUR, min: (size % HOUR) / MINUTE, s: Number(size % MINUTE) / 1e9 };
  const spelt = Object.entries(parts).flatMap(([unit, count]) => (count ? `${count}${unit}` : []));
  return (nanos < 0n ? "-" : "") + spelt.join(" ");
}
