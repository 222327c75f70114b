import { expect, test } from "vitest";
import { judgesDuration, parseLimit, spellLimit } from "./limits";

test.each([
  ["500ms", 500e6],
  ["1.1 s", 1.1e9],
  ["2m", 120e9],
  ["30us", 30e3],
  ["250e6", 250e6],
  ["-0.5", -0.5],
  ...["", "5k", "1,000", "5%", "1.2.3", "ms", "1e999"].map((text): [string, undefined] => [text, undefined]),
])("the limit %j is %s", (text, value) => expect(parseLimit(text)?.value).toBe(value));

test.each([0, 500, 1500, 1_000_001, 250e6, 90e9, 100e9, 7200e9, -3e6])("%d ns is read back as it is shown", (nanos) =>
  expect(parseLimit(spellLimit(nanos, true))?.value).toBe(nanos),
);

test.each([
  ["| stats p99.9(duration) as slow, count() by service", true],
  ["| stats count(), p95(duration)", false],
  ["| stats p95(duration) / 1000000", false],
  ["| stats p95(took_ms)", false],
  ["| stats count(), p99(duration) by service | where count>100 | fields service, p99", true],
  ["| stats count(), p99(duration) as slow | fields slow, count", true],
  ["| stats p99(took_ms), p99(duration) | fields p99(duration)", true],
  ["| stats p99(duration), count() by service | fields service, count", false],
])("whether %s judges a duration", (query, does) => expect(judgesDuration({ signal: "spans", query })).toBe(does));
