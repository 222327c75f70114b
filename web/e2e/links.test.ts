// A link, or a row's neighbours, show what the person who asked for them meant.

import type { Page } from "playwright-core";
import { expect, test } from "vitest";
import { address, cells, copyLink, expectTotal, expire, press, results, setUp } from "./browser";
import { settledTotal, totalAfter } from "./clicking";
import { logs, spanId, spans, traceId, type Line } from "./otlp";

const { cluster, open } = setUp();

let sent = 0;
function send(service: string, count: number, more: Partial<Line> = {}) {
  const lines = Array.from({ length: count }, () => ({ ms: Date.now(), body: `line ${sent++}`, ...more }));
  return cluster.send("/v1/logs", logs({ "service.name": service }, lines));
}
const patterns = (page: Page) => page.locator(".pattern b").allInnerTexts();

test("a link from Patterns keeps its filter", async () => {
  await Promise.all([send("mixed", 5), send("mixed", 1, { body: "card declined", level: "ERROR" })]);
  const page = await open(address("/logs", { q: "service:mixed", as: "patterns" }));
  await press(page, "Errors 1");
  const linked = await open(await copyLink(page));
  await expect.poll(() => patterns(linked)).toEqual(["1"]);
});

test.each([
  ["patterns", "", ".pattern b"],
  ["chart", " | stats count() by service", ".bars b"],
])("a link from Live's %s has the counts of that tab", async (tab, steps, counts) => {
  await send(tab, 3);
  const page = await open(address("/logs", { q: `service:${tab}${steps}`, as: tab, live: "1" }));
  await page.getByText("0 arrived").waitFor();
  await send(tab, 2);
  await page.getByText("2 arrived").waitFor();
  for (const it of [page, await open(await copyLink(page))])
    await expect.poll(() => it.locator(counts).allInnerTexts()).toEqual(["3"]);
});

test.each([
  ["rows", "", {}],
  ["counted", " | stats count() by body", {}],
  ["live", "", { live: "1" }],
])("Open in SQL keeps the range of %s once the snapshot has expired", async (service, steps, more) => {
  await send(service, 3);
  const page = await open(address("/logs", { q: `service:${service}${steps}`, from: "now-7d", ...more }));
  await settledTotal(page);
  const href = (await page.getByRole("link", { name: "Open in SQL" }).getAttribute("href"))!;
  await send(service, 2);
  const later = await open(href, expire);
  await later.getByRole("note").getByText("snapshot has expired").waitFor();
  await expect.poll(() => cells(later)).toHaveLength(3);
});

test.each(["", " | sort body"])("scrolling outlives the snapshot, and gives each row once: %j", async (steps) => {
  const service = `long${steps.length}`;
  await send(service, 1500, { ms: Date.now() - 60_000 });
  const page = await open(address("/logs", { q: `service:${service}${steps}`, from: "now-7d" }));
  await expectTotal(page, "1,500 logs");
  await send(service, 7);
  await page.route(
    "**/api/v1/search",
    (route) => route.fulfill({ status: 410, json: { error: "the snapshot has expired" } }),
    { times: 1 },
  );
  const scrolled = async () => {
    await results(page)
      .last()
      .scrollIntoViewIfNeeded()
      .catch(() => {});
    await page.getByRole("table", { name: "Results" }).hover();
    await page.mouse.wheel(0, 100_000);
    return page.getByText("That is all in this range.").count();
  };
  await expect.poll(scrolled).toBe(1);
  expect(await page.getByTestId("loaded").innerText()).toBe("1,500 rows loaded");
  await page.getByRole("note").getByText("snapshot has expired").waitFor();
});

test.each<[string, (pod: string) => [resource: object, attributes: Line["attributes"]]]>([
  ["pods", (pod) => [{ "k8s.pod.name": pod }, {}]],
  ["pods-of-one-node", (pod) => [{ "host.name": "node-1", "process.pid": pod, args: '["a", "b"]' }, {}]],
  ["any-label", (pod) => [{ replica: pod }, {}]],
  ["documents", (pod) => [{}, { "kubernetes.pod_name": pod }]],
])("Around it keeps to one process among %s, and marks the others if asked for them", async (service, origin) => {
  const startMs = Date.now() - 60_000;
  for (const pod of ["1", "2", "3"])
    for (const [step, stream] of ["stdout", "stderr", "stdout"].entries()) {
      const [resource, attributes] = origin(pod);
      const line = { ms: startMs + step * 100 + +pod, body: `pod ${pod} step ${step}`, attributes };
      await cluster.send("/v1/logs", logs({ "service.name": service, stream, ...resource }, [line]));
    }
  const page = await open(address("/logs", { q: `service:${service} "pod 2 step 1"`, tab: "around" }));
  await results(page).click();
  const lines = page.locator(".lines li");
  await expect.poll(() => lines.locator(".grow").allInnerTexts()).toEqual([0, 1, 2].map((it) => `pod 2 step ${it}`));
  await press(page, "The whole service");
  await expect.poll(() => lines.count()).toBe(9);
  const marks = await lines.locator("small").allInnerTexts();
  expect(marks.map((it) => it.split("=")[1]).join("")).toBe("131313");
});

test("a search that names its own times is not cut to the last hour, or says that it is", async () => {
  const [ms, id] = [Date.now() - 5 * 3_600_000, "4bf92f3577b34da6a3ce929d0e0e4736"];
  await send("earlier", 4, { ms, traceId: id });
  const since = `service:earlier time>${new Date(ms - 1000).toISOString()}`;
  for (const q of [since, `${id} | stats count()`]) {
    const page = await open(address("/logs", { q }));
    await expectTotal(page, "4 logs");
    expect(await page.getByTitle("Time range").innerText()).toMatch(/– now$/);
    expect(await totalAfter(page, () => page.getByTitle("Show only level:info").click())).toBe(4);
    expect(await totalAfter(page, () => press(page, "Ask again"))).toBe(4);
  }
  const cut = await open(address("/logs", { q: since, from: "now-1h" }));
  await cut.getByRole("note").getByText("names earlier times than this range").waitFor();
});

test("Find the cause looks at the whole range, and not at a spike within the incident", async () => {
  const ms = Date.now() - 600_000;
  for (let minute = 0; minute < 9; minute++)
    await send("failing", minute === 6 ? 300 : 3, { ms: ms + minute * 60_000, level: "ERROR" });
  const page = await open(address("/logs", { q: "service:failing" }));
  await settledTotal(page);
  await press(page, "Find the cause");
  await page.getByRole("button", { name: "Spike at" }).first().waitFor();
  expect(await page.getByRole("button", { name: "The whole range" }).getAttribute("aria-pressed")).toBe("true");
});

test("the first minute of a lasting incident, as in an alert's link, leads to its cause", async () => {
  const began = Math.floor(Date.now() / 60_000) * 60_000 - 3 * 3_600_000;
  const lines = Array.from({ length: 6000 }, (_, at): Line => {
    const ms = began - 600_000 + at * 200;
    const fails = ms >= began + 45_000 && at % 5 === 0;
    return fails ? { ms, body: "no route to the bank", level: "ERROR" } : { ms, body: "paid" };
  });
  await cluster.send("/v1/logs", logs({ "service.name": "lasting" }, lines));
  const [from, to] = [began, began + 60_000].map((ms) => new Date(ms).toISOString()) as [string, string];
  const page = await open(address("/logs", { q: "service:lasting level:error", from, to }));
  await settledTotal(page);
  await press(page, "Find the cause");
  await press(page, "Compare with only the time before");
  await expect.poll(() => page.locator(".suspects h4").allInnerTexts()).toEqual(["lasting"]);
});

test("a span without an end is said to have none", async () => {
  const request = spans({ "service.name": "endless" }, [
    { traceId: traceId(7), spanId: spanId(7), ms: Date.now() - 1000, lastsMs: 1, name: "hang" },
  ]);
  request.resourceSpans[0]!.scopeSpans[0]!.spans[0]!.endTimeUnixNano = "0";
  await cluster.send("/v1/traces", request);
  await results(await open("/spans"))
    .getByText("no end")
    .waitFor();
  await (await open(`/trace/${traceId(7)}`)).getByText("no end").first().waitFor();
});
