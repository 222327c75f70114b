// Text that has been typed and not yet sent. It outlives its view, and the next step in that view sends it.

import { createStore } from "../store";
import type { Params, Route, View } from "./route";

/** The parameter that each view's text goes into. */
const NAMES: Partial<Record<View, string>> = { logs: "q", spans: "q", sql: "sql" };

const texts = createStore<Params>({});

export const useUnsent = texts.use;

/** Undefined forgets it. */
export function setUnsent(view: View, text?: string) {
  const name = NAMES[view];
  if (name && texts.get()[name] !== text) texts.set({ ...texts.get(), [name]: text });
}

/** The change to the address that sends it, if there is any. */
export function sending(view: View): Params {
  const [name = "", text] = [NAMES[view], texts.get()[NAMES[view] ?? ""]];
  return text === undefined ? {} : { [name]: text.trim() };
}

/** An address that names a text replaces what was typed. One that names none leaves it. */
export function arriveAt({ view, params }: Route) {
  if ((NAMES[view] ?? "") in params) setUnsent(view, undefined);
}
