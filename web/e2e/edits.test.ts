// What the editor of a rule keeps.

import { expect, test } from "vitest";
import { press, setUp } from "./browser";
import { logs } from "./otlp";

const { cluster, open } = setUp();

const send = (service: string, ms: number) =>
  cluster.send("/v1/logs", logs({ "service.name": service }, [{ ms, body: "beat" }]));
const get = async (path: string) => (await fetch(`${cluster.pageUrl}/api/v1/${path}`)).json();

test("a change of a rule's Every keeps its history, and a dead service's alert", async () => {
  const query = "service:dead | stats count() by service";
  await cluster.save("alerts/Beats", { query, window: "5s", every: "1s", delay: "0s", below: 1 });
  const status = async () => (await get("alerts")).rules[0];
  // The second life ends the first death's alert, which makes a history.
  for (let life = 0; life < 2; life++) {
    let lastMs = 0;
    await expect.poll(() => send("dead", (lastMs = Date.now())).then(status)).toMatchObject({ state: "ok" });
    await expect.poll(async () => Date.parse((await status()).firing[0]?.began)).toBeGreaterThan(lastMs + 4_999);
  }
  const page = await open("/alerts?name=Beats");
  const alerts = page.getByRole("list", { name: "Its alerts" }).getByRole("listitem").filter({ hasText: "=dead" });
  await alerts.first().waitFor();
  const before = await alerts.allInnerTexts();
  expect(before.join()).toMatch(/^firing.*ended/s);

  await page.getByLabel("Every", { exact: true }).fill("2s");
  await press(page, "Save");
  const rules = page.getByRole("list", { name: "Rules" });
  await rules.waitFor();
  expect((await get("saved/alerts/Beats")).every).toBe("2s");
  // A rule that is saved later is judged only once the nodes have read the edit too.
  await cluster.save("alerts/Later", { query, window: "5s", every: "2s", delay: "0s", below: 1, for: "10s" });
  await rules.getByRole("listitem").filter({ hasText: "Later" }).getByText("firing").waitFor();
  await rules.getByRole("link", { name: "Beats" }).click();
  await page.getByRole("heading", { name: "Beats" }).waitFor();
  expect(await alerts.allInnerTexts()).toEqual(before);
});
