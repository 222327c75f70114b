//! Merges many states of percentiles: one group after another, and ranges of groups on all cores.
//!
//! A day's latency of 3,000 services is tens of millions of counts, which come an hour at a time. Added as
//! they come, they would keep one core busy for a quarter of a second. So states are only collected, at under
//! three bytes a count, and are added up later by tasks that share no group. journal/adding-up.md has the numbers.

use std::{mem::take, ops::Range, sync::Arc};

use arrow::{
    array::{ArrayRef, BinaryArray},
    buffer::OffsetBuffer,
};
use futures::future::try_join_all;
use stratum_summary::{Arena, DurationBucket};

use super::histogram::{Rounded, at_ranks, read_state, sort_by_value, write_state};
use crate::{Execution, Result, Threshold};

/// States are merged early once they take this much, and twice what the last merge left.
const UNMERGED_BYTES_MAX: Threshold = Threshold::new(8 << 20);
/// About a millisecond's work.
const TASK_BYTES: Threshold = Threshold::new(512 << 10);

/// The states of some groups. Those are numbered from 0, and each has at least one.
#[derive(Default)]
pub(super) struct PercentileStates {
    states: Arena<u8>,
    /// By state.
    groups: Vec<u32>,
    merged_bytes: usize,
}

/// Adds up the states of one group at a time.
struct Adder {
    /// By bucket.
    counts: Vec<u64>,
    /// A bit for each bucket that has a count.
    present: Vec<u64>,
    floats: Vec<(Rounded, u64)>,
}

impl PercentileStates {
    pub fn push(&mut self, group: usize, state: &[u8]) {
        self.states.push(state);
        self.groups.push(group as u32);
    }

    pub fn memory_bytes(&self) -> usize {
        self.states.memory_bytes() + size_of_val(&self.groups[..])
    }

    /// Keeps its memory in proportion to its groups' distinct values.
    pub async fn merge_if_large(&mut self, query: &Execution) -> Result<()> {
        match self.memory_bytes() > UNMERGED_BYTES_MAX.get() + 2 * self.merged_bytes {
            true => self.merge(query, None).await,
            false => Ok(()),
        }
    }

    /// Leaves one state for each group. With `ranks`, which are in order and end with 1, it has only the values at those.
    pub async fn merge(&mut self, query: &Execution, ranks: Option<Arc<[f64]>>) -> Result<()> {
        let all = take(self);
        let order = all.by_group();
        let (ranges, shared) = (all.cut(&order), Arc::new((all, order)));
        let tasks = ranges.into_iter().map(|range| {
            let (shared, ranks) = (shared.clone(), ranks.clone());
            let merge = async move { Ok(shared.0.merged(&shared.1[range], ranks.as_deref())) };
            query.account.run(merge)
        });
        for merged in try_join_all(Vec::from_iter(tasks)).await? {
            (merged.iter()).for_each(|state| self.push(self.groups.len(), state));
        }
        self.merged_bytes = self.memory_bytes();
        Ok(())
    }

    /// One for each group. What [`Self::merge`] has not merged is merged here, on one core.
    pub fn to_array(&self) -> ArrayRef {
        let merged = self.merged(&self.by_group(), None);
        let offsets = OffsetBuffer::from_lengths(merged.iter().map(<[u8]>::len));
        Arc::new(BinaryArray::new(offsets, merged.items().into(), None))
    }

    /// The numbers of its states, in the order of their groups.
    fn by_group(&self) -> Vec<u32> {
        let mut order = Vec::from_iter(0..self.states.len());
        order.sort_by_key(|&it| self.groups[it as usize]);
        order
    }

    fn each_group<'a>(&'a self, order: &'a [u32]) -> impl Iterator<Item = &'a [u32]> {
        order.chunk_by(|&a, &b| self.groups[a as usize] == self.groups[b as usize])
    }

    /// Ranges of `order` that make it up, each of whole groups.
    fn cut(&self, order: &[u32]) -> Vec<Range<usize>> {
        let (mut ranges, mut next, mut bytes) = (Vec::new(), 0..0, 0);
        for own in self.each_group(order) {
            next.end += own.len();
            bytes += own
                .iter()
                .map(|&it| self.states.get(it).len())
                .sum::<usize>();
            if bytes >= TASK_BYTES.get() || next.end == order.len() {
                ranges.push(next.clone());
                (next.start, bytes) = (next.end, 0);
            }
        }
        ranges
    }

    /// A state for each group in `order`.
    fn merged(&self, order: &[u32], ranks: Option<&[f64]>) -> Arena<u8> {
        let (mut adder, mut merged) = (Adder::new(), Arena::default());
        for own in self.each_group(order) {
            if let ([only], None) = (own, ranks) {
                merged.push(self.states.get(*only));
                continue;
            }
            own.iter().for_each(|&it| adder.add(self.states.get(it)));
            let counts = match ranks {
                Some(ranks) => thin(adder.take(), ranks),
                None => adder.take(),
            };
            merged.push_with(|state| write_state(counts.into_iter(), state));
        }
        merged
    }
}

impl Adder {
    fn new() -> Self {
        let buckets = DurationBucket::all().count();
        Self {
            counts: vec![0; buckets],
            present: vec![0; buckets.div_ceil(64)],
            floats: Vec::new(),
        }
    }

    fn add(&mut self, state: &[u8]) {
        for (value, rows) in read_state(state) {
            match value {
                Rounded::Bucket(bucket) => {
                    self.counts[bucket.number()] += rows;
                    self.present[bucket.number() / 64] |= 1 << (bucket.number() % 64);
                }
                Rounded::Float(_) => self.floats.push((value, rows)),
            }
        }
    }

    /// Each value once, in order. It is then empty.
    fn take(&mut self) -> Vec<(Rounded, u64)> {
        let present: u32 = self.present.iter().map(|it| it.count_ones()).sum();
        let mut all = Vec::with_capacity(present as usize + self.floats.len());
        for (word, bits) in self.present.iter_mut().enumerate() {
            while *bits != 0 {
                let number = 64 * word + bits.trailing_zeros() as usize;
                let bucket = Rounded::Bucket(DurationBucket(number as u16));
                all.push((bucket, take(&mut self.counts[number])));
                *bits &= *bits - 1;
            }
        }
        if !self.floats.is_empty() {
            self.floats.sort_unstable();
            let same = self.floats.chunk_by(|a, b| a.0 == b.0);
            all.extend(same.map(|same| (same[0].0, same.iter().map(|it| it.1).sum())));
            self.floats.clear();
            sort_by_value(&mut all);
        }
        all
    }
}

/// Keeps only the values at the `ranks`. The count of each other moves to the next that is kept. So the total
/// stays, and so does the count up to each kept value, which is all that a percentile at its rank depends on.
fn thin(counts: Vec<(Rounded, u64)>, ranks: &[f64]) -> Vec<(Rounded, u64)> {
    let (kept, mut before) = (at_ranks(counts, ranks).unwrap_or_default(), 0);
    let own = |(value, so_far)| (value, so_far - std::mem::replace(&mut before, so_far));
    kept.into_iter().map(own).filter(|it| it.1 > 0).collect()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::{super::histogram::Histogram, *};

    fn values_at(histogram: &Histogram, ranks: &[f64]) -> Vec<f64> {
        let found = at_ranks(histogram.sorted_counts(), ranks).unwrap_or_default();
        found.iter().map(|it| it.0.value()).collect()
    }

    proptest! {
        #[test]
        fn merged_and_thin_states_have_the_same_values_at_their_ranks(
            states in prop::collection::vec(
                (0..3usize, prop::collection::vec((-50..3_000, 1..300u64), 0..60)),
                0..12,
            ),
            percents in prop::collection::btree_set(0..=100u8, 1..5),
        ) {
            let ranks = Vec::from_iter(percents.iter().map(|&it| f64::from(it) / 100.0).chain([1.0]));
            let (mut all, mut whole) = (PercentileStates::default(), vec![Histogram::default(); 3]);
            for (group, rows) in (0..3).map(|it| (it, Vec::new())).chain(states) {
                let counts = rows.iter().map(|&(halves, count)| (Rounded::of(f64::from(halves) / 2.0), count));
                let mut state = Vec::new();
                write_state(counts, &mut state);
                whole[group].merge(&state, &mut (1 << 30));
                all.push(group, &state);
            }
            for kept in [None, Some(&ranks[..])] {
                let merged = all.merged(&all.by_group(), kept);
                prop_assert_eq!(merged.len(), 3);
                for (state, whole) in merged.iter().zip(&whole) {
                    let mut histogram = Histogram::default();
                    histogram.merge(state, &mut (1 << 30));
                    prop_assert_eq!(values_at(&histogram, &ranks), values_at(whole, &ranks));
                    prop_assert!(kept.is_none() || read_state(state).count() <= ranks.len());
                }
            }
        }
    }
}
