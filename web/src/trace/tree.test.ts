import { expect, test } from "vitest";
import { buildTrace, findSpan, visibleSpans, type Span } from "./tree";

/** Id, parent, start and end. Times are too large for a double, as real ones are. */
type Sketch = [string, string | undefined, number, number];
const nanos = (time: number) => String(1_800_000_000_000_000_000n + BigInt(time));

function build(...sketches: Sketch[]) {
  const spans = sketches.map(([spanId, parentSpanId, start, end]) => ({
    spanId,
    parentSpanId,
    startTimeUnixNano: nanos(start),
    endTimeUnixNano: nanos(end),
  }));
  return buildTrace([{ scopeSpans: [{ spans }] }]);
}
const outline = (spans: Span[]) => spans.map(({ id, depth }) => ".".repeat(depth) + id).join(" ");
const path = (spans: Span[]) =>
  Object.fromEntries(spans.map(({ id, critical }) => [id, critical.map((it) => it.join("-")).join(" ")]));

const TREE: Sketch[] = [
  ["c", "r", 5, 9],
  ["r", undefined, 0, 10],
  ["b", "a", 2, 3],
  ["a", "r", 1, 4],
  ["d", "r", 6, 8],
];

test("children follow their parent, in the order in which they began", () => {
  expect(outline(build(...TREE).spans)).toBe("r .a ..b .c .d");
});

test("orphans, circles and repeated ids are each shown once", () => {
  const trace = build(["o", "gone", 0, 1], ["x", "y", 1, 2], ["y", "x", 2, 3], ["s", "s", 3, 4], ["o", "gone", 4, 5]);
  expect(outline(trace.spans)).toBe("o o x .y s");
});

test("the critical path passes over work that ran in another's shadow", () => {
  const { spans } = build(
    ["r", undefined, 0, 10],
    ["slow", "r", 1, 9],
    ["shadowed", "r", 2, 8],
    ["inner", "slow", 3, 5],
  );
  expect(path(spans)).toEqual({ r: "0-1 9-10", slow: "1-3 5-9", inner: "3-5", shadowed: "" });
});

test("the critical path stays inside the parent", () => {
  const { spans } = build(["r", undefined, 0, 10], ["overrun", "r", 8, 20], ["after", "r", 12, 30]);
  expect(path(spans)).toEqual({ r: "0-8", overrun: "8-10", after: "" });
});

test("a chain of 30,000 spans does not overflow the stack", () => {
  const spans = Array.from({ length: 30_000 }, (_, n) => ({
    spanId: `${n}`,
    parentSpanId: `${n - 1}`,
    startTimeUnixNano: nanos(n),
    endTimeUnixNano: nanos(60_000 - n),
  }));
  const last = buildTrace([{ scopeSpans: [{ spans }] }]).spans.at(-1)!;
  expect([last.depth, last.critical]).toEqual([29_999, [[29_999, 30_001]]]);
});

test("folding hides what is below, and a filter keeps what is above", () => {
  const { spans } = build(...TREE);
  expect(outline(visibleSpans(spans, new Set(["a"]), () => true))).toBe("r .a .c .d");
  expect(outline(visibleSpans(spans, new Set(), ({ id }) => id === "b"))).toBe("r .a ..b");
});

test("a service has the name that searches know it by", () => {
  const services = [{}, { stringValue: "" }, { intValue: "7" }].map((value) => {
    const resource = { attributes: [{ key: "service.name", value }] };
    return buildTrace([{ resource, scopeSpans: [{ spans: [{ spanId: "a" }] }] }]).spans[0]!.service;
  });
  expect(services).toEqual(["unknown_service", "", "7"]);
});

test("Kubernetes names a service that states none", () => {
  const attributes = [
    { key: "k8s.pod.name", value: { stringValue: "cart-x7" } },
    { key: "k8s.deployment.name", value: { stringValue: "cart" } },
  ];
  const { spans } = buildTrace([{ resource: { attributes }, scopeSpans: [{ spans: [{ spanId: "a" }] }] }]);
  expect(spans[0]!.service).toBe("cart");
});

test("a server span with its client's id lies between that and its own calls, and is found by itself", () => {
  const group = (service: string, ...spans: [string, string | undefined, number, number][]) => ({
    resource: { attributes: [{ key: "service.name", value: { stringValue: service } }] },
    scopeSpans: [
      { spans: spans.map(([spanId, parentSpanId, kind, at]) => ({ spanId, parentSpanId, kind, ...times(at) })) },
    ],
  });
  const times = (at: number) => ({ startTimeUnixNano: nanos(at), endTimeUnixNano: nanos(9) });
  // The server's clock is behind.
  const trace = buildTrace([
    group("web", ["r", undefined, 2, 0], ["c", "r", 3, 2]),
    group("api", ["c", "r", 2, 1], ["d", "c", 3, 3]),
  ]);
  expect(outline(trace.spans)).toBe("r .c ..c ...d");
  expect(trace.spans.map(({ key }) => findSpan(trace, key)?.service)).toEqual(["web", "web", "api", "api"]);
  expect(findSpan(trace, "c", "api")).toBe(trace.spans[2]);
  expect(outline(visibleSpans(trace.spans, new Set([trace.spans[2]!.key]), () => true))).toBe("r .c ..c");
});
