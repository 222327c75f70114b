// Purges, which begin only from a dry run. The search often quotes a secret, so it is kept out of the address.

import { useMutation, useQuery } from "@tanstack/react-query";
import { useRef, useState } from "react";
import { ApiError } from "../api/request";
import type { Signal } from "../api/search";
import * as api from "../api/storage";
import { RangePicker } from "../overview/RangePicker";
import { fullTime, timeZone } from "../time/format";
import type { Range } from "../time/range";
import { Choice } from "../ui/Choice";
import { Dialog } from "../ui/Dialog";
import { bytes, plural, whole } from "../ui/numbers";
import { refresh, refreshes } from "../url/route";
import { tabTenant } from "../url/tenant";
import { Refused } from "./Refused";

const POLL_MS = 3_000;
const SHOWN_MAX = 200;
const ANY_TIME = { from: "1970-01-01T00:00:00Z" };
const MEANINGS: Record<api.Purge["state"], string> = {
  running: "Files are being written again. Searches may still find some of the records.",
  removed: "No search finds the records. The old files are waiting to be deleted.",
  erased: "No object in the bucket has the records, and no cache.",
};

export function Purges() {
  const zone = timeZone.use();
  const { data: purges, error } = useQuery({
    queryKey: ["purges", refreshes.use()],
    queryFn: ({ signal }) => api.purges(signal),
    refetchInterval: ({ state }) => Boolean(state.data?.some((it) => it.state !== "erased")) && POLL_MS,
  });
  return (
    <>
      <p className="muted">
        A purge removes for good the records that a search finds now. It does not keep out new ones.
      </p>
      <Form />
      <h3>Past purges</h3>
      <Refused error={error} />
      <ul className="saved-list" aria-label="Purges">
        {purges?.slice(0, SHOWN_MAX).map(({ id, rows, state, requested_at }) => (
          <li key={id} title={id}>
            <span className="rule-state" data-state={state === "erased" ? "ok" : "pending"}>
              {state}
            </span>
            <b>{plural(rows, "record")}</b>
            <span className="grow clip muted">{MEANINGS[state]}</span>
            {fullTime(Date.parse(requested_at), zone).replace(/\.\d+$/, "")}
          </li>
        ))}
        {purges?.length === 0 && <li className="muted">None</li>}
      </ul>
    </>
  );
}

/** What a dry run has found, and the purge of just those records. */
interface Trial {
  found: api.DryRun;
  purge: api.PurgeRequest;
}

/** Those that find anything. */
async function dryRuns(requests: api.PurgeRequest[]): Promise<Trial[]> {
  const trials = requests.map(async (asked) => {
    const found = await api.dryRun(asked);
    return { found, purge: { ...asked, from: found.from, to: found.to, snapshot: found.snapshot } };
  });
  return (await Promise.all(trials)).filter(({ found }) => found.rows > 0);
}

function Form() {
  const [query, setQuery] = useState("");
  const [signal, setSignal] = useState<Signal>();
  const [range, setRange] = useState<Range>();
  const trial = useMutation({ mutationFn: dryRuns, networkMode: "always" });
  const begun = () => {
    trial.reset();
    setQuery("");
    refresh();
  };
  const signals: Signal[] = signal ? [signal] : ["logs", "spans"];
  const tryOut = () =>
    query.trim() && trial.mutate(signals.map((signal) => ({ query, signal, ...(range ?? ANY_TIME) })));
  return (
    <>
      <div className="rule-row">
        <input
          className="grow mono"
          aria-label="What to purge"
          placeholder="user.id:4711"
          autoComplete="off"
          spellCheck={false}
          value={query}
          onChange={({ target }) => setQuery(target.value)}
          onKeyDown={({ key }) => key === "Enter" && tryOut()}
        />
        <Choice<Signal | undefined>
          label="Signal"
          value={signal}
          options={[
            [undefined, "Both"],
            ["logs", "Logs"],
            ["spans", "Spans"],
          ]}
          onChange={setSignal}
        />
        <label>
          <input
            type="checkbox"
            checked={!range}
            onChange={() => setRange(range ? undefined : { from: "now-24h", to: "now" })}
          />
          At any time
        </label>
        {range && <RangePicker range={range} onChange={setRange} />}
        <button className="primary" disabled={trial.isPending || !query.trim()} onClick={tryOut}>
          Dry run
        </button>
      </div>
      <Refused error={trial.error} />
      {trial.data && <Confirmation trials={trial.data} onClose={trial.reset} onBegun={begun} />}
    </>
  );
}

interface Props {
  trials: Trial[];
  onClose(): void;
  onBegun(): void;
}

function Confirmation({ trials, onClose, onBegun }: Props) {
  const [zone, tenant] = [timeZone.use(), tabTenant.use()];
  const begun = useRef(new Set<Trial>());
  const begin = async () => {
    for (const trial of trials.filter((it) => !begun.current.has(it))) {
      await api.purge(trial.purge).catch((error: unknown) => {
        const hasExpired = error instanceof ApiError && error.status === 410;
        throw hasExpired ? new Error("This dry run is too old. Cancel, and make another.") : error;
      });
      begun.current.add(trial);
    }
  };
  // Within a scope, a second click waits for the first.
  const purging = useMutation({ mutationFn: begin, onSuccess: onBegun, networkMode: "always", scope: { id: "purge" } });
  const records = trials
    .map(({ found, purge }) => plural(found.rows, purge.signal === "logs" ? "log" : "span"))
    .join(" and ");
  if (!trials[0]) {
    return (
      <Dialog title="Nothing matches" onClose={onClose}>
        <p>There is nothing to purge.</p>
      </Dialog>
    );
  }
  const tooLarge = trials.find(({ found }) => found.rows > found.rows_max)?.found;
  const total = (of: "files" | "bytes") => trials.reduce((sum, { found }) => sum + found[of], 0);
  const { query, from, to } = trials[0].purge;
  return (
    <Dialog title={`Purge ${records}?`} onClose={onClose}>
      <div className="confirming">
        <p>
          <span className="mono">{query}</span> from {fullTime(Date.parse(from), zone)}{" "}
          {to ? `to ${fullTime(Date.parse(to), zone)}` : "on"}
          {tenant && `, in the tenant ${tenant}`}. Records that arrive after this dry run are left.
        </p>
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
        <p>
          <b>This cannot be undone.</b> It rewrites {plural(total("files"), "file")} of {bytes(total("bytes"))}. It does
          not reach backups, or the old versions that a bucket may keep.
        </p>
        {tooLarge && (
          <p className="bad" role="alert">
            One purge takes at most {whole(tooLarge.rows_max)} records. Choose a shorter range, or use stratum purge,
            which divides the range by itself.
          </p>
        )}
        <Refused error={purging.error} />
        <div className="rule-row">
          <button onClick={onClose}>Cancel</button>
          <button
            className="destroys"
            disabled={purging.isPending || Boolean(tooLarge)}
            onClick={() => purging.mutate()}
          >
            Purge {records}
          </button>
        </div>
      </div>
    </Dialog>
  );
}
