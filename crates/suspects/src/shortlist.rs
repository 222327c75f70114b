//! Picks the few services and times whose traces are worth reading, from counts alone.
//!
//! Stored rows lie by service, so a second of every service's rows costs at least a read for each, and
//! a sample of a whole day has next to nothing of a five-minute incident. Counts cannot tell a cause
//! from its victims, but a cause is among the services that changed, and has usually changed by the
//! largest factor.
//!
//! A service is judged over the whole selection, and over every run of 1, 2, 4 or more of its steps. A
//! run counts only for what it exceeds the service's habit by, which is its fifth worst. So one that
//! always works in bursts does not stand out.

use std::{
    iter::from_fn,
    ops::{Add, Range, Sub},
};

use itertools::Itertools;
use stratum_model::Nanos;

use crate::stretch::BOUTS_MAX;

/// A change counts as this many standard errors less than it was measured.
const CAUTION: f64 = 3.0;
/// Likewise for a run of steps, which is the worst of many.
const CAUTION_OF_RUNS: f64 = 4.0;
/// Of a factor's logarithm.
const CHANGE_MIN: f64 = 0.1;
/// Of the logarithm of a service's durations. A wide one, since its operations are mixed.
const SPREAD: f64 = 1.5;
/// The durations that spans are counted beyond: a millisecond, and each three times the last.
const LIMITS: usize = 10;
/// The times of a change are read if it is this large, or half as large as the largest.
const INCIDENT_CHANGE: f64 = 1.0;
const INCIDENTS_MAX: usize = 3;

/// One service's rows in some times.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counts {
    rows: f64,
    errors: f64,
    spans: f64,
    /// The sum of the spans' ln(1 + milliseconds).
    times: f64,
    /// The spans that took longer than each of the [`LIMITS`].
    beyond: [f64; LIMITS],
}

impl Counts {
    /// Adds logs, or with a `duration` spans.
    pub fn record(&mut self, rows: i64, are_errors: bool, duration: Option<Nanos>) {
        let rows = rows as f64;
        self.rows += rows;
        self.errors += rows * f64::from(are_errors);
        if let Some(nanos) = duration {
            self.spans += rows;
            let ms = nanos as f64 / 1e6;
            self.times += rows * ms.ln_1p();
            let limits = (0..).map(|it| 3_f64.powi(it)).take_while(|&it| ms > it);
            (self.beyond.iter_mut().zip(limits)).for_each(|(spans, _)| *spans += rows);
        }
    }

    fn zip(self, other: Self, combine: fn(f64, f64) -> f64) -> Self {
        Self {
            rows: combine(self.rows, other.rows),
            errors: combine(self.errors, other.errors),
            spans: combine(self.spans, other.spans),
            times: combine(self.times, other.times),
            beyond: std::array::from_fn(|at| combine(self.beyond[at], other.beyond[at])),
        }
    }
}

impl Add for Counts {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.zip(other, f64::add)
    }
}

impl Sub for Counts {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self.zip(other, f64::sub)
    }
}

/// One service's counts in the baseline, and in each step of the selection.
#[derive(Clone, Debug)]
pub struct History {
    pub baseline: Counts,
    pub steps: Vec<Counts>,
}

/// A service that fails more, is slower or has gone quiet.
#[derive(Clone, Debug)]
pub struct Changed<'a> {
    pub service: &'a str,
    /// The worst first.
    runs: Vec<Run>,
}

/// Steps in a row.
#[derive(Clone, Debug)]
struct Run {
    /// The logarithm of the factor.
    change: f64,
    steps: Range<usize>,
}

/// A [`History`] that gives any run of steps at once.
struct Sums {
    baseline: Counts,
    /// Of the steps before each, and of all.
    before: Vec<Counts>,
}

impl Sums {
    fn new(history: &History) -> Self {
        let mut before = vec![Counts::default()];
        for (at, &step) in history.steps.iter().enumerate() {
            before.push(before[at] + step);
        }
        let baseline = history.baseline;
        Self { baseline, before }
    }

    fn steps(&self) -> usize {
        self.before.len() - 1
    }

    /// Of these steps, and of all other times.
    fn split(&self, steps: &Range<usize>) -> [Counts; 2] {
        let within = self.before[steps.end] - self.before[steps.start];
        [within, self.baseline + self.before[self.steps()] - within]
    }

    /// `all` are the sums of every service.
    fn change(&self, all: &Self, steps: &Range<usize>, caution: f64) -> f64 {
        let ([now, usual], totals) = (self.split(steps), all.split(steps));
        let slower = now.times / now.spans
            - usual.times / usual.spans
            - caution * SPREAD * (1.0 / now.spans + 1.0 / usual.spans).sqrt();
        // A short incident hardly moves the mean, but its spans are slower than nearly all others. They
        // are compared with those beyond the limit below, so that a slight shift across one is nothing.
        let tails = now.beyond[1..]
            .iter()
            .zip(usual.beyond)
            .filter(|it| *it.0 > 0.0);
        let tails =
            tails.map(|(&slow, usually)| rise([slow, usually], [now.spans, usual.spans], caution));
        let failing = rise([now.errors, usual.errors], [now.rows, usual.rows], caution);
        let quiet = rise(
            [usual.rows, now.rows],
            [totals[1].rows, totals[0].rows],
            caution,
        );
        // No spans give NaN, which `max` ignores.
        // Their factor says how rare they were and not how slow they are, so it counts for less.
        (tails.map(f64::ln_1p)).fold(slower.max(failing).max(quiet), f64::max)
    }

    /// The worst runs of `width` steps, with the steps around each that have half its change.
    fn worst_runs(&self, all: &Self, width: usize) -> Vec<Run> {
        let starts = 0..=self.steps() - width;
        let changes = starts.map(|at| self.change(all, &(at..at + width), CAUTION_OF_RUNS));
        let mut changes = changes.collect_vec();
        let taken = from_fn(|| take_worst(&mut changes, width));
        let mut runs = taken.take(BOUTS_MAX + 2).collect_vec();
        let habit = runs.get(BOUTS_MAX + 1).map_or(0.0, |it| it.change);
        for Run { change, steps } in &mut runs {
            *change -= habit;
            // An incident begins and ends within a step, which may have too little of it to show.
            *steps = steps.start.saturating_sub(1)..(steps.end + width).min(self.steps());
        }
        runs
    }
}

/// The largest change, and the places around it that have half as much. Those are left at 0, as are
/// the places whose `width` steps overlap theirs.
fn take_worst(changes: &mut [f64], width: usize) -> Option<Run> {
    let worst = changes.iter().copied().position_max_by(f64::total_cmp)?;
    let change = Some(changes[worst]).filter(|&it| it > 0.0)?;
    let is_part = |it: &&f64| **it >= change / 2.0;
    let start = worst - changes[..worst].iter().rev().take_while(is_part).count();
    let end = worst + changes[worst..].iter().take_while(is_part).count();
    let overlapping = start.saturating_sub(width)..(end + width).min(changes.len());
    changes[overlapping].fill(0.0);
    let steps = start..end;
    Some(Run { change, steps })
}

/// The services that have changed, the most changed first. Their histories have the same steps.
pub fn shortlist(services: &[(impl AsRef<str>, History)]) -> Vec<Changed<'_>> {
    let total = |mut total: History, other: History| {
        total.baseline = total.baseline + other.baseline;
        (total.steps.iter_mut().zip(other.steps)).for_each(|(sum, it)| *sum = *sum + it);
        total
    };
    let Some(all) = services.iter().map(|it| it.1.clone()).reduce(total) else {
        return Vec::new();
    };
    let all = Sums::new(&all);
    let changed = services.iter().filter_map(|(service, history)| {
        let (sums, whole) = (Sums::new(history), 0..all.steps());
        let widths = (0..)
            .map(|it| 1 << it)
            .take_while(|it| 4 * it < all.steps());
        let whole = Run {
            change: sums.change(&all, &whole, CAUTION),
            steps: whole,
        };
        let by_width = widths.map(|width| sums.worst_runs(&all, width));
        let by_width = by_width.chain([vec![whole]]).filter(|it| !it.is_empty());
        let runs = by_width.max_by(|a, b| a[0].change.total_cmp(&b[0].change))?;
        let service = service.as_ref();
        (runs[0].change >= CHANGE_MIN).then_some(Changed { service, runs })
    });
    // The sort is stable, so equal changes stay in the order of the services.
    (changed.sorted_by(|a, b| b.runs[0].change.total_cmp(&a.runs[0].change))).collect()
}

/// The runs of steps in which a [`shortlist`]'s largest changes lie, in order. There are none if
/// the largest of all fills over half of the selection's `steps`.
pub fn incidents(shortlist: &[Changed], steps: usize) -> Vec<Range<usize>> {
    let mut runs = Vec::<Range<usize>>::new();
    let worst = shortlist.iter().flat_map(|it| &it.runs);
    let worst = worst
        .sorted_by(|a, b| b.change.total_cmp(&a.change))
        .collect_vec();
    let is_large = |it: &&&Run| it.change >= INCIDENT_CHANGE.min(worst[0].change / 2.0);
    for run in worst.iter().filter(is_large) {
        let more = runs.iter().chain([&run.steps]).cloned();
        let more = more
            .sorted_by_key(|it| it.start)
            .coalesce(|a, b| match b.start <= a.end {
                true => Ok(a.start..a.end.max(b.end)),
                false => Err((a, b)),
            });
        let more = more.collect_vec();
        let length: usize = more.iter().map(Range::len).sum();
        if more.len() <= INCIDENTS_MAX && 2 * length <= steps {
            runs = more;
        } else if runs.is_empty() {
            break;
        }
    }
    runs
}

/// The logarithm of the factor by which the first share is surely above the second.
fn rise(hits: [f64; 2], all: [f64; 2], caution: f64) -> f64 {
    let [first, second] = hits.map(|it| it + 1.0);
    let factor = (hits[0] / (all[0] + 1.0)) / (second / (all[1] + 1.0));
    factor.ln() - caution * (1.0 / first + 1.0 / second).sqrt()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn spans(rows: i64, errors: i64, ms: i64) -> Counts {
        let mut counts = Counts::default();
        counts.record(rows - errors, false, Some(ms * 1_000_000));
        counts.record(errors, true, Some(ms * 1_000_000));
        counts
    }

    fn names<'a>(shortlist: &[Changed<'a>]) -> Vec<&'a str> {
        shortlist.iter().map(|it| it.service).collect()
    }

    #[test]
    fn the_largest_sure_changes_come_first() {
        let usual = spans(3000, 30, 10);
        let services = [
            ("well", [spans(100_000, 1000, 10), spans(300_000, 3000, 10)]),
            ("its caller", [spans(1000, 10, 900), spans(3000, 30, 100)]),
            ("slow", [spans(1000, 10, 800), usual]),
            ("failing", [spans(1000, 100, 10), usual]),
            ("half gone", [spans(500, 5, 10), usual]),
            ("too few to tell", [spans(2, 1, 30), spans(6, 0, 10)]),
        ];
        let services = services.map(|(name, [now, baseline])| {
            let steps = vec![now];
            (name, History { baseline, steps })
        });
        let found = shortlist(&services);
        assert_eq!(
            names(&found),
            ["slow", "its caller", "failing", "half gone"]
        );
        assert_eq!(incidents(&found, 1), []);
    }

    #[test]
    fn short_incidents_are_found_in_a_long_selection() {
        let usual = spans(1000, 10, 10);
        let history = |is_odd: fn(usize) -> bool, odd| History {
            baseline: Counts::default(),
            steps: Vec::from_iter((0..144).map(|it| if is_odd(it) { odd } else { usual })),
        };
        let services = [
            ("well", history(|_| true, spans(100_000, 1000, 10))),
            (
                "slow",
                history(|it| it == 100, spans(950, 10, 10) + spans(50, 0, 800)),
            ),
            (
                "failing",
                history(|it| it / 2 == 10 || it == 60, spans(1000, 300, 10)),
            ),
            ("in bursts", history(|it| it % 6 > 0, spans(0, 0, 10))),
        ];
        let found = shortlist(&services);
        assert_eq!(names(&found), ["failing", "slow"]);
        let incidents = incidents(&found, 144);
        for (run, step) in incidents.iter().zip_eq([20, 60, 100]) {
            assert!(run.contains(&step) && run.len() <= 6, "{incidents:?}");
        }
    }
}
