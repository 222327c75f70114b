//! Finds the ids of the newest traces in which one span meets every condition.

use std::{collections::HashSet, sync::Arc};

use futures::{FutureExt, TryStreamExt, future::pending};
use itertools::Itertools;
use stratum_format::bytes_as_text;
use stratum_model::{Signal, StoredSpan, TimeRange, TraceId, Value, attribute};
use stratum_plan::{
    AttributeMap, Comparison, Fixed, MemberTest, Members, Output, Pattern, Predicate, Scalar,
    ScanRequest, SortKey, like, members_of_value,
};
use stratum_scan::{Result, open_trace_filters};

use super::{
    fetch::in_traces,
    names::{is_of_service, texts},
};
use crate::session::Session;

/// The matching spans that one scan lists, at most.
const LISTED_SPANS_MAX: usize = 65_536;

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

/// What `read` makes of the traces that the search finds. It looks them up in the index, which is opened meanwhile.
pub(crate) async fn search_and<T, F: Future<Output = Result<T>>>(
    session: &Session,
    wanted: &TraceSearch,
    read: impl FnOnce(Vec<TraceId>) -> F,
) -> Result<T> {
    let answer = async { read(search(session, wanted).await?).await };
    let opening = open_trace_filters(&session.query).then(|()| pending());
    tokio::select! {
        biased;
        answer = answer => answer,
        never = opening => never,
    }
}

/// Newest first.
///
/// One trace may have any number of the newest matching spans. So each further scan lists more spans,
/// and only of the traces that have not been found yet.
async fn search(session: &Session, search: &TraceSearch) -> Result<Vec<TraceId>> {
    // A trace has many spans, but few that failed or were slow.
    let is_selective = !search.tags.is_empty() || search.duration_min_ns.is_some();
    let per_trace = if is_selective { 3 } else { 8 };
    let mut spans_max = search.limit.saturating_mul(per_trace).min(LISTED_SPANS_MAX);
    let mut ids = Vec::new();
    loop {
        let columns = [Fixed::TraceId, Fixed::Time, Fixed::SpanId];
        let columns = &columns[..2 + usize::from(search.has_respelled_tag())];
        let output = Output::Rows(columns.iter().map(|&it| it.into()).collect());
        let is_new = (!ids.is_empty()).then(|| Predicate::NotTrue(in_traces(&ids).into()));
        let predicate = Predicate::all([search.predicate()].into_iter().chain(is_new));
        let request = ScanRequest::new(Signal::Spans, search.start, predicate, output)
            .ordered_by([SortKey::descending(1), SortKey::ascending(0)])
            .limited_to(spans_max);
        let table = session.answer(request).await?;
        let mut listed = Vec::from_iter(texts(&table, 0).filter_map(TraceId::from_hex));
        let (is_last, known) = (listed.len() < spans_max, ids.len());
        if search.has_respelled_tag() {
            let confirmed = confirmed_spans(session, search, &listed).await?;
            let spans = listed.into_iter().zip(texts(&table, 2));
            let spans = spans.filter(|&(trace, span)| confirmed.contains(&(trace, span.into())));
            listed = spans.map(|(trace, _)| trace).collect();
        }
        ids.extend(listed.into_iter().unique().take(search.limit - known));
        if is_last || ids.len() == search.limit {
            return Ok(ids);
        }
        // If none was confirmed, the same spans would be listed again.
        spans_max = match ids.len() > known {
            true => (spans_max * 16).min(LISTED_SPANS_MAX).max(spans_max),
            false => spans_max * 16,
        };
    }
}

/// A scan compares texts, and so takes the text `1e21` for the float that is shown as `1e+21`. Only the
/// spans themselves have the types. Gives the ids of those in `traces` that do match.
async fn confirmed_spans(
    session: &Session,
    search: &TraceSearch,
    traces: &[TraceId],
) -> Result<HashSet<(TraceId, String)>> {
    let traces = Vec::from_iter(traces.iter().copied().unique());
    let predicate = Predicate::all([in_traces(&traces), search.predicate()]);
    let whole = Output::Rows(Vec::new());
    let request = ScanRequest::new(Signal::Spans, search.start, predicate, whole);
    let mut found = session.run(request, Arc::default(), |scan| scan.spans());
    let (mut confirmed, memory) = (HashSet::new(), session.query.reserve("spans"));
    while let Some(mut spans) = found.try_next().await? {
        spans.retain(|span| search.tags.iter().all(|tag| has_type_for(tag, span)));
        memory.try_grow(spans.len() * 128)?;
        confirmed.extend((spans.iter()).map(|(_, it)| (it.trace_id, it.span_id.to_string())));
    }
    Ok(confirmed)
}

/// The stored text of the bytes or the float that a tag's value spells, if that is another text. Bytes are
/// shown in base64, and JSON writes `1e+21` for `1e21`. No float is shown as `2.0`, which is therefore
/// another text than `2`.
fn respelled(value: &str) -> Option<String> {
    if let Some(Value::Bytes(bytes)) = Value::restore(value, &mut "y")
        && let Some(text) = bytes_as_text(&bytes)
    {
        return Some(text.to_owned());
    }
    let is_as_shown = value.contains("e+") || value.contains("e-") || value == "-0.0";
    let float = value.parse().ok().filter(|_| is_as_shown)?;
    Some(Value::Double(float).to_text()).filter(|stored| stored != value)
}

/// False if the span has the tag's value only as it is [`respelled`], and not as a float or as bytes.
fn has_type_for((key, wanted): &(String, String), (origin, span): &StoredSpan) -> bool {
    let Some(stored) = respelled(wanted) else {
        return true;
    };
    let of_events = span.events.iter().map(|event| &event.attributes);
    let maps = of_events.chain([&span.attributes, &origin.resource]);
    let mut values = maps.filter_map(|map| attribute(map, key));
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
/// the same name is shown as that tag too, as OpenTracing's `error` is. As in Jaeger, the attributes of
/// events count too, and an event's name is its `event`.
fn has_tag((key, value): &(String, String)) -> Predicate {
    let is = |column: Fixed, value: &str| Some(Predicate::equals(column, value));
    let in_event = |path: &str, text: String| {
        let members = Members::new(Fixed::Events.into(), path);
        Predicate::HasMember(members, MemberTest::Equals(text))
    };
    let of_field = match (key.as_str(), value.as_str()) {
        ("error", "true") => is(Fixed::Status, "ERROR"),
        ("error", "false") => {
            let failed = has_tag(&(key.clone(), "true".to_owned()));
            Some(Predicate::NotTrue(failed.into()))
        }
        ("event", name) => Some(in_event("name", name.to_owned())),
        ("span.kind", kind) => is(Fixed::Kind, &kind.to_ascii_uppercase()),
        ("otel.status_code", status) => is(Fixed::Status, status),
        ("otel.status_description", message) => is(Fixed::StatusMessage, message),
        ("otel.scope.name", name) => is(Fixed::ScopeName, name),
        ("otel.scope.version", version) => is(Fixed::ScopeVersion, version),
        ("w3c.tracestate", state) => is(Fixed::TraceState, state),
        _ => None,
    };
    let texts = [value.clone()].into_iter().chain(respelled(value));
    let of_events = (texts.clone()).map(|text| in_event(&format!("attributes.{key}"), text));
    let of_maps = texts.cartesian_product([AttributeMap::Attributes, AttributeMap::Resource]);
    let of_maps = of_maps.map(|(text, map)| Predicate::equals(Scalar::attribute(map, key), text));
    let of_lists = (value.starts_with('[') && !members_of_value(value, "").is_empty())
        .then(|| has_list_in_event(key, value));
    Predicate::any(
        of_field
            .into_iter()
            .chain(of_maps)
            .chain(of_events)
            .chain(of_lists),
    )
}

/// A list is shown as the JSON that the column has, and is no member of itself.
fn has_list_in_event(key: &str, list: &str) -> Predicate {
    let in_brackets = Value::Array(vec![key.into()]).to_text();
    let entry = format!("{}:{list}", &in_brackets[1..in_brackets.len() - 1]);
    let members = Members::new(Fixed::Events.into(), &format!("attributes.{key}"));
    let before = |end| Pattern::Like(like(["", &format!("{entry}{end}"), ""]));
    Predicate::all([
        Predicate::any([',', '}'].map(|end| Predicate::Matches(Fixed::Events.into(), before(end)))),
        Predicate::HasMember(members, MemberTest::Exists),
    ])
}
