// Who the server takes this browser for.

import { useQuery } from "@tanstack/react-query";
import { nameTenant } from "../url/navigation";
import { href } from "../url/route";
import { lastChosenTenant, tabTenant } from "../url/tenant";
import { ApiError, request, requestJson } from "./request";

export const AUDIT_TENANT = "_audit";

export interface Me {
  /** Such as `user:ann@example.com` or `key:ci`. Null on a node without keys. */
  subject: string | null;
  tenant: string;
  tenants: string[];
  services: string[] | null;
}

const NEVER = new AbortController().signal;
/** Until the server has answered, the tab's addresses may lack their tenant. */
const RETRY_MS = 5_000;

const isRefusal = (error: unknown) => error instanceof ApiError && [400, 403].includes(error.status);

async function identify(signal: AbortSignal): Promise<Me> {
  try {
    const me = await requestJson<Me>("/api/v1/me", signal);
    if (me.subject) nameTenant(me.tenant);
    return me;
  } catch (error) {
    // The choice was someone else's, or the right to it has gone.
    if (isRefusal(error) && !tabTenant.get() && lastChosenTenant.get()) {
      lastChosenTenant.set("");
      location.reload();
    }
    throw error;
  }
}

const useIdentity = () =>
  useQuery({
    queryKey: ["me"],
    queryFn: ({ signal }) => identify(signal),
    refetchInterval: ({ state: { error } }) => error instanceof ApiError && error.retryable && RETRY_MS,
  });

export const useMe = (): Me | undefined => useIdentity().data;

/** Why the tenant that the address names cannot be read, if so. */
export function useTenantRefusal(): string | undefined {
  const { error } = useIdentity();
  return tabTenant.get() && isRefusal(error) ? error!.message : undefined;
}

/** It loads the page anew, so that nothing of the last tenant stays on it. */
export function chooseTenant(tenant: string, query = "") {
  lastChosenTenant.set(tenant);
  location.assign(href({ view: "logs", params: query ? { q: query, from: "now-30d" } : {} }, tenant));
}

export async function signOut() {
  await request("/auth/logout", NEVER, undefined, undefined, { method: "POST", headers: {} });
  chooseTenant("");
}

/** The search of the audit trail for the requests that had this text. */
export const searchForRequests = async (text: string) =>
  (await requestJson<{ query: string }>("/api/v1/audit/fingerprints", NEVER, { text })).query;
