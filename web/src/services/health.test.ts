import { expect, test } from "vitest";
import { measureSql, rank, summarise, trends, type Health } from "./health";

test("an outage outranks a giant's everyday errors and a tiny service's only one", () => {
  const counts = [
    ["giant", "UNSET", 990_000],
    ["giant", "ERROR", 10_000],
    ["tiny", "ERROR", 1],
    ["down", "OK", 600],
    ["down", "ERROR", 400],
    ["well", "OK", 9],
  ];
  expect(rank(summarise("logs", counts), "worst").map(({ service }) => service)).toEqual([
    "down",
    "giant",
    "tiny",
    "well",
  ]);
});

test("a worker that answers only health checks, and whose jobs fail, outranks a stray error and no outage", () => {
  const totals = [
    ["stray", "ERROR", "SERVER", 1],
    ["worker", "OK", "SERVER", 360],
    ["worker", "ERROR", "INTERNAL", 500],
    ["down", "ERROR", "SERVER", 10],
  ];
  expect(rank(summarise("spans", totals), "worst").map(({ service }) => service)).toEqual(["down", "worker", "stray"]);
});

test("a service is measured by the first group of kinds that it has", () => {
  const measured = (...kinds: string[]) => {
    const totals = kinds.map((kind, at) => ["shop", "ERROR", kind, 10 ** at]);
    const [{ total, otherErrors }] = summarise("spans", totals) as [Health];
    return [total, otherErrors];
  };
  expect(measured("SERVER", "CONSUMER", "UNSPECIFIED", "CLIENT")).toEqual([11, 1100]);
  expect(measured("CLIENT", "INTERNAL", "UNSPECIFIED")).toEqual([110, 1]);
  expect(measured("CLIENT", "PRODUCER")).toEqual([11, 0]);
});

test("a service's name cannot break out of the SQL", () => {
  const services = summarise("spans", [["x') OR ('", "OK", "CLIENT", 1]]);
  const sql = measureSql({ signal: "spans", query: "", from: "a", to: "b" }, "counts", services, 1000);
  expect(sql.match(/service IN .{15}/g)).toEqual(Array(2).fill("service IN ('x'') OR (''')"));
});

test("a steady rate is drawn flat to both ends of the range", () => {
  const counts = [1, 10, 5].map((count, index) => ["shop", new Date(index * 1000).toISOString(), "ERROR", count]);
  expect(trends({ fromMs: 900, toMs: 2500 }, 1000, counts).get("shop")!.errors).toEqual([null, 10, 10]);
});
