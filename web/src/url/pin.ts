// A pinned address reads exactly what an earlier answer read, so a click on a figure finds as many rows as it counts.
//
// It has that answer's `from`, `to` and `snapshot`, and its `until` if `to` was yet to come. If the range was relative,
// `range` remembers it. Asking again, or for something new, drops the pin.

import { reachesAhead } from "../api/search";
import { isSnapshot, type Snapshot } from "../api/snapshot";
import { isServerTime, shortTime } from "../time/format";
import { isRelative, rangeOf, type Bounds, type Range } from "../time/range";
import type { Params } from "./route";

export type Pin = Bounds & { snapshot?: Snapshot; until?: string };

export const snapshotOf = ({ snapshot = "" }: Params) => (isSnapshot(snapshot) ? snapshot : undefined);

/** What a search needs of a pinned address, besides its range. */
export const heldBy = ({ until = "", ...params }: Params) => ({
  snapshot: snapshotOf(params),
  until: isServerTime(until) ? until : undefined,
});

export const writeRange = ({ from, to }: Range) => `${from}_${to}`;

export function readRange(text = ""): Range | undefined {
  const [from, to] = text.split("_");
  return from && to ? { from, to } : undefined;
}

/** The parameters for a range that stays whatever is asked next. */
export const fixedTo = ({ from, to, snapshot, until }: Pin): Params => ({
  from: from ? shortTime(from) : undefined,
  to: to && to !== "now" ? shortTime(to) : undefined,
  snapshot,
  until: reachesAhead({ from, to, until }) ? until : undefined,
  range: undefined,
});

/** Ends a `range` that nobody chose. */
const UNCHOSEN = "_default";

/** If not, a search covers the last hour, or the times that it names itself. */
export const hasChosenRange = ({ from, to, range }: Params) => Boolean(from || to) && !range?.endsWith(UNCHOSEN);

/** The parameters that pin an address until something new is asked. */
export function pinnedTo(pin: Pin, params: Params): Params {
  const chosen = readRange(params.range) ?? rangeOf(params);
  const range = writeRange(chosen) + (hasChosenRange(params) ? "" : UNCHOSEN);
  return { ...fixedTo(pin), range: isRelative(chosen) ? range : undefined };
}

export function unpinned(params: Params): Params {
  const chosen = readRange(params.range);
  return chosen ? fixedTo(hasChosenRange(params) ? chosen : {}) : { snapshot: undefined, until: undefined };
}
