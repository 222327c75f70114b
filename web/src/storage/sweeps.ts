// What follows a purge. Until its records are removed they can raise alerts that quote them, so documents and alerts are
// swept again then. That needs the search, which no node keeps, so it waits in this tab's memory, whatever view is open.

import { ApiError, pause } from "../api/request";
import * as api from "../api/storage";
import { createStore } from "../store";

export const POLL_MS = 3_000;

export interface FollowUp {
  request: api.SweepRequest;
  purges: api.Purge[];
  /** Neither is there while it waits. */
  found?: api.Sweep;
  error?: Error;
}

export const followUps = createStore<FollowUp[]>([]);

addEventListener("beforeunload", (event) => {
  if (followUps.get().some((it) => !it.found)) event.preventDefault();
});

export const dismiss = ({ request }: FollowUp) => followUps.set(followUps.get().filter((it) => it.request !== request));

/** Sweeps once these purges have left `running`. With the same `request` again, it replaces that outcome. */
export async function sweepAfter({ request, purges }: FollowUp) {
  const show = (outcome?: Partial<FollowUp>) =>
    followUps.set([{ request, purges, ...outcome }, ...followUps.get().filter((it) => it.request !== request)]);
  show();
  for (;;) {
    try {
      const all = purges.length > 0 ? await api.purges(new AbortController().signal) : [];
      const isRemoved = ({ id }: api.Purge) => all.some((it) => it.id === id && it.state !== "running");
      if (purges.every(isRemoved)) return show({ found: await api.sweep(request) });
    } catch (error) {
      if (!(error instanceof ApiError && error.retryable)) return show({ error: error as Error });
    }
    await pause(POLL_MS);
  }
}
