// A panel shows what Explore would.

import { beforeAll, expect, test } from "vitest";
import { cells, setUp } from "./browser";
import { logs } from "./otlp";

const { cluster, open } = setUp();

beforeAll(async () => {
  for (const [service, length] of Object.entries({ cart: 7, pay: 2 })) {
    const lines = Array.from({ length }, (_, at) => ({ ms: Date.now() - 60_000 + at, body: "took=900 in 0.9s" }));
    await cluster.send("/v1/logs", logs({ "service.name": service }, lines));
  }
});

async function openPanel(name: string, query: string) {
  await cluster.save(`dashboards/${name}`, { panels: [{ query }] });
  return open(`/dashboards?name=${name}`);
}

test.each(["took", "time", "service"])("a panel's row with a parsed %s leads to its record", async (name) => {
  const page = await openPanel(name, `| parse "took=* in" as ${name}`);
  await page.locator(".lines a").first().click();
  expect(await page.getByLabel("Record").locator("pre.body, .notice").innerText()).toBe("took=900 in 0.9s");
});

test("a panel whose groups are hidden has all their figures", async () => {
  const page = await openPanel("Hidden", "| stats count() by service | fields count");
  await page.locator(".panel-figures, .result-table .list-row").first().waitFor();
  expect(await cells(page)).toEqual([["7"], ["2"]]);
});
