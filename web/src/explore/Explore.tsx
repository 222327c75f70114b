import "./explore.css";
import { useMemo } from "react";
import { ApiError } from "../api/request";
import type { Signal } from "../api/search";
import { useStatus } from "../api/status";
import { findSpike } from "../overview/counts";
import { NoMatches, Welcome } from "../overview/Empty";
import { Histogram, Legend } from "../overview/Histogram";
import { RangeTools } from "../overview/RangeTools";
import { withTerm } from "../records/query";
import { findRow, rowKey } from "../records/row";
import { duration } from "../time/format";
import { absolute, rangeOf, resolve, type Interval } from "../time/range";
import { Caveats, Cost } from "../ui/Cost";
import { Icon } from "../ui/Icon";
import { Failure, Loading } from "../ui/Notice";
import { plural, whole } from "../ui/numbers";
import { useShortcuts } from "../ui/shortcuts";
import { amend, Link, navigate, update, useRoute } from "../url/navigation";
import { asTraceId, refresh, traceRoute } from "../url/route";
import { Difference } from "./Difference";
import { FieldList } from "./FieldList";
import { useResults, type Results } from "./results";
import { RowList } from "./RowList";
import { RowPanel } from "./RowPanel";
import { SearchBox } from "./SearchBox";

export function Explore({ signal }: { signal: Signal }) {
  const { params } = useRoute();
  const [query, range, isLive] = [params.q ?? "", rangeOf(params), Boolean(params.live)];
  const scope = { signal, query, ...range, allow_partial: Boolean(params.partial) };
  const results = useResults(scope, isLive);
  const { pages, pinned, rows, counts, histogram, answers } = results;
  const isStoreEmpty = useStatus()?.rows === 0;

  const columns = useMemo(() => params.columns?.split("\t") ?? [], [params.columns]);
  const toggleColumn = (name: string) =>
    amend({ columns: (columns.includes(name) ? columns.filter((it) => it !== name) : [...columns, name]).join("\t") });
  const narrow = (added: string) => update({ q: withTerm(query, added), row: undefined });
  const submit = (text: string) => {
    const traceId = asTraceId(text);
    if (traceId) navigate(traceRoute(traceId));
    else if (text === query) refresh();
    else update({ q: text, row: undefined });
  };

  const selected = useMemo(() => (params.row ? findRow(rows, params.row) : -1), [rows, params.row]);
  const select = (index: number) => rows[index] && amend({ row: rowKey(rows, index) });

  const spike = useMemo(() => {
    const [from, to] = params.spike?.split("_") ?? [];
    const interval = from && to && resolve({ from, to }, Date.now());
    return interval && interval.fromMs < interval.toMs ? interval : undefined;
  }, [params.spike]);
  const compare = (interval?: Interval) =>
    update({ spike: interval && Object.values(absolute(interval)).join("_"), live: undefined, row: undefined });
  const suggestedSpike = counts && findSpike(counts);
  const toggleDifference = () => compare(spike ? undefined : suggestedSpike);
  const toggleLive = () =>
    update(
      isLive
        ? { live: undefined }
        : { live: "1", spike: undefined, ...(range.to !== "now" && { from: "now-15m", to: undefined }) },
    );

  const goDown = () => select(selected + 1);
  const goUp = () => select(selected - 1);
  useShortcuts({
    ...{ j: goDown, ArrowDown: goDown, k: goUp, ArrowUp: goUp },
    l: toggleLive,
    d: toggleDifference,
    Escape: () => (params.row ? amend({ row: undefined }) : compare(undefined)),
  });

  const failure = pages.data ? null : pages.error;
  const mistake = failure instanceof ApiError && failure.at && { message: failure.message, at: failure.at };
  const isReplacing = pages.isPlaceholderData;
  return (
    <>
      <div className="bar toolbar">
        <SearchBox
          scope={scope}
          fields={results.fields.data?.fields ?? []}
          isBusy={pages.isFetching}
          onSubmit={submit}
        />
        <RangeTools range={range} resolved={pinned}>
          <button aria-pressed={isLive} title="Live tail (l)" onClick={toggleLive}>
            {isLive ? <i className="pulse" /> : <Icon name="play" />}
            Live
          </button>
        </RangeTools>
      </div>
      <Caveats answers={answers} />
      {mistake ? (
        <Mistake query={query} {...mistake} />
      ) : failure ? (
        <Failure error={failure} />
      ) : !pages.data ? (
        <Loading>Searching</Loading>
      ) : isStoreEmpty && rows.length === 0 ? (
        <Welcome />
      ) : (
        <div className="panes explore">
          <FieldList
            scope={pinned}
            fields={results.fields}
            columns={columns}
            onNarrow={narrow}
            onToggleColumn={toggleColumn}
          />
          <div className="pane">
            <section className="overview" aria-busy={histogram.isPlaceholderData}>
              <div className="bar">
                <b data-testid="total">{counts && plural(counts.total, signal === "logs" ? "log" : "span")}</b>
                {counts && <Legend signal={signal} counts={counts} onNarrow={narrow} />}
                <span className="grow" />
                <button
                  className="small"
                  aria-pressed={Boolean(spike)}
                  disabled={!spike && !suggestedSpike}
                  title="Compare the spike with the time around it (d)"
                  onClick={toggleDifference}
                >
                  <Icon name="spike" />
                  What is different?
                </button>
              </div>
              {histogram.error ? (
                <Failure error={histogram.error} />
              ) : counts ? (
                <Histogram counts={counts} marked={spike} onCompare={compare} />
              ) : (
                <Loading>Counting</Loading>
              )}
            </section>
            <div className="pane" aria-busy={isReplacing}>
              {rows.length === 0 && !isLive ? (
                <NoMatches signal={signal} query={query} range={range} />
              ) : (
                <RowList
                  key={JSON.stringify(pinned)}
                  signal={signal}
                  query={query}
                  results={results}
                  columns={columns}
                  selected={selected}
                  onSelect={select}
                />
              )}
            </div>
          </div>
          {params.row ? (
            <RowPanel
              scope={scope}
              rowKey={params.row}
              loaded={rows[selected]}
              columns={columns}
              onNarrow={narrow}
              onToggleColumn={toggleColumn}
            />
          ) : (
            spike && (
              <Difference
                scope={pinned}
                counts={counts}
                spike={spike}
                onNarrow={narrow}
                onClose={() => compare(undefined)}
              />
            )
          )}
        </div>
      )}
      <StatusBar results={results} isLive={isLive} isComparing={Boolean(spike)} />
    </>
  );
}

function Mistake({ query, message, at }: { query: string; message: string; at: { start: number; end: number } }) {
  const part = (start: number, end?: number) => [...query].slice(start, end).join("");
  return (
    <div className="mistake" role="alert">
      <pre>
        {part(0, at.start)}
        <mark>{part(at.start, at.end) || " "}</mark>
        {part(at.end)}
      </pre>
      <p className="bad">{message}</p>
      <p className="muted">
        Press <kbd>/</kbd> to correct it, or <kbd>?</kbd> for the syntax.
      </p>
    </div>
  );
}

function StatusBar({ results, isLive, isComparing }: { results: Results; isLive: boolean; isComparing: boolean }) {
  const { first, rows, counts, tail, answers } = results;
  return (
    <footer className="bar status-bar">
      {first && <span data-testid="loaded">{plural(rows.length, "row")} loaded</span>}
      {first && isLive && (
        <span className={tail.error ? "bad" : undefined}>
          {tail.error
            ? `Live tail ${tail.error.retryable ? "is reconnecting, and will miss nothing" : "has stopped; press r to restart it"}: ${tail.error.message}`
            : `${whole(tail.received)} arrived${tail.last?.behind ? ", and more are waiting. Narrow the search, or press r to jump ahead" : ""}`}
        </span>
      )}
      <span className="grow clip">
        {first &&
          counts &&
          !isLive &&
          `${duration(counts.step_ms * 1e6)} a bar. ${isComparing ? "Drag to compare another stretch." : "Drag to zoom; hold Shift to compare."}`}
      </span>
      {first && <Link to={{ view: "sql", params: { sql: first.sql } }}>Open in SQL</Link>}
      <Cost answers={answers.filter((answer) => answer !== tail.last)} />
    </footer>
  );
}
