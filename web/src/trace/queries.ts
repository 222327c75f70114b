import { skipToken, useQuery } from "@tanstack/react-query";
import { search } from "../api/search";
import { fetchTrace } from "../api/trace";
import { fromNanos } from "../time/format";
import { refreshes } from "../url/route";
import { buildTrace, type Trace } from "./tree";

const LOGS_MAX = 1_000;
/** A day, which allows for skewed clocks, and for work that was queued. The panel says so. */
const LOGS_MARGIN_NANOS = 86_400_000_000_000n;

export function useTrace(id: string) {
  return useQuery({
    queryKey: ["trace", id, refreshes.use()],
    async queryFn({ signal }) {
      const { resources, ...answer } = await fetchTrace(id, signal);
      return { answer, trace: buildTrace(resources) };
    },
  });
}

/** The first logs of the trace, or of one of its spans. Nothing is asked while `trace` is undefined. */
export function useLogs(traceId: string, trace: Trace | undefined, spanId?: string) {
  const scope = trace && {
    signal: "logs" as const,
    query: `trace_id:${traceId}${spanId ? ` span_id:${spanId}` : ""}`,
    from: fromNanos(trace.startNanos - LOGS_MARGIN_NANOS),
    to: fromNanos(trace.startNanos + BigInt(trace.duration) + LOGS_MARGIN_NANOS),
  };
  const logs = useQuery({
    queryKey: ["trace logs", scope, refreshes.use()],
    queryFn: scope ? ({ signal }) => search({ ...scope, order: "oldest", limit: LOGS_MAX }, signal) : skipToken,
  });
  return { scope, data: logs.data, error: logs.error };
}

export type Logs = ReturnType<typeof useLogs>;
