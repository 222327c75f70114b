import { expect, test } from "vitest";
import { ruleQuery } from "./rule";

test.each([
  ["level:error", "level:error | stats count()"],
  ["| stats count() by time()", "| stats count()"],
  ["| stats count() by time(1m), service", "| stats count() by service"],
  ['"a, time()" | stats count() by service, time()', '"a, time()" | stats count() by service'],
])("%s becomes the rule %s", (query, rule) => expect(ruleQuery(query)).toBe(rule));
