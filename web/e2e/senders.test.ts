// A runaway service is named, and muted from the page.

import { expect, test } from "vitest";
import { press, setUp } from "./browser";
import { logs } from "./otlp";

const { cluster, open } = setUp();

const send = (service: string, count: number) =>
  cluster.send(
    "/v1/logs",
    logs(
      { "service.name": service },
      Array.from({ length: count }, (_, at) => ({ ms: Date.now(), body: `line ${at}` })),
    ),
  );

test("the heaviest sender comes first, and can be muted until that is lifted", async () => {
  await send("quiet", 1);
  await send("<b>loud</b>", 200);
  const page = await open("/storage?tab=senders");
  const items = (name: string) => page.getByRole("list", { name }).getByRole("listitem");
  await items("Senders").getByText("<b>loud</b>").waitFor();
  expect(await items("Senders").locator("b").allTextContents()).toEqual(["<b>loud</b>", "quiet"]);

  await press(page, "Choose <b>loud</b>");
  await page.getByText("All", { exact: true }).click();
  await press(page, "Reject all logs");
  await items("Mutes").getByText("all logs, until").waitFor();
  await expect.poll(() => send("<b>loud</b>", 1).then(() => "stored", String)).toContain("muted");

  await press(page, "Lift");
  await items("Mutes").getByText("None").waitFor();
  await expect.poll(() => send("<b>loud</b>", 1).then(() => "stored", String)).toBe("stored");
});

const listed = async () =>
  ((await (await fetch(`${cluster.pageUrl}/api/v1/mutes`)).json()).mutes as { service: string }[]).map(
    (it) => it.service,
  );

test("a typed name is trimmed, an unknown one is warned of, and a double click lifts one mute", async () => {
  await send("ledger", 1);
  const page = await open("/storage?tab=senders");
  const mutes = page.getByRole("list", { name: "Mutes" }).getByRole("listitem");
  const typed = page.getByLabel("Service to mute");
  await typed.fill("  ");
  expect(await page.getByRole("button", { name: "Reject" }).isDisabled()).toBe(true);
  for (const name of ["ledger ", "Ledger"]) {
    await typed.fill(name);
    await typed.press("Enter");
    await mutes.getByText(name.trim(), { exact: true }).waitFor();
  }
  expect((await listed()).sort()).toEqual(["Ledger", "ledger"]);
  await mutes.getByRole("alert").waitFor();
  expect(
    await mutes
      .filter({ has: page.getByRole("alert") })
      .locator("b")
      .allTextContents(),
  ).toEqual(["Ledger"]);

  const lift = mutes.getByRole("button", { name: "Lift" });
  await lift.first().click();
  await expect.poll(() => lift.count()).toBe(1);
  await expect.poll(() => lift.isEnabled()).toBe(true);
  await lift.dispatchEvent("click", { detail: 2 });
  expect(await lift.isEnabled()).toBe(true);
  expect(await listed()).toHaveLength(1);
  await lift.click();
  await mutes.getByText("None").waitFor();
});

test("a search and the list of senders say whether logs are being lost now", async () => {
  await send("chatty", 50);
  const page = await open("/storage?tab=senders");
  await press(page, "Choose chatty");
  await press(page, "Reject logs at info or below");
  await page.getByRole("list", { name: "Senders" }).getByText("are being lost").waitFor();
  const search = await open("/logs?q=service:chatty&as=patterns");
  await search.getByRole("list", { name: "Patterns" }).waitFor();
  await search.getByRole("note").getByText("Still muted, and losing logs now: chatty").waitFor();
  expect(await search.getByRole("note").filter({ hasText: "muted" }).count()).toBe(1);
  await press(page, "Lift");
  await search.getByRole("note").getByText("That has ended").waitFor();
});

test("a rule names the mute that thins it, and its form warns of time that it never reads", async () => {
  await send("watched", 1);
  const rule = { query: "service:watched | stats count()", window: "1m", every: "1s", delay: "0s", above: 1e9 };
  await cluster.save("alerts/Watched", rule);
  const page = await open("/storage?tab=senders");
  await press(page, "Choose watched");
  await press(page, "Reject logs at info or below");
  const rules = await open("/alerts");
  await rules.getByRole("note").getByText("lacks the muted logs of watched").waitFor();
  await rules.getByRole("link", { name: "Watched" }).click();
  await rules.getByLabel("Every", { exact: true }).fill("5m");
  await rules.getByRole("note").getByText("never reads the time between two windows").waitFor();
});
