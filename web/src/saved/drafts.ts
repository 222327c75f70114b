// Changes that have not been saved. A draft ends only when it is saved or cancelled: it outlives its view, a change of
// the key, and the document that it was made of.
//
// It is always shown merged with what was last read of that document, and replaces only that. So it never overwrites
// what its author has not been told of.

import { ApiError } from "../api/request";
import * as api from "../api/saved";
import { createStore } from "../store";
import { merge } from "./merge";
import { useChange, useSaved } from "./queries";

export const POLL_MS = 10_000;
const NOUNS = { searches: "search", dashboards: "dashboard", alerts: "rule" };

interface Held<T> {
  /** What was stored when `mine` was last changed. Undefined for what is new. */
  base?: T;
  mine: T;
  /** Once others' changes have been merged into it: those of them that it replaces. */
  clashes?: string[];
}

const drafts = createStore<Record<string, Held<unknown> | undefined>>({});

addEventListener("beforeunload", (event) => {
  if (Object.values(drafts.get()).some(Boolean)) event.preventDefault();
});

/** The draft with this key, if there is one. `stored` is undefined for what is new or has been deleted. */
export function useDraft<T>(key: string, stored?: T) {
  const held = rebased(drafts.use()[key] as Held<T> | undefined, stored);
  const clashes = held?.clashes;
  return {
    draft: held?.mine,
    setDraft: (mine?: T) =>
      drafts.set({ ...drafts.get(), [key]: mine && { base: held?.base ?? stored, mine, clashes } }),
    isDeleted: held?.base !== undefined && stored === undefined,
    /** What to tell the author, if others' changes have been merged into it. */
    merged:
      clashes &&
      (clashes.length === 0
        ? "Those changes are now shown with yours, and saving keeps both."
        : `Those changes are now shown with yours. You both changed ${clashes.join(", ")}: saving keeps yours, and Cancel shows theirs.`),
  };
}

function rebased<T>(held?: Held<T>, stored?: T): Held<T> | undefined {
  if (!held?.base || !stored || api.isSame(held.base, stored)) return held;
  const { value, clashes } = merge(held.base, held.mine, stored);
  // What is stored can be the draft itself, just saved.
  if (api.isSame(held.mine, stored)) return { base: stored, mine: value };
  return { base: stored, mine: value, clashes: [...new Set([...(held.clashes ?? []), ...clashes])] };
}

/** For a view that may be left open. It follows others' changes, except while it shows the draft `id`. */
export const useFollowed = <K extends api.Kind>(kind: K, id?: string) =>
  useSaved(kind, drafts.use()[`${kind}/${id ?? ""}`] ? undefined : POLL_MS);

/** For a button whose first click changes what a second would do: it may bring a conflict, or move the next row here. */
export function ignoreSecondClick(event: Pick<UIEvent, "detail" | "preventDefault" | "stopPropagation">) {
  if (event.detail < 2) return;
  event.preventDefault();
  event.stopPropagation();
}

export type Editing<K extends api.Kind> = ReturnType<typeof useEditing<K>>;

/** `id` tells the draft from the others of its kind. */
export function useEditing<K extends api.Kind>(kind: K, id: string, stored?: api.Item<K>) {
  const content = ({ name, document }: api.Item<K>): api.Item<K> => ({ name, document });
  const own = useDraft(`${kind}/${id}`, stored && content(stored));
  const setDraft = (item?: api.Item<K>) => own.setDraft(item && content(item));
  const { run, error, isPending, reset } = useChange();
  const isDeleted = own.isDeleted && !isPending;

  const finish = async (change: typeof api.save, item: api.Item<K>, onDone?: () => void) => {
    setDraft(item);
    if (await run(() => change(kind, { ...item, revision: stored?.revision }), onDone)) setDraft(undefined);
  };
  const wasOutdated = error instanceof ApiError && error.status === 412 && stored !== undefined;
  const problem = () => {
    if (isDeleted) return `Someone has deleted this ${NOUNS[kind]} meanwhile, so it is not saved.`;
    if (error && !(wasOutdated && own.merged)) return error.message;
    return (
      own.merged && `Someone else has saved this ${NOUNS[kind]} meanwhile, so yours is not saved yet. ${own.merged}`
    );
  };
  return {
    draft: own.draft,
    setDraft,
    isPending,
    saveLabel: isDeleted ? "Save it anew" : "Save",
    /** Why the draft is not saved. */
    problem: isPending ? undefined : problem(),
    save: (item: api.Item<K>, onDone?: () => void) => finish(api.save, item, onDone),
    remove: (item: api.Item<K>, onDone: () => void) => finish(api.remove, item, onDone),
    cancel() {
      setDraft(undefined);
      reset();
    },
  };
}
