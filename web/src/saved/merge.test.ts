import { expect, test } from "vitest";
import { merge } from "./merge";

/** `a b=New` is the panels of the searches `a` and `b`, the second with a title. */
const board = (text: string) => ({
  panels: (text.match(/\S+/g) ?? []).map((it) => it.split("=")).map(([query, title]) => ({ query, title })),
});

test.each([
  ["a b", "a=X b", "a b=Y", "a=X b=Y", []],
  ["a b", "a=X b", "a b c", "a=X b c", []],
  ["a b", "b", "a b=Y c", "b=Y c", []],
  ["a b c", "c a b", "a=Y b c d", "c a=Y b d", []],
  ["a b", "m a b n", "a b t", "m a b t n", []],
  ["a b", "a b n", "a b n", "a b n", []],
  ["a=1 a=2", "a=2", "a=1 a=Y", "a=Y", []],
  ["a b", "a=X b", "a=Y b=Y", "a=X b=Y", ["the title of “a”"]],
  ["a b", "a=X b", "b", "a=X b", ["“a”"]],
  ["a b", "b", "a=Y b", "b", ["“a”"]],
  ["a b c", "b a c", "a c b", "b a c", ["the order of `panels`"]],
])("of %j, %j and %j make %j", (base, mine, theirs, merged, clashes) =>
  expect(merge(board(base), board(mine), board(theirs))).toEqual({ value: board(merged), clashes }),
);

test("a field that one side has removed stays removed", () =>
  expect(merge<object>({ above: 1, for: "1m" }, { above: 1 }, { above: 2, for: "1m", below: 0 })).toEqual({
    value: { above: 2, below: 0 },
    clashes: [],
  }));

test("random edits of different panels all survive", () => {
  let seed = 1;
  const below = (count: number) => (seed = (seed * 48_271) % 2_147_483_647) % count;
  for (let round = 0; round < 1000; round++) {
    const base = Array.from({ length: below(7) }, (_, at) => `p${at}`);
    const sides: string[][] = [[], []];
    const expected: string[] = [];
    for (const panel of base) {
      const [editor, edited] = [below(2), [[panel], [`${panel}=T`], [], [panel, `new${panel}`]][below(4)]!];
      sides.forEach((side, at) => side.push(...(at === editor ? edited : [panel])));
      expected.push(...edited);
    }
    const { value, clashes } = merge(board(base.join(" ")), board(sides[0]!.join(" ")), board(sides[1]!.join(" ")));
    expect({ value, clashes }, JSON.stringify(sides)).toEqual({ value: board(expected.join(" ")), clashes: [] });
  }
});
