import { expect, test } from "vitest";
import type { Shape } from "../api/search";
import type { Table } from "../api/sql";
import { figure } from "../ui/numbers";
import { beside } from "./beside";
import { toChart, type Limits, type Lines } from "./chart";

const [MINUTE_MS, WEEK_MS] = [60_000, 7 * 86_400_000];
const at = (minute: number, weeks = 1) =>
  new Date(minute * MINUTE_MS + weeks * WEEK_MS).toISOString().replace("Z", "000000Z");
const minutes = (from: number, to: number) => ({ fromMs: Date.parse(at(from)), toMs: Date.parse(at(to)) });

function stats(rows: unknown[][], more: Partial<Shape> = {}): Table & Shape {
  return {
    ...{ columns: ["host", "time", "errors"], types: ["text", "timestamp", "integer"], rows },
    ...{ roles: ["group", "time", "count"], step_ms: MINUTE_MS, all_groups: true, ...more },
  };
}

const drawn = (...lines: object[]) => ({ panels: [{ lines }] });

const BURSTS = [1, 3, 5].map((minute) => ["a", at(minute), 7]);

test.each<[string, Partial<Shape>, unknown[]]>([
  ["a count is 0 where there are no rows", {}, [0, 7, 0, 7, 0, 7, 0]],
  ["another measure has no value there", { roles: ["group", "time", "measure"] }, [null, 7, null, 7, null, 7, null]],
  ["nor has a count whose group may have been dropped", { all_groups: false }, [null, 7, null, 7, null, 7, null]],
])("over the whole range, %s", (_, shape, cells) =>
  expect(toChart(stats(BURSTS, shape), minutes(0, 6.5))).toMatchObject(drawn({ name: "a", cells })),
);

test("of a million steps, those next to a burst are 0", () => {
  const chart = toChart(stats([["a", at(1000), 7]]), minutes(0, 1e6));
  expect(chart).toMatchObject(drawn({ cells: [0, 0, 0, 7, 0, 0, 0] }));
});

test("SQL's time column gives the points of each label, the largest first, and none between them", () => {
  const rows = [
    ["1970-01-01T00:00:04Z", "a", 1],
    ["1970-01-01T00:00:01Z", "a", 2],
    ["1970-01-01T00:00:01Z", "b", 7],
  ];
  expect(toChart({ columns: ["t", "k", "count"], types: ["timestamp", "text", "integer"], rows })).toMatchObject({
    times: [1000, 4000],
    stepMs: undefined,
    ...drawn({ name: "b", cells: [7, null] }, { name: "a", cells: [2, 1] }),
  });
});

test("no row of SQL's takes another's place", () => {
  const chart = (...rows: number[][]) =>
    toChart({
      columns: ["t", "status", "n"],
      types: ["timestamp", "integer", "integer"],
      rows: rows.map((row) => [at(0), ...row]),
    });
  expect(chart([200, 990], [500, 10])).toMatchObject({
    ...drawn({ name: "200 · n", cells: [990] }, { name: "500 · n", cells: [10] }),
  });
  expect(chart([200, 990], [200, 10])).toEqual({ kind: "ambiguous" });
});

test("without a time there are bars, and without a number no chart", () => {
  expect(toChart({ columns: ["code", "n"], types: ["integer", "integer"], rows: [[500, 3]] })).toMatchObject({
    labels: ["500"],
    measures: [{ cells: [3] }],
  });
  expect(toChart({ columns: ["k"], types: ["text"], rows: [["a"]] })).toEqual({ kind: "no number" });
});

test("a group that is a number is a label, and a measure that is a time no axis", () => {
  const table = {
    columns: ["service", "bucket(duration)", "min(time)", "count"],
    types: ["text", "integer", "timestamp", "integer"],
    rows: [["pay", 1000, at(0), 7]],
  };
  expect(toChart({ ...table, roles: ["group", "group", "measure", "count"] })).toMatchObject({
    labels: ["pay · 1000"],
    measures: [{ title: "count", cells: [7] }],
  });
});

test("a figure is 0 only if it is, and keeps its digits", () =>
  expect([0.0004, 1234.5678, "1798765432123456798"].map(figure)).toEqual([
    "0.0004",
    "1,234.568",
    "1,798,765,432,123,456,798",
  ]));

const THEN = stats([
  ["a", at(0, 0), 3],
  ["b", at(1, 0), 4],
]);
const NOW = [
  ["a", at(0), 5],
  ["b", at(2), 6],
];

test("last week's measures join the same groups, a week on, and those that have vanished are listed", () => {
  const { columns, rows } = beside(stats(NOW), THEN, WEEK_MS)!;
  expect(columns[3]).toBe("errors a week earlier");
  expect(rows).toEqual([
    ["a", at(0), 5, 3],
    ["b", at(1), 0, 4],
    ["b", at(2), 6, 0],
  ]);
});

test("a group that this week's steps may have dropped is not said to have vanished", () =>
  expect(beside(stats(NOW, { all_groups: false }), THEN, WEEK_MS)!.rows).toHaveLength(2));

test("steps that do not divide a week are not matched", () => {
  const step_ms = 11 * MINUTE_MS;
  expect(beside(stats(NOW, { step_ms }), { ...THEN, step_ms }, WEEK_MS)).toBeUndefined();
});

test("a step that is yet to come has last week's count, and none of this week", () => {
  const table = beside(stats([["a", at(0), 5]]), stats([["a", at(1, 0), 9]]), WEEK_MS)!;
  expect(toChart(table, minutes(0, 1))).toMatchObject(drawn({ cells: [0, 9] }, { cells: [5, null] }));
});

const MEASURED = {
  columns: ["service", "time", "count", "avg(duration)", "p99(duration)"],
  types: ["text", "timestamp", "integer", "float", "float"],
  units: [null, null, null, "ns", "ns"] satisfies Table["units"],
  roles: ["group", "time", "count", "measure", "measure"] satisfies Shape["roles"],
  rows: [
    ["busy", at(0), 900, 2e6, 3e6],
    ["slow", at(0), 5, 8e8, 9e8],
  ],
};
const without = (column: number) =>
  Object.fromEntries(
    Object.entries(MEASURED).map(([key, values]) => [
      key,
      key === "rows" ? [MEASURED.rows[0]!.toSpliced(column, 1)] : values.toSpliced(column, 1),
    ]),
  ) as typeof MEASURED;

test("every measure has its bars", () =>
  expect(toChart(without(1))).toMatchObject({
    measures: [
      { title: "count", isDuration: false, cells: [900] },
      { title: "avg(duration)", isDuration: true, cells: [2e6] },
      { title: "p99(duration)", isDuration: true, cells: [3e6] },
    ],
  }));

test("over time every measure has its axis, and a group keeps its colour", () => {
  const [busy, slow] = [
    { name: "busy", color: 0 },
    { name: "slow", color: 1 },
  ];
  expect(toChart(MEASURED)).toMatchObject({
    panels: [
      { title: "count", isDuration: false, lines: [busy, slow] },
      { title: "avg(duration)", isDuration: true, lines: [slow, busy] },
      { title: "p99(duration)", isDuration: true, lines: [slow, busy] },
    ],
  });
});

test("durations of the same rows share an axis", () =>
  expect(toChart(without(0))).toMatchObject({
    panels: [{ title: "count" }, { isDuration: true, lines: [{ name: "p99(duration)" }, { name: "avg(duration)" }] }],
  }));

test("the line that passes a limit is drawn, however many others are larger", () => {
  const line = (host: string, counts: number[]) =>
    counts.flatMap((count, minute) => (count ? [[host, at(minute), count]] : []));
  // The last step has only begun, so its low counts pass no limit.
  const steady = [..."abcdefghijk"].flatMap((host) => line(host, [40, 40, 40, 0]));
  const table = stats([...steady, ...line("spike", [9, 60, 9, 1]), ...line("dip", [30, 2, 30, 9])]);
  const names = (limits: Limits) =>
    (toChart(table, minutes(0, 3.1), limits) as Lines).panels[0]!.lines.map((it) => it.name);
  expect(names({})).toEqual([..."abcdefghij"]);
  expect(names({ above: 50 })[0]).toBe("spike");
  expect(names({ below: 5 })[0]).toBe("dip");
  expect(names({ above: 50, below: 5 }).slice(0, 2)).toEqual(["spike", "dip"]);
});
