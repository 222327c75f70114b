//! The body of a bulk request: for each document, a line with an action and a line with its JSON.
//!
//! An action that cannot be read fails the request, since no later line can then be told for one or the
//! other. A document that cannot be read fails alone.

use std::{
    borrow::Cow,
    collections::{BTreeMap, HashMap, HashSet, hash_map::Entry},
};

use chrono::DateTime;
use serde::Deserialize;
use serde_json::{Value as Json, value::RawValue};
use stratum_ingest::{Intake, Sent, WriteError};
use stratum_logparse::{Content, Message};
use stratum_model::{Log, Nanos, Rejection, Value};

use crate::inputs::{
    RECORD_BYTES_MAX,
    names::{self, LineNames},
    parsing::{IN_UTC, Writer},
};

/// Of one request, so that its reply has some tens of megabytes at most.
const ITEMS_MAX: usize = 500_000;
/// Elasticsearch's limits are 255 bytes for an index and 512 for an id.
const ACTION_BYTES_MAX: usize = 4096;
/// Where Fluent Bit, Vector and Filebeat name a pod's program.
const KUBERNETES_SERVICE_KEYS: [&str; 7] = [
    "kubernetes.labels.app.kubernetes.io/name",
    "kubernetes.labels.app_kubernetes_io/name",
    "kubernetes.pod_labels.app.kubernetes.io/name",
    "kubernetes.deployment.name",
    "kubernetes.labels.app",
    "kubernetes.container_name",
    "kubernetes.container.name",
];

#[derive(Clone, Copy, Deserialize, PartialEq, Eq, PartialOrd, Ord)]
#[serde(rename_all = "lowercase")]
pub enum Action {
    Index,
    Create,
    Update,
    Delete,
}

#[derive(Deserialize)]
struct Target {
    #[serde(rename = "_index")]
    index: Option<String>,
    /// A text, or a number.
    #[serde(rename = "_id")]
    id: Option<Json>,
}

/// By which a document is known again.
enum Name {
    /// With the hash that covers the document too.
    Id(String, [u8; 12]),
    OfLine(String),
    None,
}

/// What became of one action.
pub struct Item {
    pub action: Action,
    pub fault: Option<Fault>,
}

#[derive(Clone, Copy)]
pub enum Fault {
    ChangesALog,
    IsNoObject,
    Rejected(Rejection),
}

impl Action {
    pub fn name(self) -> &'static str {
        ["index", "create", "update", "delete"][self as usize]
    }
}

impl Fault {
    pub fn reason(self) -> String {
        match self {
            Self::ChangesALog => "logs cannot be changed: use index or create".into(),
            Self::IsNoObject => "the document is not a JSON object".into(),
            Self::Rejected(rejection) => format!("the document is {}", rejection.reason()),
        }
    }
}

/// `names` are for the documents without an `_id`, if the request has an idempotency key.
pub fn decode(
    body: &[u8],
    default_index: &str,
    names: Option<LineNames>,
    intake: &mut Intake,
) -> Result<Vec<Item>, WriteError> {
    let (mut writer, mut items) = (Writer::new(intake), Vec::new());
    // rsyslog adds a batch to its request again at each try.
    let mut named: HashMap<[u8; 12], Option<Fault>> = HashMap::new();
    let mut lines = (1..).zip(body.split(|it| *it == b'\n'));
    while let Some((number, line)) = lines.find(|it| !it.1.trim_ascii().is_empty()) {
        if items.len() == ITEMS_MAX {
            return Err(WriteError::TooLarge(format!(
                "it has over {ITEMS_MAX} actions"
            )));
        }
        let malformed = |what| WriteError::Malformed(format!("line {number} {what}"));
        let (action, target) =
            read_action(line).ok_or_else(|| malformed(r#"is no action such as {"create":{}}"#))?;
        let document = match action {
            Action::Delete => &[][..],
            _ => {
                lines
                    .next()
                    .ok_or_else(|| malformed("has no document after it"))?
                    .1
            }
        };
        let fault = match action {
            Action::Update | Action::Delete => {
                writer.intake().reject(Rejection::Unreadable);
                Some(Fault::ChangesALog)
            }
            Action::Index | Action::Create => {
                let index = target.index.as_deref().unwrap_or(default_index);
                let id = target
                    .id
                    .map(|it| it.as_str().map_or_else(|| it.to_string(), str::to_owned));
                match id.filter(|it| !it.is_empty()) {
                    Some(id) => {
                        let hash = names::hash_of_document(index, &id, document);
                        match named.entry(hash) {
                            Entry::Occupied(before) => *before.get(),
                            Entry::Vacant(new) => *new.insert(store(
                                &mut writer,
                                index,
                                Name::Id(id, hash),
                                document,
                            )?),
                        }
                    }
                    None => {
                        let name = names
                            .as_ref()
                            .map_or(Name::None, |it| Name::OfLine(it.of_line(number)));
                        store(&mut writer, index, name, document)?
                    }
                }
            }
        };
        items.push(Item { action, fault });
    }
    Ok(items)
}

fn read_action(line: &[u8]) -> Option<(Action, Target)> {
    let line = (line.len() <= ACTION_BYTES_MAX).then_some(line)?;
    let mut actions: BTreeMap<_, _> = serde_json::from_slice(line).ok()?;
    actions.pop_first().filter(|_| actions.is_empty())
}

fn store(
    writer: &mut Writer,
    index: &str,
    name: Name,
    document: &[u8],
) -> Result<Option<Fault>, WriteError> {
    if document.len() > RECORD_BYTES_MAX {
        writer.intake().reject(Rejection::TooLarge);
        return Ok(Some(Fault::Rejected(Rejection::TooLarge)));
    }
    let text = String::from_utf8_lossy(document.trim_ascii());
    let Some(message) = Message::read_document(&text, IN_UTC) else {
        writer.intake().reject(Rejection::Unreadable);
        return Ok(Some(Fault::IsNoObject));
    };
    let time = stated_time(&text);
    let mut record = message.into_record(&text, time);
    let content = &mut record.content;
    unwrap_opentelemetry(content);
    content.service = content
        .service
        .take()
        .or_else(|| service_of(content, index));
    let sent = match name {
        Name::Id(id, hash) => {
            let name = names::of_document(hash, time);
            // A recovery that has lost the ids finds the name here. The document's own members come later, and win.
            let own = [
                ("log.record.uid".into(), name.clone().into()),
                ("_id".into(), id.into()),
            ];
            content.attributes.splice(0..0, own);
            Sent::Named(name)
        }
        Name::OfLine(name) => Sent::Named(name),
        Name::None => Sent::Unnamed(Log {
            time: time.unwrap_or(0),
            body: Value::Bytes(document.into()),
            event_name: Cow::Borrowed(index),
            ..Log::default()
        }),
    };
    Ok(writer.push(sent, record)?.err().map(Fault::Rejected))
}

/// `@timestamp`, in RFC 3339 or in milliseconds. Identities depend on this, so it is no part of the parser,
/// and does not change.
fn stated_time(document: &str) -> Option<Nanos> {
    #[derive(Deserialize)]
    struct Stamped<'d> {
        #[serde(rename = "@timestamp", borrow)]
        time: &'d RawValue,
    }
    let text = serde_json::from_str::<Stamped>(document)
        .ok()?
        .time
        .get()
        .trim_matches('"');
    if let Ok(time) = DateTime::parse_from_rfc3339(text) {
        // The ingester refuses what a number of nanoseconds cannot hold.
        let beyond = if time.timestamp() > 0 { Nanos::MAX } else { 1 };
        return Some(
            time.timestamp_nanos_opt()
                .filter(|it| *it > 0)
                .unwrap_or(beyond),
        );
    }
    let (millis, fraction) = text.split_once('.').unwrap_or((text, ""));
    let nanos = format!("{millis}{fraction:0<6.6}").parse().ok();
    nanos.filter(|it| millis.len() == 13 && *it > 0)
}

/// The Collector's exporter nests a log's attributes. They get their own names back, if those are free.
fn unwrap_opentelemetry(content: &mut Content) {
    let attributes = &mut content.attributes;
    if attributes.iter().any(|it| it.0 == "data_stream.dataset") {
        let taken: HashSet<_> = attributes.iter().map(|it| it.0.clone()).collect();
        for (key, _) in attributes {
            if let Some(own) = key
                .strip_prefix("attributes.")
                .filter(|it| !taken.contains(*it))
            {
                *key = own.to_owned();
            }
        }
    }
}

/// For a document that names none: its pod's program, or its index without a date or a counter.
fn service_of(content: &Content, index: &str) -> Option<String> {
    let member = |key| content.attributes.iter().find(|it| it.0 == key)?.1.as_str();
    let (start, _) = index.split_at(
        index
            .trim_end_matches(|it: char| it.is_ascii_digit() || "-._".contains(it))
            .len(),
    );
    // The digit of `s3` or `web-1` is part of its name.
    let of_index = match index[start.len()..].split_once(['-', '_', '.']) {
        Some((own, rest)) if rest.len() >= 4 => &index[..start.len() + own.len()],
        _ => index,
    };
    let name = KUBERNETES_SERVICE_KEYS
        .into_iter()
        .find_map(member)
        .unwrap_or(of_index);
    (!name.is_empty()).then(|| name.to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_index_names_the_service_without_its_date() {
        for (index, service) in [
            ("logstash-2027.01.08", "logstash"),
            ("s3-000012", "s3"),
            ("web-1", "web-1"),
            ("logs-nginx-default", "logs-nginx-default"),
            ("2027", "2027"),
        ] {
            assert_eq!(
                service_of(&Content::default(), index).as_deref(),
                Some(service)
            );
        }
    }

    #[test]
    fn stated_times_never_change() {
        for (written, time) in [
            (
                r#""2027-01-01T05:00:00.5+01:00""#,
                Some(1_798_776_000_500_000_000),
            ),
            (r#""1798776000000.802995""#, Some(1_798_776_000_000_802_995)),
            ("1798776000001", Some(1_798_776_000_001_000_000)),
            (r#""9999-01-01T00:00:00Z""#, Some(Nanos::MAX)),
            ("1798776000", None),
            (r#""2027-01-01 04:00:00""#, None),
        ] {
            assert_eq!(
                stated_time(&format!(r#"{{"a":1,"@timestamp":{written}}}"#)),
                time,
                "{written}"
            );
        }
    }
}
