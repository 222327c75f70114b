import "./table.css";
import { Fragment, useMemo, type CSSProperties } from "react";
import uPlot from "uplot";
import { SEVERITIES, severityColor } from "../overview/counts";
import { duration, fullTime, timeZone } from "../time/format";
import type { Interval } from "../time/range";
import { paint, seriesColor } from "../ui/colors";
import { Notice } from "../ui/Notice";
import { cssShare, figure, plural, whole } from "../ui/numbers";
import { Plot, Swatch } from "../ui/Plot";
import { EARLIER } from "./beside";
import {
  heightOf,
  isPartOfStep,
  toChart,
  undrawnMeasures,
  type Bars,
  type Drawable,
  type Limits,
  type Lines,
  type Panel,
} from "./chart";

interface Props {
  table: Drawable;
  /** The part of the table's range that has happened. */
  elapsed?: Interval;
  /** With this, a drag over lines selects their times and does not zoom. */
  onSelect?(interval: Interval): void;
  selectionHint?: string;
  /** Each is a dashed line across a chart over time. */
  limits?: Limits;
}

export function ResultChart(props: Props) {
  const undrawn = useMemo(() => undrawnMeasures(props.table), [props.table]);
  return (
    <>
      {undrawn.length > 0 && (
        <p className="aside" role="note">
          Only numbers are drawn. The table also has <code>{undrawn.join(", ")}</code>.
        </p>
      )}
      <Drawing {...props} />
    </>
  );
}

function Drawing({ table, ...rest }: Props) {
  const { elapsed, limits } = rest;
  const chart = useMemo(
    () => toChart(table, elapsed, limits),
    [table, elapsed?.fromMs, elapsed?.toMs, limits?.above, limits?.below],
  );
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

export function showMeasure(cell: unknown, isDuration: boolean): string {
  const height = heightOf(cell);
  return height === null ? String(cell ?? "–") : isDuration ? duration(height) : figure(cell as number | string);
}

function LineChart({ chart, ...rest }: { chart: Lines } & Omit<Props, "table">) {
  const { times, stepMs, panels, untimed } = chart;
  const notes = [
    rest.onSelect && (rest.selectionHint ?? "Drag over a rise to find its cause."),
    isPartOfStep(times.at(-1), stepMs, rest.elapsed) && "The last interval is incomplete.",
    !stepMs && "The answer does not say what lies between its points.",
  ];
  return (
    <div className="pane result-chart">
      {panels.map((panel, index) => (
        <LinePanel key={index} chart={chart} panel={panel} {...rest} />
      ))}
      <div className="legend">
        {untimed > 0 && <b>Not drawn: {plural(untimed, "row")} without a time.</b>}
        <span>{notes.filter(Boolean).join(" ")}</span>
      </div>
    </div>
  );
}

function LinePanel({
  chart,
  panel,
  elapsed,
  onSelect,
  limits: { above, below } = {},
}: { chart: Lines; panel: Panel } & Omit<Props, "table">) {
  const [{ times, stepMs }, { title, isDuration, lines, omitted }] = [chart, panel];
  const limits = Object.entries({ above, below }).flatMap(([side, height]) => (height == null ? [] : { side, height }));
  const chosenZone = timeZone.use();
  const zone = chart.isWallClock ? "utc" : chosenZone;
  const isPart = (ms?: number) => isPartOfStep(ms, stepMs, elapsed);
  const severities = lines.map(({ name }) => (name === "NULL" ? "NONE" : name));
  const areSeverities = severities.every((it) => SEVERITIES.includes(it));
  const colors = lines.map(({ color }, at) => (areSeverities ? severityColor(severities[at]!) : seriesColor(color)));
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
  const data = useMemo(
    (): uPlot.AlignedData => [times, ...heights, ...limits.map(({ height }) => times.map(() => height))],
    [chart, above, below],
  );
  const tip = (_: number, at: number) => (
    <>
      <p className="muted">
        {fullTime(times[at] ?? 0, zone)}
        {isPart(times[at]) && ", incomplete"}
      </p>
      {lines.map(({ name, cells }, index) => (
        <p key={index}>
          <Swatch color={colors[index]!} />
          {name}
          <b>{showMeasure(cells[at], isDuration)}</b>
        </p>
      ))}
    </>
  );
  return (
    <section className="chart-panel" aria-label={title}>
      <div className="legend">
        {!lines.every(({ name }) => title.includes(name.replace(EARLIER, ""))) && <h3>{title}</h3>}
        {lines.map(({ name }, index) => (
          <span key={index}>
            <Swatch color={colors[index]!} />
            {name}
          </span>
        ))}
        {limits.map(({ side, height }) => (
          <span key={side} className="chart-limit">
            {side} {showMeasure(height, isDuration)}
          </span>
        ))}
        {omitted > 0 && (
          <b>
            {whole(omitted)} {limits.length > 0 ? "more" : "smaller"} lines are not drawn.
          </b>
        )}
      </div>
      <Plot
        label="Chart"
        data={data}
        tip={tip}
        zone={zone}
        format={isDuration ? (nanos) => duration(nanos) : undefined}
        onSelect={onSelect && (({ interval, isClick }) => isClick || onSelect(interval))}
        options={() => ({
          series: [
            {},
            ...lines.map(({ isEarlier }, index) => ({
              dash: isEarlier ? [4, 4] : undefined,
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
            ...limits.map(() => ({ dash: [6, 4], stroke: paint("--error"), width: 1, points: { show: false } })),
          ],
          scales: { y: { range: (_, min, max) => [Math.min(0, min), Math.max(0, max * 1.05) || 1] } },
          cursor: { y: false, drag: { x: true, setScale: !onSelect } },
        })}
      />
    </section>
  );
}

function BarChart({ chart: { labels, measures, omitted } }: { chart: Bars }) {
  const axes = measures.map(({ cells, earlier }) => {
    const heights = [...cells, ...earlier].map((cell) => heightOf(cell) ?? 0);
    const least = Math.min(0, ...heights);
    return { least, length: Math.max(0, ...heights) - least || 1 };
  });
  const bar = ({ isDuration, cells, earlier }: Bars["measures"][number], column: number, row: number) => {
    const { least, length } = axes[column]!;
    const place = { "--column": column + 2 } as CSSProperties;
    /** From zero to the cell, which for a negative one is leftwards. */
    const extent = (cell: unknown) => {
      const height = heightOf(cell) ?? 0;
      return {
        marginLeft: cssShare((Math.min(0, height) - least) / length),
        width: cssShare(Math.abs(height) / length),
      };
    };
    return (
      <Fragment key={column}>
        <b className="number measure" style={place}>
          {showMeasure(cells[row], isDuration)}
        </b>
        <span className="measure" style={place}>
          {cells[row] != null && <i style={{ ...extent(cells[row]), background: `var(${seriesColor(column)})` }} />}
          {earlier[row] != null && (
            <i
              className="earlier"
              title={showMeasure(earlier[row], isDuration) + EARLIER}
              style={extent(earlier[row])}
            />
          )}
        </span>
      </Fragment>
    );
  };
  return (
    <div className="scrolls result-chart">
      <div className="bars" style={{ "--measures": measures.length } as CSSProperties}>
        <span />
        {measures.map(({ title }, column) => (
          <h3 key={column} className="clip" title={title}>
            {title}
          </h3>
        ))}
        {labels.map((label, row) => (
          <Fragment key={row}>
            <span className="clip" title={label}>
              {label}
            </span>
            {measures.map((measure, column) => bar(measure, column, row))}
          </Fragment>
        ))}
      </div>
      {omitted > 0 && <p className="list-end">{whole(omitted)} more rows are in the table.</p>}
    </div>
  );
}
