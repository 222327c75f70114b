// Whatever shows only a part of an answer, or an old one, says so.

import { expect, test } from "vitest";
import { address, csv, results, saved, search, setUp } from "./browser";
import { logs, spanId, spans, traceId } from "./otlp";

const { cluster, open } = setUp();
const START_MS = Date.now() - 300_000;

const numbers = (count: number) => Array.from({ length: count }, (_, index) => index);
const sendLine = (service: string, body: string, more = {}) =>
  cluster.send("/v1/logs", logs({ "service.name": service }, [{ ms: START_MS, body, ...more }]));

test("an endpoint that fails is listed though it is not among the busiest", async () => {
  const calls = numbers(41).map((number) => ({
    traceId: traceId(number),
    spanId: spanId(number),
    ms: START_MS,
    lastsMs: 1,
    name: number < 40 ? `GET /page${number % 20}` : "POST /refund",
    failed: number === 40,
  }));
  await cluster.send("/v1/traces", spans({ "service.name": "pay" }, calls));
  const endpoints = (await open("/services?service=pay")).getByRole("table", { name: "Endpoints" });
  await endpoints.getByText("POST /refund").waitFor();
  await endpoints.getByText("the 15 busiest and 1 failing of 21").waitFor();
});

test("an id that is no trace's leads to the logs that mention it", async () => {
  const id = "9f86d081884c7d659a2feaa0c55ad015";
  await sendLine("nginx", `upstream timed out request_id=${id}`);
  const page = await open("/logs");
  await search(page, id);
  await page.getByRole("link", { name: "Search for logs" }).click();
  await results(page).getByText("upstream timed out").waitFor();
});

test("a trace has the logs of work that was queued, and says how far it looked", async () => {
  const ids = { traceId: traceId(100), spanId: spanId(0) };
  await cluster.send("/v1/traces", spans({}, [{ ...ids, ms: START_MS - 3_600_000, lastsMs: 1, name: "enqueue" }]));
  await sendLine("queue", "the job failed", ids);
  const panel = (await open(`/trace/${ids.traceId}`)).getByRole("complementary", { name: "Logs of the trace" });
  await panel.getByText("the job failed").waitFor();
  await panel.getByText("within a day").waitFor();
});

test("a field's values say that there are others", async () => {
  await Promise.all(numbers(21).map((number) => sendLine(`job${number}`, "worker up")));
  const field = (await open("/logs?q=worker")).getByRole("region", { name: "service", exact: true });
  await field.getByRole("button", { name: "More" }).click();
  await field.getByText("The 20 commonest").waitFor();
});

test("a live tail runs without its histogram, and what is not live says so", async () => {
  const page = await open("/logs?live=1&q=crash", (page) =>
    page.route("**/histogram", (route) => route.fulfill({ status: 504, json: { error: "late", retryable: true } })),
  );
  await page.getByText("This took too long").waitFor();
  await sendLine("ledger", "crash in the ledger");
  await results(page).getByText("in the ledger").waitFor();
  await search(page, "crash | stats count() by service");
  await page.getByText("This tab is not live").waitFor();
});

test("a missing trace and the calls between services say that they are stale", async () => {
  await cluster.send(
    "/v1/traces",
    spans({}, [{ traceId: traceId(101), spanId: spanId(0), ms: START_MS, lastsMs: 1, name: "call" }]),
  );
  for (const path of [`/trace/${traceId(999)}`, "/services?map=1"]) {
    const page = await open(path, (page) =>
      page.route(/api\/(v3\/traces|dependencies)/, async (route) => {
        const response = await route.fetch();
        await route.fulfill({ response, headers: { ...response.headers(), "stratum-stale": "true" } });
      }),
    );
    await page.getByRole("alert").getByText("Stale result.").waitFor();
  }
});

const sendMany = (service: string, count: number, line: (number: number) => { body: string; level?: string }) =>
  cluster.send(
    "/v1/logs",
    logs(
      { "service.name": service },
      numbers(count).map((it) => ({ ms: START_MS + it, ...line(it) })),
    ),
  );

test("an export has the rows that are not loaded, and a limit says what it leaves out", async () => {
  await sendMany("many", 10_632, (number) => ({ body: `=é${number}` }));
  const explore = (steps: string) => open(address("/logs", { q: `service:many ${steps}` }));
  expect(new Set(await csv(await explore(""))).size).toBe(10_633);
  const { name, text } = await saved(await explore("| fields body"));
  expect([name, text.split("\r\n").length]).toEqual(["stratum.csv", 10_634]);
  expect(text).toMatch(/^\ufeffbody\r\n'=é10631\r\n/);
  await (await explore("| limit 5")).getByText("the first 5 of 10,632").waitFor();
});

test("an export that stops at its limit says so", async () => {
  await Promise.all(numbers(4).map((part) => sendMany("most", 25_001, () => ({ body: `part ${part}` }))));
  const page = await open(address("/logs", { q: "service:most | fields body" }));
  expect((await saved(page)).name).toBe("stratum-first-100000.csv");
  await page.getByText("Saved only the first 100,000 rows").waitFor();
});

test("the filters and the export of patterns have the rare ones too", async () => {
  const word = (number: number) => String(number).replace(/\d/g, (digit) => "ghijklmnop"[Number(digit)]!);
  const line = (kind: number) => ({
    body: ["x", "y", "z"].map((it) => it + word(kind)).join(" "),
    level: kind < 400 ? "INFO" : "ERROR",
  });
  await sendMany("varied", 850, (number) => line(number % 450));
  const page = await open("/logs?q=service:varied&as=patterns");
  await page.getByText("The first 300 of 450").waitFor();
  expect(await csv(page)).toHaveLength(451);
  await page.getByRole("button", { name: "Errors 50" }).click();
  await expect.poll(() => page.locator(".pattern").count()).toBe(50);
});

test("a measure says how many values it left out, and an empty search leads to the attribute that has its word", async () => {
  await Promise.all(["7", "unknown"].map((took) => sendLine("skips", "done", { attributes: { took } })));
  const page = await open(address("/logs", { q: "service:skips | stats sum(took)" }));
  await page.getByRole("note").getByText("leaves out 1 value").waitFor();
  await search(page, "service:skips /unkn.wn/");
  await page.getByRole("link", { name: "*:" }).click();
  await expect.poll(() => results(page).count()).toBe(1);
});
