// OTLP JSON from short descriptions.

interface Common {
  ms: number;
  traceId?: string;
  spanId?: string;
  /** Each is a text, or any value as OTLP has it. */
  attributes?: Record<string, string | object>;
}

export interface Line extends Common {
  body: string;
  level?: string;
  eventName?: string;
}

export interface Span extends Common {
  name: string;
  lastsMs: number;
  parentSpanId?: string;
  kind?: number;
  failed?: boolean;
  /** As OTLP has them. */
  events?: object[];
}

type Resource = Record<string, string>;

export const traceId = (number: number) => (number + 1).toString(16).padStart(32, "0");
export const spanId = (number: number) => (number + 1).toString(16).padStart(16, "0");

const nanos = (ms: number) => `${ms}000000`;
const pairs = (values: Common["attributes"] = {}) =>
  Object.entries(values).map(([key, it]) => ({ key, value: typeof it === "string" ? { stringValue: it } : it }));

export function logs(resource: Resource, lines: Line[]) {
  const logRecords = lines.map(({ ms, body, level = "INFO", attributes, ...ids }) => ({
    ...ids,
    timeUnixNano: nanos(ms),
    severityText: level,
    body: { stringValue: body },
    attributes: pairs(attributes),
  }));
  return { resourceLogs: [{ resource: { attributes: pairs(resource) }, scopeLogs: [{ logRecords }] }] };
}

export function spans(resource: Resource, described: Span[]) {
  const spans = described.map(({ ms, lastsMs, failed, attributes, ...rest }) => ({
    ...rest,
    startTimeUnixNano: nanos(ms),
    endTimeUnixNano: nanos(ms + lastsMs),
    status: { code: failed ? 2 : 0 },
    attributes: pairs(attributes),
  }));
  return { resourceSpans: [{ resource: { attributes: pairs(resource) }, scopeSpans: [{ spans }] }] };
}
