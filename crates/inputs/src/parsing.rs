//! Where the parser meets the ingester.
//!
//! An OTLP log is stored as it came, with [`additions`] beside it. A line or a document of any other
//! input has no fields until it is parsed, so its row is the parser's, and a [`Writer`] stores it.
//!
//! Invariant: either way a record's identity comes from what was sent, and from nothing that the parser
//! made of it. So does its comparison with purged records. A retry is thus known by a node whose parser reads it otherwise.

use std::{borrow::Cow, collections::HashMap, time::Duration};

use chrono::{DateTime, SecondsFormat};
use http::HeaderMap;
use stratum_dedup::SentLine;
use stratum_ingest::{Additions, Intake, Sent, SentLines, Verdict, WriteError, bytes_as_text};
use stratum_logparse::{
    Calendar, Message, Record, TimeZone, TraceIds, may_be_one_trace, rename_taken_keys, value_of,
};
use stratum_model::{Attributes, Log, MINUTE, Nanos, Origin, UNKNOWN_SERVICE, Value};

use super::export::header;

/// A node's own zone says nothing of its senders'.
pub const IN_UTC: Calendar = Calendar {
    zone: TimeZone::UTC,
    date_order: None,
    written: None,
};

/// Unless the request has `Stratum-Parse: off`.
pub fn is_wanted(headers: &HeaderMap) -> bool {
    !header(headers, "stratum-parse").eq_ignore_ascii_case("off")
}

/// For a log whose `stated` time the store would refuse. That becomes an attribute.
pub fn set_time_aside(stated: Nanos, log: &mut Log) {
    keep_stated_time(stated, &mut log.attributes);
    log.time = 0;
}

pub fn keep_stated_time(stated: Nanos, attributes: &mut Attributes) {
    // OTLP's times are unsigned.
    let time = DateTime::UNIX_EPOCH + Duration::from_nanos(stated as u64);
    let text = Value::Text(time.to_rfc3339_opts(SecondsFormat::Nanos, true).into());
    attributes.insert(0, ("stratum.stated_time".into(), text));
}

/// Marks a `message` whose time states no zone, and was read in this one. Its sender cannot be told.
pub fn mark_assumed_zone(message: &mut Message, zone: TimeZone) {
    if let Some(time) = message.time.filter(|_| message.is_time_local) {
        let offset = zone.offset_at(DateTime::from_timestamp_nanos(time));
        let name = match offset.local_minus_utc() {
            0 => "UTC".to_owned(),
            _ => offset.to_string(),
        };
        (message.content.attributes).push(("stratum.assumed_zone".into(), name.into()));
    }
}

/// What a sender states around its lines, such as its resource, as texts by their keys.
#[derive(Default)]
pub struct Stated(HashMap<String, String>);

impl Stated {
    pub fn of(pairs: &Attributes) -> Self {
        Self(
            pairs
                .iter()
                .map(|(key, value)| (key.to_string(), value.to_text()))
                .collect(),
        )
    }

    /// Renames the `parsed` fields for whose keys another value is stated, which they would hide.
    pub fn outrank(&self, parsed: &mut [(String, serde_json::Value)]) {
        let differs = |stated: &String, value: &serde_json::Value| {
            *stated != value_of(value.clone()).to_text()
        };
        rename_taken_keys(parsed, |key, value| {
            self.0.get(key).is_some_and(|it| differs(it, value))
        });
    }

    pub fn has(&self, key: &str) -> bool {
        self.0.contains_key(key)
    }
}

/// The trace that a log's attributes name, if it states none. It takes no time worth counting.
pub fn trace_of_attributes(log: &Log) -> Additions<'static> {
    let mut ids = TraceIds::default();
    if log.trace_id.is_none() {
        ids.offer_attributes(&log.attributes);
    }
    additions_of(&ids)
}

fn additions_of(ids: &TraceIds) -> Additions<'static> {
    Additions {
        trace_id: ids.trace_id(),
        span_id: ids.span_id(),
        ..Additions::default()
    }
}

/// Such a log comes from a shipper that has not read it.
pub fn states_no_level(log: &Log) -> bool {
    log.severity_number == 0 && log.severity_text.is_empty()
}

/// Any log gets the trace that it names, and one without a level all that its body says.
pub fn additions<'r>(log: &Log, resource: impl FnOnce() -> &'r Stated) -> Additions<'static> {
    let named = trace_of_attributes(log);
    let of_body = match states_no_level(log) {
        true => read_body(log, resource),
        false if log.trace_id.or(named.trace_id).is_some() => return named,
        false => trace_of_body(&log.body),
    };
    let is_of_its_trace = may_be_one_trace(log.trace_id.or(named.trace_id), of_body.trace_id);
    Additions {
        trace_id: named.trace_id.or(of_body.trace_id),
        span_id: (named.span_id).or(of_body.span_id.filter(|_| is_of_its_trace)),
        ..of_body
    }
}

fn trace_of_body(body: &Value) -> Additions<'static> {
    let mut ids = TraceIds::default();
    match body {
        Value::Text(text) => ids.offer_text(text),
        Value::Bytes(bytes) => ids.offer_text(bytes_as_text(bytes).unwrap_or_default()),
        Value::Map(members) => ids.offer_attributes(members),
        _ => {}
    }
    additions_of(&ids)
}

fn read_body<'r>(log: &Log, resource: impl FnOnce() -> &'r Stated) -> Additions<'static> {
    let text: Cow<str> = match &log.body {
        Value::Text(text) => text.as_ref().into(),
        Value::Bytes(bytes) => bytes_as_text(bytes).unwrap_or_default().into(),
        Value::Map(_) => log.body.to_text().into(),
        _ => return Additions::default(),
    };
    let Message {
        time,
        level,
        mut content,
        ..
    } = Message::read(&text, IN_UTC);
    content.settle_time(time);
    // The resource is the sender's, so these are attributes like the others.
    let names = [("service", content.service), ("host", content.host)];
    let names = (names.into_iter()).filter_map(|(key, name)| Some((key.into(), name?.into())));
    content.attributes.extend(names);
    if !content.attributes.is_empty() {
        resource().outrank(&mut content.attributes);
    }
    Additions {
        level,
        attributes: attributes_of(content.attributes).collect(),
        trace_id: content.trace_id,
        span_id: content.span_id,
    }
}

fn attributes_of(
    fields: Vec<(String, serde_json::Value)>,
) -> impl Iterator<Item = (Cow<'static, str>, Value<'static>)> {
    (fields.into_iter()).map(|(key, value)| (key.into(), value_of(value)))
}

/// Stores parsed records. Their senders cannot be told that one was taken for a retry, so none is unless
/// that is certain.
pub struct Writer<'i> {
    intake: &'i mut Intake,
    /// The current source, as its sender describes it.
    source: Origin<'static>,
    /// The source with the last row's service and host.
    origin: Origin<'static>,
    names: Option<[Option<String>; 2]>,
    /// A time that the store would refuse, now or in a minute, gives way to that of arrival.
    pub stamps_refused_times: bool,
}

impl<'i> Writer<'i> {
    pub fn new(intake: &'i mut Intake) -> Self {
        intake.keep_what_is_in_doubt();
        Self {
            intake,
            source: Origin::default(),
            origin: Origin::default(),
            names: None,
            stamps_refused_times: false,
        }
    }

    pub fn intake(&mut self) -> &mut Intake {
        self.intake
    }

    /// The records from now on have this `resource`, beside their service and host.
    pub fn begin_source(&mut self, resource: Attributes<'static>) {
        self.intake.end_block();
        self.origin.resource.clone_from(&resource);
        (self.source.resource, self.names) = (resource, None);
    }

    /// Stores a `record` that was made of these `lines`, under the `fallback_service` if the parser has found none. Only one
    /// that has the same name in any request may do without them.
    pub fn push<T>(
        &mut self,
        (sent, lines): (Sent, &[SentLine]),
        record: Record<T>,
        fallback_service: Option<&str>,
    ) -> Result<Verdict, WriteError> {
        let content = record.content;
        let service = content
            .service
            .or_else(|| fallback_service.map(str::to_owned));
        let names = [service, content.host];
        if self.names.as_ref() != Some(&names) {
            let (resource, stated) = (&mut self.origin.resource, &self.source.resource);
            resource.truncate(stated.len());
            for (key, name) in ["service.name", "host.name"].into_iter().zip(names.clone()) {
                // The last pair with a key would hide the source's own.
                if let Some(at) = stated.iter().rposition(|it| it.0 == key) {
                    let differs = name
                        .as_ref()
                        .is_some_and(|it| *it != stated[at].1.to_text());
                    resource[at].0 = if differs {
                        format!("{key}_2").into()
                    } else {
                        key.into()
                    };
                }
                resource.extend(name.map(|it| (key.into(), Value::Text(it.into()))));
            }
            self.names = Some(names);
            self.intake.change_resource_of_rows();
        }
        let mut row = Log {
            time: record.time.unwrap_or(0),
            severity_text: content.level_text.unwrap_or_default().into(),
            body: Value::Text(record.body.into()),
            attributes: attributes_of(content.attributes).collect(),
            trace_id: content.trace_id,
            span_id: content.span_id,
            ..Log::default()
        };
        let is_refused = |time| self.intake.foresee(&self.origin, &row, time).is_err();
        if self.stamps_refused_times
            && row.time != 0
            && (is_refused(row.time) || is_refused(row.time - MINUTE))
        {
            set_time_aside(row.time, &mut row);
        }
        let lines = (!lines.is_empty()).then(|| SentLines {
            lines,
            fallback_service: fallback_service.unwrap_or(UNKNOWN_SERVICE),
        });
        (self.intake).push_rewritten_log(
            (&self.source, sent),
            lines,
            &self.origin,
            row,
            record.line.as_deref(),
        )
    }
}
