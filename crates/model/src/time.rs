//! Record times, and the ranges that summarise them.

use std::time::Duration;

use stratum_wire::{convert, message};

/// Nanoseconds: since the Unix epoch for a time, or a length.
pub type Nanos = i64;

pub const SECOND: Nanos = 1_000_000_000;
pub const MINUTE: Nanos = 60 * SECOND;
pub const HOUR: Nanos = 60 * MINUTE;
pub const DAY: Nanos = 24 * HOUR;

/// Saturates at 292 years.
pub fn nanos(duration: Duration) -> Nanos {
    duration.as_nanos().try_into().unwrap_or(Nanos::MAX)
}

/// The times from `min` to `max`, both included. Empty if `min > max`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TimeRange {
    pub min: Nanos,
    pub max: Nanos,
}
message!(TimeRange { 1 min, 2 max });

impl TimeRange {
    pub const ALL: Self = Self {
        min: Nanos::MIN,
        max: Nanos::MAX,
    };
    pub const EMPTY: Self = Self {
        min: Nanos::MAX,
        max: Nanos::MIN,
    };

    pub fn at(time: Nanos) -> Self {
        Self {
            min: time,
            max: time,
        }
    }

    pub fn since(min: Nanos) -> Self {
        Self {
            min,
            max: Nanos::MAX,
        }
    }

    pub fn until(max: Nanos) -> Self {
        Self {
            min: Nanos::MIN,
            max,
        }
    }

    /// The window of this length, aligned to the epoch, that holds `time`.
    pub fn window(time: Nanos, length: Nanos) -> Self {
        let offset = time.rem_euclid(length);
        Self {
            min: time.saturating_sub(offset),
            max: time.saturating_add(length - 1 - offset),
        }
    }

    /// The whole windows of this length within it. The first and the last of all time are shorter.
    pub fn whole_windows(self, length: Nanos) -> Self {
        let [first, last] = [self.min, self.max].map(|it| Self::window(it, length));
        let min = match first.min == self.min {
            true => Some(first.min),
            false => first.max.checked_add(1),
        };
        let max = match last.max == self.max {
            true => Some(last.max),
            false => last.min.checked_sub(1),
        };
        min.zip(max)
            .map_or(Self::EMPTY, |(min, max)| Self { min, max })
    }

    pub fn is_empty(self) -> bool {
        self.min > self.max
    }

    pub fn contains(self, time: Nanos) -> bool {
        self.min <= time && time <= self.max
    }

    pub fn covers(self, other: Self) -> bool {
        self.min <= other.min && other.max <= self.max
    }

    pub fn overlaps(self, other: Self) -> bool {
        !self.intersection(other).is_empty()
    }

    pub fn intersection(self, other: Self) -> Self {
        Self {
            min: self.min.max(other.min),
            max: self.max.min(other.max),
        }
    }

    /// What is left before `hole` and after it. Either may be empty.
    pub fn without(self, hole: Self) -> [Self; 2] {
        if hole.is_empty() {
            return [self, Self::EMPTY];
        }
        let sides = [
            hole.min.checked_sub(1).map(Self::until),
            hole.max.checked_add(1).map(Self::since),
        ];
        sides.map(|side| side.map_or(Self::EMPTY, |side| side.intersection(self)))
    }

    /// The same times of day, on the UTC day that holds `time`. It must lie within one day.
    pub fn on_day_of(self, time: Nanos) -> Self {
        let day = Self::window(time, DAY).min;
        let moved = |it: Nanos| day.saturating_add(it.rem_euclid(DAY));
        Self {
            min: moved(self.min),
            max: moved(self.max),
        }
    }

    pub fn hull(self, other: Self) -> Self {
        Self {
            min: self.min.min(other.min),
            max: self.max.max(other.max),
        }
    }
}

/// A few disjoint ranges, in order, that hold every time of some set of rows.
///
/// One range would not do: a single host with a slow clock would make every file overlap every
/// query.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct TimeRanges(Vec<TimeRange>);
convert!(
    TimeRanges as (Vec<TimeRange>,),
    |times| (times.0.clone(),),
    |(ranges,)| Ok(TimeRanges(ranges))
);

impl TimeRanges {
    /// Enough for the present, a slow clock, a fast clock and one batch of late rows.
    const RANGES_MAX: usize = 4;
    /// A shorter gap skips too few queries to be worth its bytes in the catalog.
    const GAP_MIN: Nanos = 2 * SECOND;

    /// Covers all of `ranges`, leaving out only the widest gaps between them.
    pub fn covering(ranges: impl IntoIterator<Item = TimeRange>) -> Self {
        let mut ranges: Vec<_> = ranges
            .into_iter()
            .filter(|range| !range.is_empty())
            .collect();
        ranges.sort_unstable();
        let mut joined = join_within(ranges, Self::GAP_MIN);
        if joined.len() > Self::RANGES_MAX {
            let mut gaps: Vec<_> = joined
                .windows(2)
                .map(|pair| pair[1].min.saturating_sub(pair[0].max))
                .collect();
            gaps.sort_unstable_by_key(|&gap| std::cmp::Reverse(gap));
            joined = join_within(joined, gaps[Self::RANGES_MAX - 1]);
        }
        joined.shrink_to_fit();
        Self(joined)
    }

    /// Covers every one of `times`, which may come in any order.
    pub fn of_times(times: impl IntoIterator<Item = Nanos>) -> Self {
        // Most times fall into a slot that is already open, which saves sorting them all.
        let mut slots = [TimeRange::EMPTY; 256];
        let mut closed = Vec::new();
        for time in times {
            let second = time >> 30;
            let slot = &mut slots[second as usize % 256];
            if slot.min >> 30 != second {
                closed.push(std::mem::replace(slot, TimeRange::EMPTY));
            }
            *slot = slot.hull(TimeRange::at(time));
        }
        Self::covering(closed.into_iter().chain(slots))
    }

    pub fn ranges(&self) -> &[TimeRange] {
        &self.0
    }

    pub fn hull(&self) -> TimeRange {
        self.0
            .iter()
            .fold(TimeRange::EMPTY, |hull, range| hull.hull(*range))
    }

    /// The share of their length that is within `times`.
    pub fn share_in(&self, times: TimeRange) -> f64 {
        let length = |times: TimeRange| (times.max as f64 - times.min as f64 + 1.0).max(0.0);
        let within: f64 = self.0.iter().map(|it| length(it.intersection(times))).sum();
        within / self.0.iter().copied().map(length).sum::<f64>()
    }

    pub fn overlaps(&self, other: TimeRange) -> bool {
        self.0.iter().any(|range| range.overlaps(other))
    }
}

impl From<TimeRange> for TimeRanges {
    fn from(range: TimeRange) -> Self {
        Self::covering([range])
    }
}

fn join_within(mut sorted: Vec<TimeRange>, gap_max: Nanos) -> Vec<TimeRange> {
    sorted.dedup_by(|next, last| {
        let near = next.min.saturating_sub(last.max) <= gap_max;
        if near {
            last.max = last.max.max(next.max);
        }
        near
    });
    sorted
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn check(seconds: &[i64], expected: &[(i64, i64)]) {
        let ranges = TimeRanges::of_times(seconds.iter().map(|second| second * SECOND));
        let ranges: Vec<_> = ranges
            .ranges()
            .iter()
            .map(|range| (range.min / SECOND, range.max / SECOND))
            .collect();
        assert_eq!(ranges, expected);
    }

    #[test]
    fn keeps_the_widest_gaps() {
        check(&[], &[]);
        check(&[3, 1, 2], &[(1, 3)]);
        check(&[9000, 10, 9001], &[(10, 10), (9000, 9001)]);
        check(
            &[0, 10, 100, 1000, 10000],
            &[(0, 10), (100, 100), (1000, 1000), (10000, 10000)],
        );
    }

    proptest! {
        #[test]
        fn every_time_is_covered(times in prop::collection::vec(prop_oneof![0..DAY, any::<i64>()], 0..300)) {
            let ranges = TimeRanges::of_times(times.iter().copied());
            prop_assert!(ranges.ranges().len() <= TimeRanges::RANGES_MAX);
            prop_assert!(times.iter().all(|&time| ranges.overlaps(TimeRange::at(time))));
        }
    }
}
