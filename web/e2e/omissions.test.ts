// Whatever is cut, filtered or left out says so, and a failure names its cause.

import { beforeAll, expect, test } from "vitest";
import { address, cells, csv, expectTotal, press, results, saved, search, setUp } from "./browser";
import { logs, spanId, spans, traceId } from "./otlp";

const { cluster, open } = setUp();
const ms = Date.now() - 60_000;

beforeAll(async () => {
  for (const [service, count] of Object.entries({ pay: 1200, cart: 4 })) {
    const lines = Array.from({ length: count }, (_, index) => ({
      ms: ms + index,
      body: `line ${index}`,
      attributes: { took: index < 3 ? "n/a" : "5", delta: { intValue: "-5" }, map: '{"":"x","a":"y"}' },
    }));
    await cluster.send("/v1/logs", logs({ "service.name": service }, lines));
  }
  await cluster.send(
    "/v1/traces",
    spans({}, [{ ms, name: "a", lastsMs: 200, traceId: traceId(0), spanId: spanId(0) }]),
  );
});

test("a panel says what it leaves out", async () => {
  const notes = {
    "| stats avg(took)": "leaves out 6 values",
    "| fields body": "The first 1,000 rows",
    "| limit 50": "The first 30 rows",
  };
  await cluster.save("dashboards/Cut", { panels: Object.keys(notes).map((query) => ({ query })) });
  const page = await open("/dashboards?name=Cut");
  for (const [name, note] of Object.entries(notes)) await page.getByRole("region", { name }).getByText(note).waitFor();
});

test("a dashboard's range and variables are told before a search is added, and a panel shows its filters", async () => {
  const variables = [{ field: "service", default: "cart" }];
  await cluster.save("dashboards/Narrow", { from: "now-15m", variables, panels: [] });
  const page = await open(address("/logs", { q: "| stats count()", filters: '["level:info"]' }));
  await press(page, "Save or open");
  await page.getByLabel("Dashboard", { exact: true }).fill("Narrow");
  expect(await page.getByRole("dialog").getByRole("note").innerText()).toMatch(/Last 15 minutes.*service:cart/s);
  await press(page, "Add to dashboard");
  expect(await page.locator(".panel").getByRole("note").innerText()).toMatch(/level:info.*service:cart/s);
});

test("a chart names the measures that it cannot draw", async () => {
  const page = await open(address("/logs", { q: "| stats count(), min(time), max(time) by service" }));
  await page.getByRole("note").getByText("min(time), max(time)").waitFor();
});

test("a click on a header does not sort the next statement or search", async () => {
  const sql = await open(address("/sql", { sql: "SELECT service FROM logs GROUP BY 1" }));
  await sql.getByRole("columnheader", { name: "service" }).click();
  for (const key of ["ControlOrMeta+a", "Backspace"]) await sql.getByLabel("SQL").press(key);
  await sql.getByLabel("SQL").fill("SELECT service, count(*) AS n FROM logs GROUP BY 1 ORDER BY n DESC");
  await press(sql, "Run");
  const explore = await open(address("/logs", { q: "| stats max(took) by service", grid: "1" }));
  await explore.getByRole("columnheader", { name: "service" }).click();
  await search(explore, "| stats count() by service | sort -count");
  for (const page of [sql, explore])
    await expect.poll(async () => (await cells(page)).flat()).toEqual(["pay", "1200", "cart", "4"]);
});

test("in the SQL editor Enter begins a line, and only Tab completes", async () => {
  const page = await open("/sql", (it) => it.clock.install());
  const typeUntilOffered = async (text: string) => {
    await page.getByLabel("SQL").pressSequentially(text);
    await page.locator(".cm-tooltip-autocomplete:not(.cm-tooltip-autocomplete-disabled)").waitFor();
    // The editor ignores keys for a moment after it offers something.
    await page.clock.fastForward(1000);
  };
  await typeUntilOffered("SELECT 1 AS n");
  await page.keyboard.press("Enter");
  await typeUntilOffered("FROM log");
  await page.keyboard.press("Tab");
  expect(await page.locator(".cm-line").allInnerTexts()).toEqual([
    "SELECT 1 AS n",
    expect.stringMatching(/^\s*FROM logs$/),
  ]);
});

test("a negative number is exported as a number", async () => {
  const page = await open(address("/logs", { q: "service:cart | fields delta | limit 1" }));
  await expect.poll(() => cells(page)).toEqual([["-5"]]);
  expect(await csv(page)).toEqual(["delta", "-5"]);
});

test("a negative bar lies left of zero, and a bucket of durations has its unit", async () => {
  const page = await open(address("/sql", { sql: "SELECT * FROM (VALUES ('a', -5), ('b', 5))", as: "chart" }));
  const [less, more] = await Promise.all([0, 1].map((at) => page.locator(".bars i").nth(at).boundingBox()));
  expect(less!.x + less!.width).toBeCloseTo(more!.x, 0);
  const buckets = await open(address("/spans", { q: "| stats count() by bucket(duration)" }));
  await buckets.locator(".bars").getByText("200 ms").waitFor();
});

test("on a phone, the names of groups and of rules have room", async () => {
  const q = "| stats count(), sum(took), avg(delta), max(took) by service";
  await cluster.save("alerts/Declined payments", { query: q, window: "1h", every: "1h", above: 1e9, no_data: true });
  for (const [path, name] of [
    [address("/logs", { q }), "cart"],
    ["/alerts", "Declined payments"],
  ] as const) {
    const page = await open(path, (it) => it.setViewportSize({ width: 375, height: 800 }));
    const label = page.locator(".bars, .saved-list").getByText(name, { exact: true });
    const { width, height } = (await label.boundingBox())!;
    expect([width > 20, height < 45], name).toEqual([true, true]);
  }
});

test("a stale answer's file is named so, and a failed export is forgotten at the next search", async () => {
  let isDown = false;
  const page = await open("/logs?q=service:cart");
  await expectTotal(page, "4 logs");
  await page.route("**/search", async (route) => {
    if (route.request().postDataJSON().limit !== 10_000) return route.continue();
    if (isDown) return route.abort();
    await route.fulfill({ json: { ...(await (await route.fetch()).json()), stale: true } });
  });
  expect((await saved(page)).name).toBe("stratum-stale.csv");
  isDown = true;
  await press(page, "CSV");
  await page.getByText("Nothing was saved").waitFor();
  await search(page, "service:pay");
  await expectTotal(page, "1,200 logs");
  expect(await page.getByText("Nothing was saved").count()).toBe(0);
});

test.each([
  ["proxy", { status: 502, body: "<h1>Bad Gateway</h1>" }],
  ["stratum verify", { status: 503, json: { error: "a file is missing", retryable: false } }],
])("a failure's advice names its cause: %s", async (advice, reply) => {
  const page = await open("/logs", (it) => it.route("**/search", (route) => route.fulfill(reply)));
  const text = await page.getByRole("alert").innerText();
  expect(text).toContain(advice);
  expect(text).not.toMatch(/bug in Stratum|recovers by itself/);
});

test("a mistake in SQL is told in words", async () => {
  const page = await open(address("/sql", { sql: "SELECT (1" }));
  expect(await page.getByRole("alert").locator("pre").innerText()).toMatch(/^SQL error: Expected/);
});

test("a member that no search can name offers no filter", async () => {
  const page = await open("/logs?q=service:cart");
  await results(page).first().click();
  const buttonsOf = (key: string) => page.getByLabel(`Only this ${key}`, { exact: true }).count();
  await expect.poll(() => buttonsOf("map.a")).toBe(1);
  expect(await buttonsOf("map.")).toBe(0);
});

test("a preview that skips windows does not say never", async () => {
  const page = await open(address("/alerts", { q: "| stats count()" }));
  await press(page, "Last 7d");
  await page.getByLabel("Above").fill("1e9");
  await page.getByText("Judged only every").waitFor();
  expect(await page.getByText("Never").count()).toBe(0);
});

test("a list with a partial page does not say that it has all", async () => {
  await cluster.send("/v1/logs", logs({ "service.name": "gappy" }, [{ ms: Date.now() - 1000, body: "read" }]));
  const page = await open("/logs?q=service:gappy", (page) =>
    page.route(
      "**/api/v1/search",
      async (route) => route.fulfill({ json: { ...(await (await route.fetch()).json()), partial: true } }),
      { times: 1 },
    ),
  );
  await expect.poll(() => page.locator(".list-end").innerText()).toMatch(/Records are missing/);
});

test("a rule says from when late records still count", async () => {
  await cluster.save("alerts/Open", { query: "| stats count()", window: "1m", every: "1s", delay: "0s", above: 1e9 });
  await (await open("/alerts?name=Open")).getByText(/Late records can still raise an alert .* from \d{4}-/).waitFor();
});

test("Open in SQL lists as many rows as are loaded", async () => {
  const page = await open("/logs?q=service:pay");
  await page.getByText("300 rows loaded").waitFor();
  await page.getByRole("link", { name: "Open in SQL" }).click();
  await page.locator(".result-table").waitFor();
  expect(await page.locator(".status-bar").innerText()).toMatch(/^300 rows/);
});

test.each([
  ["level >= 'WARN'", 1],
  ["level = 'error'", 1],
  ["level IN ('WARN', 'ERROR') OR level <> 'INFO'", 0],
])("SQL says how levels compare only where that may surprise: %s", async (condition, notes) => {
  const page = await open(address("/sql", { sql: `SELECT count(*) FROM logs WHERE ${condition}` }));
  await page.locator(".result-table").waitFor();
  expect(await page.getByRole("note").filter({ hasText: "by the alphabet" }).count()).toBe(notes);
});
