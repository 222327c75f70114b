// `/api/v1/usage`, `/api/v1/retention` and `/api/v1/purges`, as docs/retention.md describes them.

import type { Range } from "../time/range";
import { request, requestJson } from "./request";
import type { Signal } from "./search";

export interface Amount {
  records: number;
  bytes: number;
  monthly_cost: number;
}

export interface Usage extends Amount {
  stale: boolean;
  services: (Amount & { service: string })[];
  patterns: (Amount & { pattern: string; signal: Signal })[];
  tenants: (Amount & { tenant: string })[];
}

export interface Rule {
  query: string;
  signal?: Signal;
  tenant?: string;
  retention: string;
}

export interface Retention {
  retention: string;
  rules: Rule[];
}

export interface Change extends Retention {
  /** What was read. The change is refused if that is no longer so. */
  replaces: Retention;
}

export interface Preview {
  records: number;
  bytes: number;
  services: { tenant: string; service: string; records: number }[];
  /** How many further services would lose records. */
  more_services: number;
  grace: string;
}

export interface PurgeRequest {
  query: string;
  signal: Signal;
  from: string;
  to?: string | null;
  snapshot?: DryRun["snapshot"];
}

export interface Purge {
  id: string;
  rows: number;
  state: "running" | "removed" | "erased";
  requested_at: string;
}

export interface DryRun {
  rows: number;
  rows_max: number;
  snapshot?: number;
  from: string;
  to: string | null;
  files: number;
  bytes: number;
  sample: { time: string; service: string; text: string }[];
}

const [RETENTION, PURGES] = ["/api/v1/retention", "/api/v1/purges"];
const NEVER = new AbortController().signal;
/** So that the server gives up before the page does. */
const PURGE_TIMEOUT_MS = 40_000;

export const usage = (range: Range, service: string | undefined, signal: AbortSignal) =>
  requestJson<Usage>(`/api/v1/usage?${new URLSearchParams({ ...range, ...(service && { service }) })}`, signal);

export async function retention(signal: AbortSignal): Promise<Retention> {
  const { retention, rules = [] } = await requestJson<{ retention: string; rules?: Rule[] }>(RETENTION, signal);
  return { retention, rules };
}

export const preview = (change: Change) => requestJson<Preview>(`${RETENTION}/preview`, NEVER, change);

export const setRetention = (change: Change) =>
  request(RETENTION, NEVER, change, undefined, { method: "PUT", headers: {} });

export const purges = async (signal: AbortSignal) => (await requestJson<{ purges: Purge[] }>(PURGES, signal)).purges;

export const dryRun = (asked: PurgeRequest) =>
  requestJson<DryRun>(PURGES, NEVER, { ...asked, timeout_ms: PURGE_TIMEOUT_MS, dry_run: true });

export const purge = (asked: PurgeRequest) =>
  requestJson<Purge>(PURGES, NEVER, { ...asked, timeout_ms: PURGE_TIMEOUT_MS });
