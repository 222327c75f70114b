// A live tail. The server's cursor is what makes it neither skip nor repeat: it moves only when an answer has arrived.

import { useEffect, useState } from "react";
import { ApiError, pause, SILENT } from "../api/request";
import { tail, type Row, type Scope, type SearchAnswer } from "../api/search";
import { numberOf } from "../api/snapshot";
import { tally, type Arrivals } from "../overview/counts";

const ROWS_MAX = 50_000;
const BATCH_ROWS = 2_000;
/** Faster than this cannot be read, and would only load the server. */
const PAUSE_MS = 500;
const CATCH_UP_PAUSE_MS = 100;
const RETRY_MS = 2_000;
/** A node answers after this long even if nothing has arrived. */
const WAIT_MS = 4_000;
/** So a quiet service can be told from a node that hangs. */
const SILENCE_MS = 2 * WAIT_MS;

export interface Tail {
  /** The last to arrive comes first, so that a late record is seen too. */
  rows: Row[];
  /** More than `rows.length` once the oldest have been let go. */
  received: number;
  arrivals: Arrivals;
  last?: SearchAnswer & { behind: boolean };
  /** The tail carries on by itself if this is retryable. */
  error?: ApiError;
}

const NOTHING: Tail = { rows: [], received: 0, arrivals: new Map() };

/** Follows what is stored after the scope's snapshot. `scope` must be the same object from one render to the next. */
export function useTail(scope: Scope | undefined, stepMs: number | undefined): Tail {
  const [state, setState] = useState({ scope, tail: NOTHING });
  useEffect(() => {
    if (!scope || !stepMs) return;
    const stop = new AbortController();
    void follow(scope, stepMs, stop.signal, (tail) => setState({ scope, tail }));
    return () => stop.abort();
  }, [scope, stepMs]);
  return state.scope === scope ? state.tail : NOTHING;
}

async function follow(
  { signal, query, filters, from, snapshot }: Scope,
  stepMs: number,
  stop: AbortSignal,
  show: (tail: Tail) => void,
) {
  let state = NOTHING;
  let position: { after?: number; cursor?: string } = { after: numberOf(snapshot) };
  while (!stop.aborted) {
    let pauseMs;
    const silence = new ApiError(`This node has not answered for ${SILENCE_MS / 1000} seconds.`, SILENT, true);
    const watch = setTimeout(() => show({ ...state, error: silence }), SILENCE_MS);
    try {
      const { rows, next, ...last } = await tail(
        // Only a row since `from` can show that a text which is no valid query is a pasted line.
        { signal, query, filters, from, ...position, limit: BATCH_ROWS, wait_ms: WAIT_MS },
        stop,
      );
      position = { cursor: next };
      state = {
        rows: rows.toReversed().concat(state.rows).slice(0, ROWS_MAX),
        received: state.received + rows.length,
        arrivals: tally(
          state.arrivals,
          rows.filter(({ time }) => time >= (from ?? "")),
          stepMs,
        ),
        last,
      };
      show(state);
      pauseMs = last.behind ? CATCH_UP_PAUSE_MS : PAUSE_MS;
    } catch (error) {
      if (!(error instanceof ApiError)) return;
      show({ ...state, error });
      if (!error.retryable) return;
      pauseMs = RETRY_MS;
    } finally {
      clearTimeout(watch);
    }
    await pause(pauseMs);
  }
}
