// The one place that talks to the server.

import { createSavedStore, createStore } from "../store";
import { lastChosenTenant, tabTenant } from "../url/tenant";
import type { Snapshot } from "./snapshot";

export const apiKey = createSavedStore<string>("key", "");
/** Why the server wants a key, or another one; null while it does not. */
export const keyRefusal = createStore<string | null>(null);
/** Where people sign in, once a refusal has told of it. */
export const signInPath = createStore<string | null>(null);

/** A place in a search, in code points, with the end excluded. */
export interface Place {
  start: number;
  end: number;
}

export class ApiError extends Error {
  constructor(
    message: string,
    /** 0 if the server was not reached. */
    readonly status: number,
    readonly retryable: boolean,
    readonly at?: Place,
    /** A 404 can be: what is missing may have been stored since. */
    readonly stale = false,
    /** How long the server asks to be left alone. */
    readonly retryAfterMs?: number,
  ) {
    super(message);
  }
}

/** An answer that is not Stratum's own. */
export class ProxyError extends ApiError {}

/** What every answer says about itself. */
export interface Answer {
  snapshot: Snapshot;
  partial: boolean;
  stale: boolean;
  /** The snapshot that was asked for has expired, so this is of the newest. */
  isRenewed?: boolean;
  /** Of a search: its rounded range was made to end before now. */
  ends_early?: boolean;
  /** Of a search: it names times before its range. */
  starts_late?: boolean;
  /** Of a search or SQL: the mutes that may have rejected logs which it would have found. */
  muted?: { service: string }[];
  /** Of a search with `in_trace:` or `under:`: the times of the spans that they looked at. */
  related?: { from: string; to: string | null };
  stats: { elapsed_ms: number; bytes_read: number; requests: number; bytes_total?: number };
}

/** A query that typing sets off waits this long first, so that the next key cancels it before it costs anything. */
export const TYPING_PAUSE_MS = 200;

export const pause = (ms: number) => new Promise((resolve) => setTimeout(resolve, ms));

const LINES = "application/x-ndjson";

/** A node answers within its timeout of 30 s, and a tail waits 10 s more. One that is silent for longer hangs. */
const SILENCE_MAX_MS = 45_000;
/** The status of an `ApiError` for that. */
export const SILENT = 408;

const backgroundSignals = new WeakSet<AbortSignal>();

/** Marks the requests that are made with this signal: nobody is waiting to read them, so people go first. */
export function inBackground(signal: AbortSignal) {
  backgroundSignals.add(signal);
  return signal;
}

export type OnPreview<T> = (soFar: T & { progress: number }) => void;

/** A GET, or with a body a POST, unless it is a `change`. Any failure but cancellation is an `ApiError`. */
export async function request(
  path: string,
  signal: AbortSignal,
  body?: object,
  onPreview?: OnPreview<never>,
  change?: { method: "PUT" | "DELETE" | "POST"; headers: Record<string, string> },
) {
  const method = change?.method ?? (body ? "POST" : "GET");
  const headers = new Headers({ ...change?.headers, ...(body && { "content-type": "application/json" }) });
  if (apiKey.get()) headers.set("authorization", `Bearer ${apiKey.get()}`);
  const tenant = tabTenant.get() || lastChosenTenant.get();
  if (tenant) headers.set("stratum-tenant", encodeURIComponent(tenant));
  if (onPreview) headers.set("accept", LINES);
  if (backgroundSignals.has(signal)) headers.set("stratum-priority", "background");
  const silence = new AbortController();
  let timer: ReturnType<typeof setTimeout> | undefined;
  const heard = () => {
    clearTimeout(timer);
    timer = setTimeout(() => silence.abort(), SILENCE_MAX_MS);
  };
  let response: Response, status: number, text: string;
  try {
    heard();
    const stop = AbortSignal.any([signal, silence.signal]);
    response = await fetch(path, { method, headers, body: JSON.stringify(body), signal: stop });
    const [pieces, isInLines] = [piecesOf(response, heard), response.headers.get("content-type") === LINES];
    [status, text] = onPreview && isInLines ? await lastLine(pieces, onPreview) : [response.status, await join(pieces)];
  } catch {
    signal.throwIfAborted();
    if (silence.signal.aborted)
      throw new ApiError(`The server did not answer for ${SILENCE_MAX_MS / 1000} seconds.`, SILENT, true);
    throw new ApiError("The server did not answer.", 0, true);
  } finally {
    clearTimeout(timer);
  }
  // Jaeger's formats have no field for it.
  const stale = response.headers.has("stratum-stale");
  if (status < 300) return { text, headers: response.headers, stale };
  const error = failure(status, text, stale, Number(response.headers.get("retry-after")) * 1000 || undefined);
  if (error.status === 401) {
    signInPath.set(response.headers.get("stratum-sign-in"));
    keyRefusal.set(error.message);
  }
  throw error;
}

/** The body as it arrives. */
async function* piecesOf(response: Response, onPiece: () => void) {
  const reader = response.body?.pipeThrough(new TextDecoderStream()).getReader();
  for (let piece; (piece = await reader?.read()) && !piece.done;) {
    onPiece();
    yield piece.value;
  }
}

async function join(pieces: AsyncIterable<string>): Promise<string> {
  let text = "";
  for await (const piece of pieces) text += piece;
  return text;
}

/** The exact answer or the failure that ends a progressive answer, with its status. */
async function lastLine(pieces: AsyncIterable<string>, onPreview: OnPreview<never>): Promise<[number, string]> {
  let rest = "";
  for await (const value of pieces) {
    const lines = (rest + value).split("\n");
    rest = lines.pop()!;
    for (const line of lines) {
      const answer = parse(line);
      if (answer.error || answer.progress === 1) return [answer.error ? answer.status : 200, line];
      onPreview(answer as never);
    }
  }
  throw new Error("The answer was cut off.");
}

/** In a table's rows, a number whose digits a double would change is kept as those digits. */
function parse(text: string) {
  const answer = JSON.parse(text);
  // A reviver makes parsing several times slower, so it is used only where it may matter.
  if (answer.types && /[\d.]{16}/.test(text)) answer.rows = JSON.parse(text, keepDigits).rows;
  return answer;
}

function keepDigits(_key: string, value: unknown, context?: { source?: string }): unknown {
  const source = typeof value === "number" ? (context?.source ?? "") : "";
  return /^-?[\d.]{16,}$/.test(source) && source.replace(/\.0$/, "") !== String(value) ? source : value;
}

export async function requestJson<T>(path: string, signal: AbortSignal, body?: object, onPreview?: OnPreview<T>) {
  return parse((await request(path, signal, body, onPreview)).text) as T;
}

function failure(status: number, text: string, stale: boolean, retryAfterMs?: number): ApiError {
  try {
    // Jaeger's formats do not say whether to try again.
    const { error, retryable = status === 503, at } = JSON.parse(text);
    return new ApiError(String(error ?? text), status, Boolean(retryable), at, stale, retryAfterMs);
  } catch {
    return new ProxyError(`Something in front of Stratum answered with status ${status}.`, status, status >= 500);
  }
}
