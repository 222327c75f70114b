import type { Interval } from "../time/range";
import { request } from "./request";

/** The calls from one service to another. The errors and the duration are of the callee's spans. */
export interface Call {
  parent: string;
  child: string;
  callCount: number;
  errorCount: number;
  meanDurationNanos: number;
}

export interface Calls {
  calls: Call[];
  /** Of the traces, if the counts are estimated from a sample. */
  share?: number;
  stale: boolean;
}

export async function fetchCalls({ fromMs, toMs }: Interval, signal: AbortSignal): Promise<Calls> {
  const { text, headers, stale } = await request(
    `/api/dependencies?endTs=${toMs}&lookback=${toMs - fromMs}&details=true&sample=true`,
    signal,
  );
  const calls = (JSON.parse(text).data as Call[]).filter(({ parent, child }) => parent !== child);
  return { calls, stale, share: Number(headers.get("stratum-sampled")) || undefined };
}
