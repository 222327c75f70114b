// Reads and writes the steps of a search's text, for the controls that stand for them.

import { joinSteps, splitList, splitSteps, splitTerms, unquote } from "./query";

export const keyword = (step: string) => /^\w*/.exec(step)![0];
const isTableStep = (step: string, index: number) => index > 0 && ["stats", "fields"].includes(keyword(step));
const isStats = (step: string, index: number) => index > 0 && keyword(step) === "stats";

/** The query for the whole rows that go into a table. It is the query itself if that gives no table. */
export function rowsQuery(query: string): string {
  const parts = splitSteps(query);
  if (!parts.some(isTableStep)) return query;
  const end = parts.findIndex(isStats);
  return joinSteps(parts.slice(0, end < 0 ? undefined : end).filter((step, index) => !isTableStep(step, index)));
}

/** Without the steps that drop groups. Last week's top ten need not be this week's. */
export function withAllGroups(query: string): string {
  const parts = splitSteps(query);
  const stats = parts.findIndex(isStats);
  return stats < 0 ? query : joinSteps(parts.filter((step, index) => index <= stats || keyword(step) === "fields"));
}

/** The parts of the query's `stats` step as they were typed, and what stands before and after it. */
export function statsOf(query: string) {
  const parts = splitSteps(query);
  const at = parts.findIndex(isStats);
  if (at < 0) return undefined;
  const words = splitTerms(parts[at]!.slice("stats".length), true);
  const found = words.findIndex((word, index) => /^by$/i.test(word) && !/^as$/i.test(words[index - 1] ?? ""));
  const by = found < 0 ? words.length : found;
  const list = (start: number, end?: number) => splitList(words.slice(start, end).join(" "));
  return { before: parts.slice(0, at), measures: list(0, by), groups: list(by + 1), after: parts.slice(at + 1) };
}

/** Which of the measures of its `stats` the query's table has first. A `fields` step may choose it. */
export function leadingMeasure(query: string): number {
  const { measures = [], after = [] } = statsOf(query) ?? {};
  const bare = (name: string) => unquote(name).replace(/\s/g, "");
  const namesOf = (measure: string) => {
    const [, formula = measure, alias] = /^(.*)\sas\s+("(?:\\.|[^"\\])*"|[^\s()]+)$/is.exec(measure) ?? [];
    return [alias ?? /^([\w.]+)\([^()]*\)$/.exec(formula)?.[1] ?? formula, formula].map(bare);
  };
  const fields = splitList(after.findLast((step) => keyword(step) === "fields")?.slice("fields".length) ?? "");
  const places = fields.map((field) => measures.findIndex((it) => namesOf(it).includes(bare(field))));
  return places.find((place) => place >= 0) ?? 0;
}

export const statsStep = (measures: string[], groups: string[]) =>
  `stats ${measures.join(", ")}${groups.length > 0 ? ` by ${groups.join(", ")}` : ""}`;

/** The query's groups in each `step` of time, without any later steps. Undefined if it has no `stats`. */
export function byTime(query: string, step: string): string | undefined {
  const stats = statsOf(query);
  return stats && joinSteps([...stats.before, statsStep(stats.measures, [...stats.groups, `time(${step})`])]);
}

/** One measure, by at most one field and perhaps by time. What is absent is empty. */
export interface SimpleStats {
  measure: string;
  of: string;
  by: string;
  time: string;
}

const NAME = String.raw`"(?:\\.|[^"\\])*"|[^\s(),"]+`;
const SIMPLE = new RegExp(String.raw`^stats (\w+)\((${NAME})?\)(?: by (?:(${NAME})(?:$|, ?))?(time\(\w*\))?)?$`);

export function readStats(query: string): SimpleStats | undefined {
  const [, measure, of = "", by = "", time = ""] = SIMPLE.exec(splitSteps(query).find(isTableStep) ?? "") ?? [];
  return measure ? { measure, of, by, time } : undefined;
}

/** With `step` in place of any `stats` and what follows it. */
export function withStats(query: string, step: string): string {
  return joinSteps([...splitSteps(unordered(rowsQuery(query))), step]);
}

// The server would take `load/5` for a division.
const measureOf = ({ measure, of }: SimpleStats) => `${measure}(${/^[^"]*\/[-\d.e]+$/i.test(of) ? `"${of}"` : of})`;

/** The query with this `stats` step. If that replaces one, the other steps stay, and its sorts follow the change. */
export function writeStats(query: string, next: SimpleStats): string {
  const [step, old] = [statsStep([measureOf(next)], [next.by, next.time].filter(Boolean)), readStats(query)];
  if (!old) return withStats(query, step);
  const names = new Map([[old.by, next.by]]);
  if (measureOf(old) !== measureOf(next)) [measureOf(old), old.measure].forEach((it) => names.set(it, next.measure));
  if (old.time && !next.time) names.set("time", "");
  const parts = splitSteps(query);
  const at = parts.findIndex(isStats);
  const later = parts.slice(at + 1).map((it) => withColumnsRenamed(it, names));
  return joinSteps([...parts.slice(0, at), step, ...later.filter(Boolean)]);
}

/** A column whose new name is empty is left out, and so is a step that then lists none. A `where` stays as it is. */
export function withColumnsRenamed(step: string, names: Map<string, string>): string {
  if (!["sort", "fields"].includes(keyword(step))) return step;
  const listed = step.slice(keyword(step).length).match(/(?:"(?:\\.|[^"\\])*"|[^,"])+/g) ?? [];
  const columns = listed.flatMap((column) => {
    const [, sign, name] = /^(-?)(.*)/s.exec(column.trim())!;
    const renamed = names.get(name!) ?? name;
    return renamed ? [sign + renamed] : [];
  });
  return columns.length > 0 ? `${keyword(step)} ${columns.join(", ")}` : "";
}

const isOrdering = (step: string, index: number) => index > 0 && ["sort", "limit"].includes(keyword(step));

/** Whether the rows that go into any table are sorted or limited. A live tail cannot be. */
export const isOrdered = (query: string) => splitSteps(rowsQuery(query)).some(isOrdering);

export const hasLimit = (query: string) => splitSteps(query).some((it, index) => index > 0 && keyword(it) === "limit");

/** The query with its rows neither sorted nor limited. Its groups still may be. */
export function unordered(query: string): string {
  if (!isOrdered(query)) return query;
  const parts = splitSteps(query);
  const stats = parts.findIndex(isStats);
  return joinSteps(parts.filter((step, index) => !isOrdering(step, index) || (stats > 0 && index > stats)));
}

export function readSort(query: string): string {
  const [, ...steps] = splitSteps(query);
  return (
    steps
      .findLast((step) => keyword(step) === "sort")
      ?.slice(4)
      .trim() ?? ""
  );
}

export function writeSort(query: string, order: string): string {
  const [filter, ...steps] = splitSteps(query);
  const only = (isLimit: boolean) =>
    steps.filter((it) => keyword(it) !== "sort" && (keyword(it) === "limit") === isLimit);
  return joinSteps([filter!, ...only(false), ...(order ? [`sort ${order}`] : []), ...only(true)]);
}
