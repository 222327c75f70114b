//! Archiving and merging beside commits.

use super::*;

#[tokio::test(start_paused = true)]
async fn an_archiver_that_commits_wait_for_does_not_wait_for_a_commit() {
    let mut leader = Leader::new(32 << 20);
    let records = |time| {
        let mut ids = Ids::default();
        ids[IdKind::Record] = IdSet::from_ids((0..600_000).map(|hash| Id { time, hash }));
        ids
    };
    leader
        .ledger
        .write(&leader.index, &[&records(0)], leader.now);
    let mut step = Box::pin(leader.archiver.step(leader.now));
    assert!(futures::poll!(&mut step).is_pending());
    leader
        .ledger
        .write(&leader.index, &[&records(1)], leader.now);
    assert!(leader.index.is_backlogged());
    let asks = tokio::time::timeout(Duration::from_secs(1), leader.index.needs_write());
    tokio::select! { asked = asks => asked.unwrap(), _ = step => panic!("nothing was written") }
}

/// Those of any two versions lie among each other, so that every merge rewrites.
fn scattered_ids(version: u64, count: u64) -> Ids {
    let id = |number: u64| Id {
        time: 1,
        hash: (version << 32 | number)
            .wrapping_mul(0x9e37_79b9_7f4a_7c15)
            .into(),
    };
    let mut ids = Ids::default();
    ids[IdKind::Record] = IdSet::from_ids((0..count).map(id));
    ids
}

/// Ids come at a steady rate, at which the longer merges outlast the memtable's room.
#[tokio::test]
async fn commits_are_not_refused_while_segments_are_merged() {
    let mut leader = Leader::new(32 << 20);
    let scattered = |version| scattered_ids(version, 10_000);
    let archive = async {
        loop {
            leader.archiver.step(leader.now).await.unwrap();
            tokio::task::yield_now().await;
        }
    };
    let write = async {
        for version in 0..300 {
            assert!(!leader.index.is_backlogged(), "at {version}");
            let ids = scattered(version);
            leader.ledger.write(&leader.index, &[&ids], leader.now);
            tokio::task::yield_now().await;
        }
    };
    tokio::select! { biased; () = write => {}, _ = archive => {} }
    let leader = leader.restart();
    for version in (0..300).step_by(7) {
        assert_eq!(leader.find(&scattered(version)).await.0, [0, 0, 10_000]);
    }
}

/// With so little memory the levels lie beneath lists, and a sweep is due at every step.
#[tokio::test]
async fn what_is_archived_during_a_merge_outlasts_sweeps_failed_writes_and_takeovers() {
    let (mut leader, mut versions) = (Leader::new(32 << 10), 0..0);
    for term in 0..40 {
        *leader.bucket.writes_left.lock() = (term % 2 == 0).then_some(term * 3);
        let (bucket, mut now) = (&leader.bucket, leader.now);
        let archive = async {
            loop {
                now.uptime += Duration::from_hours(1);
                if leader.archiver.step(now).await.is_err() {
                    *bucket.writes_left.lock() = None;
                }
                tokio::task::yield_now().await;
            }
        };
        let write = async {
            for turn in 0..200 + term * 7 {
                let ids = scattered_ids(versions.end, 60);
                let added = Vec::from_iter((turn % 20 == 0).then_some(&ids));
                versions.end += added.len() as u64;
                leader.ledger.write(&leader.index, &added, leader.now);
                tokio::task::yield_now().await;
            }
        };
        tokio::select! { biased; () = write => {}, _ = archive => {} }
        leader = leader.restart();
    }
    let manifest = leader.index.manifest();
    assert!(manifest.segments.iter().any(|it| it.list.is_some()));
    for version in versions {
        let ids = scattered_ids(version, 60);
        assert_eq!(leader.find(&ids).await.0, [0, 0, 60], "of {version}");
    }
}

/// On a busy leader each turn comes only after all the look-ups that wait.
#[tokio::test]
async fn a_full_memtable_is_archived_in_a_few_turns() {
    let mut leader = Leader::new(128 << 20);
    leader.commit(&ids(0..200_000), 0).await;
    assert!(leader.ledger.packs.is_empty());
    // Here the metadata DB is written once in each.
    let turns = leader.ledger.version.0;
    assert!((10..100).contains(&turns), "{turns}");
}

#[tokio::test]
async fn a_sweep_spares_what_a_later_leader_has_written() {
    let mut leader = Leader::new(1 << 30);
    let [orphan, successors] = [0, 1_000_000].map(|began| SegmentName {
        began: Version(began),
        unique: 7777,
    });
    leader
        .bucket
        .objects
        .lock()
        .extend([(orphan, Bytes::new()), (successors, Bytes::new())]);
    leader.commit(&ids(0..100), 300).await;
    assert_eq!(
        [orphan, successors].map(|name| leader.bucket.objects.lock().contains_key(&name)),
        [false, true]
    );
}
