//! Where the parser meets the ingester.
//!
//! An OTLP log is stored as it came, with [`additions`] beside it. A line or a document of any other
//! input has no fields until it is parsed, so its row is the parser's, and a [`Writer`] stores it.
//!
//! Invariant: either way a record's identity comes from what was sent, and from nothing that the parser
//! made of it. So a retry is known by a node whose parser reads it otherwise.

use std::borrow::Cow;

use http::HeaderMap;
use stratum_ingest::{Additions, Intake, Sent, Verdict, WriteError, bytes_as_text};
use stratum_logparse::{Calendar, Message, Record, TimeZone, value_of};
use stratum_model::{Attributes, Log, Origin, Value};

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

/// A log that states no level comes from a shipper that has not read it.
pub fn additions(log: &Log) -> Additions<'static> {
    let text: Cow<str> = match &log.body {
        _ if log.severity_number != 0 || !log.severity_text.is_empty() => {
            return Additions::default();
        }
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
    let names =
        (names.into_iter()).filter_map(|(key, name)| Some((key.into(), Value::Text(name?.into()))));
    Additions {
        level,
        attributes: attributes_of(content.attributes).chain(names).collect(),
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
}

impl<'i> Writer<'i> {
    pub fn new(intake: &'i mut Intake) -> Self {
        intake.keep_what_is_in_doubt();
        Self {
            intake,
            source: Origin::default(),
            origin: Origin::default(),
            names: None,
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

    pub fn push<T>(&mut self, sent: Sent, record: Record<T>) -> Result<Verdict, WriteError> {
        let content = record.content;
        let names = [content.service, content.host];
        if self.names.as_ref() != Some(&names) {
            self.origin.resource.truncate(self.source.resource.len());
            for (key, name) in ["service.name", "host.name"].into_iter().zip(names.clone()) {
                (self.origin.resource).extend(name.map(|it| (key.into(), Value::Text(it.into()))));
            }
            self.names = Some(names);
            self.intake.change_resource_of_rows();
        }
        let row = Log {
            time: record.time.unwrap_or(0),
            severity_text: content.level_text.unwrap_or_default().into(),
            body: Value::Text(record.body.into()),
            attributes: attributes_of(content.attributes).collect(),
            trace_id: content.trace_id,
            span_id: content.span_id,
            ..Log::default()
        };
        (self.intake).push_rewritten_log((&self.source, sent), &self.origin, row)
    }
}
