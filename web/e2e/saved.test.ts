// Saved searches, dashboards and alert rules, made by clicking.

import type { Page } from "playwright-core";
import { beforeAll, expect, test } from "vitest";
import { address, expectTotal, press, setUp } from "./browser";
import { logs } from "./otlp";

const { cluster, open } = setUp();
const NAME = "Pay & <b>co?";

beforeAll(async () => {
  for (const [service, count] of Object.entries({ pay: 30, cart: 4 })) {
    const lines = Array.from({ length: count }, (_, index) => ({
      ms: Date.now() - 200_000 + index,
      body: `declined ${index}`,
    }));
    await cluster.send("/v1/logs", logs({ "service.name": service }, lines));
  }
});

async function openDialog(q: string) {
  const page = await open(address("/logs", { q }));
  await press(page, "Save or open");
  return page;
}

test("a search is saved and opened again", async () => {
  const page = await openDialog("service:cart");
  await page.getByLabel("Name", { exact: true }).fill(NAME);
  await press(page, "Save");
  await page.getByRole("link", { name: NAME }).waitFor();
  const other = await openDialog("");
  await other.getByRole("link", { name: NAME }).click();
  await expectTotal(other, "4 logs");
});

test("a dashboard is built, narrowed and opened on another node, and two editors do not overwrite each other", async () => {
  const page = await openDialog("declined | stats count()");
  await page.getByLabel("Name", { exact: true }).fill("Declines");
  await page.getByLabel("Dashboard", { exact: true }).fill(NAME);
  await press(page, "Add to dashboard");
  const expectFigure = (page: Page, text: string) =>
    expect.poll(() => page.locator(".panel dd").allInnerTexts()).toEqual([text]);
  await expectFigure(page, "34");
  await page.getByLabel("service").fill("cart");
  await page.keyboard.press("Enter");
  await expectFigure(page, "4");

  const other = await open(page.url().replace(cluster.pageUrl, cluster.ingestUrl));
  await expectFigure(other, "4");
  for (const [editor, title] of [
    [page, "First"],
    [other, "Second"],
  ] as const) {
    await press(editor, "Edit");
    await editor.getByLabel("Title").fill(title);
  }
  await press(page, "Save");
  await page.getByRole("link", { name: "First" }).waitFor();
  await press(other, "Save");
  await other.getByText("Someone else has saved this dashboard").waitFor();
  await press(other, "Cancel");
  await other.getByRole("link", { name: "First" }).click();
  await expectTotal(other, "4 logs");
});

test("a rule is made from a chart, previewed, and fires", async () => {
  const page = await openDialog("declined | stats count() by service, time()");
  await page.getByRole("link", { name: "Make an alert rule of it" }).click();
  await page.getByLabel("Name").fill(NAME);
  await page.getByLabel("Over", { exact: true }).fill("1h");
  await page.getByLabel("Above").fill("10");
  const previewed = page.getByRole("list", { name: "Preview" }).locator("b");
  await expect.poll(() => previewed.allInnerTexts()).toEqual(["service=pay"]);
  await press(page, "Save");
  await page.getByRole("list", { name: "Rules" }).getByText("firing").waitFor();
});

test("a rule's chart names its limit, and reads only the rule's services, as its link to Explore does", async () => {
  const rule = {
    query: "| stats count() by service",
    window: "1h",
    every: "1h",
    below: 2,
    services: ["c*t", "p.y", "a b/c"],
  };
  const saving = await fetch(`${cluster.pageUrl}/api/v1/saved/alerts/Quiet`, {
    method: "PUT",
    body: JSON.stringify(rule),
  });
  expect(saving.ok).toBe(true);
  const page = await open("/alerts");
  await page.getByText("below 2 in 1h").waitFor();
  await page.getByRole("link", { name: "Quiet" }).click();
  const legend = () => page.locator(".rule-chart .chart-panel .legend > span").allInnerTexts();
  await expect.poll(legend).toEqual(["cart", "below 2"]);
  await page.getByLabel("Above").fill("9");
  await expect.poll(legend).toEqual(["cart", "above 9", "below 2"]);
  await page.getByRole("link", { name: "Open in Explore" }).click();
  await expectTotal(page, "4 logs");
});

test("an alert's links lead to its own rows, and its figure's link moves on with the figure", async () => {
  const refuse = (service: string, zone: string, length: number, ms: number) => {
    const lines = Array.from({ length }, (_, index) => ({ ms, body: `refused try=${index} ${zone}` }));
    return cluster.send("/v1/logs", logs({ "service.name": service }, lines));
  };
  const ms = Date.now() - 300_000;
  await Promise.all([
    refuse("bank", "zone=east", 8, ms),
    refuse("bank", "", 5, ms),
    refuse("shop", "zone=east", 3, ms),
  ]);
  const query = "refused | parse logfmt | stats count() by zone as place";
  await cluster.save("alerts/Refusals", { query, window: "1h", every: "1s", delay: "0s", above: 1, services: ["b*k"] });
  const page = await open("/alerts?name=Refusals");
  const alerts = page.getByRole("list", { name: "Its alerts" }).getByRole("listitem");
  const follow = async (count: number, name: RegExp) => {
    await alerts
      .filter({ hasText: `${count} is above` })
      .getByRole("link", { name })
      .click();
    await expectTotal(page, `${count} logs`);
    await page.goBack();
  };
  await follow(8, /since/);
  await follow(5, /since/);
  await refuse("bank", "zone=east", 2, Date.now());
  await follow(10, /is above/);
});
