// A shop takes an order every second for 40 minutes. For five of them, release 2.4.1 of `payments` takes every
// other order, and fails them all. Both other services are busier, and have their everyday errors.

import { expect, test } from "vitest";
import { csv, expectTotal, results, search, setUp } from "./browser";
import { logs, spanId, spans, traceId } from "./otlp";

const { cluster, open } = setUp();
const START_MS = Math.floor(Date.now() / 60_000) * 60_000 - 41 * 60_000;
const at = (minute: number) => new Date(START_MS + minute * 60_000).toISOString().replace(".000", "");
/** Fixed, so that nothing slides out of it on a slow machine. */
const RANGE = `from=${at(0)}&to=${at(40)}`;

const ORDERS = Array.from({ length: 2400 }, (_, number) => ({
  number,
  ids: { ms: START_MS + number * 1000, traceId: traceId(number) },
  isBad: number >= 1500 && number < 1800 && number % 2 === 0,
}));

async function sendShop() {
  const [storefront, catalog] = [{ "service.name": "storefront" }, { "service.name": "catalog" }];
  const lines = (resource: Record<string, string>, body: string) =>
    cluster.send(
      "/v1/logs",
      logs(
        resource,
        ORDERS.map(({ number, ids }) => ({ ...ids, spanId: spanId(0), body, level: number % 60 ? "INFO" : "ERROR" })),
      ),
    );
  // Logs first: the web UI looks again only once, when the store stops being empty.
  await lines(storefront, "order received");
  const payments = [false, true].flatMap((isBad) => {
    const resource = { "service.name": "payments", "host.name": "pay-1", "service.version": isBad ? "2.4.1" : "2.4.0" };
    const orders = ORDERS.filter((order) => order.isBad === isBad).map(({ number, ids }) => ({
      number,
      ids: { ...ids, spanId: spanId(1) },
    }));
    const body = (number: number) =>
      isBad ? `card vault refused order ${number}: unknown key` : `charged order ${number}`;
    return [
      cluster.send(
        "/v1/logs",
        logs(
          resource,
          orders.map(({ number, ids }) => ({
            ...ids,
            ms: ids.ms + 30,
            body: body(number),
            level: isBad ? "ERROR" : "INFO",
          })),
        ),
      ),
      cluster.send(
        "/v1/traces",
        spans(
          resource,
          orders.map(({ ids }) => ({
            ...ids,
            ms: ids.ms + 10,
            lastsMs: 60,
            parentSpanId: spanId(0),
            name: "charge",
            failed: isBad,
          })),
        ),
      ),
    ];
  });
  const roots = ORDERS.map(({ number, ids }) => ({
    ...ids,
    spanId: spanId(0),
    lastsMs: 100,
    name: "POST /order",
    failed: number % 60 === 0,
  }));
  return Promise.all([
    lines(catalog, "stock checked"),
    ...payments,
    cluster.send("/v1/traces", spans(storefront, roots)),
  ]);
}

// The tests of this file run in order, and this one leaves the data for the rest.
test("an empty store shows how to send data, and then the data", async () => {
  const page = await open("/");
  await page.getByText(`OTEL_EXPORTER_OTLP_ENDPOINT=${cluster.pageUrl}`).waitFor();
  await sendShop();
  await results(page).first().waitFor();
});

test("from a spike to the bad release, a failing trace and its logs, by links that last", async () => {
  const page = await open(`/logs?${RANGE}`);
  await expectTotal(page, "7,200 logs");
  expect(await results(page).first().innerText()).toContain("charged order 2399");
  expect(await page.locator(".status-bar").innerText()).toMatch(/s · read [\d.]+ \w+ of [\d.]+ \w+/);

  // The web UI finds the spike by itself, and what sets it apart.
  await page.getByRole("button", { name: "What is different?" }).click();
  await expect.poll(() => new URL(page.url()).searchParams.get("spike")).toBe(`${at(25)}_${at(30)}`);
  const difference = page.getByRole("complementary", { name: "What is different?" });
  await difference.getByRole("button", { name: "Errors only" }).click();
  await expectTotal(page, "230 logs");
  await difference.getByTitle("Only service:payments").click();
  await expectTotal(page, "150 logs");

  // Services puts the same service first.
  await page.getByRole("link", { name: "Services" }).click();
  const worst = page.locator("tbody tr").first();
  await expect
    .poll(async () => (await worst.innerText()).split(/\s+/).join(" "))
    .toBe("payments no server spans 1/s 150 6.3% 60 ms Logs Spans");
  await worst.getByRole("link", { name: "Logs" }).click();
  await expectTotal(page, "2,400 logs");

  // Within it, the difference is the release.
  await page.getByRole("button", { name: "What is different?" }).click();
  await difference.getByTitle("Only service.version:2.4.1").click();
  await expectTotal(page, "150 logs");
  expect(await page.getByRole("combobox").inputValue()).toBe("service:payments");
  expect(await page.getByRole("group", { name: "Filters" }).innerText()).toBe('resource.service.version:"2.4.1"');

  await results(page).filter({ hasText: "order 1796" }).click();
  const record = page.getByRole("complementary", { name: "Record" });
  await record.getByRole("button", { name: "Around it" }).click();
  // The other release is another process, though it has the same host.
  await record.getByText("refused order 1798").waitFor();
  expect(await record.getByText("charged order").count()).toBe(0);
  await record.getByRole("button", { name: "The whole service" }).click();
  await record.getByText("charged order 1797").waitFor();
  const shown = () => Promise.all([results(page).first().innerText(), record.innerText()]);
  const before = await shown();
  await expect.poll(() => page.url()).toContain("tab=around&around=service");
  await page.reload();
  await expect.poll(shown).toEqual(before);

  await record.getByRole("link", { name: "Open trace" }).click();
  const span = page.getByRole("complementary", { name: "Span" });
  await span.getByText("card vault refused order 1796: unknown key").waitFor();
  expect(page.url()).toContain(`/trace/${traceId(1796)}`);
  expect(await span.innerText()).not.toContain("order received");
  expect(await page.locator(".span[data-failed]").allInnerTexts()).toEqual([
    expect.stringContaining("payments charge"),
  ]);
  const traceShown = () => page.locator("main > .panes").innerText();
  const traceBefore = await traceShown();
  await page.reload();
  await expect.poll(traceShown).toBe(traceBefore);

  await page.keyboard.press("Escape");
  await page.getByRole("complementary", { name: "Logs of the trace" }).getByText("order received").waitFor();
  await page.goBack();
  await record.getByText("charged order 1797").waitFor();
});

test("a drag zooms, a field's value is left out, and times switch to UTC", async () => {
  const page = await open(`/logs?${RANGE}`);
  await expectTotal(page, "7,200 logs");
  await page.getByRole("button", { name: "Leave out service:catalog" }).click();
  await expectTotal(page, "4,800 logs");

  const box = (await page.locator(".u-over").boundingBox())!;
  const point = (minute: number) => page.mouse.move(box.x + (box.width * minute) / 40, box.y + 20, { steps: 3 });
  await point(10.2);
  await page.mouse.down();
  await point(19.8);
  await page.mouse.up();
  await expectTotal(page, "1,200 logs");
  expect(page.url()).toContain(`from=${at(10)}&to=${at(20)}`);

  const timeOfDay = (minute: number) => `${at(minute).slice(11, 17)}59.030`;
  expect(await results(page).first().innerText()).toContain(timeOfDay(19 + 330));
  await page.keyboard.press("u");
  await expect.poll(() => results(page).first().innerText()).toContain(timeOfDay(19));
});

test("the keyboard alone completes a search, picks a row and opens its trace", async () => {
  const page = await open(`/logs?${RANGE}`);
  await page.getByRole("region", { name: "service", exact: true }).waitFor();
  await page.keyboard.type("/service.v");
  await page.keyboard.press("Tab");
  await page.keyboard.type("2.4.1");
  await page.getByRole("option", { name: "2.4.1 150" }).waitFor();
  await page.keyboard.press("Tab");
  await page.keyboard.press("Enter");
  await expectTotal(page, "150 logs");
  await page.keyboard.type("jjjk");
  await page.keyboard.press("Enter");
  await expect.poll(() => page.url()).toContain(`/trace/${traceId(1796)}`);
});

test("a mistake is pointed at, and a bare trace id opens the trace", async () => {
  const page = await open(`/spans?${RANGE}`);
  await search(page, '🙂 name:"charge');
  expect(await page.getByRole("alert").locator("mark").innerText()).toBe('"charge');
  await search(page, traceId(7));
  await page.getByRole("heading", { name: "storefront POST /order" }).waitFor();
});

test("SQL gives a table, a chart and a CSV file, with every digit", async () => {
  const page = await open("/sql");
  const sql =
    "SELECT service, count(*) AS n, 9007199254740993 AS big FROM logs WHERE level = 'ERROR' GROUP BY 1 ORDER BY 1";
  await page.getByRole("textbox", { name: "SQL" }).fill(sql);
  await page.keyboard.press("ControlOrMeta+Enter");
  await page.getByRole("cell", { name: "payments" }).waitFor();
  expect(await csv(page)).toEqual([
    "service,n,big",
    ...["catalog,40", "payments,150", "storefront,40"].map((line) => `${line},9007199254740993`),
  ]);

  await page.getByRole("button", { name: "Chart" }).click();
  await page.reload();
  const bars = ["40", "150", "40"].flatMap((count) => [count, "9,007,199,254,740,993"]);
  await expect.poll(() => page.locator(".bars b").allInnerTexts()).toEqual(bars);
});
