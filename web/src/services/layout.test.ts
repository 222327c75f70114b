import { expect, test } from "vitest";
import type { Call } from "../api/calls";
import { columnsOf } from "./layout";

test.each([
  ["ab bc ac bd", "a|bc|d"],
  ["ab bc ca", "a|b|c"],
  ["xy ab ba", "xa|yb"],
])("the calls %s are in the columns %s", (pairs, expected) => {
  const calls = pairs.split(" ").map(([parent, child]) => ({ parent, child }) as Call);
  expect(
    columnsOf(calls)
      .map((column) => column.join(""))
      .join("|"),
  ).toBe(expected);
});
