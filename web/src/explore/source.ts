// What tells the process that wrote a row from the others of its service.

import type { Row } from "../api/search";
import { only } from "../records/filters";
import { propertiesOf, type Property } from "../records/row";

/** A resource describes one process, but Loki's clients also make labels of these, which differ from line to line. */
const OF_A_LINE = /^((detected_|log[._]?)?level|lvl|severity|stream|log[._]iostream|logtag)$/i;
/** Inputs that have no resource keep a line's origin among its attributes, under such names. */
const OF_A_PROCESS =
  /^((k8s|kubernetes)[._](pod|container)[._](name|id|uid)|pod|container[._](id|name)|service\.instance\.id|(process\.)?pid|syslog\.procid|log\.file\.(name|path))$/;

/** A search takes 200 terms and 32 KiB of filters. What these leave out is still marked. */
const FILTERED_MAX = 60;
const FILTER_CHARACTERS_MAX = 160;

function sourceOf({ host, resource, attributes }: Row): Property[] {
  return [
    ...(host === null ? [] : [{ key: "host", name: "host", value: host }]),
    ...propertiesOf("resource", resource).filter(({ key }) => key !== "host.name" && !OF_A_LINE.test(key)),
    ...propertiesOf("attributes", attributes).filter(({ key }) => OF_A_PROCESS.test(key)),
  ];
}

export const serviceFilters = (row: Row) => [only("service", row.service)];

export function processFilters(row: Row): string[] {
  // A list matches by its members, and not as a whole.
  const plain = sourceOf(row).filter(({ value }) => /^[^[{]/.test(value));
  const terms = plain.map(({ name, value }) => only(name, value)).filter((it) => it.length <= FILTER_CHARACTERS_MAX);
  return [
    [...serviceFilters(row), ...(row.host === null ? ["-host:*"] : []), ...terms.slice(0, FILTERED_MAX)].join(" "),
  ];
}

/** Where `other` comes from, as far as that differs from `row`. Empty for the same process. */
export function otherSource(row: Row, other: Row): string {
  const [own, its] = [sourceOf(row), sourceOf(other)];
  const changed = its.filter(({ name, value }) => !own.some((it) => it.name === name && it.value === value));
  const missing = own.filter(({ name }) => !its.some((it) => it.name === name));
  return [...changed.map(({ key, value }) => `${key}=${value}`), ...missing.map(({ key }) => `no ${key}`)].join(" ");
}
