// What stands in for a result. Each state says what to do next.

import type { ReactNode } from "react";
import { ApiError, keyRefusal, ProxyError, signInPath, SILENT } from "../api/request";
import { update, useRoute } from "../url/navigation";
import { refresh } from "../url/route";

export function Notice({ title, children }: { title: string; children?: ReactNode }) {
  return (
    <div className="notice">
      <h2>{title}</h2>
      {children}
    </div>
  );
}

export function Loading({ children }: { children: ReactNode }) {
  return (
    <div className="loading" role="status">
      <span className="spinner" />
      {children}
    </div>
  );
}

type Advice = [title: string, advice: string];

const ADVICE: Record<number, Advice> = {
  0: ["Stratum cannot be reached", "Check your connection, or open this page on another node."],
  400: ["This cannot be run as it stands", ""],
  401: ["You are not signed in", ""],
  403: ["This key may not read", "Ask whoever runs Stratum for a key with the read scope."],
  [SILENT]: ["This node does not answer", "Try again, or open this page on another node."],
  410: ["These results are too old to continue", "Ask again to read the store as it is now."],
  429: ["Stratum is busy", "Try again in a moment. A shorter range or one service asks less of it."],
  503: ["Stratum cannot answer in full", "A node or the bucket is out of reach. It usually recovers by itself."],
  504: ["This took too long", "Choose a shorter range, or name a service."],
};

function adviceOn(error: Error): Advice {
  const bug: Advice = ["Something went wrong", "This is a bug in Stratum. Please report it."];
  if (!(error instanceof ApiError)) return bug;
  if (error instanceof ProxyError && (error.status === 503 || !ADVICE[error.status]))
    return [
      "Stratum cannot be reached",
      "A proxy answered in its place. Try again, or open this page on another node.",
    ];
  if (error.status === 503 && !error.retryable)
    return [
      "Stored data cannot be read",
      "This will not pass by itself. Ask whoever runs Stratum to run stratum verify.",
    ];
  return ADVICE[error.status] ?? bug;
}

export function Failure({ error, retry = refresh }: { error: Error; retry?: () => void }) {
  const { view, params } = useRoute();
  const status = error instanceof ApiError ? error.status : -1;
  const [title, advice] = adviceOn(error);
  const needsKey = status === 401 || status === 403;
  return (
    <div className="notice failure" role="alert">
      <h2>{title}</h2>
      <pre>{error.message}</pre>
      {advice && <p>{advice}</p>}
      <div className="actions">
        {needsKey && (
          <button onClick={() => keyRefusal.set(error.message)}>{signInPath.get() ? "Sign in" : "Enter a key"}</button>
        )}
        {!needsKey && status !== 400 && <button onClick={() => retry()}>Try again</button>}
        {status === 503 && view !== "trace" && !params.partial && (
          <button onClick={() => update({ partial: "1" })}>Accept a partial answer</button>
        )}
      </div>
    </div>
  );
}
