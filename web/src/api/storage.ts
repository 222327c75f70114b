// `/api/v1/usage`, `/api/v1/retention` and `/api/v1/purges`, as docs/retention.md describes them.

import type { Range } from "../time/range";
import { request, requestJson } from "./request";
import type { Kind } from "./saved";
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
  /** Those that earlier ones leave no record. */
  unreachable_rules?: Rule[];
}

export interface SweepRequest {
  query: string;
  signal: Signal;
  /** Also finds the terms without a field within any text of a record. */
  anywhere?: boolean;
  /** Takes a regular expression that matches nearly anything. */
  allow_vague?: boolean;
}

/** Where a value still is. The `name` is null for a key that may not read. */
export interface Quote {
  place: "document" | "revision" | "firing_alert" | "finished_alert" | "group";
  kind: Kind;
  name: string | null;
  count: number;
}

/** Of saved documents and alerts. */
export interface Sweep {
  /** The earlier revisions and finished alerts that were erased, or in a dry run would be. */
  swept: number;
  still_quoted: Quote[];
  regex_not_applied: boolean;
}

export interface PurgeRequest extends SweepRequest {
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

export interface DryRun extends Sweep {
  rows: number;
  /** Those that only `anywhere` would add. Null if they could not be counted in time. */
  rows_elsewhere: number | null;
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

export const sweep = ({ query, signal, anywhere, allow_vague }: SweepRequest) =>
  requestJson<Sweep>(`${PURGES}/sweep`, NEVER, { query, signal, anywhere, allow_vague });

export const dryRun = (asked: PurgeRequest) =>
  requestJson<DryRun>(PURGES, NEVER, { ...asked, timeout_ms: PURGE_TIMEOUT_MS, dry_run: true });

export const purge = (asked: PurgeRequest) =>
  requestJson<Purge>(PURGES, NEVER, { ...asked, timeout_ms: PURGE_TIMEOUT_MS });

export interface Senders {
  heaviest_services: { service: string; bytes: number }[];
  refused_services: string[];
  stale: boolean;
}

export interface Mute {
  id: string;
  service: string;
  level: string | null;
  until: string;
}

const MUTES = "/api/v1/mutes";

export const senders = (signal: AbortSignal) => requestJson<Senders>("/api/v1/status", signal);

export const mutes = async (signal: AbortSignal) => (await requestJson<{ mutes: Mute[] }>(MUTES, signal)).mutes;

export const mute = (asked: { service: string; level?: string; for: string }) => requestJson<Mute>(MUTES, NEVER, asked);

export const lift = (id: string) =>
  request(`${MUTES}/${id}`, NEVER, undefined, undefined, { method: "DELETE", headers: {} });
