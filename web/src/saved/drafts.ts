// Changes that have not been saved. A draft ends only when it is saved or cancelled: it outlives its view, and also the
// document that it was made of. It keeps that document's revision, so it never overwrites what its author has not seen.

import * as api from "../api/saved";
import { createStore } from "../store";
import { useChange, useSaved } from "./queries";

export const POLL_MS = 10_000;
const NOUNS = { searches: "search", dashboards: "dashboard", alerts: "rule" };

const drafts = createStore<Record<string, api.Item<api.Kind> | undefined>>({});

addEventListener("beforeunload", (event) => {
  if (Object.values(drafts.get()).some(Boolean)) event.preventDefault();
});

/** For a view that may be left open. It follows others' changes, except while it shows the draft `id`. */
export const useFollowed = <K extends api.Kind>(kind: K, id?: string) =>
  useSaved(kind, drafts.use()[`${kind}/${id ?? ""}`] ? undefined : POLL_MS);

export type Editing<K extends api.Kind> = ReturnType<typeof useEditing<K>>;

/** `id` tells the draft from the others of its kind. `stored` is undefined for what is new or has been deleted. */
export function useEditing<K extends api.Kind>(kind: K, id: string, stored?: api.Item<K>) {
  const key = `${kind}/${id}`;
  const draft = drafts.use()[key] as api.Item<K> | undefined;
  const setDraft = (item?: api.Item<K>) => drafts.set({ ...drafts.get(), [key]: item });
  const { run, error, isPending, reset } = useChange();
  const isOutdated = draft !== undefined && draft.revision !== stored?.revision && !isPending;
  const isDeleted = isOutdated && !stored;

  const finish = async (change: typeof api.save, item: api.Item<K>, onDone?: () => void) => {
    setDraft(item);
    if (await run(() => change(kind, item), onDone)) setDraft(undefined);
  };
  const conflict = () =>
    !stored
      ? `Someone has deleted this ${NOUNS[kind]} meanwhile, so it is not saved.`
      : api.isAsSent(stored.document, draft!.document)
        ? undefined
        : `Someone else has saved this ${NOUNS[kind]} meanwhile. Cancel to see their version.`;
  return {
    draft,
    setDraft,
    isPending,
    saveLabel: isDeleted ? "Save it anew" : "Save",
    /** Why the draft is not saved. */
    problem: isOutdated ? conflict() : error?.message,
    save: (item: api.Item<K>, onDone?: () => void) =>
      finish(api.save, isDeleted ? { ...item, revision: undefined } : item, onDone),
    remove: (item: api.Item<K>, onDone: () => void) => finish(api.remove, item, onDone),
    cancel() {
      setDraft(undefined);
      reset();
    },
  };
}
