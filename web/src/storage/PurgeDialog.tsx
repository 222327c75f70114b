// What a dry run has found, what the purge would leave, and the button that begins it.

import { useMutation } from "@tanstack/react-query";
import { useRef } from "react";
import { ApiError } from "../api/request";
import * as api from "../api/storage";
import { fullTime, timeZone } from "../time/format";
import { Dialog } from "../ui/Dialog";
import { bytes, plural, sum, whole } from "../ui/numbers";
import { refresh } from "../url/route";
import { tabTenant } from "../url/tenant";
import { Refused } from "./Refused";
import { StillQuoted, sweptText } from "./StillQuoted";
import { sweepAfter } from "./sweeps";

/** What a dry run has found of one signal, and the purge of just those records. */
export interface Trial {
  found: api.DryRun;
  purge: api.PurgeRequest;
}

interface Props {
  trials: Trial[];
  /** The dry run that is to replace them. */
  retrying: { isPending: boolean; error: Error | null };
  onAnywhere(anywhere: boolean): void;
  onClose(): void;
  onBegun(): void;
}

/** Such as "3 logs and 1 span". */
const counted = (trials: Trial[], of: "rows" | "rows_elsewhere") =>
  trials
    .flatMap(({ found, purge }) => (found[of] ? plural(found[of], purge.signal === "logs" ? "log" : "span") : []))
    .join(" and ");

export function PurgeDialog({ trials, retrying, onAnywhere, onClose, onBegun }: Props) {
  const [zone, tenant] = [timeZone.use(), tabTenant.use()];
  const matching = trials.filter(({ found }) => found.rows > 0);
  const { found: sweep, purge: asked } = matching[0] ?? trials[0]!;
  const begun = useRef(new Map<Trial, api.Purge>());
  const begin = async () => {
    try {
      for (const trial of matching.filter((it) => !begun.current.has(it)))
        begun.current.set(trial, await api.purge(trial.purge));
    } catch (error) {
      const hasExpired = error instanceof ApiError && error.status === 410;
      throw hasExpired ? new Error("This dry run is too old. Close it, and make another.") : error;
    } finally {
      const purges = [...begun.current.values()];
      if (purges.length > 0 || matching.length === 0) void sweepAfter({ request: asked, purges });
    }
  };
  const purging = useMutation({
    mutationFn: begin,
    onSuccess: onBegun,
    onError: refresh,
    networkMode: "always",
    // Within a scope, a second click waits for the first.
    scope: { id: "purge" },
  });

  const [records, elsewhere] = [counted(trials, "rows"), counted(trials, "rows_elsewhere")];
  const isElsewhereUnknown = !asked.anywhere && trials.some(({ found }) => found.rows_elsewhere === null);
  const isClean = !elsewhere && !isElsewhereUnknown && sweep.swept + sweep.still_quoted.length === 0;
  const tooLarge = trials.find(({ found }) => found.rows > found.rows_max)?.found;
  const total = (of: "files" | "bytes") => sum(matching.map(({ found }) => found[of]));
  const isBusy = purging.isPending || retrying.isPending;
  const title = records ? `Purge ${records}?` : isClean ? "Nothing matches" : "No record matches, but see what is left";
  return (
    <Dialog title={title} isBusy={isBusy} onClose={onClose}>
      <div className="confirming">
        <p>
          <span className="mono">{asked.query}</span> from {fullTime(Date.parse(asked.from), zone)}{" "}
          {asked.to ? `to ${fullTime(Date.parse(asked.to), zone)}` : "on"}
          {tenant && `, in the tenant ${tenant}`}.{" "}
          {records ? "Records that arrive after this dry run are left." : isClean && "There is nothing to purge."}
        </p>
        {records && (
          <ul className="saved-list" aria-label="Sample">
            {trials
              .flatMap(({ found }) => found.sample)
              .map(({ time, service, text }, index) => (
                <li key={index} className="mono">
                  <span className="muted">{fullTime(Date.parse(time), zone)}</span>
                  {service}
                  <span className="grow clip" title={text}>
                    {text}
                  </span>
                </li>
              ))}
          </ul>
        )}
        {(elsewhere || isElsewhereUnknown) && (
          <p className="bad" role="alert">
            {elsewhere && `The text is also in ${elsewhere} that this search does not find. `}
            {isElsewhereUnknown && "There was no time to look for it in all other records. "}
            It can lie within a longer word, a status message, an event, a link or an attribute’s name.
          </p>
        )}
        {(elsewhere || isElsewhereUnknown || asked.anywhere) && (
          <label>
            <input
              type="checkbox"
              checked={Boolean(asked.anywhere)}
              disabled={isBusy || begun.current.size > 0}
              onChange={({ target }) => onAnywhere(target.checked)}
            />{" "}
            Take the text anywhere in a record. A short one also occurs within others, so look at the sample.
          </label>
        )}
        {sweep.swept > 0 && <p>It erases {sweptText(sweep.swept)} with the search’s values.</p>}
        <StillQuoted sweep={sweep} />
        {records && (
          <p>
            <b>This cannot be undone.</b> It rewrites {plural(total("files"), "file")} of {bytes(total("bytes"))}. It
            does not reach backups, or the old versions that a bucket may keep.
          </p>
        )}
        {tooLarge && (
          <p className="bad" role="alert">
            One purge takes at most {whole(tooLarge.rows_max)} records. Choose a shorter range, or use stratum purge,
            which divides the range by itself.
          </p>
        )}
        <Refused error={purging.error ?? retrying.error} />
        {purging.error && (
          <p>
            {begun.current.size > 0 && `The purge of ${counted([...begun.current.keys()], "rows")} has begun. `}
            Closing this stops nothing that has begun: see the past purges.
          </p>
        )}
        <div className="rule-row">
          <button disabled={isBusy} onClick={onClose}>
            {purging.error ? "Close this" : "Cancel"}
          </button>
          {(records || sweep.swept > 0) && (
            <button className="destroys" disabled={isBusy || Boolean(tooLarge)} onClick={() => purging.mutate()}>
              {records ? `Purge ${records}` : `Erase ${sweptText(sweep.swept)}`}
            </button>
          )}
        </div>
      </div>
    </Dialog>
  );
}
