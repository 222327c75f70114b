// A panel shows what Explore would.

import { beforeAll, expect, test } from "vitest";
import { cells, setUp } from "./browser";
import { logs } from "./otlp";

const { cluster, open } = setUp();

beforeAll(async () => {
  for (const [service, length] of Object.entries({ cart: 7, pay: 2 })) {
    const lines = Array.from({ length }, (_, at) => ({ ms: Date.now() - 60_000 + at, body: "took=900 in 0.9s" }));
    await cluster.send("/v1/logs", logs({ "service.name": service }, lines));
  }
});

async function openPanel(name: string, query: string) {
  await cluster.save(`dashboards/${name}`, { panels: [{ query }] });
  return open(`/dashboards?name=${name}`);
}

test.each(["took", "time", "service"])("a panel's row with a parsed %s leads to its record", async (name) => {
  const page = await openPanel(name, `| parse "took=* in" as ${name}`);
  await page.locator(".lines a").first().click();
  expect(await page.getByLabel("Record").locator("pre.body, .notice").innerText()).toBe("took=900 in 0.9s");
});

test("a panel whose groups are hidden has all their figures", async () => {
  const page = await openPanel("Hidden", "| stats count() by service | fields count");
  await page.locator(".panel-figures, .result-table .list-row").first().waitFor();
  expect(await cells(page)).toEqual([["7"], ["2"]]);
});

test("timed refreshes are background work, and a panel that is put off keeps its answer and says its age", async () => {
  await cluster.save("dashboards/Busy", { panels: [{ query: "| stats count()" }], refresh: "10s" });
  const priorities: (string | undefined)[] = [];
  let reply: { status: number; headers?: Record<string, string>; json: object } | "late" | undefined;
  let release = () => {};
  const page = await open("/dashboards?name=Busy", (page) =>
    page.route("**/api/v1/search/table", async (route) => {
      priorities.push(route.request().headers()["stratum-priority"]);
      if (reply === "late") await new Promise<void>((resolve) => (release = resolve));
      await (typeof reply === "object" ? route.fulfill(reply) : route.fallback());
    }),
  );
  const [figure, age] = [page.locator(".panel-figures dd"), page.locator(".panel").getByRole("status")];
  expect(await figure.innerText()).toBe("9");
  expect(priorities).toEqual([undefined]);

  reply = { status: 429, headers: { "retry-after": "1" }, json: { error: "Stratum is busy", retryable: true } };
  // Any other query is given up after three tries.
  await expect.poll(() => priorities.length).toBeGreaterThan(5);
  expect(await age.innerText()).toMatch(/^\d+(\.\d)? (s|min) old Not refreshed: Stratum is busy$/i);
  expect(await figure.innerText()).toBe("9");

  await cluster.send("/v1/logs", logs({ "service.name": "cart" }, [{ ms: Date.now() - 90_000, body: "one more" }]));
  reply = undefined;
  await expect.poll(() => figure.innerText()).toBe("10");
  expect(await age.count()).toBe(0);

  reply = "late";
  await expect.poll(() => age.allInnerTexts()).toEqual([expect.stringMatching(/old Waiting for a newer answer/i)]);
  expect(await figure.innerText()).toBe("10");
  expect(new Set(priorities.slice(1))).toEqual(new Set(["background"]));

  reply = { status: 403, json: { error: "this key may not read", retryable: false } };
  release();
  expect(await page.locator(".panel").getByRole("alert").innerText()).toBe("this key may not read");
  expect(await figure.count()).toBe(0);

  priorities.length = 0;
  await page.getByRole("button", { name: "Ask again" }).click();
  await expect.poll(() => priorities).toContain(undefined);
});
