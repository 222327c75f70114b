//! Ids that expire or are lost before their rows, and the horizon that says so.

use stratum_model::{HOUR, MINUTE, Nanos, TimeRange};

use super::*;
use crate::{Cutoff, IdExpiry, IdSet, set::newest_row};

const STEP: Nanos = 10 * MINUTE;
const IDS_PER_STEP: i64 = 50;

/// Those that are committed at `now`. Of each kind one is lasting, one is a day ahead, and a few are late by
/// any time.
fn commit_at(now: Nanos) -> Ids {
    let item = |kind: IdKind, number: i64| {
        let hash = ((now + number) as u128).wrapping_mul(0x9e37_79b9_7f4a_7c15) | 1;
        let time = match number {
            1 => now + 24 * HOUR,
            2..6 => ((hash >> 8) % now as u128) as Nanos,
            _ => now,
        };
        let receipt = Receipt {
            oldest_row: time,
            newest_row: time,
            ..Receipt::default()
        };
        (
            Id::new(kind, time, hash),
            kind.has_receipts().then_some(receipt),
        )
    };
    let mut ids = Ids::from_fn(|kind| (0..IDS_PER_STEP).map(|it| item(kind, it)).collect());
    ids.lasting = Some(IdSet::from_iter([item(IdKind::Record, 0)]));
    ids
}

/// A leader, and all that it has committed.
struct History {
    leader: Leader,
    commits: Vec<(Version, Ids)>,
}

impl History {
    /// Commits the ids of one more step, under a window of so many `steps`.
    async fn step(&mut self, window: usize) {
        let time_of = |step: usize| (step as Nanos + 1000) * STEP;
        let now = time_of(self.commits.len());
        let then = self.commits.len().checked_sub(window + 1);
        self.leader.now.expiry = Some(IdExpiry {
            cutoff: Cutoff::through(then.map(|it| self.commits[it].0), then.map(time_of)),
            generation: TimeRange::window(now, (window as Nanos / 3 + 1) * STEP).max,
        });
        let (version, ids) = (Version(self.leader.ledger.version.0 + 1), commit_at(now));
        self.leader.commit(&ids, 300).await;
        self.commits.push((version, ids));
    }

    /// Each id must be found, or lie within the horizon of its answer. Returns how many are found.
    async fn check(&self) -> usize {
        let mut found = 0;
        for (version, ids) in &self.commits {
            let answer = self.leader.index.answer(ids, 0).await.unwrap();
            for kind in IdKind::ALL {
                found += answer.stored[kind].len();
                for item in ids[kind]
                    .iter()
                    .filter(|it| !answer.stored[kind].contains(it.0))
                {
                    let own = Cutoff::through(Some(*version), Some(newest_row(&item)));
                    let lasts =
                        kind == IdKind::Request || ids.lasting.iter().any(|it| it.contains(item.0));
                    let has_expired = !lasts && answer.horizon.expired.covers(own);
                    assert!(
                        has_expired || answer.horizon.lost.covers(own),
                        "{kind:?} {item:?}"
                    );
                }
            }
        }
        found
    }
}

fn history(memory_bytes: usize) -> History {
    History {
        leader: Leader::new(memory_bytes),
        commits: Vec::new(),
    }
}

/// With little memory, segments lie beneath lists.
#[tokio::test]
async fn short_lived_ids_go_after_the_window_though_late_ones_keep_coming() {
    for (memory_bytes, window) in [(1 << 30, 0), (1 << 30, 12), (8 << 10, 30)] {
        let mut history = history(memory_bytes);
        for step in 0..100 {
            history.step(window).await;
            if step % 25 == 0 {
                history.leader = history.leader.restart();
                history.check().await;
            }
        }
        let (lasting, short_lived) = (IDS_PER_STEP as usize + 4, 2 * IDS_PER_STEP as usize - 4);
        let steps_kept = (history.check().await - 100 * lasting) / short_lived;
        assert!(
            (window..=window * 4 / 3 + 4).contains(&steps_kept),
            "{steps_kept} of {window}"
        );
        let Leader { index, bucket, .. } = &history.leader;
        assert_eq!(index.manifest().horizon().lost, Cutoff::default());
        let listed = index.objects().await.unwrap().len();
        assert_eq!(bucket.objects.lock().len(), listed);
    }
}

/// At first look-ups meet the damage. Then merges take the place of those segments.
#[tokio::test]
async fn an_answer_says_which_ids_are_lost_in_both_copies() {
    let harms: [fn(&mut BTreeMap<SegmentName, Bytes>); 2] = [BTreeMap::clear, |objects| {
        let spoil_first_page = |it: &mut Bytes| *it = [&[!it[0]], &it[1..]].concat().into();
        objects.values_mut().for_each(spoil_first_page);
    }];
    for harm in harms {
        let mut history = history(1 << 30);
        history.step(1000).await;
        harm(&mut history.leader.bucket.objects.lock());
        for later_steps in 0..10 {
            history.leader = history.leader.restart();
            assert_eq!(
                history.check().await,
                later_steps * 3 * IDS_PER_STEP as usize
            );
            history.step(1000).await;
        }
        assert_ne!(
            history.leader.index.manifest().horizon().lost,
            Cutoff::default()
        );
    }
}

#[test]
fn a_pack_keeps_the_family_of_each_id() {
    let (mut pack, mut all_lasting) = (NextPack::default(), commit_at(2 * STEP));
    all_lasting.lasting = None;
    pack.add(&commit_at(STEP));
    pack.add(&all_lasting);
    let mut ids = pack.into_ids();
    let counts = IdKind::ALL.map(|kind| ids.take_families(kind).map(|it| it.len()));
    assert_eq!(counts, [[100, 0], [51, 49], [51, 49]]);
}
