// A trace as a tree. Nothing here recurses, because a trace may be one chain of 30,000 spans, and nothing trusts
// the data: parents may be missing, ids repeated and clocks skewed, and every span is still shown once.

import { attributeTexts, type OtlpSpan, type ResourceSpans } from "../api/trace";
import { serviceOf } from "./service";

const STATUS_ERROR = 2;
const KIND_SERVER = 2;

export interface Span {
  id: string;
  /** Names it in the address: its id, with a number if an earlier span has that too. */
  key: string;
  name: string;
  service: string;
  failed: boolean;
  /** Nanoseconds since the trace began, which a double holds exactly. */
  start: number;
  end: number;
  depth: number;
  parent?: Span;
  children: Span[];
  /** The stretches in which the trace was waiting for this span and none below it. */
  critical: [start: number, end: number][];
  resource: Record<string, string>;
  raw: OtlpSpan;
}

/** Null for a span without an end, which is drawn at its start. */
export const lengthOf = ({ start, end, raw }: Span) => (Number(raw.endTimeUnixNano ?? 0) === 0 ? null : end - start);

export interface Trace {
  /** Parents before their children, and siblings by their start. */
  spans: Span[];
  startNanos: bigint;
  duration: number;
  /** In order of appearance, each with the number of its colour. */
  services: Map<string, number>;
  failures: number;
  /** How many spans name a parent that is not stored. */
  orphans: number;
}

export function buildTrace(resources: ResourceSpans[]): Trace {
  const stored = resources.flatMap((group) => {
    const resource = attributeTexts(group.resource?.attributes);
    const service = serviceOf(group.resource?.attributes);
    return group.scopeSpans.flatMap(({ spans }) =>
      spans.map((raw) => ({ raw, resource, service, nanos: BigInt(raw.startTimeUnixNano ?? 0) })),
    );
  });
  const startNanos = stored.reduce((first, { nanos }) => (nanos < first ? nanos : first), stored[0]?.nanos ?? 0n);
  const all = stored.map(({ raw, resource, service, nanos }): Span => {
    const start = Number(nanos - startNanos);
    const end = Math.max(start, Number(BigInt(raw.endTimeUnixNano ?? 0) - startNanos));
    const failed = raw.status?.code === STATUS_ERROR;
    return {
      id: raw.spanId,
      key: raw.spanId,
      name: raw.name ?? "",
      service,
      failed,
      start,
      end,
      depth: 0,
      children: [],
      critical: [],
      resource,
      raw,
    };
  });
  all.sort((a, b) => a.start - b.start || (a.id < b.id ? -1 : 1));

  const spans = arrange(all);
  const counts = new Map<string, number>();
  for (const span of spans) {
    const earlier = counts.get(span.id) ?? 0;
    if (earlier > 0) span.key += `.${earlier}`;
    counts.set(span.id, earlier + 1);
  }
  const roots = spans.filter((span) => !span.parent);
  const longest = roots.reduce(
    (best, root) => (root.end - root.start > best.end - best.start ? root : best),
    roots[0]!,
  );
  if (longest) markCriticalPath(longest);
  return {
    spans,
    startNanos,
    duration: spans.reduce((last, span) => Math.max(last, span.end), 1),
    services: new Map([...new Set(spans.map((span) => span.service))].map((service, index) => [service, index])),
    failures: spans.filter((span) => span.failed).length,
    orphans: roots.filter((root) => root.raw.parentSpanId).length,
  };
}

/** By its key. A row has only an id, so its `service` chooses among the spans that share that. */
export function findSpan({ spans }: Trace, key?: string | null, service?: string): Span | undefined {
  return spans.find((span) => span.id === key && span.service === service) ?? spans.find((span) => span.key === key);
}

/**
 * Zipkin's libraries give a call's client span and its server span one id. The client is then the server's parent,
 * and the server is the parent of the spans that name the id.
 */
function arrange(all: Span[]): Span[] {
  const isServer = (span: Span) => span.raw.kind === KIND_SERVER;
  const byId = (spans: Span[]) => new Map(spans.toReversed().map((span) => [span.id, span]));
  const [servers, others] = [byId(all.filter(isServer)), byId(all.filter((span) => !isServer(span)))];
  for (const span of all) {
    const named = span.raw.parentSpanId ?? "";
    span.parent = (isServer(span) ? others.get(span.id) : undefined) ?? servers.get(named) ?? others.get(named);
    span.parent?.children.push(span);
  }
  const ordered = new Set<Span>();
  // Whatever no root reaches hangs from a circle of parents, which is cut.
  for (const root of [...all.filter((span) => !span.parent), ...all]) {
    if (ordered.has(root)) continue;
    root.parent?.children.splice(root.parent.children.indexOf(root), 1);
    root.parent = undefined;
    for (const stack = [root]; stack.length > 0;) {
      const span = stack.pop()!;
      span.depth = span.parent ? span.parent.depth + 1 : 0;
      ordered.add(span);
      for (const child of span.children.toReversed()) stack.push(child);
    }
  }
  return [...ordered];
}

/** Walks back from the end of a span: it was waiting for the child that finished last, and before that child began, for another. */
function markCriticalPath(root: Span) {
  for (const stack = [{ span: root, from: root.start, to: root.end }]; stack.length > 0;) {
    const { span, from, to } = stack.pop()!;
    let cursor = to;
    for (const child of span.children.toSorted((a, b) => b.end - a.end)) {
      const [start, end] = [Math.max(child.start, from), Math.min(child.end, cursor)];
      if (start >= end) continue;
      if (end < cursor) span.critical.unshift([end, cursor]);
      stack.push({ span: child, from: start, to: end });
      cursor = start;
    }
    if (from < cursor) span.critical.unshift([from, cursor]);
  }
}

/** The spans that are `wanted`, with their ancestors, less those below a folded one. */
export function visibleSpans(spans: Span[], folded: Set<string>, wanted: (span: Span) => boolean): Span[] {
  const kept = new Set<Span>();
  for (const span of spans.filter(wanted)) {
    for (let up: Span | undefined = span; up && !kept.has(up); up = up.parent) kept.add(up);
  }
  let foldDepth = Infinity;
  return spans.filter((span) => {
    if (span.depth > foldDepth) return false;
    foldDepth = folded.has(span.key) ? span.depth : Infinity;
    return kept.has(span);
  });
}

/** `text` is in lower case. */
export function mentions(span: Span, text: string): boolean {
  const values = Object.values(attributeTexts(span.raw.attributes));
  return [span.name, span.service, span.id, ...values].some((value) => value.toLowerCase().includes(text));
}
