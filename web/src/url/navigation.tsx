// Keeps the route and the browser's history in step.

import type { AnchorHTMLAttributes, MouseEvent } from "react";
import { createStore } from "../store";
import { unpinned } from "./pin";
import { href, parseRoute, refresh, type Params, type Route } from "./route";
import { tabTenant } from "./tenant";
import { arriveAt, sending, setUnsent } from "./unsent";

/** Browsers refuse more than about 100 history updates in 30 s, which holding a key down would reach. */
const AMEND_GAP_MS = 350;

const current = createStore(parseRoute(location.href));
tabTenant.set(new URLSearchParams(location.search).get("tenant") ?? "");
let amendTimer: number | undefined;

addEventListener("popstate", () => {
  const route = parseRoute(location.href);
  if (route.view === current.get().view) setUnsent(route.view, undefined);
  current.set(route);
  writeAddress();
});

export const useRoute = current.use;

export function navigate(route: Route) {
  writeAddress();
  arriveAt(route);
  if (href(route) !== href(current.get())) history.pushState(null, "", href(route));
  current.set(parseRoute(href(route)));
}

/** A step that the back button undoes. It also sends what has been typed. */
export function update(changes: Params) {
  navigate(changed(changes));
}

/** A step that changes the search, as it stands in its box. */
export function editSearch(edit: (query: string) => string, also?: Params) {
  update({ ...also, q: edit(changed({}).params.q ?? ""), row: undefined });
}

/** Searches for what has been typed, if that is yet to be done. */
export function sendTyped() {
  if (sending(current.get().view).q !== undefined) editSearch((text) => text);
}

/** A step that reads the store as it is now, even if the address stays the same. */
export function askAgain(changes: Params = {}) {
  update({ ...unpinned(current.get().params), ...changes });
  refresh();
}

/** A change too small for the back button, such as moving the selection. */
export function amend(changes: Params) {
  const route = current.get();
  current.set(parseRoute(href({ ...route, params: { ...route.params, ...changes } })));
  if (amendTimer !== undefined) return;
  writeAddress();
  amendTimer = window.setTimeout(() => {
    amendTimer = undefined;
    writeAddress();
  }, AMEND_GAP_MS);
}

/** Where `update` would go. */
export function changed(changes: Params): Route {
  const route = current.get();
  const params = { ...route.params, ...sending(route.view), ...changes };
  // A click on a header sorts one result. Another search or statement has its own order.
  const isSameText = params.q === route.params.q && params.sql === route.params.sql;
  return { ...route, params: isSameText ? params : { ...params, sort: undefined } };
}

/** Puts in the address the tenant that the server has taken this tab for. */
export function nameTenant(tenant: string) {
  tabTenant.set(tenant);
  writeAddress();
}

function writeAddress() {
  const address = href(current.get());
  if (address !== location.pathname + location.search) history.replaceState(null, "", address);
}

export function Link({ to, ...rest }: { to: Route } & AnchorHTMLAttributes<HTMLAnchorElement>) {
  const follow = (event: MouseEvent) => {
    event.stopPropagation();
    if (event.metaKey || event.ctrlKey || event.shiftKey || event.altKey) return;
    event.preventDefault();
    navigate(to);
  };
  return <a {...rest} href={href(to, tabTenant.use())} onClick={follow} />;
}
