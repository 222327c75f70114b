import { expect, test } from "vitest";
import { healthSql, rank, summarise, trends } from "./health";

test("an outage outranks a giant's everyday errors and a tiny service's only one", () => {
  const counts = [
    ["giant", "UNSET", 990_000],
    ["giant", "ERROR", 10_000],
    ["tiny", "ERROR", 1],
    ["down", "OK", 600],
    ["down", "ERROR", 400],
    ["well", "OK", 9],
  ];
  expect(rank(summarise(counts), "worst").map(({ service }) => service)).toEqual(["down", "giant", "tiny", "well"]);
});

test("a service's name cannot break out of the SQL", () => {
  const sql = healthSql({ signal: "spans", query: "", from: "a", to: "b" }, "counts", {
    stepMs: 1000,
    services: ["x') OR ('"],
  });
  expect(sql).toContain("service IN ('x'') OR (''')");
});

test("a steady rate is drawn flat to both ends of the range", () => {
  const counts = [1, 10, 5].map((count, index) => ["shop", new Date(index * 1000).toISOString(), "ERROR", count]);
  expect(trends({ fromMs: 900, toMs: 2500 }, 1000, counts).get("shop")!.errors).toEqual([null, 10, 10]);
});
