// The web UI on a cluster that has keys.

import { createHash } from "node:crypto";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { afterAll, expect, test } from "vitest";
import { expectTotal, setUp } from "./browser";
import { logs } from "./otlp";

const folder = mkdtempSync(join(tmpdir(), "stratum-keys-"));
const entry = (key: string, scope: string) =>
  `[[key]]\nsha256 = "${createHash("sha256").update(key).digest("hex")}"\ntenant = "shop"\nscopes = ["${scope}"]\n`;
writeFileSync(join(folder, "keys.toml"), entry("quill", "write") + entry("sesame", "read"));
afterAll(() => rmSync(folder, { recursive: true }));

const { cluster, open } = setUp(["--keys", join(folder, "keys.toml")]);

test("the web UI asks until it has a key that reads, keeps it out of the address, and can forget it", async () => {
  await cluster.send("/v1/logs", logs({}, [{ ms: Date.now() - 1000, body: "secret" }]), "quill");
  const page = await open("/");
  const enter = async (key: string) => {
    await page.getByRole("dialog").getByLabel("Key", { exact: true }).fill(key);
    await page.keyboard.press("Enter");
  };
  await enter("wrong");
  await page.getByText("Your key was refused").waitFor();
  await enter("quill");
  await page.getByText("This key may not read").waitFor();
  await page.getByRole("button", { name: "Enter a key" }).click();
  await enter("sesame");
  await expectTotal(page, "1 log");

  await page.reload();
  await expectTotal(page, "1 log");
  expect(page.url()).not.toContain("sesame");

  await page.getByRole("button", { name: "Forget my key" }).click();
  await page.getByRole("dialog", { name: "This Stratum needs a key" }).waitFor();
});
