//! Tiles: the ranges of time that a query counts, each divided into periods.

use std::ops::Range;

use stratum_model::{DAY, Nanos, TimeRange};

use crate::{Gap, Resolution, Resolution::*};

/// The resolutions of a tile's runs, in the order of their times.
const RUNS: [Resolution; 7] = [
    TenSeconds,
    Minute,
    FiveMinutes,
    Hour,
    FiveMinutes,
    Minute,
    TenSeconds,
];

/// Consecutive periods of one day, which are answered together. Each is as long as it can be, so they
/// grow towards the middle. Those of one resolution and side are a *run*.
///
/// ```text
/// 10:48:40   10:49      10:50           11:00     13:00      13:02
/// | 10 s × 2 | 1 minute | 5 minutes × 2 | 2 hours | 2 minutes |
/// ```
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Tile {
    /// From the start of its first period to the end of its last.
    pub times: TimeRange,
    coarsest: Resolution,
    /// The first tick of each run, by its number in the day, and then the end of the last.
    ticks: [u16; RUNS.len() + 1],
    /// Likewise, by the tile's own numbers for its periods.
    periods: [u16; RUNS.len() + 1],
}

/// Some of a tile's periods, by their numbers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Periods([u64; Tile::PERIODS_MAX / 64]);

impl Tile {
    /// An hour by ten seconds fits, as do six by the minute and a day by five, with their edges.
    pub const PERIODS_MAX: usize = 384;

    /// One tile of `times` if that has few enough periods, or else several that meet at whole hours.
    /// The times are whole ticks of one day.
    pub fn cut(times: TimeRange, coarsest: Resolution) -> Vec<Self> {
        let (mut tiles, mut rest) = (Vec::new(), times);
        while !rest.is_empty() {
            let mut tile = Self::new(rest, coarsest);
            if tile.period_count() > Self::PERIODS_MAX {
                let hours = TimeRange::window(rest.min, 360 * coarsest.length());
                tile = Self::new(rest.intersection(hours), coarsest);
            }
            rest = rest.without(tile.times)[1];
            tiles.push(tile);
        }
        tiles
    }

    fn new(times: TimeRange, coarsest: Resolution) -> Self {
        let day = TimeRange::window(times.min, DAY);
        assert!(day.covers(times), "a summary is of one day");
        let mut ticks = [TenSeconds.period_of(times.max) + 1; RUNS.len() + 1];
        ticks[0] = TenSeconds.period_of(times.min);
        for (run, resolution) in Resolution::ALL.into_iter().enumerate().skip(1) {
            let (length, twin) = (resolution.ticks(), RUNS.len() - run);
            let (start, end) = (ticks[run - 1].next_multiple_of(length), ticks[twin + 1]);
            (ticks[run], ticks[twin]) = match resolution <= coarsest && start + length <= end {
                true => (start, end - end % length),
                false => (end, end),
            };
        }
        let mut periods = [0; RUNS.len() + 1];
        for (run, resolution) in RUNS.into_iter().enumerate() {
            periods[run + 1] = periods[run] + (ticks[run + 1] - ticks[run]) / resolution.ticks();
        }
        Self {
            times,
            coarsest,
            ticks,
            periods,
        }
    }

    /// They are numbered from 0.
    pub fn period_count(&self) -> usize {
        self.periods[RUNS.len()].into()
    }

    /// The number of the period that holds a time of the tile.
    pub fn period_of(&self, time: Nanos) -> usize {
        let tick = TenSeconds.period_of(time);
        let run = self.ticks[1..RUNS.len()].partition_point(|&start| start <= tick);
        usize::from(self.periods[run] + (tick - self.ticks[run]) / RUNS[run].ticks())
    }

    /// The ticks of a period, by their numbers in the day.
    pub fn ticks_of(&self, period: usize) -> Range<usize> {
        let run = self.periods[1..RUNS.len()].partition_point(|&it| usize::from(it) <= period);
        let (length, within) = (RUNS[run].ticks(), period as u16 - self.periods[run]);
        let start = self.ticks[run] + within * length;
        start.into()..usize::from(start + length)
    }

    /// Of a period.
    pub fn start_of(&self, period: usize) -> Nanos {
        self.times_of_ticks(self.ticks_of(period)).min
    }

    /// From the start of one period to the end of another.
    pub fn times_of(&self, first: usize, last: usize) -> TimeRange {
        self.times_of_ticks(self.ticks_of(first).start..self.ticks_of(last).end)
    }

    fn times_of_ticks(&self, ticks: Range<usize>) -> TimeRange {
        let offset = |tick| (tick - usize::from(self.ticks[0])) as Nanos * TenSeconds.length();
        TimeRange {
            min: self.times.min + offset(ticks.start),
            max: self.times.min + (offset(ticks.end) - 1),
        }
    }

    /// The numbers of the periods that overlap `times`.
    pub fn numbers_in(&self, times: TimeRange) -> Range<usize> {
        match self.times.intersection(times) {
            within if within.is_empty() => 0..0,
            within => self.period_of(within.min)..self.period_of(within.max) + 1,
        }
    }

    /// Those that overlap `times`.
    pub fn periods_in(&self, times: TimeRange) -> Periods {
        let mut periods = Periods::default();
        self.numbers_in(times).for_each(|it| periods.insert(it));
        periods
    }

    /// The tile of just those of its periods that overlap `times`, as some must.
    pub fn around(&self, times: TimeRange) -> Self {
        let Range { start, end } = self.numbers_in(times);
        Self::new(self.times_of(start, end - 1), self.coarsest)
    }

    /// Those that have any periods.
    pub fn runs(self) -> impl Iterator<Item = (Resolution, TimeRange)> {
        let ticks = move |run: usize| self.ticks[run].into()..self.ticks[run + 1].into();
        let runs = (0..RUNS.len()).map(move |run| (RUNS[run], self.times_of_ticks(ticks(run))));
        runs.filter(|(_, times)| !times.is_empty())
    }

    /// The periods whose counts lack the rows of a gap.
    pub fn periods_lacking(&self, gap: &Gap) -> Periods {
        let runs = self.runs().filter(|it| it.0 == gap.resolution);
        let each = runs.map(|(_, times)| self.periods_in(times.intersection(gap.times)));
        each.fold(Periods::default(), Periods::with)
    }
}

#[expect(missing_docs, reason = "they are those of any set")]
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

    pub fn within(self, other: Self) -> Self {
        self.without(self.without(other))
    }

    pub fn without(self, other: Self) -> Self {
        Self(std::array::from_fn(|at| self.0[at] & !other.0[at]))
    }

    pub fn count(self) -> usize {
        self.0.iter().map(|bits| bits.count_ones() as usize).sum()
    }

    pub fn is_empty(self) -> bool {
        self == Self::default()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn periods_are_aligned_and_make_up_the_times_and_stay_the_same_in_a_part(
            one in 0..8_640i64, other in 0..8_640i64, coarsest in 0..4usize, period: prop::sample::Index,
        ) {
            let tick = |it| TimeRange::window(DAY + it * TenSeconds.length(), TenSeconds.length());
            let (times, coarsest) = (tick(one).hull(tick(other)), Resolution::ALL[coarsest]);
            let mut next = times.min;
            for tile in Tile::cut(times, coarsest) {
                prop_assert!(tile.period_count() <= Tile::PERIODS_MAX);
                for (resolution, run) in tile.runs() {
                    for period in tile.numbers_in(run) {
                        let expected = TimeRange::window(next, resolution.length());
                        prop_assert!(resolution <= coarsest && expected.min == next);
                        prop_assert_eq!(tile.times_of(period, period), expected);
                        prop_assert_eq!(tile.period_of(expected.max), period);
                        next = expected.max + 1;
                    }
                }
                let (first, count) = (period.index(tile.period_count()), tile.period_count());
                let part = tile.around(TimeRange::since(tile.start_of(first) + 1));
                let starts = |tile: Tile, periods: Range<usize>| periods.map(move |it| tile.start_of(it));
                prop_assert!(starts(part, 0..part.period_count()).eq(starts(tile, first..count)));
            }
            prop_assert_eq!(next, times.max + 1);
        }
    }
}
