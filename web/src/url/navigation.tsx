// Keeps the route and the browser's history in step.

import type { AnchorHTMLAttributes, MouseEvent } from "react";
import { createStore } from "../store";
import { href, parseRoute, type Params, type Route } from "./route";

/** Browsers refuse more than about 100 history updates in 30 s, which holding a key down would reach. */
const AMEND_GAP_MS = 350;

const current = createStore(parseRoute(location.href));
let amendTimer: number | undefined;

addEventListener("popstate", () => current.set(parseRoute(location.href)));

export const useRoute = current.use;

export function navigate(route: Route) {
  writeAddress();
  if (href(route) !== href(current.get())) history.pushState(null, "", href(route));
  current.set(parseRoute(href(route)));
}

/** A step that the back button undoes. */
export function update(changes: Params) {
  navigate(changed(changes));
}

/** A change too small for the back button, such as moving the selection. */
export function amend(changes: Params) {
  current.set(parseRoute(href(changed(changes))));
  if (amendTimer !== undefined) return;
  writeAddress();
  amendTimer = window.setTimeout(() => {
    amendTimer = undefined;
    writeAddress();
  }, AMEND_GAP_MS);
}

export function changed(changes: Params): Route {
  return { ...current.get(), params: { ...current.get().params, ...changes } };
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
  return <a {...rest} href={href(to)} onClick={follow} />;
}
