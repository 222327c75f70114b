//! The old edges of a range whose bounds are exact.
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
//! And if the edge is most of its period, the rest of the period is read instead, and subtracted from those
//! counts. So the bound 12:00:01 costs one second of rows, not nine.
//!
//! Invariant: the scans of an edge share its services between them by name, so each service is in exactly one.
//! Rows that are not summarized are no business of this module.

use std::{cmp::Reverse, future::ready, sync::Arc};

use arrow::{
    array::{ArrayRef, AsArray, RecordBatch, StringViewArray},
    datatypes::Int64Type,
};
use futures::{
    StreamExt, TryStreamExt,
    stream::{self, BoxStream},
};
use itertools::{Itertools, izip};
use stratum_format::{Column, Fixed, Severity};
use stratum_model::{Kind, TimeRange};
use stratum_plan::{
    Counter, Measure, Output, Predicate, Scalar, ScanRequest, Share,
    summaries::{Place, SummaryPlan},
};
use stratum_summary::Resolution;

use super::{SummaryScan, Unsettled, summaries::time_column, weighted::Weighted};
use crate::{Result, Scan, reducer::Batcher};

type States = BoxStream<'static, Result<RecordBatch>>;

/// A period of fewer rows is read in less time than the two round trips for its counts.
const PERIOD_ROWS_MIN: f64 = 300_000.0;
/// Each task that a peer gets has their names. The busiest so many have most of the rows.
const NAMED_SERVICES_MAX: usize = 400;

/// A service and a severity.
type Label<'a> = (&'a str, Option<&'a str>);

/// What summaries say of one period's rows that pass a predicate.
#[derive(Default)]
struct PeriodCounts {
    /// Of [`Scan::count_by_label`].
    states: Vec<RecordBatch>,
    /// The services that they cannot count.
    unsettled: Vec<String>,
}

fn period_of(edge: TimeRange) -> TimeRange {
    TimeRange::window(edge.min, Resolution::TenSeconds.length())
}

impl Scan {
    /// Those beside the times that `plan` counts which are worth [narrowing](Self::read_edge).
    pub(crate) fn dense_edges(&self, plan: &SummaryPlan) -> Vec<TimeRange> {
        let is_of_one_term =
            plan.has_one_condition() && plan.leaves.iter().any(|it| it.term.is_some());
        if !is_of_one_term || self.filter.services().is_some() {
            return Vec::new();
        }
        let is_worth_it = |&edge: &TimeRange| {
            !edge.is_empty() && self.summarized_rows_in(period_of(edge)) >= PERIOD_ROWS_MIN
        };
        let edges = self.request.times.without(plan.counted).into_iter();
        edges.filter(is_worth_it).collect()
    }

    /// As if each file's rows were spread evenly over its times.
    fn summarized_rows_in(&self, times: TimeRange) -> f64 {
        let (query, signal) = (&self.query, self.filter.signal);
        let partitions = query.snapshot.partitions(&query.tenant, signal, times);
        let files = partitions
            .filter(|it| it.summarized)
            .flat_map(|it| it.files_in(times));
        files.map(|file| file.rows_in(times)).sum()
    }

    /// The states of the summarized rows of an edge.
    pub(crate) fn read_edge(&self, edge: TimeRange) -> States {
        let scan = self.clone();
        let planned = async move { scan.narrowed_scans(edge).await };
        stream::once(planned).try_flatten().boxed()
    }

    async fn narrowed_scans(&self, edge: TimeRange) -> Result<States> {
        let (request, period) = (self.within(edge).request, period_of(edge));
        let counts = tokio::try_join!(
            self.count_period(period, request.predicate.clone()),
            self.count_period(period, self.tests_of_labels())
        )?;
        let (Some(passing), all) = (counts.0, counts.1.unwrap_or_default()) else {
            return self.read_part(&request, request.predicate.clone(), None);
        };
        let untested = passing.services_as_in(&all);
        if let Some(states) = self.by_subtraction(edge, &passing, &untested).await? {
            let mut parts = Vec::from_iter(
                (states.num_rows() > 0).then(|| stream::once(ready(Ok(states))).boxed()),
            );
            if let Some(is_unsettled) = is_among(&passing.unsettled) {
                let predicate = Predicate::all([request.predicate.clone(), is_unsettled]);
                parts.push(self.read_part(&request, predicate, None)?);
            }
            return Ok(stream::select_all(parts).boxed());
        }
        self.read_narrowed(&request, passing.places(period), &untested, &[])
    }

    /// The edge's states in the services that are settled. `None` if its own rows are to be read.
    async fn by_subtraction(
        &self,
        edge: TimeRange,
        passing: &PeriodCounts,
        untested: &[String],
    ) -> Result<Option<RecordBatch>> {
        let period = period_of(edge);
        let rest = period.without(edge)[usize::from(edge.min == period.min)];
        // A partial answer may lack rows, but must not count any that are outside its times.
        if rest.max - rest.min >= edge.max - edge.min
            || passing.unsettled.len() > NAMED_SERVICES_MAX
            || self.query.partial_at.is_some()
            || self.may_count_removed_rows(period)
        {
            return Ok(None);
        }
        let request = self.count_by_label(rest, self.request.predicate.clone());
        let (places, left_out) = (passing.places(period), &passing.unsettled);
        let outside = self.read_narrowed(&request, places, untested, left_out)?;
        let memory = self.query.reserve("the rest of a period");
        let charge = |states: RecordBatch| {
            let granted = memory.try_grow(states.get_array_memory_size());
            ready(granted.map(|()| states).map_err(Into::into))
        };
        // The edge may not need a file that cannot be read. It will meet any other error again.
        let Ok(outside) = outside.and_then(charge).try_collect::<Vec<_>>().await else {
            return Ok(None);
        };
        let negated = counts_in(&outside).map(|(label, rows)| (label, -rows));
        let mut rows = counts_in(&passing.states)
            .chain(negated)
            .into_grouping_map()
            .sum();
        if rows.values().any(|&rows| rows < 0) {
            return Ok(None);
        }
        rows.retain(|_, rows| *rows > 0);

        let services = StringViewArray::from_iter_values(rows.keys().map(|it| it.0));
        let severities = StringViewArray::from_iter(rows.keys().map(|it| it.1));
        let arrays = [services, severities].map(|it| Arc::new(it) as ArrayRef);
        let mut columns = Vec::from_iter(self.labels().into_iter().zip(arrays));
        columns.push(time_column(rows.keys().map(|_| edge.min)));
        let Batcher::Groups(aggregation) = &*self.batcher else {
            unreachable!("summaries answer only for groups")
        };
        let rows = &mut Weighted::new(columns, rows.into_values());
        aggregation.states(rows, &self.query.interrupt).map(Some)
    }

    /// Whether summaries may still count rows of a period that a purge or a rule has taken out of its files,
    /// and that the request does not leave out (`query/src/visible.rs`).
    fn may_count_removed_rows(&self, period: TimeRange) -> bool {
        let (query, signal) = (&self.query, self.filter.signal);
        let mut stale = (query.snapshot).stale_regions(&query.tenant, signal, Kind::Summary);
        let hidden = query.snapshot.hidden_by_rules(&query.tenant, signal);
        stale.any(|it| it.times.overlaps(period))
            || (hidden.iter()).any(|it| period.min < it.before && it.before <= period.max)
    }

    /// Reads the labels of the `untested` services, nothing of those `left_out`, and the others in `places`.
    fn read_narrowed(
        &self,
        request: &ScanRequest,
        places: Vec<Place>,
        untested: &[String],
        left_out: &[String],
    ) -> Result<States> {
        let is_other =
            is_among(&[untested, left_out].concat()).map(|it| Predicate::NotTrue(it.into()));
        let predicate = Predicate::all([request.predicate.clone()].into_iter().chain(is_other));
        let tested = self.read_part(request, predicate, Some(places))?;
        let Some(is_untested) = is_among(untested) else {
            return Ok(tested);
        };
        let predicate = Predicate::all([self.tests_of_labels(), is_untested]);
        Ok(stream::select(tested, self.read_part(request, predicate, None)?).boxed())
    }

    /// The summarized rows of a `request`, under another `predicate`, and only in `places` if there are any.
    fn read_part(
        &self,
        request: &ScanRequest,
        predicate: Predicate,
        places: Option<Vec<Place>>,
    ) -> Result<States> {
        let share = Share::Instead(Counter::Summaries, request.times);
        let request = ScanRequest {
            predicate,
            ..request.clone()
        };
        let mut scan = Scan::new(self.query.clone(), request, self.counters.clone())?;
        scan.located = places.map(|it| Arc::new(it.into_iter().collect()));
        Ok(scan.read_share(share))
    }

    fn labels(&self) -> [Column; 2] {
        [Fixed::Service, Fixed::severity(self.filter.signal)].map(Column::Fixed)
    }

    fn tests_of_labels(&self) -> Predicate {
        let is_of_label = |test: &&Predicate| test.columns().all(|it| self.labels().contains(&it));
        Predicate::all(
            self.request
                .predicate
                .conjuncts()
                .iter()
                .filter(is_of_label)
                .cloned(),
        )
    }

    fn count_by_label(&self, times: TimeRange, predicate: Predicate) -> ScanRequest {
        let output = Output::Groups {
            keys: self.labels().map(Scalar::Column).into(),
            measures: vec![Measure::CountRows],
        };
        ScanRequest::new(self.filter.signal, times, predicate, output)
    }

    /// `None` if summaries cannot say which services have such rows.
    async fn count_period(
        &self,
        period: TimeRange,
        predicate: Predicate,
    ) -> Result<Option<PeriodCounts>> {
        let request = self.count_by_label(period, predicate);
        let scan = Scan::new(self.query.clone(), request, self.counters.clone())?;
        // There is no plan if the start of the period has expired.
        let (Some(plan), Batcher::Groups(aggregation)) =
            (SummaryPlan::new(&scan.request), &*scan.batcher)
        else {
            return Ok(None);
        };
        let places = Unsettled::default();
        let states = SummaryScan::run(&scan, aggregation, plan, Some(places.clone()));
        let states = states.try_collect().await?;
        let unsettled = places
            .lock()
            .drain(..)
            .map(|it| it.service)
            .sorted()
            .dedup()
            .collect::<Option<_>>();
        Ok(unsettled.map(|unsettled| PeriodCounts { states, unsettled }))
    }
}

impl PeriodCounts {
    /// Every place where rows may pass.
    fn places(&self, times: TimeRange) -> Vec<Place> {
        let place = |service: &str, of_errors| Place {
            service: Some(service.to_owned()),
            times,
            of_errors,
            rows: 0,
        };
        let is_error = |severity: &str| Severity::of(severity.as_bytes()).is_error();
        let counted = counts_in(&self.states)
            .map(|((service, severity), _)| (service, severity.is_some_and(is_error)))
            .dedup()
            .map(|(service, of_errors)| place(service, Some(of_errors)));
        counted
            .chain(self.unsettled.iter().map(|it| place(it, None)))
            .collect()
    }

    /// The busiest services that have as many rows here as in `all`, in order.
    fn services_as_in(&self, all: &Self) -> Vec<String> {
        let [own, all] = [self, all].map(|it| {
            let counts = counts_in(&it.states).map(|(label, rows)| (label.0, rows));
            counts.into_grouping_map().sum()
        });
        let whole = own.iter().filter(|it| all.get(it.0) == Some(it.1));
        let busiest = whole.k_smallest_by_key(NAMED_SERVICES_MAX, |it| (Reverse(*it.1), *it.0));
        busiest.map(|it| it.0.to_string()).sorted().collect()
    }
}

/// `None` if there are no `services`.
fn is_among(services: &[String]) -> Option<Predicate> {
    let names = services.iter().map(|it| it.as_str().into());
    (!services.is_empty()).then(|| Predicate::In(Fixed::Service.into(), names.collect()))
}

/// Takes the states of [`Scan::count_by_label`].
fn counts_in(states: &[RecordBatch]) -> impl Iterator<Item = (Label<'_>, i64)> {
    states.iter().flat_map(|states| {
        let [services, severities] = [0, 1].map(|it| states.column(it).as_string_view());
        let counts = states.column(2).as_primitive::<Int64Type>().values();
        izip!(services, severities, counts)
            .map(|(service, severity, &rows)| ((service.unwrap_or_default(), severity), rows))
    })
}
