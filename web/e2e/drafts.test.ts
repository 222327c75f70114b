// What is saved is what was typed, and a save that fails never looks like one that worked.

import type { Page } from "playwright-core";
import { beforeAll, expect, test } from "vitest";
import { address, expectTotal, press, setUp } from "./browser";
import { logs } from "./otlp";

const { cluster, open } = setUp();
const RULE = { query: "| stats count()", window: "1h", every: "1h", above: 1000 };
const BOARD = { panels: [{ query: "| stats count()", title: "Old" }] };

beforeAll(() => cluster.send("/v1/logs", logs({ "service.name": "pay" }, [{ ms: Date.now() - 1000, body: "paid" }])));

const stored = async (path: string) => (await fetch(`${cluster.pageUrl}/api/v1/saved/${path}`)).json();
const remove = (path: string) => fetch(`${cluster.pageUrl}/api/v1/saved/${path}`, { method: "DELETE" });

async function saveRule(page: Page) {
  await press(page, "Save");
  await page.getByRole("list", { name: "Rules" }).waitFor();
}

test("a search that is typed and not sent is the one that is saved", async () => {
  const page = await open("/logs?q=paid");
  await expectTotal(page, "1 log");
  await page.getByRole("combobox", { name: "Search" }).fill("refunded");
  await press(page, "Save or open");
  await page.getByLabel("Name", { exact: true }).fill("Typed");
  await press(page, "Save");
  await page.getByRole("link", { name: "Typed" }).waitFor();
  expect((await stored("searches/Typed")).query).toBe("refunded");
  await page.getByRole("link", { name: "Make an alert rule of it" }).click();
  expect(await page.getByLabel("Query").inputValue()).toBe("refunded | stats count()");
});

test("a limit on a duration has a unit, and one that cannot be read is refused", async () => {
  const page = await open(address("/alerts", { q: "| stats p95(duration)", signal: "spans" }));
  await page.getByLabel("Name").fill("Slow");
  await page.getByLabel("Above").pressSequentially("500ms");
  await saveRule(page);
  expect((await stored("alerts/Slow")).above).toBe(500e6);
  await page.getByText("above 500ms in 5m").waitFor();

  await page.getByRole("link", { name: "Slow" }).click();
  expect(await page.getByLabel("Above").inputValue()).toBe("500ms");
  await page.getByLabel("Query").fill("| stats count()");
  for (const text of ["2s", "5k"]) {
    await page.getByLabel("Above").fill(text);
    await expect.poll(() => page.locator("form:invalid").count()).toBe(1);
  }
});

test("a rule that is made of a chart keeps nothing of its steps of time", async () => {
  const page = await open(address("/logs", { q: "| stats count() BY service, time(1m) as minute | sort minute" }));
  await press(page, "Save or open");
  await page.getByRole("link", { name: "Make an alert rule of it" }).click();
  expect(await page.getByLabel("Query").inputValue()).toBe("| stats count() by service");
});

test("saving a rule that was just deleted fails, and the draft can restore it", async () => {
  await cluster.save("alerts/Gone", RULE);
  const page = await open("/alerts?name=Gone");
  await page.getByLabel("Above").fill("7");
  await remove("alerts/Gone");
  await press(page, "Save");
  await page.getByRole("alert").getByText("Someone has deleted this rule").waitFor();
  await press(page, "Save it anew");
  await expect.poll(async () => (await stored("alerts/Gone")).above).toBe(7);
});

test("drafts outlive a visit to another view", async () => {
  await Promise.all([cluster.save("alerts/Kept", RULE), cluster.save("dashboards/Kept", BOARD)]);
  const [rule, board] = [await open("/alerts?name=Kept"), await open("/dashboards?name=Kept")];
  await press(board, "Edit");
  for (const field of [rule.getByLabel("Above"), board.getByLabel("Title")]) {
    await field.fill("77");
    await field.page().getByRole("link", { name: "Logs", exact: true }).click();
    await expectTotal(field.page(), "1 log");
    await field.page().goBack();
    expect(await field.inputValue()).toBe("77");
  }
});

test("a save whose reply is lost is known as one's own", async () => {
  await cluster.save("dashboards/Lost", BOARD);
  const page = await open("/dashboards?name=Lost");
  await page.route("**/saved/dashboards/Lost", async (route) => {
    if (route.request().method() !== "PUT") return route.continue();
    await route.fetch();
    await route.abort();
  });
  await press(page, "Edit");
  await page.getByLabel("Title").fill("New");
  await press(page, "Save");
  await page.getByRole("link", { name: "New" }).waitFor();
});

test("after a conflict the other's rule can be loaded, and the error goes", async () => {
  await cluster.save("alerts/Shared", RULE);
  const page = await open("/alerts?name=Shared");
  await page.getByLabel("Above").fill("7");
  await cluster.save("alerts/Shared", { ...RULE, above: 8, description: "one\ntwo" });
  await press(page, "Save");
  await page.getByRole("alert").getByText("Someone else has saved this rule").waitFor();
  await press(page, "Cancel");
  await expect.poll(() => page.getByLabel("Above").inputValue()).toBe("8");
  expect(await page.locator("form").getByRole("alert").count()).toBe(0);
  expect(await page.getByLabel("Description").inputValue()).toBe("one\ntwo");
  await saveRule(page);
});

test("a save from a link with choices keeps the range, refresh and values that someone else has saved", async () => {
  const opensWith = (from: string, refresh: string, value: string) => ({
    ...{ from, to: "now", refresh },
    variables: [{ field: "service", default: value }],
  });
  await cluster.save("dashboards/Linked", { ...BOARD, ...opensWith("now-15m", "5m", "pay") });
  const choices = { from: "now-15m", to: "now", refresh: "5m", "var.service": "pay" };
  const page = await open(address("/dashboards", { name: "Linked", ...choices }));
  await press(page, "Edit");
  await page.getByLabel("Title").fill("New");
  const theirs = opensWith("now-6h", "1m", "cart");
  await cluster.save("dashboards/Linked", { ...BOARD, ...theirs });
  await press(page, "Save");
  await page.getByText("saving keeps both").waitFor();
  await press(page, "Save");
  await page.getByRole("link", { name: "New" }).waitFor();
  expect(await stored("dashboards/Linked")).toMatchObject({ ...theirs, panels: [{ title: "New" }] });
  await expect.poll(() => page.getByLabel("Refresh", { exact: true }).inputValue()).toBe("1m");
});

test("Escape closes the dialog of saving after a save", async () => {
  const page = await open("/logs?q=paid");
  await press(page, "Save or open");
  await page.getByLabel("Name", { exact: true }).fill("Escaped");
  await press(page, "Save");
  await page.getByRole("link", { name: "Escaped" }).waitFor();
  await page.keyboard.press("Escape");
  await page.getByRole("dialog").waitFor({ state: "detached" });
});
