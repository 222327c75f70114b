// Two people edit one document, and neither loses their work. Forms keep and say what was meant.

import type { Page } from "playwright-core";
import { beforeAll, expect, test } from "vitest";
import { address, expectTotal, press, setUp } from "./browser";
import { logs } from "./otlp";

const { cluster, open } = setUp();
const RULE = { query: "| stats count()", window: "5m", every: "30s", above: 5 };
const panel = (title: string, query = title) => ({ title, query });

const stored = async (path: string) => (await fetch(`${cluster.pageUrl}/api/v1/saved/${path}`)).json();
const titles = async (name: string) =>
  (await stored(`dashboards/${name}`)).panels.map((it: { title: string }) => it.title);
const send = (service: string, count: number) =>
  cluster.send(
    "/v1/logs",
    logs(
      { "service.name": service },
      Array.from({ length: count }, (_, at) => ({
        ms: Date.now() - 2000,
        body: `paid ${at}`,
        attributes: { zone: "east" },
      })),
    ),
  );

beforeAll(() => send("pay", 1));

async function retitle(name: string, at: number, title: string) {
  const page = await open(`/dashboards?name=${name}`);
  await press(page, "Edit");
  await page.getByLabel("Title").nth(at).fill(title);
  return page;
}

async function saveBoard(page: Page) {
  await press(page, "Save");
  await page.getByRole("button", { name: "Edit" }).waitFor();
}

test("two people edit different panels, and both changes are kept", async () => {
  await cluster.save("dashboards/Both", { panels: ["a", "b", "c"].map((it) => panel(it)) });
  const [first, second] = [await retitle("Both", 1, "First"), await retitle("Both", 2, "Second")];
  await first.getByRole("button", { name: "Remove" }).first().click();
  await saveBoard(first);
  await press(second, "Save");
  await second.getByText("saving keeps both").waitFor();
  await saveBoard(second);
  expect(await titles("Both")).toEqual(["First", "Second"]);
});

test("a panel that is added during an edit joins the draft", async () => {
  await cluster.save("dashboards/Alone", { panels: [panel("a")] });
  const page = await retitle("Alone", 0, "Edited ");
  await page.getByRole("link", { name: "Logs", exact: true }).click();
  await press(page, "Save or open");
  await page.getByLabel("Name", { exact: true }).fill(" Added ");
  await page.getByLabel("Dashboard", { exact: true }).fill("Alone ");
  await press(page, "Add to dashboard");
  await expect.poll(() => page.getByLabel("Title").count()).toBe(2);
  await saveBoard(page);
  expect(await titles("Alone")).toEqual(["Edited", "Added"]);
});

test("of a rule that both have changed, the second is told what theirs replaces, and keeps the rest", async () => {
  await cluster.save("alerts/Both", RULE);
  const page = await open("/alerts?name=Both");
  await page.getByLabel("Above").fill("7");
  await cluster.save("alerts/Both", { ...RULE, above: 8, window: "10m", labels: { team: "pay" } });
  await press(page, "Save");
  await page.getByRole("alert").getByText("You both changed “Above”").waitFor();
  expect((await stored("alerts/Both")).above).toBe(8);
  await page.getByLabel("Description").fill("Mine");
  await press(page, "Save");
  await page.getByRole("list", { name: "Rules" }).waitFor();
  expect(await stored("alerts/Both")).toEqual({
    ...RULE,
    above: 7,
    window: "10m",
    labels: { team: "pay" },
    description: "Mine",
  });
});

test("the second half of a double click does not overrule a conflict", async () => {
  await cluster.save("dashboards/Twice", { panels: [panel("a")] });
  await cluster.save("alerts/Twice", RULE);
  const [board, rule] = [await retitle("Twice", 0, "Mine"), await open("/alerts?name=Twice")];
  await rule.getByLabel("Above").fill("7");
  await cluster.save("dashboards/Twice", { panels: [panel("Theirs", "a")] });
  await cluster.save("alerts/Twice", { ...RULE, above: 8 });
  for (const page of [board, rule]) {
    await press(page, "Save");
    await page.getByText("You both changed").waitFor();
    await page.getByRole("button", { name: "Save", exact: true }).hover();
    await page.mouse.down({ clickCount: 2 });
    await page.mouse.up({ clickCount: 2 });
    expect(await page.getByText("You both changed").count()).toBe(1);
  }
  expect([await titles("Twice"), (await stored("alerts/Twice")).above]).toEqual([["Theirs"], 8]);
  await saveBoard(board);
  expect(await titles("Twice")).toEqual(["Mine"]);
});

test("a zoom is saved for everyone only if that is asked for", async () => {
  await cluster.save("dashboards/Zoomed", { from: "now-6h", panels: [panel("a")] });
  const zoom = { from: "2027-01-01T10:00:00Z", to: "2027-01-01T10:05:00Z" };
  const page = await open(address("/dashboards", { name: "Zoomed", ...zoom }));
  await press(page, "Edit");
  await saveBoard(page);
  expect(await stored("dashboards/Zoomed")).toEqual({ from: "now-6h", panels: [panel("a")] });
  await press(page, "Edit");
  await page.getByLabel("Always open these fixed times").check();
  await saveBoard(page);
  expect(await stored("dashboards/Zoomed")).toMatchObject(zoom);

  const search = await open(address("/logs", zoom));
  await press(search, "Save or open");
  await search.getByLabel("Dashboard", { exact: true }).fill("Fresh");
  await search.getByRole("note").getByText("another range (Last hour)").waitFor();
  await press(search, "Add to dashboard");
  await search.getByRole("button", { name: "Edit" }).waitFor();
  expect((await stored("dashboards/Fresh")).from).toBeUndefined();
});

test("a saved search keeps its tab and its columns", async () => {
  const page = await open(address("/logs", { q: "service:pay", as: "patterns", columns: "zone" }));
  await press(page, "Save or open");
  await page.getByLabel("Name", { exact: true }).fill(" Shown ");
  await press(page, "Save");
  await page.getByRole("link", { name: "Shown" }).waitFor();
  const other = await open("/logs");
  await press(other, "Save or open");
  await other.getByRole("link", { name: "Shown" }).click();
  await other.getByRole("list", { name: "Patterns" }).waitFor();
  await press(other, "Rows");
  await other.getByRole("columnheader", { name: "zone" }).waitFor();
  await expectTotal(other, "1 log");
  expect((await stored("searches/Shown")).query).toBe("service:pay");
});

test("a rule's form speaks of its own fields, and its filters can be removed", async () => {
  const page = await open(address("/alerts", { q: "| stats count()", filters: '["zone:east", "service:pay"]' }));
  await page.getByLabel("Name").fill(" Spaced ");
  await page.getByLabel("Above").fill("1");
  await page.getByLabel("Over", { exact: true }).fill("soon");
  await press(page, "Save");
  const advice = '“Over”: "soon" is no length of up to a year, such as 30s or 5m';
  await expect.poll(() => page.locator("p.bad").allInnerTexts()).toEqual([advice, advice]);
  await page.getByLabel("Over", { exact: true }).fill("5m");
  await page.getByTitle("Remove the filter zone:east").click();
  await press(page, "Save");
  await page.getByRole("list", { name: "Rules" }).waitFor();
  expect((await stored("alerts/Spaced")).filters).toEqual(["service:pay"]);
});

test("a count of no errors is ok, and a mean of nothing is no data", async () => {
  const quick = { ...RULE, every: "1s", delay: "0s" };
  await cluster.save("alerts/Counted", { ...quick, query: "level:error | stats count()" });
  await cluster.save("alerts/Measured", { ...quick, query: "level:error | stats avg(took)" });
  const page = await open("/alerts");
  const state = (name: string) =>
    page.getByRole("listitem").filter({ hasText: name }).locator(".rule-state").innerText();
  await expect.poll(() => state("Measured")).toBe("no data");
  await expect.poll(() => state("Counted")).toBe("ok: 0 rows");
});

test("an open rule's chart and preview follow its state", async () => {
  const query = "service:burst | stats count() by service";
  await cluster.save("alerts/Burst", { query, window: "1h", every: "1s", delay: "0s", above: 100 });
  const page = await open("/alerts?name=Burst");
  await page.getByText("Nothing matches.").waitFor();
  await send("burst", 500);
  await page.getByRole("list", { name: "Its alerts" }).getByText("firing").waitFor();
  await page.locator(".rule-chart .legend").getByText("burst").waitFor();
  await page.getByRole("list", { name: "Preview" }).waitFor({ state: "attached" });
});
