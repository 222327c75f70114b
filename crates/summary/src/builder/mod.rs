//! Counts rows, and writes their summaries.
//!
//! 1. As rows come, each is reduced to a few numbers: its template, its attributes, its stream and
//!    its period (`service`).
//! 2. At the end, it is known which resolutions are worth keeping, and which of a service's fields
//!    have few values (`fields`).
//! 3. Each service's rows become its segments (`shapes`). Its terms are worked out once for each
//!    template (`text_terms`), and take the template's counts (`terms`).
//! 4. The terms of all services are sorted together, and written (`draft`).

mod draft;
mod fields;
mod service;
mod shapes;
mod terms;
mod text_terms;
mod worth;

use std::collections::BTreeMap;

use bytes::Bytes;
use stratum_format::{EncodedFile, Fixed, FormatError, Rows, visit_file};
use stratum_model::{DAY, Entry, Nanos, Part, Signal, TimeRanges};

use self::{
    draft::Draft,
    service::{STEP_BYTES, Scratch, ServiceRows},
};
use crate::{Gap, Resolution, interner::Arena, table::Writer};

/// Makes one summary for each UTC day that its rows fall in.
pub struct Summarizer {
    signal: Signal,
    keep_since: Nanos,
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
            days: BTreeMap::new(),
            scratch: Scratch::default(),
        }
    }

    /// Counts the rows of a whole data file.
    pub fn add_file(&mut self, entry: &Entry, bytes: &Bytes) -> Result<(), FormatError> {
        self.add_services(entry, bytes, &|_| true)
    }

    /// Counts the rows of some services in a whole data file, and decodes few others.
    pub fn add_services(
        &mut self,
        entry: &Entry,
        bytes: &Bytes,
        takes: &dyn Fn(&str) -> bool,
    ) -> Result<(), FormatError> {
        self.add_in_steps(entry, bytes, takes, |_| {})
    }

    /// The same, with a call of `before_step` ahead of each row group, and whenever it has grown by a few
    /// megabytes within one. That may take what has been counted so far.
    pub fn add_in_steps(
        &mut self,
        entry: &Entry,
        bytes: &Bytes,
        takes: &dyn Fn(&str) -> bool,
        mut before_step: impl FnMut(&mut Self),
    ) -> Result<(), FormatError> {
        use Fixed::*;
        let columns: &[Fixed] = match self.signal {
            Signal::Logs => &[Time, Service, Host, Level, Body],
            Signal::Spans => &[Time, Service, Host, Status, Name, Kind, Duration, Events],
        };
        visit_file(entry, bytes, columns, takes, |rows| {
            self.add(rows, takes, &mut before_step)
        })
    }

    /// About the most that it takes, if it is finished now.
    pub fn memory_bytes(&self) -> usize {
        let services = self.days.values().flat_map(BTreeMap::values);
        services.map(ServiceRows::memory_bytes).sum()
    }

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
            counted.add(self.signal, std::iter::from_fn(same), &mut self.scratch);
            grown += counted.memory_bytes() - before;
        }
    }

    /// `rows_per_second` is how fast the store takes rows of the same times, if that is known.
    pub fn finish(self, rows_per_second: f64) -> Vec<EncodedFile> {
        let finest = self.finest_resolution(rows_per_second);
        let days = self.days.into_iter();
        days.flat_map(|(day, services)| summarize(self.signal, day, services, finest))
            .collect()
    }

    /// It is one for all the rows, so that a few strays do not leave gaps among dense periods.
    fn finest_resolution(&self, rows_per_second: f64) -> Option<Resolution> {
        let services = || self.days.values().flat_map(BTreeMap::values);
        let rows = Vec::from_iter(services().map(|service| service.rows.len()));
        let own_rate = worth::rows_per_second(services().flat_map(ServiceRows::seconds));
        worth::finest_resolution(&rows, rows_per_second.max(own_rate))
    }
}

fn summarize(
    signal: Signal,
    day: Nanos,
    services: BTreeMap<String, ServiceRows>,
    finest: Option<Resolution>,
) -> Vec<EncodedFile> {
    // Rows are moved to the starts of their periods, so a gap must reach back to those.
    let kept_by = finest.unwrap_or(Resolution::TenSeconds);
    let times_of = |service: &ServiceRows| {
        TimeRanges::covering(
            service
                .periods(kept_by)
                .map(|period| kept_by.times_of(day, period)),
        )
    };
    let times: Vec<_> = services.values().map(times_of).collect();
    let all_times = TimeRanges::covering(times.iter().flat_map(TimeRanges::ranges).copied());
    let (kept, left_out): (Vec<_>, Vec<_>) = Resolution::ALL
        .into_iter()
        .partition(|&it| finest.is_some_and(|finest| it >= finest));
    let mut gaps = Vec::new();
    let mut leave_gaps =
        |resolutions: &[Resolution], service: Option<&String>, times: &TimeRanges| {
            for &resolution in resolutions {
                gaps.extend(times.ranges().iter().map(|&times| Gap {
                    resolution,
                    service: service.cloned(),
                    times,
                }));
            }
        };
    leave_gaps(&left_out, None, &all_times);

    let (mut draft, mut labels) = (Draft::default(), Arena::default());
    let (mut segments, mut all_services) = (Vec::new(), shapes::AllServices::default());
    if let Some(finest) = finest {
        for ((name, mut service), times) in services.into_iter().zip(&times) {
            service.coarsen(finest);
            let values = fields::choose(&service);
            segments.extend(shapes::segments(&name, &service, &values));
            if signal == Signal::Spans {
                all_services.add(&name, &service);
            }
            if !terms::add(&name, &service, &values, &mut labels, &mut draft) {
                leave_gaps(&kept, Some(&name), times);
            }
        }
    }
    let mut writer = Writer::new(signal, all_times, labels, gaps, vec![Part::WHOLE]);
    draft.write(&mut writer);
    segments.extend(all_services.segments());
    segments.sort_by_cached_key(|it| (it.entry.name.position(), it.entry.name.clone()));
    segments.into_iter().for_each(|it| writer.push_segment(it));
    writer.finish()
}
