// `/api/v1/saved` and `/api/v1/alerts`, as docs/dashboards.md and docs/alerts.md describe them.

import { ApiError, request, requestJson } from "./request";
import type { Signal } from "./search";

export interface Searching {
  query: string;
  filters?: string[];
  signal?: Signal;
}

interface Described {
  description?: string;
  from?: string;
  to?: string;
}

export type Panel = Searching & { title?: string; width?: number };

/** Of a variable: every value. */
export const ALL = "*";

export interface Dashboard extends Described {
  refresh?: string;
  variables?: { field: string; default?: string }[];
  panels: Panel[];
}

export interface AlertRule extends Searching {
  window: string;
  every: string;
  above?: number;
  below?: number;
  no_data?: boolean;
  /** The only services that it reads. In a name, `*` stands for any text. */
  services?: string[];
  for?: string;
  description?: string;
}

interface Documents {
  searches: Searching & Described & { view?: Record<string, string | undefined> };
  dashboards: Dashboard;
  alerts: AlertRule;
}
export type Kind = keyof Documents;

export interface Item<K extends Kind> {
  name: string;
  /** Undefined until it has been saved. */
  revision?: number;
  document: Documents[K];
}

export interface Alert {
  cause: "condition" | "failure";
  labels: Record<string, string>;
  summary: string;
  /** The window that the summary is of. */
  measured?: [from: string, to: string] | null;
  link: string;
  began: string;
  ended: string | null;
}

export interface RuleStatus {
  /** The mutes for which its last window may lack logs. */
  muted?: { service: string }[];
  name: string;
  state: "failing" | "firing" | "pending" | "new" | "ok";
  no_data: boolean;
  /** The end of the oldest window that late records can still make fire. */
  judged_from?: string | null;
  delivery_error: string | null;
  firing: Alert[];
  history: Alert[];
}

export interface RulePreview {
  alerts: Alert[];
  more: boolean;
  step_ms: number;
}

const pathOf = (kind: Kind, name: string) => `/api/v1/saved/${kind}/${encodeURIComponent(name)}`;
const NEVER = new AbortController().signal;

/** Fails with a 412 if someone else has changed the item since it was read. */
const unchanged = ({ revision }: { revision?: number }): Record<string, string> =>
  revision ? { "if-match": `"${revision}"` } : { "if-none-match": "*" };

export const list = async <K extends Kind>(kind: K, signal: AbortSignal) =>
  (await requestJson<{ items: Item<K>[] }>(`/api/v1/saved/${kind}`, signal)).items;

/** As JSON, whatever the order of their fields. */
export function isSame(one: unknown, other: unknown): boolean {
  const inOrder = (_key: string, value: unknown) =>
    value?.constructor === Object
      ? Object.fromEntries(Object.entries(value).sort(([a], [b]) => (a < b ? -1 : 1)))
      : value;
  return JSON.stringify(one, inOrder) === JSON.stringify(other, inOrder);
}

/** Whether a stored document is the one that was sent. The server adds a limited caller's `services`. */
const isAsSent = (stored: object, sent: object) =>
  isSame(stored, { ...("services" in stored && { services: stored.services }), ...sent });

/** A change may have been made though its reply, or that of an earlier try, was lost. What is stored then decides. */
async function change<K extends Kind>(kind: K, item: Item<K>, method: "PUT" | "DELETE") {
  const sent = method === "PUT" ? item.document : undefined;
  try {
    await request(pathOf(kind, item.name), NEVER, sent, undefined, { method, headers: unchanged(item) });
  } catch (error) {
    if (!(error instanceof ApiError && (error.retryable || [404, 412].includes(error.status)))) throw error;
    const all = await list(kind, NEVER).catch(() => undefined);
    const stored = all?.find((it) => it.name === item.name);
    if (all && (sent ? stored && isAsSent(stored.document, sent) : !stored)) return;
    throw error.status === 412 && !item.revision ? new ApiError("That name is taken.", 412, false) : error;
  }
}

export const save = <K extends Kind>(kind: K, item: Item<K>) => change(kind, item, "PUT");
export const remove = <K extends Kind>(kind: K, item: Item<K>) => change(kind, item, "DELETE");

export const ruleStatuses = async (signal: AbortSignal) =>
  (await requestJson<{ rules: RuleStatus[] }>("/api/v1/alerts", signal)).rules;

export const previewRule = (rule: AlertRule, from: string, signal: AbortSignal) =>
  requestJson<RulePreview>("/api/v1/alerts/preview", signal, { rule, from });
