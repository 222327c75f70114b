// What Storage shows under rules of retention, to an admin and to someone who is limited to one service.

import { createHash } from "node:crypto";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { afterAll, beforeAll, expect, test } from "vitest";
import { press, setUp } from "./browser";
import { logs } from "./otlp";

const folder = mkdtempSync(join(tmpdir(), "stratum-costs-"));
const entry = (key: string, rights: string) =>
  `[[key]]\nsha256 = "${createHash("sha256").update(key).digest("hex")}"\ntenant = "shop"\n${rights}\n`;
writeFileSync(
  join(folder, "keys.toml"),
  entry("root", 'scopes = ["read", "write", "admin"]') + entry("cart", 'scopes = ["read"]\nservices = ["cart"]'),
);
afterAll(() => rmSync(folder, { recursive: true }));

const { cluster, open } = setUp(["--keys", join(folder, "keys.toml")]);
const openAs = (key: string, path: string) =>
  open(path, (page) => page.addInitScript((key) => localStorage.setItem("stratum.key", key), key));

beforeAll(async () => {
  const rules = [
    { query: "service:ledger", retention: "7y" },
    { query: "level:debug", retention: "3d" },
  ];
  const response = await fetch(`${cluster.pageUrl}/api/v1/retention`, {
    method: "PUT",
    headers: { authorization: "Bearer root" },
    body: JSON.stringify({ retention: "90d", rules }),
  });
  expect(response.status).toBe(200);
  for (const [service, length] of Object.entries({ cart: 3000, ledger: 1000 })) {
    const lines = Array.from({ length }, (_, index) => ({ ms: Date.now() - 3_600_000, body: `line ${index}` }));
    await cluster.send("/v1/logs", logs({ "service.name": service }, lines), "root");
  }
});

test("the service that costs most comes first, with its share of the cost", async () => {
  const first = (await openAs("root", "/storage")).getByRole("table", { name: "Services" }).locator("tbody tr").first();
  expect(await first.locator("th").innerText()).toBe("ledger");
  expect(parseInt(await first.getByText("%").innerText())).toBeGreaterThan(50);
});

test("a limited key sees the rules that apply to its records, and no others", async () => {
  const page = await openAs("cart", "/storage?tab=retention");
  const rest = await page.getByLabel("Others are kept for").inputValue();
  const searches = await page.getByLabel("Search", { exact: true }).all();
  expect(await Promise.all(searches.map((it) => it.inputValue()))).toEqual(["level:debug"]);
  expect(rest).toMatch(/^90d(ays)?$/);
});

test("a rule that is typed outlives a change of the key, and joins the rules that the first could not see", async () => {
  const page = await openAs("cart", "/storage?tab=retention");
  await press(page, "Add a rule");
  await page.getByLabel("Search", { exact: true }).last().fill("service:cart");
  await press(page, "Preview the change");
  await press(page, "Enter a key");
  await page.getByLabel("Key", { exact: true }).fill("root");
  await page.keyboard.press("Enter");
  const searches = () =>
    page.getByLabel("Search", { exact: true }).evaluateAll((all) => all.map((it) => (it as HTMLInputElement).value));
  const all = ["service:ledger", "level:debug", "service:cart"];
  await expect.poll(searches).toEqual(all);
  await press(page, "Usage");
  await press(page, "Retention");
  await press(page, "Preview the change");
  expect(await page.getByRole("list", { name: "Changes" }).textContent()).toBe("Added as rule 3 service:cart = 3d");
  await press(page, "Change it");
  await page.getByText("Not saved yet").waitFor({ state: "detached" });
  expect(await searches()).toEqual(all);
});
