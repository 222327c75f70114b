// Reads and writes the steps of a search's text, for the controls that stand for them.

import { joinSteps, splitSteps } from "./query";

const keyword = (step: string) => /^\w*/.exec(step)![0];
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
  const kept = splitSteps(rowsQuery(query)).filter((step, index) => index === 0 || !/^(sort|limit)\b/.test(step));
  return joinSteps([...kept, step]);
}

export function writeStats(query: string, { measure, of, by, time }: SimpleStats): string {
  const groups = [by, time].filter(Boolean).join(", ");
  // The server would take `load/5` for a division.
  const name = /^[^"]*\/[-\d.e]+$/i.test(of) ? `"${of}"` : of;
  return withStats(query, `stats ${measure}(${name})${groups && ` by ${groups}`}`);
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
