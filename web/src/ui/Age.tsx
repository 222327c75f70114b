// Says so when what is shown is an earlier answer, because its refresh has failed or is late.

import { useEffect, useState } from "react";
import type { Refreshing } from "../api/refreshing";
import { duration } from "../time/format";

/** A refresh that takes less is not worth a mark. */
const LATE_MS = 3000;

export function Age({ of, refreshMs }: { of: Refreshing<unknown>; refreshMs: number }) {
  const { data, dataUpdatedAt, isFetching, error, failureReason } = of;
  const [nowMs, setNowMs] = useState(0);
  const mayBeLate = data !== undefined && (isFetching || error !== null);
  useEffect(() => {
    if (!mayBeLate) return;
    setNowMs(Date.now());
    const timer = setInterval(() => setNowMs(Date.now()), 1000);
    return () => clearInterval(timer);
  }, [mayBeLate]);
  const [ageMs, failure] = [nowMs - dataUpdatedAt, failureReason ?? error];
  if (!mayBeLate || (!failure && ageMs < refreshMs + LATE_MS)) return null;
  return (
    <p className="aside" role="status">
      <b className="flag stale">{duration(Math.max(1, Math.round(ageMs / 1000)) * 1e9, 2)} old</b>{" "}
      {failure ? `Not refreshed: ${failure.message}` : "Waiting for a newer answer."}
    </p>
  );
}
