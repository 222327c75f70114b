// SQL's answers as tables and as charts.

import type { Page } from "playwright-core";
import { beforeAll, expect, test } from "vitest";
import { address, cells, csv, setUp } from "./browser";
import { logs } from "./otlp";

const { cluster, open } = setUp();
const START_MS = Math.floor(Date.now() / 3_600_000 - 3) * 3_600_000;

beforeAll(async () => {
  for (const [service, lastsMs] of Object.entries({ a: 1960, b: 1100, c: 2_053_380 })) {
    const lines = [0, lastsMs, lastsMs + 3_600_000].map((ms, at) => ({
      ms: START_MS + ms,
      body: at < 2 ? "early" : "late",
      level: at ? "INFO" : "ERROR",
    }));
    await cluster.send("/v1/logs", logs({ "service.name": service }, lines));
  }
});

const run = (sql: string, more = {}) => open(address("/sql", { sql, ...more }));
const column = async (page: Page, at: number) => (await cells(page)).map((row) => row[at]);
const clickHeader = (page: Page, at: number) => page.getByRole("columnheader").nth(at).click();

test("intervals are read as lengths, and sort by length, in the CSV too", async () => {
  const page = await run("SELECT service, max(time) - min(time) FROM logs WHERE body = 'early' GROUP BY 1 ORDER BY 1");
  await clickHeader(page, 1);
  await expect.poll(() => column(page, 0)).toEqual(["c", "a", "b"]);
  expect(await column(page, 1)).toEqual(["34min 13.38s", "1.96s", "1.1s"]);
  expect((await csv(page)).slice(1).map((line) => line[0])).toEqual(["c", "a", "b"]);
});

test.each([
  [
    "INTERVAL '29 days'",
    "INTERVAL '1 month'",
    "INTERVAL '-2 hours'",
    "INTERVAL '90 minutes'",
    "INTERVAL '1.25 seconds'",
    "INTERVAL '1.5 seconds'",
  ],
  ["TIME '09:00:00.5'", "TIME '09:00:00.000001'", "TIME '09:00:00.25'", "TIME '09:00:00.100001'"],
  ["[10.0]", "[9.0, 1.0]", "[-2.0]", "[-1.0]", "[1.5]", "[1.25]"],
  ["'\\xff'::bytea", "'\\x00'::bytea", "'\\xd0'::bytea", "'a'::bytea"],
  ["'NaN'::double", "1.5", "'Infinity'::double", "-3.0"],
  ["'web-2'", "'Web-3'", "'web-10'", "'api'"],
])("a click sorts %s and its like as ORDER BY does", async (...values) => {
  const sql = `SELECT * FROM (VALUES ${values.map((it, at) => `(${at}, ${it})`).join(", ")}) AS t(k, v)`;
  const [clicked, ordered] = [await run(sql, { sort: "-v" }), await run(`${sql} ORDER BY v DESC`)];
  await expect.poll(() => column(ordered, 0)).toHaveLength(values.length);
  await expect.poll(() => column(clicked, 0)).toEqual(await column(ordered, 0));
});

test("of two columns with one name, the clicked one sorts", async () => {
  const page = await run(
    "SELECT l.service, r.service FROM logs l, logs r WHERE l.body = 'late' AND r.body = 'late' AND l.service <> r.service ORDER BY 1, 2",
  );
  await clickHeader(page, 1);
  await expect.poll(() => column(page, 1)).toEqual(["a", "a", "b", "b", "c", "c"]);
  expect(await page.locator("[aria-sort]").count()).toBe(1);
});

test.each([
  "body ~ 'a(b'",
  "regexp_replace(body, 'a(b', '')",
  "regexp_count(body, 'a(b')",
  "body ~ (left(service, 0) || 'a(b')",
])("the mistake in %s is named, with its place", async (expression) => {
  const page = await run(`SELECT ${expression} FROM logs`);
  expect(await page.getByRole("alert").locator("pre").innerText()).toBe(
    "this regular expression cannot be used: unclosed group, in 'a(b' at character 2",
  );
});

test("on a phone, three measures fit, and a legend leaves room for its plot", async () => {
  const onPhone = (q: string) =>
    open(address("/logs", { q, from: "now-6h" }), (page) => page.setViewportSize({ width: 375, height: 780 }));
  const bars = await onPhone("| stats count(), distinct(body), 1000000 * count() / 7 as weighted by service");
  await bars.locator(".bars").waitFor();
  expect(await bars.locator(".result-chart").evaluate((it) => it.scrollWidth - it.clientWidth)).toBe(0);
  expect(await bars.locator(".severities").evaluate((it) => it.scrollHeight - it.clientHeight)).toBe(0);

  const lines = await onPhone("| stats count(), distinct(host), count(body) by service, body, level, time()");
  const heights = () =>
    lines.locator(".chart-panel .plot").evaluateAll((all) => all.map((it) => it.clientHeight >= 120));
  await expect.poll(heights).toEqual([true, true, true]);
});

const HOUR = `(extract(epoch FROM time)::bigint - ${START_MS / 1000}) / 3600`;

test.each([
  [
    `SELECT ${HOUR} AS hour, count(*) AS lines, count(*) FILTER (WHERE level = 'ERROR') AS errors FROM logs GROUP BY 1 ORDER BY 1`,
    "lines errors 0 6 3 1 3 0",
  ],
  ["SELECT count(*) AS n, length(body) FROM logs GROUP BY 2 ORDER BY 2", "n 4 3 5 6"],
  [
    "WITH t AS (SELECT length(body) AS k, count(*) AS n FROM logs GROUP BY 1) SELECT 2 * n AS twice, k + 1 FROM t ORDER BY k",
    "twice 5 6 6 12",
  ],
  ["SELECT service, length(service) AS k, count(*) AS n FROM logs GROUP BY 1, 2 ORDER BY 1 LIMIT 1", "n a · 1 3"],
  ["SELECT count(*) AS n, count(DISTINCT service) AS services FROM logs", "n services 9 3"],
  [
    "SELECT service, max(time) - min(time) AS took FROM logs WHERE body = 'early' GROUP BY 1 ORDER BY 1 LIMIT 1",
    "took a 1.96 s",
  ],
  ["SELECT * FROM (VALUES (1, 10, 2), (2, 20, 4)) AS t(hour, lines, errors)", "lines errors 1 10 2 2 20 4"],
])("a chart draws each measure, by the groups: %s", async (sql, drawn) => {
  const page = await run(sql, { as: "chart" });
  await expect.poll(async () => (await page.locator(".bars").innerText()).trim().split(/\s+/).join(" ")).toBe(drawn);
});
