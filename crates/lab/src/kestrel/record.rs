//! The facts of one log line or span, from which all of its text follows.

use std::ops::Range;

use super::company::{Operation, Pod};
use super::context::Context;
use super::message::{Level, Template};

/// Hosts are spread over this many gateway Collectors, so a trace arrives in several requests.
const GATEWAYS: usize = 4;
/// The requests that carry one slice: one for each gateway and signal.
pub const PARTS: usize = GATEWAYS * 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Signal {
    Logs,
    Spans,
}

#[derive(Clone, Debug)]
pub struct Record {
    /// Nanoseconds since 1970.
    pub time: i64,
    pub pod: Pod,
    pub context: Context,
    /// Where the spans of this record's trace are in its slice, root first. Empty for a line
    /// outside any trace.
    pub trace: Range<u32>,
    /// 0 outside a trace.
    pub span_id: u64,
    /// Seeds the values that are this record's alone.
    pub noise: u64,
    pub detail: Detail,
}

#[derive(Clone, Copy, Debug)]
pub enum Detail {
    Log {
        level: Level,
        template: Template,
    },
    Span {
        operation: Operation,
        parent_span_id: u64,
        duration_ns: i64,
        failed: bool,
    },
}

impl Record {
    pub fn signal(&self) -> Signal {
        match self.detail {
            Detail::Log { .. } => Signal::Logs,
            Detail::Span { .. } => Signal::Spans,
        }
    }

    /// A line at level `ERROR`, or a span with that status.
    pub fn is_error(&self) -> bool {
        matches!(
            self.detail,
            Detail::Log {
                level: Level::Error,
                ..
            } | Detail::Span { failed: true, .. }
        )
    }

    /// 0 for a log line.
    pub fn duration_ns(&self) -> i64 {
        match self.detail {
            Detail::Span { duration_ns, .. } => duration_ns,
            Detail::Log { .. } => 0,
        }
    }

    pub fn trace_id(&self) -> Option<u128> {
        (!self.trace.is_empty()).then(|| self.context.trace_id())
    }

    /// A log line's text; empty for a span.
    pub fn body(&self) -> String {
        match self.detail {
            Detail::Log { template, .. } => template.render(self),
            Detail::Span { .. } => String::new(),
        }
    }

    /// Which of its slice's [`PARTS`] requests carries this record.
    pub fn part(&self) -> usize {
        usize::from(self.pod.host.0) % GATEWAYS * 2 + self.signal() as usize
    }
}
