import type { Retention, Rule } from "../api/storage";
import { isReordered, placesIn } from "../saved/merge";

const spelt = ({ tenant, signal, query, retention }: Rule) =>
  `${[tenant, signal, query].filter(Boolean).join("/")} = ${retention}`;

/** Each difference between two policies, as what happens and the rule that it happens to. */
export function changesOf(before: Retention, after: Retention): [verb: string, rule: string][] {
  const places = placesIn(before.rules, after.rules);
  const changes = before.rules
    .filter((_, at) => !places.includes(at))
    .map((it): [string, string] => ["Removed", spelt(it)]);
  after.rules.forEach((rule, at) => {
    const old = before.rules[places[at]!]?.retention;
    if (old === undefined) changes.push([`Added as rule ${at + 1}`, spelt(rule)]);
    else if (old !== rule.retention) changes.push([`Changed from ${old}`, spelt(rule)]);
  });
  if (isReordered(places)) changes.push(["Reordered", after.rules.map(spelt).join(", ")]);
  if (before.retention !== after.retention)
    changes.push([`Changed from ${before.retention}`, `all other records = ${after.retention}`]);
  return changes;
}
