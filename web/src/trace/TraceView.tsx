import "./trace.css";
import { useDeferredValue, useMemo, useRef, useState } from "react";
import type { Answer } from "../api/request";
import { ExportButton } from "../table/ExportButton";
import { duration, fullTime, timeZone } from "../time/format";
import { Choice } from "../ui/Choice";
import { CopyButton } from "../ui/CopyButton";
import { Caveats } from "../ui/Caveats";
import { Cost } from "../ui/Cost";
import { Notice } from "../ui/Notice";
import { plural, whole } from "../ui/numbers";
import { useShortcuts } from "../ui/shortcuts";
import { amend, Link, navigate, useRoute } from "../url/navigation";
import { asTraceId, traceRoute } from "../url/route";
import { Minimap } from "./Minimap";
import { useLogs, useTrace } from "./queries";
import { Facts, SpanPanel, TraceLogsPanel } from "./SpanPanel";
import { NoTrace } from "./TracePreview";
import { findSpan, lengthOf, mentions, visibleSpans, type Span, type Trace } from "./tree";
import { Waterfall, type Zoom } from "./Waterfall";

export function TraceView({ traceId }: { traceId?: string }) {
  return traceId ? <Fetched traceId={traceId} /> : <AskForId />;
}

function AskForId() {
  const [text, setText] = useState("");
  const onChange = (typed: string) => {
    const traceId = asTraceId(typed);
    if (traceId) navigate(traceRoute(traceId));
    setText(typed);
  };
  return (
    <Notice title="Open a trace">
      <input
        className="trace-id mono"
        aria-label="Trace id"
        placeholder="Paste its id: 32 hex digits"
        autoFocus
        aria-invalid={text !== ""}
        value={text}
        onChange={(event) => onChange(event.target.value)}
      />
      <p>
        No time range is needed. Without an id, start from{" "}
        <Link to={{ view: "spans", params: { q: "status:error" } }}>failed spans</Link> or{" "}
        <Link to={{ view: "spans", params: { q: "duration>1s" } }}>slow ones</Link>.
      </p>
    </Notice>
  );
}

function Fetched({ traceId }: { traceId: string }) {
  const { data, error } = useTrace(traceId);
  if (data) return <Loaded traceId={traceId} {...data} />;
  return (
    <>
      <NoTrace error={error} />
      {error && (
        <Link className="list-end" to={{ view: "logs", params: { q: traceId, from: "now-30d" } }}>
          Search for logs that carry or mention this id
        </Link>
      )}
    </>
  );
}

function Loaded({ traceId, trace, answer }: { traceId: string; trace: Trace; answer: Answer }) {
  const { params } = useRoute();
  const zone = timeZone.use();
  const logs = useLogs(traceId, trace);
  const logCounts = useMemo(() => {
    const counts = new Map<string, number>();
    // Counts from only some of the logs would mislead.
    for (const { span_id } of logs.data?.next === null ? logs.data.rows : [])
      if (span_id) counts.set(span_id, (counts.get(span_id) ?? 0) + 1);
    return counts;
  }, [logs.data]);

  const folded = useMemo(() => new Set(params.folded?.split("_")), [params.folded]);
  const [find, only] = [useDeferredValue(params.find?.toLowerCase()), params.only];
  const [from = NaN, to = NaN] = params.zoom?.split("_").map(Number) ?? [];
  const zoom: Zoom = from < to ? [from, to] : [0, trace.duration];
  const spans = useMemo(() => {
    const isKind = (span: Span) => (only === "errors" ? span.failed : only !== "critical" || span.critical.length > 0);
    const isInZoom = (span: Span) => span.end >= zoom[0] && span.start <= zoom[1];
    return visibleSpans(
      trace.spans,
      folded,
      (span) => isKind(span) && isInZoom(span) && (!find || mentions(span, find)),
    );
  }, [trace, folded, find, only, ...zoom]);
  const showAll = () => amend({ find: undefined, only: undefined, zoom: undefined, folded: undefined });

  const selected = findSpan(trace, params.span, params.service);
  const select = (span?: Span) => span && amend({ span: span.key, service: undefined });
  const reveal = (span: Span) => {
    if (!spans.includes(span)) showAll();
    select(span);
  };
  const setFolded = (span: Span | undefined, isFolded: boolean) => {
    const others = [...folded].filter((key) => key !== span?.key);
    amend({ folded: (isFolded && span?.children.length ? [...others, span.key] : others).join("_") });
  };
  const step = (by: number) => () => {
    const ahead =
      by > 0
        ? spans.slice(spans.indexOf(selected!) + 1)
        : spans.slice(0, Math.max(0, spans.indexOf(selected!))).reverse();
    select(ahead[0]);
  };
  const finder = useRef<HTMLInputElement>(null);
  useShortcuts({
    ...{ j: step(1), ArrowDown: step(1), k: step(-1), ArrowUp: step(-1) },
    ArrowLeft: () => setFolded(selected, true),
    ArrowRight: () => setFolded(selected, false),
    e: () => select([...spans.slice(spans.indexOf(selected!) + 1), ...spans].find((span) => span.failed)),
    Escape: () => amend({ span: undefined }),
    "/": () => finder.current!.focus(),
  });

  const table = () => ({
    columns: ["span_id", "parent_span_id", "service", "name", "start_offset_ns", "duration_ns", "failed"],
    types: ["text", "text", "text", "text", "integer", "integer", "boolean"],
    rows: trace.spans.map((it) => [
      it.id,
      it.raw.parentSpanId || null,
      it.service,
      it.name,
      it.start,
      lengthOf(it),
      it.failed,
    ]),
  });
  const root = trace.spans[0]!;
  const facts = {
    [`Started (${zone === "utc" ? "UTC" : "local"})`]: fullTime(Number(trace.startNanos / 1_000_000n), zone),
    Duration: duration(trace.duration),
    Spans: whole(trace.spans.length),
    Services: whole(trace.services.size),
    Errors: whole(trace.failures),
  };
  return (
    <>
      <header className="bar toolbar trace-header" data-failed={trace.failures > 0 || undefined}>
        <div className="grow">
          <h1 className="clip">
            {root.service} <span className="muted">{root.name}</span>
          </h1>
          <p className="mono muted">
            {traceId}
            <CopyButton label="Copy the trace id" text={() => traceId} />
          </p>
        </div>
        <Facts facts={facts} />
      </header>
      <Caveats answers={[answer]} />
      <div className="panes">
        <div className="pane">
          <div className="bar trace-tools">
            <Choice
              label="Spans to show"
              value={only}
              options={[
                [undefined, "All"],
                ["errors", "Errors"],
                ["critical", "Critical path"],
              ]}
              onChange={(only) => amend({ only })}
            />
            <input
              ref={finder}
              aria-label="Find spans"
              placeholder="Find by name, service or attribute"
              value={params.find ?? ""}
              onChange={(event) => amend({ find: event.target.value })}
              onKeyDown={(event) => ["Enter", "Escape"].includes(event.key) && event.currentTarget.blur()}
            />
            <span className="grow" />
            {params.zoom && <button onClick={() => amend({ zoom: undefined })}>Reset zoom</button>}
            <span className="wide-only roomy-only">
              <ExportButton table={table} answers={[answer]} title="Every span of the trace" />
            </span>
            <span className="legend roomy-only">
              <span>
                <i className="critical" /> Critical path
              </span>
            </span>
          </div>
          <Minimap trace={trace} zoom={zoom} onZoom={(zoom) => amend({ zoom: zoom.join("_") })} onSelect={reveal} />
          {spans.length === 0 ? (
            <Notice title="No span matches">
              <button onClick={showAll}>Show all spans</button>
            </Notice>
          ) : (
            <Waterfall
              trace={trace}
              spans={spans}
              zoom={zoom}
              selected={selected}
              onSelect={select}
              folded={folded}
              onFold={(span) => setFolded(span, !folded.has(span.key))}
              logCounts={logCounts}
            />
          )}
        </div>
        {selected ? (
          <SpanPanel traceId={traceId} trace={trace} span={selected} traceLogs={logs} />
        ) : (
          <TraceLogsPanel logs={logs} />
        )}
      </div>
      <footer className="bar status-bar">
        <span>
          {spans.length < trace.spans.length && `${whole(spans.length)} of `}
          {plural(trace.spans.length, "span")}
        </span>
        <span className="grow clip bad">
          {trace.orphans > 0 &&
            `The parent of ${plural(trace.orphans, "span")} is not stored: the trace may still be running.`}
        </span>
        <Cost answers={[answer, logs.data]} />
      </footer>
    </>
  );
}
