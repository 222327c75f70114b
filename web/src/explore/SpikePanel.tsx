// The side panel about a selected stretch of time: who caused it, or how its rows differ.

import type { Counts, Scope } from "../api/search";
import { findSpikes } from "../overview/counts";
import { setRange } from "../overview/RangeTools";
import { clock, period, timeZone } from "../time/format";
import { absolute, type Interval } from "../time/range";
import { Choice } from "../ui/Choice";
import { IconButton } from "../ui/Icon";
import { update } from "../url/navigation";
import { Difference } from "./Difference";
import { Suspects } from "./Suspects";

interface Props {
  /** The whole chart, which less the spike is the baseline. Undefined until its snapshot is known. */
  scope?: Scope;
  counts?: Counts;
  spike: Interval;
  showsSuspects: boolean;
  onNarrow(term: string): void;
  onCompare(interval?: Interval): void;
}

export function SpikePanel({ scope, counts, spike, showsSuspects, onNarrow, onCompare }: Props) {
  const zone = timeZone.use();
  const title = showsSuspects ? "Suspects" : "What is different?";
  const spikes = counts ? findSpikes(counts).sort((a, b) => a.fromMs - b.fromMs) : [];
  const name = ({ fromMs, toMs }: Interval) =>
    counts!.step_ms < 300_000 ? `Spike at ${clock(fromMs, zone, 60_000)}` : period(fromMs, toMs, zone);
  return (
    <aside className="side-panel difference" aria-label={title}>
      <header className="bar">
        <h2 className="grow clip">{period(spike.fromMs, spike.toMs, zone)}</h2>
        <button className="small" onClick={() => setRange(absolute(spike))}>
          Zoom in
        </button>
        <IconButton className="quiet small" icon="close" label="Close" shortcut="Esc" onClick={() => onCompare()} />
      </header>
      {spikes.length > 1 && (
        <div className="bar spikes" role="group" aria-label="Spikes">
          {spikes.map((other) => (
            <button
              key={other.fromMs}
              className="small"
              aria-pressed={other.fromMs === spike.fromMs && other.toMs === spike.toMs}
              onClick={() => onCompare(other)}
            >
              {name(other)}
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
        onChange={(suspects) => update({ why: suspects ? "1" : undefined })}
      />
      {showsSuspects ? (
        <Suspects scope={scope} spike={spike} />
      ) : (
        <Difference scope={scope} counts={counts} spike={spike} onNarrow={onNarrow} />
      )}
    </aside>
  );
}
