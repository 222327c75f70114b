// A purge says where its value still is.

import type { Page } from "playwright-core";
import { expect, test } from "vitest";
import { press, setUp } from "./browser";
import { logs, spanId, spans, traceId } from "./otlp";

const { cluster, open } = setUp();

const send = (body: string, attributes = {}) =>
  cluster.send("/v1/logs", logs({ "service.name": "pay" }, [{ ms: Date.now() - 1000, body, attributes }]));

async function dryRun(page: Page, query: string) {
  await page.getByLabel("What to purge").fill(query);
  await press(page, "Dry run");
}
const afterwards = (page: Page) => page.getByRole("region", { name: "After the purge" }).first();

test("a number that the search misses is reported, and can be purged wherever it is", async () => {
  const card = "4111111111111111";
  await Promise.all([
    send(`declined ${card}`),
    send(`GET /pay?pan%3D${card}`),
    send("named", { [`card_${card}x`]: "1" }),
  ]);
  const span = { traceId: traceId(1), spanId: spanId(1), ms: Date.now() - 1000, lastsMs: 1, name: "charge" };
  await cluster.send(
    "/v1/traces",
    spans({ "service.name": "pay" }, [{ ...span, events: [{ name: `tried ${card}` }] }]),
  );
  // The dialog would be taller than this screen.
  const page = await open("/storage?tab=purges", (it) => it.setViewportSize({ width: 375, height: 480 }));
  await dryRun(page, card);
  await press(page, "Purge 1 log");
  await afterwards(page).getByText("have been swept").waitFor();
  await page.getByText("An older link or open page does").waitFor();

  await dryRun(page, card);
  await page.getByRole("alert").getByText("also in 2 logs and 1 span").waitFor();
  await page.getByLabel("Take the text anywhere").click();
  await page.getByRole("dialog", { name: "Purge 2 logs" }).waitFor();
  expect(await page.getByRole("dialog").evaluate((it) => it.getBoundingClientRect().bottom)).toBeLessThan(480);
  await press(page, "Purge 2 logs and 1 span");
  await expect.poll(() => page.getByText("have been swept").count()).toBe(2);
  await dryRun(page, card);
  await page.getByRole("dialog", { name: "Nothing matches" }).waitFor();
});

test("documents are swept again once the records are removed, in any view, and what is left is listed", async () => {
  const secret = "cus_9f8e7d6c";
  await send(`refund for ${secret}`);
  await cluster.save("dashboards/Refunds", { panels: [{ query: secret }] });
  const page = await open("/storage?tab=purges");
  await dryRun(page, secret);
  await page.getByRole("list", { name: "Still quoted" }).getByText("the dashboard “Refunds”").waitFor();

  // These come after the first sweep, and before the page learns that the records are removed.
  await page.route("**/api/v1/purges", async (route) => {
    if (route.request().method() === "GET") return route.continue();
    const response = await route.fetch();
    for (const query of [secret, "refund"]) await cluster.save("searches/Later", { query });
    await route.fulfill({ response });
  });
  const swept = page.waitForResponse("**/purges/sweep");
  await press(page, "Purge 1 log");
  await page.getByRole("link", { name: "Logs", exact: true }).click();
  await swept;
  await page.goBack();
  await afterwards(page).getByText("erased 1 old revision or alert").waitFor();
  await afterwards(page).getByText("the dashboard “Refunds”").waitFor();

  await cluster.save("dashboards/Refunds", { panels: [] });
  await press(page, "Sweep again");
  await afterwards(page).getByText("None quotes a value").waitFor();
});

test("a vague expression can be allowed, and a purge that is on its way cannot be cancelled", async () => {
  await send("signed in", { "user.id": "4711" });
  const page = await open("/storage?tab=purges");
  await dryRun(page, String.raw`user.id:/^\d+$/`);
  await press(page, "Allow it, and make the dry run");
  await page.getByRole("note").getByText("Regular expressions are not applied").waitFor();
  let answer = () => {};
  const held = new Promise<void>((resolve) => (answer = resolve));
  await page.route("**/api/v1/purges", (route) => held.then(() => route.continue()));
  await press(page, "Purge 1 log");
  await page.getByRole("button", { name: "Cancel", disabled: true }).waitFor();
  await page.keyboard.press("Escape");
  expect(await page.getByRole("dialog").isVisible()).toBe(true);
  answer();
  await afterwards(page).getByText("have been swept").waitFor();
});
