//! The bulk of each memtable is written once.

use itertools::Itertools;
use rand::{Rng, SeedableRng, rngs::SmallRng};

use super::*;
use crate::index::{
    lanes::LANES, lists::walk, manifest::tests::manifest_of, rebuild::assign_levels,
};

/// So many ids of records, whose times are up to `spread` before `now`. One in 200 is far later still.
fn arrivals(random: &mut SmallRng, count: usize, now: i64, spread: i64) -> Ids {
    let id = |_| {
        let age_max = if random.random_ratio(1, 200) {
            now
        } else {
            spread
        };
        Id {
            time: now - random.random_range(0..age_max),
            hash: random.random::<u128>() | 1,
        }
    };
    let mut ids = Ids::default();
    ids[IdKind::Record] = IdSet::from_ids((0..count).map(id));
    ids
}

#[tokio::test]
async fn a_few_late_ids_do_not_make_the_others_be_written_again() {
    let writes = async |bulk_ids_min| {
        let (mut leader, random) = (Leader::new(1 << 20), &mut SmallRng::seed_from_u64(1));
        leader.archiver.bulk_ids_min = bulk_ids_min;
        for round in 1..=200 {
            let ids = arrivals(random, 2000, round * 100, 150);
            leader.commit(&ids, 300).await;
        }
        let stored: usize = leader.bucket.objects.lock().values().map(Bytes::len).sum();
        *leader.bucket.bytes_put.lock() as f64 / stored as f64
    };
    let (in_lanes, in_levels) = (writes(1000).await, writes(usize::MAX).await);
    assert!(in_lanes < 1.2 && in_levels > 2.5, "{in_lanes} {in_levels}");
}

/// With so little memory the lanes lie beneath lists. Some spreads need more lanes than there are.
#[tokio::test(start_paused = true)]
async fn no_id_is_missed_through_lanes_failures_takeovers_recoveries_and_expiry() {
    for seed in 0..6 {
        let (mut leader, random) = (Leader::new(32 << 10), &mut SmallRng::seed_from_u64(seed));
        leader.archiver.bulk_ids_min = 50;
        let (mut all, mut most_in_lanes) = (Ids::default(), 0);
        for round in 1..=120 {
            let now = round * 100 + [0, 0, 0, 0, 0, 0, 0, 5000][random.random_range(0..8)];
            let count = random.random_range(1..400);
            let new = arrivals(
                random,
                count,
                3000 + now,
                [100, 300, 3000][seed as usize % 3],
            );
            all[IdKind::Record] = all[IdKind::Record].merged(&new[IdKind::Record]);
            leader.ledger.write(&leader.index, &[&new], leader.now);
            leader.now.uptime += Duration::from_secs(300);
            leader.now.dropped_before = ((round - 60).max(0) * 150) << 26;
            *leader.bucket.writes_left.lock() = Some(random.random_range(0..20));
            leader.archive().await.ok();
            *leader.bucket.writes_left.lock() = None;
            if round % 50 == 0 {
                leader.commit(&Ids::default(), 300).await;
                let rebuilt = Manifest::rebuild(&*leader.bucket, leader.ledger.version).await;
                leader.ledger.manifest = encode(&rebuilt.unwrap().0);
            }
            if round % 50 == 0 || random.random_ratio(1, 7) {
                leader = leader.restart();
            }

            let is_kept = |it: &Item| it.0.coarse_time_end() >= leader.now.dropped_before;
            let kept = all[IdKind::Record].iter().filter(is_kept).count();
            assert_eq!(leader.find(&all).await.0, [0, 0, kept], "{seed} {round}");
            let manifest = leader.index.manifest();
            for lane in LANES {
                let entries = manifest.level((IdKind::Record, None), lane);
                assert!(
                    entries
                        .iter()
                        .tuple_windows()
                        .all(|(a, b)| a.last < b.first)
                );
            }
            let is_in_lane = |it: &Segment| LANES.contains(&it.level);
            let in_lanes = walk(&leader.index.reader, &manifest, &is_in_lane).await;
            most_in_lanes = most_in_lanes.max(in_lanes.unwrap().found.len());
        }
        assert!(most_in_lanes > 8, "{seed}: {most_in_lanes}");
    }
}

#[test]
fn a_recovery_leaves_nothing_to_merge_of_lanes_that_overlap() {
    let full = 1 << 20;
    let mut manifest = manifest_of(&Vec::from_iter((0..2000).map(|it| (0, it, it + 7, full))));
    assign_levels(&mut manifest.segments, Default::default());
    assert_eq!(manifest.next_merge(|_| full as usize), None);
}
