// An address means the same rows to everyone, whatever tenants they have or have chosen.

import { createHash } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { json } from "node:stream/consumers";
import type { Page } from "playwright-core";
import { afterAll, beforeAll, expect, test } from "vitest";
import { copyLink, press, setUp } from "./browser";
import { logs } from "./otlp";
import { CLIENT, IdentityProvider } from "./provider";

const folder = mkdtempSync(join(tmpdir(), "stratum-tenants-"));
const [keys, secret] = [join(folder, "keys.toml"), join(folder, "secret")];
/** Each tenant's key is its name. */
const key = (tenant: string) =>
  `{ sha256 = "${createHash("sha256").update(tenant).digest("hex")}", tenant = "${tenant}", scopes = ["write", "read", "edit"] }`;
writeFileSync(secret, CLIENT.client_secret);
writeFileSync(
  keys,
  `key = [${key("eu")}, ${key("us")}]
  group = [
    { name = "sre", tenant = "eu", scopes = ["read"] },
    { name = "sre", tenant = "us", scopes = ["read", "purge"] },
    { name = "europe", tenant = "eu", scopes = ["read"] },
    { name = "america", tenant = "us", scopes = ["read"] },
  ]\n`,
);

type Notification = { text: string; alerts: { generatorURL: string }[] };
const notifications: Notification[] = [];
const webhook = createServer(async (request, response) => {
  notifications.push((await json(request)) as Notification);
  response.end();
});
const provider = new IdentityProvider();
await Promise.all([provider.listen(), once(webhook.listen(0, "127.0.0.1"), "listening")]);

const { cluster, open, otherOrigins } = setUp([
  ...["--keys", keys, "--alert-webhook", `http://127.0.0.1:${(webhook.address() as AddressInfo).port}/`],
  ...["--oidc-issuer", provider.issuer, "--oidc-client-id", CLIENT.client_id, "--oidc-client-secret-file", secret],
]);
otherOrigins.push(provider.issuer);

beforeAll(async () => {
  provider.serve([cluster.pageUrl], { both: ["sre"], european: ["europe"], american: ["america"] });
  for (const [tenant, length] of Object.entries({ eu: 1, us: 9 })) {
    const lines = Array.from({ length }, (_, index) => ({ ms: Date.now() - 200_000, body: `failed ${index}` }));
    await cluster.send("/v1/logs", logs({ "service.name": "pay" }, lines), tenant);
  }
});
afterAll(() => (provider.close(), webhook.close(), rmSync(folder, { recursive: true })));

async function signIn(name: string) {
  const page = await open("/auth/login");
  await page.getByLabel("Name", { exact: true }).fill(name);
  await page.keyboard.press("Enter");
  await page.getByTitle("Your account").waitFor();
  return page;
}

async function choose(page: Page, tenant: string) {
  await page.getByTitle("Your account").click();
  await Promise.all([page.waitForEvent("load"), press(page, tenant)]);
  await page.getByTitle("Your account").waitFor();
}

const total = (page: Page) => page.getByTestId("total").filter({ hasText: "log" }).innerText();

async function totalAt(page: Page, link: string) {
  const { pathname, search } = new URL(link, cluster.pageUrl);
  await page.goto(cluster.pageUrl + pathname + search);
  return total(page);
}

test("a copied link, the address and a link on the page lead a colleague to the same tenant", async () => {
  const [sender, colleague] = [await signIn("american"), await signIn("both")];
  await sender.getByRole("link", { name: "Alerts" }).click();
  const onPage = sender.getByRole("link", { name: "Logs", exact: true });
  await onPage.click();
  for (const link of [await copyLink(sender), sender.url(), await onPage.getAttribute("href")])
    expect(await totalAt(colleague, link!)).toBe("9 logs");
});

test("an address keeps its tenant after another was chosen, and one without any has the last choice", async () => {
  const page = await signIn("both");
  const first = page.url();
  await choose(page, "us");
  expect([await totalAt(page, first), await totalAt(page, "/")]).toEqual(["1 log", "9 logs"]);
});

test("an alert's links lead to its tenant", async () => {
  const headers = { authorization: "Bearer us" };
  const body = JSON.stringify({ query: "| stats count()", window: "1h", every: "1s", above: 5 });
  await fetch(`${cluster.pageUrl}/api/v1/saved/alerts/Errors`, { method: "PUT", headers, body });
  await expect.poll(() => notifications).not.toEqual([]);
  const listed = async () =>
    (await (await fetch(`${cluster.pageUrl}/api/v1/alerts`, { headers })).json()).rules[0].firing[0]?.link;
  await expect.poll(listed).toBeDefined();
  const [{ text, alerts }, page] = [notifications[0]!, await signIn("both")];
  for (const link of [alerts[0]!.generatorURL, text.split(" ").at(-1), await listed()])
    expect(await totalAt(page, link)).toBe("9 logs");
});

test("a link to a tenant that one may not read says so, and shows no other's rows", async () => {
  const page = await signIn("european");
  await page.goto(`${cluster.pageUrl}/logs?tenant=us`);
  await page.getByRole("heading", { name: "You cannot read the tenant us" }).waitFor();
  expect(await page.getByTestId("total").count()).toBe(0);
  await press(page, "Open your own tenant");
  expect(await total(page)).toBe("1 log");
});

test("a choice that someone else left in the browser is forgotten, and the address stays", async () => {
  const page = await signIn("european");
  await page.evaluate(() => localStorage.setItem("stratum.tenant", "us"));
  await page.goto(`${cluster.pageUrl}/logs?q=failed`, { waitUntil: "commit" });
  expect(await total(page)).toBe("1 log");
  expect(page.url()).toContain("q=failed");
});

test("a purge's dialog names its tenant", async () => {
  const page = await signIn("both");
  await choose(page, "us");
  await page.getByRole("link", { name: "Storage" }).click();
  await page.getByText("Purges", { exact: true }).click();
  await page.getByLabel("What to purge").fill("failed");
  await press(page, "Dry run");
  expect(await page.getByRole("dialog", { name: "Purge 9 logs?" }).innerText()).toContain("in the tenant us");
});
