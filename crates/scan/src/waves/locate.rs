//! Finds rows by their counts: the newest few that match, or the slowest.
//!
//! Footers cannot say where a rare word is, or a slow span of one host, without every file being
//! opened. Summaries can count them by service, severity and period, and rows then need be read only where a
//! count is not zero, or where summaries could not tell.
//!
//! 1. For the newest or the oldest, count the nearest times by ten seconds, and then by the hour a day, a
//!    month and the rest, until there are enough. For the slowest, count by the hour and by duration, and only
//!    what reaches the bar. That gives a duration which enough spans reach, and so a higher bar (`slowest`).
//! 2. Count the hours that are needed again, by ten seconds.
//!
//! Invariant: this only narrows a scan, which still tests every row that it reads. Files that are
//! not summarized are read as ever.

mod slowest;

use std::{collections::BTreeMap, mem, sync::Arc};

use arrow::{
    array::{Array, AsArray, RecordBatch},
    datatypes::{Int64Type, TimestampNanosecondType},
};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use itertools::Itertools;
use stratum_format::Severity;
use stratum_model::{DAY, HOUR, Nanos, SECOND, TimeRange};
use stratum_plan::{
    Comparison, Fixed, Measure, Output, Predicate, Scalar, ScanRequest,
    summaries::{Located, Place, SummaryPlan, keep_first},
};
use stratum_summary::DurationBucket;

pub(super) use self::slowest::Tier;
use super::horizon::Spread;
use crate::{
    Result, Scan, Threshold,
    aggregate::{SummaryScan, Unsettled, counts_of_values},
    reducer::Batcher,
    top_k::{First, TopK},
};

/// The finest period that summaries count by.
const FINEST: Nanos = 10 * SECOND;
/// How many times as many days each stage counts as the last.
const GROWTH: Nanos = 32;
/// In a few services, a round trip costs more than the finer counts of so long a time.
const SHORT: Nanos = 3 * HOUR;
/// A common word has a count in every period of thousands of services, and enough rows in one period.
const SHORT_IN_ANY_SERVICE: Nanos = 20 * SECOND;
/// Each costs a few requests. Rows that are spread over more are left to footers and bloom filters.
const REFINED_HOURS_MAX: Threshold = Threshold::new(48);
/// With more, naming them would save no reads.
const NAMED_SERVICES_MAX: Threshold = Threshold::new(100);
/// As at the two ends of an exact range.
const UNSURE_PLACES_FEW: usize = 2;
/// With its service's name, and what [`Located`] makes of it.
const BYTES_PER_PLACE: usize = 160;

/// Some rows of a place. If they are spans that were counted by duration, the least that each lasts.
type Counted = (Place, Option<i64>);

/// Counts a scan's rows in steps, each of which says more closely where the first are.
#[derive(Clone)]
pub(super) struct Locator<'a> {
    scan: Scan,
    top_k: &'a TopK,
    next: Step,
    /// Those of the rows that pass, once they have been counted.
    places: Option<Arc<[Counted]>>,
    /// How many of the first rows are in the times that were first counted, or after them.
    missing: usize,
}

#[derive(Clone)]
enum Step {
    /// For the slowest in any service: which services have a value.
    FindServices(Predicate),
    /// Then how slow any spans of those are, or of all.
    Bound(Option<Arc<slowest::Services>>),
    /// Then, if a wave after so many has left much, those services' hours.
    CountBounded(Arc<[Counted]>, usize),
    Count,
    Refine,
    Done,
}

/// What is still unread when a step begins.
#[derive(Clone, Copy)]
pub(super) struct Unknown {
    /// Holds its summarized rows.
    pub times: TimeRange,
    /// None of it is above this.
    pub promise: i64,
    /// Enough rows should reach this score, unless it is the greatest.
    pub expected: i64,
    /// So many have been read.
    pub waves: usize,
}

/// What a step has learnt.
pub(super) struct Narrowing {
    pub located: Arc<Located>,
    /// If there are any, they share all those places, the most promising first.
    pub tiers: Vec<Tier>,
}

impl Narrowing {
    fn to(places: &[Counted]) -> Self {
        Self {
            located: Arc::new(places.iter().map(|it| it.0.clone()).collect()),
            tiers: Vec::new(),
        }
    }
}

/// What to count, by service, period and severity.
#[derive(Clone)]
struct Question {
    predicate: Predicate,
    times: TimeRange,
    /// Of the periods.
    width: Nanos,
    /// Unless it is 0, spans are counted by duration too, and only those that may reach the bar. A place's
    /// faster spans are then counted with the last of so many of its slowest buckets.
    buckets_max: usize,
}

impl Question {
    fn in_services(self, names: &[String]) -> Self {
        Self {
            predicate: Predicate::all([self.predicate, is_among(names)]),
            ..self
        }
    }
}

fn is_among(services: &[String]) -> Predicate {
    let names = services.iter().map(|name| name.as_str().into());
    Predicate::In(Fixed::Service.into(), names.collect())
}

impl<'a> Locator<'a> {
    pub fn new(scan: Scan, top_k: &'a TopK) -> Self {
        let mut locator = Self {
            scan,
            top_k,
            next: Step::Count,
            places: None,
            missing: top_k.top.rows,
        };
        if !locator.scan.trusts_counts {
            locator.give_up();
        } else if top_k.top.first == First::Slowest {
            locator.next = locator.first_step_for_slowest();
        }
        locator
    }

    pub fn has_counted(&self) -> bool {
        self.places.is_some()
    }

    pub fn give_up(&mut self) {
        self.next = Step::Done;
    }

    /// Whether it has a step to take once so many `waves` have been read.
    pub fn has_step_after(&self, waves: usize) -> bool {
        match &self.next {
            Step::FindServices(_) | Step::Refine => true,
            Step::Bound(_) => self.can_bound(waves),
            Step::CountBounded(bounds, after) => waves > *after && self.are_loose(bounds),
            Step::Count => waves > 0 || self.top_k.top.first != First::Slowest,
            Step::Done => false,
        }
    }

    /// Whether counts by term are likely to settle the predicate, which reads no service's segments.
    pub fn needs_only_terms(&self) -> bool {
        let plan = self.plan(self.question(self.scan.request.times, HOUR));
        let has_term = |plan: &SummaryPlan| plan.leaves.iter().any(|it| it.term.is_some());
        plan.is_some_and(|(_, plan)| plan.has_one_condition() && has_term(&plan))
    }

    fn counted_places(&self) -> impl Iterator<Item = &Place> {
        self.places
            .iter()
            .flat_map(|all| all.iter().map(|it| &it.0))
    }

    /// How many places surely have some of the first rows.
    pub fn sure_places(&self) -> usize {
        self.counted_places().filter(|it| it.rows > 0).count()
    }

    /// The score that so many counted `rows` below `promise` reach, or that all do.
    pub fn horizon(&self, promise: i64, rows: usize) -> i64 {
        let (top, unread) = (self.top_k.top, self.top_k.top.up_to(promise));
        let places = self.counted_places();
        let sure = places.filter(|it| it.rows > 0 && it.times.overlaps(unread));
        let spreads = Vec::from_iter(sure.map(|it| Spread::new(top, it.times, unread, it.rows)));
        let last = spreads.iter().map(|it| it.worst).min();
        // A few short places that counts could not judge are not worth a wave of their own.
        let unsure = self.counted_places().filter(|it| it.rows == 0);
        let is_few = |(place, number): (&Place, _)| number < UNSURE_PLACES_FEW && !is_long(place);
        match unsure.zip(0..).all(is_few) {
            true => Spread::horizon(&spreads, rows),
            false => last.map_or(i64::MAX, |last| last.max(Spread::horizon(&spreads, rows))),
        }
    }

    /// Says more closely where the first of the `unknown` rows are. `None` if summaries cannot.
    pub async fn step(&mut self, unknown: Unknown) -> Result<Option<Narrowing>> {
        let Unknown { times, promise, .. } = unknown;
        let (top, step) = (self.top_k.top, mem::replace(&mut self.next, Step::Done));
        // Whole periods are the cheapest to count. The rows that come before those have all been found.
        let unread = top.promise(TimeRange::window(top.score(promise), FINEST));
        if !self.has_counted() {
            self.missing = (top.rows - self.top_k.count_above(unread)).max(1);
        }
        let hours = TimeRange::window(times.min, HOUR).hull(TimeRange::window(times.max, HOUR));
        let times = (self.scan.request.times)
            .intersection(hours)
            .intersection(top.up_to(unread));
        if times.is_empty() || self.plan(self.question(hours, HOUR)).is_none() {
            return Ok(None);
        }
        let places = match step {
            Step::FindServices(value) => match self.services_with(value, times).await? {
                Some(narrowing) => return Ok(Some(narrowing)),
                None => self.slowest(times).await?,
            },
            Step::Bound(services) if self.top_k.bar() > 0 => {
                return self.bound(services, times, unknown.waves).await;
            }
            Step::CountBounded(bounds, _) => self.best_first(&bounds).await?,
            Step::Refine => Some(self.refined().await?),
            _ if top.first == First::Slowest => self.slowest(times).await?,
            _ => self.nearest(times, unknown.expected).await?,
        };
        let Some(places) = places else {
            return Ok(None);
        };
        if !self.has_counted() && places.iter().any(|it| is_coarse(&it.0)) {
            self.next = Step::Refine;
        }
        Ok(Some(Narrowing::to(self.places.insert(places.into()))))
    }

    /// The places of the first rows in `times`. Enough are `expected` to reach that score.
    async fn nearest(&self, mut times: TimeRange, expected: i64) -> Result<Option<Vec<Counted>>> {
        let (mut places, mut at_once) = (Vec::new(), 2);
        let length_of = |it: TimeRange| it.max.saturating_sub(it.min);
        let mut fine = Some(length_of(times)).filter(|&it| it <= SHORT);
        if self.scan.filter.services().is_none() {
            // The nearest periods tell how common it is, and so how much more to count.
            let expected = self.top_k.top.promise(times).saturating_sub(expected);
            let first = self.stage(
                &mut times,
                expected.clamp(SHORT_IN_ANY_SERVICE, SHORT),
                FINEST,
            );
            let length = length_of(first.times);
            places = self.places(first).await?;
            let rows: u64 = places.iter().map(|it| it.0.rows).sum();
            let needed = length
                .saturating_mul(2 * self.missing as Nanos)
                .checked_div(rows as Nanos);
            (fine, at_once) = (
                needed.filter(|&it| it <= SHORT),
                if rows == 0 { 3 } else { 1 },
            );
        }
        let mut stages = Vec::from_iter(fine.map(|length| self.stage(&mut times, length, FINEST)));
        let mut length = DAY;
        while !times.is_empty() {
            stages.push(self.stage(&mut times, length, HOUR));
            length = length.saturating_mul(GROWTH);
        }
        stages.retain(|it| !it.times.is_empty());
        let stages = Vec::from_iter(stages.into_iter().map(|it| self.places(it)));
        let mut stages = stream::iter(stages).buffered(at_once);
        while !self.keep_leading(&mut places)
            && self.has_room_for(&places)
            && let Some(mut more) = stages.try_next().await?
        {
            places.append(&mut more);
        }
        Ok(self.has_room_for(&places).then_some(places))
    }

    /// For the nearest of the times that are `left`, which it takes: at least this `length`, in whole periods.
    fn stage(&self, left: &mut TimeRange, length: Nanos, width: Nanos) -> Question {
        let top = self.top_k.top;
        let end = TimeRange::window(top.score(top.promise(*left).saturating_sub(length)), width);
        let reach = top.window(top.promise(end)).hull(end);
        let rest = left.without(reach)[usize::from(top.first == First::Oldest)];
        self.question(mem::replace(left, rest).intersection(reach), width)
    }

    /// Counts only save work, so a lack of memory for them is no failure.
    fn has_room_for(&self, places: &[Counted]) -> bool {
        let memory = self.scan.query.reserve("places");
        memory.try_grow(places.len() * BYTES_PER_PLACE).is_ok()
    }

    /// The same rows, in the finest periods. An hour that has no sure row stays as it is, since finer
    /// counts tell no more than coarse ones.
    async fn refined(&self) -> Result<Vec<Counted>> {
        let mut places = self.places.as_deref().unwrap_or_default().to_vec();
        let coarse = places.iter().filter(|it| is_coarse(&it.0));
        let mut hours: BTreeMap<_, _> = coarse.map(|it| (it.0.times, Vec::new())).collect();
        if hours.len() > REFINED_HOURS_MAX.get() {
            return Ok(places);
        }
        places.retain(|(place, _)| {
            let hour = hours.iter_mut().find(|it| it.0.covers(place.times));
            hour.map(|it| it.1.push(place.service.clone())).is_none()
        });
        let again = hours.into_iter().map(|(hour, services)| {
            let names: Option<Vec<_>> = services.into_iter().unique().collect();
            let question = self.question(hour, FINEST);
            let is_few =
                |it: &Vec<_>| question.buckets_max > 0 || it.len() <= NAMED_SERVICES_MAX.get();
            self.places(match names.filter(is_few) {
                Some(names) => question.in_services(&names),
                None => question,
            })
        });
        places.extend(try_join_all(again.collect_vec()).await?.concat());
        self.keep_leading(&mut places);
        Ok(places)
    }

    /// For the rows that pass the scan's predicate.
    fn question(&self, times: TimeRange, width: Nanos) -> Question {
        Question {
            predicate: self.scan.request.predicate.clone(),
            times,
            width,
            buckets_max: if self.top_k.top.first == First::Slowest {
                usize::MAX
            } else {
                0
            },
        }
    }

    /// Every place where summarized files may have a row that passes.
    ///
    /// A period that a bound cuts has millions of rows of all services, so it is counted whole. Its places
    /// are not [sure](Self::is_sure).
    async fn places(&self, question: Question) -> Result<Vec<Counted>> {
        let whole = question.times.whole_windows(FINEST);
        if self.scan.filter.services().is_some() {
            return self.places_within(question).await;
        }
        let period = |time| TimeRange::window(time, FINEST);
        let edges = question
            .times
            .without(whole)
            .into_iter()
            .filter(|it| !it.is_empty());
        let edges = edges.map(|it| (period(it.min).hull(period(it.max)), FINEST));
        let parts = edges
            .chain([(whole, question.width)])
            .filter(|it| !it.0.is_empty());
        let count = |(times, width)| {
            self.places_within(Question {
                times,
                width,
                ..question.clone()
            })
        };
        Ok(try_join_all(parts.map(count).collect_vec())
            .await?
            .into_iter()
            .concat())
    }

    /// Whether all the rows that were counted there are within the scan's times.
    fn is_sure(&self, place: &Place) -> bool {
        self.scan.request.times.covers(place.times)
    }

    async fn places_within(&self, question: Question) -> Result<Vec<Counted>> {
        let Question {
            times,
            width,
            buckets_max,
            ..
        } = question;
        let unknown = |times| Place {
            service: None,
            times,
            of_errors: None,
            rows: 0,
        };
        let Some((request, plan)) = self.plan(question) else {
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
                None => {
                    for (row, buckets) in &counts_of_values(states.column(3)).chunk_by(|it| it.0) {
                        let buckets = buckets.map(|(_, value, rows)| (value as i64, rows));
                        let buckets = slowest_buckets(buckets.collect(), buckets_max).into_iter();
                        places
                            .extend(buckets.map(|(value, rows)| {
                                (place(row, rows), Some(bucket_start(value)))
                            }));
                    }
                }
            }
        }
        places.extend(unsettled.lock().drain(..).map(|place| (place, None)));
        self.scan.log_step(format_args!(
            "counted {} s by {} s: {} places, {} unsure, {} rows",
            times.max.saturating_sub(times.min) / SECOND + 1,
            width / SECOND,
            places.len(),
            places.iter().filter(|it| it.0.rows == 0).count(),
            places.iter().map(|it| it.0.rows).sum::<u64>()
        ));
        Ok(places)
    }

    /// `None` if summaries can answer no part of it.
    fn plan(&self, question: Question) -> Option<(ScanRequest, SummaryPlan)> {
        let Question {
            predicate,
            times,
            width,
            buckets_max,
        } = question;
        let (signal, mut tests) = (self.scan.request.signal, vec![predicate]);
        let measure = if buckets_max > 0 {
            let least = Some(bucket_start(self.top_k.bar())).filter(|&least| least > 0);
            tests.extend(least.map(|least| {
                let is = |so| Predicate::Compare(Fixed::Duration.into(), so, least.into());
                match self.top_k.top.null_score >= least {
                    true => Predicate::NotTrue(is(Comparison::Below).into()),
                    false => is(Comparison::AtLeast),
                }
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
                Fixed::severity(signal).into(),
            ],
            measures: vec![measure],
        };
        let request = ScanRequest::new(signal, times, Predicate::all(tests), output);
        SummaryPlan::new(&request).map(|plan| (request, plan))
    }

    /// The partial states that summaries alone give.
    async fn count(
        &self,
        request: ScanRequest,
        plan: SummaryPlan,
        unsettled: Unsettled,
    ) -> Result<Vec<RecordBatch>> {
        let scan = Scan::new(self.scan.query.clone(), request, self.scan.counters.clone())?;
        let Batcher::Groups(aggregation) = &*scan.batcher else {
            unreachable!("it asks for groups")
        };
        let memory = scan.query.reserve("counts");
        let charge = |states: RecordBatch| {
            let granted = memory.try_grow(states.get_array_memory_size());
            std::future::ready(granted.map(|()| states).map_err(Into::into))
        };
        let states = SummaryScan::run(&scan, aggregation, plan, Some(unsettled));
        states.and_then(charge).try_collect().await
    }

    /// If the places surely have enough rows, drops those that cannot have one of the first, and returns
    /// true.
    fn keep_leading(&self, places: &mut Vec<Counted>) -> bool {
        let (first, rows) = (self.top_k.top.first, self.missing);
        if first != First::Slowest {
            let (mut sure, mut edges): (Vec<_>, Vec<_>) = places
                .drain(..)
                .map(|it| it.0)
                .partition(|it| self.is_sure(it));
            let is_cut = keep_first(&mut sure, rows, first == First::Newest);
            let promise = |place: &Place| self.top_k.top.promise(place.times);
            let last = sure.iter().map(promise).min().filter(|_| is_cut);
            edges.retain(|it| Some(promise(it)) >= last);
            places.extend(sure.into_iter().chain(edges).map(|place| (place, None)));
            return is_cut;
        }
        places.sort_unstable_by_key(|(_, least)| std::cmp::Reverse(*least));
        let mut sure = 0;
        let is_enough = |(place, _): &&Counted| {
            sure += if self.is_sure(place) { place.rows } else { 0 };
            sure >= rows as u64
        };
        let Some(&(_, Some(bar))) = places.iter().find(is_enough) else {
            return false;
        };
        self.top_k.raise_bar(bar);
        places.retain(|(_, least)| least.is_none_or(|least| least >= bar));
        true
    }
}

/// Takes durations with their counts. The last that is kept gets the counts of all those that are not.
fn slowest_buckets(mut buckets: Vec<(i64, u64)>, count: usize) -> Vec<(i64, u64)> {
    if buckets.len() > count {
        buckets.sort_unstable_by(|a, b| b.cmp(a));
        buckets[count - 1].1 += buckets.drain(count..).map(|it| it.1).sum::<u64>();
    }
    buckets
}

/// The least duration that summaries count together with this one.
fn bucket_start(duration: i64) -> i64 {
    *DurationBucket::of(duration).durations().start()
}

/// Whether finer counts would say more of it.
fn is_coarse(place: &Place) -> bool {
    place.rows > 0 && is_long(place)
}

fn is_long(place: &Place) -> bool {
    place.times.max.abs_diff(place.times.min) >= FINEST as u64
}
