// State that lives outside React, and that components can watch.

import { useSyncExternalStore } from "react";

export interface Store<T> {
  get(): T;
  set(value: T): void;
  use(): T;
}

export function createStore<T>(value: T, onChange?: (value: T) => void): Store<T> {
  const listeners = new Set<() => void>();
  const get = () => value;
  const subscribe = (listener: () => void) => {
    listeners.add(listener);
    return () => void listeners.delete(listener);
  };
  return {
    get,
    set(next) {
      value = next;
      onChange?.(next);
      listeners.forEach((listener) => listener());
    },
    use: () => useSyncExternalStore(subscribe, get),
  };
}

/** Kept in this browser between visits, unless it forbids storage. */
export function createSavedStore<T extends string>(name: string, fallback: T): Store<T> {
  const key = `stratum.${name}`;
  try {
    return createStore((localStorage.getItem(key) as T | null) ?? fallback, (value) =>
      localStorage.setItem(key, value),
    );
  } catch {
    return createStore(fallback);
  }
}
