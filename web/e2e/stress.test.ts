// Data that is large, late or hostile, and a server that is unwell.

import type { Page } from "playwright-core";
import { expect, test } from "vitest";
import { expectTotal, results, search, setUp } from "./browser";
import { logs, spanId, spans, traceId, type Line } from "./otlp";

const { cluster, open } = setUp();
const START_MS = Date.now() - 600_000;
const DRAWN_ROWS_MAX = 100;

const sendLines = (service: string, lines: Line[]) =>
  cluster.send("/v1/logs", logs({ "service.name": service }, lines));
const numbers = (from: number, count: number) => Array.from({ length: count }, (_, index) => from + index);
const bodies = (page: Page) => results(page).locator(".grow").allInnerTexts();
const scrollToEnd = (page: Page, table: string) =>
  page.getByRole("table", { name: table }).evaluate((list) => list.scrollTo(0, list.scrollHeight));

test("100,000 rows scroll by, from one snapshot, with only a screenful drawn", async () => {
  for (const batch of numbers(0, 5)) {
    await sendLines(
      "bulk",
      numbers(batch * 20_000, 20_000).map((number) => ({ ms: START_MS + number, body: `line ${number}` })),
    );
  }
  const page = await open("/logs?q=service:bulk&from=now-24h");
  await expectTotal(page, "100,000 logs");
  await sendLines("bulk", [{ ms: START_MS - 1, body: "stored after the search" }]);
  await expect
    .poll(async () => (await scrollToEnd(page, "Results"), (await bodies(page)).at(-1)), { timeout: 480_000 })
    .toBe("line 0");
  expect(await page.getByTestId("loaded").innerText()).toBe("100,000 rows loaded");
  expect(await results(page).count()).toBeLessThan(DRAWN_ROWS_MAX);

  // A link finds its row without loading all that is above it.
  await results(page).last().click();
  await page.reload();
  expect(await page.getByRole("complementary", { name: "Record" }).locator(".body").innerText()).toBe("line 0");
});

test("the histogram counts the rows that are shown, whatever is stored in between", async () => {
  await sendLines("raced", [{ ms: START_MS, body: "first" }]);
  const page = await open("/logs?q=service:raced&from=now-24h", (page) =>
    page.route("**/search/histogram", async (route) => {
      await sendLines("raced", [{ ms: START_MS + 1, body: "second" }]);
      await route.continue();
    }),
  );
  await expectTotal(page, "1 log");
  expect(await bodies(page)).toEqual(["first"]);
  await page.keyboard.press("r");
  await expectTotal(page, "2 logs");
  expect(await bodies(page)).toEqual(["second", "first"]);
});

test("a trace of 30,000 spans opens, and one key finds its only failure", async () => {
  const all = numbers(0, 30_000).map((number) => ({
    traceId: traceId(0),
    spanId: spanId(number),
    parentSpanId: number === 0 ? undefined : spanId(number % 100 === 0 ? 0 : number - (number % 100)),
    ms: START_MS + number,
    lastsMs: number === 0 ? 30_000 : number % 100 === 0 ? 100 : 1,
    name: `step ${number}`,
    failed: number === 23_456,
  }));
  await cluster.send("/v1/traces", spans({ "service.name": "batch" }, all));
  const page = await open(`/trace/${traceId(0)}`);
  await page.getByText("30,000 spans").waitFor();
  await scrollToEnd(page, "Spans");
  await page.getByText("step 29999").waitFor();
  expect(await page.locator(".span").count()).toBeLessThan(DRAWN_ROWS_MAX);

  await page.keyboard.press("e");
  expect(await page.locator(".span[aria-selected=true] .label").innerText()).toBe("batch step 23456");
  await page.getByRole("button", { name: "Errors" }).click();
  await expect
    .poll(() => page.locator(".span .label").allInnerTexts())
    .toEqual(["batch step 0", "batch step 23400", "batch step 23456"]);
});

test("a live tail shows each record once, late ones too, though an answer is lost", async () => {
  await sendLines("tailed", [
    { ms: Date.now(), body: "before" },
    { ms: Date.now() + 3_600_000, body: "from a fast clock" },
  ]);
  let lost = 0;
  const page = await open("/logs?q=service:tailed&live=1", (page) =>
    page.route("**/search/tail", async (route) => {
      const response = await route.fetch({ timeout: 0 }).catch(() => undefined);
      if (!response) return;
      await ((await response.text()).includes("twin") && lost++ === 0 ? route.abort() : route.fulfill({ response }));
    }),
  );
  await expect.poll(() => bodies(page)).toEqual(["from a fast clock", "before"]);
  const twin = { ms: Date.now(), body: "twin" };
  await sendLines("tailed", [twin, twin]);
  await expect.poll(() => bodies(page)).toEqual(["twin", "twin", "from a fast clock", "before"]);
  await sendLines("tailed", [{ ms: Date.now() - 5 * 86_400_000, body: "five days late" }]);
  await expect.poll(() => bodies(page)).toEqual(["five days late", "twin", "twin", "from a fast clock", "before"]);
  expect(lost).toBe(2);
  await page.unrouteAll({ behavior: "ignoreErrors" });
});

test("markup in a record is only ever text", async () => {
  const markup = `<img src=x onerror="document.title='run'"> \\ "quoted"`;
  await sendLines(markup, [{ ms: Date.now() - 1000, body: markup, attributes: { [markup]: markup } }]);
  const page = await open("/logs?q=onerror");
  await results(page).click();
  const record = page.getByRole("complementary", { name: "Record" });
  expect(await record.locator(".body").innerText()).toBe(markup);
  expect(await page.locator("main img").count()).toBe(0);

  // It survives the trip into a search, as a name and as a value.
  await Promise.all([
    page.waitForResponse("**/search/histogram"),
    record.getByRole("button", { name: `Only this ${markup}` }).click(),
  ]);
  await expectTotal(page, "1 log");
  expect(await bodies(page)).toEqual([markup]);

  // Even a bug could not turn it into markup.
  await expect(page.evaluate(() => void (document.body.innerHTML = "<b>"))).rejects.toThrow("TrustedHTML");
});

test("a search that is replaced is cancelled", async () => {
  const page = await open("/logs", (page) =>
    page.route("**/search", (route) =>
      route.request().postDataJSON().query === "slow" ? undefined : route.continue(),
    ),
  );
  const [slow] = await Promise.all([
    page.waitForRequest((request) => Boolean(request.postData()?.includes("slow"))),
    search(page, "slow"),
  ]);
  await search(page, "service:nobody");
  await expect.poll(() => slow.failure()?.errorText).toBe("net::ERR_ABORTED");
});

test("an outage offers a partial answer, which like a stale one says so", async () => {
  const page = await open("/logs", (page) =>
    page.route("**/search", async (route) => {
      if (!route.request().postDataJSON().allow_partial)
        return route.fulfill({ status: 503, json: { error: "the bucket is down", retryable: true } });
      await route.fulfill({ json: { ...(await (await route.fetch()).json()), partial: true, stale: true } });
    }),
  );
  await page.getByText("the bucket is down").waitFor();
  await page.getByRole("button", { name: "Accept a partial answer" }).click();
  await page.getByRole("alert").getByText("Partial result.").waitFor();
  await page.getByRole("alert").getByText("Stale result.").waitFor();
});
