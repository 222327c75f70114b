import { expect, test } from "vitest";
import { filtersOf, nameIn, only, onlyParsed, opposite, withFilter, writeFilters } from "./filters";

test.each([
  ["host", "web-1", "host:web-1"],
  [nameIn("attributes", "took_ms"), "5s", 'attributes.took_ms:"5s"'],
  [nameIn("resource", "a b"), "*", '"resource.a b":"*"'],
])("only %s with the value %s", (name, value, filter) => expect(only(name, value)).toBe(filter));

test.each([
  [[], "k:v", ["k:v"]],
  [["a", "k:v"], "k:v", ["a", "k:v"]],
  [["k:v", "a"], "-k:v", ["a", "-k:v"]],
  [["| where k:v"], opposite(onlyParsed("k", "v")), ["| where -k:v"]],
])("%j are narrowed by %s", (filters, added, narrowed) => expect(withFilter(filters, added)).toEqual(narrowed));

test("the address keeps any filter as it is", () => {
  const filters = ['a:"x\n\ty  "', "-b:*"];
  expect([filtersOf({ filters: writeFilters(filters) }), filtersOf({})]).toEqual([filters, []]);
});
