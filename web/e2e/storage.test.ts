// Usage, the rules of retention and purges, by clicking.

import type { Page } from "playwright-core";
import { beforeAll, expect, test } from "vitest";
import { address, expectTotal, setUp } from "./browser";
import { logs } from "./otlp";

const { cluster, open } = setUp();
const CARD = "4111111111111111";

const send = (service: string, count: number, hoursAgo: number, body: string, level = "INFO") => {
  const ms = Date.now() - hoursAgo * 3_600_000;
  const lines = Array.from({ length: count }, (_, index) => ({ ms: ms + index, body: `${body} ${index}`, level }));
  return cluster.send("/v1/logs", logs({ "service.name": service }, lines));
};

beforeAll(async () => {
  await send("pay", 300, 1, "charged order");
  await send("pay", 7, 2, `declined card ${CARD} on try`);
  await send("cart", 40, 5, "looked up item", "DEBUG");
  await send("cart", 20, 6, "added item");
});

const press = (page: Page, name: string) => page.getByRole("button", { name, exact: true }).click();
const expectLogs = async (q: string, total: string) =>
  expectTotal(await open(address("/logs", { q, from: "now-24h" })), total);

/** Each row's name and its number of records. */
const counts = (page: Page, table: string) =>
  page
    .getByRole("table", { name: table })
    .locator("tbody tr")
    .evaluateAll((rows) => rows.map((row) => [...row.children].slice(0, 2).map((cell) => cell.textContent)));

test("usage is shown by service, and for one service by pattern", async () => {
  const page = await open("/storage");
  await expect.poll(async () => Object.fromEntries(await counts(page, "Services"))).toEqual({ pay: "307", cart: "60" });
  await page.getByRole("link", { name: "cart" }).click();
  await expect.poll(async () => (await counts(page, "Patterns")).map(([, records]) => records)).toEqual(["40", "20"]);
});

test("a rule is previewed, takes effect, and is undone", async () => {
  const page = await open("/storage?tab=retention");
  await press(page, "Add a rule");
  await page.getByLabel("Search", { exact: true }).fill("declined");
  await press(page, "Preview the change");
  await page.getByRole("alert").getByText("names only services and levels").waitFor();
  await page.getByLabel("Search", { exact: true }).fill("level:debug");
  await page.getByLabel("Kept for", { exact: true }).fill("3h");
  await press(page, "Preview the change");
  await page.getByRole("dialog").getByText("40 records").waitFor();
  await expectLogs("service:cart", "60 logs");

  const confirm = async () => {
    await press(page, "Change it");
    await page.getByRole("dialog").waitFor({ state: "detached" });
  };
  await confirm();
  await expectLogs("service:cart", "20 logs");
  await press(page, "Remove the rule");
  await press(page, "Preview the change");
  await confirm();
  await expectLogs("service:cart", "60 logs");
});

test("a lone m is refused, and a change cannot undo someone else's", async () => {
  const [first, second] = [await open("/storage?tab=retention"), await open("/storage?tab=retention")];
  await press(second, "Add a rule");
  await press(first, "Add a rule");
  await first.getByLabel("Search", { exact: true }).fill("service:ledger");
  await first.getByLabel("Kept for", { exact: true }).fill("6m");
  await press(first, "Preview the change");
  await first.getByRole("alert").getByText("minutes or months").waitFor();

  await press(second, "Preview the change");
  await second.getByRole("dialog").waitFor();
  await first.getByLabel("Kept for", { exact: true }).fill("90d");
  await press(first, "Preview the change");
  await press(first, "Change it");
  await first.getByRole("dialog").waitFor({ state: "detached" });
  await press(second, "Change it");
  await second.getByRole("alert").getByText("someone else has changed").waitFor();
  expect(await second.getByRole("button", { name: "Change it" }).isDisabled()).toBe(true);

  await press(second, "Cancel");
  await second.getByRole("status").getByText("saving keeps both").waitFor();
  const lengths = second.getByLabel("Kept for", { exact: true });
  expect(await Promise.all((await lengths.all()).map((it) => it.inputValue()))).toEqual(["90days", "3d"]);
  await second.getByRole("button", { name: "Remove the rule" }).first().click();
  await press(second, "Preview the change");
  const changes = second.getByRole("list", { name: "Changes" }).getByRole("listitem");
  await expect
    .poll(() => changes.allTextContents())
    .toEqual(["Removed service:ledger = 90days", "Added as rule 1 level:debug = 3d"]);
});

test("patterns share a service's cost by their bytes", async () => {
  await send("mixed", 2000, 0.5, "tick");
  await send("mixed", 500, 1, `dumped ${"the whole cart and ".repeat(210)}`);
  const page = await open("/storage?service=mixed");
  const first = page.getByRole("table", { name: "Patterns" }).locator("tbody tr").first();
  expect(await first.locator("td").first().innerText()).toBe("500");
  expect(parseInt(await first.getByText("%").innerText())).toBeGreaterThan(95);
});

test("a preview says what the services that it does not list would lose", async () => {
  await Promise.all(Array.from({ length: 103 }, (_, number) => send(`small-${number}`, 2, 9, "old")));
  const page = await open("/storage?tab=retention");
  await page.getByLabel("Others are kept for").fill("8h");
  await press(page, "Preview the change");
  await page.getByRole("dialog").getByText("And 3 more services, which would lose 6 records.").waitFor();
});

test("a purge begins only when its dry run is confirmed, and its search stays out of the address", async () => {
  const page = await open("/storage?tab=purges");
  await page.getByLabel("What to purge").fill(CARD);
  await press(page, "Dry run");
  await page.getByRole("list", { name: "Sample" }).getByText(CARD).first().waitFor();
  await press(page, "Cancel");
  await expectLogs("service:pay", "307 logs");

  await press(page, "Dry run");
  await press(page, "Purge 7 logs");
  await page.getByRole("list", { name: "Purges" }).getByText("removed", { exact: true }).waitFor();
  await expectLogs("service:pay", "300 logs");
  expect(page.url()).not.toContain(CARD);
});

test("a purge removes no more than its dry run showed", async () => {
  await send("till", 5, 1, "leaked token");
  const page = await open("/storage?tab=purges");
  await page.getByLabel("What to purge").fill("leaked");
  await press(page, "Dry run");
  await page.getByRole("dialog").waitFor();
  await send("till", 9, 2, "leaked token");
  await press(page, "Purge 5 logs");
  const listed = page.getByRole("list", { name: "Purges" }).getByRole("listitem");
  await listed.filter({ hasText: "5 records" }).getByText("removed", { exact: true }).waitFor();
  await expectLogs("service:till", "9 logs");
});

test("a preview warns of a rule that could never apply", async () => {
  const page = await open("/storage?tab=retention");
  for (const query of ["service:vault", "service:vault level:error"]) {
    await press(page, "Add a rule");
    await page.getByLabel("Search", { exact: true }).last().fill(query);
  }
  await press(page, "Preview the change");
  const warning = page.getByRole("dialog").getByRole("alert").filter({ hasText: "vault" });
  expect(await warning.innerText()).toMatch(/service:vault level:error would never/);
});
