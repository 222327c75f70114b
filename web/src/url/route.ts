// The address is the web UI's state: the path names the view, and the query string holds the rest.

import { createStore } from "../store";
import { tabTenant } from "./tenant";

/** `crates/ui` serves the web UI at each of these paths. */
export const VIEWS = ["logs", "spans", "services", "trace", "sql", "dashboards", "alerts", "storage"] as const;
export type View = (typeof VIEWS)[number];

/** An empty or undefined value removes the parameter. */
export type Params = Record<string, string | undefined>;

export interface Route {
  view: View;
  traceId?: string;
  params: Params;
}

export function parseRoute(address: string): Route {
  const url = new URL(address, "http://stratum");
  const [, view, traceId] = url.pathname.split("/");
  url.searchParams.delete("tenant");
  return {
    view: VIEWS.find((known) => known === view) ?? "logs",
    traceId,
    params: Object.fromEntries(url.searchParams),
  };
}

export function href({ view, traceId, params }: Route, tenant = tabTenant.get()): string {
  const pairs = Object.entries({ ...params, tenant }).filter((pair): pair is [string, string] => Boolean(pair[1]));
  // Colons are legal here, and searches and times are full of them.
  const query = new URLSearchParams(pairs).toString().replaceAll("%3A", ":");
  return `/${view}${traceId ? `/${traceId}` : ""}${query && `?${query}`}`;
}

export const traceRoute = (traceId: string, span?: string | null, service?: string): Route => ({
  view: "trace",
  traceId,
  params: span ? { span, service } : {},
});

/** The id in lower case, if the text is nothing but a trace id. */
export function asTraceId(text: string): string | undefined {
  return /^[0-9a-f]{32}$/i.test(text.trim()) ? text.trim().toLowerCase() : undefined;
}

/** Counts requests to ask again, which the address cannot show. Queries have it in their keys. */
export const refreshes = createStore(0);
export const refresh = () => refreshes.set(refreshes.get() + 1);
