//! Buckets of durations: narrow enough for percentiles, with edges where people put bounds.
//!
//! Each power of ten is cut into 170 buckets, none wider than 2% of its start, at round numbers.
//! An edge is a bucket by itself, so both `duration > 250ms` and `duration >= 250ms` are exact.

use std::ops::RangeInclusive;

/// Within a power of ten, scaled to start at 1,000: where each run of equal buckets starts, their
/// width, and how many come before.
const STEPS: [(i64, i64, i64); 4] = [
    (1000, 20, 0),
    (2000, 25, 50),
    (2500, 50, 70),
    (5000, 100, 120),
];
const EDGES_PER_DECADE: i64 = 170;
/// Each duration below this has a bucket of its own.
const EXACT_BELOW: i64 = 1000;

/// A range of durations. Bucket 0 has the negative ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct DurationBucket(pub(crate) u16);

impl DurationBucket {
    /// The bucket that holds a duration.
    pub fn of(nanos: i64) -> Self {
        if nanos < EXACT_BELOW {
            return Self((nanos.max(-1) + 1) as u16);
        }
        let decade = nanos.ilog10() - 3;
        let scaled = nanos / 10i64.pow(decade);
        let (start, width, before) = STEPS[STEPS.partition_point(|step| step.0 <= scaled) - 1];
        let number = i64::from(decade) * EDGES_PER_DECADE + before + (scaled - start) / width;
        Self((1 + EXACT_BELOW + 2 * number + i64::from(nanos != edge(number))) as u16)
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

fn edge(number: i64) -> i64 {
    let (decade, within) = (number / EDGES_PER_DECADE, number % EDGES_PER_DECADE);
    let (start, width, before) = STEPS[STEPS.partition_point(|step| step.2 <= within) - 1];
    (start + (within - before) * width).saturating_mul(10i64.saturating_pow(decade as u32))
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
    fn round_numbers_are_edges() {
        for millis in [1, 15, 100, 150, 200, 250, 300, 750, 1000, 1500, 30_000] {
            let nanos = millis * 1_000_000;
            assert_eq!(DurationBucket::of(nanos).durations(), nanos..=nanos);
        }
        assert!(DurationBucket::of(i64::MAX).durations().contains(&i64::MAX));
    }
}
