// The colours themselves are in theme.css.

import { createSavedStore, createStore } from "../store";

type Theme = "light" | "dark";

const system = matchMedia("(prefers-color-scheme: dark)");
const choice = createSavedStore<Theme | "">("theme", "");
const effective = (): Theme => choice.get() || (system.matches ? "dark" : "light");
const theme = createStore(effective(), (value) => (document.documentElement.dataset.theme = value));

theme.set(effective());
system.addEventListener("change", () => theme.set(effective()));

export const useTheme = theme.use;

export function toggleTheme() {
  choice.set(theme.get() === "dark" ? "light" : "dark");
  theme.set(effective());
}

/** A canvas cannot read CSS variables for itself. */
export const paint = (variable: string) => getComputedStyle(document.documentElement).getPropertyValue(variable);

/** None of these is red, which is kept for errors. */
export const SERIES_COLORS = 10;
export const seriesColor = (index: number) => `--series-${index % SERIES_COLORS}`;
