// Asking of the snapshot that an earlier answer read.
//
// The server cannot tell that a snapshot was stale when it was taken, so its name says that here: `41` or `41-stale`.
// Whatever passes a snapshot on, to a request or into an address, thereby passes on the warning.

import { ApiError, requestJson, type Answer, type OnPreview } from "./request";

export type Snapshot = `${number}` | `${number}-stale`;

export const isSnapshot = (text: string): text is Snapshot => /^\d{1,16}(-stale)?$/.test(text);

export const numberOf = (snapshot?: Snapshot) => (snapshot === undefined ? undefined : parseInt(snapshot));

export const snapshotNamed = (number: number, stale: boolean): Snapshot => (stale ? `${number}-stale` : `${number}`);

/** Asks of the request's snapshot. If that has expired, it asks of the newest, with the `changes`. */
export async function orNewest<Request extends { snapshot?: Snapshot }, Reply extends Answer>(
  path: string,
  signal: AbortSignal,
  request: Request,
  changes?: Partial<Request>,
  onPreview?: OnPreview<Reply>,
): Promise<Reply> {
  const ask = async ({ snapshot, ...rest }: Request) => {
    const named = <T extends Answer>(answer: T): T => {
      const stale = answer.stale || Boolean(snapshot?.endsWith("-stale"));
      return { ...answer, stale, snapshot: snapshotNamed(Number(answer.snapshot), stale) };
    };
    const report: typeof onPreview = onPreview && ((soFar) => onPreview(named(soFar)));
    return named(await requestJson<Reply>(path, signal, { ...rest, snapshot: numberOf(snapshot) }, report));
  };
  try {
    return await ask(request);
  } catch (error) {
    if (request.snapshot === undefined || !(error instanceof ApiError) || error.status !== 410) throw error;
    return { ...(await ask({ ...request, ...changes, snapshot: undefined })), isRenewed: true };
  }
}
