import "./waterfall.css";
import type { CSSProperties } from "react";
import { duration, spanLength } from "../time/format";
import { seriesColor } from "../ui/colors";
import { Icon } from "../ui/Icon";
import { cssShare, plural } from "../ui/numbers";
import { VirtualList } from "../ui/VirtualList";
import { lengthOf, type Span, type Trace } from "./tree";

/** Deeper spans are drawn at this depth, so that their names stay in view. */
const INDENT_MAX = 14;
const CRITICAL_STRETCHES_MAX = 200;

/** The part of the trace's time that is in view. */
export type Zoom = [start: number, end: number];

interface Props {
  trace: Trace;
  spans: Span[];
  zoom: Zoom;
  selected?: Span;
  onSelect(span: Span): void;
  folded?: Set<string>;
  onFold?(span: Span): void;
  logCounts?: Map<string, number>;
}

export function Waterfall({ trace, spans, zoom, selected, onSelect, folded, onFold, logCounts }: Props) {
  const header = (
    <>
      <span className="span-name">Service and operation</span>
      <span className="span-track">
        {[0, 0.25, 0.5, 0.75, 1].map((share) => (
          <span key={share} className="tick" style={{ left: cssShare(share) }}>
            {duration(Math.round(zoom[0] + share * (zoom[1] - zoom[0])), zoom[0] > 0 ? 5 : 3)}
          </span>
        ))}
      </span>
    </>
  );
  const row = (index: number) => {
    const span = spans[index]!;
    const [isFolded, logs] = [folded?.has(span.key), logCounts?.get(span.id)];
    const style = {
      "--depth": Math.min(span.depth, INDENT_MAX),
      "--color": `var(${seriesColor(trace.services.get(span.service)!)})`,
    };
    return (
      <div
        key={index}
        className="list-row span"
        role="row"
        aria-selected={span === selected}
        data-failed={span.failed || undefined}
        style={style as CSSProperties}
        onClick={() => onSelect(span)}
      >
        <span className="span-name">
          <span className="indent" />
          {onFold && (
            <button
              className="fold quiet"
              tabIndex={-1}
              aria-label={isFolded ? "Unfold" : "Fold"}
              disabled={span.children.length === 0}
              onClick={(event) => {
                event.stopPropagation();
                onFold(span);
              }}
            >
              <Icon name={isFolded ? "right" : "down"} />
            </button>
          )}
          <span className="label clip" title={`${span.service}: ${span.name}`}>
            {span.service} <span className="muted">{span.name}</span>
          </span>
          {span.failed && <Icon name="warning" />}
          {logs && (
            <span className="log-count" title={plural(logs, "log")}>
              <Icon name="lines" />
              {logs}
            </span>
          )}
        </span>
        <Bar span={span} zoom={zoom} />
      </div>
    );
  };
  const active = { key: selected, index: selected ? spans.indexOf(selected) : -1 };
  return (
    <div className="pane waterfall">
      <VirtualList label="Spans" count={spans.length} header={header} row={row} active={active} />
    </div>
  );
}

function Bar({ span, zoom: [from, to] }: { span: Span; zoom: Zoom }) {
  const share = (time: number) => Math.max(0, Math.min((time - from) / (to - from), 1));
  const place = (start: number, end: number) => ({
    left: cssShare(share(start)),
    width: cssShare(share(end) - share(start)),
  });
  const isInView = (start: number, end: number) => end >= from && start <= to;
  const [left, right] = [share(span.start), share(span.end)];
  const side = right < 0.82 ? "after" : left > 0.18 ? "before" : "inside";
  return (
    <span className="span-track">
      {isInView(span.start, span.end) && (
        <span className="span-bar" style={place(span.start, span.end)}>
          <span className={side}>{spanLength(lengthOf(span))}</span>
        </span>
      )}
      {span.critical
        .filter((stretch) => isInView(...stretch))
        .slice(0, CRITICAL_STRETCHES_MAX)
        .map((stretch) => (
          <i key={stretch[0]} className="critical" style={place(...stretch)} />
        ))}
    </span>
  );
}
