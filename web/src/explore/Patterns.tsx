// The matching rows as patterns. A click keeps only a pattern's rows, or hides them.

import { skipToken, useQuery } from "@tanstack/react-query";
import { useState } from "react";
import { usePreview } from "../api/preview";
import * as api from "../api/search";
import { ExportButton } from "../table/ExportButton";
import { perWholeStep, type Interval } from "../time/range";
import { Caveats } from "../ui/Caveats";
import { SoFar } from "../ui/Cost";
import { IconButton } from "../ui/Icon";
import { Failure, Loading } from "../ui/Notice";
import { percent, plural, whole } from "../ui/numbers";
import { Sparkline } from "../ui/Sparkline";
import { amend, useRoute } from "../url/navigation";
import type { Params } from "../url/route";

/** The most that the server lists. All are fetched, so that the filters and the export miss none. */
const PATTERNS_MAX = 10_000;
const DRAWN_AT_ONCE = 300;
/** Each with its value of `only` in the address. */
const FILTERS = [
  { name: "All", passes: () => true },
  { name: "New or vanished", only: "changed", passes: (pattern: api.Pattern) => pattern.change !== null },
  { name: "Errors", only: "errors", passes: (pattern: api.Pattern) => pattern.errors > 0 },
];

interface Props {
  scope?: api.Scope;
  /** The part of its range that its snapshot has seen. */
  elapsed?: Interval;
  onNarrow(filter: string, also?: Params): void;
}

export function Patterns({ scope, elapsed, onNarrow }: Props) {
  const [soFar, report] = usePreview<api.PatternList>(scope);
  const { data: exact, error } = useQuery({
    queryKey: ["patterns", scope],
    queryFn: scope ? ({ signal }) => api.patterns({ ...scope, limit: PATTERNS_MAX }, signal, report) : skipToken,
  });
  const { params } = useRoute();
  const filter = FILTERS.find(({ only }) => only === params.only) ?? FILTERS[0]!;
  const [drawn, setDrawn] = useState(DRAWN_AT_ONCE);
  const data = exact ?? soFar;
  if (error) return <Failure error={error} />;
  if (!data) return <Loading>Grouping</Loading>;
  const passing = data.patterns.filter(filter.passes);
  const isCut = data.only_commonest || data.distinct > data.patterns.length;
  const table = () => ({
    columns: ["pattern", "count", "errors", "change"],
    types: ["text", "integer", "integer", "text"],
    rows: passing.map(({ pattern, count, errors, change }) => [pattern, count, errors, change]),
    isCut,
  });
  return (
    <>
      <Caveats answers={[exact]} />
      <div className="bar result-tools">
        {FILTERS.map(({ name, only, passes }) => (
          <button
            key={name}
            className="quiet small"
            aria-pressed={name === filter.name}
            onClick={() => amend({ only })}
          >
            {name} {whole(data.patterns.filter(passes).length)}
            {isCut && "+"}
          </button>
        ))}
        <SoFar preview={exact ? undefined : soFar} />
        <span className="grow clip muted number">
          {data.only_commonest
            ? "Found in a sample, and counted in all rows. Narrow the search to see rare ones."
            : isCut &&
              `Only the ${whole(data.patterns.length)} commonest of ${plural(data.distinct, "pattern")}. Narrow the search to see the rest.`}
        </span>
        <ExportButton table={exact && table} answers={[data]} />
      </div>
      <div className="scrolls" role="list" aria-label="Patterns">
        {passing.slice(0, drawn).map(({ pattern, count, errors, counts, change, term }) => (
          <div className="pattern" role="listitem" key={pattern}>
            <button className="quiet grow" title="Show these rows" onClick={() => onNarrow(term, { as: undefined })}>
              <b className="number">{whole(count)}</b>
              <span className="number muted share">{percent(count / data.total)}</span>
              <Sparkline
                values={perWholeStep(counts, Date.parse(data.start), data.step_ms, elapsed ?? api.elapsed(data))}
                color={errors * 2 > count ? "--error" : "--series-0"}
              />
              <span className="grow mono text">
                {change && <span className="kind">{change}</span>}
                {pattern.split(/(<[*_]>)/).map((part, index) => (index % 2 ? <var key={index}>{part}</var> : part))}
                {!pattern && <var>(empty)</var>}
              </span>
            </button>
            <IconButton
              className="quiet small on-hover"
              icon="minus"
              label="Hide these rows"
              onClick={() => onNarrow(`-${term}`)}
            />
          </div>
        ))}
        {passing.length > drawn && (
          <p className="list-end">
            The first {whole(drawn)} of {whole(passing.length)}.{" "}
            <button className="small" onClick={() => setDrawn(2 * drawn)}>
              Show more
            </button>
          </p>
        )}
      </div>
    </>
  );
}
