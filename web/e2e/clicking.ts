// Clicks at random in Explore, and compares each figure with the search that it leads to.

import type { Locator, Page } from "playwright-core";
import { expect } from "vitest";

/** The same numbers in every run. */
let seed = 1;
export const below = (count: number) => (seed = (seed * 48_271) % 2_147_483_647) % count;
export const pick = <T>(values: T[]) => values[below(values.length)]!;

const numberIn = (text: string) => parseInt(text.replaceAll(",", ""));

/** Waits for the list, which may come later than the count does. */
async function anyOf(all: Locator) {
  await all.first().waitFor();
  return all.nth(below(await all.count()));
}

/** The histogram's count, once nothing is loading. */
export async function settledTotal(page: Page): Promise<number> {
  await page.getByTestId("total").filter({ hasText: /\d/ }).waitFor();
  await page.locator("[aria-busy=true], .spinner").first().waitFor({ state: "detached" });
  return numberIn(await page.getByTestId("total").innerText());
}

/** Does something that changes the search, and gives the count of the new one. */
export async function totalAfter(page: Page, act: () => Promise<unknown>): Promise<number> {
  await settledTotal(page);
  await Promise.all([page.waitForResponse("**/search/histogram"), act()]);
  return settledTotal(page);
}

/** Clicks the first of `item`'s buttons, which keeps `count` rows, or the second, which leaves them out. */
async function check(page: Page, item: Locator, count: number, isLeftOut: boolean) {
  const total = await settledTotal(page);
  await item.hover();
  const found = await totalAfter(page, () => item.getByRole("button").nth(Number(isLeftOut)).click());
  expect(found, page.url()).toBe(isLeftOut ? total - count : count);
  expect(await totalAfter(page, () => page.goBack())).toBe(total);
}

export async function checkSidebar(page: Page, clicks: number) {
  for (let click = 0; click < clicks;) {
    await settledTotal(page);
    const field = await anyOf(page.locator(".field"));
    const closed = field.locator("[aria-expanded=false]");
    if ((await closed.count()) > 0) await closed.click();
    await field.getByText("Counting…").waitFor({ state: "detached" });
    // Long values are not listed.
    if ((await field.locator(".value").count()) === 0) continue;
    const value = await anyOf(field.locator(".value"));
    await check(page, value, numberIn((await value.locator(".muted").getAttribute("title"))!), click++ % 2 === 1);
  }
}

export async function checkPatterns(page: Page, clicks: number) {
  await page.getByRole("button", { name: "Patterns" }).click();
  for (let click = 0; click < clicks; click++) {
    await page.locator(".pattern").first().waitFor();
    await settledTotal(page);
    const pattern = await anyOf(page.locator(".pattern"));
    await check(page, pattern, numberIn(await pattern.locator("b").innerText()), click % 2 === 1);
  }
  await page.getByRole("button", { name: "Rows", exact: true }).click();
}

/** "Only this" finds something, and "Leave out this" the rest. */
export async function checkRows(page: Page, clicks: number) {
  const total = await settledTotal(page);
  for (let click = 0; click < clicks; click++) {
    await page.locator(".list-row.result").nth(below(10)).click();
    const properties = page.locator(".properties > div");
    const property = await anyOf(properties);
    await property.hover();
    const count = await totalAfter(page, () => property.getByRole("button").first().click());
    expect([count > 0, count <= total], page.url()).toEqual([true, true]);
    await totalAfter(page, () => page.goBack());
    await check(page, property, count, true);
  }
}
