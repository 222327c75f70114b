import { expect, test } from "vitest";
import type { Row } from "../api/search";
import { itemProperties, findRow, propertiesOf, rowKey, valueOf } from "./row";

const row = (body: string, attributes = {}): Row => ({
  ...{ time: "2027-01-01T00:00:00.000000001Z", service: "shop", host: null, trace_id: null, span_id: null },
  ...{ body, attributes, resource: { zone: "b" } },
});

test("a key finds its row among others of the same time, and among its twins", () => {
  const rows = [row("a"), row("b"), row("a"), row("a")];
  expect(rows.map((_, index) => findRow(rows, rowKey(rows, index)))).toEqual([0, 1, 2, 3]);
  expect(findRow([row("b")], rowKey(rows, 0))).toBe(-1);
});

test("every attribute is read back by the name that it is given", () => {
  const attributes = { service: "1", "a b": "2", "resource.zone": "3", plain: "4" };
  for (const { name, value } of propertiesOf("attributes", attributes))
    expect(valueOf(row("", attributes), name)).toBe(value);
  expect(["service", "zone", "constructor"].map((name) => valueOf(row("", attributes), name))).toEqual([
    "shop",
    "b",
    undefined,
  ]);
});

test("an event's map has members, and its text has none", () => {
  const properties = itemProperties("events", { name: "retry", attributes: { map: { k: ["a"] }, text: '{"k": 1}' } });
  expect(properties.map(({ key, name, value }) => [key, name, value])).toEqual([
    ["name", "events.name", "retry"],
    ["map.k[0]", "events.attributes.map.k", "a"],
    ["text", "events.attributes.text", '{"k": 1}'],
  ]);
});
