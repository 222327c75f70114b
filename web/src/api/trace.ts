// A trace as OTLP JSON, in which a field that has its default value is left out.

import { request, type Answer } from "./request";
import { snapshotNamed } from "./snapshot";

export interface AnyValue {
  stringValue?: string;
  boolValue?: boolean;
  intValue?: string;
  doubleValue?: number | string;
  bytesValue?: string;
  arrayValue?: { values?: AnyValue[] };
  kvlistValue?: { values?: KeyValue[] };
}

export interface KeyValue {
  key: string;
  value: AnyValue;
}

export interface OtlpSpan {
  spanId: string;
  parentSpanId?: string;
  name?: string;
  kind?: number;
  startTimeUnixNano?: string;
  endTimeUnixNano?: string;
  attributes?: KeyValue[];
  events?: { timeUnixNano?: string; name?: string; attributes?: KeyValue[] }[];
  links?: { traceId?: string; spanId?: string; attributes?: KeyValue[] }[];
  status?: { code?: number; message?: string };
}

export interface ResourceSpans {
  resource?: { attributes?: KeyValue[] };
  scopeSpans: { spans: OtlpSpan[] }[];
}

export async function fetchTrace(id: string, signal: AbortSignal): Promise<Answer & { resources: ResourceSpans[] }> {
  const started = performance.now();
  const path = `/api/v3/traces/${encodeURIComponent(id)}?raw_traces=true`;
  const { text, headers, stale } = await request(path, signal);
  const elapsed_ms = performance.now() - started;
  const header = (name: string) => Number(headers.get(`stratum-${name}`));
  return {
    resources: JSON.parse(text).result.resourceSpans,
    snapshot: snapshotNamed(header("snapshot"), stale),
    partial: false,
    stale,
    stats: { elapsed_ms, bytes_read: header("bytes-read"), requests: header("requests") },
  };
}

/** Values become the text that SQL and searches see. `e2e/clicks.test.ts` holds this to the server's. */
export function attributeTexts(attributes: KeyValue[] = []): Record<string, string> {
  return Object.fromEntries(attributes.map(({ key, value }) => [key, textOf(value)]));
}

/** Not through an object and `JSON.stringify`, which would round integers and reorder keys. */
function textOf(any: AnyValue = {}): string {
  if (any.arrayValue) return `[${(any.arrayValue.values ?? []).map(jsonOf).join(",")}]`;
  if (any.kvlistValue) {
    const members = (any.kvlistValue.values ?? []).map((it) => `${JSON.stringify(it.key ?? "")}:${jsonOf(it.value)}`);
    return `{${members.join(",")}}`;
  }
  if (any.doubleValue !== undefined)
    return Object.is(any.doubleValue, -0) ? "-0" : String(any.doubleValue).replace("e+", "e");
  if (any.bytesValue !== undefined) return bytesAsText(any.bytesValue);
  return String(Object.values(any)[0] ?? "");
}

/** As `bytes_as_text` in the server: UTF-8 with no control character but white space and colours, or else base64. */
function bytesAsText(base64: string): string {
  try {
    const bytes = Uint8Array.from(atob(base64), (character) => character.charCodeAt(0));
    const text = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true }).decode(bytes);
    return /(?![\t\n\r\x1b])\p{Cc}/u.test(text) ? base64 : text;
  } catch {
    return base64;
  }
}

function jsonOf(any: AnyValue = {}): string {
  const isText = any.stringValue !== undefined || any.bytesValue !== undefined || typeof any.doubleValue === "string";
  return isText ? JSON.stringify(textOf(any)) : textOf(any) || "null";
}
