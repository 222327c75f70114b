//! Where the rows are that pass a whole predicate, from the segments of their services.
//!
//! The lists of terms cannot say which rows have two terms, or match a regular expression. This asks summaries as any
//! request for groups does, by service, period and severity, and for the slowest by duration too.

use arrow::{
    array::{Array, AsArray},
    datatypes::{Int64Type, TimestampNanosecondType},
};
use futures::TryStreamExt;
use stratum_format::Severity;
use stratum_model::{SECOND, TimeRange};
use stratum_plan::{
    Comparison, Fixed, Measure, Output, Predicate, Scalar, ScanRequest,
    summaries::{Place, SummaryPlan},
};
use stratum_summary::{DurationBucket, Resolution};

use super::lists::{Counted, Slice};
use crate::{
    Result, Scan,
    aggregate::{SummaryScan, Unsettled, counts_of_values},
    reducer::Batcher,
    top_k::{First, Top},
};

/// With its service's name, and what is made of it.
const BYTES_PER_PLACE: usize = 192;

/// A count of one slice.
pub(super) struct Question {
    request: ScanRequest,
    pub plan: SummaryPlan,
    resolution: Resolution,
}

impl Question {
    /// Of the slowest, it counts only those that may reach the `bar`. `None` if summaries can answer no part of it.
    pub fn new(
        scan: &Scan,
        top: Top,
        slice: &Slice,
        resolution: Resolution,
        bar: i64,
    ) -> Option<Self> {
        let (signal, mut tests) = (scan.request.signal, vec![scan.request.predicate.clone()]);
        if let Some(names) = slice
            .services
            .as_ref()
            .filter(|&it| Some(it) != scan.filter.services().as_ref())
        {
            let names = names.iter().map(|name| name.as_str().into());
            tests.push(Predicate::In(Fixed::Service.into(), names.collect()));
        }
        let measure = if top.first == First::Slowest {
            let least = *DurationBucket::of(bar).durations().start();
            let is = |so| Predicate::Compare(Fixed::Duration.into(), so, least.into());
            tests.extend((least > 0).then(|| match top.null_score >= least {
                true => Predicate::NotTrue(is(Comparison::Below).into()),
                false => is(Comparison::AtLeast),
            }));
            Measure::Percentile(Scalar::Float(Box::new(Fixed::Duration.into())), 1.0)
        } else {
            Measure::CountRows
        };
        let (width, severity) = (resolution.length(), Fixed::severity(signal));
        let bucket = Scalar::TimeBucket { width, origin: 0 };
        let output = Output::Groups {
            keys: vec![Fixed::Service.into(), bucket, severity.into()],
            measures: vec![measure],
        };
        let request = ScanRequest::new(signal, slice.times, Predicate::all(tests), output);
        SummaryPlan::new(&request).map(|plan| Self {
            request,
            plan,
            resolution,
        })
    }

    /// Every place of its slice where summarized files may have a row that passes.
    pub async fn ask(self, scan: &Scan) -> Result<Counted> {
        let (times, width) = (self.request.times, self.resolution.length());
        let scan = Scan::new(scan.query.clone(), self.request, scan.counters.clone())?;
        let Batcher::Groups(aggregation) = &*scan.batcher else {
            unreachable!("it asks for groups")
        };
        let (mut counted, unsettled) = (Counted::default(), Unsettled::default());
        let edges = times.without(self.plan.counted).into_iter();
        (counted.doubts).extend(
            edges
                .filter(|it| !it.is_empty())
                .map(|it| Place::unknown(None, it)),
        );
        let mut all_states =
            SummaryScan::run(&scan, aggregation, self.plan, Some(unsettled.clone()));
        let (memory, places) = (scan.query.reserve("places"), &mut counted.periods);
        while let Some(states) = all_states.try_next().await? {
            let services = states.column(0).as_string_view();
            let starts = states.column(1).as_primitive::<TimestampNanosecondType>();
            let severities = states.column(2).as_string_view();
            let is_error = |row| {
                severities.is_valid(row)
                    && Severity::of(severities.value(row).as_bytes()).is_error()
            };
            let place = |row: usize, rows, longest| Place {
                service: Some(services.value(row).to_owned()),
                times: TimeRange::window(starts.value(row), width).intersection(times),
                of_errors: Some(is_error(row)),
                rows,
                longest,
            };
            match states.column(3).as_primitive_opt::<Int64Type>() {
                Some(counts) => {
                    let counts = counts.values().iter().enumerate();
                    places.extend(counts.map(|(row, &rows)| place(row, rows as u64, i64::MAX)));
                }
                None => places.extend(counts_of_values(states.column(3)).map(
                    |(row, middle, rows)| {
                        place(
                            row,
                            rows,
                            *DurationBucket::of(middle as i64).durations().end(),
                        )
                    },
                )),
            }
            // Counts only save work, so a lack of memory for them is no failure.
            if memory.try_resize(places.len() * BYTES_PER_PLACE).is_err() {
                return Ok(Counted {
                    doubts: vec![Place::unknown(None, times)],
                    ..Counted::default()
                });
            }
        }
        counted.doubts.append(&mut unsettled.lock());
        scan.counters.summary_places.add(counted.periods.len());
        scan.log_step(format_args!(
            "counted {} s by {} s: {} periods, {} doubts",
            times.max.saturating_sub(times.min) / SECOND + 1,
            width / SECOND,
            counted.periods.len(),
            counted.doubts.len(),
        ));
        Ok(counted)
    }
}
