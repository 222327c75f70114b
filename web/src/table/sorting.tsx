// Sorting by a click on a column's header. An order is a column's key, after a `-` if it descends.

import { useMemo, type CSSProperties, type ReactNode } from "react";
import type { Table } from "../api/sql";
import { Icon } from "../ui/Icon";
import { amend, useRoute } from "../url/navigation";
import { sortedBy } from "./order";

export interface Sorting {
  order: string;
  /** An empty order is the answer's own. */
  onSort(order: string): void;
}

/** Sorts in the browser, so the table must have all its rows. */
export function useSorted<T extends Table>(answer: T | undefined): Sorting & { table?: T } {
  const order = useRoute().params.sort ?? "";
  const table = useMemo(() => answer && sortedBy(answer, order), [answer, order]);
  return { table, order, onSort: (sort) => amend({ sort }) };
}

interface Props extends Sorting {
  name: string;
  /** As suits numbers, of which people look for the largest. */
  descendsFirst?: boolean;
  className?: string;
  title?: string;
  style?: CSSProperties;
  children: ReactNode;
}

/** A click sorts one way, the next the other way, and a third not at all. */
export function SortHeader({ name, descendsFirst, order, onSort, children, ...rest }: Props) {
  const turns = descendsFirst ? [`-${name}`, name] : [name, `-${name}`];
  const direction = order === name ? "ascending" : order === `-${name}` ? "descending" : undefined;
  return (
    <span
      role="columnheader"
      aria-sort={direction}
      onClick={() => onSort(turns[turns.indexOf(order) + 1] ?? "")}
      {...rest}
    >
      <button className="sort">
        <span className="clip">{children}</span>
        {direction && <Icon name={direction === "ascending" ? "up" : "down"} />}
      </button>
    </span>
  );
}
