// What Services asks, cheapest first, and all of one snapshot. Percentiles are scans, so nothing waits for them.

import { keepPreviousData, skipToken, useQuery } from "@tanstack/react-query";
import { useMemo } from "react";
import { fetchCalls } from "../api/calls";
import { pause, TYPING_PAUSE_MS } from "../api/request";
import { elapsed, histogram, pin, reachesAhead, rounded, type Scope } from "../api/search";
import { runSql } from "../api/sql";
import { refreshes } from "../url/route";
import { measureSql, summarise, totalsSql, trends, type Health } from "./health";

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
  const counts = useQuery(sqlQuery(scope, totalsSql));
  const counted = useMemo(() => counts.data && summarise(asked.signal, counts.data.rows), [counts.data]);
  const hasP95s = asked.signal === "spans" && counted?.length;
  const p95s = useQuery(sqlQuery(scope, hasP95s ? (scope) => measureSql(scope, "p95", counted) : undefined));
  const services = useMemo(() => {
    const byService = new Map(p95s.data?.rows as [string, number][]);
    return counted?.map((it): Health => ({ ...it, p95: byService.get(it.service) }));
  }, [counted, p95s.data]);
  return { ...rest, scope, counts, p95s, services };
}

/** The sparklines of a few services. */
export function useTrends({ overview, scope, elapsed, p95s }: ReturnType<typeof useHealth>, services: Health[]) {
  const stepMs = overview.data && services.length > 0 ? overview.data.step_ms * BARS_PER_POINT : undefined;
  const useMeasure = (measure: "counts" | "p95", isDue: boolean) => {
    const sqlOf = stepMs && isDue ? (scope: Scope) => measureSql(scope, measure, services, stepMs) : undefined;
    const { data, error } = useQuery({ ...sqlQuery(scope, sqlOf, TYPING_PAUSE_MS), placeholderData: keepPreviousData });
    // Lines stay while the filter changes, but not when the range does.
    return { data: JSON.stringify(data?.scope) === JSON.stringify(scope) ? data : undefined, error };
  };
  const [counts, percentiles] = [useMeasure("counts", true), useMeasure("p95", Boolean(p95s.data))];
  return {
    lines: stepMs && elapsed ? trends(elapsed, stepMs, counts.data?.rows, percentiles.data?.rows) : undefined,
    answers: [counts.data, percentiles.data],
    error: counts.error ?? percentiles.error,
  };
}

/** As a search does, it outlives its snapshot by reading the newest, and ends where the expired one did. */
function sqlQuery(scope: Scope | undefined, sqlOf: ((scope: Scope) => string) | undefined, pauseMs = 0) {
  const sql = scope && sqlOf?.(scope);
  const ask = async ({ signal }: { signal: AbortSignal }) => {
    await pause(pauseMs);
    const { snapshot, allow_partial, until } = scope!;
    const ended = reachesAhead(scope!) ? { sql: sqlOf!({ ...scope!, to: until }) } : {};
    return { scope, ...(await runSql({ sql: sql!, snapshot, allow_partial }, signal, ended)) };
  };
  return { queryKey: ["health", scope, sql], queryFn: sql ? ask : skipToken } as const;
}
