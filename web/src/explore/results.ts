// Everything that Explore shows for one search. The first page of rows fixes the snapshot and the range, and all
// else is asked of those, so the numbers agree.

import { keepPreviousData, skipToken, useInfiniteQuery, useQuery } from "@tanstack/react-query";
import { useMemo } from "react";
import { usePreview } from "../api/preview";
import { ApiError } from "../api/request";
import * as api from "../api/search";
import { advance } from "../overview/counts";
import { fingerprint } from "../records/row";
import { justAfter, longTime } from "../time/format";
import { refreshes } from "../url/route";
import { useTail } from "./tail";

const FIRST_PAGE_ROWS = 300;
const PAGE_ROWS_MAX = 5_000;
/** What a tab holds comfortably. */
export const ROWS_MAX = 100_000;
const BUCKETS = 130;
/** For a tail whose histogram has failed, and so draws no arrivals. */
const UNDRAWN_STEP_MS = 60_000;

/** How to ask for a page. After a renewal it has the bounds, since a cursor belongs to one request. */
type Position = { limit: number; cursor?: string; from?: string; to?: string; renewal?: Renewal };

/** What to read in place of a later page, once the snapshot has expired. */
interface Renewal {
  from?: string;
  to?: string;
  rows: number;
}

/** One that `replaces` the pages before it has their rows too, as they are stored now. */
type Page = api.Page & { bounds?: Omit<Renewal, "rows">; replaces?: boolean };

async function laterPage(scope: api.Scope, { renewal, ...position }: Position, stop: AbortSignal): Promise<Page> {
  const unpinned = { ...scope, snapshot: undefined };
  try {
    return await api.search({ ...unpinned, ...position }, stop);
  } catch (error) {
    if (!(error instanceof ApiError) || error.status !== 410) throw error;
  }
  const { rows: wanted, ...bounds } = renewal!;
  const read = (cursor?: string) =>
    api.search({ ...unpinned, ...bounds, cursor, limit: Math.min(wanted, PAGE_ROWS_MAX) }, stop);
  let page = await read();
  while (page.next && page.rows.length < wanted) {
    const next = await read(page.next);
    page = { ...next, rows: page.rows.concat(next.rows), partial: page.partial || next.partial };
  }
  return { ...page, bounds, replaces: true, isRenewed: true };
}

const inForce = (pages: Page[] = []) =>
  pages.slice(
    Math.max(
      0,
      pages.findLastIndex((page) => page.replaces),
    ),
  );

export type Results = ReturnType<typeof useResults>;

/** `typed` is the query with all its steps. Each new one gets a new snapshot, unless `asked` names one. */
export function useResults(asked: api.Scope, typed: string, isLive: boolean) {
  // A tail brings only what is stored later, so its first rows must include any that are stamped in the future.
  const scope = isLive ? { ...asked, to: undefined, snapshot: undefined } : asked;
  const round = refreshes.use();
  const [rowsSoFar, reportRows] = usePreview<api.Page>([scope, typed, round]);
  const pages = useInfiniteQuery({
    queryKey: ["rows", scope, typed, round],
    queryFn: ({ pageParam, signal }): Promise<Page> =>
      pageParam.cursor
        ? laterPage(scope, pageParam, signal)
        : api.search({ ...(isLive ? scope : api.rounded(scope)), limit: pageParam.limit }, signal, reportRows),
    initialPageParam: { limit: FIRST_PAGE_ROWS } as Position,
    getNextPageParam(last, all): Position | undefined {
      const [first, read] = [all[0]!, inForce(all)];
      // Each page doubles what is there, so the further someone scrolls the less often they wait.
      const loaded = read.reduce((count, page) => count + page.rows.length, 0);
      const limit = Math.min(loaded || FIRST_PAGE_ROWS, PAGE_ROWS_MAX, ROWS_MAX - loaded);
      if (!last.next || limit <= 0) return undefined;
      const to = api.reachesAhead(first) ? first.until : (first.to ?? undefined);
      const renewal = { from: first.from ?? undefined, to, rows: loaded + limit };
      return { ...api.after(first, last.next), ...read[0]!.bounds, limit, renewal };
    },
    placeholderData: keepPreviousData,
  });
  const first = pages.isPlaceholderData ? undefined : pages.data?.pages[0];
  const searching = first || pages.error ? undefined : rowsSoFar;
  const pinned = useMemo(() => first && api.pin(scope, first), [first]);

  /** What the tabs other than the rows are of. They do not follow a tail, so there they end where it began. */
  const still = useMemo(() => (isLive && pinned ? { ...pinned, to: pinned.until } : pinned), [pinned]);

  const [soFar, report] = usePreview<api.Counts>(pinned);
  const histogram = useQuery({
    queryKey: ["histogram", pinned],
    queryFn: pinned ? ({ signal }) => api.histogram({ ...pinned, buckets: BUCKETS }, signal, report) : skipToken,
    placeholderData: keepPreviousData,
  });
  const fields = useQuery({
    queryKey: ["fields", pinned],
    queryFn: pinned ? ({ signal }) => api.fields(pinned, signal) : skipToken,
    placeholderData: keepPreviousData,
  });

  const counted = histogram.isPlaceholderData ? undefined : histogram.data;
  const tail = useTail(
    isLive ? pinned : undefined,
    counted?.step_ms ?? (histogram.error ? UNDRAWN_STEP_MS : undefined),
  );
  // The browser's clock may be wrong, so it is trusted only for how much time has passed. The counts end now, or as far
  // ahead as a sender's fast clock has stamped a match, and both ends then move on at the same pace.
  const endMs = Date.parse(counted?.to ?? "") + Date.now() - histogram.dataUpdatedAt;
  const slides = asked.from?.startsWith("now") ?? true;
  const preview = histogram.isFetching ? soFar : undefined;
  const counts = useMemo(
    (): api.Counts | undefined =>
      counted && tail.last
        ? { ...advance(counted, tail.arrivals, endMs, slides), snapshot: tail.last.snapshot, until: tail.last.until }
        : (preview ?? histogram.data),
    [histogram.data, preview, tail.arrivals],
  );

  // Once the tail has let rows go, the rows from before it would follow a gap.
  const showsHistory = tail.received === tail.rows.length;
  const rows = useMemo(() => {
    if (searching) return searching.rows;
    const read = showsHistory ? inForce(pages.data?.pages) : [];
    const history = read.flatMap((page) => page.rows);
    // A newer snapshot also has the late rows that the tail has brought.
    return tail.rows.concat(read[0]?.replaces ? without(history, tail.rows) : history);
  }, [searching, tail.rows, pages.data]);
  const answers = first
    ? [...pages.data!.pages, counted, fields.isPlaceholderData ? undefined : fields.data, tail.last]
    : [];
  /** What the histogram is of at this moment. In Live, that moves on from `pinned`. */
  const shown = useMemo(() => {
    if (!isLive || !pinned) return pinned;
    const { snapshot, stats } = tail.last ?? first!;
    const newest = rows.reduce((latest, { time }) => (time > latest ? time : latest), stats.now);
    const to = justAfter(newest);
    const from = (counted && counts?.from) ?? pinned.from;
    return { ...pinned, from: from && longTime(from), to, snapshot, until: to };
  }, [pinned, counts, rows]);
  /** The listed rows from before `shown`, newest first. In Live they arrive late, or the range moves past them. */
  const older = useMemo(() => {
    const from = isLive && shown?.from;
    return from ? rows.filter(({ time }) => time < from).sort((a, b) => +(a.time < b.time) - +(a.time > b.time)) : [];
  }, [shown]);
  return {
    pages,
    searching,
    first,
    pinned,
    still,
    shown,
    rows,
    older,
    showsHistory,
    histogram,
    counts,
    preview,
    fields,
    tail,
    answers,
  };
}

/** Each of the `listed` takes away one equal row. */
function without(rows: api.Row[], listed: api.Row[]): api.Row[] {
  const byTime = new Map<string, api.Row[]>();
  for (const row of listed) (byTime.get(row.time) ?? byTime.set(row.time, []).get(row.time)!).push(row);
  return rows.filter((row) => {
    const twins = byTime.get(row.time) ?? [];
    const at = twins.findIndex((it) => fingerprint(it) === fingerprint(row));
    return at < 0 || !twins.splice(at, 1);
  });
}

/** The table of a query with steps, or what has been found of it so far. */
export function useTable(scope?: api.Scope) {
  const [soFar, report] = usePreview<api.StatsTable>(scope);
  const { data, error } = useQuery({
    queryKey: ["table", scope],
    queryFn: scope ? ({ signal }) => api.table(scope, signal, report) : skipToken,
  });
  return { data, error, preview: data || error ? undefined : soFar };
}
