// A cluster and a Chromium for a file of tests, and a fresh tab for each test.

import { execFileSync } from "node:child_process";
import { readFile } from "node:fs/promises";
import { chromium, type Browser, type Page } from "playwright-core";
import { afterAll, beforeAll, expect, onTestFinished } from "vitest";
import { Cluster } from "./cluster";

const WAIT_MAX_MS = 120_000;
const QUIET_FLAGS = [
  "--disable-gpu",
  "--disable-quic",
  "--disable-background-networking",
  "--disable-component-update",
];

export function setUp(nodeFlags: string[] = [], cluster = new Cluster(nodeFlags)) {
  let browser: Browser | undefined;
  /** Those that a tab may be sent to, such as an identity provider's. */
  const otherOrigins: string[] = [];
  beforeAll(async () => {
    const executablePath = execFileSync("sh", ["-c", 'command -v "${CHROMIUM:-chromium}"'], {
      encoding: "utf8",
    }).trim();
    browser = await chromium.launch({ executablePath, args: QUIET_FLAGS, timeout: WAIT_MAX_MS });
    await cluster.start();
  });
  afterAll(() => Promise.all([browser?.close(), cluster.stop()]));

  /** The test fails if the tab throws, breaks the web UI's policy or asks another origin for anything. */
  async function open(
    path: string,
    prepare?: (page: Page) => Promise<unknown>,
    timezoneId = "Asia/Kolkata",
  ): Promise<Page> {
    const page = await browser!.newPage({ viewport: { width: 1440, height: 900 }, timezoneId });
    const url = new URL(path, cluster.pageUrl);
    const faults: string[] = [];
    page.setDefaultTimeout(WAIT_MAX_MS);
    page.on("pageerror", (error) => faults.push(error.message));
    page.on("console", (message) => /Content.Security.Policy/i.test(message.text()) && faults.push(message.text()));
    page.on(
      "request",
      (request) =>
        [url.origin, ...otherOrigins].some((it) => request.url().startsWith(it)) || faults.push(request.url()),
    );
    onTestFinished(async ({ task }) => {
      if (task.result?.state === "fail") console.error(`${page.url()} showed:\n${await page.innerText("body")}`);
      await page.close();
      expect(faults).toEqual([]);
    });
    await prepare?.(page);
    await page.goto(url.href);
    return page;
  }
  return { cluster, open, otherOrigins };
}

/** The rows of Explore that are drawn. */
export const results = (page: Page) => page.getByRole("table", { name: "Results" }).locator(".list-row");

/** The histogram's count. */
export const expectTotal = (page: Page, text: string) =>
  expect.poll(() => page.getByTestId("total").innerText()).toBe(text);

export async function search(page: Page, query: string) {
  await page.getByRole("combobox", { name: "Search" }).fill(query);
  await page.keyboard.press("Enter");
}

export const press = (page: Page, name: string) => page.getByRole("button", { name, exact: true }).click();

export async function copyLink(page: Page) {
  await page.context().grantPermissions(["clipboard-read", "clipboard-write"]);
  await page.getByRole("button", { name: "Copy a link" }).click();
  const read = () => page.evaluate(() => navigator.clipboard.readText());
  await expect.poll(read).toContain(page.url().split("?")[0]);
  return read();
}

/** From now on, every snapshot that the page names has expired. */
export const expire = (page: Page) =>
  page.route(/\/api\/v1\/(search|sql)/, (route) =>
    route.request().postDataJSON().snapshot === undefined
      ? route.fallback()
      : route.fulfill({ status: 410, json: { error: "the snapshot has expired" } }),
  );

export const address = (path: string, params: Record<string, string>) => `${path}?${new URLSearchParams(params)}`;

/** The cells of a table that are drawn. */
export const cells = (page: Page) =>
  page
    .locator(".result-table .list-row")
    .evaluateAll((rows) => rows.map((row) => [...row.children].map((cell) => cell.textContent)));

/** The file that the CSV button saves. */
export async function saved(page: Page) {
  const [download] = await Promise.all([
    page.waitForEvent("download"),
    page.getByRole("button", { name: "CSV" }).click(),
  ]);
  return { name: download.suggestedFilename(), text: await readFile(await download.path(), "utf8") };
}

export const csv = async (page: Page) => (await saved(page)).text.trim().split("\r\n");
