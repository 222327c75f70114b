//! The hours of the slowest spans that have some field's value, in any service.
//!
//! Only a service's own segment counts by both a field and the duration, and a day has 70,000 segments. But two
//! cheap counts bound what each could hold: which have the value at all, and how slow the slowest spans of each
//! are, whatever their fields. So the segments are counted best first, until the bar is above the rest.

use std::{cmp::Reverse, collections::HashMap, pin::pin};

use futures::future::{Either, select, try_join_all};
use itertools::Itertools;
use stratum_format::Column;
use stratum_model::{HOUR, TimeRange};
use stratum_plan::{
    Fixed, Predicate,
    summaries::{Located, Place},
};

use super::{Counted, Locator, Question, bucket_start};
use crate::Result;

/// So many services' hours are counted first, and this many times more each time after that.
const FIRST_BATCH: usize = 256;
const GROWTH: usize = 4;

impl Locator<'_> {
    /// The places of the slowest spans in `times`, by the hour.
    pub(super) async fn slowest(&self, times: TimeRange) -> Result<Option<Vec<Counted>>> {
        let question = self.question(times, HOUR);
        let mut places = match self.bounds(&question).await? {
            Some(bounds) => self.best_first(&question, bounds).await?,
            None => self.places(question).await?,
        };
        self.keep_leading(&mut places);
        Ok(self.has_room_for(&places).then_some(places))
    }

    /// The places that may have a span that passes, with how slow any of their spans is. `None` if they are
    /// sooner counted outright.
    async fn bounds(&self, question: &Question) -> Result<Option<Vec<Counted>>> {
        let reads_only = |test: &Predicate, columns: &[Fixed]| {
            (test.columns()).all(|it| matches!(it, Column::Fixed(it) if columns.contains(&it)))
        };
        let tests = question.predicate.conjuncts().iter().cloned();
        let (cheap, of_fields): (Vec<_>, Vec<_>) =
            tests.partition(|it| reads_only(it, &[Fixed::Service, Fixed::Status, Fixed::Duration]));
        // Without a bar, every duration would be counted. Few spans pass then, or there would be one.
        if of_fields.is_empty() || self.scan.filter.services().is_some() || self.top_k.bar() <= 0 {
            return Ok(None);
        }
        let asking = |predicate, is_by_duration| Question {
            predicate,
            is_by_duration,
            ..question.clone()
        };
        let is_of_terms = |it: &Question| {
            let plan = self.plan(it.clone());
            plan.is_some_and(|(_, plan)| plan.leaves.iter().all(|leaf| leaf.term.is_some()))
        };
        let any_slow = pin!(self.places(asking(Predicate::all(cheap), true)));
        let Some(of_terms) = of_fields
            .into_iter()
            .map(|it| asking(it, false))
            .find(is_of_terms)
        else {
            return any_slow.await.map(Some);
        };
        let (present, any_slow) = match select(pin!(self.places(of_terms)), any_slow).await {
            Either::Left((present, any_slow)) => (present?, Either::Left(any_slow)),
            Either::Right((any_slow, present)) => {
                (present.await?, Either::Right(async { any_slow }))
            }
        };
        if present.len() <= FIRST_BATCH {
            return Ok(None);
        }
        let present = Located::from_iter(present.into_iter().map(|it| it.0));
        let mut bounds = any_slow.await?;
        bounds.retain(|(place, _)| match (&place.service, place.of_errors) {
            (Some(service), Some(of_errors)) => present.may_have(service, of_errors, place.times),
            _ => true,
        });
        Ok(Some(bounds))
    }

    async fn best_first(&self, question: &Question, bounds: Vec<Counted>) -> Result<Vec<Counted>> {
        let (mut places, mut slowest) = (Vec::new(), HashMap::new());
        for (place, least) in bounds {
            match (place, least) {
                (
                    Place {
                        service: Some(service),
                        times,
                        ..
                    },
                    Some(least),
                ) => {
                    let known = slowest.entry((times, service)).or_insert(least);
                    *known = least.max(*known);
                }
                (unsettled, _) => places.push((unsettled, None)),
            }
        }
        let mut left = Vec::from_iter(slowest);
        left.sort_unstable_by(|a, b| (Reverse(a.1), &a.0).cmp(&(Reverse(b.1), &b.0)));
        let mut batch = FIRST_BATCH;
        while !left.is_empty() {
            let hours = left
                .drain(..batch.min(left.len()))
                .map(|it| it.0)
                .into_group_map();
            let each = hours.into_iter().map(|(times, services)| {
                self.places(
                    Question {
                        times,
                        ..question.clone()
                    }
                    .in_services(&services),
                )
            });
            places.extend(try_join_all(each.collect_vec()).await?.concat());
            self.keep_leading(&mut places);
            let bar = bucket_start(self.top_k.bar());
            left.retain(|(_, least)| *least >= bar);
            batch *= GROWTH;
        }
        Ok(places)
    }
}
