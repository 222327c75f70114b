import { ApiError } from "../api/request";
import { Failure } from "../ui/Notice";

/** A failure. If it is a mistake in the query, this points at its place. */
export function Refusal({ query, error }: { query: string; error: Error }) {
  const at = error instanceof ApiError && error.at;
  if (!at) return <Failure error={error} />;
  const part = (start: number, end?: number) => [...query].slice(start, end).join("");
  return (
    <div className="mistake" role="alert">
      <pre>
        {part(0, at.start)}
        <mark>{part(at.start, at.end) || " "}</mark>
        {part(at.end)}
      </pre>
      <p className="bad">{error.message}</p>
      <p className="muted">
        Press <kbd>/</kbd> to correct it, or <kbd>?</kbd> for the syntax.
      </p>
    </div>
  );
}
