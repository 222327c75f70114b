import type { Row } from "../api/search";
import { attributeTexts, type KeyValue } from "../api/trace";
import { writeFilters } from "../records/filters";
import { Lines } from "../records/Lines";
import { parseNested } from "../records/members";
import { Properties } from "../records/Properties";
import { term } from "../records/query";
import { itemProperties, propertiesOf } from "../records/row";
import { duration, spanLength } from "../time/format";
import { absolute } from "../time/range";
import { Caveats } from "../ui/Caveats";
import { IconButton } from "../ui/Icon";
import { Failure, Loading } from "../ui/Notice";
import { percent, whole } from "../ui/numbers";
import { amend, Link, navigate } from "../url/navigation";
import { asTraceId, traceRoute, type Route } from "../url/route";
import { useLogs, type Logs } from "./queries";
import { lengthOf, type Span, type Trace } from "./tree";

const KINDS = ["unspecified", "internal", "server", "client", "producer", "consumer"];
const SIMILAR_WITHIN_MS = 30 * 60_000;

export function SpanPanel({
  traceId,
  trace,
  span,
  traceLogs,
}: {
  traceId: string;
  trace: Trace;
  span: Span;
  traceLogs: Logs;
}) {
  // The trace's logs hold the span's, unless there were too many to load.
  const ownLogs = useLogs(traceId, traceLogs.data?.next ? trace : undefined, span.id);
  const logs = ownLogs.scope ? ownLogs : traceLogs;
  const { raw } = span;
  const startMs = Number(trace.startNanos / 1_000_000n) + span.start / 1e6;
  const spansRoute = (q: string, ...filters: string[]): Route => ({
    view: "spans",
    params: {
      q,
      filters: writeFilters(filters),
      ...absolute({ fromMs: startMs - SIMILAR_WITHIN_MS, toMs: startMs + SIMILAR_WITHIN_MS }),
    },
  });
  const onNarrow = (added: string) => navigate(spansRoute(term("service", span.service), added));
  const attributes = (values?: KeyValue[]) => propertiesOf("attributes", attributeTexts(values));
  const critical = span.critical.reduce((total, [start, end]) => total + end - start, 0);
  const facts = {
    Duration: spanLength(lengthOf(span)),
    "Starts at": duration(span.start),
    "Critical path": percent(critical / trace.duration),
    Kind: KINDS[raw.kind ?? 0],
  };
  return (
    <aside className="side-panel" aria-label="Span">
      <header className="bar">
        <h2 className="grow clip">
          {span.service} <span className="muted">{span.name}</span>
        </h2>
        <Link className="button small" to={spansRoute(`${term("service", span.service)} ${term("name", span.name)}`)}>
          Similar spans
        </Link>
        <IconButton
          className="quiet small"
          icon="close"
          label="Close"
          shortcut="Esc"
          onClick={() => amend({ span: undefined })}
        />
      </header>
      <div className="scrolls">
        <Facts facts={facts} />
        {span.failed && <pre className="span-failure">Failed{raw.status?.message && `: ${raw.status.message}`}</pre>}
        <h3>Logs</h3>
        <LogLines
          logs={logs}
          rows={logs.data?.rows.filter((row) => row.span_id === span.id)}
          none="This span wrote no logs. Close it to see those of the whole trace."
        />
        <Properties title="Attributes" properties={attributes(raw.attributes)} onNarrow={onNarrow} />
        {raw.events && <h3>Events</h3>}
        {raw.events?.map((event, index) => (
          <section key={index}>
            <p className="span-note">
              {event.name}{" "}
              {event.timeUnixNano && (
                <span className="muted">at {duration(Number(BigInt(event.timeUnixNano) - trace.startNanos))}</span>
              )}
            </p>
            <Properties properties={propertiesOfEvent(event.attributes)} onNarrow={onNarrow} />
          </section>
        ))}
        {raw.links && <h3>Links</h3>}
        {raw.links?.map(({ traceId = "", spanId, attributes: values }, index) => (
          <section key={index}>
            <p className="span-note mono">
              {asTraceId(traceId) ? <Link to={traceRoute(traceId, spanId)}>{traceId}</Link> : "A link to no trace"}
            </p>
            <Properties properties={attributes(values)} />
          </section>
        ))}
        <Properties title="Resource" properties={propertiesOf("resource", span.resource)} onNarrow={onNarrow} />
        <Properties title="Span" properties={[{ key: "span_id", name: "span_id", value: span.id }]} />
      </div>
    </aside>
  );
}

function propertiesOfEvent(pairs: KeyValue[] = []) {
  const nested = new Set(pairs.filter(({ value }) => value?.arrayValue ?? value?.kvlistValue).map(({ key }) => key));
  const values = Object.entries(attributeTexts(pairs)).map(([key, text]) => [
    key,
    nested.has(key) ? parseNested(text) : text,
  ]);
  return itemProperties("events", { attributes: Object.fromEntries(values) });
}

export function TraceLogsPanel({ logs }: { logs: Logs }) {
  return (
    <aside className="side-panel" aria-label="Logs of the trace">
      <header className="bar">
        <h2 className="grow">Logs of the trace</h2>
        <ExploreLink logs={logs} className="button small" />
      </header>
      <div className="scrolls">
        <LogLines
          logs={logs}
          rows={logs.data?.rows}
          showsService
          none="No log carries this trace's id. Choose a span for its details."
        />
      </div>
    </aside>
  );
}

function LogLines({
  logs,
  rows,
  none,
  showsService,
}: {
  logs: Logs;
  rows?: Row[];
  none: string;
  showsService?: boolean;
}) {
  if (logs.error) return <Failure error={logs.error} />;
  if (!rows) return <Loading>Reading logs</Loading>;
  return (
    <>
      <Caveats answers={[logs.data]} />
      {rows.length > 0 ? <Lines rows={rows} showsService={showsService} /> : <p className="span-note muted">{none}</p>}
      {logs.data?.next ? (
        <p className="aside">
          These are the first {whole(rows.length)}. <ExploreLink logs={logs} />
        </p>
      ) : (
        <p className="aside">Logs within a day of the trace were searched.</p>
      )}
    </>
  );
}

function ExploreLink({ logs: { scope }, className }: { logs: Logs; className?: string }) {
  return (
    <Link className={className} to={{ view: "logs", params: { q: scope?.query, from: scope?.from, to: scope?.to } }}>
      Open in Explore
    </Link>
  );
}

export function Facts({ facts }: { facts: Record<string, string | undefined> }) {
  return (
    <dl className="facts">
      {Object.entries(facts).map(([name, value]) => (
        <div key={name}>
          <dt>{name}</dt>
          <dd>{value}</dd>
        </div>
      ))}
    </dl>
  );
}
