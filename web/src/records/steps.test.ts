import { expect, test } from "vitest";
import { draftAt, splitSteps } from "./query";
import { byTime, readStats, rowsQuery, statsOf, unordered, withAllGroups, writeSort, writeStats } from "./steps";

test("a pipe starts a step where the server says that it does", () => {
  expect(splitSteps('a|b "c | limit" /d | sort/|stats count() | lim')).toEqual([
    'a|b "c | limit" /d | sort/',
    "stats count()",
    "lim",
  ]);
  expect(rowsQuery("| parse json | stats count() | limit 1")).toBe("| parse json");
  expect(rowsQuery("a | fields b | where c")).toBe("a | where c");
  expect(withAllGroups("a | fields b | stats count() | limit 1")).toBe("a | fields b | stats count()");
  expect(withAllGroups("a | stats count() by b | where count>1 | limit 1")).toBe("a | stats count() by b");
});

test("a path's slash and a division's make no regular expression", () => {
  expect(rowsQuery("route:/pay | stats 100 * count_if(level:error) / count() as percent")).toBe("route:/pay");
  expect(statsOf("| stats count_if(route:/pay) / count() by time()")?.groups).toEqual(["time()"]);
  expect(statsOf(String.raw`| stats count_if(body:/a \) by [)] (b)/) by host`)?.groups).toEqual(["host"]);
  expect(statsOf("| stats sum(a) / count() as x, sum(b) / count() by host | where c:/d | e/")).toMatchObject({
    measures: ["sum(a) / count() as x", "sum(b) / count()"],
    after: ["where c:/d | e/"],
  });
  expect(splitSteps("/health|stats /")).toEqual(["/health|stats /"]);
});

test.each(["10:00:01 | WARN  | main |\tslow", "10:00:01 call(a, failed", '10:00:01 said "hello'])(
  "steps come and go, and leave the pasted line %s as it is",
  (line) => {
    const query = writeStats(line, { measure: "count", of: "", by: "", time: "" });
    expect([query, rowsQuery(query)]).toEqual([`${line} | stats count()`, line]);
  },
);

test("controls read back what they write", () => {
  for (const [by, time] of [
    ["", ""],
    ["host", ""],
    ["", "time()"],
    ['"a b"', "time(1m)"],
  ] as const) {
    const stats = { measure: "p99", of: "duration", by, time };
    expect(readStats(writeStats("a | sort time | stats count() | limit 3", stats))).toEqual(stats);
  }
  expect(writeStats("", { measure: "max", of: "load/5", by: "", time: "" })).toBe('| stats max("load/5")');
  expect(readStats("| stats count(), max(a)")).toBeUndefined();
  expect(writeSort("a | sort time | limit 5", "-duration")).toBe("a | sort -duration | limit 5");
});

test("what is completed depends on the step", () => {
  const at = (text: string) => draftAt(text, text.length);
  expect(at("a | st")).toMatchObject({ wants: "step", prefix: "st", start: 4 });
  expect(at("| stats count(), p9")).toMatchObject({ wants: "measure", prefix: "p9" });
  expect(at("| stats p99(dur")).toMatchObject({ wants: "name", prefix: "dur" });
  expect(at("| stats count() by host, se")).toMatchObject({ wants: "group", prefix: "se" });
  expect(at("a | where host:w")).toMatchObject({ field: "host", prefix: "w", start: 15, others: "a" });
});

test.each([
  ["sort -count | limit 5", { by: "host" }, "count() by host | sort -count | limit 5"],
  ["where count>9 | sort service, -count", { by: "host" }, "count() by host | where count>9 | sort host, -count"],
  [
    "sort -count() | fields service, count",
    { measure: "p99", of: "n" },
    "p99(n) by service | sort -p99 | fields service, p99",
  ],
  ["sort service | limit 5", { by: "" }, "count() | limit 5"],
])("a control keeps the later steps %s", (later, changes, expected) => {
  const query = `a | stats count() by service | ${later}`;
  expect(writeStats(query, { ...readStats(query)!, ...changes })).toBe(`a | stats ${expected}`);
});

test("a live tail's rows are in no order, but their groups may be", () => {
  expect(unordered("a | parse json | sort time | limit 5")).toBe("a | parse json");
  expect(unordered("a | stats count() by b | sort b")).toBe("a | stats count() by b | sort b");
});

test("a rule's query is drawn by time, whether or not it has groups", () => {
  expect(byTime("a | stats count() by b | where count>1", "5m")).toBe("a | stats count() by b, time(5m)");
  expect(byTime("| stats count_if(reset by peer)", "1h")).toBe("| stats count_if(reset by peer) by time(1h)");
  expect(byTime("a", "5m")).toBeUndefined();
});
