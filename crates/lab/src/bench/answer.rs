//! What a store answered, in no store's format. A run keeps every answer until it is over, so text
//! is kept as hashes.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Instant;

use super::question::QUANTILES;
use super::search::Basis;

#[derive(Clone, Debug)]
pub enum Answer {
    /// None for an unknown id.
    Traces(Vec<Trace>),
    /// In the order given.
    Lines(Vec<Row>),
    /// In the order given.
    Totals(Vec<(Label, u64)>),
    /// In nanoseconds.
    Latency(Vec<(Label, [f64; QUANTILES.len()])>),
    /// Spans and their durations in nanoseconds, in the order given.
    Slowest(Vec<(i64, Row)>),
    /// The person left before the exact answer came.
    Unfinished,
}

#[derive(Clone, Debug)]
pub struct Trace {
    pub id: u128,
    pub spans: Vec<Row>,
}

/// A log line or a span.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Row {
    pub time: i64,
    content: u64,
}

impl Row {
    /// The fields are the service, host, level, body and trace id, with an absent one empty.
    pub fn line(time: i64, fields: [&str; 5]) -> Self {
        Self {
            time,
            content: hash(fields),
        }
    }

    /// Times are in microseconds, as Jaeger gives them. The ids are the span's and its parent's, or
    /// 0; the names are its service's and its own.
    pub fn span(
        start_us: i64,
        duration_us: i64,
        ids: [u64; 2],
        names: [&str; 2],
        failed: bool,
    ) -> Self {
        Self {
            time: start_us * 1_000,
            content: hash((duration_us, ids, names, failed)),
        }
    }

    /// From nanoseconds, and the columns `span_id`, `parent_span_id`, `service`, `name` and
    /// `status`.
    pub fn span_of_columns(
        time: i64,
        duration_ns: i64,
        [id, parent, service, name, status]: [&str; 5],
    ) -> Option<Self> {
        let number = |id: &str| {
            if id.is_empty() {
                Some(0)
            } else {
                u64::from_str_radix(id, 16).ok()
            }
        };
        let ids = [number(id)?, number(parent)?];
        Some(Self::span(
            time / 1_000,
            duration_ns / 1_000,
            ids,
            [service, name],
            status == "ERROR",
        ))
    }
}

/// The name of a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Label(u64);

impl Label {
    /// One value for each thing grouped by.
    pub fn new(values: &[Option<String>]) -> Self {
        Self(hash(values))
    }
}

/// An answer, and what the store says that it cost.
#[derive(Clone, Debug)]
pub struct QueryReply {
    pub answer: Answer,
    /// The store warned that it answered from an old snapshot.
    pub stale: bool,
    pub requests: u64,
    pub bytes_read: u64,
    /// Jaeger's API does not say.
    pub elapsed_ms: Option<f64>,
    /// Only of a search.
    pub basis: Option<Basis>,
    /// When a search first had something to show.
    pub first_answer: Option<Instant>,
}

impl QueryReply {
    pub fn new(answer: Answer, stale: bool, requests: u64, bytes_read: u64) -> Self {
        Self {
            answer,
            stale,
            requests,
            bytes_read,
            elapsed_ms: None,
            basis: None,
            first_answer: None,
        }
    }
}

fn hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}
