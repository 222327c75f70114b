// Purges, which begin only from a dry run. The search often quotes a secret, so it is kept out of the address.

import { useMutation, useQuery } from "@tanstack/react-query";
import { useState } from "react";
import { ApiError } from "../api/request";
import type { Signal } from "../api/search";
import * as api from "../api/storage";
import { RangePicker } from "../overview/RangePicker";
import { fullTime, timeZone } from "../time/format";
import type { Range } from "../time/range";
import { Choice } from "../ui/Choice";
import { plural, whole } from "../ui/numbers";
import { refresh, refreshes } from "../url/route";
import { PurgeDialog, type Trial } from "./PurgeDialog";
import { Refused } from "./Refused";
import { FollowUps } from "./StillQuoted";
import { POLL_MS } from "./sweeps";

const SHOWN_MAX = 200;
const ANY_TIME = { from: "1970-01-01T00:00:00Z" };
const MEANINGS: Record<api.Purge["state"], string> = {
  running: "Files are being written again. Searches may still find some of the records.",
  removed: "No new search finds the records. An older link or open page does, until its snapshot expires.",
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
      <FollowUps />
      <h3>Past purges</h3>
      <Refused error={error} />
      <ul className="saved-list" aria-label="Purges">
        {purges?.slice(0, SHOWN_MAX).map(({ id, rows, state, requested_at }) => (
          <li key={id} title={id}>
            <span className="rule-state" data-state={state === "erased" ? "ok" : "pending"}>
              {state}
            </span>
            <b>{plural(rows, "record")}</b>
            <span className="grow muted purge-meaning">{MEANINGS[state]}</span>
            {fullTime(Date.parse(requested_at), zone).replace(/\.\d+$/, "")}
          </li>
        ))}
        {purges && purges.length > SHOWN_MAX && <li className="muted">{whole(purges.length - SHOWN_MAX)} older</li>}
        {purges?.length === 0 && <li className="muted">None</li>}
      </ul>
    </>
  );
}

async function dryRuns(requests: api.PurgeRequest[]): Promise<Trial[]> {
  const trials = requests.map(async (asked) => {
    const found = await api.dryRun(asked);
    return { found, purge: { ...asked, from: found.from, to: found.to, snapshot: found.snapshot } };
  });
  return Promise.all(trials);
}

function Form() {
  const [query, setQuery] = useState("");
  const [signal, setSignal] = useState<Signal>();
  const [range, setRange] = useState<Range>();
  /** They stay in the dialog while another dry run is made from there. */
  const [trials, setTrials] = useState<Trial[]>();
  const trial = useMutation({ mutationFn: dryRuns, onSuccess: setTrials, networkMode: "always" });
  const close = () => {
    trial.reset();
    setTrials(undefined);
  };
  const begun = () => {
    close();
    setQuery("");
    refresh();
  };
  const signals: Signal[] = signal ? [signal] : ["logs", "spans"];
  const tryOut = () =>
    query.trim() && trial.mutate(signals.map((signal) => ({ query, signal, ...(range ?? ANY_TIME) })));
  const tryWith = (change: Partial<api.SweepRequest>) =>
    trial.mutate(trial.variables!.map((it) => ({ ...it, ...change })));
  const isVague =
    trial.error instanceof ApiError && trial.error.status === 400 && trial.error.message.includes("allow_vague");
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
      {!trials && <Refused error={trial.error} />}
      {isVague && trial.variables?.[0]?.query === query && (
        <p>
          <button onClick={() => tryWith({ allow_vague: true })}>Allow it, and make the dry run</button>
        </p>
      )}
      {trials && (
        <PurgeDialog
          trials={trials}
          retrying={trial}
          onAnywhere={(anywhere) => tryWith({ anywhere })}
          onClose={close}
          onBegun={begun}
        />
      )}
    </>
  );
}
