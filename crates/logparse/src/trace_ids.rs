//! The trace and the span that a log's fields name, whichever input brought them.
//!
//! A name counts in any case, with or without `_`, `-` and `.`, and at any depth, as in Log4j's
//! `contextMap.trace_id`. A member within one that speaks of a parent or a link names another trace.
//! Of several ids a whole one wins, then one under a column's own name, then one that is not nested, and then the first.
//! A span that is named with or beside another trace than the winner does not count.

use std::{borrow::Cow, sync::LazyLock};

use regex::Regex;
use serde_json::{Value as Json, value::RawValue};
use stratum_model::{SpanId, TraceId, Value};

use crate::{fields::without_colours, flat::Flat, limits::LINE_BYTES_MAX};

/// Tempo and Jaeger's libraries leave out leading zeros. Anything shorter than this is a program's own counter:
/// a random id of 64 bits is so only once in a million times.
const DIGITS_MIN: usize = 12;
/// No more ids of either kind are compared with each other.
const CANDIDATES_MAX: usize = 32;
/// So many braces of a text are tried as the start of an object.
const BRACES_MAX: usize = 4;
/// No name is so long, and a key is repeated for each member within it.
const KEY_BYTES_MAX: usize = 256;

/// A field of one of these names that says no more than the column is not kept beside it.
const TRACE_COLUMN: [&str; 4] = ["trace_id", "traceId", "traceID", "trace.id"];
const SPAN_COLUMN: [&str; 4] = ["span_id", "spanId", "spanID", "span.id"];

/// Finds the hexadecimal digits of a trace's id and of a span's in a value.
type Spelling = fn(&str) -> Option<[Option<String>; 2]>;

/// In small letters and without punctuation. The first that fits a key counts.
const NAMES: [(&str, Spelling); 19] = [
    ("ddtraceid", |it| Some([Some(of_datadog(it)?), None])),
    ("ddspanid", |it| Some([None, Some(of_datadog(it)?)])),
    ("xraytraceid", of_xray),
    ("awsxraytraceid", of_xray),
    ("traceid", of_trace),
    ("oteltraceid", of_trace),
    ("xb3traceid", of_trace),
    ("xtraceid", of_trace),
    // Serilog's compact format.
    ("@tr", of_trace),
    ("@sp", of_span),
    ("spanid", of_span),
    ("otelspanid", of_span),
    ("xb3spanid", of_span),
    ("xspanid", of_span),
    // As `projects/shop/traces/ID`.
    ("logginggoogleapiscom/trace", |it| {
        of_trace(it.rsplit('/').next()?)
    }),
    ("logginggoogleapiscom/spanid", of_span),
    ("traceparent", of_traceparent),
    // These may as well hold a stack trace or a duration.
    ("trace", |it| of_trace(it).filter(|_| it.len() == 32)),
    ("span", |it| of_span(it).filter(|_| it.len() == 16)),
];

/// Nearly every text lacks this, and then need not be read.
static MENTION: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r#"(?i-u)trace|"@tr""#).expect("the pattern is valid"));

/// The greater wins: whether the id is whole, has a column's name, and is not nested.
type Rank = [bool; 3];

/// The best ids among the fields that were offered.
#[derive(Default)]
pub struct TraceIds {
    trace: Option<(Rank, TraceId)>,
    /// Each that was named by itself.
    traces: Vec<OfferedTrace>,
    spans: Vec<OfferedSpan>,
}

struct OfferedTrace {
    id: TraceId,
    /// The keys of the objects around it.
    parents: String,
    /// See [`tracer_of`].
    tracer: &'static str,
}

struct OfferedSpan {
    rank: Rank,
    id: SpanId,
    parents: String,
    tracer: &'static str,
    /// If one value names both.
    trace: Option<TraceId>,
}

/// Unless both are known and differ. Some programs write only the last 64 bits.
pub fn may_be_one_trace(one: Option<TraceId>, other: Option<TraceId>) -> bool {
    one.zip(other)
        .is_none_or(|(one, other)| one.0[8..] == other.0[8..])
}

impl TraceIds {
    pub fn trace_id(&self) -> Option<TraceId> {
        self.trace.map(|it| it.1)
    }

    pub fn span_id(&self) -> Option<SpanId> {
        let is_of_its_trace = |span: &&OfferedSpan| {
            // Of the traces beside it, its own tracer's counts. If that leaves a doubt, the winner does.
            let is_winner = |id| may_be_one_trace(self.trace_id(), id);
            let beside = (self.traces.iter().filter(|it| it.parents == span.parents))
                .max_by_key(|it| (it.tracer == span.tracer, is_winner(Some(it.id))));
            is_winner(span.trace.or(beside.map(|it| it.id)))
        };
        let spans = self.spans.iter().filter(is_of_its_trace);
        Some(spans.rev().max_by_key(|it| it.rank)?.id)
    }

    pub(crate) fn offer(&mut self, key: &str, value: &str) {
        // As Python writes a text.
        let value = value.trim_matches('\'');
        if !(DIGITS_MIN..=256).contains(&value.len()) {
            return;
        }
        let name = (NAMES.iter()).find_map(|it| Some((parents_of(key, it.0)?, *it)));
        let Some((parents, (name, spelling))) = name.filter(|it| !is_of_another_trace(it.0)) else {
            return;
        };
        let [trace, span] = spelling(value).unwrap_or_default();
        let is_own_name = TRACE_COLUMN.contains(&key) || SPAN_COLUMN.contains(&key);
        let rank = |is_whole| [is_whole, is_own_name, parents.is_empty()];
        let trace_id = (trace.as_ref()).and_then(|it| TraceId::from_hex(&format!("{it:0>32}")));
        if let Some((digits, id)) = trace.zip(trace_id) {
            let rank = rank(digits.len() > 16);
            if self.trace.is_none_or(|it| rank > it.0) {
                self.trace = Some((rank, id));
            }
            if span.is_none() && self.traces.len() < CANDIDATES_MAX {
                self.traces.push(OfferedTrace {
                    id,
                    parents: parents.into(),
                    tracer: tracer_of(name),
                });
            }
        }
        if let Some(digits) = span.filter(|_| self.spans.len() < CANDIDATES_MAX)
            && let Some(id) = SpanId::from_hex(&format!("{digits:0>16}"))
        {
            self.spans.push(OfferedSpan {
                rank: rank(digits.len() == 16),
                id,
                parents: parents.into(),
                tracer: tracer_of(name),
                trace: trace_id,
            });
        }
    }

    /// Those of a [`Flat`], in which a list or a deep object is a text.
    pub(crate) fn offer_members(&mut self, members: &[(String, Json)]) {
        for (key, value) in members {
            self.offer_json(key, value);
        }
        for (key, value) in members {
            let text = value.as_str().filter(|it| it.starts_with(['[', '{']));
            if let Some(text) = text.filter(|it| self.trace.is_none() && MENTION.is_match(it))
                && let Ok(value) = serde_json::from_str(text)
            {
                self.offer_json(key, &value);
            }
        }
    }

    /// The `value` is at most as deep as `serde_json` reads.
    fn offer_json(&mut self, key: &str, value: &Json) {
        match value {
            Json::String(text) => self.offer(key, text),
            // Datadog's decimal ids may be numbers.
            Json::Number(number) if key.starts_with("dd") => self.offer(key, &number.to_string()),
            Json::Array(items) => {
                for (number, item) in items.iter().enumerate() {
                    self.offer_json(&key_of_item(key, number, item.is_object()), item);
                }
            }
            Json::Object(members) if key.len() <= KEY_BYTES_MAX => {
                for (inner, value) in members {
                    self.offer_json(&format!("{key}.{inner}"), value);
                }
            }
            _ => {}
        }
    }

    /// The attributes of an OTLP log, or Loki's metadata.
    pub fn offer_attributes<K: AsRef<str>>(&mut self, attributes: &[(K, Value)]) {
        for (key, value) in attributes {
            self.offer_value(key.as_ref(), value);
        }
    }

    fn offer_value(&mut self, key: &str, value: &Value) {
        match value {
            Value::Text(text) => self.offer(key, text),
            Value::Int(number) if key.starts_with("dd") => self.offer(key, &number.to_string()),
            Value::Bytes(bytes) if let Some(id) = TraceId::from_bytes(bytes) => {
                self.offer(key, &id.to_string())
            }
            Value::Bytes(bytes) if let Some(id) = SpanId::from_bytes(bytes) => {
                self.offer(key, &id.to_string())
            }
            Value::Array(items) => {
                for (number, item) in items.iter().enumerate() {
                    let is_object = matches!(item, Value::Map(_));
                    self.offer_value(&key_of_item(key, number, is_object), item);
                }
            }
            Value::Map(members) if key.len() <= KEY_BYTES_MAX => {
                for (inner, value) in members {
                    self.offer_value(&format!("{key}.{inner}"), value);
                }
            }
            _ => {}
        }
    }

    /// Of a message that is JSON, or has `key=value` pairs or JSON within it.
    pub fn offer_text(&mut self, text: &str) {
        if text.len() > LINE_BYTES_MAX || !MENTION.is_match(text) {
            return;
        }
        match Flat::of(text) {
            Some(object) => self.offer_members(&object.0),
            None => {
                for (key, value) in stratum_extract::logfmt_fields(&without_colours(text)) {
                    self.offer(key, &value);
                }
                self.offer_json_within(text);
            }
        }
    }

    /// Of the objects among the words of a `text`, as zap's console and winston write them, if no trace is known yet.
    pub(crate) fn offer_json_within(&mut self, text: &str) {
        if self.trace.is_some() || !text.contains('{') || !MENTION.is_match(text) {
            return;
        }
        let plain = without_colours(text);
        let mut rest = &*plain;
        for _ in 0..BRACES_MAX {
            let Some(start) = rest.find('{').filter(|_| self.trace.is_none()) else {
                return;
            };
            rest = &rest[start..];
            let mut values = serde_json::Deserializer::from_str(rest).into_iter::<&RawValue>();
            let object = values
                .next()
                .and_then(Result::ok)
                .map_or("{", RawValue::get);
            (Flat::of(object).iter()).for_each(|it| self.offer_members(&it.0));
            rest = &rest[object.len()..];
        }
    }

    /// Whether a column says exactly what this field does.
    pub(crate) fn has_column_for(&self, key: &str, value: &str) -> bool {
        let is_spelt = |id: Option<String>| id.as_deref() == Some(value);
        (TRACE_COLUMN.contains(&key) && is_spelt(self.trace_id().map(|it| it.to_string())))
            || (SPAN_COLUMN.contains(&key) && is_spelt(self.span_id().map(|it| it.to_string())))
    }
}

/// What comes before `name` in a key that ends with it: nothing, or the keys of the objects around it.
fn parents_of<'k>(key: &'k str, name: &str) -> Option<&'k str> {
    let mut letters = (key.bytes().enumerate().rev()).filter(|it| !b"_-.".contains(&it.1));
    let mut start = key.len();
    for expected in name.bytes().rev() {
        (start, _) = (letters.next()).filter(|it| it.1.to_ascii_lowercase() == expected)?;
    }
    // GELF puts an underscore before each field of a program's.
    let parents = key[..start].trim_end_matches('_');
    (parents.is_empty() || parents.ends_with('.')).then_some(parents)
}

/// What one of [`NAMES`] has before `trace` or `span`, as `dd` or `xb3`.
fn tracer_of(name: &str) -> &str {
    let halves = name.split_once("tr").or_else(|| name.split_once("sp"));
    halves.map_or(name, |it| it.0)
}

/// The members of one object in a list are not beside those of another.
fn key_of_item(key: &str, number: usize, is_object: bool) -> Cow<'_, str> {
    match is_object && key.len() <= KEY_BYTES_MAX {
        true => format!("{key}.{number}").into(),
        false => key.into(),
    }
}

fn is_of_another_trace(parents: &str) -> bool {
    let parents = parents.to_ascii_lowercase();
    parents.contains("parent") || parents.contains("link")
}

fn of_trace(value: &str) -> Option<[Option<String>; 2]> {
    (value.len() >= DIGITS_MIN).then(|| [Some(value.into()), None])
}

fn of_span(value: &str) -> Option<[Option<String>; 2]> {
    Some([None, Some(value.into())])
}

/// An id of 64 bits is decimal, and one of 128 is not.
fn of_datadog(value: &str) -> Option<String> {
    match value.len() {
        32 => Some(value.into()),
        _ => Some(format!("{:016x}", value.parse::<u64>().ok()?)),
    }
}

/// As `1-5759e988-bd862e3fe1be46a994272793`, perhaps with `@` and a span's id.
fn of_xray(value: &str) -> Option<[Option<String>; 2]> {
    let mut ids = value.strip_prefix("1-")?.split('@');
    Some([
        ids.next().map(|it| it.replace('-', "")),
        ids.next().map(Into::into),
    ])
}

/// W3C's header: a version, the two ids and flags.
fn of_traceparent(value: &str) -> Option<[Option<String>; 2]> {
    let mut ids = value.split('-').skip(1).map(str::to_owned);
    Some([Some(ids.next().filter(|it| it.len() == 32)?), ids.next()])
}
