//! One line of the index, and how lines of one key are kept few.

use stratum_model::{DAY, Nanos, Part, SECOND, TimeRange};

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
        Self {
            key,
            service,
            first: second,
            last: second,
        }
    }

    pub fn times(self, day_start: Nanos) -> TimeRange {
        let start_of = |second: Nanos| day_start.saturating_add(second * SECOND);
        TimeRange {
            min: start_of(self.first.into()),
            max: start_of(Nanos::from(self.last) + 1) - 1,
        }
    }

    /// Widens this to hold `other`, of the same key and service, if that loses little.
    pub fn absorb(&mut self, other: Self) -> bool {
        let is_near = other.first <= self.last + GAP_SECONDS_MAX
            && self.first <= other.last + GAP_SECONDS_MAX;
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

/// For one key in one service. Beyond it the closest are joined, so a token that is everywhere
/// costs little.
const SIBLINGS_MAX: usize = 24;
/// The smaller a part, the more rows lie in the gap between two postings. So a key with no more
/// postings than this, for each of the part's peers, keeps them all. That is one row in six
/// million, or rarer.
const RARE_POSTINGS_PER_PEER: usize = 4;

/// Sorts and joins the postings of an object of `part`. Whatever any of them held is still held.
pub(super) fn normalise(postings: &mut Vec<Posting>, part: Part) {
    stratum_memory::job::checkpoint_before(size_of_val(&postings[..]));
    // Stable, which is quick on the sorted runs that a merge brings.
    postings.sort();
    postings.dedup_by(|next, last| last.is_sibling(next) && last.absorb(*next));
    let rare_max = SIBLINGS_MAX.max(RARE_POSTINGS_PER_PEER * part.peers() as usize);
    let mut joined = Vec::with_capacity(postings.len());
    for of_key in postings.chunk_by(|a, b| a.key == b.key) {
        if of_key.len() <= rare_max {
            joined.extend_from_slice(of_key);
        } else {
            of_key
                .chunk_by(Posting::is_sibling)
                .for_each(|siblings| join_closest(siblings, &mut joined));
        }
    }
    *postings = joined;
}

fn join_closest(siblings: &[Posting], joined: &mut Vec<Posting>) {
    if siblings.len() <= SIBLINGS_MAX {
        return joined.extend_from_slice(siblings);
    }
    let mut gaps: Vec<_> = siblings
        .windows(2)
        .map(|pair| pair[1].first - pair[0].last)
        .collect();
    let position = gaps.len() - SIBLINGS_MAX;
    let gap_max = *gaps.select_nth_unstable(position).1;
    let runs = siblings.chunk_by(|before, after| after.first - before.last <= gap_max);
    joined.extend(runs.map(|run| Posting {
        last: run[run.len() - 1].last,
        ..run[0]
    }));
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One id in one service, at `count` seconds that are not near each other.
    #[track_caller]
    fn check(peers: u32, count: u32, expected: usize) {
        let seconds: Vec<_> = (0..count)
            .map(|number| number * 4 + number / 100 * 20)
            .collect();
        let posting = |&second| Posting {
            key: Key(KeyClass::Id as u64),
            service: 0,
            first: second,
            last: second,
        };
        let mut postings = seconds.iter().map(posting).collect();
        normalise(&mut postings, Part::WHOLE.divide(peers).next().unwrap());
        assert_eq!(postings.len(), expected);
        assert!(seconds.iter().all(|second| {
            postings
                .iter()
                .any(|it| (it.first..=it.last).contains(second))
        }));
    }

    #[test]
    fn the_denser_the_day_the_more_hits_stay_exact() {
        check(1, 24, 24);
        check(1, 1_000, 10);
        check(16, 1_000, 10);
        check(256, 1_000, 1_000);
        check(256, 2_000, 20);
        check(4096, 2_000, 2_000);
    }
}
