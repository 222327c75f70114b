import { expect, test } from "vitest";
import { membersOf, parseNested } from "./members";

test("a member's path has its keys, and not its place in a list", () => {
  const text = '{"plan": "gold", "items": [{"sku": "a"}, {"sku": null, "new": true}]}';
  expect(membersOf(parseNested(text))).toEqual([
    { path: ".plan", place: ".plan", value: "gold" },
    { path: ".items.sku", place: ".items[0].sku", value: "a" },
    { path: ".items.new", place: ".items[1].new", value: "true" },
  ]);
});

test.each(["gold", '"quoted"', "12", "[main] started", "{}"])("%s has no members", (text) =>
  expect(membersOf(parseNested(text))).toEqual([]),
);
