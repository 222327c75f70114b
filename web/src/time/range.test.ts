import { expect, test } from "vitest";
import { duration, fromNanos, toNanos } from "./format";
import { describe, mayRound, move, parseEnd, within } from "./range";

const at = (time: string) => `2027-01-01T${time}:00Z`;

test.each([
  ["15m", "now-15m"],
  [" now ", "now"],
  ["2027-01-01 04:30", at("04:30")],
  ["2027-01-01T10:00:00+05:30", at("04:30")],
  ["2027-13-01", undefined],
  ["yesterday", undefined],
])("%s is read as an end of a range", (text, end) => expect(parseEnd(text, "utc")).toBe(end));

test.each([
  ["now-1h", "now", "Last hour"],
  ["now-15m", "now", "Last 15 minutes"],
  [at("04:00"), at("05:00"), "Jan 01 04:00 – 05:00"],
  [at("04:00"), "2027-01-02T05:00:01Z", "Jan 01 04:00:00 – Jan 02 05:00:01"],
  ["nonsense", "now", "nonsense – now"],
])("%s to %s is described", (from, to, text) => expect(describe({ from, to }, "utc")).toBe(text));

test("a range moves and widens, but not into the future", () => {
  const [hour, nowMs] = [{ from: "now-1h", to: "now" }, Date.parse(at("05:00"))];
  expect(move(hour, -0.5, -0.5, nowMs)).toEqual({ from: at("03:30"), to: at("04:30") });
  expect(move(hour, -0.5, 0.5, nowMs)).toEqual({ from: at("03:00"), to: at("05:00") });
});

test("times keep their nanoseconds", () => {
  expect(fromNanos(toNanos("2027-01-01T04:59:59.999999999Z") + 2n)).toBe("2027-01-01T05:00:00.000000001Z");
});

test("durations take the unit that suits them", () => {
  expect([0, 999, 1234, 250e6, 90e9].map((nanos) => duration(nanos))).toEqual([
    "0",
    "999 ns",
    "1.23 µs",
    "250 ms",
    "1.5 min",
  ]);
});

test.each([
  [{ from: "now-1h", to: "now" }, true],
  [{ from: "now-1m", to: "now" }, false],
  [{ from: "now-2h", to: "now-1h" }, false],
  [{ from: "2020-01-01T04:01:07Z", to: "now" }, false],
  [{ from: at("04:01"), to: at("09:01") }, false],
  [{ from: at("04:01"), to: at("09:01"), snapshot: "7" }, true],
  [{ from: at("04:01"), to: "2027-01-01T09:01:00.000000001Z", snapshot: "7" }, false],
])("whether %j may be rounded", (range, may) => expect(mayRound(range)).toBe(may));

test("a stretch of a chart stays within its answer's bounds, to the nanosecond", () => {
  const bounds = { from: "2027-01-01T04:00:00.000000500Z", to: "2027-01-01T04:59:30.000000000Z" };
  const bars = (from: string, to: string) => ({ fromMs: Date.parse(at(from)), toMs: Date.parse(at(to)) });
  expect(within(bars("04:00", "05:00"), bounds)).toEqual({
    from: "2027-01-01T04:00:00.0000005Z",
    to: "2027-01-01T04:59:30Z",
  });
  expect(within(bars("04:10", "04:20"), bounds)).toEqual({ from: at("04:10"), to: at("04:20") });
});

test.each([
  ["2026-11-30 9:00", "2026-11-30T09:00:00Z"],
  ["2028-02-29", "2028-02-29T00:00:00Z"],
  ["2026-11-31 09:00", undefined],
  ["2027-02-29", undefined],
  ["2027-13-01", undefined],
])("the typed end %s is %s", (text, end) => expect(parseEnd(text, "utc")).toBe(end));
