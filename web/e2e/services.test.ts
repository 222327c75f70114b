// Services measures requests, however many other spans each of them has.

import type { Page } from "playwright-core";
import { beforeAll, expect, test } from "vitest";
import { expectTotal, expire, press, setUp } from "./browser";
import { spanId, spans, traceId, type Span } from "./otlp";

const { cluster, open } = setUp();
const [UNSPECIFIED, INTERNAL, SERVER, CLIENT, CONSUMER] = [0, 1, 2, 3, 5];

let traces = 0;
/** Forty traces, each of a root and 30 children that last 2 ms. */
function send(service: string, root: Partial<Span>, child?: Partial<Span>) {
  const all = Array.from({ length: 40 }, () => {
    const common = { traceId: traceId(traces++), ms: Date.now() - 120_000 };
    const children = Array.from({ length: child ? 30 : 0 }, (_, at) => ({
      ...{ ...common, spanId: spanId(at + 1), parentSpanId: spanId(0) },
      ...{ name: "step", lastsMs: 2, ...child },
    }));
    return [{ ...common, spanId: spanId(0), name: "work", lastsMs: 8000, ...root }, ...children];
  });
  return cluster.send("/v1/traces", spans({ "service.name": service }, all.flat()));
}

beforeAll(async () => {
  await send("orders", { kind: SERVER, failed: true }, { kind: CLIENT });
  await send("queue", { kind: CONSUMER, failed: true }, { kind: INTERNAL });
  await send("legacy", { kind: SERVER, failed: true }, { kind: UNSPECIFIED });
  await send("cron", { kind: INTERNAL, failed: true }, { kind: CLIENT });
  await send("probe", { kind: CLIENT, failed: true });
  await send("retries", { kind: SERVER }, { kind: CLIENT, failed: true });
});

const rows = (page: Page) => page.locator("table.services tbody tr");

test("a total outage is not hidden among child spans, and failed calls are no outage", async () => {
  const page = await open("/services");
  const figures = () =>
    rows(page).evaluateAll((all) =>
      all.map((row) =>
        [...row.querySelectorAll("th > a, td span")]
          .map((it) => it.textContent)
          .toSpliced(1, 1)
          .join(" "),
      ),
    );
  const down = ["cron", "legacy", "orders", "probe", "queue"].map((name) => `${name} 40 100% 8 s`);
  await expect.poll(figures).toEqual([...down, "retries 0 0% 8 s"]);
  await page.getByRole("link", { name: "1,200 other errors" }).click();
  await expectTotal(page, "1,200 spans");
  await page.goBack();
  await rows(page).filter({ hasText: "orders" }).locator("td a").first().click();
  await expectTotal(page, "40 spans");
});

test.each(["legacy", "cron"])("the page of %s measures what the list does", async (service) => {
  const page = await open(`/services?service=${service}`);
  const lines = (name: string) => page.getByRole("table", { name }).locator("tbody tr").allInnerTexts();
  await expect.poll(() => lines("Endpoints")).toEqual([expect.stringMatching(/^work\s.*\s100%\s8 s$/)]);
  await expect
    .poll(() => lines("Other spans"))
    .toEqual([expect.stringMatching(/^step \((client|unspecified)\)\s.*\s0%\s2 ms$/)]);
});

test("the list's figures come from rollups and summaries", async () => {
  // A day with few spans has no summary.
  for (let part = 0; part < 11; part++) {
    const common = { traceId: traceId(traces++), ms: Date.now() - 120_000, name: "work", lastsMs: 3 };
    const all = Array.from({ length: 10_000 }, (_, at) => ({
      ...common,
      spanId: spanId(at),
      kind: at % 2 ? SERVER : CLIENT,
    }));
    await cluster.send("/v1/traces", spans({ "service.name": "busy" }, all));
  }
  const statements: string[] = [];
  await open("/services", async (page) =>
    page.on("request", (it) => it.url().endsWith("/sql") && statements.push(it.postDataJSON().sql)),
  );
  await expect.poll(() => statements.length).toBe(4);
  const counters = async (sql: string) => {
    const init = { method: "POST", body: JSON.stringify({ sql: `EXPLAIN ANALYZE ${sql}` }) };
    const plan = await (await fetch(`${cluster.pageUrl}/api/v1/sql`, init)).text();
    return plan.match(/files_(opened|in_window)=\w+/g);
  };
  for (const sql of statements)
    await expect
      .poll(() => counters(sql), { interval: 1000, message: sql })
      .toEqual(["files_in_window=0", "files_opened=0"]);
});

test("the next page of services outlives the snapshot", async () => {
  for (let number = 0; number < 41; number++) await send(`many-${number}`, { kind: SERVER });
  const page = await open("/services?find=many");
  await rows(page).first().locator("polyline").nth(2).waitFor({ state: "attached" });
  await expire(page);
  await press(page, "Next");
  await page.getByRole("note").getByText("snapshot has expired").waitFor();
  await expect.poll(() => rows(page).locator("polyline").count()).toBe(3);
});
