//! Tiles of time, and which services and periods of one are still to be answered.

use std::collections::BTreeMap;

use stratum_format::Fixed;
use stratum_model::{Nanos, TimeRange};
use stratum_summary::Resolution;

use super::Place;
use crate::{Comparison, Predicate};

/// A day of five-minute periods fits. A tile holds a count for each of its periods and each service.
const PERIODS_MAX: usize = 320;

/// Whole periods of one resolution and one day, which are answered together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Tile {
    pub resolution: Resolution,
    pub times: TimeRange,
}

/// Some of a tile's periods, by their numbers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Periods([u64; PERIODS_MAX / 64]);

/// Some of a tile's periods, for every service or for some.
#[derive(Clone, Debug, Default, Hash)]
pub struct Pending {
    pub everywhere: Periods,
    pub by_service: BTreeMap<String, Periods>,
}

impl Tile {
    pub(super) fn cut(resolution: Resolution, times: TimeRange) -> impl Iterator<Item = Self> {
        let length = resolution.length() * PERIODS_MAX as Nanos;
        let starts = (times.min..=times.max).step_by(length as usize);
        starts.map(move |min| Self {
            resolution,
            times: TimeRange {
                min,
                max: times.max.min(min.saturating_add(length - 1)),
            },
        })
    }

    /// The number of the period that holds a time of the tile.
    pub fn period_of(self, time: Nanos) -> usize {
        ((time - self.times.min) / self.resolution.length()) as usize
    }

    pub fn start_of(self, period: usize) -> Nanos {
        self.times.min + period as Nanos * self.resolution.length()
    }

    /// Those that overlap `times`.
    pub fn periods_in(self, times: TimeRange) -> Periods {
        let (mut periods, within) = (Periods::default(), self.times.intersection(times));
        if !within.is_empty() {
            (self.period_of(within.min)..=self.period_of(within.max))
                .for_each(|it| periods.insert(it));
        }
        periods
    }

    /// From the first of the periods to the last. `None` if there are none.
    pub fn hull(self, periods: Periods) -> Option<TimeRange> {
        let mut numbers = (0..PERIODS_MAX).filter(|&it| periods.contains(it));
        let first = numbers.next()?;
        Some(self.times_of(first, numbers.next_back().unwrap_or(first)))
    }

    fn times_of(self, first: usize, last: usize) -> TimeRange {
        TimeRange {
            min: self.start_of(first),
            max: self.start_of(last) + (self.resolution.length() - 1),
        }
    }
}

impl Periods {
    pub fn insert(&mut self, period: usize) {
        self.0[period / 64] |= 1 << (period % 64);
    }

    pub fn contains(self, period: usize) -> bool {
        self.0[period / 64] >> (period % 64) & 1 == 1
    }

    pub fn with(self, other: Self) -> Self {
        Self(std::array::from_fn(|at| self.0[at] | other.0[at]))
    }

    pub fn without(self, other: Self) -> Self {
        Self(std::array::from_fn(|at| self.0[at] & !other.0[at]))
    }

    pub fn count(self) -> usize {
        self.0.iter().map(|bits| bits.count_ones() as usize).sum()
    }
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
        let without = |unwanted: Periods| {
            let mut rest = Self::everywhere(self.everywhere.without(unwanted));
            (self.by_service.iter()).for_each(|(name, own)| rest.add(name, own.without(unwanted)));
            rest
        };
        (
            without(periods),
            without(Periods(periods.0.map(|bits| !bits))),
        )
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
                firsts.map(move |first| Place {
                    service: service.cloned(),
                    times: tile.times_of(
                        first,
                        first + (first + 1..).take_while(|&it| has(it)).count(),
                    ),
                    of_errors: None,
                    rows: 0,
                })
            })
    }

    /// The hull of its times, and a test that passes exactly its rows. `None` if it is empty.
    pub fn rows(&self, tile: Tile) -> Option<(TimeRange, Predicate)> {
        let hull = tile.hull(
            self.by_service
                .values()
                .fold(self.everywhere, |all, it| all.with(*it)),
        )?;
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
