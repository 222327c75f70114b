// The one place that talks to the server.

import { createSavedStore, createStore } from "../store";

export const apiKey = createSavedStore<string>("key", "");
/** Why the server wants a key, or another one; null while it does not. */
export const keyRefusal = createStore<string | null>(null);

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
  ) {
    super(message);
  }
}

/** What every answer says about itself. */
export interface Answer {
  snapshot: number;
  partial: boolean;
  stale: boolean;
  /** Of a search with `in_trace:` or `under:`: the times of the spans that they looked at. */
  related?: { from: string; to: string | null };
  stats: { elapsed_ms: number; bytes_read: number; requests: number; bytes_total?: number };
}

/** A query that typing sets off waits this long first, so that the next key cancels it before it costs anything. */
export const TYPING_PAUSE_MS = 200;

export const pause = (ms: number) => new Promise((resolve) => setTimeout(resolve, ms));

const LINES = "application/x-ndjson";

export type OnPreview<T> = (soFar: T & { progress: number }) => void;

/** A GET, or with a body a POST. Any failure but cancellation is an `ApiError`. */
export async function request(path: string, signal: AbortSignal, body?: object, onPreview?: OnPreview<never>) {
  const headers = new Headers(body && { "content-type": "application/json" });
  if (apiKey.get()) headers.set("authorization", `Bearer ${apiKey.get()}`);
  if (onPreview) headers.set("accept", LINES);
  let response: Response, status: number, text: string;
  try {
    response = await fetch(path, { method: body ? "POST" : "GET", headers, body: JSON.stringify(body), signal });
    const isInLines = onPreview && response.headers.get("content-type") === LINES;
    [status, text] = isInLines ? await lastLine(response, onPreview) : [response.status, await response.text()];
  } catch {
    signal.throwIfAborted();
    throw new ApiError("The server did not answer.", 0, true);
  }
  // Jaeger's formats have no field for it.
  const stale = response.headers.has("stratum-stale");
  if (status < 300) return { text, headers: response.headers, stale };
  const error = failure(status, text, stale);
  if (error.status === 401) keyRefusal.set(error.message);
  throw error;
}

/** The exact answer or the failure that ends a progressive answer, with its status. */
async function lastLine(response: Response, onPreview: OnPreview<never>): Promise<[number, string]> {
  const reader = response.body!.pipeThrough(new TextDecoderStream()).getReader();
  for (let rest = ""; ;) {
    const { value, done } = await reader.read();
    if (done) throw new Error("The answer was cut off.");
    const lines = (rest + value).split("\n");
    rest = lines.pop()!;
    for (const line of lines) {
      const answer = JSON.parse(line);
      if (answer.error || answer.progress === 1) return [answer.error ? answer.status : 200, line];
      onPreview(answer as never);
    }
  }
}

export async function requestJson<T>(path: string, signal: AbortSignal, body?: object, onPreview?: OnPreview<T>) {
  return JSON.parse((await request(path, signal, body, onPreview)).text) as T;
}

function failure(status: number, text: string, stale: boolean): ApiError {
  try {
    const { error, retryable, at } = JSON.parse(text);
    return new ApiError(String(error ?? text), status, Boolean(retryable), at, stale);
  } catch {
    return new ApiError(`Something in front of Stratum answered with status ${status}.`, status, status >= 500);
  }
}
