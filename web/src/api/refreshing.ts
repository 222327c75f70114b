// When a query is asked again: after a failure, and on a timer.

import { useQuery, useQueryClient, type QueryKey } from "@tanstack/react-query";
import { ApiError, inBackground, SILENT } from "./request";

/** A query that ran out of time would only do so again, at the cluster's expense. Silence is told at once. */
export const isWorthRetrying = (failures: number, error: Error) =>
  failures < 2 && error instanceof ApiError && error.retryable && ![504, SILENT].includes(error.status);

/** What the server said to wait, if it refused a query because it is busy. */
const busyForMs = (error: Error) => (error instanceof ApiError && error.status === 429 && error.retryAfterMs) || 0;

/**
 * A query that repeats every `refreshMs`, unless that is 0. A person waits for its first answer. The refreshes are
 * background work, which a busy server puts off, so they ask again for as long as it does. `data` is the last answer
 * meanwhile, and after a failure.
 */
export function useRefreshing<T>(queryKey: QueryKey, ask: (signal: AbortSignal) => Promise<T>, refreshMs: number) {
  const client = useQueryClient();
  const isRefresh = () => {
    const state = client.getQueryState(queryKey);
    return Boolean(state?.dataUpdateCount || state?.errorUpdateCount);
  };
  const answer = useQuery({
    queryKey,
    queryFn: ({ signal }) => ask(isRefresh() ? inBackground(signal) : signal),
    refetchInterval: refreshMs || false,
    retry: (failures, error) => (isRefresh() && busyForMs(error) > 0) || isWorthRetrying(failures, error),
    // Panels that were refused together must not return together.
    retryDelay: (_, error) => (busyForMs(error) || 1000) * (1 + Math.random()),
  });
  // Any other refusal is final: the search is wrong by now, or the viewer may no longer see its rows.
  const isWithdrawn = answer.error instanceof ApiError && !answer.error.retryable && answer.error.status < 500;
  const { data, dataUpdatedAt, isFetching, error, failureReason } = answer;
  return { data: isWithdrawn ? undefined : data, dataUpdatedAt, isFetching, error, failureReason };
}

export type Refreshing<T> = ReturnType<typeof useRefreshing<T>>;
