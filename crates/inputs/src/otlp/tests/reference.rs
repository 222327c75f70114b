//! What a request means according to prost's generated code.

use opentelemetry_proto::tonic::{
    common::v1::{AnyValue, InstrumentationScope, KeyValue, any_value},
    logs::v1::{LogRecord, LogsData},
    resource::v1::Resource,
    trace::v1::{self as otlp, TracesData},
};
use prost::{DecodeError, Message};
use stratum_model::*;

use super::Record;

pub fn decode(signal: Signal, bytes: &[u8]) -> Result<Vec<String>, DecodeError> {
    let mut records = Vec::new();
    match signal {
        Signal::Logs => {
            for group in LogsData::decode(bytes)?.resource_logs {
                for scope in group.scope_logs {
                    let origin = origin(
                        &group.resource,
                        &group.schema_url,
                        &scope.scope,
                        &scope.schema_url,
                    );
                    records.extend(
                        scope
                            .log_records
                            .iter()
                            .map(|record| Record::Log(&origin, &log(record)).show()),
                    );
                }
            }
        }
        Signal::Spans => {
            for group in TracesData::decode(bytes)?.resource_spans {
                for scope in group.scope_spans {
                    let origin = origin(
                        &group.resource,
                        &group.schema_url,
                        &scope.scope,
                        &scope.schema_url,
                    );
                    records.extend(scope.spans.iter().map(|record| match span(record) {
                        Some(span) => Record::Span(&origin, &span).show(),
                        None => Record::Rejected(Rejection::InvalidIds).show(),
                    }));
                }
            }
        }
    }
    Ok(records)
}

pub fn origin(
    resource: &Option<Resource>,
    resource_schema_url: &str,
    scope: &Option<InstrumentationScope>,
    scope_schema_url: &str,
) -> Origin<'static> {
    let (resource, scope) = (
        resource.clone().unwrap_or_default(),
        scope.clone().unwrap_or_default(),
    );
    let entity_refs = resource.entity_refs.into_iter().map(|entity| EntityRef {
        schema_url: entity.schema_url,
        kind: entity.r#type,
        id_keys: entity.id_keys,
        description_keys: entity.description_keys,
    });
    Origin {
        resource: attributes(&resource.attributes),
        resource_dropped_attributes: resource.dropped_attributes_count,
        resource_schema_url: resource_schema_url.to_owned().into(),
        entity_refs: entity_refs.collect(),
        scope_name: scope.name.into(),
        scope_version: scope.version.into(),
        scope_attributes: attributes(&scope.attributes),
        scope_dropped_attributes: scope.dropped_attributes_count,
        scope_schema_url: scope_schema_url.to_owned().into(),
    }
}

fn log(log: &LogRecord) -> Log<'_> {
    Log {
        time: log.time_unix_nano as Nanos,
        observed_time: (log.observed_time_unix_nano != 0)
            .then_some(log.observed_time_unix_nano as Nanos),
        severity_number: log.severity_number,
        severity_text: log.severity_text.as_str().into(),
        body: log.body.as_ref().map(value).unwrap_or_default(),
        attributes: attributes(&log.attributes),
        dropped_attributes: log.dropped_attributes_count,
        flags: log.flags,
        trace_id: TraceId::from_bytes(&log.trace_id),
        span_id: SpanId::from_bytes(&log.span_id),
        event_name: log.event_name.as_str().into(),
    }
}

pub fn span(span: &otlp::Span) -> Option<Span<'static>> {
    let span = span.clone();
    let status = span.status.unwrap_or_default();
    let events = span.events.into_iter().map(|event| Event {
        time: event.time_unix_nano as Nanos,
        name: event.name.into(),
        attributes: attributes(&event.attributes),
        dropped_attributes: event.dropped_attributes_count,
    });
    let links = span.links.into_iter().map(|link| Link {
        trace_id: link.trace_id.into(),
        span_id: link.span_id.into(),
        trace_state: link.trace_state.into(),
        flags: link.flags,
        attributes: attributes(&link.attributes),
        dropped_attributes: link.dropped_attributes_count,
    });
    Some(Span {
        trace_id: TraceId::from_bytes(&span.trace_id)?,
        span_id: SpanId::from_bytes(&span.span_id)?,
        parent_span_id: SpanId::from_bytes(&span.parent_span_id),
        trace_state: span.trace_state.into(),
        flags: span.flags,
        name: span.name.into(),
        kind: SpanKind::from_number(span.kind),
        start: span.start_time_unix_nano as Nanos,
        duration_ns: Span::duration_between(span.start_time_unix_nano, span.end_time_unix_nano),
        attributes: attributes(&span.attributes),
        dropped_attributes: span.dropped_attributes_count,
        events: events.collect(),
        dropped_events: span.dropped_events_count,
        links: links.collect(),
        dropped_links: span.dropped_links_count,
        status: SpanStatus::from_number(status.code),
        status_message: status.message.into(),
    })
}

fn attributes(pairs: &[KeyValue]) -> Attributes<'static> {
    pairs
        .iter()
        .map(|pair| {
            (
                pair.key.clone().into(),
                pair.value.as_ref().map(value).unwrap_or_default(),
            )
        })
        .collect()
}

fn value(any: &AnyValue) -> Value<'static> {
    use any_value::Value::*;
    match any.value.clone() {
        None | Some(StringValueStrindex(_)) => Value::Empty,
        Some(StringValue(text)) => Value::Text(text.into()),
        Some(BoolValue(flag)) => Value::Bool(flag),
        Some(IntValue(number)) => Value::Int(number),
        Some(DoubleValue(number)) => Value::Double(number),
        Some(BytesValue(bytes)) => Value::Bytes(bytes.into()),
        Some(ArrayValue(array)) => Value::Array(array.values.iter().map(value).collect()),
        Some(KvlistValue(list)) => Value::Map(attributes(&list.values)),
    }
}
