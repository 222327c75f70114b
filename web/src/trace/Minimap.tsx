import { useEffect, useRef, useState, type PointerEvent } from "react";
import { paint, SERIES_COLORS, seriesColor, useTheme } from "../ui/colors";
import { cssShare } from "../ui/numbers";
import type { Span, Trace } from "./tree";
import type { Zoom } from "./Waterfall";

/** As a share of the width. Anything shorter is a click. */
const DRAG_MIN = 0.004;

interface Props {
  trace: Trace;
  zoom: Zoom;
  onZoom(zoom: Zoom): void;
  onSelect(span: Span): void;
}

/** The whole trace at a glance. A drag zooms, and a click goes to the span at that height. */
export function Minimap({ trace, zoom, onZoom, onSelect }: Props) {
  const canvas = useRef<HTMLCanvasElement>(null);
  const theme = useTheme();
  const [drag, setDrag] = useState<[number, number]>();
  useEffect(() => {
    const element = canvas.current!;
    const observer = new ResizeObserver(() => draw(element, trace));
    observer.observe(element);
    return () => observer.disconnect();
  }, [trace, theme]);

  const pointed = ({ clientX, clientY }: PointerEvent) => {
    const { left, top, width, height } = canvas.current!.getBoundingClientRect();
    return { x: Math.max(0, Math.min((clientX - left) / width, 1)), y: (clientY - top) / height };
  };
  const [left, right] = drag
    ? [Math.min(...drag), Math.max(...drag)]
    : [zoom[0] / trace.duration, zoom[1] / trace.duration];
  return (
    <div
      className="minimap"
      title="Drag to zoom, or click to go there"
      onPointerDown={(event) => {
        event.currentTarget.setPointerCapture(event.pointerId);
        setDrag([pointed(event).x, pointed(event).x]);
      }}
      onPointerMove={(event) => drag && setDrag([drag[0], pointed(event).x])}
      onPointerUp={(event) => {
        const span = trace.spans[Math.floor(pointed(event).y * trace.spans.length)];
        if (drag && right - left >= DRAG_MIN)
          onZoom([Math.floor(left * trace.duration), Math.ceil(right * trace.duration)]);
        else if (drag && span) onSelect(span);
        setDrag(undefined);
      }}
    >
      <canvas ref={canvas} role="img" aria-label="Minimap" />
      {right - left < 1 && right > left && <i style={{ left: cssShare(left), width: cssShare(right - left) }} />}
    </div>
  );
}

function draw(element: HTMLCanvasElement, trace: Trace) {
  const width = (element.width = element.clientWidth * devicePixelRatio);
  const height = (element.height = element.clientHeight * devicePixelRatio);
  const canvas = element.getContext("2d")!;
  const colors = Array.from({ length: SERIES_COLORS }, (_, index) => paint(seriesColor(index)));
  const [rowHeight, error] = [height / trace.spans.length, paint("--error")];
  const thickness = Math.max(1, Math.min(rowHeight - 0.5, 4 * devicePixelRatio));
  // Failures go on last and larger, so that thousands of other spans cannot hide one.
  for (const failed of [false, true]) {
    const least = failed ? 2 * devicePixelRatio : 1;
    for (const [index, span] of trace.spans.entries()) {
      if (span.failed !== failed) continue;
      canvas.fillStyle = failed ? error : colors[trace.services.get(span.service)! % SERIES_COLORS]!;
      const [start, end] = [(span.start / trace.duration) * width, (span.end / trace.duration) * width];
      canvas.fillRect(start, index * rowHeight, Math.max(least, end - start), Math.max(least, thickness));
    }
  }
}
