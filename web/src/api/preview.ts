import { useState } from "react";

/**
 * What a slow query has found so far, and the function that it reports that to. A preview is kept out of the query
 * cache, so that nothing can take it for an answer, and is dropped once `key` changes.
 */
export function usePreview<T>(key: unknown) {
  const id = JSON.stringify(key);
  const [held, setHeld] = useState<{ id: string; answer: T & { progress: number } }>();
  const report = (answer: T & { progress: number }) => setHeld({ id, answer });
  return [held && held.id === id ? held.answer : undefined, report] as const;
}
