// A snapshot that was stale when it was taken says so wherever it goes.

import type { Page } from "playwright-core";
import { beforeAll, expect, test } from "vitest";
import { address, copyLink, expectTotal, press, saved, setUp } from "./browser";
import { logs } from "./otlp";

const { cluster, open } = setUp();

beforeAll(() => {
  const lines = Array.from({ length: 5 }, (_, at) => ({ ms: Date.now() - 1000, body: `line ${at}`, level: "ERROR" }));
  return cluster.send("/v1/logs", logs({ "service.name": "pay" }, lines));
});

/** A node that is cut off marks only the answers for which it chose the snapshot. */
const cutOff = (page: Page) =>
  page.route(/\/api\/v1\/search/, async (route) => {
    if (route.request().postDataJSON().snapshot !== undefined) return route.fallback();
    const reply = await route.fetch({ headers: { ...route.request().headers(), accept: "application/json" } });
    await route.fulfill({ json: { ...(await reply.json()), stale: true } });
  });

const warnings = (page: Page) => page.getByRole("alert").filter({ hasText: "Stale result" });

test("a click, a link and the SQL of a stale answer keep its warning, until it is asked again", async () => {
  const page = await open("/logs?q=service:pay", cutOff);
  await expectTotal(page, "5 logs");
  const sql = (await page.getByRole("link", { name: "Open in SQL" }).getAttribute("href"))!;
  const inSql = await open(sql);
  await inSql.getByText("5 rows").waitFor();
  expect(await warnings(inSql).count()).toBe(1);

  const linked = await open(await copyLink(page));
  await expectTotal(linked, "5 logs");
  expect(await warnings(linked).count()).toBe(1);
  await linked.getByRole("button", { name: "Ask again" }).click();
  await warnings(linked).waitFor({ state: "detached" });

  const clicked = page.waitForResponse((it) => it.url().endsWith("/histogram"));
  await page.locator(".overview").getByRole("button", { name: /error/i }).click();
  await clicked;
  expect(await warnings(page).count()).toBe(1);
});

test.each([
  ["/logs", { q: "service:pay" }],
  ["/logs", { q: "service:pay", as: "patterns" }],
  ["/logs", { q: "service:pay | stats count() by level" }],
  ["/services", { of: "logs" }],
])("the file of a stale answer is named so, and the page says it once: %s %j", async (path, params) => {
  const page = await open(address(path, params), cutOff);
  expect((await saved(page)).name).toBe("stratum-stale.csv");
  expect(await warnings(page).count()).toBe(1);
});

test("a tail soon says that its node does not answer", async () => {
  const page = await open("/logs?q=service:pay", (it) => it.clock.install());
  await expectTotal(page, "5 logs");
  await page.route("**/search/tail", () => {});
  await Promise.all([page.waitForRequest("**/search/tail"), press(page, "Live")]);
  await page.clock.fastForward(10_000);
  expect(await page.locator(".status-bar").innerText()).toContain("has not answered");
});
