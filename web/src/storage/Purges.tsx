// Purges, which begin only from a dry run. The search often quotes a secret, so it is kept out of the address.

import { useMutation, useQuery } from "@tanstack/react-query";
import { useState } from "react";
import type { Signal } from "../api/search";
import * as api from "../api/storage";
import { RangePicker } from "../overview/RangePicker";
import { fullTime, timeZone } from "../time/format";
import type { Range } from "../time/range";
import { Choice } from "../ui/Choice";
import { Dialog } from "../ui/Dialog";
import { bytes, plural, whole } from "../ui/numbers";
import { refresh, refreshes } from "../url/route";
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

function Form() {
  const [query, setQuery] = useState("");
  const [signal, setSignal] = useState<Signal>("logs");
  const [range, setRange] = useState<Range>();
  const trial = useMutation({ mutationFn: api.dryRun, networkMode: "always" });
  const begun = () => {
    trial.reset();
    setQuery("");
    refresh();
  };
  const tryOut = () => query.trim() && trial.mutate({ query, signal, ...(range ?? ANY_TIME) });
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
        <Choice<Signal>
          label="Signal"
          value={signal}
          options={[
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
      {trial.data && <Confirmation asked={trial.variables} found={trial.data} onClose={trial.reset} onBegun={begun} />}
    </>
  );
}

interface Props {
  asked: api.PurgeRequest;
  found: api.DryRun;
  onClose(): void;
  onBegun(): void;
}

function Confirmation({ asked, found, onClose, onBegun }: Props) {
  const zone = timeZone.use();
  const purging = useMutation({ mutationFn: api.purge, onSuccess: onBegun, networkMode: "always" });
  const records = plural(found.rows, asked.signal === "logs" ? "log" : "span");
  if (found.rows === 0) {
    return (
      <Dialog title="Nothing matches" onClose={onClose}>
        <p>There is nothing to purge. Logs and spans need separate purges.</p>
      </Dialog>
    );
  }
  const isTooLarge = found.rows > found.rows_max;
  return (
    <Dialog title={`Purge ${records}?`} onClose={onClose}>
      <div className="confirming">
        <ul className="saved-list" aria-label="Sample">
          {found.sample.map(({ time, service, text }, index) => (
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
          <b>This cannot be undone.</b> It rewrites {plural(found.files, "file")} of {bytes(found.bytes)}. It does not
          reach backups, or the old versions that a bucket may keep.
        </p>
        {isTooLarge && (
          <p className="bad" role="alert">
            One purge takes at most {whole(found.rows_max)} records. Choose a shorter range, or use stratum purge, which
            divides the range by itself.
          </p>
        )}
        <Refused error={purging.error} />
        <div className="rule-row">
          <button onClick={onClose}>Cancel</button>
          <button
            className="destroys"
            disabled={purging.isPending || isTooLarge}
            onClick={() => purging.mutate({ ...asked, from: found.from, to: found.to })}
          >
            Purge {records}
          </button>
        </div>
      </div>
    </Dialog>
  );
}
