// The likely causes of a spike, each with the way to its evidence.

import { skipToken, useQuery } from "@tanstack/react-query";
import * as api from "../api/search";
import { rowsRoute } from "../records/filters";
import { period, timeZone } from "../time/format";
import type { Range } from "../time/range";
import { Caveats } from "../ui/Caveats";
import { Cost } from "../ui/Cost";
import { Icon } from "../ui/Icon";
import { Failure, Loading, Notice } from "../ui/Notice";
import { plural, whole } from "../ui/numbers";
import { Link, update, useRoute } from "../url/navigation";
import { traceRoute } from "../url/route";
import { bandTerms, type Band } from "./heat";

/** More can be compared with each other. */
const TRACES_FEW = 100;
/** As `why`, ends the baseline with the selection. An alert's link has only the start of its incident. */
const BEFORE = "before";

const KINDS: Record<api.Evidence["kind"], string> = {
  slow_call: "Slow calls",
  slow_operation: "Slow operation",
  repeated_call: "Repeated calls",
  error: "New error",
  stopped: "Something stopped",
  crash: "Crash",
  release: "Release",
  host: "One host",
};

/** `scope` is the whole chart. The server chooses the baseline. With a `band`, only such spans' traces are selected. */
export function Suspects({ scope, spike, band }: { scope?: api.Scope; spike: Range; band?: Band }) {
  const isAgainstBefore = useRoute().params.why === BEFORE;
  const request = scope && {
    ...{ ...scope, ...spike, round: undefined },
    ...(isAgainstBefore && { around_to: spike.to }),
    ...(band && { filters: [...(scope.filters ?? []), bandTerms(band)], only_matching: true }),
  };
  const { data, error } = useQuery({
    queryKey: ["suspects", request],
    queryFn: request ? ({ signal }) => api.suspects(request, signal) : skipToken,
  });
  return (
    <>
      <Caveats answers={[data]} />
      <div className="scrolls">
        {error ? (
          <Failure error={error} />
        ) : !data || !scope ? (
          <Loading>Comparing traces</Loading>
        ) : data.suspects.length === 0 ? (
          <NoSuspects answer={data} isAgainstBefore={isAgainstBefore} />
        ) : (
          <ol className="suspects">
            {data.suspects.map((suspect, index) => (
              <li key={suspect.service}>
                <header>
                  <span className="rank">{index + 1}</span>
                  <h4 className="clip">{suspect.service}</h4>
                  <span className="kind">{KINDS[suspect.kind]}</span>
                </header>
                <Evidence service={suspect.service} evidence={suspect} scope={scope} />
                {suspect.more.length > 0 && (
                  <details>
                    <summary>{plural(suspect.more.length, "more sign")}</summary>
                    {suspect.more.map((evidence) => (
                      <Evidence key={evidence.reason} service={suspect.service} evidence={evidence} scope={scope} />
                    ))}
                  </details>
                )}
              </li>
            ))}
          </ol>
        )}
      </div>
      {data && (
        <footer className="aside">
          <p>
            {data.sampled && <b>Sampled: </b>}
            {plural(data.selection.traces, data.shortlist ? "trace" : "whole trace")} of the selection against{" "}
            {whole(data.baseline.traces)} {isAgainstBefore ? "earlier ones" : "others"}
            {data.services.length > 0 && `, through ${data.services.join(", ")}`}.
            {data.shortlist &&
              ` Only the ${plural(data.shortlist.length, "service")} whose counts changed most were read.`}
          </p>
          {Boolean(data.left_out?.length) && (
            <p role="note">
              Not compared, since a retention rule cuts them off within this range:{" "}
              {data.left_out!.map(({ service, level }) => `${service} ${level}`).join(", ")}.
            </p>
          )}
          <Cost answers={[data]} />
        </footer>
      )}
    </>
  );
}

function Evidence({ service, evidence, scope }: { service: string; evidence: api.Evidence; scope: api.Scope }) {
  const { reason, query, signal, from, to, trace_id, span_id } = evidence;
  const zone = timeZone.use();
  return (
    <>
      <p>{reason}</p>
      {from && to && <p className="muted">{period(Date.parse(from), Date.parse(to), zone)}</p>}
      <div className="actions">
        {trace_id && (
          <Link className="button small" to={traceRoute(trace_id, span_id, service)}>
            <Icon name="trace" />
            Example trace
          </Link>
        )}
        <Link className="button small" title={query} to={rowsRoute({ ...scope, signal, query, filters: [] })}>
          <Icon name="lines" />
          Show the {signal}
        </Link>
      </div>
    </>
  );
}

function NoSuspects({ answer, isAgainstBefore }: { answer: api.SuspectList; isAgainstBefore: boolean }) {
  if (answer.shortlist?.length === 0)
    return (
      <Notice title="Nothing stands out">No service fails more, is slower or is quieter here than around it.</Notice>
    );
  if (answer.selection.traces === 0)
    return <Notice title="The selection is empty">Drag over some bars of the histogram.</Notice>;
  if (answer.baseline.traces === 0 && answer.selection.traces < TRACES_FEW)
    return <Notice title="There is nothing to compare with">Little is stored around this time.</Notice>;
  return (
    <Notice title="Nothing stands out">
      <p>No call, operation or message is clearly worse here than {isAgainstBefore ? "before" : "around"} it.</p>
      {!isAgainstBefore && (
        <>
          <p>Trouble that went on afterwards looks usual.</p>
          <button onClick={() => update({ why: BEFORE })}>Compare with only the time before</button>
        </>
      )}
      <button onClick={() => update({ why: undefined, slow: undefined })}>Compare the rows' fields instead</button>
    </Notice>
  );
}
