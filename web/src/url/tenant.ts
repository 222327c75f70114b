// A tab reads one tenant for as long as it is loaded, and every address that it makes names that tenant.

import { createSavedStore, createStore } from "../store";

/** The address names it, or else the server does. It is empty until then, and on a node without keys. */
export const tabTenant = createStore("");

/** For an address that names none. Empty means the person's first. */
export const lastChosenTenant = createSavedStore<string>("tenant", "");
