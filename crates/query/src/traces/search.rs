//! Finds the ids of the newest traces in which one span meets every condition.
//!
//! A tag may be one of a span's fields, an attribute, or an attribute of one of its events. Neither the window nor
//! summaries can answer for all of those at once, and nearly always a tag is in its *usual* place. So:
//!
//! 1. A page of the spans that have their tags in the usual places gives the traces.
//! 2. While those are read, a second page looks for the other matching spans, as far back as the first reached.
//! 3. Only if that changes the traces are they read again.
//!
//! Invariant: every matching span is in the scope of one of the two pages, or older than all the traces found.

use std::{cmp::Reverse, collections::HashSet, sync::Arc};

use arrow::{array::AsArray, datatypes::TimestampNanosecondType};
use futures::{FutureExt, TryStreamExt, future::pending};
use itertools::Itertools;
use stratum_format::bytes_as_text;
use stratum_model::{Nanos, Signal, StoredSpan, TimeRange, TraceId, Value, attribute};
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

/// A trace, with the start of its newest matching span. The first in an answer is the least.
type Match = (Reverse<Nanos>, TraceId);

/// What `read` makes of the traces that the search finds. It looks them up in the index, which is opened meanwhile.
pub(crate) async fn search_and<T, F: Future<Output = Result<T>>>(
    session: &Session,
    wanted: &TraceSearch,
    read: impl Fn(Vec<TraceId>) -> F,
) -> Result<T> {
    let ids = |matches: &[Match]| {
        let ids = matches.iter().sorted().map(|it| it.1).unique();
        Vec::from_iter(ids.take(wanted.limit))
    };
    let answer = async {
        let (usual, other) = wanted.usual_and_other();
        let mut matches = newest(session, wanted, wanted.start, usual).await?;
        let likely = ids(&matches);
        let Some(other) = other else {
            return read(likely).await;
        };
        let last = matches.last().filter(|_| matches.len() == wanted.limit);
        let since = last.map_or(TimeRange::ALL, |(Reverse(start), _)| {
            TimeRange::since(*start)
        });
        let others = newest(session, wanted, wanted.start.intersection(since), other);
        let (answer, mut others) = tokio::try_join!(read(likely.clone()), others)?;
        matches.append(&mut others);
        if ids(&matches) == likely {
            return Ok(answer);
        }
        drop(answer);
        read(ids(&matches)).await
    };
    let opening = open_trace_filters(&session.query).then(|()| pending());
    tokio::select! {
        biased;
        answer = answer => answer,
        never = opening => never,
    }
}

/// The first traces that have a span in `times` which passes the `predicate`, in order.
///
/// One trace may have any number of the newest matching spans. So each further scan lists more spans,
/// and only of the traces that have not been found yet.
async fn newest(
    session: &Session,
    search: &TraceSearch,
    times: TimeRange,
    predicate: Predicate,
) -> Result<Vec<Match>> {
    // A trace has many spans, but few that failed or were slow.
    let is_selective = !search.tags.is_empty() || search.duration_min_ns.is_some();
    let per_trace = if is_selective { 3 } else { 8 };
    let mut spans_max = search.limit.saturating_mul(per_trace).min(LISTED_SPANS_MAX);
    let mut matches = Vec::<Match>::new();
    loop {
        let columns = [Fixed::TraceId, Fixed::Time, Fixed::SpanId];
        let columns = &columns[..2 + usize::from(search.has_respelled_tag())];
        let output = Output::Rows(columns.iter().map(|&it| it.into()).collect());
        let known = Vec::from_iter(matches.iter().map(|it| it.1));
        let is_new = (!known.is_empty()).then(|| Predicate::NotTrue(in_traces(&known).into()));
        let predicate = Predicate::all([predicate.clone()].into_iter().chain(is_new));
        let request = ScanRequest::new(Signal::Spans, times, predicate, output)
            .ordered_by([SortKey::descending(1), SortKey::ascending(0)])
            .limited_to(spans_max);
        let table = session.answer(request).await?;
        let starts = table
            .batches
            .iter()
            .map(|it| it.column(1).as_primitive::<TimestampNanosecondType>());
        let spans = starts.flat_map(|it| it.values()).zip(texts(&table, 0));
        let mut listed = Vec::from_iter(
            spans.filter_map(|(&start, id)| Some((Reverse(start), TraceId::from_hex(id)?))),
        );
        let is_last = listed.len() < spans_max;
        if search.has_respelled_tag() {
            let confirmed = confirmed_spans(session, search, &listed).await?;
            let spans = listed.into_iter().zip(texts(&table, 2));
            let spans =
                spans.filter(|&((_, trace), span)| confirmed.contains(&(trace, span.into())));
            listed = spans.map(|(found, _)| found).collect();
        }
        let new = listed.into_iter().unique_by(|it| it.1);
        matches.extend(new.take(search.limit - known.len()));
        if is_last || matches.len() == search.limit {
            return Ok(matches);
        }
        // If none was confirmed, the same spans would be listed again.
        spans_max = match matches.len() > known.len() {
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
    traces: &[Match],
) -> Result<HashSet<(TraceId, String)>> {
    let traces = Vec::from_iter(traces.iter().map(|it| it.1).unique());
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
        self.with_tags(self.tags.iter().map(has_tag))
    }

    /// Two predicates, which together pass the spans that [`Self::predicate`] does. The first passes most of them.
    fn usual_and_other(&self) -> (Predicate, Option<Predicate>) {
        let (usual, other): (Vec<_>, Vec<_>) = self.tags.iter().map(places_of_tag).unzip();
        let (usual, other) = (Predicate::all(usual), other.concat());
        let other = (!other.is_empty()).then(|| {
            // The others of a single tag imply it. They rule out row groups which its usual places cannot.
            let each = self
                .tags
                .iter()
                .filter(|_| self.tags.len() > 1)
                .map(has_tag);
            self.with_tags(each.chain([
                Predicate::any(other),
                Predicate::NotTrue(usual.clone().into()),
            ]))
        });
        (self.with_tags([usual]), other)
    }

    fn with_tags(&self, tags: impl IntoIterator<Item = Predicate>) -> Predicate {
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
        Predicate::all(conditions.into_iter().flatten().chain(tags))
    }
}

fn has_tag(tag: &(String, String)) -> Predicate {
    let (usual, other) = places_of_tag(tag);
    Predicate::any([usual].into_iter().chain(other))
}

/// Whether a span has a tag in its usual place, and in each of the others.
///
/// Jaeger shows some of a span's own fields as tags, so they can be searched as tags. An attribute of
/// the same name is shown as that tag too, as OpenTracing's `error` is. As in Jaeger, the attributes of
/// events count too, and an event's name is its `event`.
fn places_of_tag((key, value): &(String, String)) -> (Predicate, Vec<Predicate>) {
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
    let of_events = of_events.chain(of_lists);
    match of_field {
        // No index leads to these, so a second page would only read them again.
        Some(field @ (Predicate::NotTrue(_) | Predicate::HasMember(..))) => (
            Predicate::any([field].into_iter().chain(of_maps).chain(of_events)),
            Vec::new(),
        ),
        Some(field) => (field, of_maps.chain(of_events).collect()),
        None => (Predicate::any(of_maps), of_events.collect()),
    }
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
