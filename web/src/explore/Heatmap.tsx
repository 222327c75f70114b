// How many spans took how long, over time. A drag selects a region, whose traces are then compared with the others.

import { useMemo } from "react";
import uPlot from "uplot";
import type * as api from "../api/search";
import { withStats } from "../records/steps";
import { ExportButton } from "../table/ExportButton";
import { duration, period, timeZone } from "../time/format";
import type { Interval } from "../time/range";
import { paint } from "../ui/colors";
import { Caveats } from "../ui/Caveats";
import { SoFar } from "../ui/Cost";
import { Failure, Loading } from "../ui/Notice";
import { compact, whole } from "../ui/numbers";
import { Plot } from "../ui/Plot";
import { cellAt, regionOf, toHeat, type Band, type Heat } from "./heat";
import { useTable } from "./results";

/** Of a cell with one span, which must still be seen. */
const OPACITY_MIN = 0.14;
/** Between two labels of the vertical axis. */
const LABEL_PX_MIN = 30;

interface Props {
  /** Undefined until its snapshot is known. */
  scope?: api.Scope;
  /** The histogram above, whose bars are the map's columns. */
  counts?: api.Counts;
  marked?: [Interval, Band | undefined];
  onSelect(interval: Interval, band: Band): void;
}

export function Heatmap({ scope, counts, marked, onSelect }: Props) {
  const step = `stats count() by time(${counts?.step_ms}ms), bucket(duration)`;
  const { data, error, preview } = useTable(scope && counts && { ...scope, query: withStats(scope.query, step) });
  const table = data ?? preview;
  const heat = useMemo(
    () =>
      table && counts && toHeat(table.rows, Date.parse(counts.buckets[0]!.time), counts.step_ms, counts.buckets.length),
    [table, counts],
  );
  if (error) return <Failure error={error} />;
  if (!heat) return <Loading>Measuring</Loading>;
  const peak = heat.cells.reduce((most, { count }) => Math.max(most, count), 1);
  return (
    <>
      <Caveats answers={[data]} />
      <div className="bar result-tools">
        <span className="heat-scale muted">
          1 <i /> {compact(peak)} spans
        </span>
        <SoFar preview={preview} />
        <span className="grow clip muted">Drag over a slow region to find its cause.</span>
        <ExportButton table={data && (() => data)} answers={[data]} />
      </div>
      <Cells heat={heat} peak={peak} marked={marked} onSelect={onSelect} />
    </>
  );
}

function Cells({ heat, peak, marked, onSelect }: { heat: Heat; peak: number } & Pick<Props, "marked" | "onSelect">) {
  const zone = timeZone.use();
  const { startMs, stepMs, columns, edges, cells } = heat;
  const data = useMemo((): uPlot.AlignedData => [[startMs], [0]], [heat]);
  const tip = (ms: number, _: number, height: number) => {
    const { column, row } = cellAt(heat, ms, height);
    return (
      <>
        <p className="muted">{period(startMs + column * stepMs, startMs + (column + 1) * stepMs, zone)}</p>
        <p>
          {duration(edges[row]!)} to {duration(edges[row + 1]!)}
          <b>{whole(cells.find((cell) => cell.column === column && cell.row === row)?.count ?? 0)}</b>
        </p>
      </>
    );
  };
  // Powers of ten where there is little room, and every edge where there is much.
  const labelled = (plot: uPlot) => {
    const rowPx = plot.bbox.height / uPlot.pxRatio / edges.length;
    const digits = rowPx >= LABEL_PX_MIN ? /./ : rowPx * 3 >= LABEL_PX_MIN ? /^[13]0*$/ : /^10*$/;
    return edges.flatMap((edge, row) => (digits.test(String(edge)) ? [row] : []));
  };
  return (
    <Plot
      label="Latency heat map"
      data={data}
      variant={JSON.stringify(marked)}
      format={(row) => duration(edges[row] ?? 0)}
      ticks={labelled}
      tip={tip}
      onSelect={({ interval, values }) => onSelect(...regionOf(heat, interval, ...values))}
      options={() => ({
        series: [{}, { paths: () => null, points: { show: false } }],
        scales: {
          x: { range: () => [startMs, startMs + columns * stepMs] },
          y: { range: () => [0, edges.length - 1] },
        },
        cursor: { x: false, y: false, points: { show: false }, drag: { x: true, y: true, setScale: false } },
        hooks: { draw: [(plot) => draw(plot, heat, peak, marked)] },
      })}
    />
  );
}

/** The scale is logarithmic, since the slow spans that matter are often a thousandth of the rest. */
function draw(plot: uPlot, { startMs, stepMs, edges, cells }: Heat, peak: number, marked: Props["marked"]) {
  const canvas = plot.ctx;
  const x = (ms: number) => Math.round(plot.valToPos(ms, "x", true));
  const y = (row: number) => Math.round(plot.valToPos(row, "y", true));
  const gap = Math.round(uPlot.pxRatio);
  canvas.save();
  canvas.fillStyle = paint("--accent");
  for (const { column, row, count } of cells) {
    const [left, right] = [x(startMs + column * stepMs), x(startMs + (column + 1) * stepMs)];
    canvas.globalAlpha = OPACITY_MIN + (1 - OPACITY_MIN) * (Math.log(count) / Math.log(peak + 1)) ** 1.5;
    canvas.fillRect(left, y(row + 1), Math.max(1, right - left - gap), Math.max(1, y(row) - y(row + 1) - gap));
  }
  if (marked) {
    const [{ fromMs, toMs }, band = [0, Infinity]] = marked;
    const [bottom, top] = band.map((nanos) =>
      y(
        Math.max(
          0,
          edges.findLastIndex((edge) => edge <= nanos),
        ),
      ),
    ) as Band;
    Object.assign(canvas, { globalAlpha: 1, strokeStyle: paint("--text"), lineWidth: 2 * gap });
    canvas.strokeRect(x(fromMs) - gap, top - gap, x(toMs) - x(fromMs) + gap, bottom - top + gap);
  }
  canvas.restore();
}
