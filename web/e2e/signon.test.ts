// Signing in with a real provider, in the web UI and on the command line.

import { execFile } from "node:child_process";
import { createHash } from "node:crypto";
import { appendFileSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";
import type { Page } from "playwright-core";
import { afterAll, beforeAll, expect, onTestFinished, test } from "vitest";
import { expectTotal, results, setUp } from "./browser";
import { BINARIES } from "./cluster";
import { logs } from "./otlp";
import { CLIENT, encoded, IdentityProvider, newSigningKey } from "./provider";

const folder = mkdtempSync(join(tmpdir(), "stratum-sign-on-"));
const [keys, secret] = [join(folder, "keys.toml"), join(folder, "secret")];
writeFileSync(secret, `${CLIENT.client_secret}\n`);
writeFileSync(
  keys,
  `key = [{ sha256 = "${createHash("sha256").update("quill").digest("hex")}", tenant = "shop", scopes = ["write"] }]
  group = [
    { name = "sre", tenant = "shop", scopes = ["read", "admin"] },
    { name = "billing", tenant = "shop", scopes = ["admin"] },
    { name = "privacy", tenant = "shop", scopes = ["purge"] },
    { name = "team-cart", tenant = "shop", scopes = ["read"], services = ["cart*"] },
  ]\n`,
);
const provider = new IdentityProvider();
await provider.listen();
const signOn = ["--oidc-issuer", provider.issuer, "--oidc-client-id", CLIENT.client_id];
const { cluster, open, otherOrigins } = setUp(["--keys", keys, ...signOn, "--oidc-client-secret-file", secret]);
otherOrigins.push(provider.issuer, "http://127.0.0.1:");

beforeAll(async () => {
  const groups = { operator: ["staff", "sre"], developer: ["team-cart"], leaver: ["sre"], guest: ["staff"] };
  provider.serve([cluster.pageUrl], groups);
  for (const service of ["cart", "payments"])
    await cluster.send(
      "/v1/logs",
      logs({ "service.name": service }, [{ ms: Date.now() - 1000, body: "user_4821 paid" }]),
      "quill",
    );
});
afterAll(() => (provider.close(), rmSync(folder, { recursive: true })));

async function enterName(page: Page, name: string) {
  await page.getByLabel("Name", { exact: true }).fill(name);
  await page.keyboard.press("Enter");
  await page.waitForURL((url) => url.origin !== provider.issuer);
  return page;
}

const signIn = async (name: string) => enterName(await open("/auth/login"), name);
const sessionOf = async (page: Page) => (await page.context().cookies()).find((it) => it.name === "stratum_session");

/** Of the node that the browser has not talked to. */
const statusWith = async (token: string, headers = {}) =>
  (await fetch(`${cluster.ingestUrl}/api/v1/me`, { headers: { cookie: `stratum_session=${token}`, ...headers } }))
    .status;

test("a link leads through the provider to a person's own services, until they sign out", async () => {
  const page = await open("/logs?q=paid");
  await page.getByRole("button", { name: "Sign in with your organisation" }).click();
  await enterName(page, "developer");
  await expectTotal(page, "1 log");
  expect(page.url()).toContain("q=paid");

  const { value, httpOnly } = (await sessionOf(page))!;
  const promoted = `stratum_session_${encoded([2 ** 40, { id: 1, name: "developer", groups: ["sre"] }])}.${value.split(".")[1]}`;
  expect([httpOnly, await statusWith(value), await statusWith(promoted)]).toEqual([true, 200, 401]);
  expect(await statusWith(value, { origin: "http://127.0.0.1:1" })).toBe(403);
  expect(await statusWith(value, { "stratum-tenant": "_audit" })).toBe(403);

  await page.getByRole("button", { name: "developer@example.com" }).click();
  await page.getByText("cart*").waitFor();
  await page.getByRole("button", { name: "Sign out" }).click();
  await page.getByRole("dialog", { name: "Sign in to Stratum" }).waitFor();
  await expect.poll(() => statusWith(value)).toBe(401);
});

test("someone in no listed group is not let in, and someone who is revoked is put out", async () => {
  await (await signIn("guest")).getByText("guest@example.com is in no group").waitFor();
  const { value } = (await sessionOf(await signIn("leaver")))!;
  expect(await statusWith(value)).toBe(200);
  appendFileSync(keys, '[[person]]\nname = "leaver@example.com"\nrevoked = true\n');
  await expect.poll(() => statusWith(value)).toBe(403);
});

test("someone who is removed at the provider keeps their session, and cannot sign in again", async () => {
  const { value } = (await sessionOf(await signIn("developer")))!;
  onTestFinished(() => void (provider.userinfo = {}));
  provider.userinfo = { groups: [] };
  expect(await statusWith(value)).toBe(200);
  await (await signIn("developer")).getByText("developer@example.com is in no group").waitFor();
});

/** Signs in with more claims in the ID token, and gives a way to call the API with that session. */
async function signInWith(name: string, claims: object, key = provider.publishedKey) {
  onTestFinished(() => void (provider.tamper = (token) => token));
  provider.tamper = (token) => provider.rewrite(token, claims, key);
  const headers = { authorization: `Bearer ${(await sessionOf(await signIn(name)))?.value}` };
  return async (path: string, body?: object) => {
    const request = { headers, method: body ? "POST" : "GET", body: JSON.stringify(body) };
    return (await fetch(`${cluster.pageUrl}/api/v1/${path}`, request)).json();
  };
}

test("a token that was issued to this client may name further audiences", async () => {
  const ask = await signInWith("operator", { aud: ["a project", CLIENT.client_id], azp: CLIENT.client_id });
  expect(JSON.stringify(await ask("me"))).toContain("operator@example.com");
});

test("each scope reaches the services of the groups that give it, and no others", async () => {
  const ask = await signInWith("ann", { groups: ["billing", "team-cart"] });
  expect((await ask("usage?service=payments")).patterns ?? []).toEqual([]);
  expect((await ask("usage?service=cart")).patterns).toHaveLength(1);
  expect((await ask("me")).services).toEqual(["cart*"]);
});

test("scopes of two groups add up on one route", async () => {
  const sample = async (...groups: string[]) => {
    const ask = await signInWith("ann", { groups });
    return (await ask("purges", { query: "paid", signal: "logs", from: "now-1h", dry_run: true })).sample ?? [];
  };
  expect(await sample("privacy", "sre")).toHaveLength(2);
  expect(JSON.stringify(await sample("privacy", "team-cart"))).not.toContain("payments");
});

test("a person is revoked by their address or their sub, wherever the provider states those", async () => {
  for (const [sub, revoked] of Object.entries({ first: "first@example.com", second: "second" })) {
    const ask = await signInWith(sub, { groups: ["sre"] });
    expect((await ask("me")).subject).toBe(`user:${sub}@example.com`);
    appendFileSync(keys, `[[person]]\nname = "${revoked}"\nrevoked = true\n`);
    await expect.poll(async () => JSON.stringify(await ask("me"))).toContain("has been revoked");
  }
});

test("an address that userinfo calls unverified is not the name", async () => {
  onTestFinished(() => void (provider.userinfo = {}));
  provider.userinfo = { email_verified: false };
  const ask = await signInWith("operator", { email: "operator@example.com" });
  expect((await ask("me")).subject).toBe("user:operator");
});

test("a token with the address and the groups is enough while userinfo is down", async () => {
  onTestFinished(() => void (provider.isUserinfoDown = false));
  provider.isUserinfoDown = true;
  const ask = await signInWith("ann", { email: "ann@example.com", groups: ["sre"] });
  expect((await ask("me")).subject).toBe("user:ann@example.com");
});

test("the provider's new signing key counts at once", async () => {
  onTestFinished(() => void (provider.publishedKey = undefined));
  await signIn("operator");
  provider.publishedKey = newSigningKey();
  expect((await (await signInWith("operator", {}))("me")).subject).toBe("user:operator@example.com");
});

test("forged, expired and replayed tokens are refused", async () => {
  onTestFinished(() => void (provider.tamper = (token) => token));
  let earlier = "";
  // The control, in which the groups are in the token itself.
  provider.tamper = (token) => (earlier = provider.rewrite(token, { groups: ["sre"] }));
  const page = await signIn("guest");
  await expectTotal(page, "2 logs");
  await page.context().clearCookies({ name: "stratum_session" });

  const cases: [RegExp, (token: string) => string][] = [
    [/signature/i, (token) => provider.rewrite(token, { groups: ["sre"] }, newSigningKey())],
    [/signature|parse/i, (token) => `${encoded({ alg: "none" })}.${token.split(".")[1]}.`],
    [/expired/i, (token) => provider.rewrite(token, { exp: 1_700_000_000 })],
    [/audience/i, (token) => provider.rewrite(token, { aud: "another client" })],
    [/audience/i, (token) => provider.rewrite(token, { aud: [CLIENT.client_id, "another client"] })],
    [/audience/i, (token) => provider.rewrite(token, { aud: [CLIENT.client_id, "another"], azp: "another" })],
    [/audience/i, (token) => provider.rewrite(token, { aud: ["a project", "another"], azp: CLIENT.client_id })],
    [/issuer/i, (token) => provider.rewrite(token, { iss: `${provider.issuer}/another` })],
    [/nonce/i, () => earlier],
  ];
  for (const [reason, tamper] of cases) {
    provider.tamper = tamper;
    const refusal = await page.goto(`${cluster.pageUrl}/auth/login`);
    expect([refusal!.status(), await sessionOf(page)]).toEqual([401, undefined]);
    expect(await refusal!.text()).toMatch(reason);
  }
});

test("the provider's answer holds once, and only for the browser that asked", async () => {
  const page = await open("/auth/login");
  const [login] = await page.context().cookies(`${cluster.pageUrl}/auth/callback`);
  const callback = page.waitForRequest(/\/auth\/callback\?code/);
  await enterName(page, "operator");
  const replay = async (cookie: string) => (await fetch((await callback).url(), { headers: { cookie } })).text();
  expect(await replay("")).toContain("did not begin in this browser");
  expect(await replay(`${login!.name}=${login!.value}`)).toContain("invalid_grant");
});

const stratum = (...args: string[]) =>
  promisify(execFile)(`${BINARIES}stratum`, args, {
    env: { STRATUM_URL: cluster.pageUrl, XDG_CONFIG_HOME: folder, BROWSER: "/bin/true" },
  });

async function logIn(name: string, ...flags: string[]) {
  const login = stratum("login", ...flags);
  let said = "";
  login.child.stderr!.on("data", (text) => (said += text));
  await expect.poll(() => said).toMatch(/http\S+\n/);
  const page = await enterName(await open(/http\S+/.exec(said)![0]), name);
  if (flags.length) login.child.stdin!.end(`${/ticket_\S+/.exec(await page.innerText("body"))![0]}\n`);
  expect((await login).stderr).toContain(`Signed in as ${name}@example.com`);
}

test("`stratum login` serves the other commands, and an administrator learns who asked for an id", async () => {
  await logIn("developer");
  expect(JSON.parse((await stratum("search", "user_4821", "--json")).stdout).service).toBe("cart");
  await expect(stratum("audit")).rejects.toMatchObject({ code: 4 });
  await stratum("logout");
  await expect(stratum("search")).rejects.toMatchObject({ code: 4 });

  await logIn("operator", "--no-browser");
  const askers = () => stratum("audit", "tenant:shop", "--asked-for", "user_4821").then(({ stdout }) => stdout, String);
  await expect.poll(askers).toContain("user:developer@example.com POST /api/v1/search ?");

  const following = stratum("audit", "tenant:shop", "--asked-for", "user_4821", "--follow");
  following.catch(() => {});
  onTestFinished(() => void following.child.kill());
  let followed = "";
  following.child.stdout!.on("data", (text) => (followed += text));
  await expect.poll(() => followed).toContain("user:developer@example.com");
  await stratum("search", "service:payments paid");
  await stratum("search", "service:cart user_4821");
  await expect.poll(() => followed).toContain("service:cart ?");
  expect(followed).not.toContain("service:payments");

  const page = await signIn("operator");
  await page.getByTitle("Your account").click();
  await page.getByRole("button", { name: "Audit trail" }).click();
  await page.getByTitle("Your account").getByText("Audit trail").click();
  await page.getByLabel("Value", { exact: true }).fill("user_4821");
  await page.keyboard.press("Enter");
  await page.waitForURL(/fingerprints/);
  await results(page).filter({ hasText: "user:developer@example.com" }).waitFor();
});

test("a restore ends the sessions from before it, whose sign-outs the backup may lack", async () => {
  const { value: before } = (await sessionOf(await signIn("operator")))!;
  const restored = await cluster.onBackup("all");
  const statusThere = async (token: string) =>
    (await fetch(`${restored}/api/v1/me`, { headers: { cookie: `stratum_session=${token}` } })).status;
  expect(await statusThere(before)).toBe(401);
  expect(await statusWith(before)).toBe(200);

  provider.serve([cluster.pageUrl, restored], { operator: ["sre"] });
  const { value: after } = (await sessionOf(await enterName(await open(`${restored}/auth/login`), "operator")))!;
  expect(await statusThere(after)).toBe(200);
});

test("a restore on a folder admits no earlier session, from its first moment", async () => {
  provider.serve([cluster.pageUrl], { operator: ["sre"] });
  const { value: before } = (await sessionOf(await signIn("operator")))!;
  const restored = await cluster.onBackup("all", await cluster.newFolder());
  expect((await fetch(`${restored}/api/v1/me`, { headers: { authorization: `Bearer ${before}` } })).status).toBe(401);
});

test("a node that answers from a backup takes only the sessions that began at it", async () => {
  provider.serve([cluster.pageUrl], { operator: ["sre"] });
  const { value: before } = (await sessionOf(await signIn("operator")))!;
  const [first, second] = [await cluster.onBackup("query"), await cluster.onBackup("query")];
  const { value: since } = (await sessionOf(await signIn("operator")))!;
  const call = async (node: string, token: string, method = "GET", path = "/api/v1/me") =>
    (await fetch(node + path, { method, headers: { authorization: `Bearer ${token}` } })).status;
  expect([await call(first, before), await call(first, since), await statusWith(since)]).toEqual([401, 401, 200]);

  provider.serve([first], { operator: ["sre"] });
  const { value: own } = (await sessionOf(await enterName(await open(`${first}/auth/login`), "operator")))!;
  expect([await call(first, own), await call(second, own), await statusWith(own)]).toEqual([200, 401, 401]);
  expect(await call(first, own, "POST", "/auth/logout")).toBeLessThan(300);
  expect(await call(first, own)).toBe(401);
});
