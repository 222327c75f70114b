// A click finds the rows that were counted beside it, whatever was typed, and whatever a field is called or holds.

import type { Page } from "playwright-core";
import { beforeAll, expect, test } from "vitest";
import { address, cells, csv, expectTotal, results, setUp } from "./browser";
import { checkSidebar, below, pick, totalAfter } from "./clicking";
import { logs, spanId, spans, traceId } from "./otlp";

const { cluster, open } = setUp();
const START_MS = Math.floor(Date.now() / 60_000) * 60_000 - 600_000;
const RANGE = { from: new Date(START_MS).toISOString(), to: new Date(START_MS + 300_000).toISOString() };
const explore = (q: string, more = {}) => open(address("/logs", { q, ...RANGE, ...more }));

const numbers = (count: number) => Array.from({ length: count }, (_, index) => index);

const LINES = [
  "09:00:02.123 [main] WARN  com.shop.Job - ended with exit code -1",
  "gave up on upstream [db] retries:3",
  '2027-01-04T09:00:05Z\tERROR\tcart/save.go:42\tfailed to save\t{"user": "bob"}',
  "09:00:07 | INFO  | worker | init() took 12ms",
  "timeout in 13ms",
];
const KEYS = ["pattern", "under", "zone", "level", "took_ms", "a b", "resource.zone", "PID"];
const VALUES = ["eu", "5s", "5000", "OR", "*", "/a/", 'say "hi"', "a\nb", "09:00:01", "-1", "'eu'", "a  b", "443"];

beforeAll(async () => {
  const sends = numbers(6).map((number) => {
    const resource = { "service.name": pick(["shop", "cart"]), "host.name": `h${number % 3}`, zone: pick(VALUES) };
    const lines = numbers(100).map(() => ({
      ms: START_MS + below(300_000),
      body: pick(LINES),
      level: pick(["INFO", "ERROR"]),
      attributes: Object.fromEntries(numbers(4).map(() => [pick(KEYS), pick(VALUES)])),
    }));
    return cluster.send("/v1/logs", logs(resource, lines));
  });
  await Promise.all(sends);
});

test.each([...LINES, "timeout OR(level:error)", '| parse "in *ms" as took_ms'])(
  "after the search %s, each value of the sidebar leads to as many rows as it counts",
  async (query) => {
    const page = await explore(query);
    await checkSidebar(page, 5);
    expect(await page.getByRole("combobox", { name: "Search" }).inputValue()).toBe(query);
  },
);

test("a chart of a pasted line counts the line's rows, under the filters", async () => {
  const page = await explore(LINES[3]!);
  const count = await totalAfter(page, () => page.getByTitle("Only service:shop").click());
  await page.getByRole("button", { name: "Chart" }).click();
  await page.getByRole("button", { name: "Over time" }).click();
  await expect.poll(() => page.locator(".bars b").allInnerTexts()).toEqual([String(count)]);

  await page.getByRole("link", { name: "Open in SQL" }).click();
  await expect.poll(() => cells(page)).toEqual([["shop", String(count)]]);
});

async function only(page: Page, key: string) {
  const button = page.getByRole("button", { name: `Only this ${key}`, exact: true }).first();
  await button.locator("../..").hover();
  await button.click();
}

const int = (intValue: string) => ({ intValue });
const TYPED = {
  pattern: "/users/{id}",
  under: "18",
  zone: "eu",
  ids: { arrayValue: { values: [int("1798765432123456789"), { doubleValue: 1e21 }, { doubleValue: "NaN" }, {}] } },
  codes: { kvlistValue: { values: ["b", "404", "200"].map((key) => ({ key, value: { stringValue: `"${key}` } })) } },
  large: { doubleValue: 1.5e300 },
  bytes: { bytesValue: "aGk=" },
  binary: { arrayValue: { values: ["/w==", "AQI=", "Wm/Dqw=="].map((bytesValue) => ({ bytesValue })) } },
};

test("a span is found by each of its attributes, and by no other field", async () => {
  const span = (number: number) => ({
    traceId: traceId(0),
    spanId: spanId(number),
    ms: START_MS,
    lastsMs: 1,
    name: "GET",
  });
  await cluster.send("/v1/traces", spans({ "service.name": "typed" }, [{ ...span(0), attributes: TYPED }]));
  await cluster.send("/v1/traces", spans({ "service.name": "typed", zone: "eu" }, [span(1)]));
  for (const key of Object.keys(TYPED)) {
    const page = await open(`/trace/${traceId(0)}?span=${spanId(0)}`);
    await only(page, key);
    await expectTotal(page, "1 span");
  }
});

test("a parsed field hides no column, and can be filtered by", async () => {
  const line = (code: number) => ({ ms: START_MS + code, body: `bob got ${code} in 13ms` });
  await cluster.send("/v1/logs", logs({ "service.name": "web" }, [200, 404].map(line)));
  const page = await explore('bob got | parse "got * in *ms" as level, time');
  await expect.poll(() => results(page).first().locator(".extra").allInnerTexts()).toEqual(["404", "13"]);
  expect(await totalAfter(page, () => page.getByTitle("Show only level:info").click())).toBe(2);
  await results(page).first().click();
  expect(await totalAfter(page, () => only(page, "time"))).toBe(2);
  const parsed = page.locator("h3:text('Parsed') + dl > div").first();
  await results(page).first().click();
  await parsed.hover();
  await parsed.getByRole("button", { name: "Leave out this level" }).click();
  await expectTotal(page, "1 log");
  await results(page).getByText("200", { exact: true }).waitFor();
});

test("an endpoint's link has the spans of its line, and a trace's CSV their parents", async () => {
  const all = numbers(6).map((number) => ({
    ...{ traceId: traceId(1), spanId: spanId(number), parentSpanId: spanId(99) },
    ...{ ms: START_MS + number, lastsMs: 1, name: "GET", kind: number < 4 ? 2 : 3 },
  }));
  await cluster.send("/v1/traces", spans({ "service.name": "gateway" }, all));
  const page = await open(address("/services", { service: "gateway", ...RANGE }));
  await page.getByRole("link", { name: "GET", exact: true }).click();
  await expectTotal(page, "4 spans");

  const [, first] = await csv(await open(`/trace/${traceId(1)}`));
  expect(first!.split(",").slice(0, 2)).toEqual([spanId(0), spanId(99)]);
});

test.each([5, 100])("a row is shown among its neighbours, though %i share each time", async (perSecond) => {
  const name = (number: number) => `step ${String(number).padStart(3, "0")}`;
  const lines = numbers(300).map((number) => ({
    ms: START_MS + Math.floor(number / perSecond) * 1000,
    body: name(number),
  }));
  await cluster.send("/v1/logs", logs({ "service.name": `job${perSecond}` }, lines));
  const page = await explore(`service:job${perSecond} "step 112"`, { tab: "around" });
  await results(page).click();
  await expect
    .poll(() => page.locator(".lines .grow").allInnerTexts())
    .toEqual(numbers(81).map((number) => name(72 + number)));
  expect(await page.locator(".lines [aria-current=true] .grow").innerText()).toBe("step 112");
});

test("a click filters by a member of a map or a list, an event's name, or a span's event", async () => {
  const text = (stringValue: string) => ({ stringValue });
  const line = (plan: string, ...roles: string[]) => ({
    ...{ ms: START_MS, body: "signed in", eventName: `user.${plan}` },
    attributes: {
      user: { kvlistValue: { values: [{ key: "plan", value: text(plan) }] } },
      roles: { arrayValue: { values: roles.map(text) } },
    },
  });
  await cluster.send(
    "/v1/logs",
    logs({ "service.name": "nested" }, [line("gold", "a", "b"), line("tin", "b"), line("tin")]),
  );
  const span = (number: number, type: string) => ({
    ...{ ms: START_MS, lastsMs: 1, name: type, traceId: traceId(700 + number), spanId: spanId(0) },
    events: [{ name: "exception", attributes: [{ key: "exception.type", value: text(type) }] }],
  });
  await cluster.send("/v1/traces", spans({ "service.name": "nested" }, [span(0, "Timeout"), span(1, "Refused")]));
  for (const [path, row, key, total] of [
    ["/logs", "user.gold", "user.plan", "1 log"],
    ["/logs", "user.gold", "roles[1]", "2 logs"],
    ["/logs", "user.tin", "event_name", "2 logs"],
    ["/spans", "Timeout", "exception.type", "1 span"],
  ] as const) {
    const page = await open(address(path, { q: "service:nested", ...RANGE }));
    await results(page).filter({ hasText: row }).first().click();
    await page.locator(".properties").getByText(key, { exact: true }).hover();
    await page.getByRole("button", { name: `Only this ${key}`, exact: true }).click();
    await expectTotal(page, total);
  }
});
