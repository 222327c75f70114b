// What the page of a firing rule says while its webhook fails.

import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { afterAll, beforeAll, expect, test } from "vitest";
import { setUp } from "./browser";

let refusals = 0;
const webhook = createServer((_, response) => {
  refusals++;
  response.writeHead(500).end();
});
await once(webhook.listen(0, "127.0.0.1"), "listening");
afterAll(() => void webhook.close());

const { cluster, open } = setUp(["--alert-webhook", `http://127.0.0.1:${(webhook.address() as AddressInfo).port}/`]);

beforeAll(async () => {
  await cluster.save("alerts/Quiet", { query: "| stats count()", window: "1m", every: "1s", below: 1 });
  while (refusals < 2) await once(webhook, "request");
});

test("a webhook that fails is shown", async () => {
  const page = await open("/alerts?name=Quiet");
  await page.getByRole("list", { name: "Its alerts" }).waitFor();
  expect(await page.innerText("main")).toMatch(/webhook|receiver/i);
});
