// A page that is left open keeps up, or says that it does not.

import { beforeAll, expect, test } from "vitest";
import { address, copyLink, csv, expectTotal, results, setUp } from "./browser";
import { logs } from "./otlp";

const { cluster, open } = setUp();
const MINUTE_MS = 60_000;
const RULE = { query: "| stats count()", window: "1h", every: "1s", above: 0 };

const send = (service: string, minutesAgo: number[]) =>
  cluster.send(
    "/v1/logs",
    logs(
      { "service.name": service },
      minutesAgo.map((minutes) => ({ ms: Date.now() - minutes * MINUTE_MS, body: `age=${minutes}` })),
    ),
  );
const ages = (texts: string[]) => texts.flatMap((text) => /age=(\d+)/.exec(text)?.[1] ?? []).map(Number);

beforeAll(() => send("web", [5]));

test("the list of rules follows what others save", async () => {
  await cluster.save("alerts/Old", { ...RULE, above: 70 });
  const page = await open("/alerts");
  await page.getByText("above 70 in 1h").waitFor();
  await Promise.all([cluster.save("alerts/Old", { ...RULE, above: 80 }), cluster.save("alerts/Added", RULE)]);
  await page.getByRole("listitem").filter({ hasText: "Added" }).getByText("firing").waitFor();
  await page.getByText("above 80 in 1h").waitFor();
});

test("a dashboard follows what others save, and says when it cannot", async () => {
  const save = (title: string) => cluster.save("dashboards/Wall", { panels: [{ title, query: "| stats count()" }] });
  await save("Before");
  const page = await open("/dashboards?name=Wall");
  await page.getByRole("link", { name: "Before" }).waitFor();
  await save("After");
  await page.getByRole("link", { name: "After" }).waitFor();
  await page.route("**/saved/dashboards", (route) => route.abort());
  await page.getByRole("alert").getByText("may have been changed").waitFor();
});

test("late rows that Live lists are in its CSV and behind its link", async () => {
  await send("late", [25, 40]);
  const page = await open(address("/logs", { q: "service:late", from: "now-15m", live: "1" }));
  await page.getByText("0 arrived").waitFor();
  await send("late", [30, 1, 20]);
  await page.getByText("3 arrived").waitFor();
  expect(ages(await csv(page))).toEqual([1, 20, 30]);
  await page.getByRole("note").getByText("2 late rows").waitFor();
  const linked = await open(await copyLink(page));
  await expectTotal(linked, "4 logs");
  expect(ages(await results(linked).allInnerTexts())).toEqual([1, 20, 25, 30]);
});

test("a link from Live is a range, so it has unlisted rows of a late row's time, as the page says", async () => {
  await send("further", [25]);
  const page = await open(address("/logs", { q: "service:further", from: "now-15m", live: "1" }));
  await page.getByText("0 arrived").waitFor();
  await send("further", [30]);
  await page.getByRole("note").getByText("also has any other rows of that time").waitFor();
  expect(ages(await results(page).allInnerTexts())).toEqual([30]);
  const linked = await open(await copyLink(page));
  await results(linked).first().waitFor();
  expect(ages(await results(linked).allInnerTexts())).toEqual([25, 30]);
});

test("rows that Live's range has moved past stay in its CSV and behind its link", async () => {
  await send("passed", [20]);
  const path = address("/logs", { q: "service:passed", from: "now-30m", live: "1" });
  const page = await open(path, (page) => page.clock.install());
  await page.getByText("0 arrived").waitFor();
  await expectTotal(page, "1 log");
  await page.clock.setSystemTime(Date.now() + 15 * MINUTE_MS);
  await send("passed", [0]);
  await page.getByText("1 arrived").waitFor();
  expect(ages(await results(page).allInnerTexts())).toEqual([0, 20]);
  expect(ages(await csv(page))).toEqual([0, 20]);
  await expectTotal(await open(await copyLink(page)), "2 logs");
});
