//! Short ways to write OTLP.

use std::ops::Range;
use std::time::UNIX_EPOCH;

use opentelemetry_proto::tonic::collector::logs::v1::ExportLogsServiceRequest;
use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceRequest;
use opentelemetry_proto::tonic::common::v1::{AnyValue, KeyValue, any_value};
use opentelemetry_proto::tonic::logs::v1::{LogRecord, ResourceLogs, ScopeLogs};
use opentelemetry_proto::tonic::resource::v1::Resource;
use opentelemetry_proto::tonic::trace::v1::{ResourceSpans, ScopeSpans, Span};
use serde_json::{Value, json};
use stratum_lab::client::Export;

pub const SECOND: u64 = 1_000_000_000;
pub const HOUR: u64 = 3600 * SECOND;
pub const DAY: u64 = 24 * HOUR;

/// Never a whole microsecond, so that a log at this time always has an identity. Never near a whole
/// millisecond either, so that logs within 90 µs from this time on are always known for certain.
pub fn now() -> u64 {
    let time = UNIX_EPOCH.elapsed().unwrap().as_nanos() as u64;
    let within = time % 1_000_000;
    (time - within + 2000 + within * 9 / 10) | 1
}

/// As SQL answers show a time.
pub fn rfc3339(time: u64) -> String {
    humantime::format_rfc3339_nanos(UNIX_EPOCH + std::time::Duration::from_nanos(time)).to_string()
}

pub fn text(value: &str) -> Option<AnyValue> {
    Some(AnyValue {
        value: Some(any_value::Value::StringValue(value.to_owned())),
    })
}

pub fn attributes(pairs: &[(&str, &str)]) -> Vec<KeyValue> {
    pairs
        .iter()
        .map(|(key, value)| KeyValue {
            key: (*key).into(),
            value: text(value),
            ..KeyValue::default()
        })
        .collect()
}

pub fn log(time: u64, body: &str) -> LogRecord {
    LogRecord {
        time_unix_nano: time,
        body: text(body),
        ..LogRecord::default()
    }
}

/// A root span that lasts a millisecond.
pub fn span(trace: u128, id: u64, name: &str, start: u64) -> Span {
    Span {
        trace_id: trace.to_be_bytes().into(),
        span_id: id.to_be_bytes().into(),
        name: name.into(),
        start_time_unix_nano: start,
        end_time_unix_nano: start + 1_000_000,
        ..Span::default()
    }
}

pub fn trace_id(trace: u128) -> String {
    format!("{trace:032x}")
}

pub fn resource_logs(resource: &[(&str, &str)], log_records: Vec<LogRecord>) -> ResourceLogs {
    ResourceLogs {
        resource: Some(Resource {
            attributes: attributes(resource),
            ..Resource::default()
        }),
        scope_logs: vec![ScopeLogs {
            log_records,
            ..ScopeLogs::default()
        }],
        ..ResourceLogs::default()
    }
}

pub fn resource_spans(resource: &[(&str, &str)], spans: Vec<Span>) -> ResourceSpans {
    ResourceSpans {
        resource: Some(Resource {
            attributes: attributes(resource),
            ..Resource::default()
        }),
        scope_spans: vec![ScopeSpans {
            spans,
            ..ScopeSpans::default()
        }],
        ..ResourceSpans::default()
    }
}

pub fn logs_of(service: &str, logs: impl IntoIterator<Item = LogRecord>) -> Export {
    let resource_logs = vec![resource_logs(
        &[("service.name", service)],
        logs.into_iter().collect(),
    )];
    Export::logs(&ExportLogsServiceRequest { resource_logs })
}

pub fn spans_of(service: &str, spans: impl IntoIterator<Item = Span>) -> Export {
    let resource_spans = vec![resource_spans(
        &[("service.name", service)],
        spans.into_iter().collect(),
    )];
    Export::traces(&ExportTraceServiceRequest { resource_spans })
}

/// Logs whose bodies are `numbers`, so that [`CENSUS`] can tell a loss from a double.
pub fn numbered(time: u64, numbers: Range<u64>) -> Export {
    logs_of(
        &format!("service-{}", numbers.start % 7),
        numbers.map(|number| log(time + number, &number.to_string())),
    )
}

/// Reads every row, so no summary can answer in their place.
pub const CENSUS: &str =
    "SELECT count(body), count(DISTINCT body), sum(CAST(body AS BIGINT)) FROM logs";

/// The answer to [`CENSUS`] when each number below `count` is stored once.
pub fn census_of(count: u64) -> Value {
    json!([[count, count, (0..count).reduce(|sum, it| sum + it)]])
}
