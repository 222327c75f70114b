import { expect, test } from "vitest";
import { showInterval } from "./intervals";
import { sortedBy } from "./order";
import { toCsv } from "./table";

test("CSV quotes what it must, tells NULL from empty, and disarms formulas", () => {
  const rows = [
    ['a,"b"\n', -1],
    ["", null],
    ["=1+1", 2],
  ];
  expect(toCsv({ columns: ["s", "n"], types: ["text", "integer"], rows })).toBe(
    's,n\r\n"a,""b""\n",-1\r\n"",\r\n\'=1+1,2\r\n',
  );
});

test("CSV disarms a formula after a semicolon", () => {
  expect(toCsv({ columns: ["s"], types: ["text"], rows: [["a;=1+1;b"]] })).toBe("s\r\na;'=1+1;b\r\n");
});

test.each([
  ["a\t=1+1", "a\t'=1+1"],
  ["  @SUM(A1)", "  '@SUM(A1)"],
  ["＝1+1", "'＝1+1"],
  ["a - b = c", "a - b = c"],
])("CSV keeps %j as text", (text, field) =>
  expect(toCsv({ columns: ["s"], types: ["text"], rows: [[text]] })).toBe(`s\r\n${field}\r\n`),
);

test.each<[string, unknown[]]>([
  ["integer", [-2, 9, 10, "9007199254740992", "9007199254740993"]],
  ["text", ["-3", "-2", "0.25", "0.5", "10"]],
  ["text", ["2.5e-07", "1e-05", ".5", "3", "+5", "1e+21"]],
  ["text", ["DEBUG", "INFO", "WARN", "ERROR"]],
  ["text", ["Web-2", "api", "web-10", "web-2", "ｚ", "😀"]],
  ["float", ["-Infinity", -1, 2.5, "Infinity", "NaN"]],
  ["interval", ["-PT2.5S", "-PT0.25S", "P0D", "PT1.1S", "PT1.96S", "PT1.960000001S", "PT10S"]],
  ["interval", ["-1 days", "-0.500000000 secs", "9 mins", "1 days -2 hours", "29 days", "1 mons", "31 days"]],
  ["time", ["09:00:00", "09:00:00.250", "09:00:00.500", "10:00:00"]],
  ["binary", ["AA==", "YQ==", "0A==", "/w=="]],
  ["list", [[], [-2], [-1, 5], [1.25], [1.5], [9], [9, 0], [9, null], [10]]],
  [
    "struct",
    [
      { a: 9, b: "x" },
      { a: 9, b: "y" },
      { a: 10, b: "a" },
    ],
  ],
  ["text", ["5", "2000", "-1s", "250us", "900ms", "1 s", "1.5s", "30s", "1m30s", "1h", "abc", "timeout"]],
])("a column of %s sorts as %j, with what is missing last", (type, cells) => {
  const table = { columns: ["c"], types: [type], rows: [null, ...cells.toReversed()].map((cell) => [cell]) };
  expect(sortedBy(table, "c").rows.flat()).toEqual([...cells, null]);
  expect(sortedBy(sortedBy(table, "c"), "-c").rows.flat()).toEqual([...cells.toReversed(), null]);
});

test.each([
  ["PT2053.38S", "34min 13.38s"],
  ["-PT90000S", "-1d 1h"],
  ["PT0.0015S", "1.5ms"],
  ["P0D", "0"],
  ["5 mins 1.000000000 secs", "5min 1s"],
  ["1 mons 2 days", "1 mons 2 days"],
])("the interval %s is shown as %s", (text, shown) => expect(showInterval(text)).toBe(shown));
