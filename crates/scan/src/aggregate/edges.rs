//! The old edges of a range whose bounds are exact, where there are no timelines or a few services are named.
//!
//! Summaries count by ten seconds, so the rows of a period that a bound cuts through must be read. For a
//! search of all services those are millions of bodies. But the period's own counts settle most services:
//!
//! | of its rows in the whole period, there pass | what is read of the edge |
//! |---|---|
//! | none | nothing |
//! | all, as is usual for a negated word | the times and the levels |
//! | some | all that the request tests |
//!
//! What is tested is remembered for nearby bounds (`match_lists`).
//!
//! Invariant: an edge's summarized rows are read by two scans, of which one names some services and the
//! other leaves out exactly those. Rows that are not summarized are no business of this module.

use std::{cmp::Reverse, collections::HashMap, sync::Arc};

use arrow::{
    array::{AsArray, RecordBatch},
    datatypes::Int64Type,
};
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use itertools::{Itertools, izip};
use stratum_format::{Column, Fixed, Severity};
use stratum_model::{Entry, TimeRange};
use stratum_plan::{
    Counter, Measure, Output, Predicate, ScanRequest, Share,
    summaries::{Located, Place, SummaryPlan},
};
use stratum_summary::Resolution;

use super::{Aggregation, SummaryScan, Unsettled};
use crate::{Result, Scan, Threshold, reducer::Batcher};

type States = BoxStream<'static, Result<RecordBatch>>;

/// A period of fewer rows is read in less time than the two round trips for its counts.
const PERIOD_ROWS_MIN: f64 = 300_000.0;
/// Each task that a peer gets has their names. The busiest so many have most of the rows.
const UNTESTED_SERVICES_MAX: Threshold = Threshold::new(400);

pub(super) fn period_of(edge: TimeRange) -> TimeRange {
    TimeRange::window(edge.min, Resolution::TenSeconds.length())
}

impl Scan {
    fn is_worth_narrowing(&self, plan: &SummaryPlan, edge: TimeRange) -> bool {
        let period = period_of(edge);
        // As if each file's rows were spread evenly over its times.
        let rows = self
            .summarized_files_in(period)
            .map(|it| it.rows_in(period));
        plan.has_one_condition()
            && plan.leaves.iter().any(|it| it.term.is_some())
            && self.filter.services().is_none()
            && rows.sum::<f64>() >= PERIOD_ROWS_MIN
    }

    pub(super) fn summarized_files_in(
        &self,
        times: TimeRange,
    ) -> impl Iterator<Item = &Arc<Entry>> {
        let (query, signal) = (&self.query, self.filter.signal);
        let partitions = query.snapshot.partitions(&query.tenant, signal, times);
        (partitions.filter(|it| it.summarized)).flat_map(move |it| it.files_in(times))
    }

    /// The states of the summarized rows of an edge beside the times that `plan` counts. `None` if a plain scan
    /// does as well.
    pub(crate) fn read_edge(
        &self,
        aggregation: &Arc<Aggregation>,
        plan: &SummaryPlan,
        edge: TimeRange,
    ) -> Option<States> {
        self.summarized_files_in(edge)
            .next()
            .filter(|_| !edge.is_empty())?;
        if !self.is_worth_narrowing(plan, edge) {
            let has_lists = aggregation.can_count_lists(self, edge);
            return has_lists.then(|| aggregation.count_lists(self.within(edge)));
        }
        let (scan, aggregation) = (self.clone(), aggregation.clone());
        let planned = async move { scan.narrowed_scans(&aggregation, edge).await };
        Some(stream::once(planned).try_flatten().boxed())
    }

    fn read_summarized(self, aggregation: &Arc<Aggregation>) -> States {
        match aggregation.can_count_lists(&self, self.request.times) {
            true => aggregation.count_lists(self),
            false => self.read_share(Share::Instead(Counter::Summaries, self.request.times)),
        }
    }

    async fn narrowed_scans(
        &self,
        aggregation: &Arc<Aggregation>,
        edge: TimeRange,
    ) -> Result<States> {
        let (predicate, period) = (&self.request.predicate, period_of(edge));
        let labels = [Fixed::Service, Fixed::severity(self.filter.signal)].map(Column::Fixed);
        let is_of_label = |test: &&Predicate| test.columns().all(|it| labels.contains(&it));
        let of_labels = Predicate::all(predicate.conjuncts().iter().filter(is_of_label).cloned());
        let (mut passing, all) = tokio::try_join!(
            self.count_period(period, predicate),
            self.count_period(period, &of_labels)
        )?;

        let (passing_rows, all_rows) = (rows_by_service(&passing), rows_by_service(&all));
        let whole = passing_rows
            .iter()
            .filter(|it| all_rows.get(it.0) == Some(it.1));
        let busiest =
            whole.k_smallest_by_key(UNTESTED_SERVICES_MAX.get(), |it| (Reverse(*it.1), *it.0));
        let names = busiest.map(|it| it.0.to_string()).sorted().collect_vec();
        passing
            .retain(|it| (it.service.as_ref()).is_none_or(|it| names.binary_search(it).is_err()));

        let read = |predicate, located: Option<Located>| -> Result<_> {
            let request = ScanRequest {
                times: edge,
                predicate,
                ..ScanRequest::clone(&self.request)
            };
            let mut scan = Scan::new(self.query.clone(), request, self.counters.clone())?;
            scan.located = located.map(Arc::new);
            Ok(scan.read_summarized(aggregation))
        };
        let located = Some(passing.iter().collect());
        if names.is_empty() {
            return read(predicate.clone(), located);
        }
        let names = names.into_iter().map(Into::into).collect();
        let is_named = Predicate::In(Fixed::Service.into(), names);
        let is_other = Predicate::NotTrue(is_named.clone().into());
        let tested = read(Predicate::all([predicate.clone(), is_other]), located)?;
        let untested = read(Predicate::all([of_labels, is_named]), None)?;
        Ok(stream::select(tested, untested).boxed())
    }

    /// Every place in one period where summarized rows may pass.
    async fn count_period(&self, times: TimeRange, predicate: &Predicate) -> Result<Vec<Place>> {
        let signal = self.filter.signal;
        let output = Output::Groups {
            keys: vec![Fixed::Service.into(), Fixed::severity(signal).into()],
            measures: vec![Measure::CountRows],
        };
        let request = ScanRequest::new(signal, times, predicate.clone(), output);
        let scan = Scan::new(self.query.clone(), request, self.counters.clone())?;
        let place = |service, of_errors, rows| Place {
            of_errors,
            rows,
            ..Place::unknown(service, times)
        };
        // There is no plan if the start of the period has expired.
        let (Some(plan), Batcher::Groups(aggregation)) =
            (SummaryPlan::new(&scan.request), &*scan.batcher)
        else {
            return Ok(vec![place(None, None, 0)]);
        };
        let (mut places, unsettled) = (Vec::new(), Unsettled::default());
        let mut all_states = SummaryScan::run(&scan, aggregation, plan, Some(unsettled.clone()));
        while let Some(states) = all_states.try_next().await? {
            let [services, severities] = [0, 1].map(|it| states.column(it).as_string_view());
            let counts = states.column(2).as_primitive::<Int64Type>().values();
            places.extend(
                izip!(services, severities, counts).map(|(service, severity, &rows)| {
                    let is_error =
                        severity.is_some_and(|it| Severity::of(it.as_bytes()).is_error());
                    place(service.map(str::to_owned), Some(is_error), rows as u64)
                }),
            );
        }
        places.append(&mut unsettled.lock());
        Ok(places)
    }
}

/// Of the services whose rows are all counted.
fn rows_by_service(places: &[Place]) -> HashMap<&str, u64> {
    let (mut rows, mut uncounted) = (HashMap::new(), Vec::new());
    for place in places {
        match (place.service.as_deref(), place.rows) {
            (None, _) => return HashMap::new(),
            (Some(service), 0) => uncounted.push(service),
            (Some(service), more) => *rows.entry(service).or_default() += more,
        }
    }
    uncounted.into_iter().for_each(|it| _ = rows.remove(it));
    rows
}
