import { skipToken, useQuery } from "@tanstack/react-query";
import type { ReactNode } from "react";
import * as api from "../api/search";
import { justAfter, period, timeZone } from "../time/format";
import { rangeOf, type Range } from "../time/range";
import { CopyButton } from "../ui/CopyButton";
import { IconButton } from "../ui/Icon";
import { askAgain, changed, update, useRoute } from "../url/navigation";
import { fixedTo, readRange, type Pin } from "../url/pin";
import { href, type Params } from "../url/route";
import { RangePicker } from "./RangePicker";

/** With a snapshot, it shows a part of an answer that is on the screen. Without, it asks anew. */
export function setRange(range: Pin, also: Params = {}) {
  const changes = {
    ...also,
    ...fixedTo(range),
    ...{ spike: undefined, slow: undefined, why: undefined },
    ...(range.to !== "now" && { live: undefined }),
  };
  // "Last hour", chosen again, is another hour.
  (range.snapshot === undefined ? askAgain : update)(changes);
}

/** The range that an answer is of. */
export function Bounds({ of }: { of?: { from: string | null; to: string | null } }) {
  const zone = timeZone.use();
  if (!of?.from || !of.to) return null;
  return (
    <span data-testid="bounds" title="The range that was searched. One that ends now is widened to round times.">
      {period(Date.parse(of.from), Date.parse(of.to), zone)}
    </span>
  );
}

interface Props {
  /** What the figures on the screen are of. */
  shown?: api.Scope;
  /** If it is not the one in the address. */
  range?: Range;
  children?: ReactNode;
}

/** The right-hand end of a toolbar. */
export function RangeTools({ shown, range, children }: Props) {
  const { params } = useRoute();
  const to = usePastEnd(shown);
  // "The last hour" would be another hour by the time that a colleague looked.
  const link = () => {
    const pin = shown && {
      ...fixedTo({ ...shown, to, until: to === shown.to ? shown.until : undefined }),
      live: undefined,
    };
    return location.origin + href(changed({ q: params.q, ...pin }));
  };
  return (
    <>
      <RangePicker
        range={range ?? rangeOf(params)}
        chosen={readRange(params.range)}
        onChange={(range) => setRange(range)}
      />
      {children}
      <IconButton icon="refresh" label="Ask again" shortcut="r" onClick={() => askAgain()} />
      <CopyButton icon="link" className="" label="Copy a link to exactly this time" text={link} disabled={!to} />
    </>
  );
}

/**
 * An end that gives the same rows as the scope's, without the time that had yet to happen. A link outlives its
 * snapshot, and that time then fills. It is when the search first ran, unless a fast clock has stamped a row later.
 */
export function usePastEnd(scope?: api.Scope): string | undefined {
  const { signal, from, to, snapshot, until: now } = scope ?? {};
  const ahead = signal && from && to && now && from < now && now < to && { signal, query: "", from: now, to, snapshot };
  const { data, isError } = useQuery({
    queryKey: ["ahead", ahead],
    queryFn: ahead ? ({ signal }) => api.search({ ...ahead, limit: 1 }, signal) : skipToken,
  });
  if (!ahead || isError) return to;
  return data && (data.rows[0] && !data.isRenewed ? justAfter(data.rows[0].time) : now);
}
