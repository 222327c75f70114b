// What answers say about themselves: what they cost, and whether they can be trusted.

import type { Answer } from "../api/request";
import { useStatus } from "../api/status";
import { clock, day, duration, period, timeZone } from "../time/format";
import { Icon } from "./Icon";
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

/** What can be amiss with an answer. */
export type Flaws = Partial<Pick<Answer, "partial" | "stale" | "isRenewed" | "ends_early" | "starts_late" | "muted">>;

export function Caveats({ answers }: { answers: (Flaws | undefined)[] }) {
  const muted = new Set(answers.flatMap((answer) => answer?.muted ?? []).map((mute) => mute.service));
  return (
    <>
      {muted.size > 0 && (
        <p className="aside" role="note">
          Logs may be missing, since these services were muted within this range: {[...muted].join(", ")}.
        </p>
      )}
      {answers.some((answer) => answer?.isRenewed) && (
        <p className="aside" role="note">
          The snapshot has expired. These are the same times as they are stored now, with any records that arrived
          since.
        </p>
      )}
      {answers.some((answer) => answer?.ends_early) && (
        <p className="aside" role="note">
          Stratum is busy, so this range ends up to a minute before now. For the newest records use Live, or type the
          times.
        </p>
      )}
      {answers.some((answer) => answer?.starts_late) && (
        <p className="aside" role="note">
          The search names earlier times than this range, which leaves them out. Choose a longer range to see them.
        </p>
      )}
      {answers.some((answer) => answer?.partial) && (
        <div className="caveat partial" role="alert">
          <Icon name="warning" />
          <b>Partial result.</b> Some data could not be read, so records are missing and counts are too low.
        </div>
      )}
      {answers.some((answer) => answer?.stale) && (
        <div className="caveat stale" role="alert">
          <Icon name="warning" />
          <b>Stale result.</b> This node is cut off from the others or cannot tell the time, so the newest records may
          be missing. Try another node, or absolute times.
        </div>
      )}
    </>
  );
}
