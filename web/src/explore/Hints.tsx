// Why a search found nothing. The server has tried each of these, so each leads to rows.

import { skipToken, useQuery } from "@tanstack/react-query";
import * as api from "../api/search";
import { fullTime, timeZone } from "../time/format";
import { absolute } from "../time/range";
import { Loading } from "../ui/Notice";
import { changed, Link } from "../url/navigation";
import { fixedTo } from "../url/pin";

/** Around a match that lies outside the range. */
const MARGIN_MS = 30 * 60_000;

export function Hints({ scope }: { scope?: api.Scope }) {
  const zone = timeZone.use();
  const { data, isFetching } = useQuery({
    queryKey: ["hints", scope],
    queryFn: scope && (scope.query || scope.filters?.length) ? ({ signal }) => api.hints(scope, signal) : skipToken,
    retry: false,
  });
  if (isFetching) return <Loading>Looking for the reason</Loading>;
  return data?.hints.map(({ reason, query, signal, time }) => {
    const ms = time && Date.parse(time);
    const change = ms ? fixedTo(absolute({ fromMs: ms - MARGIN_MS, toMs: ms + MARGIN_MS })) : { q: query };
    return (
      <div className="hint" key={reason}>
        <p>{reason.split("`").map((part, index) => (index % 2 ? <code key={index}>{part}</code> : part))}</p>
        <Link className="button" to={{ ...changed(change), view: signal }}>
          {ms ? (
            `Go to ${fullTime(ms, zone).slice(0, 16)}`
          ) : signal !== scope?.signal ? (
            `Search ${signal}`
          ) : (
            <span className="mono clip">{query}</span>
          )}
        </Link>
      </div>
    );
  });
}
