// The side panel about a selected stretch of time: who caused it, or how its rows differ.

import type { Counts, Scope } from "../api/search";
import { allBars, findSpikes } from "../overview/counts";
import { setRange } from "../overview/RangeTools";
import { filtersOf, withFilter, writeFilters } from "../records/filters";
import { clock, duration, period, timeZone } from "../time/format";
import { resolve, within, type Interval, type Range } from "../time/range";
import { Choice } from "../ui/Choice";
import { IconButton } from "../ui/Icon";
import { update, useRoute } from "../url/navigation";
import { writeRange } from "../url/pin";
import type { Params } from "../url/route";
import { Difference } from "./Difference";
import { bandTerms, type Band } from "./heat";
import { Suspects } from "./Suspects";

interface Props {
  /** The whole chart. Undefined until its snapshot is known. */
  scope?: Scope;
  counts?: Counts;
  spike: Range;
  /** Of a region of the heat map. */
  band?: Band;
  showsSuspects: boolean;
  onNarrow(term: string): void;
  onCompare(interval?: Interval): void;
}

export function SpikePanel({ scope, counts, spike, band, showsSuspects, onNarrow, onCompare }: Props) {
  const [{ params }, zone] = [useRoute(), timeZone.use()];
  const title = showsSuspects ? "Suspects" : "What is different?";
  const spikes = counts ? findSpikes(counts).sort((a, b) => a.fromMs - b.fromMs) : [];
  const name = ({ fromMs, toMs }: Interval) =>
    counts!.step_ms < 300_000
      ? `Spike at ${clock(fromMs, zone, counts!.step_ms < 60_000 ? 1000 : 60_000)}`
      : period(fromMs, toMs, zone);
  const choices = spikes.map((it): [string, Interval] => [name(it), it]);
  if (counts && showsSuspects) choices.push(["The whole range", allBars(counts)]);
  const zoom = (also?: Params) => setRange({ ...spike, snapshot: scope?.snapshot, until: scope?.until }, also);
  const showRows = (band: Band) =>
    zoom({ filters: writeFilters(withFilter(filtersOf(params), bandTerms(band))), as: undefined });
  const { fromMs, toMs } = resolve(spike, Date.now());
  return (
    <aside className="side-panel difference" aria-label={title}>
      <header className="bar">
        <h2 className="grow clip">{period(fromMs, toMs, zone)}</h2>
        <button className="small" onClick={() => zoom()}>
          Zoom in
        </button>
        <IconButton className="quiet small" icon="close" label="Close" shortcut="Esc" onClick={() => onCompare()} />
      </header>
      {band && (
        <div className="bar spikes">
          <span className="grow clip">
            Spans of {duration(band[0])} to {duration(band[1])}
          </span>
          <button className="small" onClick={() => showRows(band)}>
            List them
          </button>
        </div>
      )}
      {choices.length > 1 && !band && (
        <div className="bar spikes" role="group" aria-label="Spikes">
          {choices.map(([label, other]) => (
            <button
              key={label}
              className="small"
              aria-pressed={writeRange(within(other, counts!)) === writeRange(spike)}
              onClick={() => onCompare(other)}
            >
              {label}
            </button>
          ))}
        </div>
      )}
      <Choice
        label="Comparison"
        look="tabs"
        value={showsSuspects}
        options={[
          [true, "Suspects"],
          [false, "Fields that differ"],
        ]}
        onChange={(suspects) => update({ why: suspects ? "1" : undefined, slow: undefined })}
      />
      {showsSuspects ? (
        <Suspects scope={scope} spike={spike} band={band} />
      ) : (
        <Difference scope={scope} counts={counts} spike={spike} onNarrow={onNarrow} />
      )}
    </aside>
  );
}
