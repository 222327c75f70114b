//! A slice as the OTLP requests that gateway Collectors would send: a few thousand records from
//! hundreds of pods each.

use opentelemetry_proto::tonic::collector::logs::v1::ExportLogsServiceRequest;
use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceRequest;
use opentelemetry_proto::tonic::common::v1::any_value::Value;
use opentelemetry_proto::tonic::common::v1::{AnyValue, KeyValue};
use opentelemetry_proto::tonic::logs::v1::{LogRecord, ResourceLogs, ScopeLogs};
use opentelemetry_proto::tonic::resource::v1::Resource;
use opentelemetry_proto::tonic::trace::v1::status::StatusCode;
use opentelemetry_proto::tonic::trace::v1::{ResourceSpans, ScopeSpans, Span, Status, span};
use prost::Message;

use super::attribute::{Attribute, rare_key};
use super::context::uuid;
use super::dice::Dice;
use super::message::write_stack;
use super::record::{Detail, Record, Signal};
use super::slice::Slice;

/// How long the id of a task stays in a resource.
const TASK_NS: i64 = 10_000_000_000;

/// One request, as protobuf.
pub struct Batch {
    /// See [`Record::part`].
    pub part: usize,
    pub signal: Signal,
    pub records: u64,
    pub protobuf: Vec<u8>,
}

/// The requests that carry `slice`, leaving out any that would be empty.
pub fn batches(slice: &Slice) -> Vec<Batch> {
    let mut records: Vec<&Record> = slice.records.iter().collect();
    records.sort_by_cached_key(|record| (record.part(), record.pod.host, record.time));
    records
        .chunk_by(|a, b| a.part() == b.part())
        .map(batch)
        .collect()
}

fn batch(records: &[&Record]) -> Batch {
    let (part, signal) = (records[0].part(), records[0].signal());
    let mut protobuf = Vec::with_capacity(records.len() * 256);
    // Protobuf messages join by concatenation. Encoding a pod at a time keeps the work in the
    // processor's cache.
    for of_pod in records.chunk_by(|a, b| a.pod == b.pod) {
        let resource = Some(resource(of_pod[of_pod.len() - 1]));
        match signal {
            Signal::Logs => {
                let log_records = of_pod.iter().copied().filter_map(log_record).collect();
                let scope_logs = vec![ScopeLogs {
                    log_records,
                    ..Default::default()
                }];
                let resource_logs = vec![ResourceLogs {
                    resource,
                    scope_logs,
                    ..Default::default()
                }];
                ExportLogsServiceRequest { resource_logs }.encode_raw(&mut protobuf);
            }
            Signal::Spans => {
                let spans = of_pod.iter().copied().filter_map(span).collect();
                let scope_spans = vec![ScopeSpans {
                    spans,
                    ..Default::default()
                }];
                let resource_spans = vec![ResourceSpans {
                    resource,
                    scope_spans,
                    ..Default::default()
                }];
                ExportTraceServiceRequest { resource_spans }.encode_raw(&mut protobuf);
            }
        }
    }
    Batch {
        part,
        signal,
        records: records.len() as u64,
        protobuf,
    }
}

fn resource(&Record { pod, time, .. }: &Record) -> Resource {
    let attributes = [
        ("service.name", pod.service.name().to_owned()),
        ("service.version", pod.version()),
        ("host.name", pod.host.name()),
        ("k8s.pod.name", pod.name()),
        ("cloud.availability_zone", pod.host.zone().to_owned()),
    ];
    let is_lifelike = pod.life > 0;
    let instance = is_lifelike.then(|| ("service.instance.id", uuid(pod.instance())));
    let task = (is_lifelike && pod.service.names_tasks()).then(|| {
        (
            "task.id",
            uuid(Dice::new(pod.instance(), (time / TASK_NS) as u64).bits()),
        )
    });
    let attributes = attributes.into_iter().chain(instance).chain(task);
    let attributes = attributes
        .map(|(key, text)| key_value(key, Value::StringValue(text)))
        .collect();
    Resource {
        attributes,
        ..Default::default()
    }
}

fn log_record(record: &Record) -> Option<LogRecord> {
    let Detail::Log { level, .. } = record.detail else {
        return None;
    };
    Some(LogRecord {
        time_unix_nano: record.time as u64,
        severity_number: level.severity_number(),
        severity_text: level.name().to_owned(),
        body: Some(AnyValue {
            value: Some(Value::StringValue(record.body())),
        }),
        attributes: attributes(record),
        trace_id: record
            .trace_id()
            .map_or_else(Vec::new, |id| id.to_be_bytes().into()),
        span_id: span_id(record.span_id),
        ..Default::default()
    })
}

fn span(record: &Record) -> Option<Span> {
    let Detail::Span {
        operation,
        parent_span_id,
        duration_ns,
        failed,
    } = record.detail
    else {
        return None;
    };
    let end_time_unix_nano = (record.time + duration_ns) as u64;
    Some(Span {
        trace_id: record.context.trace_id().to_be_bytes().into(),
        span_id: span_id(record.span_id),
        parent_span_id: span_id(parent_span_id),
        name: operation.name(record.pod.service),
        kind: operation.kind().into(),
        start_time_unix_nano: record.time as u64,
        end_time_unix_nano,
        attributes: attributes(record),
        events: failed
            .then(|| exception(record, end_time_unix_nano))
            .into_iter()
            .collect(),
        status: failed.then(|| Status {
            code: StatusCode::Error.into(),
            message: "the call failed".to_owned(),
        }),
        ..Default::default()
    })
}

fn exception(record: &Record, time_unix_nano: u64) -> span::Event {
    let mut stack = String::new();
    write_stack(
        &mut stack,
        &mut Dice::new(record.pod.service.0.into(), record.noise % 4),
    )
    .expect("a string takes any text");
    let attributes = vec![key_value("exception.stacktrace", Value::StringValue(stack))];
    span::Event {
        time_unix_nano,
        name: "exception".to_owned(),
        attributes,
        ..Default::default()
    }
}

fn span_id(id: u64) -> Vec<u8> {
    if id == 0 {
        Vec::new()
    } else {
        id.to_be_bytes().into()
    }
}

fn attributes(record: &Record) -> Vec<KeyValue> {
    let usual = Attribute::ALL.into_iter().filter_map(|attribute| {
        let value = attribute.of(record)?;
        let typed = match attribute {
            Attribute::StatusCode | Attribute::AmountCents => Value::IntValue(value as i64),
            Attribute::CacheHit => Value::BoolValue(value == 1),
            Attribute::RiskScore => Value::DoubleValue(value as f64 / 100.0),
            _ => Value::StringValue(attribute.text(value)),
        };
        Some(key_value(attribute.key(), typed))
    });
    usual
        .chain(
            rare_key(record).map(|key| key_value(&key, Value::StringValue("treatment".to_owned()))),
        )
        .collect()
}

fn key_value(key: &str, value: Value) -> KeyValue {
    KeyValue {
        key: key.to_owned(),
        value: Some(AnyValue { value: Some(value) }),
        ..Default::default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::kestrel::{PARTS, Stream};

    #[test]
    fn requests_carry_every_record_in_about_210_bytes() {
        let slice = Stream::live(1, 100_000, 1_800_000_000_000_000_000).slice(0);
        let batches = batches(&slice);
        assert_eq!(batches.len(), PARTS);
        for batch in &batches {
            let per_resource: Vec<usize> = match batch.signal {
                Signal::Logs => (ExportLogsServiceRequest::decode(&*batch.protobuf)
                    .unwrap()
                    .resource_logs
                    .iter())
                .map(|resource| resource.scope_logs[0].log_records.len())
                .collect(),
                Signal::Spans => (ExportTraceServiceRequest::decode(&*batch.protobuf)
                    .unwrap()
                    .resource_spans
                    .iter())
                .map(|resource| resource.scope_spans[0].spans.len())
                .collect(),
            };
            assert!(per_resource.len() > 200);
            let expected = slice
                .records
                .iter()
                .filter(|record| record.part() == batch.part)
                .count();
            assert_eq!(
                (per_resource.iter().sum::<usize>(), batch.records as usize),
                (expected, expected)
            );
        }
        let bytes = batches
            .iter()
            .map(|batch| batch.protobuf.len())
            .sum::<usize>()
            / slice.records.len();
        assert!((200..=225).contains(&bytes), "{bytes} bytes a record");
    }
}
