//! Counts rows, and writes their summaries.
//!
//! 1. As rows come, each is reduced to a few numbers: its template, its attributes, its stream and
//!    its period (`service`).
//! 2. At the end, it is known which resolutions are worth keeping, and which of a service's fields
//!    have few values (`fields`).
//! 3. Each service's rows become its segments (`shapes`). Its terms are worked out once for each
//!    template (`text_terms`), and take the template's counts (`terms`). Its codes may go into a `timeline`.
//! 4. The terms of all services are sorted together, and written (`draft`, `day`).
//!
//! `pieces` takes the first three steps a few services at a time, and on several threads.

mod day;
mod draft;
mod fields;
mod pieces;
mod service;
mod shapes;
mod terms;
mod text_terms;
mod timeline;
mod worth;

use std::collections::BTreeMap;

use bytes::Bytes;
use stratum_format::{EncodedFile, Fixed, FormatError, Rows, visit_file};
use stratum_model::{DAY, Entry, Nanos, Signal};

pub use self::pieces::{SummaryOptions, Task, summarize};
use self::{
    day::DayDraft,
    service::{STEP_BYTES, Scratch, ServiceRows},
};
use crate::Resolution;

/// Makes one summary for each UTC day that its rows fall in.
pub struct Summarizer {
    signal: Signal,
    keep_since: Nanos,
    with_timeline: bool,
    keeps_longest: bool,
    /// By the start of the day.
    days: BTreeMap<Nanos, BTreeMap<String, ServiceRows>>,
    scratch: Scratch,
}

impl Summarizer {
    /// Rows older than `keep_since` have expired, and are left out.
    pub fn new(signal: Signal, keep_since: Nanos) -> Self {
        Self {
            signal,
            keep_since,
            with_timeline: false,
            keeps_longest: signal == Signal::Spans,
            days: BTreeMap::new(),
            scratch: Scratch::default(),
        }
    }

    /// Unless it is to, it leaves out each count's [`crate::Longest`], as release 0.3 does.
    pub fn keeping_longest(mut self, is_to: bool) -> Self {
        self.keeps_longest &= is_to;
        self
    }

    /// Counts the rows of a whole data file.
    pub fn add_file(&mut self, entry: &Entry, bytes: &Bytes) -> Result<(), FormatError> {
        visit_file(
            entry,
            bytes,
            self.columns(),
            |_| true,
            |rows| self.add(rows, &|_| true, &mut |_| {}),
        )
    }

    /// If it is to, it writes a [timeline](crate::timeline) beside each summary that counts by ten seconds.
    #[must_use]
    pub fn writing_timeline(mut self, is_to: bool) -> Self {
        assert!(self.days.is_empty(), "it has rows without their times");
        self.with_timeline = is_to;
        self
    }

    fn columns(&self) -> &'static [Fixed] {
        use Fixed::*;
        match self.signal {
            Signal::Logs => &[Time, Service, Host, Level, Body],
            Signal::Spans => &[Time, Service, Host, Status, Name, Kind, Duration, Events],
        }
    }

    /// About the most that it takes, if it is finished now.
    fn memory_bytes(&self) -> usize {
        let services = self.days.values().flat_map(BTreeMap::values);
        services.map(ServiceRows::memory_bytes).sum()
    }

    /// Calls `before_step` first, and whenever it has grown by a few megabytes. That may take what has been counted.
    fn add(
        &mut self,
        rows: &Rows,
        takes: &dyn Fn(&str) -> bool,
        before_step: &mut dyn FnMut(&mut Self),
    ) {
        before_step(self);
        let (since, mut grown) = (self.keep_since, 0);
        let place = |row: stratum_format::Row<'_>| row.time().div_euclid(DAY) * DAY;
        let mut rows = rows.iter().filter(|row| row.time() >= since).peekable();
        while let Some(&first) = rows.peek() {
            let (day, service) = (place(first), first.service());
            if !takes(service) {
                while rows.next_if(|&row| row.service() == service).is_some() {}
                continue;
            }
            if grown >= STEP_BYTES {
                before_step(self);
                grown = 0;
            }
            let counted = self
                .days
                .entry(day)
                .or_default()
                .entry(service.to_owned())
                .or_default();
            let same = || rows.next_if(|&row| row.service() == service && place(row) == day);
            let before = counted.memory_bytes();
            let same = std::iter::from_fn(same);
            counted.add(self.signal, same, self.with_timeline, &mut self.scratch);
            grown += counted.memory_bytes() - before;
        }
    }

    /// `rows_per_second` is how fast the store takes rows of the same times, if that is known.
    pub fn finish(mut self, rows_per_second: f64) -> Vec<EncodedFile> {
        let mut drafts = Drafts::new(self.signal, self.finest_resolution(rows_per_second));
        self.draft_before(None, &mut drafts);
        Drafts::write(vec![drafts])
    }

    /// Moves to the `drafts` the services whose names come before the `end`, or all.
    fn draft_before(&mut self, end: Option<&str>, drafts: &mut Drafts) {
        for (&day, services) in &mut self.days {
            while let Some(first) = services.first_entry()
                && end.is_none_or(|end| first.key().as_str() < end)
            {
                let (name, rows) = first.remove_entry();
                let new = || DayDraft::new(drafts.signal, day, drafts.finest);
                drafts
                    .days
                    .entry(day)
                    .or_insert_with(new)
                    .add(&name, rows, self.keeps_longest);
            }
        }
    }

    /// It is one for all the rows, so that a few strays do not leave gaps among dense periods.
    fn finest_resolution(&self, rows_per_second: f64) -> Option<Resolution> {
        let services = || self.days.values().flat_map(BTreeMap::values);
        let rows = Vec::from_iter(services().map(|service| service.rows.len()));
        let own_rate = worth::rows_per_second(services().flat_map(ServiceRows::seconds));
        worth::finest_resolution(&rows, rows_per_second.max(own_rate))
    }
}

/// What has been made of the services whose rows have all been counted.
struct Drafts {
    signal: Signal,
    finest: Option<Resolution>,
    days: BTreeMap<Nanos, DayDraft>,
}

impl Drafts {
    fn new(signal: Signal, finest: Option<Resolution>) -> Self {
        let days = BTreeMap::new();
        Self {
            signal,
            finest,
            days,
        }
    }

    fn memory_bytes(&self) -> usize {
        self.days.values().map(DayDraft::memory_bytes).sum()
    }

    /// One summary for each day that any of them has.
    fn write(all: Vec<Self>) -> Vec<EncodedFile> {
        let mut days = BTreeMap::<_, Vec<_>>::new();
        for (day, draft) in all.into_iter().flat_map(|it| it.days) {
            days.entry(day).or_default().push(draft);
        }
        days.into_values().flat_map(DayDraft::write).collect()
    }
}
