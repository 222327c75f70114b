//! Writes spans back as OTLP/JSON. As in protobuf's JSON, a field that has its default value is
//! left out.

use std::borrow::Borrow;

use serde::{Serialize, Serializer, ser::SerializeMap};
use serde_json::{Value as Json, json};
use stratum_model::{Attributes, Event, Link, Nanos, Origin, Span, StoredSpan, Value};
use stratum_query_http::lazy::{Field, Seq};

use crate::distinct::Distinct;

/// A `TracesData` message, written one span at a time.
pub fn traces_data(spans: &[impl Borrow<StoredSpan>]) -> impl Serialize {
    Field(
        "resourceSpans",
        Seq(move || group(spans.iter().map(Borrow::borrow).collect(), resource).map(ResourceSpans)),
    )
}

/// Some spans, and the JSON of the resource or scope that they share.
struct Group<'t> {
    header: Json,
    members: Vec<&'t StoredSpan>,
}

/// In order of first appearance.
fn group<'t>(
    spans: Vec<&'t StoredSpan>,
    header: fn(&Origin) -> Json,
) -> impl Iterator<Item = Group<'t>> {
    let mut groups = Vec::new();
    let mut positions = Distinct::default();
    for member in spans {
        let position = positions.position(&member.0, header);
        groups.resize_with(groups.len().max(position + 1), Vec::new);
        groups[position].push(member);
    }
    positions
        .into_values()
        .into_iter()
        .zip(groups)
        .map(|(header, members)| Group { header, members })
}

struct ResourceSpans<'t>(Group<'t>);

impl Serialize for ResourceSpans<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let scopes = Seq(|| group(self.0.members.clone(), scope).map(ScopeSpans));
        with_members(&self.0.header, "scopeSpans", scopes, serializer)
    }
}

struct ScopeSpans<'t>(Group<'t>);

impl Serialize for ScopeSpans<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        with_members(
            &self.0.header,
            "spans",
            Seq(|| self.0.members.iter().map(|member| span(&member.1))),
            serializer,
        )
    }
}

fn with_members<S: Serializer>(
    header: &Json,
    key: &str,
    members: impl Serialize,
    out: S,
) -> Result<S::Ok, S::Error> {
    let mut map = out.serialize_map(None)?;
    header
        .as_object()
        .into_iter()
        .flatten()
        .try_for_each(|(key, value)| map.serialize_entry(key, value))?;
    map.serialize_entry(key, &members)?;
    map.end()
}

fn resource(origin: &Origin) -> Json {
    let entities = origin.entity_refs.iter().map(|entity| {
        message([
            ("schemaUrl", json!(entity.schema_url)),
            ("type", json!(entity.kind)),
            ("idKeys", json!(entity.id_keys)),
            ("descriptionKeys", json!(entity.description_keys)),
        ])
    });
    let resource = message([
        ("attributes", attributes(&origin.resource)),
        (
            "droppedAttributesCount",
            json!(origin.resource_dropped_attributes),
        ),
        ("entityRefs", entities.collect()),
    ]);
    message([
        ("resource", resource),
        ("schemaUrl", json!(origin.resource_schema_url)),
    ])
}

fn scope(origin: &Origin) -> Json {
    let scope = message([
        ("name", json!(origin.scope_name)),
        ("version", json!(origin.scope_version)),
        ("attributes", attributes(&origin.scope_attributes)),
        (
            "droppedAttributesCount",
            json!(origin.scope_dropped_attributes),
        ),
    ]);
    message([
        ("scope", scope),
        ("schemaUrl", json!(origin.scope_schema_url)),
    ])
}

fn span(span: &Span) -> Json {
    message([
        ("traceId", json!(span.trace_id.to_string())),
        ("spanId", json!(span.span_id.to_string())),
        ("traceState", json!(span.trace_state)),
        (
            "parentSpanId",
            json!(span.parent_span_id.map(|id| id.to_string())),
        ),
        ("flags", json!(span.flags)),
        ("name", json!(span.name)),
        ("kind", json!(span.kind as i32)),
        ("startTimeUnixNano", time(span.start)),
        (
            "endTimeUnixNano",
            time(span.start.wrapping_add(span.duration_ns)),
        ),
        ("attributes", attributes(&span.attributes)),
        ("droppedAttributesCount", json!(span.dropped_attributes)),
        ("events", span.events.iter().map(event).collect()),
        ("droppedEventsCount", json!(span.dropped_events)),
        ("links", span.links.iter().map(link).collect()),
        ("droppedLinksCount", json!(span.dropped_links)),
        (
            "status",
            message([
                ("message", json!(span.status_message)),
                ("code", json!(span.status as i32)),
            ]),
        ),
    ])
}

fn event(event: &Event) -> Json {
    message([
        ("timeUnixNano", time(event.time)),
        ("name", json!(event.name)),
        ("attributes", attributes(&event.attributes)),
        ("droppedAttributesCount", json!(event.dropped_attributes)),
    ])
}

fn link(link: &Link) -> Json {
    message([
        ("traceId", json!(hex::encode(&link.trace_id))),
        ("spanId", json!(hex::encode(&link.span_id))),
        ("traceState", json!(link.trace_state)),
        ("attributes", attributes(&link.attributes)),
        ("droppedAttributesCount", json!(link.dropped_attributes)),
        ("flags", json!(link.flags)),
    ])
}

fn time(time: Nanos) -> Json {
    json!((time != 0).then(|| (time as u64).to_string()))
}

fn attributes(attributes: &Attributes) -> Json {
    attributes
        .iter()
        .map(|(key, any)| object([("key", json!(key)), ("value", value(any))]))
        .collect()
}

fn value(any: &Value) -> Json {
    object([match any {
        Value::Empty => return json!({}),
        Value::Text(text) => ("stringValue", json!(text)),
        Value::Bool(flag) => ("boolValue", json!(flag)),
        Value::Int(_) => ("intValue", json!(any.to_text())),
        Value::Double(number) if number.is_finite() => ("doubleValue", json!(number)),
        Value::Double(_) => ("doubleValue", json!(any.to_text())),
        Value::Bytes(_) => ("bytesValue", json!(any.to_text())),
        Value::Array(items) => (
            "arrayValue",
            message([("values", items.iter().map(value).collect())]),
        ),
        Value::Map(entries) => ("kvlistValue", message([("values", attributes(entries))])),
    }])
}

fn message<const N: usize>(fields: [(&str, Json); N]) -> Json {
    let is_default =
        |value: &Json| value.is_null() || value == "" || value == 0 || value == &json!([]);
    object(fields.into_iter().filter(|(_, value)| !is_default(value)))
}

/// Unlike `json!`, this moves the values instead of copying them at every level.
fn object<'k>(fields: impl IntoIterator<Item = (&'k str, Json)>) -> Json {
    fields.into_iter().collect()
}
