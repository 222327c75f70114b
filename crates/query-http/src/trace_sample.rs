//! Chooses a bounded sample of whole traces, however many rows a range has.
//!
//! 1. Count the range's rows over time, which rollups answer. If they are very many, keep a few
//!    windows, evenly spaced among the rows. That bounds the rows that are scanned. Where a window
//!    would begin or end within a step, that step is counted again in shorter ones. So the windows'
//!    rows and their share are measured, however the rows are bunched.
//! 2. Within those, keep a share of the traces, by a hash of their ids. That bounds the rows that
//!    are returned, and leaves each trace whole, with its logs.

use std::collections::BTreeMap;

use arrow::{
    array::{AsArray, RecordBatch},
    datatypes::{Int64Type, TimestampNanosecondType},
};
use itertools::Itertools;
use stratum_http::failure::Failure;
use stratum_model::{MINUTE, Nanos, SECOND, Signal, TimeRange};
use stratum_plan::{Comparison, Fixed, Measure, Output, Predicate, Scalar, ScanRequest};
use stratum_search::Steps;

/// A sampled row lies in every page, so each row of a window costs about a microsecond.
pub const SCANNED_ROWS_MAX: f64 = 1e6;
/// Of a range that has more rows than can be scanned.
const WINDOWS: usize = 4;
/// A trace that outlasts its window is cut, so steps stay this long even if they then hold more
/// rows than [`SCANNED_ROWS_MAX`].
const STEP_MIN: Nanos = SECOND;

/// Whatever answers several requests at once, from one snapshot.
pub trait Counter: Send {
    fn count(
        &mut self,
        requests: Vec<ScanRequest>,
    ) -> impl Future<Output = Result<Vec<RecordBatch>, Failure>> + Send;
}

/// The times to scan, and what they hold.
#[derive(Clone, Debug, PartialEq)]
pub struct Windows {
    pub times: Vec<TimeRange>,
    pub rows: f64,
    /// Of all the rows.
    pub share: f64,
}

/// Some times, and exactly how many rows they have.
type Step = (TimeRange, f64);

impl Windows {
    /// Among the rows of `ranges` that pass `among`. The ranges are in order.
    pub async fn choose(
        counter: &mut impl Counter,
        signals: &[Signal],
        ranges: &[TimeRange],
        among: &Predicate,
    ) -> Result<Self, Failure> {
        let (mut steps, mut uncounted) = (Vec::<Step>::new(), ranges.to_vec());
        loop {
            let requests = uncounted.iter().cartesian_product(signals);
            let requests = requests.map(|(&times, &signal)| count(signal, times, among));
            let tables = counter.count(requests.collect()).await?;
            steps.retain(|step| !uncounted.contains(&step.0));
            for (&times, tables) in uncounted.iter().zip(tables.chunks(signals.len())) {
                steps.extend(steps_of(times, tables));
            }
            steps.sort_by_key(|it| it.0.min);
            match Self::of(ranges, &steps) {
                Ok(windows) => return Ok(windows),
                Err(too_long) => uncounted = too_long,
            }
        }
    }

    /// A window is a run of whole steps. Nothing says where in a step its rows are, so the error has
    /// the steps that a window would cut, which must be counted in shorter ones.
    fn of(ranges: &[TimeRange], steps: &[Step]) -> Result<Self, Vec<TimeRange>> {
        let ends = steps.iter().scan(0.0, |rows, step| {
            *rows += step.1;
            Some(*rows)
        });
        let ends = Vec::from_iter(ends);
        let all = ends.last().copied().unwrap_or_default();
        if all <= SCANNED_ROWS_MAX {
            return Ok(Self {
                times: ranges.to_vec(),
                rows: all,
                share: 1.0,
            });
        }
        let runs = (0..WINDOWS).map(|window| {
            let row = (all * (window as f64 + 0.5) - SCANNED_ROWS_MAX / 2.0) / WINDOWS as f64;
            let first = ends.partition_point(|&end| end <= row);
            let enough = ends[first] - steps[first].1 + SCANNED_ROWS_MAX / WINDOWS as f64;
            let last = ends.partition_point(|&end| end < enough);
            [first, last.min(steps.len() - 1)].map(|it| steps[it].0)
        });
        let runs = Vec::from_iter(runs);
        let too_long = runs
            .iter()
            .flatten()
            .filter(|it| it.max - it.min >= STEP_MIN);
        let too_long = Vec::from_iter(too_long.copied().unique_by(|it| it.min));
        if !too_long.is_empty() {
            return Err(too_long);
        }
        let windows = runs.iter().cartesian_product(ranges);
        let windows = windows.map(|([first, last], range)| first.hull(*last).intersection(*range));
        let times = joined(windows.filter(|it| !it.is_empty()).collect());
        let is_read = |step: &&Step| times.iter().any(|it| it.covers(step.0));
        let rows: f64 = steps.iter().filter(is_read).map(|it| it.1).sum();
        Ok(Self {
            times,
            rows,
            share: rows / all,
        })
    }
}

/// `tables` are the answers to [`count`] for `times`.
fn steps_of(times: TimeRange, tables: &[RecordBatch]) -> impl Iterator<Item = Step> {
    let mut rows = BTreeMap::<Nanos, f64>::new();
    for table in tables {
        let starts = table.column(0).as_primitive::<TimestampNanosecondType>();
        let counts = table.column(1).as_primitive::<Int64Type>();
        for (&start, &count) in starts.values().iter().zip(counts.values()) {
            *rows.entry(start).or_default() += count as f64;
        }
    }
    let step = move |start| TimeRange::window(start, step_length(times)).intersection(times);
    rows.into_iter()
        .map(move |(start, rows)| (step(start), rows))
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

/// The rows in each step of `times`.
fn count(signal: Signal, times: TimeRange, among: &Predicate) -> ScanRequest {
    let width = step_length(times);
    let output = Output::Groups {
        keys: vec![Scalar::TimeBucket { width, origin: 0 }],
        measures: vec![Measure::CountRows],
    };
    ScanRequest::new(signal, times, among.clone(), output)
}

/// Whole minutes where the range allows, since those are far fewer cells of a rollup than seconds.
fn step_length(times: TimeRange) -> Nanos {
    let least = if times.max - times.min > 10 * MINUTE {
        MINUTE
    } else {
        STEP_MIN
    };
    Steps::covering(times, 1000).length.max(least)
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
                sampled(&[Fixed::Time, Fixed::Host, Fixed::Body]),
            ]),
        ]),
    }
}

#[cfg(test)]
mod tests {
    use std::{ops::Range, sync::Arc};

    use arrow::array::{ArrayRef, Int64Array, TimestampNanosecondArray};
    use futures::FutureExt;

    use super::*;

    fn minutes(range: Range<i64>) -> TimeRange {
        TimeRange {
            min: range.start * MINUTE,
            max: range.end * MINUTE - 1,
        }
    }

    fn length(times: TimeRange) -> f64 {
        (times.max - times.min) as f64 + 1.0
    }

    /// Rows that come at one rate, a second, in some times.
    struct Steady(f64, TimeRange);

    impl Counter for Steady {
        async fn count(&mut self, requests: Vec<ScanRequest>) -> Result<Vec<RecordBatch>, Failure> {
            let answer = |request: ScanRequest| {
                let (times, width) = (
                    request.times.intersection(self.1),
                    step_length(request.times),
                );
                let starts = (times.min / width..=times.max / width).map(|it| it * width);
                let starts = Vec::from_iter(starts.filter(|_| !times.is_empty()));
                let part = |&start: &Nanos| TimeRange::window(start, width).intersection(times);
                let rows = starts
                    .iter()
                    .map(|it| (length(part(it)) / 1e9 * self.0) as i64);
                let rows: ArrayRef = Arc::new(Int64Array::from_iter_values(rows));
                let starts: ArrayRef = Arc::new(TimestampNanosecondArray::from(starts));
                RecordBatch::try_from_iter([("start", starts), ("rows", rows)]).unwrap()
            };
            Ok(requests.into_iter().map(answer).collect())
        }
    }

    fn choose(mut rows: Steady, ranges: &[TimeRange]) -> Windows {
        let all = Predicate::TRUE;
        let windows = Windows::choose(&mut rows, &[Signal::Spans], ranges, &all);
        windows.now_or_never().unwrap().ok().unwrap()
    }

    /// Of an hour less five minutes, with so many rows a second in the `busy` minutes.
    fn windows(rate: f64, busy: Range<i64>) -> Windows {
        choose(
            Steady(rate, minutes(busy)),
            &[minutes(0..40), minutes(45..60)],
        )
    }

    #[test]
    fn a_burst_in_a_long_step_is_found_and_its_share_is_measured() {
        for (first, seconds) in [(0, 45), (60, 100), (899, 1), (871, 3)] {
            let burst = TimeRange {
                min: first * SECOND,
                max: (first + seconds) * SECOND - 1,
            };
            let rate = (2.1e6 / seconds as f64).round();
            let windows = choose(Steady(rate, burst), &[minutes(0..30 * 1440)]);
            let read = windows.times.iter().map(|it| it.intersection(burst));
            let read: f64 = read.filter(|it| !it.is_empty()).map(length).sum();
            assert!(read > 0.0 && (read / length(burst) - windows.share).abs() < 1e-4);
        }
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
