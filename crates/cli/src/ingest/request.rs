//! Lines as the logs of OTLP requests.

use std::{collections::BTreeMap, mem, sync::Once, time::Duration};

use chrono::{DateTime, Utc};
use opentelemetry_proto::tonic::{
    collector::logs::v1::ExportLogsServiceRequest,
    common::v1::{AnyValue, KeyValue, any_value},
    logs::v1::{LogRecord, ResourceLogs, ScopeLogs},
    resource::v1::Resource,
};
use prost::Message;
use serde_json::Value;
use stratum_logparse::{
    Calendar, header,
    json::{Content, Objects},
    layout::{Layouts, Offer, Sequel},
    order::Order,
};
use stratum_model::Nanos;

use super::{
    identity::{Uid, Uids},
    noise,
    source::without_break,
};

/// A line of JSON whose fields would make a larger record is stored as text. The server's limit is
/// 1 MiB.
const RECORD_BYTES_MAX: usize = 1000 << 10;
/// So many lines are seen before the first of them is given its time and its level.
const AHEAD_LINES: usize = 512;
const AHEAD_BYTES: usize = 1 << 20;

/// The service and the host, if a line names them.
type Origin = (Option<String>, Option<String>);

pub struct Encoder {
    service: String,
    host: Option<String>,
    calendar: Calendar,
    objects: Objects,
    layouts: Layouts,
    /// The clock by which the node judges the age of a log, as near as this machine has it.
    pub now: fn() -> DateTime<Utc>,
    order: Order,
    /// `None` for a pipe.
    uids: Option<Uids>,
    /// The last piece did not end its line.
    is_within_line: bool,
    ahead: Ahead,
    /// The node gives these their times, in the order of the request. So only neighbours share a group.
    untimed_logs: Vec<(Origin, Vec<LogRecord>)>,
    logs: BTreeMap<Origin, Vec<LogRecord>>,
    records: u64,
    bytes: usize,
}

/// The lines that wait for their times and levels.
#[derive(Default)]
struct Ahead {
    offers: Vec<Offer>,
    lines: Vec<Line>,
    bytes: usize,
}

struct Line {
    origin: Origin,
    log: LogRecord,
    /// An attribute that is not needed if the log gets this time.
    exact_time: Option<(usize, Nanos)>,
    uid: Option<Uid>,
}

impl Encoder {
    /// The node accepts logs up to `age_max` old.
    pub fn new(
        service: String,
        host: Option<String>,
        calendar: Calendar,
        age_max: Duration,
        uids: Option<Uids>,
    ) -> Self {
        Self {
            service,
            host,
            calendar,
            objects: Objects::default(),
            layouts: Layouts::new(age_max, calendar.written),
            now: Utc::now,
            order: Order::default(),
            uids,
            is_within_line: false,
            ahead: Ahead::default(),
            untimed_logs: Vec::new(),
            logs: BTreeMap::new(),
            records: 0,
            bytes: 0,
        }
    }

    /// In the open request.
    pub fn records(&self) -> u64 {
        self.records
    }

    /// Of the open request, roughly.
    pub fn bytes(&self) -> usize {
        self.bytes + self.ahead.bytes
    }

    /// How many lines of the closed requests seem to state a time that they were not given.
    pub fn unread_times(&self) -> u64 {
        self.layouts.unread_times
    }

    #[cfg(test)]
    pub fn push(&mut self, piece: &[u8]) {
        self.push_from(piece, 0);
    }

    /// Adds a line, or a piece of a long one, to the open request. A blank line makes no record.
    /// The bytes before `start` are left out, though its uid and all later ones cover them.
    pub fn push_from(&mut self, piece: &[u8], start: usize) {
        let uid = self.uids.as_mut().map(|uids| uids.next(piece));
        let piece = &piece[start..];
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
        let escaped = noise::escaped(line).filter(|it| it.len() < RECORD_BYTES_MAX);
        let text = escaped.map_or_else(|| String::from_utf8_lossy(line), Into::into);
        let calendar = self.calendar;
        // Neither a byte order mark nor a return to the margin is part of a header.
        let start = text.trim_start_matches(['\u{feff}', '\r']);
        let object = (!goes_on).then(|| self.objects.read(start, calendar));
        let (offer, content) = object.flatten().unwrap_or_else(|| {
            let offer = match goes_on {
                true => Offer {
                    is_indented: true,
                    ..Offer::default()
                },
                false => header::read(start, calendar),
            };
            (offer, Content::default())
        });
        if let Some(name) = offer.ambiguous_zone
            && calendar.zone.local_minus_utc() == 0
        {
            static WARNING: Once = Once::new();
            WARNING.call_once(|| {
                say!("{name} names several zones, so such times are taken for UTC. Give --zone")
            });
        }
        let mut line = Line::of(&text, content);
        if line.bytes() > RECORD_BYTES_MAX {
            line = Line::of(&text, Content::default());
        }
        self.records += 1;
        self.ahead.bytes += line.bytes();
        self.ahead.offers.push(offer);
        self.ahead.lines.push(Line { uid, ..line });
        if self.ahead.bytes >= AHEAD_BYTES {
            // Long lines may fill the room before a listing has ended.
            self.settle(Sequel::Lines);
            if self.ahead.bytes >= AHEAD_BYTES {
                self.settle(Sequel::End);
            }
        } else if self.ahead.lines.len() >= self.layouts.waiting_lines + AHEAD_LINES {
            self.settle(Sequel::Lines);
        }
    }

    fn settle(&mut self, sequel: Sequel) {
        let Ahead {
            mut offers,
            mut lines,
            ..
        } = mem::take(&mut self.ahead);
        let readings = self.layouts.settle(&offers, sequel, (self.now)());
        self.ahead.offers = offers.split_off(readings.len());
        self.ahead.lines = lines.split_off(readings.len());
        self.ahead.bytes = self.ahead.lines.iter().map(Line::bytes).sum();
        for (mut line, reading) in lines.into_iter().zip(readings) {
            let (log, time) = (&mut line.log, reading.time.map(|it| self.order.next(it)));
            log.time_unix_nano = time.unwrap_or(0) as u64;
            if let Some((place, _)) = line.exact_time.filter(|it| Some(it.1) == time) {
                log.attributes.remove(place);
            }
            if let Some(level) = reading.level.filter(|_| log.severity_text.is_empty()) {
                log.severity_text = level.name().to_owned();
            }
            if let Some(uid) = line.uid.take() {
                uid.attach(log, line.origin.0.as_ref().unwrap_or(&self.service));
            }
            self.bytes += line.bytes();
            match self.untimed_logs.last_mut() {
                _ if time.is_some() => self.logs.entry(line.origin).or_default().push(line.log),
                Some((origin, logs)) if *origin == line.origin => logs.push(line.log),
                _ => self.untimed_logs.push((line.origin, vec![line.log])),
            }
        }
    }

    /// Closes the open request, and counts its records. If lines follow, some may wait for the next.
    pub fn take_request(&mut self, sequel: Sequel) -> (Vec<u8>, u64) {
        self.settle(sequel);
        let by_origin =
            (mem::take(&mut self.untimed_logs).into_iter()).chain(mem::take(&mut self.logs));
        let waiting = self.ahead.lines.len() as u64;
        let records = self.records - waiting;
        (self.records, self.bytes) = (waiting, 0);
        let resource_logs = by_origin.map(|((service, host), logs)| {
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
        let request = ExportLogsServiceRequest {
            resource_logs: resource_logs.collect(),
        };
        (request.encode_to_vec(), records)
    }
}

impl Line {
    fn of(text: &str, content: Content) -> Self {
        // A container's runtime leaves the line break in the message.
        let message = content.message.as_deref();
        let body = message.map_or(text, |it| it.trim_end_matches(['\r', '\n']));
        let attributes = content.attributes.into_iter();
        let log = LogRecord {
            severity_text: content.level_text.unwrap_or_default(),
            body: Some(any_value(body.into())),
            attributes: attributes
                .map(|(key, value)| attribute(key, value))
                .collect(),
            trace_id: content.trace_id.map(|id| id.0.to_vec()).unwrap_or_default(),
            span_id: content.span_id.map(|id| id.0.to_vec()).unwrap_or_default(),
            ..LogRecord::default()
        };
        Self {
            origin: (content.service, content.host),
            log,
            exact_time: content.exact_time,
            uid: None,
        }
    }

    fn bytes(&self) -> usize {
        let names = self.origin.0.iter().chain(&self.origin.1).map(String::len);
        self.log.encoded_len() + names.sum::<usize>()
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
