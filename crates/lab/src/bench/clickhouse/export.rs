//! The work of the Collector's ClickHouse exporter: an OTLP request becomes rows. It is done on the
//! benchmark's cores, so ClickHouse's CPU does not include it. Columns that the generator never
//! fills are left to their defaults.

use opentelemetry_proto::tonic::collector::logs::v1::ExportLogsServiceRequest;
use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceRequest;
use opentelemetry_proto::tonic::common::v1::any_value::Value;
use opentelemetry_proto::tonic::common::v1::{AnyValue, KeyValue};
use prost::Message;

use super::native::Block;
use super::native::Cell::{Array, Byte, Map, Name, Number, Text, Time};
use crate::client::{Export, Signal};

const SPAN_KINDS: [&str; 6] = [
    "Unspecified",
    "Internal",
    "Server",
    "Client",
    "Producer",
    "Consumer",
];
const STATUS_CODES: [&str; 3] = ["Unset", "Ok", "Error"];

/// The request keeps its route and content type, so that its empty reply reads as OTLP's "all
/// stored".
pub fn transcode(export: Export) -> Export {
    let block = match export.signal {
        Signal::Logs => Message::decode(export.body).map(logs),
        Signal::Traces => Message::decode(export.body).map(spans),
    };
    Export {
        body: block
            .expect("the generator's protobuf is valid")
            .encode()
            .into(),
        ..export
    }
}

fn logs(request: ExportLogsServiceRequest) -> Block {
    let mut block = Block::default();
    for of_resource in &request.resource_logs {
        let resource = pairs(
            of_resource
                .resource
                .as_ref()
                .map_or(&[], |resource| &resource.attributes),
        );
        for line in of_resource
            .scope_logs
            .iter()
            .flat_map(|scope| &scope.log_records)
        {
            block.push([
                ("Timestamp", Time(line.time_unix_nano)),
                ("ServiceName", Name(service(&resource))),
                ("SeverityText", Name(&line.severity_text)),
                ("SeverityNumber", Byte(line.severity_number as u8)),
                ("Body", Text(&text(line.body.as_ref()))),
                ("TraceId", Text(&hex::encode(&line.trace_id))),
                ("SpanId", Text(&hex::encode(&line.span_id))),
                ("LogAttributes", Map(&pairs(&line.attributes))),
                ("ResourceAttributes", Map(&resource)),
            ]);
        }
    }
    block
}

fn spans(request: ExportTraceServiceRequest) -> Block {
    let mut block = Block::default();
    for of_resource in &request.resource_spans {
        let resource = pairs(
            of_resource
                .resource
                .as_ref()
                .map_or(&[], |resource| &resource.attributes),
        );
        for span in of_resource
            .scope_spans
            .iter()
            .flat_map(|scope| &scope.spans)
        {
            let (status, events) = (span.status.clone().unwrap_or_default(), span.events.iter());
            let event_attributes: Vec<_> = events
                .clone()
                .map(|event| pairs(&event.attributes))
                .collect();
            block.push([
                ("Timestamp", Time(span.start_time_unix_nano)),
                ("ServiceName", Name(service(&resource))),
                ("SpanName", Name(&span.name)),
                ("SpanKind", Name(SPAN_KINDS[span.kind as usize])),
                (
                    "Duration",
                    Number(span.end_time_unix_nano - span.start_time_unix_nano),
                ),
                ("StatusCode", Name(STATUS_CODES[status.code as usize])),
                ("StatusMessage", Text(&status.message)),
                ("TraceId", Text(&hex::encode(&span.trace_id))),
                ("SpanId", Text(&hex::encode(&span.span_id))),
                ("ParentSpanId", Text(&hex::encode(&span.parent_span_id))),
                ("SpanAttributes", Map(&pairs(&span.attributes))),
                ("ResourceAttributes", Map(&resource)),
                (
                    "Events.Timestamp",
                    Array(
                        &Time(0),
                        events
                            .clone()
                            .map(|event| Time(event.time_unix_nano))
                            .collect(),
                    ),
                ),
                (
                    "Events.Name",
                    Array(&Name(""), events.map(|event| Name(&event.name)).collect()),
                ),
                (
                    "Events.Attributes",
                    Array(
                        &Map(&[]),
                        event_attributes.iter().map(|pairs| Map(pairs)).collect(),
                    ),
                ),
            ]);
        }
    }
    block
}

fn service<'a>(resource: &'a [(&str, String)]) -> &'a str {
    resource
        .iter()
        .find(|(key, _)| *key == "service.name")
        .map_or("", |(_, name)| name)
}

fn pairs(attributes: &[KeyValue]) -> Vec<(&str, String)> {
    attributes
        .iter()
        .map(|attribute| (&*attribute.key, text(attribute.value.as_ref())))
        .collect()
}

fn text(value: Option<&AnyValue>) -> String {
    match value.and_then(|value| value.value.as_ref()) {
        Some(Value::StringValue(text)) => text.clone(),
        Some(Value::IntValue(number)) => number.to_string(),
        Some(Value::DoubleValue(number)) => number.to_string(),
        Some(Value::BoolValue(truth)) => truth.to_string(),
        _ => unreachable!("the generator makes no other kind of value"),
    }
}
