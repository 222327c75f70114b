// A time that a person typed, dragged or copied never moves, and a figure leads to the rows that it counted.

import type { Page } from "playwright-core";
import { expect, test } from "vitest";
import { address, cells, copyLink, expectTotal, results, search, setUp } from "./browser";
import { settledTotal, totalAfter } from "./clicking";
import { logs } from "./otlp";

const { cluster, open } = setUp();
const MINUTE_MS = 60_000;
const START_MS = Math.floor(Date.now() / 600_000) * 600_000 - 30 * MINUTE_MS;
const at = (minute: number) => new Date(START_MS + minute * MINUTE_MS).toISOString();

let sent = 0;
/** A line at each of these times. */
const send = (service: string, ...times: number[]) =>
  cluster.send(
    "/v1/logs",
    logs(
      { "service.name": service },
      times.map((ms) => ({ ms, body: `line ${sent++}` })),
    ),
  );
const inMinutes = (...minutes: number[]) => minutes.map((minute) => START_MS + minute * MINUTE_MS);
const paramsOf = (url: string) => Object.fromEntries(new URL(url).searchParams);

const openLink = (link: string) => open(link.slice(cluster.pageUrl.length));

async function drag(page: Page, fromShare: number, toShare: number) {
  const { x, y, width } = (await page.locator(".overview .u-over").boundingBox())!;
  await page.mouse.move(x + width * fromShare, y + 20);
  await page.mouse.down();
  await page.mouse.move(x + width * toShare, y + 20, { steps: 3 });
  await page.mouse.up();
}

test("a typed day has nothing from beyond its ends, nor has a drag over its bars", async () => {
  await send("typed", ...inMinutes(-1440, -1430, 0.5, 2, 8));
  const page = await open(address("/logs", { q: "service:typed", from: at(-1439), to: at(1) }));
  await expectTotal(page, "2 logs");
  expect(await totalAfter(page, () => drag(page, 0.9, 1.01))).toBe(1);
  expect(Date.parse(paramsOf(page.url()).to!)).toBe(Date.parse(at(1)));
  await expectTotal(await open(address("/logs", { q: "service:typed", from: at(-1439) })), "4 logs");
});

test("the last hour is widened to round times, which are shown", async () => {
  const page = await open("/logs");
  expect(await page.getByTestId("bounds").innerText()).toMatch(/\d \d\d:\d\d – (.* )?\d\d:\d\d$/);
});

test.each(["/logs?q=service:copied", "/logs?q=service:copied&live=1", "/services?of=logs"])(
  "a link from %s has the same rows later, and ends in the past",
  async (path) => {
    await send("copied", Date.now() - MINUTE_MS);
    const page = await open(`${path}&from=now-24h`);
    const total = (page: Page) => page.locator(".overview b").first().filter({ hasText: /\d/ }).innerText();
    const counted = await total(page);
    const link = await copyLink(page);
    expect(Date.parse(paramsOf(link).to!)).toBeLessThanOrEqual(Date.now());
    await send("copied", Date.now(), Date.now() - MINUTE_MS);
    expect(await total(await openLink(link))).toBe(counted);
  },
);

test("a link from a live tail has the rows that have arrived", async () => {
  await send("tailed", Date.now());
  const page = await open("/logs?q=service:tailed&live=1");
  await expectTotal(page, "1 log");
  await send("tailed", Date.now());
  await expectTotal(page, "2 logs");
  const link = await copyLink(page);
  await send("tailed", Date.now());
  await expectTotal(await openLink(link), "2 logs");
});

test("a click on a figure finds what it counted, until the search is asked again", async () => {
  await send("clicked", ...inMinutes(1, 2));
  const clicks: ((page: Page) => Promise<unknown>)[] = [
    (page) => page.getByTitle("Only service:clicked").click(),
    (page) => page.getByTitle("Show only level:info").click(),
    (page) => page.getByTitle("Show these rows").click(),
    (page) => drag(page, 0.1, 0.99),
  ];
  for (const click of clicks) {
    const page = await open("/logs?q=service:clicked&as=patterns&from=now-1h");
    await page.locator(".pattern").waitFor();
    const total = await settledTotal(page);
    await send("clicked", ...inMinutes(3));
    expect(await totalAfter(page, () => click(page))).toBe(total);
    expect(await totalAfter(page, () => page.keyboard.press("r"))).toBe(total + 1);
    expect(paramsOf(page.url()).from === "now-1h").toBe(click !== clicks.at(-1));
  }
});

test("zooming in on a spike, a click on a bar and the search as SQL keep the snapshot", async () => {
  await send("zoomed", ...inMinutes(0, 10.2, 10.3));
  const range = { q: "service:zoomed", from: at(0), to: at(20) };
  const [spike, bar, sql] = [
    await open(address("/logs", { ...range, spike: `${at(10)}_${at(11)}` })),
    await open(address("/logs", range)),
    await open(address("/logs", { ...range, q: "service:zoomed | stats count()" })),
  ];
  await Promise.all([spike, bar, sql].map(settledTotal));
  await send("zoomed", ...inMinutes(10.25));
  expect(await totalAfter(spike, () => spike.getByRole("button", { name: "Zoom in" }).click())).toBe(2);
  expect(await totalAfter(bar, () => drag(bar, 10.25 / 20, 10.25 / 20))).toBe(2);
  await sql.getByRole("link", { name: "Open in SQL" }).click();
  await sql.getByRole("button", { name: "Run" }).waitFor();
  await expect.poll(() => cells(sql)).toEqual([["3"]]);
});

test("a link whose snapshot has expired shows its times as they are now, and says so", async () => {
  await send("expired", ...inMinutes(1, 7));
  const params = { q: "service:expired", from: at(0), to: at(6), snapshot: "1" };
  const page = await open(address("/logs", params), (page) =>
    page.route("**/search", (route) =>
      route.request().postDataJSON().snapshot === 1 ? route.fulfill({ status: 410, json: {} }) : route.continue(),
    ),
  );
  await expectTotal(page, "1 log");
  await page.getByRole("note").getByText("snapshot has expired").waitFor();
});

test("Live follows a search that was sorted", async () => {
  await send("sorted", Date.now());
  const page = await open("/logs");
  await search(page, "service:sorted");
  await page.getByRole("button", { name: "Oldest" }).click();
  await page.getByRole("button", { name: "Live", exact: true }).click();
  await page.getByText("0 arrived").waitFor();
  await send("sorted", Date.now());
  await expect.poll(() => results(page).count()).toBe(2);
});

test("Live counts a row that a fast clock has stamped ahead", async () => {
  await send("ahead", Date.now() - 7 * MINUTE_MS);
  const page = await open("/logs?q=service:ahead&live=1&from=now-15m");
  await page.getByText("0 arrived").waitFor();
  await send("ahead", Date.now() + 10 * MINUTE_MS);
  await expect.poll(() => results(page).count()).toBe(2);
  await expectTotal(page, "2 logs");
});
