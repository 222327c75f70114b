//! A batch as an OTLP request.

use opentelemetry_proto::tonic::collector::logs::v1::ExportLogsServiceRequest;
use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceRequest;
use opentelemetry_proto::tonic::common::v1::{AnyValue, KeyValue, any_value::Value};
use opentelemetry_proto::tonic::logs::v1::{LogRecord, ResourceLogs, ScopeLogs};
use opentelemetry_proto::tonic::resource::v1::Resource;
use opentelemetry_proto::tonic::trace::v1::{ResourceSpans, ScopeSpans, Span, Status};

use crate::check::batch::{Batch, CLASSES, Identity, Label, SECOND_NS, Signal};
use crate::client::{self, Export};

const UNSTORABLE_AGE_NS: i64 = 4000 * 86_400 * SECOND_NS;

/// Always the same bytes for the same batch.
pub fn export(batch: &Batch) -> Export {
    let sent = batch.records + batch.unstorable;
    let classes = 0..CLASSES.min(sent);
    let numbers = |class| (class..sent).step_by(CLASSES as usize);
    match batch.signal {
        Signal::Logs => {
            let resource_logs = classes.map(|class| {
                let log_records = numbers(class)
                    .map(|n| log(batch, if batch.is_loose() { 0 } else { n }))
                    .collect();
                let scope_logs = vec![ScopeLogs {
                    log_records,
                    ..Default::default()
                }];
                ResourceLogs {
                    resource: resource(batch, class),
                    scope_logs,
                    ..Default::default()
                }
            });
            encode(
                batch,
                client::Signal::Logs,
                &ExportLogsServiceRequest {
                    resource_logs: resource_logs.collect(),
                },
            )
        }
        Signal::Spans => {
            let resource_spans = classes.map(|class| {
                let spans = numbers(class).map(|n| span(batch, n)).collect();
                let scope_spans = vec![ScopeSpans {
                    spans,
                    ..Default::default()
                }];
                ResourceSpans {
                    resource: resource(batch, class),
                    scope_spans,
                    ..Default::default()
                }
            });
            let request = ExportTraceServiceRequest {
                resource_spans: resource_spans.collect(),
            };
            encode(batch, client::Signal::Traces, &request)
        }
    }
}

fn encode(
    batch: &Batch,
    signal: client::Signal,
    request: &(impl prost::Message + serde::Serialize),
) -> Export {
    if batch.json {
        Export::json(
            signal,
            serde_json::to_vec(request).expect("a request is plain data"),
        )
    } else {
        Export::protobuf(signal, request.encode_to_vec())
    }
}

fn log(batch: &Batch, n: u32) -> LogRecord {
    let severity_number = match batch.label(Label::Level, n) {
        "DEBUG" => 5,
        "INFO" => 9,
        "WARN" => 13,
        "ERROR" => 17,
        _ => 21,
    };
    let timeless = matches!(
        batch.identity,
        Identity::TimelessKeyed | Identity::TimelessUnkeyed
    );
    let record = LogRecord {
        time_unix_nano: if timeless { 0 } else { time(batch, n) },
        severity_number,
        attributes: attributes(batch, n),
        ..Default::default()
    };
    if batch.is_loose() {
        return record;
    }
    let body = Some(AnyValue {
        value: Some(Value::StringValue(batch.body(n))),
    });
    LogRecord {
        body,
        trace_id: batch.trace(n).id().into(),
        span_id: batch.span_id(n).into(),
        ..record
    }
}

fn span(batch: &Batch, n: u32) -> Span {
    let code = match batch.label(Label::Level, n) {
        "OK" => 1,
        "ERROR" => 2,
        _ => 0,
    };
    Span {
        trace_id: batch.trace(n).id().into(),
        span_id: batch.span_id(n).into(),
        name: batch.operation(n),
        start_time_unix_nano: time(batch, n),
        end_time_unix_nano: time(batch, n) + batch.duration_us(n) * 1000,
        status: Some(Status {
            code,
            ..Default::default()
        }),
        attributes: attributes(batch, n),
        ..Default::default()
    }
}

fn time(batch: &Batch, n: u32) -> u64 {
    (batch.time_ns(n)
        - if n < batch.records {
            0
        } else {
            UNSTORABLE_AGE_NS
        }) as u64
}

fn resource(batch: &Batch, n: u32) -> Option<Resource> {
    let attributes = [("service.name", Label::Service), ("host.name", Label::Host)];
    let attributes =
        attributes.map(|(key, label)| pair(key, Value::StringValue(batch.label(label, n).into())));
    Some(Resource {
        attributes: attributes.into(),
        ..Default::default()
    })
}

fn attributes(batch: &Batch, n: u32) -> Vec<KeyValue> {
    vec![
        pair("req", Value::IntValue(batch.id.into())),
        pair("n", Value::IntValue(n.into())),
        pair("mark", Value::IntValue(batch.mark(n) as i64)),
        pair(
            "route",
            Value::StringValue(batch.label(Label::Route, n).into()),
        ),
    ]
}

fn pair(key: &str, value: Value) -> KeyValue {
    KeyValue {
        key: key.into(),
        value: Some(AnyValue { value: Some(value) }),
        ..Default::default()
    }
}
