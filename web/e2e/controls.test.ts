// No control loses what was typed, and a header sorts its table.

import type { Page } from "playwright-core";
import { beforeAll, expect, test } from "vitest";
import { address, cells, csv, expectTotal, results, setUp } from "./browser";
import { logs } from "./otlp";

const { cluster, open } = setUp();
const box = (page: Page) => page.getByRole("combobox", { name: "Search" });
const button = (page: Page, name: string) => page.getByRole("button", { name, exact: true });

beforeAll(async () => {
  const lines = Array.from({ length: 1200 }, (_, n) => ({
    ms: Date.now() - 300_000 + n,
    body: n < 3 ? "rare" : "common",
    level: n < 2 ? "ERROR" : "INFO",
    attributes: { n: String(n) },
  }));
  await cluster.send("/v1/logs", logs({ "service.name": "shop" }, lines));
});

test.each<[string, (page: Page) => Promise<unknown>]>([
  ["a tab", (page) => button(page, "Patterns").click()],
  ["the Chart tab", (page) => button(page, "Chart").click()],
  ["the order", (page) => button(page, "Oldest").click()],
  ["Live", (page) => button(page, "Live").click()],
  ["asking again", (page) => button(page, "Ask again").click()],
  ["the range", (page) => button(page, "Zoom out").click()],
  ["a field's value", (page) => page.getByTitle("Only service:shop").click()],
  [
    "a visit to another view",
    async (page) => {
      for (const name of ["SQL", "Logs"]) await page.getByRole("link", { name, exact: true }).click();
    },
  ],
])("a search that was typed is sent by %s", async (_, use) => {
  const page = await open("/logs");
  await expectTotal(page, "1,200 logs");
  await box(page).fill("rare");
  await page.keyboard.press("Escape");
  await page.getByText("Not searched yet").waitFor();
  await use(page);
  await expectTotal(page, "3 logs");
  expect(await box(page).inputValue()).toMatch(/^rare/);
});

test("SQL that was typed is still there after a visit to another view", async () => {
  const page = await open(address("/sql", { sql: "SELECT 1" }));
  const editor = page.getByRole("textbox", { name: "SQL" });
  await editor.click();
  await page.keyboard.type("2");
  await page.getByText("Edited since it ran").waitFor();
  for (const name of ["Logs", "SQL"]) await page.getByRole("link", { name, exact: true }).click();
  await button(page, "Run").click();
  await expect.poll(() => cells(page)).toEqual([["12"]]);
});

test("changing a chart's groups or measure keeps its later steps", async () => {
  const page = await open(address("/logs", { q: "| stats count() by service | sort count | limit 1", grid: "1" }));
  await page.getByLabel("By", { exact: true }).selectOption("level");
  await expect.poll(() => cells(page)).toEqual([["ERROR", "2"]]);
  await page.getByLabel("Measure").selectOption("max");
  await expect.poll(() => cells(page)).toEqual([["ERROR", "1"]]);
});

test.each([
  address("/logs", { q: "| stats count() as n by level", grid: "1" }),
  address("/sql", { sql: "SELECT level, count(*) AS n FROM logs GROUP BY 1" }),
])("a header sorts the table of %s, and its export", async (path) => {
  const page = await open(path);
  for (const expected of [
    ["1198", "2"],
    ["2", "1198"],
  ]) {
    await page.getByRole("columnheader", { name: "n", exact: true }).click();
    await expect.poll(async () => (await cells(page)).map((row) => row[1])).toEqual(expected);
  }
  expect(await csv(page)).toEqual(["level,n", "ERROR,2", "INFO,1198"]);
});

test("a header sorts all the rows, and not just those that are loaded", async () => {
  const table = await open(address("/logs", { q: "| fields n" }));
  await table.getByRole("columnheader", { name: "n", exact: true }).click();
  await expect.poll(async () => (await cells(table))[0]).toEqual(["0"]);
  const list = await open("/logs");
  await list.getByRole("columnheader", { name: "Level" }).click();
  await expect.poll(() => results(list).first().innerText()).toContain("ERROR");
});
