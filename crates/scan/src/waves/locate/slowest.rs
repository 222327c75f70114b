//! The hours of the slowest spans that have some field's value, in any service.
//!
//! Only a service's own segment counts by both a field and the duration, and a day has 70,000 segments. Two
//! cheap counts bound what each could hold.
//!
//! 1. Count which services have the value at all. If they are few, count their segments, and that is all.
//! 2. Count how slow the slowest spans of each service and hour are, whatever their fields. That sorts the hours
//!    into [`Tier`]s. Unless the value is rare among slow spans, the row groups of the first tier have the answer,
//!    and are read sooner than its segments.
//! 3. Otherwise count the segments, best first, until the bar is above the rest.

use std::{cmp::Reverse, sync::Arc};

use futures::future::try_join_all;
use itertools::Itertools;
use stratum_format::Column;
use stratum_model::{DAY, HOUR, SpanStatus, TimeRange};
use stratum_plan::{
    Fixed, Predicate,
    summaries::{Located, Place},
};
use stratum_summary::DurationBucket;

use super::{Counted, Locator, Narrowing, Question, Step, bucket_start, is_among};
use crate::{Result, Threshold};

/// So many services' hours are counted first, and this many times more each time after that.
const FIRST_BATCH: Threshold = Threshold::new(256);
const GROWTH: usize = 4;
/// The first tier has so many times the spans that are wanted.
const FIRST_TIER: usize = 3;
/// Up to so many slow spans are sooner read than their services' segments.
const READ_SPANS_MAX: Threshold<u64> = Threshold::new(1500);
/// A bound tells only so many of a place's slowest durations apart.
const BOUND_BUCKETS_MAX: usize = 4;
/// If so many waves have given no bar, few spans pass, and they are counted without one.
const BLIND_WAVES_MAX: usize = 3;

/// Those that have a value.
pub(super) struct Services {
    places: Arc<Located>,
    /// All their spans with that value pass these.
    tests: Vec<Predicate>,
}

/// Places whose summarized spans are about equally slow at worst.
pub struct Tier {
    pub places: Located,
    /// None lasts longer, unless an earlier tier has its place too.
    pub promise: i64,
}

impl Locator<'_> {
    /// The tests that counts across all services can judge, and the others.
    fn tests(&self) -> (Vec<Predicate>, Vec<Predicate>) {
        let columns = [Fixed::Service, Fixed::Status, Fixed::Duration].map(Column::Fixed);
        let tests = self.scan.request.predicate.conjuncts().iter().cloned();
        tests.partition(|test| test.columns().all(|it| columns.contains(&it)))
    }

    pub(super) fn first_step_for_slowest(&self) -> Step {
        let (_, of_fields) = self.tests();
        if of_fields.is_empty() || self.scan.filter.services().is_some() {
            return Step::Count;
        }
        // Nearly every service has a span without some value.
        let is_value = |test: &Predicate| {
            let plan = self.plan(by_day(test.clone(), self.scan.request.times));
            !matches!(test, Predicate::Not(_) | Predicate::NotTrue(_))
                && plan.is_some_and(|(_, plan)| plan.leaves.iter().all(|it| it.term.is_some()))
        };
        (of_fields.into_iter().find(is_value)).map_or(Step::Bound(None), Step::FindServices)
    }

    /// `None` if their segments are so few that they are best counted at once.
    pub(super) async fn services_with(
        &mut self,
        value: Predicate,
        times: TimeRange,
    ) -> Result<Option<Narrowing>> {
        let places = self.places(by_day(value, times)).await?;
        let segments = |(place, _): &Counted| {
            let hours = place.times.max.abs_diff(place.times.min) / HOUR as u64 + 1;
            if place.rows > 0 {
                hours.min(place.rows)
            } else {
                hours
            }
        };
        if places.iter().map(segments).sum::<u64>() <= FIRST_BATCH.get() as u64 {
            return Ok(None);
        }
        let narrowing = Narrowing::to(&places);
        self.next = Step::Bound(Some(Arc::new(Services {
            places: narrowing.located.clone(),
            tests: tests_of(&places),
        })));
        Ok(Some(narrowing))
    }

    /// Without a bar, every duration would be counted.
    pub(super) fn can_bound(&self, waves: usize) -> bool {
        waves > 0 && self.top_k.bar() > 0 || waves >= BLIND_WAVES_MAX
    }

    /// The hours of `services` in which any span reaches the bar.
    pub(super) async fn bound(
        &mut self,
        services: Option<Arc<Services>>,
        times: TimeRange,
        waves: usize,
    ) -> Result<Option<Narrowing>> {
        let of_services = services.iter().flat_map(|it| it.tests.clone());
        let question = Question {
            predicate: Predicate::all(self.tests().0.into_iter().chain(of_services)),
            buckets_max: BOUND_BUCKETS_MAX,
            ..self.question(times, HOUR)
        };
        let mut bounds = self.places(question).await?;
        bounds.retain(
            |(place, _)| match (&services, &place.service, place.of_errors) {
                (Some(all), Some(service), Some(of_errors)) => {
                    all.places.may_have(service, of_errors, place.times)
                }
                _ => true,
            },
        );
        if !self.has_room_for(&bounds) {
            return Ok(None);
        }
        bounds.sort_by_cached_key(|it| Reverse(promise(it)));
        let narrowing = Narrowing {
            tiers: tiers(&bounds, FIRST_TIER * self.top_k.top.rows),
            ..Narrowing::to(&bounds)
        };
        self.next = Step::CountBounded(bounds.into(), waves);
        Ok(Some(narrowing))
    }

    /// Whether too many of their spans reach the bar to be read.
    pub(super) fn are_loose(&self, bounds: &[Counted]) -> bool {
        let bar = self.top_k.bar();
        let reaching = bounds.iter().take_while(|it| promise(it) >= bar);
        reaching.map(|it| it.0.rows).sum::<u64>() > READ_SPANS_MAX.get()
    }

    /// The places of the slowest spans that pass in `times`, by the hour.
    pub(super) async fn slowest(&self, times: TimeRange) -> Result<Option<Vec<Counted>>> {
        let mut places = self.places(self.question(times, HOUR)).await?;
        self.keep_leading(&mut places);
        Ok(self.has_room_for(&places).then_some(places))
    }

    /// The same, within `bounds`, which have the most promising first.
    pub(super) async fn best_first(&self, bounds: &[Counted]) -> Result<Option<Vec<Counted>>> {
        let (unsettled, bounds) =
            bounds.split_at(bounds.partition_point(|it| promise(it) == i64::MAX));
        let unknown = |(place, _): &Counted| {
            (
                Place {
                    rows: 0,
                    ..place.clone()
                },
                None,
            )
        };
        let mut places = Vec::from_iter(unsettled.iter().map(unknown));
        let mut left = Vec::from_iter(bounds.iter().unique_by(|it| (it.0.times, &it.0.service)));
        let mut batch = FIRST_BATCH.get();
        loop {
            let bar = bucket_start(self.top_k.bar());
            left.retain(|it| it.1 >= Some(bar));
            if left.is_empty() {
                return Ok(self.has_room_for(&places).then_some(places));
            }
            let next = left.drain(..batch.min(left.len()));
            let hours = next
                .filter_map(|(it, _)| Some((it.times, it.service.clone()?)))
                .into_group_map();
            let count = |(hour, services): (_, Vec<_>)| {
                self.places(self.question(hour, HOUR).in_services(&services))
            };
            let each = hours.into_iter().map(count).collect_vec();
            places.extend(try_join_all(each).await?.concat());
            self.keep_leading(&mut places);
            batch *= GROWTH;
        }
    }
}

/// Tests of the service and the status that the rows of all these places pass.
fn tests_of(places: &[Counted]) -> Vec<Predicate> {
    let services: Option<Vec<_>> = places
        .iter()
        .map(|it| it.0.service.clone())
        .unique()
        .collect();
    // Negated twice, or each service's own segments would be read, in place of the one that has them all.
    let among =
        services.map(|it| Predicate::NotTrue(Predicate::NotTrue(is_among(&it).into()).into()));
    let are_errors = places.iter().all(|it| it.0.of_errors == Some(true));
    let has_failed = are_errors.then(|| Predicate::equals(Fixed::Status, SpanStatus::Error.name()));
    among.into_iter().chain(has_failed).collect()
}

fn by_day(predicate: Predicate, times: TimeRange) -> Question {
    Question {
        predicate,
        times,
        width: DAY,
        buckets_max: 0,
    }
}

/// The longest that one of these spans may last.
fn promise((_, least): &Counted) -> i64 {
    least.map_or(i64::MAX, |it| *DurationBucket::of(it).durations().end())
}

/// `bounds` have the most promising first. The first tier has so many `spans`, and each later one more.
fn tiers(mut bounds: &[Counted], mut spans: usize) -> Vec<Tier> {
    let mut tiers = Vec::new();
    while let Some(best) = bounds.first() {
        let mut sum = 0;
        let is_last = |(place, _): &Counted| {
            sum += place.rows as usize;
            sum >= spans
        };
        let count = bounds
            .iter()
            .position(is_last)
            .map_or(bounds.len(), |it| it + 1);
        tiers.push(Tier {
            places: bounds[..count].iter().map(|it| it.0.clone()).collect(),
            // A file that is not summarized is in the first, and may have any span.
            promise: if tiers.is_empty() {
                i64::MAX
            } else {
                promise(best)
            },
        });
        (bounds, spans) = (&bounds[count..], spans.saturating_mul(GROWTH));
    }
    tiers
}
