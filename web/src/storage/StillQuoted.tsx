// Where a purged value still is, among saved documents and alerts.

import type * as api from "../api/storage";
import { IconButton } from "../ui/Icon";
import { Loading } from "../ui/Notice";
import { plural } from "../ui/numbers";
import { Refused } from "./Refused";
import { dismiss, followUps, sweepAfter } from "./sweeps";

const KINDS = { searches: "saved search", dashboards: "dashboard", alerts: "rule" };
const ALONE = "Purge the value by itself.";
/** What each is called, and what to do about it. */
const PLACES: Record<api.Quote["place"], [noun: string, advice: string]> = {
  document: ["current version", "Edit or delete it, and sweep again."],
  revision: ["earlier revision", ALONE],
  finished_alert: ["finished alert", `${ALONE} It stays while the rule has the same text.`],
  firing_alert: ["firing alert", "If it quotes all the values, it is erased as it ends."],
  group: ["watched group", "Delete the rule, and save it again."],
};

/** A name may be the secret, so it is no link: that would put it in the browser's history. */
export function StillQuoted({ sweep: { still_quoted, regex_not_applied } }: { sweep: api.Sweep }) {
  return (
    <>
      {still_quoted.length > 0 && (
        <>
          <p>
            <b>These quote a value of the search, and the purge leaves them:</b>
          </p>
          <ul className="saved-list wrapping" aria-label="Still quoted">
            {still_quoted.map(({ place, kind, name, count }, index) => (
              <li key={index}>
                <span>
                  {plural(count, PLACES[place][0])} of{" "}
                  {name === null ? `a ${KINDS[kind]}` : `the ${KINDS[kind]} “${name}”`}.
                </span>
                <span className="muted">{PLACES[place][1]}</span>
              </li>
            ))}
          </ul>
        </>
      )}
      {regex_not_applied && (
        <p role="note">
          Regular expressions are not applied to saved documents and alerts, which may still have a match.
        </p>
      )}
    </>
  );
}

export const sweptText = (count: number) =>
  count === 1 ? "1 old revision or alert" : `${plural(count, "old revision")} or alerts`;

/** The second sweep of each purge that this tab has begun. */
export function FollowUps() {
  return followUps.use().map((it, index) => (
    <section key={index} className="follow-up" aria-label="After the purge">
      <header className="rule-row">
        <span className="grow clip mono">{it.request.query}</span>
        {(it.found || it.error) && (
          <>
            <button onClick={() => sweepAfter(it)}>Sweep again</button>
            <IconButton className="quiet" icon="close" label="Dismiss" onClick={() => dismiss(it)} />
          </>
        )}
      </header>
      {it.error ? (
        <Refused error={it.error} />
      ) : !it.found ? (
        <Loading>Keep this tab open. Saved documents and alerts are swept again once the records are removed</Loading>
      ) : (
        <>
          <p>
            Saved documents and alerts have been swept
            {it.found.swept > 0 && `, which erased ${sweptText(it.found.swept)}`}.
            {it.found.still_quoted.length === 0 && !it.found.regex_not_applied && " None quotes a value of the search."}
          </p>
          <StillQuoted sweep={it.found} />
        </>
      )}
    </section>
  ));
}
