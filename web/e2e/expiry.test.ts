// A page and a link outlive their snapshot. What they then read ends where the search did, and they say so.

import type { Page } from "playwright-core";
import { expect, test } from "vitest";
import { address, copyLink, csv, expectTotal, setUp } from "./browser";
import { settledTotal, totalAfter } from "./clicking";
import { logs } from "./otlp";

const { cluster, open } = setUp();

let sent = 0;
function send(service: string, count: number, ms: number) {
  const lines = Array.from({ length: count }, () => ({ ms, body: `line ${sent++}`, attributes: { zone: "east" } }));
  return cluster.send("/v1/logs", logs({ "service.name": service }, lines));
}

/** Opens a range whose end is rounded up to the next hour, and gives its snapshot. */
async function openRounded(service: string) {
  let answer: Promise<{ snapshot: number }>;
  const page = await open(address("/logs", { q: `service:${service}`, from: "now-7d" }), async (page) => {
    const request = page.waitForRequest("**/search/histogram");
    answer = request.then((it) => it.postDataJSON());
  });
  await settledTotal(page);
  return { page, snapshot: (await answer!).snapshot };
}

const expire = (page: Page, snapshot: number) =>
  page.route(/\/api\/v1\/search/, (route) =>
    route.request().postDataJSON().snapshot === snapshot
      ? route.fulfill({ status: 410, json: { error: "the snapshot has expired" } })
      : route.continue(),
  );

test("a link that is copied after a click gains nothing that was written after the search", async () => {
  await send("held", 3, Date.now() - 60_000);
  const { page, snapshot } = await openRounded("held");
  await send("held", 2, Date.now());
  expect(await totalAfter(page, () => page.getByTitle("Show only level:info").click())).toBe(3);
  for (const link of [await copyLink(page), page.url()]) {
    const later = await open(link, (it) => expire(it, snapshot));
    await later.getByRole("note").getByText("snapshot has expired").waitFor();
    await expectTotal(later, "3 logs");
  }
});

test("a page that is left open exports, counts and leads to its own rows", async () => {
  await send("left", 12_000, Date.now() - 60_000);
  const { page, snapshot } = await openRounded("left");
  await page.getByText("Fields of the newest").waitFor();
  await send("left", 7, Date.now());
  await expire(page, snapshot);

  expect((await csv(page)).length - 1).toBe(12_000);
  await page.getByRole("status").getByText("snapshot had expired").waitFor();
  const zone = page.getByRole("region", { name: "zone" });
  await zone.getByRole("button", { name: "zone", exact: true }).click();
  await zone.getByTitle("12,000").waitFor();
  await zone.getByText("late records").waitFor();
  expect(await totalAfter(page, () => page.getByTitle("Show only level:info").click())).toBe(12_000);
});
