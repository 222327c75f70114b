import "./table.css";
import { Fragment, useMemo } from "react";
import type uPlot from "uplot";
import type { Table } from "../api/sql";
import { SEVERITIES, severityColor } from "../overview/counts";
import { duration, fullTime, timeZone } from "../time/format";
import type { Interval } from "../time/range";
import { paint, seriesColor } from "../ui/colors";
import { Notice } from "../ui/Notice";
import { cssShare, whole } from "../ui/numbers";
import { DRAG_MIN_PX, Plot, Swatch } from "../ui/Plot";
import { EARLIER, isDuration, isNumeric, toChart, type Chart } from "./table";

type OnSelect = (interval: Interval) => void;

/** With `onSelect`, a drag over lines selects their times and does not zoom. */
export function ResultChart({ table, onSelect }: { table: Table; onSelect?: OnSelect }) {
  const chart = useMemo(() => toChart(table), [table]);
  if (!chart) {
    return (
      <Notice title="There is no number to draw">
        <p>
          Select one, such as <code>count(*)</code>. With a time column it is drawn as lines, and without one as bars.
        </p>
      </Notice>
    );
  }
  const areDurations = table.columns.every((name, at) => !isNumeric(table.types[at]) || isDuration(name));
  const format = areDurations ? (nanos: number) => duration(nanos) : undefined;
  return chart.kind === "lines" ? (
    <LineChart chart={chart} format={format} onSelect={onSelect} />
  ) : (
    <BarChart chart={chart} format={format} />
  );
}

type Format = (value: number) => string;

function LineChart(props: { chart: Chart & { kind: "lines" }; format?: Format; onSelect?: OnSelect }) {
  const { chart, format, onSelect } = props;
  const finishDrag = (plot: uPlot) => {
    const { left, width } = plot.select;
    plot.setSelect({ left: 0, top: 0, width: 0, height: 0 }, false);
    if (width > DRAG_MIN_PX) onSelect?.({ fromMs: plot.posToVal(left, "x"), toMs: plot.posToVal(left + width, "x") });
  };
  const { times, lines, omitted } = chart;
  const zone = timeZone.use();
  const areSeverities = lines.every(({ name }) => SEVERITIES.includes(name));
  const kinds = [...new Set(lines.map(({ name }) => name.replace(EARLIER, "")))];
  const colors = lines.map(({ name }) =>
    areSeverities ? severityColor(name) : seriesColor(kinds.indexOf(name.replace(EARLIER, ""))),
  );
  const data = useMemo((): uPlot.AlignedData => [times, ...lines.map(({ values }) => values)], [chart]);
  const tip = (_: number, at: number) => (
    <>
      <p className="muted">{fullTime(times[at] ?? 0, zone)}</p>
      {lines.map(({ name, values }, index) => (
        <p key={name}>
          <Swatch color={colors[index]!} />
          {name}
          <b>{values[at] == null ? "–" : (format ?? whole)(values[at])}</b>
        </p>
      ))}
    </>
  );
  return (
    <div className="pane result-chart">
      <div className="legend">
        {lines.map(({ name }, index) => (
          <span key={name}>
            <Swatch color={colors[index]!} />
            {name}
          </span>
        ))}
        {onSelect && <span className="muted wide-only">Drag over a rise to find its cause.</span>}
        {omitted > 0 && <b>{whole(omitted)} smaller lines are not drawn.</b>}
      </div>
      <Plot
        label="Chart"
        data={data}
        tip={tip}
        format={format}
        options={() => ({
          series: [
            {},
            ...lines.map(({ name }, index) => ({
              dash: name.endsWith(EARLIER) ? [4, 4] : undefined,
              stroke: paint(colors[index]!),
              width: 1.5,
              spanGaps: true,
              points: { size: 3, show: times.length < 100 },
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

function BarChart({ chart, format = whole }: { chart: Chart & { kind: "bars" }; format?: Format }) {
  const { measure, bars, omitted } = chart;
  const peak = Math.max(...bars.map(({ value, earlier = 0 }) => Math.max(Math.abs(value), earlier))) || 1;
  return (
    <div className="scrolls result-chart">
      <h3>{measure}</h3>
      <div className="bars">
        {bars.map(({ name, value, earlier }, index) => (
          <Fragment key={index}>
            <span className="clip">{name}</span>
            <b className="number">{format(value)}</b>
            <span>
              <i style={{ width: cssShare(Math.abs(value) / peak) }} />
              {earlier !== undefined && (
                <i className="earlier" title={format(earlier) + EARLIER} style={{ width: cssShare(earlier / peak) }} />
              )}
            </span>
          </Fragment>
        ))}
      </div>
      {omitted > 0 && <p className="list-end">{whole(omitted)} more rows are in the table.</p>}
    </div>
  );
}
