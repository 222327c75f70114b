import "./overview.css";
import { useMemo } from "react";
import uPlot from "uplot";
import type { Counts, Signal } from "../api/search";
import { period, timeZone } from "../time/format";
import { within, type Interval } from "../time/range";
import { paint } from "../ui/colors";
import { compact, sum, whole } from "../ui/numbers";
import { Plot, Swatch } from "../ui/Plot";
import { errorsOf, SEVERITIES, severityColor, totalOf } from "./counts";
import { setRange } from "./RangeTools";

/** Errors are often 1% of a bar, where tripling cannot be seen. So they also get a lane above, on a scale of their own. */
const LANE_PX = 22;
const LANE_GAP_PX = 10;

interface Mark {
  ms: number;
  label: string;
}

interface Props {
  counts: Counts;
  /** The stretch being compared. While there is one, a drag or a click moves it and does not zoom. */
  marked?: Interval;
  /** Moments to point out, such as releases. */
  marks?: Mark[];
  onCompare?(interval: Interval): void;
}

export function Histogram({ counts, marked, marks = [], onCompare }: Props) {
  const zone = timeZone.use();
  const { buckets, step_ms: stepMs } = counts;
  const data = useMemo(
    (): [number[], number[]] => [buckets.map(({ time }) => Date.parse(time)), buckets.map(totalOf)],
    [buckets],
  );
  const startMs = data[0][0] ?? 0;
  const indexAt = (ms: number) => Math.max(0, Math.min(Math.floor((ms - startMs) / stepMs), buckets.length - 1));

  const hasLane = data[1].some((total, index) => total > errorsOf(buckets[index]!)) && buckets.some(errorsOf);

  const select = (interval: Interval, { shiftKey }: MouseEvent) => {
    const [first, last] = [indexAt(interval.fromMs), indexAt(interval.toMs)];
    const bars = { fromMs: startMs + first * stepMs, toMs: startMs + (last + 1) * stepMs };
    if (onCompare && (marked || shiftKey)) onCompare(bars);
    else setRange({ ...within(bars, counts), snapshot: counts.snapshot, until: counts.until });
  };

  const tip = (ms: number) => {
    const index = indexAt(ms);
    const inBucket = buckets[index]?.counts ?? {};
    return (
      <>
        <p className="muted">{period(startMs + index * stepMs, startMs + (index + 1) * stepMs, zone)}</p>
        {SEVERITIES.filter((severity) => inBucket[severity]).map((severity) => (
          <p key={severity}>
            <Swatch color={severityColor(severity)} />
            {severity.toLowerCase()}
            <b>{whole(inBucket[severity]!)}</b>
          </p>
        ))}
      </>
    );
  };

  return (
    <Plot
      label="Histogram"
      data={data}
      variant={JSON.stringify([marked, marks])}
      tip={tip}
      onSelect={({ interval, event }) => select(interval, event)}
      options={() => ({
        padding: [hasLane ? LANE_PX + LANE_GAP_PX : 8, 20, 0, 0],
        series: [{}, { paths: () => null, points: { show: false } }],
        scales: {
          x: { range: () => [startMs, startMs + buckets.length * stepMs] },
          y: { range: (_, _min, max) => [0, Math.max(max, 4)] },
        },
        cursor: { y: false, points: { show: false }, drag: { x: true, setScale: false } },
        hooks: {
          draw: [(plot) => drawBars(plot, counts, hasLane, marked), (plot) => drawMarks(plot, marks)],
        },
      })}
    />
  );
}

function drawBars(plot: uPlot, { buckets, step_ms: stepMs }: Counts, hasLane: boolean, marked?: Interval) {
  const { ctx: canvas, bbox } = plot;
  const x = (ms: number) =>
    Math.round(Math.max(bbox.left, Math.min(plot.valToPos(ms, "x", true), bbox.left + bbox.width)));
  const y = (count: number) => Math.round(plot.valToPos(count, "y", true));
  const colors = SEVERITIES.map((severity) => paint(severityColor(severity)));
  const gap = Math.round(uPlot.pxRatio);
  canvas.save();
  if (marked) {
    canvas.fillStyle = paint("--chosen");
    canvas.fillRect(x(marked.fromMs), 0, x(marked.toMs) - x(marked.fromMs), bbox.top + bbox.height);
  }
  const [laneHeight, errorsPeak] = [LANE_PX * uPlot.pxRatio, Math.max(...buckets.map(errorsOf))];
  if (hasLane) {
    Object.assign(canvas, {
      fillStyle: paint("--muted"),
      font: `${11 * uPlot.pxRatio}px ${paint("--sans")}`,
      textAlign: "right",
      textBaseline: "bottom",
    });
    canvas.fillText("errors", bbox.left - 5 * uPlot.pxRatio, laneHeight);
  }
  for (const bucket of buckets) {
    const { time, counts } = bucket;
    const ms = Date.parse(time);
    canvas.globalAlpha = marked && (ms + stepMs <= marked.fromMs || ms >= marked.toMs) ? 0.45 : 1;
    const [left, width] = [x(ms), Math.max(1, x(ms + stepMs) - x(ms) - gap)];
    if (hasLane) {
      canvas.fillStyle = colors[SEVERITIES.indexOf("ERROR")]!;
      canvas.fillRect(left, laneHeight, width, -Math.ceil((laneHeight * errorsOf(bucket)) / errorsPeak));
    }
    let [stacked, bottom] = [0, y(0)];
    for (const [index, severity] of SEVERITIES.entries()) {
      if (!counts[severity]) continue;
      stacked += counts[severity];
      // One error among a million lines still gets a pixel.
      const top = Math.min(y(stacked), bottom - gap);
      canvas.fillStyle = colors[index]!;
      canvas.fillRect(left, top, width, bottom - top);
      bottom = top;
    }
  }
  canvas.restore();
}

function drawMarks(plot: uPlot, marks: Mark[]) {
  const { ctx: canvas, bbox } = plot;
  canvas.save();
  Object.assign(canvas, {
    font: `600 ${11 * uPlot.pxRatio}px ${paint("--sans")}`,
    textAlign: "right",
    textBaseline: "top",
  });
  canvas.fillStyle = paint("--text");
  for (const { ms, label } of marks) {
    const x = Math.round(plot.valToPos(ms, "x", true));
    canvas.fillRect(x, 0, uPlot.pxRatio, bbox.top + bbox.height);
    canvas.fillText(label, x - 4 * uPlot.pxRatio, 0);
  }
  canvas.restore();
}

export function Legend({
  signal,
  counts,
  onNarrow,
}: {
  signal: Signal;
  counts: Counts;
  onNarrow?(term: string): void;
}) {
  const field = signal === "logs" ? "level" : "status";
  return (
    <div className="severities">
      {SEVERITIES.map((severity) => {
        const [name, total] = [
          severity.toLowerCase(),
          sum(counts.buckets.map((bucket) => bucket.counts[severity] ?? 0)),
        ];
        const term = severity === "NONE" ? `-${field}:*` : `${field}:${name}`;
        return (
          total > 0 && (
            <button
              key={name}
              className="quiet small"
              title={onNarrow && `Show only ${term}`}
              disabled={!onNarrow}
              onClick={() => onNarrow?.(term)}
            >
              <Swatch color={severityColor(severity)} />
              {name} {compact(total)}
            </button>
          )
        );
      })}
    </div>
  );
}
