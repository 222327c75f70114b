//! What Jaeger's API asks: whole traces, searches for them, and the names to search by.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    sync::Arc,
};

use arrow::array::AsArray;
use futures::TryStreamExt;
use itertools::Itertools;
use stratum_model::{
    Signal, Span, SpanKind, StoredSpan, TimeRange, TraceId, UNKNOWN_SERVICE, Value, attribute,
};
use stratum_plan::{
    AttributeMap, Comparison, Fixed, Output, Predicate, SERVICE_BYTES_MAX, Scalar, ScanRequest,
    SortKey,
};
use stratum_scan::{QueryError, Result, Scan};

use crate::session::{Session, Table};

/// For one answer, which is held whole in memory.
const SPANS_MAX: usize = 500_000;

#[derive(Clone, Debug)]
pub struct Trace {
    pub id: TraceId,
    /// In the order of their starts.
    pub spans: Vec<StoredSpan>,
}

/// A trace matches if one of its spans meets every condition.
#[derive(Clone, Debug)]
pub struct TraceSearch {
    pub service: Option<String>,
    pub operation: Option<String>,
    pub tags: Vec<(String, String)>,
    pub start: TimeRange,
    pub duration_min_ns: Option<i64>,
    pub duration_max_ns: Option<i64>,
    pub limit: usize,
}

/// Those of `ids` that exist, in the order given.
pub(crate) async fn fetch(session: &Session, ids: &[TraceId]) -> Result<Vec<Trace>> {
    if ids.is_empty() {
        return Ok(Vec::new());
    }
    let wanted = ids.iter().map(|id| id.to_string().into()).collect();
    let wanted = Predicate::In(Fixed::TraceId.into(), wanted);
    let request = ScanRequest::new(
        Signal::Spans,
        TimeRange::ALL,
        wanted,
        Output::Rows(Vec::new()),
    );

    let mut by_trace: HashMap<TraceId, Vec<_>> = HashMap::new();
    let mut count = 0;
    let memory = session.query.reserve("traces");
    let mut found = Scan::new(session.query.clone(), request, Arc::default())?.spans();
    while let Some(spans) = found.try_next().await? {
        count += spans.len();
        if count > SPANS_MAX {
            return Err(QueryError::TooLarge(format!(
                "the answer has over {SPANS_MAX} spans: query them with SQL"
            )));
        }
        memory.try_grow(spans.iter().map(|(_, span)| memory_bytes(span)).sum())?;
        spans
            .into_iter()
            .for_each(|span| by_trace.entry(span.1.trace_id).or_default().push(span));
    }
    let trace = |id: &TraceId| {
        let mut spans = by_trace.remove(id)?;
        spans.sort_by_key(|(_, span)| (span.start, span.span_id));
        Some(Trace { id: *id, spans })
    };
    Ok(ids.iter().filter_map(trace).collect())
}

/// Roughly, and with an allowance for the span's origin.
fn memory_bytes(span: &Span) -> usize {
    let attributes = span
        .events
        .iter()
        .map(|event| &event.attributes)
        .chain([&span.attributes])
        .flatten();
    let mut scratch = String::new();
    1024 + size_of_val(&span.events[..])
        + size_of_val(&span.links[..])
        + attributes
            .map(|(key, value)| 64 + key.len() + value.text(&mut scratch).len())
            .sum::<usize>()
}

pub(crate) async fn search(session: &Session, search: &TraceSearch) -> Result<Vec<Trace>> {
    // One trace may have any number of the newest matching spans, so ask for more until there are
    // enough traces.
    let mut spans_max = search.limit.saturating_mul(8).min(SPANS_MAX);
    let ids = loop {
        let columns = [Fixed::TraceId, Fixed::Time, Fixed::SpanId];
        let columns = &columns[..2 + usize::from(search.has_respelled_tag())];
        let output = Output::Rows(columns.iter().map(|&it| it.into()).collect());
        let request = ScanRequest::new(Signal::Spans, search.start, search.predicate(), output)
            .ordered_by([SortKey::descending(1), SortKey::ascending(0)])
            .limited_to(spans_max);
        let table = session.answer(request).await?;
        let ids = match search.has_respelled_tag() {
            true => confirmed_traces(session, search, &table).await?,
            false => (texts(&table, 0).filter_map(TraceId::from_hex).unique())
                .take(search.limit)
                .collect(),
        };
        if ids.len() == search.limit || texts(&table, 0).count() < spans_max {
            break ids;
        }
        spans_max *= 16;
    };
    fetch(session, &ids).await
}

/// A scan compares texts, and so takes the text `1e21` for the float that is shown as `1e+21`. Only the
/// spans themselves have the types. `found` has a trace's id, a time and a span's id in each row.
async fn confirmed_traces(
    session: &Session,
    search: &TraceSearch,
    found: &Table,
) -> Result<Vec<TraceId>> {
    let spans = std::iter::zip(texts(found, 0), texts(found, 2));
    let spans = spans.filter_map(|(trace, span)| Some((TraceId::from_hex(trace)?, span)));
    let (spans, mut ids) = (Vec::from_iter(spans), Vec::new());
    for spans in spans.chunks(search.limit.max(1)) {
        let wanted = spans.iter().map(|it| it.0).filter(|id| !ids.contains(id));
        let traces = fetch(session, &Vec::from_iter(wanted.unique())).await?;
        let confirmed: HashSet<_> = (traces.iter().flat_map(|trace| &trace.spans))
            .filter(|span| search.tags.iter().all(|tag| has_type_for(tag, span)))
            .map(|(_, span)| (span.trace_id, span.span_id.to_string()))
            .collect();
        for &(trace, span) in spans {
            if confirmed.contains(&(trace, span.to_owned())) && !ids.contains(&trace) {
                ids.push(trace);
            }
            if ids.len() == search.limit {
                return Ok(ids);
            }
        }
    }
    Ok(ids)
}

/// The stored text of the float that a tag's value spells, if that is another text. JSON writes `1e+21`
/// for `1e21`. No float is shown as `2.0`, which is therefore another text than `2`.
fn respelled(value: &str) -> Option<String> {
    let is_as_shown = value.contains("e+") || value.contains("e-") || value == "-0.0";
    let float = value.parse().ok().filter(|_| is_as_shown)?;
    Some(Value::Double(float).to_text()).filter(|stored| stored != value)
}

/// False if the span has the tag's value only as it is [`respelled`], and not as a float.
fn has_type_for((key, wanted): &(String, String), (origin, span): &StoredSpan) -> bool {
    let Some(stored) = respelled(wanted) else {
        return true;
    };
    let values = [&span.attributes, &origin.resource].map(|map| attribute(map, key));
    let mut values = values.into_iter().flatten();
    !values.clone().any(|value| value.to_text() == stored)
        || values.any(|value| match value {
            Value::Double(_) => value.to_text() == stored,
            _ => value.to_text() == *wanted,
        })
}

impl TraceSearch {
    fn has_respelled_tag(&self) -> bool {
        self.tags.iter().any(|tag| respelled(&tag.1).is_some())
    }

    fn predicate(&self) -> Predicate {
        let lasts = |comparison, nanos: i64| {
            Predicate::Compare(Fixed::Duration.into(), comparison, nanos.into())
        };
        let conditions = [
            self.service.as_deref().map(is_of_service),
            self.operation
                .as_deref()
                .map(|name| Predicate::equals(Fixed::Name, name)),
            self.duration_min_ns
                .map(|min| lasts(Comparison::AtLeast, min)),
            self.duration_max_ns
                .map(|max| lasts(Comparison::AtMost, max)),
        ];
        Predicate::all(
            conditions
                .into_iter()
                .flatten()
                .chain(self.tags.iter().map(has_tag)),
        )
    }
}

/// Jaeger shows some of a span's own fields as tags, so they can be searched as tags. An attribute of
/// the same name is shown as that tag too, as OpenTracing's `error` is.
fn has_tag((key, value): &(String, String)) -> Predicate {
    let is = |column: Fixed, value: &str| Some(Predicate::equals(column, value));
    let of_field = match (key.as_str(), value.as_str()) {
        ("error", "true") => is(Fixed::Status, "ERROR"),
        ("error", "false") => {
            let failed = has_tag(&(key.clone(), "true".to_owned()));
            Some(Predicate::NotTrue(failed.into()))
        }
        ("span.kind", kind) => is(Fixed::Kind, &kind.to_ascii_uppercase()),
        ("otel.status_code", status) => is(Fixed::Status, status),
        ("otel.status_description", message) => is(Fixed::StatusMessage, message),
        ("otel.scope.name", name) => is(Fixed::ScopeName, name),
        ("otel.scope.version", version) => is(Fixed::ScopeVersion, version),
        ("w3c.tracestate", state) => is(Fixed::TraceState, state),
        _ => None,
    };
    let texts = [value.clone()].into_iter().chain(respelled(value));
    let of_maps = texts.cartesian_product([AttributeMap::Attributes, AttributeMap::Resource]);
    let of_maps = of_maps.map(|(text, map)| Predicate::equals(Scalar::attribute(map, key), text));
    Predicate::any(of_field.into_iter().chain(of_maps))
}

pub(crate) async fn services(session: &Session) -> Result<Vec<String>> {
    let table = session
        .answer(distinct(Predicate::TRUE, &[Fixed::Service]))
        .await?;
    let names = BTreeSet::from_iter(texts(&table, 0).map(shown_service));
    Ok(names.into_iter().map(str::to_owned).collect())
}

/// What Jaeger's API calls a service. An empty name could not be asked for there: it means any.
pub fn shown_service(name: &str) -> &str {
    if name.is_empty() {
        UNKNOWN_SERVICE
    } else {
        name
    }
}

fn is_of_service(shown: &str) -> Predicate {
    match shown {
        UNKNOWN_SERVICE => Predicate::In(Fixed::Service.into(), vec!["".into(), shown.into()]),
        // A trace shows the whole name, which the resource has. The column has only its start.
        _ if shown.len() > SERVICE_BYTES_MAX => {
            let start = &shown[..shown.floor_char_boundary(SERVICE_BYTES_MAX)];
            let whole = Scalar::attribute(AttributeMap::Resource, "service.name");
            Predicate::all([
                Predicate::equals(Fixed::Service, start),
                Predicate::equals(whole, shown),
            ])
        }
        _ => Predicate::equals(Fixed::Service, shown),
    }
}

pub(crate) async fn operations(
    session: &Session,
    service: &str,
) -> Result<Vec<(String, SpanKind)>> {
    let table = session
        .answer(distinct(
            is_of_service(service),
            &[Fixed::Name, Fixed::Kind],
        ))
        .await?;
    let kinds = texts(&table, 1).map(|kind| SpanKind::from_name(kind).unwrap_or_default());
    Ok(texts(&table, 0).map(str::to_owned).zip(kinds).collect())
}

/// Each combination of these columns that a matching span has, in order.
fn distinct(predicate: Predicate, columns: &[Fixed]) -> ScanRequest {
    let keys = columns.iter().map(|&column| column.into()).collect();
    let output = Output::Groups {
        keys,
        measures: Vec::new(),
    };
    ScanRequest::new(Signal::Spans, TimeRange::ALL, predicate, output)
        .ordered_by((0..columns.len()).map(SortKey::ascending))
}

fn texts(table: &Table, column: usize) -> impl Iterator<Item = &str> {
    table
        .batches
        .iter()
        .flat_map(move |batch| batch.column(column).as_string_view())
        .map(Option::unwrap_or_default)
}
