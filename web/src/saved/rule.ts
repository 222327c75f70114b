// A chart's search as a rule's, which judges a whole window and has no steps of time.

import { joinSteps, splitSteps } from "../records/query";

const TIME = String.raw`time\([^)]*\)`;
const TIME_GROUP = new RegExp(String.raw`,\s*${TIME}|(?<=\sby\s+)${TIME}\s*,\s*|\s+by\s+${TIME}\s*$`);
const isStats = (step: string, index: number) => index > 0 && /^\s*stats\b/.test(step);

export function ruleQuery(query: string): string {
  const steps = splitSteps(query);
  if (!steps.some(isStats)) return joinSteps([...steps, "stats count()"]);
  return joinSteps(steps.map((step, index) => (isStats(step, index) ? step.replace(TIME_GROUP, "") : step)));
}
