//! Chooses a bounded sample of whole traces, however many rows a range has.
//!
//! 1. Count the range's rows over time, which rollups answer. If they are very many, keep a few
//!    windows, evenly spaced among the rows. That bounds the rows that are scanned.
//! 2. Within those, keep a share of the traces, by a hash of their ids. That bounds the rows that
//!    are returned, and leaves each trace whole, with its logs.

use arrow::{
    array::{AsArray, RecordBatch},
    datatypes::{Int64Type, TimestampNanosecondType},
};
use stratum_model::{MINUTE, Nanos, SECOND, Signal, TimeRange};
use stratum_plan::{Comparison, Fixed, Measure, Output, Predicate, Scalar, ScanRequest};
use stratum_search::Steps;

/// A sampled row lies in every page, so each row of a window costs about a microsecond.
const SCANNED_ROWS_MAX: f64 = 1e6;
/// Of a range that has more rows than can be scanned.
const WINDOWS: usize = 4;
/// A trace that outlasts its window is cut, so windows stay this long even if they then hold more
/// rows than [`SCANNED_ROWS_MAX`].
const WINDOW_MIN: Nanos = SECOND;

/// The times to scan, and what they are expected to hold.
#[derive(Clone, Debug, PartialEq)]
pub struct Windows {
    pub times: Vec<TimeRange>,
    pub rows: f64,
    /// Of all the rows.
    pub share: f64,
}

impl Windows {
    /// `counts` are the answers to [`count`] for `around`, which covers all of `ranges`.
    pub fn new(ranges: &[TimeRange], around: TimeRange, counts: &[RecordBatch]) -> Self {
        let mut steps = std::collections::BTreeMap::<Nanos, f64>::new();
        for table in counts {
            let starts = table
                .column(0)
                .as_primitive::<TimestampNanosecondType>()
                .values();
            for (&start, &rows) in starts
                .iter()
                .zip(table.column(1).as_primitive::<Int64Type>().values())
            {
                *steps.entry(start).or_default() += rows as f64;
            }
        }
        let step = |(start, rows)| (TimeRange::window(start, step_length(around)), rows);
        Self::of(ranges, &steps.into_iter().map(step).collect::<Vec<_>>())
    }

    /// `steps` are in order, with their numbers of rows, which are taken to be even within each.
    fn of(ranges: &[TimeRange], steps: &[(TimeRange, f64)]) -> Self {
        let within = |ranges: &[TimeRange]| -> Vec<(TimeRange, f64)> {
            let cut = |&(step, rows): &(TimeRange, f64), range: &TimeRange| {
                let part = step.intersection(*range);
                (!part.is_empty()).then(|| (part, rows * length(part) / length(step)))
            };
            ranges
                .iter()
                .flat_map(|range| steps.iter().filter_map(move |step| cut(step, range)))
                .collect()
        };
        let parts = within(ranges);
        let all: f64 = parts.iter().map(|it| it.1).sum();
        if all <= SCANNED_ROWS_MAX {
            return Self {
                times: ranges.to_vec(),
                rows: all,
                share: 1.0,
            };
        }
        let time_of_row = |mut row: f64| {
            for &(part, rows) in &parts {
                if row < rows {
                    return part.min + (length(part) * row / rows) as Nanos;
                }
                row -= rows;
            }
            parts[parts.len() - 1].0.max
        };
        let windows = (0..WINDOWS).flat_map(|window| {
            let first = (all * (window as f64 + 0.5) - SCANNED_ROWS_MAX / 2.0) / WINDOWS as f64;
            let [min, max] = [first, first + SCANNED_ROWS_MAX / WINDOWS as f64].map(time_of_row);
            let window = TimeRange {
                min,
                max: max.max(min + WINDOW_MIN),
            };
            ranges
                .iter()
                .map(move |range| range.intersection(window))
                .filter(|it| !it.is_empty())
        });
        let times = joined(windows.collect());
        let rows: f64 = within(&times).iter().map(|it| it.1).sum();
        Self {
            times,
            rows,
            share: rows / all,
        }
    }
}

/// All the rows that [`count`] found. A burst may lie wholly in the part of a step that a range has,
/// so the range may have this many.
pub fn rows_at_most(counts: &[RecordBatch]) -> f64 {
    let rows = |table: &RecordBatch| {
        table
            .column(1)
            .as_primitive::<Int64Type>()
            .values()
            .iter()
            .sum::<i64>()
    };
    counts.iter().map(rows).sum::<i64>() as f64
}

/// Whether [`count`] found over `limit` rows, though the range may have fewer: it has only a part of its
/// first step, and of its last.
pub fn is_undecided(counts: &[RecordBatch], limit: f64) -> bool {
    let steps = (counts.iter()).flat_map(|it| it.column(1).as_primitive::<Int64Type>().values());
    let (all, fullest) = (
        rows_at_most(counts),
        steps.max().map_or(0.0, |&it| it as f64),
    );
    all > limit && all - 2.0 * fullest <= limit
}

/// In order, with those that touch or overlap made one.
pub fn joined(mut ranges: Vec<TimeRange>) -> Vec<TimeRange> {
    ranges.sort_by_key(|it| it.min);
    ranges.dedup_by(|next, last| {
        let touches = next.min.saturating_sub(1) <= last.max;
        *last = if touches { last.hull(*next) } else { *last };
        touches
    });
    ranges
}

/// The rows in each step of time that `around` touches.
pub fn count(signal: Signal, around: TimeRange) -> ScanRequest {
    let width = step_length(around);
    let [first, last] = [around.min, around.max].map(|time| TimeRange::window(time, width));
    let keys = vec![Scalar::TimeBucket { width, origin: 0 }];
    let output = Output::Groups {
        keys,
        measures: vec![Measure::CountRows],
    };
    ScanRequest::new(signal, first.hull(last), Predicate::TRUE, output)
}

/// Whole minutes where the range allows, since those are far fewer cells of a rollup than seconds.
fn step_length(around: TimeRange) -> Nanos {
    let least = if around.max - around.min > 10 * MINUTE {
        MINUTE
    } else {
        5 * SECOND
    };
    Steps::covering(around, 1000).length.max(least)
}

fn length(times: TimeRange) -> f64 {
    (times.max - times.min) as f64 + 1.0
}

/// Passes the rows of these times. One scan for all of them decodes a quiet service's pages once,
/// where a scan for each window would decode them each time.
pub fn within(windows: &[TimeRange]) -> Predicate {
    let bound =
        |comparison, time: i64| Predicate::Compare(Fixed::Time.into(), comparison, time.into());
    Predicate::any(windows.iter().map(|it| {
        Predicate::all([
            bound(Comparison::AtLeast, it.min),
            bound(Comparison::AtMost, it.max),
        ])
    }))
}

/// Passes the rows of this share of the traces, and as many of the logs that have no trace.
pub fn share_of_traces(signal: Signal, share: f64) -> Predicate {
    let below = (share * f64::from(u32::MAX)) as u32;
    let sampled = |by: &[Fixed]| Predicate::Sampled {
        by: by.iter().map(|&it| it.into()).collect(),
        below,
    };
    let traced = Predicate::Exists(Fixed::TraceId.into());
    match signal {
        _ if share >= 1.0 => Predicate::TRUE,
        Signal::Spans => sampled(&[Fixed::TraceId]),
        Signal::Logs => Predicate::any([
            Predicate::all([traced.clone(), sampled(&[Fixed::TraceId])]),
            Predicate::all([
                Predicate::Not(traced.into()),
                sampled(&[Fixed::Time, Fixed::Host]),
            ]),
        ]),
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    fn minutes(range: Range<i64>) -> TimeRange {
        TimeRange {
            min: range.start * MINUTE,
            max: range.end * MINUTE - 1,
        }
    }

    /// Of an hour less five minutes, with so many rows a second in the `busy` minutes.
    fn windows(rate: f64, busy: Range<i64>) -> Windows {
        let steps: Vec<_> = busy
            .map(|minute| (minutes(minute..minute + 1), rate * 60.0))
            .collect();
        Windows::of(&[minutes(0..40), minutes(45..60)], &steps)
    }

    #[test]
    fn few_rows_are_all_scanned() {
        for rate in [0.0, 100.0] {
            let times = vec![minutes(0..40), minutes(45..60)];
            assert_eq!(
                windows(rate, 0..60),
                Windows {
                    times,
                    rows: rate * 55.0 * 60.0,
                    share: 1.0
                }
            );
        }
    }

    #[test]
    fn the_rows_scanned_are_bounded_at_any_rate() {
        for rate in [3e3, 4e5, 1.9e6] {
            let Windows { times, rows, .. } = windows(rate, 0..60);
            let seconds = times.iter().map(|&it| length(it)).sum::<f64>() / 1e9;
            assert!(
                (seconds * rate / rows - 1.0).abs() < 1e-6 && rows <= 8e6,
                "{rate}"
            );
            assert!(!times.iter().any(|it| it.overlaps(minutes(40..45))));
        }
    }

    #[test]
    fn windows_are_where_the_rows_are() {
        let times = windows(4e5, 55..60).times;
        assert!(times.len() == WINDOWS && times.iter().all(|&it| minutes(55..60).covers(it)));
    }
}
