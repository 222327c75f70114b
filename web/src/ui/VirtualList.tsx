import { useVirtualizer } from "@tanstack/react-virtual";
import { useEffect, useEffectEvent, useLayoutEffect, useRef, type ReactNode } from "react";

/** The same as `--row` in theme.css. Equal heights are what make a long list cheap. */
const ROW_PX = 24;
const NEAR_END_ROWS = 150;

interface Props {
  label: string;
  count: number;
  row(index: number): ReactNode;
  /** Rows are as high as their text, and are measured as they come into view. */
  wraps?: boolean;
  header: ReactNode;
  footer?: ReactNode;
  /** The row to bring into view whenever `key` changes; -1 for none. */
  active?: { key: unknown; index: number };
  /** How many rows have ever been added at the top. A reader who has scrolled keeps their place. */
  prepended?: number;
  onNearEnd?: () => void;
}

/** Draws only the rows in view. */
export function VirtualList({ label, count, row, wraps, header, footer, active, prepended = 0, onNearEnd }: Props) {
  const scroller = useRef<HTMLDivElement>(null);
  const list = useVirtualizer({
    count,
    getScrollElement: () => scroller.current,
    estimateSize: () => ROW_PX,
    overscan: 15,
  });
  const items = list.getVirtualItems();
  useEffect(() => list.measure(), [wraps]);

  const activeIndex = active?.index ?? -1;
  const reveal = useEffectEvent(() => {
    if (wraps) return list.scrollToIndex(activeIndex);
    const { scrollTop, clientHeight } = scroller.current!;
    const [top, room] = [activeIndex * ROW_PX, clientHeight - 3 * ROW_PX];
    const nearest = Math.min(top, Math.max(scrollTop, top - room));
    scroller.current!.scrollTop = Math.abs(nearest - scrollTop) > 2 * ROW_PX ? top - room / 2 : nearest;
  });
  useEffect(() => void (activeIndex >= 0 && reveal()), [active?.key, activeIndex >= 0]);

  const seen = useRef(prepended);
  useLayoutEffect(() => {
    if (scroller.current!.scrollTop > 0 || activeIndex >= 0)
      scroller.current!.scrollTop += (prepended - seen.current) * ROW_PX;
    seen.current = prepended;
  }, [prepended]);

  const isNearEnd = items.length > 0 && items.at(-1)!.index >= count - NEAR_END_ROWS;
  useEffect(() => void (isNearEnd && onNearEnd?.()), [isNearEnd, count, Boolean(onNearEnd)]);

  return (
    <div className="list" ref={scroller} role="table" aria-label={label} aria-rowcount={count} tabIndex={0}>
      <div className="list-header" role="row">
        {header}
        {prepended > 0 && list.scrollOffset! > 0 && (
          <button className="primary small to-top" onClick={() => scroller.current!.scrollTo(0, 0)}>
            Back to the newest
          </button>
        )}
      </div>
      <div style={{ height: list.getTotalSize(), paddingTop: items[0]?.start }}>
        {items.map(({ index }) =>
          wraps ? (
            <div key={index} className="wraps" data-index={index} ref={list.measureElement}>
              {row(index)}
            </div>
          ) : (
            row(index)
          ),
        )}
      </div>
      {footer}
    </div>
  );
}
