import { expect, test } from "vitest";
import { sortedBy, toCsv } from "./table";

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
  ["text", ["api", "Web-2", "web-10"]],
  ["text", ["5", "2000", "-1s", "250us", "900ms", "1 s", "1.5s", "30s", "1m30s", "1h", "abc", "timeout"]],
])("a column of %s sorts as %j, with what is missing last", (type, cells) => {
  const table = { columns: ["c"], types: [type], rows: [null, ...cells.toReversed()].map((cell) => [cell]) };
  expect(sortedBy(table, "c").rows.flat()).toEqual([...cells, null]);
  expect(sortedBy(sortedBy(table, "c"), "-c").rows.flat()).toEqual([...cells.toReversed(), null]);
});
