//! Buckets of durations: narrow enough for percentiles, with edges where people put bounds.
//!
//! Each power of ten is cut into 170 buckets, none wider than 2% of its start, at round numbers.
//! An edge is a bucket by itself, so both `duration > 250ms` and `duration >= 250ms` are exact.

use std::ops::RangeInclusive;

/// Within a power of ten, scaled to start at 1,000: where each run of equal buckets starts, their
/// width, and how many come before.
const STEPS: [(u64, u64, usize); 4] = [
    (1000, 20, 0),
    (2000, 25, 50),
    (2500, 50, 70),
    (5000, 100, 120),
];
const EDGES_PER_DECADE: usize = 170;
/// Each duration below this has a bucket of its own.
const EXACT_BELOW: i64 = 1000;

/// In order, up to 10¹⁹.
static EDGES: [u64; 16 * EDGES_PER_DECADE + 1] = {
    let (mut edges, mut number) = ([0; 16 * EDGES_PER_DECADE + 1], 0);
    while number < edges.len() {
        let (within, mut step) = (number % EDGES_PER_DECADE, STEPS.len() - 1);
        while STEPS[step].2 > within {
            step -= 1;
        }
        let (start, width, before) = STEPS[step];
        let power = 10u64.pow((number / EDGES_PER_DECADE) as u32);
        edges[number] = (start + (within - before) as u64 * width) * power;
        number += 1;
    }
    edges
};

/// By the place of a number's first bit, and its next seven: the last edge at or below all such numbers.
/// They are within 0.8% of each other, so at most one more edge is among them.
static EDGE_BEFORE: [[u16; 128]; 63] = {
    let (mut table, mut cell, mut number) = ([[0; 128]; 63], 7 * 128, 0);
    while cell < 63 * 128 {
        while EDGES[number + 1] <= (128 + cell as u64 % 128) << (cell / 128 - 7) {
            number += 1;
        }
        table[cell / 128][cell % 128] = number as u16;
        cell += 1;
    }
    table
};

/// A range of durations, by its number in their order. Bucket 0 has the negative ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct DurationBucket(pub u16);
stratum_wire::newtype!(DurationBucket(u16));

impl DurationBucket {
    /// The bucket that holds a duration.
    #[inline]
    pub fn of(nanos: i64) -> Self {
        if nanos < EXACT_BELOW {
            return Self((nanos.max(-1) + 1) as u16);
        }
        let (nanos, bit) = (nanos as u64, nanos.ilog2() as usize);
        let before = usize::from(EDGE_BEFORE[bit][(nanos >> (bit - 7)) as usize % 128]);
        let number = before + usize::from(nanos >= EDGES[before + 1]);
        Self(1 + EXACT_BELOW as u16 + 2 * number as u16 + u16::from(nanos != EDGES[number]))
    }

    /// In order.
    pub fn all() -> impl Iterator<Item = Self> {
        (0..=Self::of(i64::MAX).0).map(Self)
    }

    /// Its place among [`Self::all`].
    pub fn number(self) -> usize {
        self.0.into()
    }

    /// In nanoseconds.
    pub fn durations(self) -> RangeInclusive<i64> {
        match i64::from(self.0) - 1 {
            -1 => i64::MIN..=-1,
            exact @ ..EXACT_BELOW => exact..=exact,
            above => {
                let number = (above - EXACT_BELOW) / 2;
                match (above % 2, edge(number + 1)) {
                    (0, _) => edge(number)..=edge(number),
                    (_, i64::MAX) => edge(number).saturating_add(1)..=i64::MAX,
                    (_, next) => edge(number) + 1..=next - 1,
                }
            }
        }
    }

    /// A duration within 1% of all of them. `None` for the negative ones.
    pub fn middle(self) -> Option<i64> {
        let (low, high) = self.durations().into_inner();
        (low >= 0).then(|| low.midpoint(high))
    }
}

/// The bucket of the longest of some spans, and whether any has a negative duration or none.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Longest(pub(crate) u16);

impl Longest {
    /// As of logs, and of summaries that do not keep it. It stays so whatever it is merged with.
    pub const UNKNOWN: Self = Self(u16::MAX);
    /// Of no spans.
    pub(crate) const NONE: Self = Self(0);
    const HAS_NEGATIVE: u16 = 1 << 15;

    pub(crate) fn of(bucket: DurationBucket) -> Self {
        Self(match bucket.0 {
            0 => Self::HAS_NEGATIVE,
            number => number,
        })
    }

    /// Of the spans of both.
    #[inline]
    pub fn with(self, other: Self) -> Self {
        let bucket = |it: Self| it.0 & !Self::HAS_NEGATIVE;
        Self(bucket(self).max(bucket(other)) | (self.0 | other.0) & Self::HAS_NEGATIVE)
    }

    /// No span lasts longer, if one without a duration is taken to last `null_duration`.
    #[inline]
    pub fn at_most(self, null_duration: i64) -> i64 {
        let bucket = DurationBucket(self.0 & !Self::HAS_NEGATIVE);
        match self {
            Self::UNKNOWN => i64::MAX,
            _ if self.0 & Self::HAS_NEGATIVE == 0 => *bucket.durations().end(),
            _ => null_duration.max(*bucket.durations().end()),
        }
    }
}

impl Default for Longest {
    fn default() -> Self {
        Self::UNKNOWN
    }
}

fn edge(number: i64) -> i64 {
    let edge = EDGES.get(number as usize);
    edge.and_then(|&it| it.try_into().ok()).unwrap_or(i64::MAX)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn a_duration_is_in_its_bucket_and_near_its_middle(bits: i64, shift in 0..63) {
            let (nanos, bucket) = (bits >> shift, DurationBucket::of(bits >> shift));
            prop_assert!(bucket.durations().contains(&nanos));
            prop_assert!(bucket.middle().is_none_or(|it| (it - nanos).abs() <= nanos / 100 + 1));
        }
    }

    #[test]
    fn each_bucket_holds_its_first_and_its_last_duration() {
        for bucket in DurationBucket::all() {
            let ends = <[i64; 2]>::from(bucket.durations().into_inner());
            assert_eq!(ends.map(DurationBucket::of), [bucket; 2]);
        }
    }

    #[test]
    fn round_numbers_are_edges() {
        for millis in [1, 15, 100, 150, 200, 250, 300, 750, 1000, 1500, 30_000] {
            let nanos = millis * 1_000_000;
            assert_eq!(DurationBucket::of(nanos).durations(), nanos..=nanos);
        }
        assert!(DurationBucket::of(i64::MAX).durations().contains(&i64::MAX));
    }
}
