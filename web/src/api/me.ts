// Who the server takes this browser for.

import { useQuery } from "@tanstack/react-query";
import { ApiError, chosenTenant, request, requestJson } from "./request";

export const AUDIT_TENANT = "_audit";

export interface Me {
  /** Such as `user:ann@example.com` or `key:ci`. Null on a node without keys. */
  subject: string | null;
  tenant: string;
  tenants: string[];
  services: string[] | null;
}

const NEVER = new AbortController().signal;

export function useMe(): Me | undefined {
  const queryFn = ({ signal }: { signal: AbortSignal }) =>
    requestJson<Me>("/api/v1/me", signal).catch((error) => {
      // The choice was someone else's, or the right to it has gone.
      if (error instanceof ApiError && error.status === 403 && chosenTenant.get()) chooseTenant("");
      throw error;
    });
  return useQuery({ queryKey: ["me"], queryFn }).data;
}

/** It loads the page anew, so that nothing of the last tenant stays on it. */
export function chooseTenant(tenant: string, query = "") {
  chosenTenant.set(tenant);
  location.assign(`/logs${query && `?${new URLSearchParams({ q: query, from: "now-30d" })}`}`);
}

export async function signOut() {
  await request("/auth/logout", NEVER, undefined, undefined, { method: "POST", headers: {} });
  chooseTenant("");
}

/** The search of the audit trail for the requests that had this text. */
export const searchForRequests = async (text: string) =>
  (await requestJson<{ query: string }>("/api/v1/audit/fingerprints", NEVER, { text })).query;
