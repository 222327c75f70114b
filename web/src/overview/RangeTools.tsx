import type { ReactNode } from "react";
import type { Range } from "../time/range";
import { CopyButton } from "../ui/CopyButton";
import { IconButton } from "../ui/Icon";
import { changed, update } from "../url/navigation";
import { href, refresh, type Params } from "../url/route";
import { RangePicker } from "./RangePicker";

export function setRange({ from, to }: Range, also: Params = {}) {
  update({
    ...also,
    from,
    to: to === "now" ? undefined : to,
    spike: undefined,
    slow: undefined,
    why: undefined,
    ...(to !== "now" && { live: undefined }),
  });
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
  const link = () => location.origin + href(changed(resolved?.to ? { from: resolved.from, to: resolved.to } : {}));
  return (
    <>
      <RangePicker range={range} onChange={(range) => setRange(range)} />
      {children}
      <IconButton icon="refresh" label="Ask again" shortcut="r" onClick={refresh} />
      <CopyButton icon="link" className="" label="Copy a link to exactly this time" text={link} />
    </>
  );
}
