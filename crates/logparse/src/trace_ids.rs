//! The trace and the span that a log's fields name, whichever input brought them.
//!
//! A name counts in any case, with or without `_`, `-` and `.`, and at any depth, as in Log4j's
//! `contextMap.trace_id`. A member within one that speaks of a parent or a link names another trace.
//! Of several ids a whole one wins, then one under a column's own name, then one that is not nested, and then the first.

use std::sync::LazyLock;

use regex::Regex;
use serde_json::Value as Json;
use stratum_model::{SpanId, TraceId, Value};

use crate::{fields::without_colours, flat::Flat, limits::LINE_BYTES_MAX};

/// Tempo and Jaeger's libraries leave out leading zeros. Anything shorter than this is a program's own counter:
/// a random id of 64 bits is so only once in a million times.
const DIGITS_MIN: usize = 12;
/// Of a map within a map.
const DEPTH_MAX: usize = 4;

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
    span: Option<(Rank, SpanId)>,
}

impl TraceIds {
    pub fn trace_id(&self) -> Option<TraceId> {
        self.trace.map(|it| it.1)
    }

    pub fn span_id(&self) -> Option<SpanId> {
        self.span.map(|it| it.1)
    }

    pub(crate) fn offer(&mut self, key: &str, value: &str) {
        if !(DIGITS_MIN..=256).contains(&value.len()) {
            return;
        }
        let name = (NAMES.iter()).find_map(|(name, it)| Some((parents_of(key, name)?, it)));
        let Some((parents, spelling)) = name.filter(|it| !is_of_another_trace(it.0)) else {
            return;
        };
        let [trace, span] = spelling(value).unwrap_or_default();
        let is_own_name = TRACE_COLUMN.contains(&key) || SPAN_COLUMN.contains(&key);
        let rank = |is_whole| [is_whole, is_own_name, parents.is_empty()];
        if let Some(digits) = trace {
            let id = TraceId::from_hex(&format!("{digits:0>32}"));
            keep_better(&mut self.trace, rank(digits.len() > 16), id);
        }
        if let Some(digits) = span {
            let id = SpanId::from_hex(&format!("{digits:0>16}"));
            keep_better(&mut self.span, rank(digits.len() == 16), id);
        }
    }

    pub(crate) fn offer_members(&mut self, members: &[(String, Json)]) {
        for (key, value) in members {
            match value {
                Json::String(text) => self.offer(key, text),
                // Datadog's decimal ids may be numbers.
                Json::Number(number) if key.starts_with("dd") => {
                    self.offer(key, &number.to_string())
                }
                _ => {}
            }
        }
    }

    /// The attributes of an OTLP log, or Loki's metadata.
    pub fn offer_attributes<K: AsRef<str>>(&mut self, attributes: &[(K, Value)]) {
        for (key, value) in attributes {
            self.offer_value(key.as_ref(), value, 0);
        }
    }

    fn offer_value(&mut self, key: &str, value: &Value, depth: usize) {
        match value {
            Value::Text(text) => self.offer(key, text),
            Value::Int(number) if key.starts_with("dd") => self.offer(key, &number.to_string()),
            Value::Bytes(bytes) if let Some(id) = TraceId::from_bytes(bytes) => {
                self.offer(key, &id.to_string())
            }
            Value::Bytes(bytes) if let Some(id) = SpanId::from_bytes(bytes) => {
                self.offer(key, &id.to_string())
            }
            // No name is so long, and a key is repeated for each member.
            Value::Map(members) if depth < DEPTH_MAX && key.len() <= 256 => {
                for (inner, value) in members {
                    self.offer_value(&format!("{key}.{inner}"), value, depth + 1);
                }
            }
            _ => {}
        }
    }

    /// Of a message that is JSON, or has `key=value` pairs.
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
            }
        }
    }

    /// Whether a column says exactly what this field does.
    pub(crate) fn has_column_for(&self, key: &str, value: &str) -> bool {
        let is_spelt = |id: Option<String>| id.as_deref() == Some(value);
        (TRACE_COLUMN.contains(&key) && is_spelt(self.trace_id().map(|it| it.to_string())))
            || (SPAN_COLUMN.contains(&key) && is_spelt(self.span_id().map(|it| it.to_string())))
    }
}

fn keep_better<T>(best: &mut Option<(Rank, T)>, rank: Rank, id: Option<T>) {
    if let Some(id) = id
        && best.as_ref().is_none_or(|it| rank > it.0)
    {
        *best = Some((rank, id));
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
