//! Which services and periods of a tile are still to be answered.

use std::collections::BTreeMap;

use stratum_format::Fixed;
use stratum_model::TimeRange;
use stratum_summary::{Periods, Tile};

use super::Place;
use crate::{Comparison, Predicate};

const PERIODS_MAX: usize = Tile::PERIODS_MAX;

/// Some of a tile's periods, for every service or for some.
#[derive(Clone, Debug, Default, Hash)]
pub struct Pending {
    pub everywhere: Periods,
    pub by_service: BTreeMap<String, Periods>,
}

impl Pending {
    /// These periods of every service.
    pub fn everywhere(periods: Periods) -> Self {
        Self {
            everywhere: periods,
            by_service: BTreeMap::new(),
        }
    }

    /// What is in either.
    pub fn with(mut self, other: &Self) -> Self {
        self.everywhere = self.everywhere.with(other.everywhere);
        (other.by_service.iter()).for_each(|(name, periods)| self.add(name, *periods));
        self
    }

    pub fn add(&mut self, service: &str, periods: Periods) {
        match self.by_service.get_mut(service) {
            _ if periods.count() == 0 => {}
            Some(known) => *known = known.with(periods),
            None => _ = self.by_service.insert(service.to_owned(), periods),
        }
    }

    /// What it has outside these periods, and what within them.
    pub fn split(&self, periods: Periods) -> (Self, Self) {
        let part = |of: fn(Periods, Periods) -> Periods| {
            let mut part = Self::everywhere(of(self.everywhere, periods));
            (self.by_service.iter()).for_each(|(name, own)| part.add(name, of(*own, periods)));
            part
        };
        (part(Periods::without), part(Periods::within))
    }

    /// What it has beyond `other`, which must not name a service in a period that this has everywhere.
    pub fn without(&self, other: &Self) -> Self {
        let mut rest = Self::everywhere(self.everywhere.without(other.everywhere));
        assert!((other.by_service.values()).all(|it| it.within(rest.everywhere).is_empty()));
        (self.by_service.iter())
            .for_each(|(name, own)| rest.add(name, own.without(other.of(name))));
        rest
    }

    /// About what it takes.
    pub fn memory_bytes(&self) -> usize {
        self.by_service.keys().map(|name| 128 + name.len()).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.by_service.is_empty() && self.everywhere == Periods::default()
    }

    pub fn of(&self, service: &str) -> Periods {
        self.by_service
            .get(service)
            .map_or(self.everywhere, |it| it.with(self.everywhere))
    }

    /// One for each of its services and runs of periods.
    pub fn places(&self, tile: Tile) -> impl Iterator<Item = Place> {
        let services = self
            .by_service
            .iter()
            .map(|(name, periods)| (Some(name), *periods));
        services
            .chain([(None, self.everywhere)])
            .flat_map(move |(service, periods)| {
                let has = move |number: usize| number < PERIODS_MAX && periods.contains(number);
                let firsts =
                    (0..PERIODS_MAX).filter(move |&it| has(it) && (it == 0 || !has(it - 1)));
                firsts.map(move |first| {
                    let last = first + (first + 1..).take_while(|&it| has(it)).count();
                    Place::unknown(service.cloned(), tile.times_of(first, last))
                })
            })
    }

    /// The hull of its times, and a test that passes exactly its rows. `None` if it is empty.
    pub fn rows(&self, tile: Tile) -> Option<(TimeRange, Predicate)> {
        let any = (self.by_service.values()).fold(self.everywhere, |all, it| all.with(*it));
        let mut numbers = (0..PERIODS_MAX).filter(|&it| any.contains(it));
        let first = numbers.next()?;
        let hull = tile.times_of(first, numbers.next_back().unwrap_or(first));
        // `None` stands for every service.
        let services_in = |period: usize| {
            let some = self
                .by_service
                .iter()
                .filter(|(_, periods)| periods.contains(period));
            (!self.everywhere.contains(period))
                .then(|| Vec::from_iter(some.map(|(name, _)| name.as_str())))
        };
        let periods: Vec<_> = (0..PERIODS_MAX)
            .map(|period| (period, services_in(period)))
            .collect();
        let runs = periods
            .chunk_by(|a, b| a.1 == b.1)
            .filter(|run| run[0].1 != Some(Vec::new()));
        let tests = runs.map(|run| {
            let times = tile.times_of(run[0].0, run[run.len() - 1].0);
            let bounds = [
                (Comparison::AtLeast, times.min),
                (Comparison::AtMost, times.max),
            ];
            let bounds = bounds.map(|(comparison, time)| {
                Predicate::Compare(Fixed::Time.into(), comparison, time.into())
            });
            let services = run[0].1.as_ref().map(|names| {
                Predicate::In(
                    Fixed::Service.into(),
                    names.iter().map(|&it| it.into()).collect(),
                )
            });
            Predicate::all(bounds.into_iter().filter(|_| times != hull).chain(services))
        });
        Some((hull, Predicate::any(tests)))
    }
}
