//! Logs and spans with every field that OTLP gives them. Text may be borrowed from the request that
//! carried it.

use std::{borrow::Cow, sync::Arc};

use serde::{Deserialize, Serialize};
use stratum_wire::enumeration;

use crate::{Attributes, Nanos, SpanId, TraceId, Value};

/// The `service` of a record whose resource has no `service.name`.
pub const UNKNOWN_SERVICE: &str = "unknown_service";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Signal {
    Logs,
    Spans,
}
enumeration!(Signal { 0 Logs, 1 Spans });

impl Signal {
    pub const ALL: [Signal; 2] = [Signal::Logs, Signal::Spans];

    /// The name of its SQL table.
    pub fn name(self) -> &'static str {
        match self {
            Signal::Logs => "logs",
            Signal::Spans => "spans",
        }
    }
}

/// Where a run of records comes from: OTLP's resource and instrumentation scope.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Origin<'a> {
    pub resource: Attributes<'a>,
    pub resource_dropped_attributes: u32,
    pub resource_schema_url: Cow<'a, str>,
    pub entity_refs: Vec<EntityRef>,
    pub scope_name: Cow<'a, str>,
    pub scope_version: Cow<'a, str>,
    pub scope_attributes: Attributes<'a>,
    pub scope_dropped_attributes: u32,
    pub scope_schema_url: Cow<'a, str>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntityRef {
    pub schema_url: String,
    pub kind: String,
    pub id_keys: Vec<String>,
    pub description_keys: Vec<String>,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Log<'a> {
    /// As it is sent, 0 if none is stated. As it is stored, the stated time, else the observed time,
    /// else the time of arrival.
    pub time: Nanos,
    pub observed_time: Option<Nanos>,
    pub severity_number: i32,
    pub severity_text: Cow<'a, str>,
    pub body: Value<'a>,
    pub attributes: Attributes<'a>,
    pub dropped_attributes: u32,
    pub flags: u32,
    pub trace_id: Option<TraceId>,
    pub span_id: Option<SpanId>,
    pub event_name: Cow<'a, str>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Span<'a> {
    pub trace_id: TraceId,
    pub span_id: SpanId,
    pub parent_span_id: Option<SpanId>,
    pub trace_state: Cow<'a, str>,
    pub flags: u32,
    pub name: Cow<'a, str>,
    pub kind: SpanKind,
    pub start: Nanos,
    /// See [`Span::duration_between`].
    pub duration_ns: i64,
    pub attributes: Attributes<'a>,
    pub dropped_attributes: u32,
    pub events: Vec<Event<'a>>,
    pub dropped_events: u32,
    pub links: Vec<Link<'a>>,
    pub dropped_links: u32,
    pub status: SpanStatus,
    pub status_message: Cow<'a, str>,
}

/// A span as it is read back. Its neighbours mostly share its origin.
pub type StoredSpan = (Arc<Origin<'static>>, Span<'static>);

impl Span<'_> {
    /// End less start. It is negative only if the span ends before it starts, and stops at 292
    /// years, which is all that fits.
    pub fn duration_between(start: u64, end: u64) -> i64 {
        (i128::from(end) - i128::from(start)).clamp(i64::MIN.into(), i64::MAX.into()) as i64
    }

    /// A stored duration, unless the span has no end. OTLP then has 0, which is in 1970, and so is an end in
    /// another unit than nanoseconds. No clock is set back by the ten years that tell these from a real end.
    pub fn known_duration(duration_ns: i64) -> Option<i64> {
        (duration_ns > -3650 * crate::DAY).then_some(duration_ns)
    }

    /// A span with nothing but its ids.
    pub fn new(trace_id: TraceId, span_id: SpanId) -> Self {
        Self {
            trace_id,
            span_id,
            parent_span_id: None,
            trace_state: Cow::default(),
            flags: 0,
            name: Cow::default(),
            kind: SpanKind::default(),
            start: 0,
            duration_ns: 0,
            attributes: Vec::new(),
            dropped_attributes: 0,
            events: Vec::new(),
            dropped_events: 0,
            links: Vec::new(),
            dropped_links: 0,
            status: SpanStatus::default(),
            status_message: Cow::default(),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Event<'a> {
    pub time: Nanos,
    pub name: Cow<'a, str>,
    pub attributes: Attributes<'a>,
    pub dropped_attributes: u32,
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Link<'a> {
    /// As sent, even if not a valid id.
    pub trace_id: Cow<'a, [u8]>,
    pub span_id: Cow<'a, [u8]>,
    pub trace_state: Cow<'a, str>,
    pub flags: u32,
    pub attributes: Attributes<'a>,
    pub dropped_attributes: u32,
}

/// An enumeration that SQL shows by name. Variants are listed in the order of their OTLP numbers.
macro_rules! named_enum {
    ($(#[$meta:meta])* $name:ident { $($(#[$variant_meta:meta])* $variant:ident = $text:literal),+ $(,)? }) => {
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
        $(#[$meta])*
        pub enum $name { $($(#[$variant_meta])* $variant),+ }

        impl $name {
            pub const ALL: &[Self] = &[$(Self::$variant),+];

            pub fn name(self) -> &'static str {
                match self { $(Self::$variant => $text),+ }
            }

            pub fn from_name(name: &str) -> Option<Self> {
                match name { $($text => Some(Self::$variant),)+ _ => None }
            }
        }
    };
}

named_enum!(Level { Trace = "TRACE", Debug = "DEBUG", Info = "INFO", Warn = "WARN", Error = "ERROR", Fatal = "FATAL" });

named_enum!(
    #[derive(Default)]
    SpanKind {
        #[default]
        Unspecified = "UNSPECIFIED",
        Internal = "INTERNAL",
        Server = "SERVER",
        Client = "CLIENT",
        Producer = "PRODUCER",
        Consumer = "CONSUMER",
    }
);

named_enum!(
    #[derive(Default)]
    SpanStatus {
        #[default]
        Unset = "UNSET",
        Ok = "OK",
        Error = "ERROR",
    }
);

impl SpanKind {
    /// From OTLP's number, which `as i32` gives back. One that OTLP does not define is
    /// `Unspecified`.
    pub fn from_number(number: i32) -> Self {
        Self::ALL.get(number as usize).copied().unwrap_or_default()
    }
}

impl SpanStatus {
    /// From OTLP's number, which `as i32` gives back. One that OTLP does not define is `Unset`.
    pub fn from_number(number: i32) -> Self {
        Self::ALL.get(number as usize).copied().unwrap_or_default()
    }
}

impl Level {
    /// From the severity number, else from the severity text.
    pub fn of(severity_number: i32, severity_text: &str) -> Option<Self> {
        match severity_number {
            1..=24 => Some(Self::ALL[(severity_number as usize - 1) / 4]),
            _ => Self::from_text(severity_text),
        }
    }

    /// Knows the spellings of OTLP (`WARN2`), syslog, and the common logging libraries.
    pub fn from_text(text: &str) -> Option<Self> {
        const SPELLINGS: [(Level, &[&str]); 6] = [
            (
                Level::Info,
                &["info", "information", "informational", "notice", "inf"],
            ),
            (Level::Debug, &["debug", "dbg", "fine", "config"]),
            (Level::Warn, &["warn", "warning", "wrn"]),
            (Level::Error, &["error", "err", "severe"]),
            (
                Level::Fatal,
                &[
                    "fatal",
                    "critical",
                    "crit",
                    "alert",
                    "emerg",
                    "emergency",
                    "panic",
                    "dpanic",
                    "ftl",
                ],
            ),
            (
                Level::Trace,
                &["trace", "verbose", "finer", "finest", "trc"],
            ),
        ];
        let text = text.trim();
        let word = text.strip_suffix(['2', '3', '4']).unwrap_or(text);
        let spells = |spellings: &[&str]| {
            spellings
                .iter()
                .any(|spelling| spelling.eq_ignore_ascii_case(word))
        };
        SPELLINGS
            .iter()
            .find(|(_, spellings)| spells(spellings))
            .map(|(level, _)| *level)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_number_outranks_the_text() {
        let check = |number, text, expected: Option<&str>| {
            assert_eq!(Level::of(number, text).map(Level::name), expected)
        };
        check(1, "", Some("TRACE"));
        check(12, "error", Some("INFO"));
        check(24, "", Some("FATAL"));
        check(0, "Warning", Some("WARN"));
        check(0, "ERROR3", Some("ERROR"));
        check(99, "critical", Some("FATAL"));
        check(0, "loud", None);
    }
}
