// Whether answers can be trusted.

import { useQuery } from "@tanstack/react-query";
import { createContext, use, type ReactNode } from "react";
import type { Answer } from "../api/request";
import { mutes } from "../api/storage";
import { refreshes } from "../url/route";
import { Icon } from "./Icon";

const MUTES_POLL_MS = 10_000;

/** What can be amiss with an answer. */
export type Flaws = Partial<Pick<Answer, "partial" | "stale" | "isRenewed" | "ends_early" | "starts_late" | "muted">>;

/** The answers whose caveats stand further up on the page. */
const Told = createContext<(Flaws | undefined)[]>([]);

/** The caveats among its `children` do not repeat what it says. */
export function Caveats({ answers, children }: { answers: (Flaws | undefined)[]; children?: ReactNode }) {
  const told = use(Told);
  const has = (flaw: keyof Flaws) => answers.some((it) => it?.[flaw]) && !told.some((it) => it?.[flaw]);
  const muted = mutedIn(answers).filter((service) => !mutedIn(told).includes(service));
  return (
    <>
      {muted.length > 0 && <Muted services={muted} />}
      {has("isRenewed") && (
        <p className="aside" role="note">
          The snapshot has expired. These are the same times as they are stored now, with any records that arrived
          since.
        </p>
      )}
      {has("ends_early") && (
        <p className="aside" role="note">
          Stratum is busy, so this range ends up to a minute before now. For the newest records use Live, or type the
          times.
        </p>
      )}
      {has("starts_late") && (
        <p className="aside" role="note">
          The search names earlier times than this range, which leaves them out. Choose a longer range to see them.
        </p>
      )}
      {has("partial") && (
        <div className="caveat partial" role="alert">
          <Icon name="warning" />
          <b>Partial result.</b> Some data could not be read, so records are missing and counts are too low.
        </div>
      )}
      {has("stale") && (
        <div className="caveat stale" role="alert">
          <Icon name="warning" />
          <b>Stale result.</b> Its snapshot was taken by a node that was cut off from the others or could not tell the
          time, so the newest records may be missing. Ask again, on another node or with absolute times.
        </div>
      )}
      <Told value={[...told, ...answers]}>{children}</Told>
    </>
  );
}

const mutedIn = (answers: (Flaws | undefined)[]) => [
  ...new Set(answers.flatMap((answer) => answer?.muted ?? []).map((mute) => mute.service)),
];

function Muted({ services }: { services: string[] }) {
  const { data, error } = useQuery({
    queryKey: ["mutes", refreshes.use()],
    queryFn: ({ signal }) => mutes(signal),
    refetchInterval: MUTES_POLL_MS,
  });
  const still = error ? undefined : data && services.filter((name) => data.some((it) => it.service === name));
  return (
    <p className="aside" role="note">
      Logs may be missing, since these services were muted within this range: {services.join(", ")}.{" "}
      {still &&
        (still.length ? (
          <b className="bad">Still muted, and losing logs now: {still.join(", ")}.</b>
        ) : (
          "That has ended."
        ))}
    </p>
  );
}
