//! The body of a bulk request: for each document, a line with an action and a line with its JSON.
//!
//! An action that cannot be read fails the request, since no later line can then be told for one or the
//! other. A document that cannot be read fails alone.

use std::{
    borrow::Cow,
    collections::{BTreeMap, HashMap, HashSet, hash_map},
};

use chrono::DateTime;
use itertools::Itertools;
use serde::Deserialize;
use serde_json::{Value as Json, value::RawValue};
use stratum_dedup::{SentLine, are_certain};
use stratum_ingest::{Intake, Sent, WriteError};
use stratum_logparse::{Calendar, Content, Message, zone_of_name};
use stratum_model::{Log, Nanos, Rejection, Value};

use crate::{
    RECORD_BYTES_MAX, json_bytes,
    names::{self, LineNames},
    parsing::{IN_UTC, Writer, mark_assumed_zone},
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
    pub outcome: Outcome,
}

/// The document's number among those that the intake has accepted.
pub type Outcome = Result<u32, Fault>;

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
            Self::Rejected(Rejection::EqualIsStored) => {
                "the document equals one that was purged: give it an _id if it is new".into()
            }
            Self::Rejected(rejection) => format!("the document is {}", rejection.reason()),
        }
    }
}

/// An action, and its document.
struct Entry<'b> {
    /// Of the action's line, from 1.
    number: usize,
    action: Action,
    index: Option<String>,
    id: Option<String>,
    document: &'b [u8],
}

/// `names` are for the documents without an `_id`, if an equal request is certain to be a retry.
pub fn decode(
    body: &[u8],
    default_index: &str,
    names: Option<LineNames>,
    intake: &mut Intake,
) -> Result<Vec<Item>, WriteError> {
    let (mut writer, mut items) = (Writer::new(intake), Vec::new());
    // A document that comes twice under its `_id` is one, as in Elasticsearch.
    let mut named: HashMap<[u8; 12], Outcome> = HashMap::new();
    let mut rows = 0..;
    for entry in entries(body) {
        if items.len() == ITEMS_MAX {
            return Err(WriteError::TooLarge(format!(
                "it has over {ITEMS_MAX} actions"
            )));
        }
        let Entry {
            number,
            action,
            index,
            id,
            document,
        } = entry?;
        let index = index.as_deref().unwrap_or(default_index);
        let mut store = |writer: &mut Writer, name| -> Result<Outcome, WriteError> {
            let verdict = store(writer, index, name, document)?;
            Ok(verdict.map(|()| rows.next().expect("it is endless")))
        };
        let outcome = match (action, id) {
            (Action::Update | Action::Delete, _) => {
                writer.intake().reject(Rejection::Unreadable);
                Err(Fault::ChangesALog)
            }
            (_, Some(id)) => {
                let hash = names::hash_of_document(index, &id, document);
                match named.entry(hash) {
                    hash_map::Entry::Occupied(before) => *before.get(),
                    hash_map::Entry::Vacant(new) => {
                        *new.insert(store(&mut writer, Name::Id(id, hash))?)
                    }
                }
            }
            (_, None) => {
                let name = names
                    .as_ref()
                    .map_or(Name::None, |it| Name::OfLine(it.of_line(number)));
                store(&mut writer, name)?
            }
        };
        items.push(Item { action, outcome });
    }
    Ok(items)
}

/// Whether the first documents without an `_id` have certain times in a form that only the parser
/// reads. A request whose [`stated_time`]s are certain is known by those, and must stay so.
pub fn has_certain_times_only_once_parsed(body: &[u8]) -> bool {
    let documents = |body| {
        let entries = entries(body).take(ITEMS_MAX).map_while(Result::ok);
        let unnamed = entries.filter(|it| it.id.is_none() && it.document.len() <= RECORD_BYTES_MAX);
        unnamed.map(|it| String::from_utf8_lossy(it.document.trim_ascii()))
    };
    let time =
        |text: Cow<str>| stated_time(&text).or_else(|| Message::read_document(&text, IN_UTC)?.time);
    let sample = names::sample_of(body);
    documents(sample).any(|it| stated_time(&it).is_none())
        && are_certain(documents(sample).filter_map(time))
        && !are_certain(documents(body).filter_map(|it| stated_time(&it)))
}

fn entries(body: &[u8]) -> impl Iterator<Item = Result<Entry<'_>, WriteError>> {
    let lines = (1..).zip(body.split(|it| *it == b'\n'));
    lines.batching(|lines| {
        let (number, line) = lines.find(|it| !it.1.trim_ascii().is_empty())?;
        let malformed = |what| Some(Err(WriteError::Malformed(format!("line {number} {what}"))));
        let Some((action, Target { index, id })) = read_action(line) else {
            return malformed(r#"is no action such as {"create":{}}"#);
        };
        let document = match action {
            Action::Delete => &[][..],
            _ if let Some((_, document)) = lines.next() => document,
            _ => return malformed("has no document after it"),
        };
        let id = id.map(|it| it.as_str().map_or_else(|| it.to_string(), str::to_owned));
        let id = id.filter(|it| !it.is_empty());
        Some(Ok(Entry {
            number,
            action,
            index,
            id,
            document,
        }))
    })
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
) -> Result<Result<(), Fault>, WriteError> {
    if json_bytes(document) > RECORD_BYTES_MAX {
        writer.intake().reject(Rejection::TooLarge);
        return Ok(Err(Fault::Rejected(Rejection::TooLarge)));
    }
    let text = String::from_utf8_lossy(document.trim_ascii());
    let Some(mut message) = read_document(&text) else {
        writer.intake().reject(Rejection::Unreadable);
        return Ok(Err(Fault::IsNoObject));
    };
    let time = stated_time(&text);
    let keys_of_text = std::mem::take(&mut message.keys_of_text);
    let is_collectors = member_of(&message.content, "data_stream.dataset", &keys_of_text).is_some();
    let true_time = is_collectors.then(|| collectors_time(&text)).flatten();
    let mut record = message.into_record(&text, true_time.or(time));
    let content = &mut record.content;
    if is_collectors {
        unwrap_opentelemetry(content);
    }
    let own_service = service_of(content, index, &keys_of_text);
    content.service = content.service.take().or(own_service);
    // Release 0.4 let the text name it, and may have stored or purged this document there.
    let service = service_of(content, index, &[]);
    let line = SentLine {
        digest: Some(SentLine::digest_of([
            index.as_bytes(),
            document.trim_ascii(),
        ])),
        has_own_name: matches!(name, Name::Id(..)),
        ..SentLine::default()
    };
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
    Ok(writer
        .push((sent, &[line]), record, service.as_deref())?
        .map_err(Fault::Rejected))
}

/// A time without a zone is in that of `event.timezone`, as in Elastic's schema, or else in UTC.
fn read_document(text: &str) -> Option<Message> {
    let mut message = Message::read_document(text, IN_UTC)?;
    let name = member_of(&message.content, "event.timezone", &message.keys_of_text);
    match name.and_then(|it| it.parse().ok().or_else(|| zone_of_name(it))) {
        Some(zone) if zone != IN_UTC.zone => {
            Message::read_document(text, Calendar { zone, ..IN_UTC })
        }
        Some(_) => Some(message),
        None => {
            mark_assumed_zone(&mut message, IN_UTC.zone);
            Some(message)
        }
    }
}

/// The text of `@timestamp`.
fn timestamp_of(document: &str) -> Option<&str> {
    #[derive(Deserialize)]
    struct Stamped<'d> {
        #[serde(rename = "@timestamp", borrow)]
        time: &'d RawValue,
    }
    let stamped: Stamped = serde_json::from_str(document).ok()?;
    Some(stamped.time.get().trim_matches('"'))
}

/// The Collector's exporter writes milliseconds, a point, and nanoseconds without their leading zeros.
fn collectors_time(document: &str) -> Option<Nanos> {
    let (millis, nanos) = timestamp_of(document)?.split_once('.')?;
    let time = format!("{millis}{nanos:0>6.6}").parse().ok();
    time.filter(|it| millis.len() == 13 && *it > 0)
}

/// `@timestamp`, in RFC 3339 or in milliseconds. Identities depend on this, so it is no part of the parser,
/// and does not change.
fn stated_time(document: &str) -> Option<Nanos> {
    let text = timestamp_of(document)?;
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

/// One that the shipper wrote. What the program wrote has the `keys_of_text`, and says nothing of where it came from.
fn member_of<'c>(content: &'c Content, key: &str, keys_of_text: &[String]) -> Option<&'c str> {
    let (_, value) = content.attributes.iter().find(|it| it.0 == key)?;
    (value.as_str()).filter(|_| keys_of_text.iter().all(|it| it != key))
}

/// For a document that names none: its pod's program, or its index without a date or a counter.
fn service_of(content: &Content, index: &str, keys_of_text: &[String]) -> Option<String> {
    let member = |key| member_of(content, key, keys_of_text);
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
                service_of(&Content::default(), index, &[]).as_deref(),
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
