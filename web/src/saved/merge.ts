// A three-way merge of JSON documents: one's own changes of `base`, made again in what someone else has made of it.
//
// Objects merge by field, and lists of objects by item. Where both have changed the same thing, one's own change wins,
// and is named among the `clashes`.

import { isSame } from "../api/saved";

type Item = Record<string, unknown>;

const isObject = (value: unknown): value is Item => value?.constructor === Object;
const isList = (value: unknown): value is Item[] => Array.isArray(value) && value.every(isObject);

/** Panels, variables and retention rules have no ids. Each is known by what it reads. */
const identityOf = ({ query, signal, filters, field, tenant }: Item) =>
  JSON.stringify([query, signal, filters, field, tenant]);

const nameOf = ({ title, field, query }: Item) => `“${title ?? field ?? query}”`;

/** For each item of `list`, its place in `base`, or -1 if it is new. Of twins, an unchanged one is matched first. */
export function placesIn<T extends object>(base: T[], list: T[]): number[] {
  const places = list.map(() => -1);
  for (const matches of [isSame, (a: T, b: T) => identityOf(a as Item) === identityOf(b as Item)])
    list.forEach((item, at) => {
      if (places[at]! < 0) places[at] = base.findIndex((it, place) => !places.includes(place) && matches(it, item));
    });
  return places;
}

export const isReordered = (places: number[]) =>
  places.filter((place) => place >= 0).some((place, at, kept) => at > 0 && place < kept[at - 1]!);

export function merge<T>(base: T, mine: T, theirs: T): { value: T; clashes: string[] } {
  const clashes: string[] = [];

  function mergeValues(base: unknown, mine: unknown, theirs: unknown, name: string, owner?: string): unknown {
    if (isSame(base, mine)) return theirs;
    if (isSame(base, theirs) || isSame(mine, theirs)) return mine;
    if (isObject(mine) && isObject(theirs)) {
      const keys = [...new Set([...Object.keys(theirs), ...Object.keys(mine)])];
      const field = (key: string) =>
        mergeValues(
          isObject(base) ? base[key] : undefined,
          mine[key],
          theirs[key],
          owner ? `the ${key} of ${owner}` : `\`${key}\``,
        );
      return Object.fromEntries(keys.map((key) => [key, field(key)]));
    }
    if (isList(mine) && isList(theirs)) return mergeLists(isList(base) ? base : [], mine, theirs, name);
    clashes.push(name);
    return mine;
  }

  function mergeLists(base: Item[], mine: Item[], theirs: Item[], name: string): unknown[] {
    const [own, other] = [keyed(base, mine), keyed(base, theirs)];
    const common = (one: Keyed, two: Keyed) => [...one.items.keys()].filter((key) => two.items.has(key));
    if (own.isReordered && other.isReordered && !isSame(common(own, other), common(other, own)))
      clashes.push(`the order of ${name}`);
    const [leading, following] = own.isReordered ? [own, other] : [other, own];
    const order = [...leading.items.keys()];
    let next = order.length;
    for (const key of [...following.items.keys()].reverse()) {
      if (order.includes(key)) next = order.indexOf(key);
      else order.splice(next, 0, key);
    }
    return order.flatMap((key) => {
      const versions = [typeof key === "number" ? base[key] : undefined, own.items.get(key), other.items.get(key)];
      const item = nameOf(versions.find(Boolean)!);
      return mergeValues(versions[0], versions[1], versions[2], item, item) ?? [];
    });
  }

  return { value: mergeValues(base, mine, theirs, "") as T, clashes };
}

type Keyed = ReturnType<typeof keyed>;

/** The items by their places in `base`. A new one has a text instead, which is the same if both sides have added it. */
function keyed(base: Item[], list: Item[]) {
  const [places, items] = [placesIn(base, list), new Map<number | string, Item>()];
  list.forEach((item, at) => {
    let key = places[at]! < 0 ? identityOf(item) : places[at]!;
    while (items.has(key)) key = `${key}+`;
    items.set(key, item);
  });
  return { items, isReordered: isReordered(places) };
}
