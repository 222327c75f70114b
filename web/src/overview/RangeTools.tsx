import type { ReactNode } from "react";
import { period, timeZone } from "../time/format";
import type { Range } from "../time/range";
import { CopyButton } from "../ui/CopyButton";
import { IconButton } from "../ui/Icon";
import { changed, update } from "../url/navigation";
import { href, refresh, type Params } from "../url/route";
import { RangePicker } from "./RangePicker";

export function setRange({ from, to }: Range, also: Params = {}) {
  update({
    exact: undefined,
    ...also,
    from,
    to: to === "now" ? undefined : to,
    spike: undefined,
    slow: undefined,
    why: undefined,
    ...(to !== "now" && { live: undefined }),
  });
  // "Last hour", chosen again, is another hour.
  refresh();
}

/** The range that an answer is of. */
export function Bounds({ of }: { of?: { from: string | null; to: string | null } }) {
  const zone = timeZone.use();
  if (!of?.from || !of.to) return null;
  return (
    <span data-testid="bounds" title="The range that was searched. It may be widened a little, to round times.">
      {period(Date.parse(of.from), Date.parse(of.to), zone)}
    </span>
  );
}

interface Props {
  range: Range;
  /** The range as the server resolved it. */
  resolved?: Partial<Range>;
  children?: ReactNode;
}

/** The right-hand end of a toolbar. */
export function RangeTools({ range, resolved, children }: Props) {
  // "The last hour" would be another hour by the time that a colleague looked.
  const link = () =>
    location.origin + href(changed(resolved?.to ? { from: resolved.from, to: resolved.to, exact: "1" } : {}));
  return (
    <>
      <RangePicker range={range} onChange={(range) => setRange(range)} />
      {children}
      <IconButton icon="refresh" label="Ask again" shortcut="r" onClick={refresh} />
      <CopyButton icon="link" className="" label="Copy a link to exactly this time" text={link} />
    </>
  );
}
