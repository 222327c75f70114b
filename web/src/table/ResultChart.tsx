import "./table.css";
import { Fragment, useMemo } from "react";
import uPlot from "uplot";
import { SEVERITIES, severityColor } from "../overview/counts";
import { duration, fullTime, timeZone } from "../time/format";
import type { Interval } from "../time/range";
import { paint, seriesColor } from "../ui/colors";
import { Notice } from "../ui/Notice";
import { cssShare, figure, plural, whole } from "../ui/numbers";
import { DRAG_MIN_PX, Plot, Swatch } from "../ui/Plot";
import { EARLIER } from "./beside";
import { heightOf, toChart, type Bars, type Drawable, type Lines } from "./chart";

interface Props {
  table: Drawable;
  /** The part of the table's range that has happened. */
  elapsed?: Interval;
  /** With this, a drag over lines selects their times and does not zoom. */
  onSelect?(interval: Interval): void;
}

export function ResultChart({ table, ...rest }: Props) {
  const chart = useMemo(() => toChart(table, rest.elapsed), [table, rest.elapsed?.fromMs, rest.elapsed?.toMs]);
  if (chart.kind === "lines") return <LineChart chart={chart} {...rest} />;
  if (chart.kind === "bars") return <BarChart chart={chart} />;
  return chart.kind === "ambiguous" ? (
    <Notice title="Several rows would be one point">
      <p>They share their time and their labels. Group them, or add the column that tells them apart.</p>
    </Notice>
  ) : (
    <Notice title="There is no number to draw">
      <p>
        Select one, such as <code>count(*)</code>. With a time column it is drawn over time, and without one as bars.
      </p>
    </Notice>
  );
}

function show(cell: unknown, isDuration: boolean): string {
  const height = heightOf(cell);
  return height === null ? String(cell ?? "–") : isDuration ? duration(height) : figure(cell as number | string);
}

function LineChart({ chart, elapsed, onSelect }: { chart: Lines } & Omit<Props, "table">) {
  const finishDrag = (plot: uPlot) => {
    const { left, width } = plot.select;
    plot.setSelect({ left: 0, top: 0, width: 0, height: 0 }, false);
    if (width > DRAG_MIN_PX) onSelect?.({ fromMs: plot.posToVal(left, "x"), toMs: plot.posToVal(left + width, "x") });
  };
  const { times, stepMs, lines, omitted, untimed } = chart;
  const chosenZone = timeZone.use();
  const zone = chart.isWallClock ? "utc" : chosenZone;
  const isPart = (ms = 0) => Boolean(elapsed && stepMs && (ms < elapsed.fromMs || ms + stepMs > elapsed.toMs));
  const areSeverities = lines.every(({ name }) => SEVERITIES.includes(name));
  const kinds = [...new Set(lines.map(({ name }) => name.replace(EARLIER, "")))];
  const colors = lines.map(({ name }) =>
    areSeverities ? severityColor(name) : seriesColor(kinds.indexOf(name.replace(EARLIER, ""))),
  );
  const heights = useMemo(() => lines.map(({ cells }) => cells.map(heightOf)), [chart]);
  // Part of a step has fewer rows than a whole one, so a line to it would show a fall that is not there.
  const isJoined = (values: (number | null)[], at: number) =>
    [at, at + 1].every((end) => values[end] != null && !isPart(times[end]));
  const placesOf = (holds: (at: number) => boolean) => [...times.keys()].filter(holds);
  const lonely = (values: (number | null)[]) =>
    placesOf((at) => values[at] !== null && !isJoined(values, at - 1) && !isJoined(values, at));
  const gapsOf = (plot: uPlot, values: (number | null)[]) => {
    const x = (at: number) => plot.valToPos(times[at]!, "x", true);
    const gaps: [number, number][] = [];
    placesOf((at) => at + 1 < times.length && !isJoined(values, at)).forEach((at) =>
      uPlot.addGap(gaps, x(at), x(at + 1)),
    );
    return gaps;
  };
  const data = useMemo((): uPlot.AlignedData => [times, ...heights], [chart]);
  const tip = (_: number, at: number) => (
    <>
      <p className="muted">
        {fullTime(times[at] ?? 0, zone)}
        {isPart(times[at]) && ", part of a step"}
      </p>
      {lines.map(({ name, cells, isDuration }, index) => (
        <p key={index}>
          <Swatch color={colors[index]!} />
          {name}
          <b>{show(cells[at], isDuration)}</b>
        </p>
      ))}
    </>
  );
  return (
    <div className="pane result-chart">
      <div className="legend">
        {lines.map(({ name }, index) => (
          <span key={index}>
            <Swatch color={colors[index]!} />
            {name}
          </span>
        ))}
        {onSelect && <span className="muted wide-only">Drag over a rise to find its cause.</span>}
        {isPart(times.at(-1)) && <span className="muted">The last point is of only part of a step.</span>}
        {!stepMs && <span className="muted">The answer does not say what lies between its points.</span>}
        {untimed > 0 && <b>Not drawn: {plural(untimed, "row")} without a time.</b>}
        {omitted > 0 && <b>{whole(omitted)} smaller lines are not drawn.</b>}
      </div>
      <Plot
        label="Chart"
        data={data}
        tip={tip}
        zone={zone}
        format={lines.every((line) => line.isDuration) ? (nanos) => duration(nanos) : undefined}
        options={() => ({
          series: [
            {},
            ...lines.map(({ name }, index) => ({
              dash: name.endsWith(EARLIER) ? [4, 4] : undefined,
              stroke: paint(colors[index]!),
              width: 1.5,
              ...(!stepMs && { paths: () => null }),
              gaps: (plot: uPlot) => gapsOf(plot, heights[index]!),
              points: {
                size: stepMs ? 3 : 5,
                fill: paint(colors[index]!),
                show: !stepMs || times.length < 100,
                filter: (_plot: uPlot, _series: number, showsAll: boolean) =>
                  showsAll ? null : lonely(heights[index]!),
              },
            })),
          ],
          scales: { y: { range: (_, min, max) => [Math.min(0, min), Math.max(0, max * 1.05) || 1] } },
          cursor: { y: false, drag: { x: true, setScale: !onSelect } },
          hooks: { setSelect: onSelect ? [finishDrag] : [] },
        })}
      />
    </div>
  );
}

function BarChart({ chart: { measure, isDuration, bars, omitted } }: { chart: Bars }) {
  const lengthOf = (cell: unknown) => Math.abs(heightOf(cell) ?? 0);
  const peak = Math.max(...bars.flatMap(({ cell, earlier }) => [cell, earlier].map(lengthOf))) || 1;
  const width = (cell: unknown) => ({ width: cssShare(lengthOf(cell) / peak) });
  return (
    <div className="scrolls result-chart">
      <h3>{measure}</h3>
      <div className="bars">
        {bars.map(({ name, cell, earlier }, index) => (
          <Fragment key={index}>
            <span className="clip">{name}</span>
            <b className="number">{show(cell, isDuration)}</b>
            <span>
              {cell != null && <i style={width(cell)} />}
              {earlier != null && (
                <i className="earlier" title={show(earlier, isDuration) + EARLIER} style={width(earlier)} />
              )}
            </span>
          </Fragment>
        ))}
      </div>
      {omitted > 0 && <p className="list-end">{whole(omitted)} more rows are in the table.</p>}
    </div>
  );
}
