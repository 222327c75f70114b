import { Fragment, useMemo } from "react";
import type uPlot from "uplot";
import type { Table } from "../api/sql";
import { SEVERITIES, severityColor } from "../overview/counts";
import { fullTime, timeZone } from "../time/format";
import { paint, seriesColor } from "../ui/colors";
import { Notice } from "../ui/Notice";
import { cssShare, whole } from "../ui/numbers";
import { Plot, Swatch } from "../ui/Plot";
import { toChart, type Chart } from "./table";

export function ResultChart({ table }: { table: Table }) {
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
  return chart.kind === "lines" ? <LineChart chart={chart} /> : <BarChart chart={chart} />;
}

function LineChart({ chart }: { chart: Chart & { kind: "lines" } }) {
  const { times, lines, omitted } = chart;
  const zone = timeZone.use();
  const areSeverities = lines.every(({ name }) => SEVERITIES.includes(name));
  const colors = lines.map(({ name }, index) => (areSeverities ? severityColor(name) : seriesColor(index)));
  const data = useMemo((): uPlot.AlignedData => [times, ...lines.map(({ values }) => values)], [chart]);
  const tip = (_: number, at: number) => (
    <>
      <p className="muted">{fullTime(times[at] ?? 0, zone)}</p>
      {lines.map(({ name, values }, index) => (
        <p key={name}>
          <Swatch color={colors[index]!} />
          {name}
          <b>{values[at] == null ? "–" : whole(values[at])}</b>
        </p>
      ))}
    </>
  );
  return (
    <div className="pane sql-chart">
      <div className="legend">
        {lines.map(({ name }, index) => (
          <span key={name}>
            <Swatch color={colors[index]!} />
            {name}
          </span>
        ))}
        {omitted > 0 && <b>{whole(omitted)} smaller lines are not drawn.</b>}
      </div>
      <Plot
        label="Chart"
        data={data}
        tip={tip}
        options={() => ({
          series: [
            {},
            ...lines.map((_, index) => ({
              stroke: paint(colors[index]!),
              width: 1.5,
              spanGaps: true,
              points: { size: 3, show: times.length < 100 },
            })),
          ],
          scales: { y: { range: (_, min, max) => [Math.min(0, min), Math.max(0, max * 1.05) || 1] } },
          cursor: { y: false },
        })}
      />
    </div>
  );
}

function BarChart({ chart: { measure, bars, omitted } }: { chart: Chart & { kind: "bars" } }) {
  const peak = Math.max(...bars.map(({ value }) => Math.abs(value))) || 1;
  return (
    <div className="scrolls sql-chart">
      <h3>{measure}</h3>
      <div className="bars">
        {bars.map(({ name, value }, index) => (
          <Fragment key={index}>
            <span className="clip">{name}</span>
            <b className="number">{whole(value)}</b>
            <i style={{ width: cssShare(Math.abs(value) / peak) }} />
          </Fragment>
        ))}
      </div>
      {omitted > 0 && <p className="list-end">{whole(omitted)} more rows are in the table.</p>}
    </div>
  );
}
