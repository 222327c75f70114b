import "./explore.css";
import { useMemo } from "react";
import { elapsed, sqlListing, sqlWithin, type Scope, type SearchAnswer, type Signal } from "../api/search";
import { useStatus } from "../api/status";
import { allBars, findSpikes, findSurge } from "../overview/counts";
import { NoMatches, Welcome } from "../overview/Empty";
import { Histogram, Legend } from "../overview/Histogram";
import { Bounds, RangeTools, usePastEnd } from "../overview/RangeTools";
import { filtersOf, withFilter, withoutSource, writeFilters } from "../records/filters";
import { splitTerms } from "../records/query";
import { findRow, parsedNames, rowKey } from "../records/row";
import { isOrdered, rowsQuery, unordered, writeStats } from "../records/steps";
import { SavedButton } from "../saved/SavedDialog";
import { duration, shortTime } from "../time/format";
import { rangeOf, resolve, within, type Interval, type Range } from "../time/range";
import { Caveats } from "../ui/Caveats";
import { Choice } from "../ui/Choice";
import { Cost, SoFar } from "../ui/Cost";
import { Icon } from "../ui/Icon";
import { Failure, Loading } from "../ui/Notice";
import { plural, whole } from "../ui/numbers";
import { useShortcuts } from "../ui/shortcuts";
import { amend, askAgain, editSearch, Link, navigate, update, useRoute } from "../url/navigation";
import { heldBy, pinnedTo, readRange, unpinned, writeRange } from "../url/pin";
import { asTraceId, traceRoute, type Params } from "../url/route";
import { setUnsent } from "../url/unsent";
import { FieldList } from "./FieldList";
import { Filters } from "./Filters";
import { readBand, type Band } from "./heat";
import { Heatmap } from "./Heatmap";
import { Hints } from "./Hints";
import { Patterns } from "./Patterns";
import { Refusal } from "./Refusal";
import { useResults, useTable, type Results } from "./results";
import { RowList } from "./RowList";
import { RowPanel } from "./RowPanel";
import { RowTools } from "./RowTools";
import { SearchBox } from "./SearchBox";
import { SpikePanel } from "./SpikePanel";
import { StatsView } from "./StatsView";

const FIRST_CHART = {
  logs: { measure: "count", of: "", by: "service", time: "time()" },
  spans: { measure: "p95", of: "duration", by: "", time: "time()" },
};

/** An hour, with what rounding adds. */
const DEFAULT_RANGE_MAX_MS = 62 * 60_000;

type Tab = "rows" | "patterns" | "latency" | "chart";
const TABS: [Tab, string][] = [
  ["rows", "Rows"],
  ["patterns", "Patterns"],
  ["latency", "Latency"],
  ["chart", "Chart"],
];

export function Explore({ signal }: { signal: Signal }) {
  const { params } = useRoute();
  const query = params.q ?? "";
  // Without a start, the server reaches back as far as the search itself asks.
  const asked = params.from || params.to ? rangeOf(params) : { to: "now" };
  const isLive = Boolean(params.live) && !isOrdered(query);
  const filters = filtersOf(params);
  // All but the table is about the rows that go into it.
  const scope = { signal, query: rowsQuery(query), filters, ...asked, allow_partial: Boolean(params.partial) };
  const results = useResults({ ...scope, ...heldBy(params) }, query, isLive);
  const { pages, searching, first, pinned, still, rows, older, counts, histogram, answers } = results;
  const reachesBack =
    first && !params.from && Date.parse(first.stats.now) - Date.parse(first.from ?? "") > DEFAULT_RANGE_MAX_MS;
  const range = rangeOf(reachesBack ? { ...params, from: shortTime(first.from!) } : params);
  const late = older.filter(({ time }) => time < (pinned?.from ?? "")).length;
  const tableScope = still && scope.query !== query ? { ...still, query } : undefined;
  const table = useTable(tableScope);
  const isStoreEmpty = useStatus()?.rows === 0;

  const tabs = TABS.filter(([name]) => name !== "latency" || signal === "spans");
  const shown =
    scope.query !== query ? "chart" : (tabs.find(([name]) => name === params.as && name !== "chart")?.[0] ?? "rows");
  const show = (next: typeof shown) =>
    editSearch(
      (text) =>
        next !== "chart" ? rowsQuery(text) : rowsQuery(text) !== text ? text : writeStats(text, FIRST_CHART[signal]),
      { as: next === "patterns" || next === "latency" ? next : undefined },
    );

  const columns = useMemo(() => params.columns?.split("\t") ?? [], [params.columns]);
  const toggleColumn = (name: string) =>
    amend({ columns: (columns.includes(name) ? columns.filter((it) => it !== name) : [...columns, name]).join("\t") });
  const pin = results.shown && pinnedTo(results.shown, params);
  const narrow = (added: string, also?: Params) =>
    update({ ...(!isLive && pin), ...also, filters: writeFilters(withFilter(filters, added)), row: undefined });
  const submit = (text: string) => {
    const traceId = asTraceId(text);
    setUnsent(signal, undefined);
    if (traceId) navigate(traceRoute(traceId));
    else askAgain(text === query ? {} : { q: text, row: undefined });
  };

  const selected = useMemo(() => (params.row ? findRow(rows, params.row) : -1), [rows, params.row]);
  const select = (index: number) => rows[index] && amend({ row: rowKey(rows, index) });

  const spike = useMemo(() => {
    const range = readRange(params.spike);
    const interval = range && resolve(range, Date.now());
    return interval && interval.fromMs < interval.toMs ? { range, interval } : undefined;
  }, [params.spike]);
  const showsSuspects = Boolean(spike && params.why);
  const band = signal === "spans" ? readBand(params.slow) : undefined;
  const compareRange = (selection?: Range, asSuspects = showsSuspects || !spike, band?: Band) =>
    update({
      ...(isLive && selection && { ...pin, live: undefined }),
      slow: band?.join("_"),
      spike: selection && writeRange(selection),
      why: selection && asSuspects ? "1" : undefined,
      row: undefined,
    });
  const compare = (interval?: Interval, asSuspects?: boolean, band?: Band) =>
    compareRange(interval && within(interval, results.shown ?? counts ?? {}), asSuspects, band);
  // The server finds an incident in any range that contains it, and a spike may be only a part of one.
  const suggested = (asSuspects: boolean) =>
    counts?.total ? (asSuspects ? allBars(counts) : (findSpikes(counts)[0] ?? findSurge(counts))) : undefined;
  const togglePanel = (asSuspects: boolean) =>
    spike
      ? compareRange(asSuspects === showsSuspects ? undefined : spike.range, asSuspects)
      : compare(suggested(asSuspects), asSuspects);
  const toggleLive = () => {
    if (isLive) return update({ live: undefined });
    const moving = unpinned(params);
    const endsNow = rangeOf({ ...params, ...moving }).to === "now";
    editSearch(unordered, {
      ...moving,
      live: "1",
      spike: undefined,
      ...(!endsNow && { from: "now-15m", to: undefined }),
    });
  };

  const goDown = () => select(selected + 1);
  const goUp = () => select(selected - 1);
  useShortcuts({
    ...{ j: goDown, ArrowDown: goDown, k: goUp, ArrowUp: goUp },
    l: toggleLive,
    c: () => togglePanel(true),
    d: () => togglePanel(false),
    p: () => show(shown === "patterns" ? "rows" : "patterns"),
    Escape: () => (params.row ? amend({ row: undefined }) : spike && compare(undefined)),
  });

  /** What a link from this tab reads. */
  const linked =
    shown === "rows" ? results.shown && { ...results.shown, from: older.at(-1)?.time ?? results.shown.from } : still;
  const failure = pages.data ? null : pages.error;
  const isReplacing = pages.isPlaceholderData && !searching;
  return (
    <>
      <div className="bar toolbar">
        <SearchBox
          scope={{ ...scope, query }}
          fields={results.fields.data?.fields ?? []}
          isBusy={pages.isFetching}
          onSubmit={submit}
        />
        <SavedButton search={{ signal, query, filters }} range={readRange(params.range) ?? rangeOf(params)} />
        <RangeTools shown={linked} range={range}>
          <button aria-label="Live" aria-pressed={isLive} title="Live tail (l)" onClick={toggleLive}>
            {isLive ? <i className="pulse" /> : <Icon name="play" />}
            <span className="wide-only">Live</span>
          </button>
        </RangeTools>
      </div>
      <Filters filters={filters} />
      <Caveats answers={answers}>
        {failure ? (
          <Refusal query={scope.query} error={failure} />
        ) : !pages.data && !searching ? (
          <Loading>Searching</Loading>
        ) : isStoreEmpty && rows.length === 0 ? (
          <Welcome />
        ) : (
          <div className="panes explore">
            <FieldList
              scope={pinned}
              isLive={isLive}
              isOfOneService={[...splitTerms(query), ...filters].some((term) => /^service:[^(*/]+$/.test(term))}
              fields={results.fields}
              hidden={parsedNames(rows[0]).map(withoutSource)}
              columns={columns}
              onNarrow={narrow}
              onToggleColumn={toggleColumn}
            />
            <div className="pane">
              <section className="overview" aria-busy={histogram.isPlaceholderData && !results.preview}>
                <div className="bar">
                  <b data-testid="total">{counts && plural(counts.total, signal === "logs" ? "log" : "span")}</b>
                  <SoFar preview={results.preview} />
                  {counts && <Legend signal={signal} counts={counts} onNarrow={narrow} />}
                  <span className="grow" />
                  <button
                    className="quiet small wide-only roomy-only"
                    aria-pressed={Boolean(spike) && !showsSuspects}
                    disabled={!spike && !suggested(false)}
                    title="Compare the spike's fields with those of the time around it (d)"
                    onClick={() => togglePanel(false)}
                  >
                    What is different?
                  </button>
                  <button
                    className={spike ? "small" : "primary small"}
                    aria-pressed={showsSuspects}
                    disabled={!spike && !suggested(true)}
                    title="Name the services that most likely caused the spike (c)"
                    onClick={() => togglePanel(true)}
                  >
                    <Icon name="spike" />
                    Find the cause
                  </button>
                </div>
                {histogram.error ? (
                  <Failure error={histogram.error} />
                ) : counts ? (
                  <Histogram counts={counts} marked={spike?.interval} onCompare={compare} />
                ) : (
                  <Loading>Counting</Loading>
                )}
              </section>
              <div className="bar result-tools result-tabs">
                <Choice label="Results as" look="tabs" value={shown} options={tabs} onChange={show} />
                <SoFar preview={searching} />
                <span className="grow" />
                {shown === "rows" && !searching && rows.length > 0 && (
                  <RowTools signal={signal} query={query} results={results} />
                )}
              </div>
              {isLive && shown !== "rows" && (
                <p className="aside">
                  This tab is not live: it is as of when the search began, and so is a link to it. Press r to count
                  again.
                </p>
              )}
              {late > 0 && shown === "rows" && (
                <p className="aside" role="note">
                  The list has {plural(late, "late row")} from before this range. A link reaches back that far, so it
                  also has any other rows of that time.
                </p>
              )}
              <div className="pane" aria-busy={isReplacing}>
                {rows.length === 0 && !isLive && !searching && !(shown === "chart" && params.week) ? (
                  <NoMatches signal={signal} query={query} range={range}>
                    <Hints scope={pinned} />
                  </NoMatches>
                ) : shown === "patterns" ? (
                  <Patterns scope={still} elapsed={first && elapsed(first)} onNarrow={narrow} />
                ) : shown === "latency" ? (
                  <Heatmap
                    scope={pinned}
                    counts={histogram.isPlaceholderData ? undefined : histogram.data}
                    marked={spike && [spike.interval, band]}
                    onSelect={(interval, band) => compare(interval, true, band)}
                  />
                ) : shown === "chart" ? (
                  <StatsView
                    scope={tableScope}
                    now={table}
                    elapsed={first && elapsed(first)}
                    query={query}
                    fields={results.fields.data?.fields ?? []}
                    onCompare={compare}
                  />
                ) : (
                  <RowList
                    key={JSON.stringify(pinned)}
                    signal={signal}
                    query={query}
                    results={results}
                    columns={columns}
                    wraps={Boolean(params.wrap) || matchMedia("(width < 720px)").matches}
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
                <SpikePanel
                  scope={pinned}
                  counts={counts}
                  spike={spike.range}
                  band={band}
                  showsSuspects={showsSuspects}
                  onNarrow={narrow}
                  onCompare={compare}
                />
              )
            )}
          </div>
        )}
      </Caveats>
      <StatusBar
        results={results}
        isLive={isLive}
        isComparing={Boolean(spike)}
        shown={shown}
        linked={linked}
        answer={shown === "chart" ? table.data : first}
      />
    </>
  );
}

interface StatusProps {
  results: Results;
  isLive: boolean;
  isComparing: boolean;
  shown: Tab;
  linked?: Scope;
  /** The one whose statement is offered. */
  answer?: SearchAnswer;
}

function StatusBar({ results, isLive, isComparing, shown, linked, answer }: StatusProps) {
  const to = usePastEnd(linked);
  const { first, rows, counts, histogram, tail, answers } = results;
  const statement = linked && answer && to && sqlWithin(answer, linked.from, to);
  const sql = statement && shown === "rows" ? sqlListing(statement, rows.length) : statement;
  return (
    <footer className="bar status-bar">
      {first && <span data-testid="loaded">{plural(rows.length, "row")} loaded</span>}
      {first && isLive && (
        <span className={tail.error ? "bad" : undefined}>
          {tail.error
            ? `Live tail ${tail.error.retryable ? "is reconnecting, and will miss nothing" : "has stopped; press r to restart it"}: ${tail.error.message}`
            : histogram.isFetching
              ? "Live tail starts once the histogram is counted, and will miss nothing"
              : `${whole(tail.received)} arrived${tail.last?.behind ? ", and more are waiting. Narrow the search, or press r to jump ahead" : ""}`}
        </span>
      )}
      {!isLive && <Bounds of={first} />}
      <span className="grow clip">
        {first &&
          counts &&
          !isLive &&
          `${duration(counts.step_ms * 1e6)} a bar. ${isComparing ? "Drag to compare another stretch." : "Click or drag to zoom; hold Shift to compare."}`}
      </span>
      {sql && (
        <Link to={{ view: "sql", params: { sql, snapshot: linked?.snapshot } }}>
          {shown === "patterns" || shown === "latency" ? "Open the rows in SQL" : "Open in SQL"}
        </Link>
      )}
      <Cost answers={answers.filter((answer) => answer !== tail.last)} />
    </footer>
  );
}
