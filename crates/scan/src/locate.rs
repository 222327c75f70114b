//! Finds rows by their counts: the newest few that match, or the slowest.
//!
//! Footers cannot say where a rare word is, or a slow span, without every file being opened.
//! Summaries can count them by service and period, and rows then need be read only where a count is
//! not zero, or where summaries could not tell.
//!
//! - **The newest, or the oldest.** Count by the hour, over a day, then a week, then the rest, until
//!   there are enough. Count the hours that are needed again, by ten seconds.
//! - **The slowest.** Count by duration, which gives a duration that enough spans reach. Add that to
//!   the predicate, and count by the hour.
//!
//! Invariant: this only narrows a scan, which still tests every row that it reads. Files that are
//! not summarized are read as ever.

use std::{collections::BTreeMap, sync::Arc};

use arrow::{
    array::{AsArray, RecordBatch},
    datatypes::{Int64Type, TimestampNanosecondType},
};
use futures::{TryStreamExt, future::try_join_all};
use itertools::Itertools;
use stratum_model::{DAY, HOUR, Nanos, TimeRange};
use stratum_plan::{
    Comparison, Fixed, Measure, Output, Predicate, Scalar, ScanRequest,
    summaries::{Located, Place, SummaryPlan, keep_first},
};
use stratum_summary::{DurationBucket, Resolution};

use crate::{
    Result, Scan,
    aggregate::{SummaryScan, Unsettled, nth_largest},
    reducer::Batcher,
    top_k::Top,
};

/// How many times as many days each round counts as the last.
const GROWTH: Nanos = 7;
/// Each costs a few requests. Rows that are spread over more are left to bloom filters.
const REFINED_HOURS_MAX: usize = 48;
/// With more, naming them would save no reads.
const NAMED_SERVICES_MAX: usize = 100;

impl Scan {
    /// Where the first rows are, of those that summarized files have in `times`. `None` if
    /// summaries cannot judge the predicate.
    pub(crate) async fn locate_first(&self, top: Top, times: TimeRange) -> Result<Option<Located>> {
        let hours = TimeRange::window(times.min, HOUR).hull(TimeRange::window(times.max, HOUR));
        let (mut left, predicate) = (
            self.request.times.intersection(hours),
            &self.request.predicate,
        );
        if self
            .counting(left, predicate.clone(), by_place(HOUR))
            .is_none()
        {
            return Ok(None);
        }
        let (mut places, mut length) = (Vec::new(), 0);
        while !left.is_empty() && !keep_first(&mut places, top.rows, top.newest) {
            let reach = match top.newest {
                true => {
                    TimeRange::since(TimeRange::window(left.max, DAY).min.saturating_sub(length))
                }
                false => {
                    TimeRange::until(TimeRange::window(left.min, DAY).max.saturating_add(length))
                }
            };
            places.extend(
                self.places(left.intersection(reach), predicate.clone(), HOUR)
                    .await?,
            );
            left = left.without(reach)[usize::from(!top.newest)];
            length = length.max(DAY).saturating_mul(GROWTH);
        }
        keep_first(&mut places, top.rows, top.newest);
        let mut places = self.refined(places).await?;
        keep_first(&mut places, top.rows, top.newest);
        Ok(Some(places.into_iter().collect()))
    }

    /// The same scan, but of only the spans that can be among the `rows` slowest.
    pub(crate) async fn narrowed_to_slowest(self, rows: usize) -> Result<Self> {
        let ScanRequest {
            times, predicate, ..
        } = (*self.request).clone();
        let durations = Measure::Percentile(Scalar::Float(Box::new(Fixed::Duration.into())), 1.0);
        let durations = Output::Groups {
            keys: Vec::new(),
            measures: vec![durations],
        };
        let Some((request, plan)) = self.counting(times, predicate.clone(), durations) else {
            return Ok(self);
        };
        let states = self.count(request, plan, Unsettled::default()).await?;
        let states: Vec<_> = states.iter().map(|batch| batch.column(0).clone()).collect();
        // With too few, every span that matches is wanted, and can still be located.
        let least = nth_largest(&states, rows)?
            .map(|it| *DurationBucket::of(it as i64).durations().start());
        let is_slow = least.map(|least| {
            Predicate::Compare(Fixed::Duration.into(), Comparison::AtLeast, least.into())
        });
        let predicate = Predicate::all([predicate].into_iter().chain(is_slow));
        let located = self
            .places(times, predicate.clone(), HOUR)
            .await?
            .into_iter()
            .collect();
        let request = ScanRequest {
            predicate,
            ..(*self.request).clone()
        };
        Ok(Self {
            located: Some(Arc::new(located)),
            ..Self::new(self.query, request, self.counters)?
        })
    }

    /// The same rows, in the finest periods.
    async fn refined(&self, places: Vec<Place>) -> Result<Vec<Place>> {
        let mut hours = BTreeMap::<_, Vec<_>>::new();
        for place in &places {
            hours
                .entry(TimeRange::window(place.times.min, HOUR))
                .or_default()
                .push(place.service.as_deref());
        }
        let is_within_one = |it: &Place| TimeRange::window(it.times.min, HOUR).covers(it.times);
        if hours.len() > REFINED_HOURS_MAX || !places.iter().all(is_within_one) {
            return Ok(places);
        }
        let again = hours.into_iter().map(|(hour, services)| {
            let names: Option<Vec<_>> = services
                .into_iter()
                .unique()
                .map(|name| name.map(Into::into))
                .collect();
            let names = names.filter(|names| names.len() <= NAMED_SERVICES_MAX);
            let of_those = names.map(|names| Predicate::In(Fixed::Service.into(), names));
            let predicate =
                Predicate::all([self.request.predicate.clone()].into_iter().chain(of_those));
            self.places(
                hour.intersection(self.request.times),
                predicate,
                Resolution::TenSeconds.length(),
            )
        });
        Ok(try_join_all(again.collect_vec()).await?.concat())
    }

    /// Every place in `times` where summarized files may have a row that passes. None reaches
    /// across the start of a period of `width`, unless summaries can tell nothing at all.
    async fn places(
        &self,
        times: TimeRange,
        predicate: Predicate,
        width: Nanos,
    ) -> Result<Vec<Place>> {
        let unknown = |times| Place {
            service: None,
            times,
            rows: 0,
        };
        let Some((request, plan)) = self.counting(times, predicate, by_place(width)) else {
            return Ok(vec![unknown(times)]);
        };
        let (counted, unsettled) = (plan.counted, Unsettled::default());
        let edges = times
            .without(counted)
            .into_iter()
            .filter(|edge| !edge.is_empty());
        let mut places: Vec<_> = edges.map(unknown).collect();
        for counts in self.count(request, plan, unsettled.clone()).await? {
            let starts = counts
                .column(1)
                .as_primitive::<TimestampNanosecondType>()
                .values();
            let rows = counts.column(2).as_primitive::<Int64Type>().values();
            let cells = counts
                .column(0)
                .as_string_view()
                .iter()
                .zip(starts)
                .zip(rows);
            places.extend(cells.map(|((service, &start), &rows)| Place {
                service: service.map(str::to_owned),
                times: TimeRange::window(start, width).intersection(counted),
                rows: rows as u64,
            }));
        }
        places.append(&mut unsettled.lock());
        Ok(places)
    }

    /// `None` if summaries can answer no part of it.
    fn counting(
        &self,
        times: TimeRange,
        predicate: Predicate,
        output: Output,
    ) -> Option<(ScanRequest, SummaryPlan)> {
        let request = ScanRequest::new(self.request.signal, times, predicate, output);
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
        let charged =
            SummaryScan::run(&scan, aggregation, plan, Some(unsettled)).and_then(|states| {
                std::future::ready(
                    memory
                        .try_grow(states.get_array_memory_size())
                        .map(|()| states)
                        .map_err(Into::into),
                )
            });
        charged.try_collect().await
    }
}

fn by_place(width: Nanos) -> Output {
    let keys = vec![
        Fixed::Service.into(),
        Scalar::TimeBucket { width, origin: 0 },
    ];
    Output::Groups {
        keys,
        measures: vec![Measure::CountRows],
    }
}
