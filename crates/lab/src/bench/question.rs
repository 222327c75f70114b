//! What is asked, in no store's language. A driver turns a question into SQL or an API call; the
//! oracle works out its answer from the generator.

use std::ops::Range;

use regex::Regex;

use super::group::Group;
use super::search::Search;
use crate::kestrel::{Attribute, Host, Level, Service, Signal};

/// Nanoseconds since 1970.
pub type Window = Range<i64>;

#[derive(Clone, Debug)]
pub enum Question {
    /// Every span of a trace, whenever it was.
    Trace { id: u128 },
    /// The newest traces, whole, in which one of the service's spans shows the symptom.
    TraceSearch {
        service: Service,
        window: Window,
        symptom: Symptom,
        limit: usize,
    },
    /// The first `limit` records in time order.
    Lines {
        filter: Filter,
        order: Order,
        limit: usize,
    },
    /// One number for each group; with `top`, for the largest groups only.
    Totals {
        filter: Filter,
        by: Vec<Group>,
        measure: Measure,
        top: Option<usize>,
    },
    /// The [`QUANTILES`] of the duration of each group's spans.
    Latency { filter: Filter, by: Group },
    /// The `limit` longest spans, longest first.
    Slowest { filter: Filter, limit: usize },
    /// One of the others, as the web UI asks it.
    Search(Search),
    /// Joins a service's error lines to the spans of their traces, and counts the pairs by the
    /// span's service.
    Join { service: Service, window: Window },
}

pub const QUANTILES: [f64; 3] = [0.5, 0.95, 0.99];

#[derive(Clone, Copy, Debug)]
pub enum Symptom {
    Error,
    SlowerThan { millis: i64 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    NewestFirst,
    OldestFirst,
}

/// The records of one signal that meet every condition.
#[derive(Clone, Debug)]
pub struct Filter {
    pub signal: Signal,
    /// `None` is all of history.
    pub window: Option<Window>,
    pub conditions: Vec<Condition>,
}

impl Filter {
    pub fn logs(window: Option<Window>, conditions: impl IntoIterator<Item = Condition>) -> Self {
        Self {
            signal: Signal::Logs,
            window,
            conditions: conditions.into_iter().collect(),
        }
    }

    pub fn spans(window: Option<Window>, conditions: impl IntoIterator<Item = Condition>) -> Self {
        Self {
            signal: Signal::Spans,
            ..Self::logs(window, conditions)
        }
    }
}

#[derive(Clone, Debug)]
pub enum Condition {
    Service(Service),
    Host(Host),
    Error,
    Trace(u128),
    Has(Attribute),
    /// The body holds this whole token, in any case.
    Word(&'static str),
    Substring(String),
    Regex(Regex),
    /// One of [`Attribute::IDS`] with this value.
    Id(Attribute, u64, Place),
    /// Any of these.
    Services(Vec<Service>),
    LevelAtLeast(Level),
    /// The field has the value with this key.
    Is(Group, u64),
    /// Of HTTP.
    StatusAtLeast(u64),
    LastsAtLeast {
        nanos: i64,
    },
    /// The body holds these whole tokens, with just this between them, in any case.
    Phrase(String),
    /// Records that lack the field are included.
    Not(Box<Condition>),
}

impl Condition {
    pub fn reads_body(&self) -> bool {
        match self {
            Self::Not(condition) => condition.reads_body(),
            _ => matches!(
                self,
                Self::Word(_)
                    | Self::Phrase(_)
                    | Self::Substring(_)
                    | Self::Regex(_)
                    | Self::Id(..)
            ),
        }
    }

    pub fn names_resource(&self) -> bool {
        match self {
            Self::Not(condition) => condition.names_resource(),
            Self::Is(group, _) => group.is_of_resource(),
            _ => matches!(self, Self::Host(_)),
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub enum Place {
    Body,
    Attribute,
    Either,
}

#[derive(Clone, Copy, Debug)]
pub enum Measure {
    Count,
    Sum(Attribute),
    Distinct(Attribute),
}
