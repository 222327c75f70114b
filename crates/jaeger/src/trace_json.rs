//! A trace as Jaeger shows OTLP spans: kind, status and scope become tags, events logs, and links
//! references.

use std::{
    collections::{BTreeMap, HashMap},
    ptr,
};

use schemars::JsonSchema;
use serde::Serialize;
use serde_json::{Value as Json, json};
use stratum_model::{
    Attributes, Event, Nanos, Origin, Span, SpanId, SpanStatus, TraceId, Value, attribute,
};
use stratum_query::{Trace, service_of};
use stratum_query_http::lazy::Seq;

use super::{
    operation::kind_name,
    warnings::{Kin, warning},
};
use crate::distinct::Distinct;

/// Larger integers go as text, since Jaeger's page would round them.
const JAVASCRIPT_INTEGER_MAX: u64 = (1 << 53) - 1;

#[derive(Serialize, JsonSchema)]
pub struct JaegerTrace<Spans> {
    #[serde(rename = "traceID")]
    trace_id: String,
    spans: Spans,
    #[schemars(with = "BTreeMap<String, Process>")]
    processes: Json,
    warnings: Option<Vec<String>>,
}

#[derive(Serialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
pub struct JaegerSpan<'t> {
    #[serde(rename = "traceID")]
    trace_id: String,
    #[serde(rename = "spanID")]
    span_id: String,
    operation_name: &'t str,
    references: Vec<Reference>,
    /// Microseconds since 1970.
    start_time: i64,
    /// Microseconds.
    duration: i64,
    tags: Vec<Tag<'t>>,
    logs: Vec<JaegerLog<'t>>,
    #[serde(rename = "processID")]
    process_id: String,
    warnings: Option<Vec<String>>,
}

#[derive(Serialize, JsonSchema)]
#[serde(rename_all = "camelCase")]
struct Process<'t> {
    service_name: &'t str,
    tags: Vec<Tag<'t>>,
}

#[derive(Serialize, JsonSchema)]
struct Reference {
    #[serde(rename = "refType")]
    kind: &'static str,
    #[serde(rename = "traceID")]
    trace_id: String,
    #[serde(rename = "spanID")]
    span_id: String,
    #[serde(skip)]
    trace: TraceId,
    #[serde(skip)]
    span: SpanId,
}

#[derive(Serialize, JsonSchema)]
struct JaegerLog<'t> {
    timestamp: i64,
    fields: Vec<Tag<'t>>,
}

#[derive(Serialize, JsonSchema)]
struct Tag<'t> {
    key: &'t str,
    r#type: &'static str,
    value: Json,
}

pub fn trace(trace: &Trace, warnings: Vec<String>) -> impl Serialize {
    let mut processes = Distinct::default();
    let positions: Vec<_> = trace
        .spans
        .iter()
        .map(|(origin, _)| processes.position(origin, process))
        .collect();
    let processes = (0..).map(process_id).zip(processes.into_values()).collect();
    let of_trace = warnings.clone();
    let spans = Seq(move || {
        let mut of_first = of_trace.clone();
        // Of spans that share an id, the first keeps it.
        let by_id: HashMap<_, _> = trace
            .spans
            .iter()
            .rev()
            .map(|(_, own)| (own.span_id, own))
            .collect();
        trace
            .spans
            .iter()
            .zip(positions.clone())
            .map(move |((origin, own), position)| {
                span(origin, own, position, &by_id, std::mem::take(&mut of_first))
            })
    });
    JaegerTrace {
        trace_id: short_hex(trace.id),
        spans,
        processes,
        warnings: Some(warnings).filter(|it| !it.is_empty()),
    }
}

fn process(origin: &Origin) -> Json {
    let tags = sorted(tags(&origin.resource).filter(|tag| tag.key != "service.name"));
    json!(Process {
        service_name: &service_of(origin),
        tags
    })
}

fn process_id(position: usize) -> String {
    format!("p{}", position + 1)
}

fn span<'t>(
    origin: &'t Origin,
    span: &'t Span,
    process: usize,
    by_id: &HashMap<SpanId, &Span>,
    mut warnings: Vec<String>,
) -> JaegerSpan<'t> {
    let text = |key, text: &str| (!text.is_empty()).then(|| tag(key, &text.into()));
    let fields = [
        text("otel.scope.name", &origin.scope_name),
        text("otel.scope.version", &origin.scope_version),
        text("span.kind", &kind_name(span.kind)),
        text("otel.status_code", span.status.name()).filter(|_| span.status != SpanStatus::Unset),
        (span.status == SpanStatus::Error).then(|| tag("error", &Value::Bool(true))),
        text("otel.status_description", &span.status_message),
        text("w3c.tracestate", &span.trace_state),
    ];
    let references = references(span);
    let parent = references
        .first()
        .filter(|first| first.trace == span.trace_id)
        .map(|first| first.span);
    let kin = match parent {
        _ if !ptr::eq(by_id[&span.span_id], span) => Kin::Namesake,
        Some(parent) => by_id
            .get(&parent)
            .map_or(Kin::Orphan { parent }, |parent| Kin::Child { parent }),
        None => Kin::Root,
    };
    warnings.extend(warning(span, kin));
    JaegerSpan {
        trace_id: short_hex(span.trace_id),
        span_id: span.span_id.to_string(),
        operation_name: &span.name,
        references,
        start_time: micros(span.start),
        duration: micros(span.duration_ns),
        tags: sorted(tags(&span.attributes).chain(fields.into_iter().flatten())),
        logs: span.events.iter().map(log).collect(),
        process_id: process_id(process),
        warnings: Some(warnings).filter(|it| !it.is_empty()),
    }
}

/// A link to the parent only says what kind of reference that is. Jaeger's page draws a span under
/// its first reference.
fn references(own: &Span) -> Vec<Reference> {
    const CHILD_OF: &str = "CHILD_OF";
    let reference = |kind, trace, span: SpanId| Reference {
        kind,
        trace_id: short_hex(trace),
        span_id: span.to_string(),
        trace,
        span,
    };
    let mut references = Vec::from_iter(
        own.parent_span_id
            .map(|parent| reference(CHILD_OF, own.trace_id, parent)),
    );
    for link in &own.links {
        let Some(trace) = TraceId::from_bytes(&link.trace_id) else {
            continue;
        };
        let span = SpanId::from_bytes(&link.span_id).unwrap_or(SpanId([0; 8]));
        let is_child =
            attribute(&link.attributes, "opentracing.ref_type") == Some(&"child_of".into());
        let kind = if is_child { CHILD_OF } else { "FOLLOWS_FROM" };
        if (trace, Some(span)) == (own.trace_id, own.parent_span_id) {
            references[0].kind = kind;
        } else {
            references.push(reference(kind, trace, span));
        }
    }
    let in_this_trace = (0..references.len()).filter(|&at| references[at].trace == own.trace_id);
    if let Some(parent) = in_this_trace.min_by_key(|&at| references[at].kind != CHILD_OF) {
        references.swap(0, parent);
    }
    references
}

fn log<'t>(event: &'t Event) -> JaegerLog<'t> {
    let is_named = !event.name.is_empty() && attribute(&event.attributes, "event").is_none();
    let name = is_named.then(|| tag("event", &event.name.as_ref().into()));
    let mut fields = sorted(name.into_iter().chain(tags(&event.attributes)));
    fields.sort_by_key(|field| (field.key, field.r#type) != ("event", "string"));
    JaegerLog {
        timestamp: micros(event.time),
        fields,
    }
}

/// A key can come twice, from an attribute and from a field of the span. Jaeger then puts text
/// first.
fn sorted<'t>(tags: impl Iterator<Item = Tag<'t>>) -> Vec<Tag<'t>> {
    fn order<'a>(tag: &'a Tag) -> (&'a str, bool, Option<&'a str>) {
        (tag.key, tag.r#type != "string", tag.value.as_str())
    }
    let mut tags = Vec::from_iter(tags);
    tags.sort_by(|left, right| order(left).cmp(&order(right)));
    tags
}

fn tags<'t>(attributes: &'t Attributes) -> impl Iterator<Item = Tag<'t>> {
    attributes.iter().map(|(key, value)| tag(key, value))
}

fn tag<'t>(key: &'t str, value: &Value) -> Tag<'t> {
    let (r#type, exact) = match *value {
        Value::Bool(flag) => ("bool", Some(json!(flag))),
        Value::Int(number) => (
            "int64",
            (number.unsigned_abs() <= JAVASCRIPT_INTEGER_MAX).then(|| json!(number)),
        ),
        // Jaeger writes 2.0 as `2`, which is also the text that a search for the tag compares.
        Value::Double(number) => match value.to_text().parse::<i64>() {
            Ok(whole) if number.is_sign_negative() == (whole < 0) => {
                ("float64", Some(json!(whole)))
            }
            _ => ("float64", number.is_finite().then(|| json!(number))),
        },
        Value::Bytes(_) => ("binary", None),
        Value::Empty | Value::Text(_) | Value::Array(_) | Value::Map(_) => ("string", None),
    };
    Tag {
        key,
        r#type,
        value: exact.unwrap_or_else(|| value.to_text().into()),
    }
}

fn micros(nanos: Nanos) -> i64 {
    nanos.max(0) / 1000
}

/// An id that fits into 64 bits has 16 digits.
pub fn short_hex(id: TraceId) -> String {
    hex::encode(id.0.strip_prefix(&[0; 8]).unwrap_or(&id.0))
}
