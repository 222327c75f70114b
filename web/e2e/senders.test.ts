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
