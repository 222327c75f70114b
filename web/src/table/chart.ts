// A result as a chart.
//
// Every measure that is a number is drawn, on a scale of its own. Only durations of the same rows, such as a p50 and a
// p95, share one.
//
// Invariant: every point is a cell of the answer, or a count of 0 that the answer vouches for. Points are joined only
// where they are one step apart, so an answer that states no step, as SQL's does not, is drawn as dots.

import type { Shape } from "../api/search";
import type { Table } from "../api/sql";
import { exactDuration } from "../time/format";
import type { Interval } from "../time/range";
import { sum } from "../ui/numbers";
import { EARLIER } from "./beside";
import { intervalNanos } from "./intervals";
import { cellText, isNumeric } from "./table";

/** More lines than colours cannot be told apart. */
const LINES_MAX = 10;
const BARS_MAX = 200;
/** Of more steps, only those with rows and those next to them are listed, which looks the same. */
const STEPS_MAX = 2000;

export type Drawable = Table & Partial<Shape>;

export interface Line {
  name: string;
  /** Lines of one group have one colour, whatever their measure and week. */
  color: number;
  isEarlier: boolean;
  /** One for each time, with all its digits. */
  cells: unknown[];
}

/** The lines that share a vertical axis. */
export interface Panel {
  title: string;
  isDuration: boolean;
  lines: Line[];
  omitted: number;
}

export interface Lines {
  kind: "lines";
  times: number[];
  stepMs?: number;
  isWallClock: boolean;
  panels: Panel[];
  /** Rows that have no time. */
  untimed: number;
}

export interface Bars {
  kind: "bars";
  labels: string[];
  measures: { title: string; isDuration: boolean; cells: unknown[]; earlier: unknown[] }[];
  omitted: number;
}

export type Chart = Lines | Bars | { kind: "no number" | "ambiguous" };

/** How far a cell is from the axis, if it can be drawn. */
export const heightOf = (cell: unknown) => (cell != null && Number.isFinite(Number(cell)) ? Number(cell) : null);

/** Which columns are what. `time` is -1 for bars. */
interface Layout {
  time: number;
  labels: number[];
  measures: number[];
}

/** The heights at which an alert rule fires. */
export interface Limits {
  above?: number;
  below?: number;
}

/** Whether the step that begins at `ms` reaches beyond what has elapsed. */
export const isPartOfStep = (ms = 0, stepMs?: number, elapsed?: Interval) =>
  Boolean(elapsed && stepMs && (ms < elapsed.fromMs || ms + stepMs > elapsed.toMs));

/**
 * `elapsed` is the part of the answer's range that has happened.
 * Of too many lines it keeps the largest, or with `limits` those that go furthest towards one or beyond it.
 */
export function toChart(answer: Drawable, elapsed?: Interval, limits: Limits = {}): Chart {
  const table = withDurations(answer);
  const layout = layoutOf(table);
  if (layout.measures.length === 0) return { kind: "no number" };
  if (layout.time < 0) return toBars(table, layout);
  return isUnique(table, layout) ? toLines(table, layout, elapsed, limits) : { kind: "ambiguous" };
}

const placesWhere = ({ columns }: Table, holds: (at: number) => boolean) => [...columns.keys()].filter(holds);

/** With its intervals in nanoseconds, which have a height. */
function withDurations(table: Drawable): Drawable {
  const isInterval = (at: number) => table.types[at] === "interval";
  if (!table.types.includes("interval")) return table;
  return {
    ...table,
    types: table.types.map((type, at) => (isInterval(at) ? "float" : type)),
    units: table.types.map((_, at) => (isInterval(at) ? "ns" : (table.units?.[at] ?? null))),
    rows: table.rows.map((row) =>
      row.map((it, at) => (isInterval(at) && it !== null ? Number(intervalNanos(it)) : it)),
    ),
  };
}

const layoutOf = (table: Drawable) => (table.roles ? statedLayout(table) : layoutOfSql(table));

function statedLayout(table: Drawable): Layout {
  const { roles, types } = table;
  return {
    time: roles!.indexOf("time"),
    labels: placesWhere(table, (at) => roles![at] === "group"),
    measures: placesWhere(table, (at) => ["count", "measure"].includes(roles![at]!) && isNumeric(types[at])),
  };
}

/** Whether a search's table has columns to name its rows by. A `fields` step can take those away. */
export const hasGroups = ({ roles }: Drawable) => Boolean(roles?.some((role) => role === "time" || role === "group"));

/** The measures that have no height, such as `min(time)`. */
export function undrawnMeasures(table: Drawable): string[] {
  const { time, labels, measures } = layoutOf(withDurations(table));
  return table.columns.filter((_, at) => ![time, ...labels, ...measures].includes(at));
}

/**
 * The answer says what it has grouped by and measured. Other numbers are measures, but for the first ones, if it takes
 * those to tell the rows apart.
 */
function layoutOfSql(table: Table): Layout {
  const roleOf = (at: number) => table.column_roles?.[at];
  const numbers = placesWhere(table, (at) => isNumeric(table.types[at]) && roleOf(at) !== "group");
  const unstated = numbers.filter((at) => !roleOf(at));
  // A measure such as `min(time)` names the rows only where nothing else does.
  const hasNames = table.columns.some((_, at) => roleOf(at) !== "measure");
  const names = placesWhere(table, (at) => !numbers.includes(at) && !(hasNames && roleOf(at) === "measure"));
  const time = names.find((at) => ["timestamp", "date"].includes(table.types[at]!)) ?? -1;
  const withLabels = (count: number): Layout => {
    const labels = placesWhere(
      table,
      (at) => (names.includes(at) && at !== time) || unstated.slice(0, count).includes(at),
    );
    return { time, labels, measures: numbers.filter((at) => !labels.includes(at)) };
  };
  const layouts = Array.from({ length: unstated.length + 1 }, (_, count) => withLabels(count));
  // Rows that have no other name are named by their first number.
  const fewest = names.length === 0 && unstated.length > 1 ? 1 : 0;
  return layouts.slice(fewest).find((it) => it.measures.length > 0 && isUnique(table, it)) ?? layouts[fewest]!;
}

const timeOf = (row: unknown[], { time }: Layout) => Date.parse(String(row[time]));
const groupOf = (row: unknown[], { labels }: Layout) => JSON.stringify(labels.map((at) => row[at]));

function isUnique({ rows }: Table, layout: Layout): boolean {
  const drawn = layout.time < 0 ? rows : rows.filter((row) => !Number.isNaN(timeOf(row, layout)));
  return new Set(drawn.map((row) => `${timeOf(row, layout)} ${groupOf(row, layout)}`)).size === drawn.length;
}

/** A duration keeps all its digits, so that no two groups read alike. */
const labelsOf = (row: unknown[], { labels }: Layout, { units }: Table) =>
  labels.map((at) =>
    units?.[at] === "ns" && row[at] != null ? exactDuration(Number(row[at]), " ") : cellText(row[at] ?? "NULL"),
  );

/** Each measure of this week, with the column that has it a week earlier, if any has. */
function withEarlier({ columns }: Table, { measures }: Layout): number[][] {
  const earlierOf = (at: number) => measures.filter((other) => columns[other] === columns[at] + EARLIER);
  const earlier = new Set(measures.flatMap(earlierOf));
  return measures.filter((at) => !earlier.has(at)).map((at) => [at, ...earlierOf(at)]);
}

function toBars(table: Table, layout: Layout): Bars {
  const rows = table.rows.slice(0, BARS_MAX);
  const measures = withEarlier(table, layout).map(([at = -1, earlier = -1]) => ({
    title: table.columns[at]!,
    isDuration: table.units?.[at] === "ns",
    cells: rows.map((row) => row[at]),
    earlier: rows.map((row) => row[earlier]),
  }));
  const labels = rows.map((row) => labelsOf(row, layout, table).join(" · "));
  return { kind: "bars", labels, measures, omitted: table.rows.length - rows.length };
}

function toLines(table: Drawable, layout: Layout, elapsed: Interval | undefined, { above, below }: Limits): Lines {
  const { columns, types, units, roles, rows } = table;
  const timed = rows.filter((row) => !Number.isNaN(timeOf(row, layout)));
  const groups = new Map<string, unknown[][]>();
  for (const row of timed) {
    const key = groupOf(row, layout);
    (groups.get(key) ?? groups.set(key, []).get(key)!).push(row);
  }
  const stepMs = table.step_ms && Number.isInteger(table.step_ms) ? table.step_ms : undefined;
  const listed = new Set(timed.map((row) => timeOf(row, layout)));
  const times = [...(stepMs ? withEmptySteps(listed, stepMs, elapsed) : listed)].sort((a, b) => a - b);

  const cellsOf = (rows: unknown[][], measure: number) => {
    const cells = new Map(rows.map((row) => [timeOf(row, layout), row[measure]]));
    const absent = table.all_groups && roles?.[measure] === "count" ? 0 : null;
    // Last week, or a sender's fast clock, can add steps that are yet to come. Nothing has failed to happen in those.
    const isYetToCome = (ms: number) => elapsed && ms >= elapsed.toMs && !columns[measure]!.endsWith(EARLIER);
    return times.map((ms) => {
      const cell = cells.has(ms) ? cells.get(ms) : absent;
      return cell === 0 && roles?.[measure] === "count" && isYetToCome(ms) ? null : cell;
    });
  };

  /** How far a line passes a limit at its worst. Part of a step has fewer rows, so it is not held to `below`. */
  const excessOf = (rows: unknown[][], measure: number) => {
    if (above == null && below == null) return 0;
    const excesses = cellsOf(rows, measure)
      .map(heightOf)
      .flatMap((height, at) =>
        height === null
          ? []
          : [
              height - (above ?? Infinity),
              isPartOfStep(times[at], stepMs, elapsed) ? -Infinity : (below ?? -Infinity) - height,
            ],
      );
    return Math.max(-Number.MAX_VALUE, ...excesses);
  };

  const [{ labels }, measures] = [layout, withEarlier(table, layout)];
  const isDuration = (at: number) => units?.[at] === "ns";
  const together = measures.filter(([at]) => labels.length === 0 && isDuration(at!));
  const byPanel = measures.flatMap((it) => (it === together[0] ? [together] : together.includes(it) ? [] : [[it]]));
  let colors = new Map<string, number>();
  const panels = byPanel.map((measures): Panel => {
    const namesMeasure = labels.length === 0 || measures[0]!.length > 1 || labels.some((at) => isNumeric(types[at]));
    const sizeOf = (rows: unknown[][], at: number) => sum(rows.map((row) => Math.abs(heightOf(row[at]) ?? 0)));
    const series = [...groups]
      .flatMap(([group, rows]) =>
        measures.map((weeks) => {
          const drawn = weeks.filter((at) => rows.some((row) => heightOf(row[at]) !== null));
          const size = sum(drawn.map((at) => sizeOf(rows, at)));
          const excess = excessOf(rows, weeks[0]!);
          return { key: labels.length > 0 ? group : String(weeks[0]), rows, weeks, drawn, size, excess };
        }),
      )
      .filter(({ drawn }) => drawn.length > 0)
      .sort((a, b) => b.excess - a.excess || b.size - a.size);
    const largest = series.slice(0, LINES_MAX);
    colors = withColors(
      largest.map(({ key }) => key),
      colors,
    );
    const lines = largest.flatMap(({ key, rows, weeks, drawn }) =>
      drawn.toReversed().map((at) => ({
        name: [...labelsOf(rows[0]!, layout, table), ...(namesMeasure ? [columns[at]] : [])].join(" · "),
        color: colors.get(key)!,
        isEarlier: at !== weeks[0],
        cells: cellsOf(rows, at),
      })),
    );
    const title = measures.map(([at]) => columns[at!]).join(", ");
    return { title, isDuration: isDuration(measures[0]![0]!), lines, omitted: series.length - largest.length };
  });
  const isWallClock = units?.[layout.time] === "wall_clock" || types[layout.time] === "date";
  return { kind: "lines", times, stepMs, isWallClock, panels, untimed: rows.length - timed.length };
}

/** A colour for each key: the one that it had in the panel before, or else one that is free. */
function withColors(keys: string[], before: Map<string, number>): Map<string, number> {
  const taken = keys.map((key) => before.get(key));
  const free = [...Array(LINES_MAX).keys()].filter((color) => !taken.includes(color));
  return new Map(keys.map((key) => [key, before.get(key) ?? free.shift()!]));
}

/** The steps that have rows, and the others of the range. */
function withEmptySteps(listed: Set<number>, stepMs: number, elapsed?: Interval): Set<number> {
  const ends = elapsed ? [elapsed.fromMs, elapsed.toMs - 1].map((ms) => Math.floor(ms / stepMs) * stepMs) : [];
  const known = [...listed, ...ends.filter(Number.isFinite)].sort((a, b) => a - b);
  const [first = 0, last = 0] = [known[0], known.at(-1)];
  const length = (last - first) / stepMs + 1;
  if (known.length > 0 && length <= STEPS_MAX) return new Set(Array.from({ length }, (_, at) => first + at * stepMs));
  return new Set(known.flatMap((ms) => [ms - stepMs, ms, ms + stepMs]).filter((ms) => ms >= first && ms <= last));
}
