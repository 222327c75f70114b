const WHOLE = new Intl.NumberFormat("en-US");
const COMPACT = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 });
const FIGURE = new Intl.NumberFormat("en-US", {
  maximumFractionDigits: 3,
  maximumSignificantDigits: 4,
  roundingPriority: "morePrecision",
});

export const sum = (values: number[]) => values.reduce((total, value) => total + value, 0);

/** With every digit before the point, even if it is given as text, and never 0 unless it is. */
export const figure = (value: number | string) => FIGURE.format(value as number);
export const whole = (value: number) => WHOLE.format(value);
export const compact = (value: number) => COMPACT.format(value);
export const plural = (count: number, noun: string) => `${whole(count)} ${noun}${count === 1 ? "" : "s"}`;

/** Only none is 0%, and only all is 100%. */
export function percent(share: number): string {
  if (share > 0 && share < 0.001) return "<0.1%";
  if (share > 0.99 && share < 1) return ">99%";
  return `${Number((share * 100).toFixed(share < 0.1 ? 1 : 0))}%`;
}

export function bytes(count: number): string {
  const units = ["B", "kB", "MB", "GB", "TB", "PB"];
  const power = Math.min(Math.floor(Math.log10(Math.max(count, 1)) / 3), units.length - 1);
  const value = count / 1000 ** power;
  return `${Number(value.toFixed(value < 10 ? 1 : 0))} ${units[power]}`;
}

/** By the second, unless that is under one. */
export function rate(count: number, overMs: number): string {
  const units = [
    ["s", 1000],
    ["min", 60_000],
    ["h", 3_600_000],
  ] as const;
  const [unit, ms] = units.find(([, ms]) => count * ms >= overMs) ?? ["day", 86_400_000];
  const each = (count / overMs) * ms;
  return `${compact(each < 10 ? Number(each.toPrecision(2)) : each)}/${unit}`;
}

/** A share as a CSS length. */
export const cssShare = (share: number) => `${share * 100}%`;
