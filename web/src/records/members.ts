// The members of a map or a list, which is stored as JSON text, by the paths that a search uses.

export interface Member {
  /** The keys that lead to it, each after a dot. A list adds nothing, since a search tries all its items. */
  path: string;
  /** The same with the numbers of the items, which tells it from the others. */
  place: string;
  value: string;
}

/** A number stays as it was written, as it does for the server. */
const asWritten = (_key: string, value: unknown, context?: { source?: string }) =>
  typeof value === "number" ? (context?.source ?? String(value)) : value;

/** Undefined unless all of the text is a map or a list. */
export function parseNested(text: string): object | undefined {
  try {
    return /^\s*[[{]/.test(text) ? JSON.parse(text, asWritten) : undefined;
  } catch {
    return undefined;
  }
}

/** A search reads a last key that is empty as the map itself, and `*` as all its members. */
export const isSearchable = (path: string) => !/\.\*?$/.test(path);

export function membersOf(value: unknown, path = "", place = ""): Member[] {
  if (value === null || value === undefined) return [];
  if (Array.isArray(value)) return value.flatMap((item, at) => membersOf(item, path, `${place}[${at}]`));
  if (typeof value !== "object") return [{ path, place, value: String(value) }];
  return Object.entries(value).flatMap(([key, item]) => membersOf(item, `${path}.${key}`, `${place}.${key}`));
}
