// A chart's search as a rule's, which judges a whole window and has no steps of time.

import { joinSteps, quote, splitSteps, unquote } from "../records/query";
import { keyword, statsOf, statsStep, withColumnsRenamed } from "../records/steps";

const TIME_GROUP = /^(time(?:\s*\([^)]*\))?)(?:\s+[aA][sS]\s+(.+))?$/;

export function ruleQuery(query: string): string {
  const stats = statsOf(query);
  if (!stats) return joinSteps([...splitSteps(query), "stats count()"]);
  const [group, call, alias] = stats.groups.map((it) => TIME_GROUP.exec(it)).find(Boolean) ?? [];
  if (!call) return query;
  const names = alias ? [unquote(alias)] : ["time", call];
  const gone = new Map(names.flatMap((name) => [name, quote(name)]).map((name) => [name, ""]));
  // A `limit` of groups that are in the order of time picks steps of time. In a rule it would hide groups.
  let isByTime = true;
  const later = stats.after.map((step) => {
    if (keyword(step) === "sort") isByTime = !withColumnsRenamed(step.split(",")[0]!, gone);
    return keyword(step) === "limit" && isByTime ? "" : withColumnsRenamed(step, gone);
  });
  const groups = stats.groups.filter((it) => it !== group);
  return joinSteps([...stats.before, statsStep(stats.measures, groups), ...later.filter(Boolean)]);
}
