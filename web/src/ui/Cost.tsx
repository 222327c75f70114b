// What answers cost, and how far they have got.

import type { Answer } from "../api/request";
import { useStatus } from "../api/status";
import { clock, day, duration, period, timeZone } from "../time/format";
import { bytes, plural } from "./numbers";

/** The answers behind one result. Those still on their way are undefined. */
type Props = { answers: (Answer | undefined)[] };

export function Cost({ answers }: Props) {
  const storeBytes = useStatus()?.bytes ?? 0;
  const known = answers.filter((answer) => answer !== undefined);
  if (!known[0]) return null;
  const sum = (key: "elapsed_ms" | "bytes_read" | "requests") =>
    known.reduce((total, { stats }) => total + stats[key], 0);
  const totalBytes = Math.max(...known.map(({ stats }) => stats.bytes_total ?? storeBytes));
  const detail = `Snapshot ${known[0].snapshot}. ${plural(sum("requests"), "request")} to the bucket; what the cache held is not counted.`;
  return (
    <span className="cost" title={detail}>
      {known.some((answer) => answer.partial) && <b className="flag partial">Partial</b>}
      {known.some((answer) => answer.stale) && <b className="flag stale">Stale</b>}
      {known[0].related && <Reach {...known[0].related} />}
      {duration(Math.max(1, Math.round(sum("elapsed_ms"))) * 1e6)}
      {totalBytes > 0 && ` · read ${bytes(sum("bytes_read"))} of ${bytes(totalBytes)}`}
    </span>
  );
}

function Reach({ from, to }: NonNullable<Answer["related"]>) {
  const [zone, fromMs] = [timeZone.use(), Date.parse(from)];
  return (
    <span title="in_trace: and under: saw no span outside these times. Widen the range for longer traces.">
      related spans{" "}
      {to ? period(fromMs, Date.parse(to), zone) : `since ${day(fromMs, zone)} ${clock(fromMs, zone, 1000)}`} ·{" "}
    </span>
  );
}

/** Beside numbers that are still growing. */
export function SoFar({ preview }: { preview?: { progress: number } }) {
  return (
    preview && (
      <span className="so-far" role="status">
        <span className="spinner" /> so far: {Math.floor(preview.progress * 100)}% searched
      </span>
    )
  );
}
