// Reading and changing saved things, so that whatever shows them follows a change.

import { useMutation, useQuery, useQueryClient } from "@tanstack/react-query";
import * as api from "../api/saved";
import { writeFilters } from "../records/filters";
import { refreshes, type Params, type Route } from "../url/route";

export function useSaved<K extends api.Kind>(kind: K, pollMs?: number) {
  return useQuery({
    queryKey: ["saved", kind, refreshes.use()],
    queryFn: ({ signal }) => api.list(kind, signal),
    placeholderData: (last) => last,
    refetchInterval: pollMs,
  });
}

/** Runs a change. After a refusal too the lists are read again, so the next try builds on what is there. */
export function useChange() {
  const client = useQueryClient();
  const { mutateAsync, error, isPending, reset } = useMutation({
    mutationFn: (change: () => Promise<unknown>) => change(),
    onSettled: () => client.invalidateQueries({ queryKey: ["saved"] }),
    networkMode: "always",
  });
  /** Gives whether it was made. `onSuccess` is called only if the view is still shown. */
  const run = (change: () => Promise<unknown>, onSuccess?: () => void) =>
    mutateAsync(change, { onSuccess }).then(
      () => true,
      () => false,
    );
  return { run, error, isPending, reset };
}

export const exploreRoute = ({ query, filters, signal }: api.Searching, range: Params): Route => ({
  view: signal ?? "logs",
  params: { q: query, filters: writeFilters(filters), ...range },
});

export const dashboardRoute = (name?: string): Route => ({ view: "dashboards", params: { name } });
