//! One line of the index, and how lines of one key are kept few.

use stratum_model::{DAY, Nanos, SECOND, TimeRange};

use crate::{Key, KeyClass};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Posting {
    pub key: Key,
    pub service: u32,
    /// Seconds of the day, both included.
    pub first: u32,
    pub last: u32,
}

/// Seconds this close are in the same row group, unless the service is very busy.
const GAP_SECONDS_MAX: u32 = 2;

impl Posting {
    pub fn at(key: Key, service: u32, time: Nanos) -> Self {
        let second = (time.rem_euclid(DAY) / SECOND) as u32;
        Self { key, service, first: second, last: second }
    }

    pub fn times(self, day_start: Nanos) -> TimeRange {
        let start_of = |second: Nanos| day_start.saturating_add(second * SECOND);
        TimeRange { min: start_of(self.first.into()), max: start_of(Nanos::from(self.last) + 1) - 1 }
    }

    /// Widens this to hold `other`, of the same key and service, if that loses little.
    pub fn absorb(&mut self, other: Self) -> bool {
        let is_near = other.first <= self.last + GAP_SECONDS_MAX && self.first <= other.last + GAP_SECONDS_MAX;
        let absorbs = is_near || self.key.class() == KeyClass::Trait;
        if absorbs {
            (self.first, self.last) = (self.first.min(other.first), self.last.max(other.last));
        }
        absorbs
    }

    fn is_sibling(&self, other: &Self) -> bool {
        (self.key, self.service) == (other.key, other.service)
    }
}

/// For one key in one service. Beyond it the closest are joined, so a token that is everywhere costs little.
const SIBLINGS_MAX: usize = 24;

/// Sorts and joins postings. Whatever any of them held is still held.
pub(super) fn normalise(postings: &mut Vec<Posting>) {
    // Stable, which is quick on the sorted runs that a merge brings.
    postings.sort();
    postings.dedup_by(|next, last| last.is_sibling(next) && last.absorb(*next));
    let mut joined = Vec::with_capacity(postings.len());
    for siblings in postings.chunk_by(Posting::is_sibling) {
        if siblings.len() <= SIBLINGS_MAX {
            joined.extend_from_slice(siblings);
            continue;
        }
        let mut gaps: Vec<_> = siblings.windows(2).map(|pair| pair[1].first - pair[0].last).collect();
        let position = gaps.len() - SIBLINGS_MAX;
        let gap_max = *gaps.select_nth_unstable(position).1;
        let runs = siblings.chunk_by(|before, after| after.first - before.last <= gap_max);
        joined.extend(runs.map(|run| Posting { last: run[run.len() - 1].last, ..run[0] }));
    }
    *postings = joined;
}
