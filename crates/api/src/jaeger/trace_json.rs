//! A trace as Jaeger shows OTLP spans: kind, status and scope become tags, events logs, and links references.

use serde::Serialize;
use serde_json::{Value as Json, json};
use stratum_model::{
    Attributes, Event, Nanos, Origin, Span, SpanId, SpanKind, SpanStatus, TraceId, UNKNOWN_SERVICE, Value, attribute,
};
use stratum_query::Trace;

use crate::{distinct::Distinct, lazy::Seq};

/// Larger integers go as text, since Jaeger's page would round them.
const JAVASCRIPT_INTEGER_MAX: u64 = (1 << 53) - 1;

#[derive(Serialize)]
struct JaegerTrace<Spans> {
    #[serde(rename = "traceID")]
    trace_id: String,
    spans: Spans,
    processes: Json,
    warnings: (),
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct JaegerSpan<'t> {
    #[serde(rename = "traceID")]
    trace_id: String,
    #[serde(rename = "spanID")]
    span_id: String,
    operation_name: &'t str,
    references: Vec<Reference>,
    start_time: i64,
    duration: i64,
    tags: Vec<Tag<'t>>,
    logs: Vec<JaegerLog<'t>>,
    #[serde(rename = "processID")]
    process_id: String,
    warnings: (),
}

#[derive(Serialize)]
struct Reference {
    #[serde(rename = "refType")]
    kind: &'static str,
    #[serde(rename = "traceID")]
    trace_id: String,
    #[serde(rename = "spanID")]
    span_id: String,
}

#[derive(Serialize)]
struct JaegerLog<'t> {
    timestamp: i64,
    fields: Vec<Tag<'t>>,
}

#[derive(Serialize)]
struct Tag<'t> {
    key: &'t str,
    r#type: &'static str,
    value: Json,
}

pub fn trace(trace: &Trace) -> impl Serialize {
    let mut processes = Distinct::default();
    let positions: Vec<_> = trace.spans.iter().map(|(origin, _)| processes.position(origin, process)).collect();
    let processes = (0..).map(process_id).zip(processes.into_values()).collect();
    let spans = Seq(move || {
        trace.spans.iter().zip(positions.clone()).map(|((origin, own), position)| span(origin, own, position))
    });
    JaegerTrace { trace_id: short_hex(trace.id), spans, processes, warnings: () }
}

pub fn kind_name(kind: SpanKind) -> Option<String> {
    (kind != SpanKind::Unspecified).then(|| kind.name().to_ascii_lowercase())
}

fn process(origin: &Origin) -> Json {
    let service = attribute(&origin.resource, "service.name").map(Value::to_text).filter(|name| !name.is_empty());
    let tags: Vec<_> = tags(&origin.resource).filter(|tag| tag.key != "service.name").collect();
    json!({ "serviceName": service.as_deref().unwrap_or(UNKNOWN_SERVICE), "tags": tags })
}

fn process_id(position: usize) -> String {
    format!("p{}", position + 1)
}

fn span<'t>(origin: &'t Origin, span: &'t Span, process: usize) -> JaegerSpan<'t> {
    let text = |key, text: &str| (!text.is_empty()).then(|| tag(key, &text.into()));
    let scope = [text("otel.scope.name", &origin.scope_name), text("otel.scope.version", &origin.scope_version)];
    let outcome = [
        text("span.kind", &kind_name(span.kind).unwrap_or_default()),
        text("otel.status_code", span.status.name()).filter(|_| span.status != SpanStatus::Unset),
        (span.status == SpanStatus::Error).then(|| tag("error", &Value::Bool(true))),
        text("otel.status_description", &span.status_message),
        text("w3c.tracestate", &span.trace_state),
    ];
    JaegerSpan {
        trace_id: short_hex(span.trace_id),
        span_id: span.span_id.to_string(),
        operation_name: &span.name,
        references: references(span),
        start_time: micros(span.start),
        duration: micros(span.duration_ns),
        tags: scope.into_iter().flatten().chain(tags(&span.attributes)).chain(outcome.into_iter().flatten()).collect(),
        logs: span.events.iter().map(log).collect(),
        process_id: process_id(process),
        warnings: (),
    }
}

/// The parent comes first. A link to the parent only says what kind of reference that is.
fn references(span: &Span) -> Vec<Reference> {
    let reference = |kind, (trace_id, span_id): (TraceId, SpanId)| Reference {
        kind,
        trace_id: short_hex(trace_id),
        span_id: span_id.to_string(),
    };
    let parent = span.parent_span_id.map(|parent| (span.trace_id, parent));
    let mut references = Vec::from_iter(parent.map(|parent| reference("CHILD_OF", parent)));
    for link in &span.links {
        let Some(target) = TraceId::from_bytes(&link.trace_id).zip(SpanId::from_bytes(&link.span_id)) else { continue };
        let is_child = attribute(&link.attributes, "opentracing.ref_type") == Some(&"child_of".into());
        let kind = if is_child { "CHILD_OF" } else { "FOLLOWS_FROM" };
        if Some(target) == parent { references[0].kind = kind } else { references.push(reference(kind, target)) }
    }
    references
}

fn log<'t>(event: &'t Event) -> JaegerLog<'t> {
    let is_named = !event.name.is_empty() && attribute(&event.attributes, "event").is_none();
    let name = is_named.then(|| tag("event", &event.name.as_ref().into()));
    JaegerLog { timestamp: micros(event.time), fields: name.into_iter().chain(tags(&event.attributes)).collect() }
}

fn tags<'t>(attributes: &'t Attributes) -> impl Iterator<Item = Tag<'t>> {
    attributes.iter().map(|(key, value)| tag(key, value))
}

fn tag<'t>(key: &'t str, value: &Value) -> Tag<'t> {
    let (r#type, exact) = match *value {
        Value::Bool(flag) => ("bool", Some(json!(flag))),
        Value::Int(number) => ("int64", (number.unsigned_abs() <= JAVASCRIPT_INTEGER_MAX).then(|| json!(number))),
        Value::Double(number) => ("float64", number.is_finite().then(|| json!(number))),
        Value::Bytes(_) => ("binary", None),
        Value::Empty | Value::Text(_) | Value::Array(_) | Value::Map(_) => ("string", None),
    };
    Tag { key, r#type, value: exact.unwrap_or_else(|| value.to_text().into()) }
}

fn micros(nanos: Nanos) -> i64 {
    nanos.max(0) / 1000
}

/// An id that fits into 64 bits has 16 digits.
fn short_hex(id: TraceId) -> String {
    hex::encode(id.0.strip_prefix(&[0; 8]).unwrap_or(&id.0))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use stratum_model::Link;

    use super::*;

    #[test]
    fn a_span_with_everything() {
        let id = TraceId(7u128.to_be_bytes());
        let origin = |scope: &'static str| {
            let resource = vec![("host.name".into(), "a".into()), ("service.name".into(), "cart".into())];
            Arc::new(Origin { resource, scope_name: scope.into(), ..Origin::default() })
        };
        let full = Span {
            parent_span_id: Some(SpanId([1; 8])),
            name: "GET".into(),
            kind: SpanKind::Server,
            start: 5999,
            duration_ns: 2000,
            attributes: vec![("big".into(), Value::Int(1 << 53)), ("list".into(), Value::Array(vec![Value::Int(1)]))],
            events: vec![Event { time: 6000, name: "retry".into(), ..Event::default() }],
            links: vec![Link { trace_id: vec![9; 16].into(), span_id: vec![3; 8].into(), ..Link::default() }],
            status: SpanStatus::Error,
            status_message: "no".into(),
            ..Span::new(id, SpanId([2; 8]))
        };
        let spans = vec![(origin("http"), full), (origin(""), Span::new(id, SpanId([1; 8])))];
        let text = |key, value| json!({ "key": key, "type": "string", "value": value });
        let expected = json!({
            "traceID": "0000000000000007",
            "spans": [{
                "traceID": "0000000000000007", "spanID": "0202020202020202", "operationName": "GET",
                "references": [
                    { "refType": "CHILD_OF", "traceID": "0000000000000007", "spanID": "0101010101010101" },
                    { "refType": "FOLLOWS_FROM", "traceID": "09".repeat(16), "spanID": "0303030303030303" },
                ],
                "startTime": 5, "duration": 2,
                "tags": [
                    text("otel.scope.name", "http"),
                    { "key": "big", "type": "int64", "value": "9007199254740992" },
                    text("list", "[1]"),
                    text("span.kind", "server"),
                    text("otel.status_code", "ERROR"),
                    { "key": "error", "type": "bool", "value": true },
                    text("otel.status_description", "no"),
                ],
                "logs": [{ "timestamp": 6, "fields": [text("event", "retry")] }],
                "processID": "p1", "warnings": null,
            }, {
                "traceID": "0000000000000007", "spanID": "0101010101010101", "operationName": "", "references": [],
                "startTime": 0, "duration": 0, "tags": [], "logs": [], "processID": "p1", "warnings": null,
            }],
            "processes": { "p1": { "serviceName": "cart", "tags": [text("host.name", "a")] } },
            "warnings": null,
        });
        assert_eq!(json!(trace(&Trace { id, spans })), expected);
    }
}
