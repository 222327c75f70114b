//! Lines as the logs of OTLP requests.

use std::{collections::BTreeMap, mem};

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
    identity::Uids,
    json_line::{self, Fields},
    source::without_break,
    text_line::{Calendar, find_level},
};

/// A line of JSON whose fields would make a larger record is stored as text. The server's limit is
/// 1 MiB.
const RECORD_BYTES_MAX: usize = 1000 << 10;

/// The service and the host, if a line names them.
type Origin = (Option<String>, Option<String>);

pub struct Encoder {
    service: String,
    host: Option<String>,
    calendar: Calendar,
    times: Times,
    /// `None` for a pipe.
    uids: Option<Uids>,
    /// The last piece did not end its line.
    is_within_line: bool,
    logs: BTreeMap<Origin, Vec<LogRecord>>,
    records: u64,
    bytes: usize,
}

/// The last time that a line stated, and how many lines have had it since.
#[derive(Default)]
struct Times(Option<(Nanos, Nanos)>);

impl Times {
    /// A line without a time, such as a stack frame, has that of the line before. Lines of one time
    /// go a nanosecond apart, to keep their order. Before any time is stated the server must
    /// choose: this clock would differ next run.
    fn next(&mut self, stated: Option<Nanos>) -> Option<Nanos> {
        self.0 = match self.0 {
            Some((last, repeats)) if stated.is_none_or(|stated| stated == last) => {
                Some((last, repeats + 1))
            }
            _ => stated.map(|stated| (stated, 0)),
        };
        let (time, repeats) = self.0?;
        Some(time.saturating_add(repeats))
    }
}

impl Encoder {
    pub fn new(
        service: String,
        host: Option<String>,
        calendar: Calendar,
        uids: Option<Uids>,
    ) -> Self {
        Self {
            service,
            host,
            calendar,
            times: Times::default(),
            uids,
            is_within_line: false,
            logs: BTreeMap::new(),
            records: 0,
            bytes: 0,
        }
    }

    /// In the open request.
    pub fn records(&self) -> u64 {
        self.records
    }

    /// Of the open request, at most.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Adds a line, or a piece of a long one, to the open request. A blank line makes no record.
    pub fn push(&mut self, piece: &[u8]) {
        let uid = self.uids.as_mut().map(|uids| uids.next(piece));
        // The hole that `copytruncate` or a crash leaves is no part of a line.
        let piece = &piece[piece.iter().take_while(|it| **it == 0).count()..];
        if piece.is_empty() {
            return;
        }
        let goes_on = mem::replace(&mut self.is_within_line, !piece.ends_with(b"\n"));
        let line = without_break(piece);
        if line.is_empty() || (line.trim_ascii().is_empty() && !goes_on) {
            return;
        }
        let (line, calendar) = (String::from_utf8_lossy(line), self.calendar);
        let as_text = || Fields {
            time: calendar.find_time(&line),
            level: find_level(&line),
            ..Fields::default()
        };
        let mut fields = match goes_on {
            true => Fields::default(),
            false => json_line::read(&line, calendar).unwrap_or_else(as_text),
        };
        let time = self.times.next(fields.time);
        let mut origin = (fields.service.take(), fields.host.take());
        let mut log = record(&line, fields);
        if bytes_of(&origin, &log) > RECORD_BYTES_MAX {
            (origin, log) = (Origin::default(), record(&line, as_text()));
        }
        log.time_unix_nano = time.unwrap_or(0) as u64;
        if let Some(uid) = uid {
            uid.attach(&mut log, origin.0.as_ref().unwrap_or(&self.service));
        }
        self.records += 1;
        self.bytes += bytes_of(&origin, &log);
        self.logs.entry(origin).or_default().push(log);
    }

    /// Closes the open request.
    pub fn take_request(&mut self) -> Vec<u8> {
        let by_origin = mem::take(&mut self.logs);
        (self.records, self.bytes) = (0, 0);
        let resource_logs = by_origin.into_iter().map(|((service, host), logs)| {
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
                    log_records: logs,
                    ..ScopeLogs::default()
                }],
                ..ResourceLogs::default()
            }
        });
        ExportLogsServiceRequest {
            resource_logs: resource_logs.collect(),
        }
        .encode_to_vec()
    }
}

/// Without its time.
fn record(line: &str, fields: Fields) -> LogRecord {
    // A container's runtime leaves the line break in the message.
    let message = fields.message.as_deref();
    let body = message.map_or(line, |it| it.trim_end_matches(['\r', '\n']));
    LogRecord {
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

fn bytes_of((service, host): &Origin, log: &LogRecord) -> usize {
    let names = service.iter().chain(host).map(String::len);
    log.encoded_len() + names.sum::<usize>()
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
