import { expect, test } from "vitest";
import { href, parseRoute, traceRoute, type Route } from "./route";

test.each<Route>([
  { view: "logs", params: { q: 'a+b "c & d=%3A" #e 🙂', from: "2027-01-01T04:00:00+01:00" } },
  { view: "sql", params: { sql: "SELECT 1\n-- ?" } },
  traceRoute("4bf9", "00f0"),
])("an address holds all of $view", (route) => expect(parseRoute(href(route))).toEqual(route));

test("the root is Explore, and empty parameters are left out", () => {
  expect(href({ ...parseRoute("/"), params: { q: "level:error", row: undefined, live: "" } })).toBe(
    "/logs?q=level:error",
  );
});
