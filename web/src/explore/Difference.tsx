import { skipToken, useQuery } from "@tanstack/react-query";
import * as api from "../api/search";
import { errorsOf } from "../overview/counts";
import { opposite } from "../records/filters";
import { term } from "../records/query";
import type { Range } from "../time/range";
import { Caveats } from "../ui/Caveats";
import { Cost } from "../ui/Cost";
import { IconButton } from "../ui/Icon";
import { Failure, Loading, Notice } from "../ui/Notice";
import { cssShare, percent, sum, whole } from "../ui/numbers";
import { Swatch } from "../ui/Plot";

interface Props {
  /** The whole chart, which less the spike is the baseline. Undefined until its snapshot is known. */
  scope?: api.Scope;
  counts?: api.Counts;
  spike: Range;
  onNarrow(term: string): void;
}

export function Difference({ scope, counts, spike, onNarrow }: Props) {
  const request = scope && api.compared(scope, spike);
  const { data, error } = useQuery({
    queryKey: ["difference", request],
    queryFn: request ? ({ signal }) => api.difference(request, signal) : skipToken,
  });
  const errors = sum(counts?.buckets.map(errorsOf) ?? []);
  return (
    <>
      <div className="bar legend">
        <span>
          <Swatch color="--accent" /> Selection {data && whole(data.selection.total)}
        </span>
        <span className="grow">
          <Swatch color="--none" /> Rest of the chart {data && whole(data.baseline.total)}
        </span>
        {errors > 0 && errors < counts!.total && (
          <button
            className="small"
            onClick={() => onNarrow(scope?.signal === "spans" ? "status:error" : "level>=error")}
          >
            Errors only
          </button>
        )}
      </div>
      <Caveats answers={[data]} />
      <div className="scrolls">
        {error ? (
          <Failure error={error} />
        ) : data ? (
          <Findings answer={data} onNarrow={onNarrow} />
        ) : (
          <Loading>Comparing</Loading>
        )}
      </div>
      {data && (
        <footer className="aside">
          <p>
            {data.sampled ? (
              <>
                <b>Sampled:</b> {whole(data.selection.rows)} rows of the selection and {whole(data.baseline.rows)} of
                the rest.
              </>
            ) : (
              "Every row was compared."
            )}
            {data.shortlist && ` Only of the services that are busiest or grew most: ${data.shortlist.join(", ")}.`}
          </p>
          <Cost answers={[data]} />
        </footer>
      )}
    </>
  );
}

function Findings({ answer, onNarrow }: { answer: api.Differences; onNarrow(term: string): void }) {
  if (answer.selection.total === 0)
    return <Notice title="The selection is empty">Drag over some bars of the histogram.</Notice>;
  if (answer.baseline.total === 0) {
    return (
      <Notice title="There is nothing to compare with">
        Every match is inside the selection. Select less, or loosen the search.
      </Notice>
    );
  }
  if (answer.differences.length === 0) {
    return (
      <Notice title="Nothing stands out">
        No value is clearly commoner here. Try a tighter selection, or errors only.
      </Notice>
    );
  }
  const peak = Math.max(...answer.differences.map(({ selection }) => selection));
  return answer.differences.map(({ field, value, term: filter, selection, baseline }) => (
    <div className="finding" key={filter}>
      <button className="quiet grow" title={`Only ${term(field, value)}`} onClick={() => onNarrow(filter)}>
        <span className="grow">
          <span className="clip muted">{field}</span>
          <span className="clip mono">{value}</span>
        </span>
        <span className="shares">
          <b>{percent(selection)}</b>
          <i style={{ width: cssShare(selection / peak) }} />
          <span className="muted">{percent(baseline)}</span>
          <i style={{ width: cssShare(baseline / peak) }} />
        </span>
      </button>
      <IconButton
        className="quiet small on-hover"
        icon="minus"
        label={`Leave out ${term(field, value)}`}
        onClick={() => onNarrow(opposite(filter))}
      />
    </div>
  ));
}
