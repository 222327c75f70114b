import { skipToken, useQuery, type UseQueryResult } from "@tanstack/react-query";
import { useState } from "react";
import * as api from "../api/search";
import type { FieldActions } from "../records/Properties";
import { nameIn, only, opposite } from "../records/filters";
import { term, unquote } from "../records/query";
import { Icon, IconButton } from "../ui/Icon";
import { Failure } from "../ui/Notice";
import { compact, cssShare, percent, whole } from "../ui/numbers";

const FIELDS_SHOWN_MAX = 100;
const VALUES_AT_FIRST = 5;
const EXACT_VALUES = 20;
/** Nearly every row has its own value of these, or they repeat another field. */
export const UNHELPFUL = new Set(["body", "trace_id", "span_id", "parent_span_id", "duration", "duration_ns"]);
const OPEN_AT_FIRST = ["service", "level", "status", "name"];

interface Props extends FieldActions {
  scope?: api.Scope;
  isLive: boolean;
  /** Otherwise the names of spans are not counted unasked, which would read counts of every service. */
  isOfOneService: boolean;
  fields: UseQueryResult<api.Fields>;
  /** Columns whose names the search has given to parsed fields, which `/values` would count in their place. */
  hidden: string[];
}

export function FieldList({ scope, isLive, isOfOneService, fields, hidden, ...actions }: Props) {
  const [filter, setFilter] = useState("");
  const { data, error } = fields;
  const isHidden = ({ name, source }: api.Field) => source === "column" && hidden.includes(name);
  const shown =
    data?.fields.filter(
      (it) => !isHidden(it) && !UNHELPFUL.has(it.name) && it.name.toLowerCase().includes(filter.toLowerCase()),
    ) ?? [];
  const place = ({ name }: api.Field) => OPEN_AT_FIRST.indexOf(name) + 1 || Infinity;
  shown.sort((a, b) => place(a) - place(b) || 0);
  return (
    <aside className="field-list" aria-label="Fields">
      <input
        aria-label="Find a field"
        placeholder="Find a field"
        value={filter}
        onChange={(event) => setFilter(event.target.value)}
      />
      <div className="scrolls" aria-busy={fields.isPlaceholderData}>
        {error && <Failure error={error} />}
        {shown.slice(0, FIELDS_SHOWN_MAX).map((field) => (
          <FieldValues
            key={field.name}
            scope={scope}
            field={field}
            opensAtFirst={place(field) < Infinity && (field.name !== "name" || isOfOneService)}
            sample={data!}
            {...actions}
          />
        ))}
        {shown.length > FIELDS_SHOWN_MAX && (
          <p className="muted">{whole(shown.length - FIELDS_SHOWN_MAX)} more fields. Type a name to find one.</p>
        )}
      </div>
      {isLive && <p className="muted">These counts are not live.</p>}
      {data?.sampled && (
        <p className="muted">Fields of the newest {whole(data.rows)} rows. Counts without a ~ are of all.</p>
      )}
    </aside>
  );
}

function FieldValues({
  scope,
  field,
  opensAtFirst,
  sample,
  columns,
  onNarrow,
  onToggleColumn,
}: FieldActions & { scope?: api.Scope; field: api.Field; opensAtFirst: boolean; sample: api.Fields }) {
  const { name, source } = field;
  // What is counted and what a click finds are the same place, whatever other rows keep under this key.
  const place = source === "column" ? name : nameIn(source, unquote(name).replace(RegExp(`^${source}\\.`), ""));
  const [isOpen = opensAtFirst, setOpen] = useState<boolean>();
  const [showsMore, setShowsMore] = useState(false);
  // The newest rows may be nothing like the rest, so a field that is open is counted in full.
  const request = isOpen && (sample.sampled || showsMore) && scope;
  const exact = useQuery({
    queryKey: ["values", place, request],
    queryFn: request
      ? ({ signal }) => api.values({ ...request, field: place, limit: EXACT_VALUES }, signal)
      : skipToken,
  });
  const all = exact.data?.values ?? field.values;
  const values = showsMore ? all : all.slice(0, VALUES_AT_FIRST);
  const fullCount = exact.data ? (values[0]?.count ?? 1) : sample.rows;
  const isEstimate = sample.sampled && !exact.data;
  return (
    <section className="field" aria-label={name}>
      <header>
        <button className="quiet small grow" aria-expanded={isOpen} onClick={() => setOpen(!isOpen)}>
          <Icon name={isOpen ? "down" : "right"} />
          <span className="grow clip" title={name}>
            {name}
          </span>
        </button>
        <IconButton
          className="quiet small on-hover"
          icon="column"
          label={`Show ${name} as a column`}
          aria-pressed={columns.includes(place)}
          onClick={() => onToggleColumn(place)}
        />
      </header>
      {isOpen &&
        values.map(({ value, count }) => (
          <div className="value" key={value}>
            <button
              className="quiet small grow"
              title={`Only ${term(name, value)}`}
              onClick={() => onNarrow(only(place, value))}
            >
              <i style={{ width: cssShare(count / fullCount) }} />
              <span className="grow clip">{value || '""'}</span>
              <span
                className="muted"
                title={isEstimate ? `Among the newest ${whole(sample.rows)} rows only` : whole(count)}
              >
                {isEstimate ? `~${percent(count / fullCount)}` : compact(count)}
              </span>
            </button>
            <IconButton
              className="quiet small on-hover"
              icon="minus"
              label={`Leave out ${term(name, value)}`}
              onClick={() => onNarrow(opposite(only(place, value)))}
            />
          </div>
        ))}
      {isOpen && isEstimate && (
        <button
          className="quiet small more"
          title={exact.error?.message}
          disabled={!exact.error}
          onClick={() => exact.refetch()}
        >
          {exact.error ? "Counting failed. Try again" : "Counting…"}
        </button>
      )}
      {isOpen && !isEstimate && !showsMore && Math.max(field.distinct, all.length) > values.length && (
        <button className="quiet small more" onClick={() => setShowsMore(true)}>
          More
        </button>
      )}
      {isOpen && showsMore && !isEstimate && (exact.data?.more ?? field.distinct > values.length) && (
        <p className="muted">The {values.length} commonest. The Chart tab counts them all.</p>
      )}
      {isOpen && exact.data?.partial && <p className="bad">Partial: these counts are too low.</p>}
      {isOpen && exact.data?.isRenewed && <p className="muted">Counted just now, with any late records.</p>}
    </section>
  );
}
