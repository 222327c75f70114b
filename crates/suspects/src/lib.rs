//! Names the services that most likely caused what happened in a stretch of time.
//!
//! It is given whole traces with their logs, some from the *selection* and the rest from the
//! *baseline* around it, and does no I/O.
//!
//! 1. `observe` measures each trace: every operation's self time, the time between each client
//!    span and its server span, and what each operation did (which calls and how many, messages,
//!    failures). Unlike a span's duration, none of these grows merely because something below it
//!    is sick.
//! 2. `detect` compares each measure between selection and baseline, and `stretch` finds where in
//!    the selection it was worst. `series` has the tests, which are built so that ordinary noise
//!    passes none of them. `services` adds the errors that show in no single operation.
//! 3. `rank` gives each change to a service, discounts the changes that follow another service's
//!    within the same traces, and says whether one release or host has all of it.
//!
//! Before that, `baseline` says how far around the selection to read. Where there is too much to read,
//! `shortlist` says which services and times. After it, `crash` adds a service that has died.

mod baseline;
mod crash;
mod detect;
mod finding;
mod lags;
mod observe;
mod rank;
mod series;
mod services;
mod shortlist;
mod stretch;
#[cfg(test)]
mod tests;

use std::{borrow::Cow, collections::BTreeSet};

pub use baseline::widened;
pub use crash::{CRASH_DELAY_MAX, Crash, Repeats};
pub use finding::{Cause, Change, Finding, Message, Operation, Suspect};
use itertools::Itertools;
pub use observe::{ERROR_WORDS, MESSAGE_BYTES_MAX, has_error_word};
pub use shortlist::{Changed, Counts, History, incidents, shortlist};
use stratum_model::{Nanos, TimeRange};
pub use stretch::is_long;

/// Where and when a span or a log line was made.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Origin<'a> {
    pub time: Nanos,
    pub service: &'a str,
    pub host: Option<&'a str>,
    /// The resource's `service.version`.
    pub version: Option<&'a str>,
    pub trace_id: Option<&'a str>,
    pub span_id: Option<&'a str>,
}

/// What the method needs of a span.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Span<'a> {
    pub origin: Origin<'a>,
    pub parent_span_id: Option<&'a str>,
    pub name: &'a str,
    pub duration: Nanos,
    pub failed: bool,
    /// Its kind is SERVER. That tells it from a client span with its id, as Zipkin's libraries send them.
    pub is_server: bool,
}

/// What the method needs of a log line.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Line<'a> {
    pub origin: Origin<'a>,
    pub level: Option<&'a str>,
    /// Whether it is a warning or worse. `None` if it has no level, and then its words decide.
    pub is_error: Option<bool>,
    /// Its body, masked by `stratum_patterns`.
    pub pattern: &'a str,
    /// For a line outside any trace, which [`Focus::selected`] cannot list: whether it counts as listed.
    pub is_listed: bool,
    /// Retention rules hide the earlier lines of its service and level.
    pub kept_from: Nanos,
}

/// Which of the traces are compared. By default, all.
#[derive(Clone, Copy, Debug, Default)]
pub struct Focus<'a> {
    /// If there are any, only the traces that pass through one of them.
    pub services: &'a [&'a str],
    /// Of the selection, only the traces with these ids, such as the slow ones. Its others may be
    /// sick too, so they join the baseline only if that would else be the smaller.
    pub selected: Option<&'a [&'a str]>,
    /// Someone has chosen the baseline, so no other incident is left out of it, and a selection that
    /// is not [long](is_long) is taken whole.
    pub trusts_baseline: bool,
}

/// The outcome of a comparison.
#[derive(Clone, Debug)]
pub struct Verdict<'a> {
    /// Best first. Empty if nothing stands out.
    pub suspects: Vec<Suspect<'a>>,
    /// How many traces were compared. A log line outside any trace counts as one.
    pub selected: usize,
    pub baseline: usize,
    /// The lines that were not compared, since a retention rule cuts them off within the selection.
    pub left_out: BTreeSet<ServiceLevel<'a>>,
}

/// A service, and a level of its lines.
pub type ServiceLevel<'a> = (&'a str, Option<&'a str>);

/// Compares the traces that start in `selection` with the others. The order of the rows does not matter.
///
/// `read` are the times from which the spans were taken. A span that ends outside them may lack
/// some of its children, and is measured only if its shape rules that out. One whose children may
/// come after them, as through a queue, is not judged by its calls.
pub fn find<'a>(
    spans: &[Span<'a>],
    lines: &[Line<'a>],
    read: &[TimeRange],
    selection: TimeRange,
    focus: Focus,
) -> Verdict<'a> {
    let left_out = cut_off_levels(lines, selection);
    let is_compared = |it: &&Line| !left_out.contains(&(it.origin.service, it.level));
    let lines = match left_out.is_empty() {
        true => Cow::from(lines),
        false => lines.iter().filter(is_compared).copied().collect(),
    };
    let seen = observe::observe(spans, &lines, read, selection, focus);
    Verdict {
        suspects: rank::rank(&seen, detect::detect(&seen)),
        selected: seen.selected,
        baseline: seen.baseline,
        left_out,
    }
}

/// A service's errors of all levels are measured together, from the latest of their cutoffs. So a level that is
/// cut off within the selection would hide the earlier errors of one that is kept for longer.
fn cut_off_levels<'a>(lines: &[Line<'a>], selection: TimeRange) -> BTreeSet<ServiceLevel<'a>> {
    let errors = || {
        let is_selected = |it: &&Line| selection.contains(it.origin.time);
        (lines.iter().filter(is_selected)).filter(|it| it.is_error != Some(false))
    };
    let cutoffs = errors().map(|it| (it.origin.service, it.kept_from));
    let earliest = cutoffs.into_grouping_map().min();
    let is_cut_off = |it: &&Line| it.kept_from > earliest[it.origin.service].max(selection.min);
    let cut_off = errors().filter(is_cut_off);
    cut_off.map(|it| (it.origin.service, it.level)).collect()
}
