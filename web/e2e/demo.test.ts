// The demo's two incidents, from the link that it prints.

import type { Page } from "playwright-core";
import { expect, test } from "vitest";
import { results, search, setUp } from "./browser";
import { checkPatterns, checkRows, checkSidebar } from "./clicking";
import { Demo } from "./cluster";

const demo = new Demo([]);
const { open } = setUp([], demo);

const firstSuspect = (page: Page) =>
  page.getByRole("complementary", { name: "Suspects" }).getByRole("listitem").first();

/** Two clicks. */
async function openSpike(index: number) {
  const page = await open(demo.startPath);
  await page.getByRole("button", { name: "Find the cause" }).click();
  const spikes = page.getByRole("group", { name: "Spikes" }).getByRole("button", { name: "Spike at" });
  await expect.poll(() => spikes.count()).toBe(2);
  await spikes.nth(index).click();
  return page;
}

test("three clicks lead to the bad release, and to a trace in which it fails", async () => {
  const page = await openSpike(0);
  await expect.poll(() => firstSuspect(page).innerText()).toMatch(/^1\s+payments\s+Release\s+Only release 2\.4\.1/);
  await firstSuspect(page).getByRole("link", { name: "Example trace" }).first().click();
  const span = page.getByRole("complementary", { name: "Span" });
  await expect.poll(() => span.innerText()).toMatch(/payments.*UnknownKeyException/s);

  await page.goBack();
  await firstSuspect(page).getByRole("link", { name: "Show the logs" }).first().click();
  await expect.poll(() => results(page).first().innerText()).toContain("cannot encrypt the card");
});

test("three clicks lead to the slow database, which logged no error, and to a trace that waits for it", async () => {
  const page = await openSpike(1);
  await expect.poll(() => firstSuspect(page).innerText()).toMatch(/^1\s+ledger-db\s+Slow operation\s+INSERT entries/);
  await firstSuspect(page).getByRole("link", { name: "Example trace" }).first().click();
  const span = page.getByRole("complementary", { name: "Span" });
  await expect.poll(() => span.innerText()).toMatch(/INSERT entries.*\b1\.\d+ s/s);
});

test("over a day, both causes are named before their victims", async () => {
  const page = await open("/logs?from=now-24h");
  await page.getByRole("button", { name: "Find the cause" }).click();
  await page.getByRole("button", { name: "The whole range" }).click();
  await expect.poll(() => page.getByRole("button", { name: "The whole range", pressed: true }).count()).toBe(1);
  const names = () => page.locator(".suspects h4").allInnerTexts();
  await expect.poll(async () => (await names()).slice(0, 2).sort()).toEqual(["ledger-db", "payments"]);
});

test("a new pattern is marked, and a click shows exactly its rows", async () => {
  const page = await open(`${demo.startPath}&q=service:payments`);
  await page.getByRole("button", { name: "Patterns" }).click();
  const pattern = page.getByRole("listitem").filter({ hasText: "UnknownKeyException" });
  const [, count] = /^(\d+)\s.*new/s.exec(await pattern.innerText())!;
  await pattern.getByTitle("Show these rows").click();
  await expect.poll(() => page.getByTestId("total").innerText()).toBe(`${count} logs`);
});

test("an empty result offers the fix, and controls write the steps of a chart", async () => {
  const page = await open(demo.startPath.replace("/logs", "/spans"));
  await search(page, "servce:ledger-db");
  await page.getByRole("link", { name: "service:ledger-db" }).click();
  await results(page).first().waitFor();
  await page.getByRole("button", { name: "Chart" }).click();
  await page.getByRole("button", { name: "Over time" }).click();
  await page.getByRole("combobox", { name: "Measure" }).selectOption("max");
  await page.getByRole("combobox", { name: "By" }).selectOption("host");
  await expect.poll(() => page.locator(".bars b").allInnerTexts()).toEqual(Array(4).fill(expect.stringMatching(/ s$/)));
  const query = await page.getByRole("combobox", { name: "Search" }).inputValue();
  expect(query).toBe("service:ledger-db | stats max(duration) by host");
});

test("the map leads to a service's page, with its versions and its neighbours", async () => {
  const page = await open(`${demo.startPath.replace("/logs", "/services")}&map=1&find=payments`);
  await page.getByRole("group", { name: "Service map" }).getByRole("link", { name: "payments", exact: true }).click();
  await page.getByText("Versions: 2.4.0, 2.4.1").waitFor();
  const names = (table: string) => page.getByRole("table", { name: table }).getByRole("link").allInnerTexts();
  await expect
    .poll(() => Promise.all(["Endpoints", "Callers", "Callees"].map(names)))
    .toEqual([["Charge"], ["checkout"], ["card-vault"]]);
});

test("a drag over a rise in latency names its cause", async () => {
  const query = "service:storefront | stats p95(duration) by time()";
  const page = await open(`${demo.startPath.replace("/logs", "/spans")}&q=${encodeURIComponent(query)}`);
  const box = (await page.getByRole("img", { name: "Chart" }).locator(".u-over").boundingBox())!;
  const point = (minute: number) => page.mouse.move(box.x + (box.width * minute) / 60, box.y + 20, { steps: 3 });
  await point(43);
  await page.mouse.down();
  await point(50);
  await page.mouse.up();
  await expect.poll(() => firstSuspect(page).innerText()).toContain("ledger-db");
});

test("a slow region of the heat map names its cause, and lists its spans", async () => {
  const page = await open(`${demo.startPath.replace("/logs", "/spans")}&q=service:checkout`);
  await page.getByRole("button", { name: "Latency" }).click();
  const box = (await page.getByRole("img", { name: "Latency heat map" }).locator(".u-over").boundingBox())!;
  await page.mouse.move(box.x + box.width * 0.7, box.y + 2);
  await page.mouse.down();
  await page.mouse.move(box.x + box.width * 0.9, box.y + box.height * 0.12, { steps: 3 });
  await page.mouse.up();
  await expect.poll(() => firstSuspect(page).innerText()).toMatch(/^1\s+ledger-db\s+Slow operation/);
  await page.getByRole("button", { name: "List them" }).click();
  await expect.poll(() => results(page).first().innerText()).toMatch(/checkout.*\s[1-9](\.\d+)? s$/s);
});

test.each(["logs", "spans"])("each figure of the %s leads to as many rows as it counts", async (signal) => {
  // The demo goes on storing records, late ones too, so every search reads the snapshot of the first.
  const first = await fetch(`${demo.pageUrl}/api/v1/search`, { method: "POST", body: "{}" });
  const { snapshot } = await first.json();
  const page = await open(`${demo.startPath.replace("/logs", `/${signal}`)}&snapshot=${snapshot}`);
  await checkSidebar(page, 4);
  await checkPatterns(page, 2);
  await checkRows(page, 2);
});
