//! A batch of lines as an OTLP request.

use std::collections::BTreeMap;

use opentelemetry_proto::tonic::{
    collector::logs::v1::ExportLogsServiceRequest,
    common::v1::{AnyValue, KeyValue, any_value},
    logs::v1::{LogRecord, ResourceLogs, ScopeLogs},
    resource::v1::Resource,
};
use prost::Message;
use serde_json::Value;
use stratum_model::Nanos;

use super::{
    json_line::{self, Fields},
    text_line::{Calendar, find_level},
};

pub struct Encoder {
    service: String,
    host: Option<String>,
    calendar: Calendar,
    /// The last time that a line stated, and how many lines have had it since.
    last_time: Option<(Nanos, Nanos)>,
}

impl Encoder {
    pub fn new(service: String, host: Option<String>, calendar: Calendar) -> Self {
        Self {
            service,
            host,
            calendar,
            last_time: None,
        }
    }

    /// Also returns the number of records. A blank line makes none.
    pub fn encode(&mut self, lines: &[Vec<u8>]) -> (Vec<u8>, u64) {
        let (mut by_origin, mut count) = (BTreeMap::<_, Vec<_>>::new(), 0);
        for line in lines
            .iter()
            .map(|line| line.trim_ascii_end())
            .filter(|line| !line.is_empty())
        {
            let line = String::from_utf8_lossy(line);
            let mut fields = json_line::read(&line, self.calendar).unwrap_or_else(|| Fields {
                time: self.calendar.find_time(&line),
                level: find_level(&line),
                ..Fields::default()
            });
            let origin = (fields.service.take(), fields.host.take());
            by_origin
                .entry(origin)
                .or_default()
                .push(self.record(&line, fields));
            count += 1;
        }
        let resource_logs = by_origin.into_iter().map(|((service, host), log_records)| {
            let service = (
                "service.name",
                service.unwrap_or_else(|| self.service.clone()),
            );
            let host = host
                .or_else(|| self.host.clone())
                .map(|host| ("host.name", host));
            let attributes = [service]
                .into_iter()
                .chain(host)
                .map(|(key, name)| attribute(key.into(), name.into()));
            ResourceLogs {
                resource: Some(Resource {
                    attributes: attributes.collect(),
                    ..Resource::default()
                }),
                scope_logs: vec![ScopeLogs {
                    log_records,
                    ..ScopeLogs::default()
                }],
                ..ResourceLogs::default()
            }
        });
        (
            ExportLogsServiceRequest {
                resource_logs: resource_logs.collect(),
            }
            .encode_to_vec(),
            count,
        )
    }

    fn record(&mut self, line: &str, fields: Fields) -> LogRecord {
        let body = fields.message.as_deref().map_or(line, str::trim_end);
        LogRecord {
            time_unix_nano: self.time(fields.time).unwrap_or(0) as u64,
            severity_text: fields
                .level
                .map(|level| level.name().to_owned())
                .unwrap_or_default(),
            body: Some(any_value(body.into())),
            attributes: fields
                .attributes
                .into_iter()
                .map(|(key, value)| attribute(key, value))
                .collect(),
            trace_id: fields.trace_id.map(|id| id.0.to_vec()).unwrap_or_default(),
            span_id: fields.span_id.map(|id| id.0.to_vec()).unwrap_or_default(),
            ..LogRecord::default()
        }
    }

    /// A line without a time, such as a stack frame, has that of the line before. Lines of one time
    /// go a nanosecond apart, to keep their order. Before any time is stated the server must
    /// choose: this clock would differ next run.
    fn time(&mut self, stated: Option<Nanos>) -> Option<Nanos> {
        self.last_time = match self.last_time {
            Some((last, repeats)) if stated.is_none_or(|stated| stated == last) => {
                Some((last, repeats + 1))
            }
            _ => stated.map(|stated| (stated, 0)),
        };
        self.last_time
            .map(|(time, repeats)| time.saturating_add(repeats))
    }
}

fn attribute(key: String, value: Value) -> KeyValue {
    KeyValue {
        key,
        value: Some(any_value(value)),
        ..KeyValue::default()
    }
}

fn any_value(value: Value) -> AnyValue {
    let value = match value {
        Value::String(text) => any_value::Value::StringValue(text),
        Value::Bool(truth) => any_value::Value::BoolValue(truth),
        _ if let Some(integer) = value.as_i64() => any_value::Value::IntValue(integer),
        _ if let Some(float) = value.as_f64().filter(|_| value.is_f64()) => {
            any_value::Value::DoubleValue(float)
        }
        other => any_value::Value::StringValue(other.to_string()),
    };
    AnyValue { value: Some(value) }
}
