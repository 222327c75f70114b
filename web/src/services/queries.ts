// What Services asks, cheapest first, and all of one snapshot. Percentiles are scans, so nothing waits for them.

import { keepPreviousData, skipToken, useQuery } from "@tanstack/react-query";
import { useMemo } from "react";
import { fetchCalls } from "../api/calls";
import { pause, TYPING_PAUSE_MS } from "../api/request";
import { elapsed, histogram, pin, rounded, type Scope } from "../api/search";
import { runSql } from "../api/sql";
import { refreshes } from "../url/route";
import { healthSql, summarise, trends } from "./health";

const BUCKETS = 130;
/** A sparkline is small, and with a point for every bar it is all noise. */
const BARS_PER_POINT = 2;

/** The histogram, which fixes the snapshot and the range for all else. */
export function useOverview(asked: Scope) {
  const overview = useQuery({
    queryKey: ["overview", asked, refreshes.use()],
    queryFn: ({ signal }) => histogram({ ...rounded(asked), buckets: BUCKETS }, signal),
  });
  const passed = overview.data && elapsed(overview.data);
  return {
    overview,
    scope: useMemo(() => overview.data && pin(asked, overview.data), [overview.data]),
    elapsed: passed,
    /** What a rate is over. */
    lengthMs: passed ? passed.toMs - passed.fromMs : NaN,
  };
}

/** The calls between all services, so that going from one service to the next asks nothing new. */
export function useCalls(scope?: Scope) {
  const interval = { fromMs: Date.parse(scope?.from ?? ""), toMs: Date.parse(scope?.to ?? "") };
  const { data, error } = useQuery({
    queryKey: ["calls", interval, refreshes.use()],
    queryFn: scope ? ({ signal }) => fetchCalls(interval, signal) : skipToken,
  });
  return { data, error };
}

/** Every service's figures for the whole range. */
export function useHealth(asked: Scope) {
  const { scope, ...rest } = useOverview(asked);
  const counts = useQuery(sqlQuery(scope, scope && healthSql(scope, "counts")));
  const p95s = useQuery(
    sqlQuery(scope, scope?.signal === "spans" && counts.data ? healthSql(scope, "p95") : undefined),
  );
  const services = useMemo(() => counts.data && summarise(counts.data.rows, p95s.data?.rows), [counts.data, p95s.data]);
  return { ...rest, scope, counts, p95s, services };
}

/** The sparklines of a few services. */
export function useTrends({ overview, scope, elapsed, p95s }: ReturnType<typeof useHealth>, services: string[]) {
  const over =
    overview.data && services.length > 0
      ? { stepMs: overview.data.step_ms * BARS_PER_POINT, services: services.toSorted() }
      : undefined;
  const useMeasure = (measure: "counts" | "p95", isDue: boolean) => {
    const sql = scope && over && isDue ? healthSql(scope, measure, over) : undefined;
    const { data, error } = useQuery({ ...sqlQuery(scope, sql, TYPING_PAUSE_MS), placeholderData: keepPreviousData });
    // Lines stay while the filter changes, but not when the range does.
    return { data: JSON.stringify(data?.scope) === JSON.stringify(scope) ? data : undefined, error };
  };
  const [counts, percentiles] = [useMeasure("counts", true), useMeasure("p95", Boolean(p95s.data))];
  return {
    lines: over && elapsed && trends(elapsed, over.stepMs, counts.data?.rows, percentiles.data?.rows),
    answers: [counts.data, percentiles.data],
    error: counts.error ?? percentiles.error,
  };
}

function sqlQuery(scope: Scope | undefined, sql: string | undefined, pauseMs = 0) {
  const ask = async ({ signal }: { signal: AbortSignal }) => {
    await pause(pauseMs);
    return {
      scope,
      ...(await runSql({ sql: sql!, snapshot: scope?.snapshot, allow_partial: scope?.allow_partial }, signal)),
    };
  };
  return { queryKey: ["health", scope, sql], queryFn: sql ? ask : skipToken } as const;
}
