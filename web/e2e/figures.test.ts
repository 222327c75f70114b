// Figures are drawn and shown as the server states them, and for the range that is named beside them.

import type { Page } from "playwright-core";
import { expect, test } from "vitest";
import { address, cells, csv, expectTotal, results, search, setUp } from "./browser";
import { logs, spanId, spans, traceId, type Line } from "./otlp";

const { cluster, open } = setUp();
const [MINUTE_MS, WEEK_MS] = [60_000, 7 * 86_400_000];
const START_MS = Math.floor(Date.now() / 600_000) * 600_000 - 60 * MINUTE_MS;
const at = (minute: number) => new Date(START_MS + minute * MINUTE_MS).toISOString();
const RANGE = { from: at(0), to: at(40) };

const explore = (q: string, more = {}) => open(address("/logs", { q, ...RANGE, ...more }));
const sendLines = (service: string, lines: Line[]) =>
  cluster.send("/v1/logs", logs({ "service.name": service }, lines));
const inMinutes = (minutes: number[], shiftMs = 0) =>
  minutes.map((minute) => ({ ms: START_MS + minute * MINUTE_MS + shiftMs, body: "order placed" }));

/** The values in the tip of a measure's chart at this minute of the range. */
async function expectTip(page: Page, measure: string, minute: number, values: string[]) {
  const tip = async () => {
    // Each new answer replaces the plot.
    const box = await page.getByRole("region", { name: measure, exact: true }).locator(".u-over").boundingBox();
    if (!box) return [];
    await page.mouse.move(box.x + (box.width * minute) / 39, box.y + box.height / 2 + Math.random(), { steps: 2 });
    return page.locator(".result-chart .tip b").allInnerTexts();
  };
  await expect.poll(tip).toEqual(values);
}

test("between bursts a count is 0, whatever its name, and another measure is absent", async () => {
  await sendLines(
    "bursts",
    inMinutes([10, 20, 30]).map((line) => ({ ...line, attributes: { n: "7" } })),
  );
  const page = await explore("service:bursts | stats count() as errors, max(n) by time(1m)");
  for (const minute of [20, 2, 15, 38]) {
    await expectTip(page, "errors", minute, [minute === 20 ? "1" : "0"]);
    await expectTip(page, "max(n)", minute, [minute === 20 ? "7" : "–"]);
  }
});

test("last week has what is missing now", async () => {
  await sendLines("weekly", [...inMinutes([10]), ...inMinutes([10, 20, 20], -WEEK_MS)]);
  await sendLines("weekly-mailer", inMinutes([10], -WEEK_MS));
  const chart = await explore("service:weekly | stats count() by time(1m)", { week: "1" });
  await chart.getByText("count a week earlier").waitFor();
  await expectTip(chart, "count", 20, ["2", "0"]);
  const table = await explore("service:weekly* | stats count() by service", { week: "1", grid: "1" });
  await expect
    .poll(() => cells(table))
    .toEqual([
      ["weekly", "1", "3"],
      ["weekly-mailer", "0", "1"],
    ]);
});

test("a pasted line that is new this week has its chart", async () => {
  const body = "init() took too long today";
  await sendLines("new", [{ ms: START_MS, body }]);
  const page = await explore(`${body} | stats count() by service`, { week: "1" });
  await page.getByText("Nothing matched a week earlier").waitFor();
  expect(await page.locator(".bars b").allInnerTexts()).toEqual(["1"]);
});

test("a number keeps its digits and its unit, and NULL is not 0", async () => {
  const id = "1798765432123456798";
  const line = (kind: string, more = {}) => ({ ms: START_MS, body: "served", attributes: { kind, ...more } });
  await sendLines("numbers", [line("a", { duration: "250", id }), line("b", { duration: "0.0004" }), line("c")]);
  const bars = await explore("service:numbers | stats min(duration) by kind");
  await expect.poll(() => bars.locator(".bars b").allInnerTexts()).toEqual(["250", "0.0004", "–"]);
  expect(await csv(await explore("service:numbers | stats max(id)"))).toEqual(["max(id)", id]);
  const sql = "SELECT CAST('12345678901234567.89' AS DECIMAL(38, 2)) AS n";
  expect(await csv(await open(address("/sql", { sql })))).toEqual(["n", "12345678901234567.89"]);
});

test("an instant is shown in the reader's zone, and a clock's reading as it is", async () => {
  const sql = "SELECT t, t AT TIME ZONE 'Asia/Tokyo' FROM (SELECT TIMESTAMPTZ '2027-01-01 08:00:00Z' AS t)";
  const page = await open(address("/sql", { sql }));
  await expect.poll(() => cells(page)).toEqual([["2027-01-01 13:30:00.000", "2027-01-01 17:00:00.000"]]);
});

const call = (number: number, ms: number, failed: boolean) => ({
  ...{ traceId: traceId(number), spanId: spanId(0), name: "charge" },
  ...{ ms, lastsMs: 1, failed },
});

test("Services counts nothing after an end that was typed, nor do its links", async () => {
  const calls = [0, 5].map((minute) => call(minute, START_MS + minute * MINUTE_MS, minute > 0));
  await cluster.send("/v1/traces", spans({ "service.name": "pay" }, calls));
  const page = await open(address("/services", { from: at(-1440), to: at(1), find: "pay" }));
  expect((await csv(page))[1]).toMatch(/^pay,1,0,/);
  await page.locator("tbody td a").first().click();
  await expectTotal(page, "1 span");
});

test.each([1000, 5000, 10_000])("a p95 leads to the spans that timed out after %i ms", async (timeoutMs) => {
  const service = `waits-${timeoutMs}-ms`;
  const calls = Array.from({ length: 100 }, (_, number) => ({
    ...call(timeoutMs + number, START_MS + number, false),
    lastsMs: number < 30 ? timeoutMs + 1 : 20,
  }));
  await cluster.send("/v1/traces", spans({ "service.name": service }, calls));
  const page = await open(address("/services", { ...RANGE, find: service }));
  await page.getByTitle("Show the spans that are this slow").filter({ hasText: /\d/ }).click();
  await expectTotal(page, "30 spans");
});

test("a sparkline does not fall where time has not yet come", async () => {
  const nowMs = Date.now();
  const calls = Array.from({ length: 900 }, (_, number) => call(100 + number, nowMs - number * 2000, true));
  await cluster.send("/v1/traces", spans({ "service.name": "steady" }, calls));
  const range = { from: new Date(nowMs - 20 * MINUTE_MS).toISOString(), to: new Date(nowMs + 3_600_000).toISOString() };
  // However long the page takes to open, it is told that the last call has just been made.
  const page = await open(address("/services", { ...range, find: "steady" }), (page) =>
    page.route("**/histogram", async (route) => {
      const json = await (await route.fetch()).json();
      expect(Math.abs(Date.parse(json.stats.now) - nowMs)).toBeLessThan(10 * MINUTE_MS);
      await route.fulfill({ json: { ...json, stats: { ...json.stats, now: new Date(nowMs).toISOString() } } });
    }),
  );
  const points = await page.getByTitle("Show these errors").locator("polyline").getAttribute("points");
  expect(1 - Number(points!.split(",").at(-1))).toBeGreaterThan(0.8);
});

test("Live keeps a start that was typed", async () => {
  const ms = Date.now() - 5000;
  await sendLines("released", [{ ms, body: "first" }]);
  const params = { q: "service:released", from: new Date(ms).toISOString(), live: "1" };
  const page = await open(address("/logs", params), (page) => page.clock.install());
  await expectTotal(page, "1 log");
  await page.clock.setSystemTime(Date.now() + 3_600_000);
  await sendLines("released", [{ ms: Date.now(), body: "second" }]);
  await results(page).getByText("second").waitFor();
  await expectTotal(page, "2 logs");
});

test("Live waits for a pasted line that was last seen hours ago", async () => {
  const body = "stop() took too long today";
  await sendLines("rare", [{ ms: Date.now() - 180 * MINUTE_MS, body }]);
  const page = await open(address("/logs", { q: body, from: "now-6h", live: "1" }));
  await expectTotal(page, "1 log");
  await sendLines("rare", [{ ms: Date.now() - 120 * MINUTE_MS, body }]);
  await expectTotal(page, "2 logs");
});

test("a range that is applied unchanged stays, in the hour that a clock repeats", async () => {
  const range = { from: "2026-11-01T06:30:00Z", to: "2026-11-01T06:40:00Z" };
  const page = await open(address("/logs", range), undefined, "America/New_York");
  await page.getByTitle("Time range").click();
  const to = page.getByLabel("To", { exact: true });
  await to.fill((await to.inputValue()).replace(":40", ":50"));
  await page.getByRole("button", { name: "Apply" }).click();
  expect(Object.fromEntries(new URL(page.url()).searchParams)).toEqual({ ...range, to: "2026-11-01T06:50:00Z" });
});

test("Live says that its node hangs, and asks again", async () => {
  let hangs = true;
  const page = await open("/logs?q=service:hung&live=1", async (page) => {
    await page.clock.install();
    await page.route("**/search/tail", (route) => (hangs ? undefined : route.continue()));
  });
  const footer = async () => (await page.clock.fastForward(5000), page.locator(".status-bar").innerText());
  await page.getByText("0 arrived").waitFor();
  await expect.poll(footer).toMatch(/reconnecting.*did not answer/);
  await sendLines("hung", [{ ms: Date.now(), body: "the ledger is down" }]);
  hangs = false;
  await page.clock.fastForward(MINUTE_MS);
  await results(page).getByText("the ledger is down").waitFor();
});

test("a new step, or the same range again, is answered with what has been stored since", async () => {
  const store = (count: number) =>
    sendLines(
      "late",
      Array.from({ length: count }, (_, line) => ({ ms: Date.now() - MINUTE_MS, body: `${line} of ${count}` })),
    );
  await sendLines("early", inMinutes([0]));
  const page = await open(address("/logs", { q: "service:late", grid: "1" }));
  await page.getByText("No logs match").waitFor();
  await store(2);
  await search(page, "service:late | stats count() by service");
  await expect.poll(() => cells(page)).toEqual([["late", "2"]]);
  await store(3);
  await search(page, "service:late | stats count() as lines by service");
  await expect.poll(() => cells(page)).toEqual([["late", "5"]]);
  await store(4);
  await page.getByTitle("Time range").click();
  await page.getByRole("dialog").getByRole("button", { pressed: true }).click();
  await expect.poll(() => cells(page)).toEqual([["late", "9"]]);
});

test("a server span with its client's id is opened by a click, and from its row", async () => {
  const call = { ms: START_MS, lastsMs: 9, traceId: traceId(900), spanId: spanId(900) };
  await cluster.send("/v1/traces", spans({ "service.name": "caller" }, [{ ...call, name: "call", kind: 3 }]));
  await cluster.send("/v1/traces", spans({ "service.name": "callee" }, [{ ...call, name: "serve", kind: 2 }]));
  const page = await open(address("/spans", { q: "service:callee", ...RANGE }));
  const expectPanel = (title: string) =>
    expect.poll(() => page.locator("[aria-label=Span] h2").allInnerTexts()).toEqual([title]);
  await results(page).click();
  await page.locator(`.side-panel a[href^="/trace/"]`).first().click();
  await expectPanel("callee serve");
  for (const title of ["caller call", "callee serve"]) {
    await page.locator(".list-row.span", { hasText: title }).click();
    await expectPanel(title);
  }
});

test("a chart measures the attributes of logs that are named like columns", async () => {
  await sendLines("timed", [{ ms: START_MS, body: "done", attributes: { duration_ns: "7", time: "9" } }]);
  const page = await explore("service:timed | stats sum(n) by service", { grid: "1" });
  for (const [name, sum] of Object.entries({ duration_ns: "7", "attributes.time": "9" })) {
    await page.getByLabel("Of", { exact: true }).selectOption(name);
    await expect.poll(() => cells(page)).toEqual([["timed", sum]]);
  }
});
