import { expect, test } from "vitest";
import { ruleQuery } from "./rule";

test.each([
  ["level:error", "level:error | stats count()"],
  ["| stats count() by time()", "| stats count()"],
  ["| stats count() by time(1m), service", "| stats count() by service"],
  ['"a, time()" | stats count() by service, time()', '"a, time()" | stats count() by service'],
  ["| stats count() by service, time(1m) as minute", "| stats count() by service"],
  ["| stats count() BY time(1m)", "| stats count()"],
  ["| stats count() by time", "| stats count()"],
  [
    "| stats count() by time(1m) AS t, host | sort t, host | fields t, count",
    "| stats count() by host | sort host | fields count",
  ],
  ["| stats count() by host, time(1m) | sort -time | limit 5", "| stats count() by host"],
  ["| stats count() by host, time() | sort -count | limit 5", "| stats count() by host | sort -count | limit 5"],
  ['| stats count_if("a, b by c"), max(time) by time()', '| stats count_if("a, b by c"), max(time)'],
])("%s becomes the rule %s", (query, rule) => expect(ruleQuery(query)).toBe(rule));
