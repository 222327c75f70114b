//! Keeps several ingesters from building files for the same records at once, as they would in a
//! storm of retries.
//!
//! An ingester asks for a batch's ids before it encodes, and the first to ask for an id holds it.
//! Holds are only hints: a commit is checked whoever holds its ids. So they live in the leader's
//! memory alone, and are never released. One whose batch was committed is outranked by the stored
//! id, and every one lapses.
//!
//! One held id is enough to make a request wait. So of a large batch's blocks and records only a
//! sample is held, chosen by the hash so that every batch chooses alike.

use std::time::Duration;

use ahash::AHashMap;

use crate::{Id, IdKind, IdSet, Ids};

/// A hold lasts for between one and two of these: longer than a slow flush, and no long wait after
/// a crash.
const PERIOD: Duration = Duration::from_millis(1500);
/// The longest that a hold lasts.
pub const HOLD_LIFETIME_MAX: Duration = PERIOD.saturating_mul(2);
/// A sample is one id in this many. Two batches that share 100 ids then meet in all but 2 cases of
/// 1,000. If they do not, one of them is built twice.
const SAMPLING: u128 = 16;
const UNSAMPLED_IDS_MAX: usize = 512;

/// The holder of each id that was asked for lately.
#[derive(Default)]
pub struct Holds {
    period: u128,
    /// Those taken in this period, by kind.
    current: [AHashMap<Id, u64>; 3],
    previous: [AHashMap<Id, u64>; 3],
}

impl Holds {
    /// Gives `holder` those of `ids` that are neither `stored` nor held, and returns those that
    /// others hold. Asking again renews nothing, so two batches cannot wait for each other for
    /// long.
    pub fn take(&mut self, holder: u64, ids: &Ids, stored: &Ids, uptime: Duration) -> Ids {
        let period = uptime.as_millis() / PERIOD.as_millis();
        for _ in (self.period..period).take(2) {
            self.previous = std::mem::take(&mut self.current);
        }
        self.period = self.period.max(period);
        Ids::from_fn(|kind: IdKind| {
            let (current, previous) = (
                &mut self.current[kind as usize],
                &self.previous[kind as usize],
            );
            let mut holder_of = |id| {
                previous
                    .get(&id)
                    .copied()
                    .unwrap_or_else(|| *current.entry(id).or_insert(holder))
            };
            let takes_all = kind == IdKind::Request || ids[kind].len() <= UNSAMPLED_IDS_MAX;
            let is_sampled = |id: Id| takes_all || id.hash.is_multiple_of(SAMPLING);
            let new = ids[kind]
                .iter()
                .filter(|&(id, _)| is_sampled(id) && !stored[kind].contains(id));
            IdSet::from_sorted(new.filter(|&(id, _)| holder_of(id) != holder))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_to_ask_holds_an_id_until_it_lapses() {
        let ids = |hashes: &[u128]| {
            Ids::from_fn(|_| {
                hashes
                    .iter()
                    .map(|&hash| (Id { time: 0, hash }, None))
                    .collect()
            })
        };
        let mut holds = Holds::default();
        let mut check = |millis, holder, asked: &[u128], held_by_others: &[u128]| {
            assert_eq!(
                holds.take(
                    holder,
                    &ids(asked),
                    &ids(&[9]),
                    Duration::from_millis(millis)
                ),
                ids(held_by_others)
            );
        };
        check(1400, 1, &[1, 2, 9], &[]);
        check(1600, 2, &[2, 3, 9], &[2]);
        check(2900, 1, &[1, 2, 3], &[3]);
        check(3000, 3, &[1, 2, 3], &[3]);
        check(9000, 4, &[1, 2, 3], &[]);
    }

    #[test]
    fn large_batches_hold_all_their_requests_and_a_sample_of_the_rest() {
        let ids = |hashes: std::ops::Range<u128>| {
            Ids::from_fn(|_| {
                hashes
                    .clone()
                    .map(|hash| (Id { time: 0, hash }, None))
                    .collect()
            })
        };
        let (mut holds, none) = (Holds::default(), Ids::default());
        holds.take(1, &ids(0..1600), &none, Duration::ZERO);
        let held = holds.take(2, &ids(1440..3000), &none, Duration::ZERO);
        assert_eq!(IdKind::ALL.map(|kind| held[kind].len()), [160, 10, 10]);
    }
}
