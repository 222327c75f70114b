//! Finds rows by their counts: the newest few that match, or the slowest.
//!
//! Footers cannot say where a rare word is, or a slow span of one host, without every file being
//! opened. Summaries can count them by service, severity and period, and rows then need be read only where a
//! count is not zero, or where summaries could not tell.
//!
//! 1. Count by the hour. For the newest or the oldest, count a day, then a month, then the rest,
//!    until there are enough. For the slowest, count by duration too, and only what reaches the bar.
//!    That gives a duration which enough spans reach, and so a higher bar.
//! 2. Count the hours that are needed again, by ten seconds. A short range starts here.
//!
//! Invariant: this only narrows a scan, which still tests every row that it reads. Files that are
//! not summarized are read as ever.

use std::collections::BTreeMap;

use arrow::{
    array::{Array, AsArray, RecordBatch},
    datatypes::{Int64Type, TimestampNanosecondType},
};
use futures::{TryStreamExt, future::try_join_all};
use itertools::Itertools;
use stratum_format::Severity;
use stratum_model::{DAY, HOUR, Nanos, TimeRange};
use stratum_plan::{
    Comparison, Fixed, Measure, Output, Predicate, Scalar, ScanRequest,
    summaries::{Located, Place, SummaryPlan, keep_first},
};
use stratum_summary::{DurationBucket, Resolution};

use crate::{
    Result, Scan,
    aggregate::{SummaryScan, Unsettled, counts_of_values},
    reducer::Batcher,
    top_k::{First, TopK},
};

/// How many times as many days each round counts as the last.
const GROWTH: Nanos = 32;
/// For no more than this, a round trip costs more than the finer counts that it could save.
const SHORT: Nanos = 3 * HOUR;
/// Each costs a few requests. Rows that are spread over more are left to footers and bloom filters.
const REFINED_HOURS_MAX: usize = 48;
/// With more, naming them would save no reads.
const NAMED_SERVICES_MAX: usize = 100;
/// With its service's name, and what [`Located`] makes of it.
const BYTES_PER_PLACE: usize = 160;

/// Some rows of a place. If they are spans that were counted by duration, the least that each lasts.
type Counted = (Place, Option<i64>);

impl Scan {
    /// Where the first rows are, of those that summarized files have in `times`, and how many places
    /// surely have some. `None` if summaries cannot judge the predicate.
    pub(crate) async fn locate(
        &self,
        top_k: &TopK,
        times: TimeRange,
    ) -> Result<Option<(Located, usize)>> {
        let finest = Resolution::TenSeconds.length();
        let is_short = times.max.saturating_sub(times.min) <= SHORT;
        let width = if is_short { finest } else { HOUR };
        let whole = TimeRange::window(times.min, width).hull(TimeRange::window(times.max, width));
        let mut left = self.request.times.intersection(whole);
        if self.counting(top_k, left, None, width).is_none() {
            return Ok(None);
        }
        let (mut places, mut length) = (Vec::new(), DAY);
        let memory = self.query.reserve("places");
        while !left.is_empty() {
            let (reach, rest) = match top_k.top.first {
                First::Newest => {
                    let start = TimeRange::window(left.max.saturating_sub(length), HOUR).min;
                    (TimeRange::since(start), 0)
                }
                First::Oldest => {
                    let end = TimeRange::window(left.min.saturating_add(length), HOUR).max;
                    (TimeRange::until(end), 1)
                }
                First::Slowest => (TimeRange::ALL, 0),
            };
            let next = left.intersection(reach);
            places.extend(self.places(top_k, next, None, width).await?);
            let is_enough = keep_leading(top_k, &mut places);
            // Counts only save work, so a lack of memory for them is no failure.
            if memory.try_resize(places.len() * BYTES_PER_PLACE).is_err() {
                return Ok(None);
            }
            if is_enough {
                break;
            }
            (left, length) = (left.without(reach)[rest], length.saturating_mul(GROWTH));
        }
        if !is_short {
            places = self.refined(top_k, places).await?;
            keep_leading(top_k, &mut places);
        }
        let sure = places.iter().filter(|(place, _)| place.rows > 0).count();
        Ok(Some((places.into_iter().map(|it| it.0).collect(), sure)))
    }

    /// The same rows, in the finest periods. An hour that has no sure row stays as it is, since finer
    /// counts tell no more than coarse ones.
    async fn refined(&self, top_k: &TopK, mut places: Vec<Counted>) -> Result<Vec<Counted>> {
        let hour_of = |place: &Place| TimeRange::window(place.times.min, HOUR);
        let sure = places.iter().filter(|(place, _)| place.rows > 0);
        let mut hours: BTreeMap<_, _> = sure.map(|it| (hour_of(&it.0), Vec::new())).collect();
        if hours.len() > REFINED_HOURS_MAX {
            return Ok(places);
        }
        places.retain(|(place, _)| match hours.get_mut(&hour_of(place)) {
            Some(services) if hour_of(place).covers(place.times) => {
                services.push(place.service.clone());
                false
            }
            _ => true,
        });
        let again = hours.into_iter().map(|(hour, services)| {
            let names: Option<Vec<_>> = services.into_iter().unique().collect();
            let names = names.filter(|names| names.len() <= NAMED_SERVICES_MAX);
            let times = hour.intersection(self.request.times);
            self.places(top_k, times, names, Resolution::TenSeconds.length())
        });
        places.extend(try_join_all(again.collect_vec()).await?.concat());
        Ok(places)
    }

    /// Every place in `times` where summarized files may have a row of these `services` that passes.
    async fn places(
        &self,
        top_k: &TopK,
        times: TimeRange,
        services: Option<Vec<String>>,
        width: Nanos,
    ) -> Result<Vec<Counted>> {
        let unknown = |times| Place {
            service: None,
            times,
            of_errors: None,
            rows: 0,
        };
        let Some((request, plan)) = self.counting(top_k, times, services, width) else {
            return Ok(vec![(unknown(times), None)]);
        };
        let (counted, unsettled) = (plan.counted, Unsettled::default());
        let edges = times.without(counted).into_iter();
        let edges = edges.filter(|edge| !edge.is_empty());
        let mut places: Vec<_> = edges.map(|edge| (unknown(edge), None)).collect();
        for states in self.count(request, plan, unsettled.clone()).await? {
            let services = states.column(0).as_string_view();
            let starts = states.column(1).as_primitive::<TimestampNanosecondType>();
            let severities = states.column(2).as_string_view();
            let is_error = |row| {
                severities.is_valid(row)
                    && Severity::of(severities.value(row).as_bytes()).is_error()
            };
            let place = |row: usize, rows| Place {
                service: Some(services.value(row).to_owned()),
                times: TimeRange::window(starts.value(row), width).intersection(counted),
                of_errors: Some(is_error(row)),
                rows,
            };
            match states.column(3).as_primitive_opt::<Int64Type>() {
                Some(counts) => {
                    let counts = counts.values().iter().enumerate();
                    places.extend(counts.map(|(row, &rows)| (place(row, rows as u64), None)));
                }
                None => places.extend(counts_of_values(states.column(3)).map(
                    |(row, value, rows)| (place(row, rows), Some(bucket_start(value as i64))),
                )),
            }
        }
        places.extend(unsettled.lock().drain(..).map(|place| (place, None)));
        Ok(places)
    }

    /// `None` if summaries can answer no part of it.
    fn counting(
        &self,
        top_k: &TopK,
        times: TimeRange,
        services: Option<Vec<String>>,
        width: Nanos,
    ) -> Option<(ScanRequest, SummaryPlan)> {
        let mut tests = vec![self.request.predicate.clone()];
        tests.extend(services.map(|names| {
            let names = names.iter().map(|name| name.as_str().into());
            Predicate::In(Fixed::Service.into(), names.collect())
        }));
        let measure = if top_k.top.first == First::Slowest {
            let least = Some(bucket_start(top_k.bar())).filter(|&least| least > 0);
            tests.extend(least.map(|least| {
                Predicate::Compare(Fixed::Duration.into(), Comparison::AtLeast, least.into())
            }));
            Measure::Percentile(Scalar::Float(Box::new(Fixed::Duration.into())), 1.0)
        } else {
            Measure::CountRows
        };
        let bucket = Scalar::TimeBucket { width, origin: 0 };
        let output = Output::Groups {
            keys: vec![
                Fixed::Service.into(),
                bucket,
                Fixed::severity(self.request.signal).into(),
            ],
            measures: vec![measure],
        };
        let request = ScanRequest::new(self.request.signal, times, Predicate::all(tests), output);
        SummaryPlan::new(&request).map(|plan| (request, plan))
    }

    /// The partial states that summaries alone give.
    async fn count(
        &self,
        request: ScanRequest,
        plan: SummaryPlan,
        unsettled: Unsettled,
    ) -> Result<Vec<RecordBatch>> {
        let scan = Self::new(self.query.clone(), request, self.counters.clone())?;
        let Batcher::Groups(aggregation) = &*scan.batcher else {
            unreachable!("it asks for groups")
        };
        let memory = self.query.reserve("counts");
        let charge = |states: RecordBatch| {
            let granted = memory.try_grow(states.get_array_memory_size());
            std::future::ready(granted.map(|()| states).map_err(Into::into))
        };
        let states = SummaryScan::run(&scan, aggregation, plan, Some(unsettled));
        states.and_then(charge).try_collect().await
    }
}

/// The least duration that summaries count together with this one.
fn bucket_start(duration: i64) -> i64 {
    *DurationBucket::of(duration).durations().start()
}

/// If the places surely have enough rows, drops those that cannot have one of the first, and returns
/// true.
fn keep_leading(top_k: &TopK, places: &mut Vec<Counted>) -> bool {
    let top = top_k.top;
    if top.first != First::Slowest {
        let mut by_time = places.drain(..).map(|it| it.0).collect();
        let is_cut = keep_first(&mut by_time, top.rows, top.first == First::Newest);
        places.extend(by_time.into_iter().map(|place| (place, None)));
        return is_cut;
    }
    places.sort_unstable_by_key(|(_, least)| std::cmp::Reverse(*least));
    let mut sure = 0;
    let is_enough = |(place, _): &&Counted| {
        sure += place.rows;
        sure >= top.rows as u64
    };
    let Some(&(_, Some(bar))) = places.iter().find(is_enough) else {
        return false;
    };
    top_k.raise_bar(bar);
    places.retain(|(_, least)| least.is_none_or(|least| least >= bar));
    true
}
