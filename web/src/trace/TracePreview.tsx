import { ApiError } from "../api/request";
import { duration } from "../time/format";
import { Caveats } from "../ui/Caveats";
import { Failure, Loading, Notice } from "../ui/Notice";
import { plural } from "../ui/numbers";
import { navigate } from "../url/navigation";
import { refresh, traceRoute } from "../url/route";
import { useTrace } from "./queries";
import { findSpan } from "./tree";
import { Waterfall } from "./Waterfall";

/** The waterfall alone, for a side panel. */
export function TracePreview(props: { traceId: string; spanId: string | null; service: string }) {
  const { traceId, spanId, service } = props;
  const { data, error } = useTrace(traceId);
  if (!data) return <NoTrace error={error} />;
  const { trace, answer } = data;
  return (
    <>
      <p className="aside">
        {duration(trace.duration)} · {plural(trace.spans.length, "span")} · {plural(trace.failures, "error")}
      </p>
      <Caveats answers={[answer]} />
      <Waterfall
        trace={trace}
        spans={trace.spans}
        zoom={[0, trace.duration]}
        selected={findSpan(trace, spanId, service)}
        onSelect={(span) => navigate(traceRoute(traceId, span.key))}
      />
    </>
  );
}

export function NoTrace({ error }: { error: Error | null }) {
  if (!error) return <Loading>Reading the trace</Loading>;
  if (!(error instanceof ApiError && error.status === 404)) return <Failure error={error} />;
  return (
    <>
      <Caveats answers={[error]} />
      <Notice title={error.stale ? "This node knows no span of this trace" : "No span of this trace is stored"}>
        <p>Spans are sent when they end, so it may still be running. Or it was not sampled, or has expired.</p>
        <button onClick={refresh}>Look again</button>
      </Notice>
    </>
  );
}
