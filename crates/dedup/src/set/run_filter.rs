//! A Bloom filter for each run of a set, kept only in memory.
//!
//! A fresh batch meets dozens of sets that have ids of its times: claims, memtables and pages. To walk each beside
//! the batch costs as much as that set has ids. A probe costs a few nanoseconds however many it has, so a backlog
//! adds little to each look-up (journal/registrars.md).

use std::{ops::Range, sync::OnceLock};

use super::IdSet;

/// With four bits for each, one absent id in 200 passes.
const IDS_PER_WORD: usize = 4;
/// A smaller set is searched as quickly.
const SET_IDS_MIN: usize = 256;
/// It is not built for a few late ids.
const PROBES_MIN: usize = 8;
/// A run that is so much shorter than what is wanted is sought in that instead.
const PROBES_PER_ID_MAX: usize = 8;

/// Built when it is first of use, by when its set must be complete.
#[derive(Clone, Debug, Default)]
pub(super) struct RunFilter(OnceLock<Box<[u64]>>);

impl PartialEq for RunFilter {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Eq for RunFilter {}

impl RunFilter {
    /// Once it is built, for a set of so many `ids`.
    pub fn memory_bytes(ids: usize) -> usize {
        usize::from(ids >= SET_IDS_MIN) * ids / IDS_PER_WORD * size_of::<u64>()
    }
}

impl IdSet {
    /// Calls `visit` with the position of each hash of a `run` that is among the sorted `wanted`.
    pub(super) fn find_in_run(
        &self,
        run: usize,
        mut wanted: &[u128],
        mut visit: impl FnMut(usize),
    ) {
        let span = self.span(run);
        let hashes = &self.hashes[span.clone()];
        // A page may have only a part of its first run, and of its last.
        if wanted.len() >= PROBES_MIN && (span.start == 0 || span.end == self.len()) {
            wanted = &wanted[wanted.partition_point(|it| Some(it) < hashes.first())..];
            wanted = &wanted[..wanted.partition_point(|it| Some(it) <= hashes.last())];
        }
        let probes_min = if self.filter.0.get().is_some() {
            1
        } else {
            PROBES_MIN
        };
        if self.len() < SET_IDS_MIN
            || !(probes_min..=PROBES_PER_ID_MAX * hashes.len()).contains(&wanted.len())
        {
            return super::intersect(hashes, wanted, |at, _| visit(span.start + at));
        }
        let words = self.filter.0.get_or_init(|| self.build_filter());
        for hash in wanted {
            let (word, bits) = place(&span, *hash);
            if words[word] & bits == bits
                && let Ok(at) = hashes.binary_search(hash)
            {
                visit(span.start + at);
            }
        }
    }

    fn build_filter(&self) -> Box<[u64]> {
        let mut words = vec![0; self.len().div_ceil(IDS_PER_WORD)];
        for span in (0..self.times.len()).map(|run| self.span(run)) {
            for &hash in &self.hashes[span.clone()] {
                let (word, bits) = place(&span, hash);
                words[word] |= bits;
            }
        }
        words.into()
    }
}

/// The word of a `hash` whose run has this `span`, and its bits there.
fn place(span: &Range<usize>, hash: u128) -> (usize, u64) {
    // Not the factor by which its shard is chosen.
    let mixed = ((hash >> 64) as u64 ^ hash as u64).wrapping_mul(0xd6e8_feb8_6659_fd93);
    let at = span.start + (((mixed >> 32) * span.len() as u64) >> 32) as usize;
    let bit = |shift: u32| 1u64 << ((mixed >> shift) % 64);
    (at / IDS_PER_WORD, bit(8) | bit(14) | bit(20) | bit(26))
}

#[cfg(test)]
mod tests {
    use proptest::{collection::btree_set, prelude::*};

    use crate::{Id, IdSet};

    proptest! {
        #[test]
        fn large_sets_match_as_plain_ones_do(
            sets in proptest::array::uniform3(btree_set((0..4i64, 0..600u128), 0..900)),
        ) {
            let ids = |&(time, hash): &(i64, u128)| Id { time, hash };
            let [first, second, third] = sets.each_ref().map(|it| IdSet::from_ids(it.iter().map(ids)));
            for (wanted, plain) in [(second, &sets[1]), (third, &sets[2])] {
                let found = first.matching(&wanted).into_iter().map(|it| it.0);
                prop_assert!(found.eq(sets[0].intersection(plain).map(ids)));
            }
        }
    }
}
