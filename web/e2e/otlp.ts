// OTLP JSON from short descriptions.

interface Common {
  ms: number;
  traceId?: string;
  spanId?: string;
  attributes?: Record<string, string>;
}

export interface Line extends Common {
  body: string;
  level?: string;
}

export interface Span extends Common {
  name: string;
  lastsMs: number;
  parentSpanId?: string;
  failed?: boolean;
}

type Resource = Record<string, string>;

export const traceId = (number: number) => (number + 1).toString(16).padStart(32, "0");
export const spanId = (number: number) => (number + 1).toString(16).padStart(16, "0");

const nanos = (ms: number) => `${ms}000000`;
const pairs = (values: Resource = {}) =>
  Object.entries(values).map(([key, stringValue]) => ({ key, value: { stringValue } }));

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
