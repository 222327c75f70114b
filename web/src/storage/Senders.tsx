// Who is sending most right now, and muting them.

import { useMutation, useQuery } from "@tanstack/react-query";
import { useState } from "react";
import { values } from "../api/search";
import * as api from "../api/storage";
import { ignoreSecondClick } from "../saved/drafts";
import { fullTime, timeZone } from "../time/format";
import { Choice } from "../ui/Choice";
import { bytes } from "../ui/numbers";
import { refresh, refreshes } from "../url/route";
import { Refused } from "./Refused";

const POLL_MS = 3_000;

const levels = (level?: string | null) => (level ? `logs at ${level} or below` : "all logs");

export function Senders() {
  const zone = timeZone.use();
  const [service, setService] = useState("");
  const [level, setLevel] = useState<string | undefined>("info");
  const [length, setLength] = useState("1h");
  const { data, error } = useQuery({
    queryKey: ["senders", refreshes.use()],
    queryFn: ({ signal }) => Promise.all([api.senders(signal), api.mutes(signal)]),
    placeholderData: (last) => last,
    refetchInterval: POLL_MS,
  });
  const onSuccess = () => {
    setService("");
    refresh();
  };
  const change = useMutation({ mutationFn: (run: () => Promise<unknown>) => run(), onSuccess, networkMode: "always" });
  const [status, mutes] = data ?? [];
  const heaviest = new Map(status?.heaviest_services.map((it) => [it.service, it.bytes]));
  const names = [...new Set([...heaviest.keys(), ...(status?.refused_services ?? [])])];
  return (
    <>
      <h3>The heaviest senders of the last minute</h3>
      <Refused error={error} />
      {status?.stale && <p className="bad">The leader cannot be asked, so the senders are not known.</p>}
      <ul className="saved-list" aria-label="Senders">
        {names.map((name) => (
          <li key={name}>
            <b className="grow clip">{name}</b>
            {status?.refused_services.includes(name) && <span className="bad">being refused</span>}
            {mutes
              ?.filter((it) => it.service === name)
              .map(({ id, level }) => (
                <span key={id} className="bad">
                  muted: {levels(level)} are being lost
                </span>
              ))}
            {heaviest.has(name) && <span>{bytes(heaviest.get(name)!)}</span>}
            <button aria-label={`Choose ${name}`} onClick={() => setService(name)}>
              Mute…
            </button>
          </li>
        ))}
        {status?.stale === false && names.length === 0 && <li className="muted">None</li>}
      </ul>
      <h3>Mutes</h3>
      <p className="muted">A mute rejects a service's new logs, and they are lost. What is stored already stays.</p>
      <form
        className="rule-row"
        onSubmit={(event) => {
          event.preventDefault();
          // A name that was chosen from the list is exact, even if it has spaces around it.
          change.mutate(() =>
            api.mute({ service: names.includes(service) ? service : service.trim(), level, for: length }),
          );
        }}
      >
        <input
          className="grow mono"
          aria-label="Service to mute"
          placeholder="Service"
          spellCheck={false}
          value={service}
          onChange={({ target }) => setService(target.value)}
        />
        <Choice<string | undefined>
          label="Highest level"
          value={level}
          options={[
            ["debug", "Debug"],
            ["info", "Info"],
            ["warn", "Warn"],
            [undefined, "All"],
          ]}
          onChange={setLevel}
        />
        <Choice label="For" value={length} options={["15m", "1h", "1d"].map((it) => [it, it])} onChange={setLength} />
        <button className="primary" disabled={change.isPending || !service.trim()} onClickCapture={ignoreSecondClick}>
          Reject {levels(level)}
        </button>
      </form>
      <Refused error={change.error} />
      <ul className="saved-list" aria-label="Mutes">
        {mutes?.map(({ id, service, level, until }) => (
          <li key={id}>
            <b className="clip">{service}</b>
            <span className="grow muted">
              {levels(level)}, until {fullTime(Date.parse(until), zone).replace(/\.\d+$/, "")}
            </span>
            {!names.includes(service) && <IfUnknown service={service} />}
            <button
              disabled={change.isPending}
              onClickCapture={ignoreSecondClick}
              onClick={() => change.mutate(() => api.lift(id))}
            >
              Lift
            </button>
          </li>
        ))}
        {mutes?.length === 0 && <li className="muted">None</li>}
      </ul>
    </>
  );
}

/** A mute takes a name exactly, so a slip in it would otherwise look like a mute that works. */
function IfUnknown({ service }: { service: string }) {
  // Further back than a mute lasts, since a muted service may have no later logs.
  const asked = { signal: "logs", query: "", from: "now-8d", round: true, field: "service", prefix: service } as const;
  const { data } = useQuery({
    queryKey: ["known service", service, refreshes.use()],
    queryFn: ({ signal }) => values({ ...asked, limit: 1000 }, signal),
  });
  if (!data || data.more || data.values.some((it) => it.value === service)) return null;
  return (
    <span className="bad" role="alert">
      No log of the last 8 days has exactly this service, so it may mute nothing
    </span>
  );
}
