import { useQuery } from "@tanstack/react-query";
import { refresh } from "../url/route";
import { requestJson } from "./request";

export interface Status {
  /** Both are absent for someone who is limited to some services. */
  rows?: number;
  bytes?: number;
  /** Only an admin is told. */
  bucket_bytes?: number | null;
  nodes: unknown[];
}

/** An empty store is watched closely, so that the first record shows at once. */
export function useStatus(): Status | undefined {
  return useQuery({
    queryKey: ["status"],
    async queryFn({ client, queryKey, signal }) {
      const status = await requestJson<Status>("/api/v1/status", signal);
      if (status.rows && client.getQueryData<Status>(queryKey)?.rows === 0) refresh();
      return status;
    },
    refetchInterval: ({ state }) => (state.data?.rows === 0 ? 2_000 : 30_000),
  }).data;
}
