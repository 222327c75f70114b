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
  ) {
    super(message);
  }
}

/** What every answer says about itself. */
export interface Answer {
  snapshot: number;
  partial: boolean;
  stale: boolean;
  stats: { elapsed_ms: number; bytes_read: number; requests: number; bytes_total?: number };
}

/** A query that typing sets off waits this long first, so that the next key cancels it before it costs anything. */
export const TYPING_PAUSE_MS = 200;

export const pause = (ms: number) => new Promise((resolve) => setTimeout(resolve, ms));

/** A GET, or with a body a POST. Any failure but cancellation is an `ApiError`. */
export async function request(path: string, signal: AbortSignal, body?: object) {
  const headers = new Headers(body && { "content-type": "application/json" });
  if (apiKey.get()) headers.set("authorization", `Bearer ${apiKey.get()}`);
  let response: Response, text: string;
  try {
    response = await fetch(path, { method: body ? "POST" : "GET", headers, body: JSON.stringify(body), signal });
    text = await response.text();
  } catch {
    signal.throwIfAborted();
    throw new ApiError("The server did not answer.", 0, true);
  }
  if (response.ok) return { text, headers: response.headers };
  const error = failure(response.status, text);
  if (error.status === 401) keyRefusal.set(error.message);
  throw error;
}

export async function requestJson<T>(path: string, signal: AbortSignal, body?: object): Promise<T> {
  return JSON.parse((await request(path, signal, body)).text);
}

function failure(status: number, text: string): ApiError {
  try {
    const { error, retryable, at } = JSON.parse(text);
    return new ApiError(String(error ?? text), status, Boolean(retryable), at);
  } catch {
    return new ApiError(`Something in front of Stratum answered with status ${status}.`, status, status >= 500);
  }
}
