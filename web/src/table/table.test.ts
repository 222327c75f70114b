import { expect, test } from "vitest";
import { beside, toChart, toCsv } from "./table";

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

test("a time column gives a line for each label, the largest first", () => {
  const rows = [
    ["1970-01-01T00:00:02Z", "a", 1],
    ["1970-01-01T00:00:01Z", "a", 2],
    ["1970-01-01T00:00:01Z", "b", 7],
  ];
  expect(toChart({ columns: ["t", "k", "n"], types: ["timestamp", "text", "integer"], rows })).toMatchObject({
    times: [1000, 2000],
    lines: [
      { name: "b", values: [7, null] },
      { name: "a", values: [2, 1] },
    ],
  });
});

test("without a time there are bars, and without a number no chart", () => {
  expect(toChart({ columns: ["code", "n"], types: ["integer", "integer"], rows: [[500, 3]] })).toMatchObject({
    bars: [{ name: "500", value: 3 }],
  });
  expect(toChart({ columns: ["k"], types: ["text"], rows: [["a"]] })).toBeUndefined();
});

test("last week's measures join the same groups, a week on", () => {
  const table = (rows: unknown[][]) => ({
    columns: ["host", "time", "count"],
    types: ["text", "timestamp", "integer"],
    rows,
  });
  const now = table([
    ["a", "2027-01-08T10:00:00Z", 5],
    ["b", "2027-01-08T10:00:00Z", 6],
  ]);
  const then = table([
    ["a", "2027-01-01T10:00:00Z", 3],
    ["b", "2027-01-01T10:01:00Z", 4],
  ]);
  const { columns, rows } = beside(now, then, 2, 7 * 86_400_000);
  expect([columns[3], ...rows.map((row) => row[3])]).toEqual(["count a week earlier", 3, null]);
});

test("a count that is left out is drawn as zero", () => {
  const rows = [0, 1, 3].map((minute) => [`2027-01-01T10:0${minute}:00Z`, 7]);
  const chart = toChart({ columns: ["time", "count"], types: ["timestamp", "integer"], rows });
  expect(chart).toMatchObject({ lines: [{ values: [7, 7, 0, 7] }] });
});

test("CSV disarms a formula after a semicolon", () => {
  expect(toCsv({ columns: ["s"], types: ["text"], rows: [["a;=1+1;b"]] })).toBe("s\r\na;'=1+1;b\r\n");
});

test("a group that is a number is a label, and is not drawn", () => {
  const [columns, types] = [
    ["service", "bucket(duration)", "count"],
    ["text", "integer", "integer"],
  ];
  expect(toChart({ columns, types, rows: [["pay", 1000, 7]], groups: 2 })).toMatchObject({
    measure: "count",
    bars: [{ name: "pay · 1000", value: 7 }],
  });
});
