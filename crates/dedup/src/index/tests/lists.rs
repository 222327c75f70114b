//! The lists between the manifest and the segments.

use std::collections::BTreeSet;

use super::*;
use crate::index::{listing::Listing, lists::walk};

/// So little that a list has four entries, and a segment 32 ids of records.
const MEMORY_BYTES: usize = 16 << 10;

fn small_leader() -> Leader {
    let bucket = Bucket {
        copies: Some(Box::default()),
        ..Bucket::default()
    };
    Leader::over(bucket, MEMORY_BYTES)
}

impl Leader {
    async fn fill(&mut self, numbers: Range<i64>) {
        for first in numbers.step_by(100) {
            self.commit(&ids(first..first + 100), 300).await;
        }
    }

    /// Of all the segments and lists.
    async fn entries(&self) -> Vec<Segment> {
        let all = walk(&self.index.reader, &self.index.manifest(), &|_| true).await;
        all.unwrap().found
    }

    fn buckets(&self) -> [&Bucket; 2] {
        [&self.bucket, self.bucket.copies.as_ref().unwrap()]
    }

    /// Lets the repairer and the sweep go through the bucket, and checks that both folders then hold
    /// just what is listed, and that nothing is listed twice.
    async fn check_bucket(&mut self, next_number: i64) {
        let objects = self.buckets().map(|it| it.objects.lock().len());
        for _ in 0..objects[0].abs_diff(objects[1]) + objects[0].max(objects[1]) / 32 + 2 {
            self.commit(&ids(next_number..next_number + 1), 3600).await;
        }
        let listed = Vec::from_iter(itertools::sorted(self.index.objects().await.unwrap()));
        for bucket in self.buckets() {
            assert_eq!(
                Vec::from_iter(bucket.objects.lock().keys().copied()),
                listed
            );
        }
    }
}

#[tokio::test]
async fn what_a_leader_loads_reads_and_writes_hardly_grows_with_the_ids() {
    let (mut leader, mut costs) = (Leader::new(64 << 10), Vec::new());
    let records = |numbers: Range<i64>| {
        let mut ids = Ids::default();
        ids[IdKind::Record] = IdSet::from_ids(numbers.map(|time| Id { time, hash: 1 }));
        ids
    };
    for round in 0..1000 {
        let (before, first) = (*leader.bucket.puts.lock(), round * 500);
        leader.commit(&records(first..first + 500), 0).await;
        let puts = *leader.bucket.puts.lock() - before;
        if round % 100 == 99 {
            leader = leader.restart();
        }
        let (found, gets) = leader.find(&records(first / 2..first / 2 + 1)).await;
        assert_eq!(found, [0, 0, 1]);
        costs.push([leader.index.manifest().segments.len(), gets, puts]);
    }
    let [entries, gets, puts] = [0, 1, 2].map(|at| costs.iter().map(|it| it[at]).max().unwrap());
    assert!(leader.entries().await.len() > 3500);
    assert!(
        entries < 80 && gets < 12 && puts < 25,
        "{entries} entries, {gets} GETs, {puts} PUTs"
    );
}

#[tokio::test]
async fn ids_beneath_lists_expire_and_leave_the_bucket() {
    let mut leader = small_leader();
    let record = |number: i64| Id {
        time: number,
        hash: 1,
    };
    let mut all = Ids::default();
    for first in (0..6000).step_by(100) {
        all[IdKind::Record] = IdSet::from_ids((first..first + 100).map(record));
        leader.commit(&all, 300).await;
    }
    all[IdKind::Record] = IdSet::from_ids((0..6000).map(record));
    assert!(leader.entries().await.iter().any(|it| it.height() > 1));
    for oldest in [0, 1000, 1001, 5000, 6000] {
        leader.now.dropped_before = oldest << 26;
        leader.commit(&Ids::default(), 1).await;
        assert_eq!(leader.find(&all).await.0[2], 6000 - oldest as usize);
        let entries = leader.entries().await;
        assert!(entries.iter().all(|it| it.last.time >= oldest));
        assert_eq!(leader.bucket.objects.lock().len(), entries.len());
    }
}

#[tokio::test]
async fn a_flat_manifest_is_folded_by_a_recovery_and_by_a_leader() {
    let mut leader = small_leader();
    leader.fill(0..6000).await;
    for is_folded in [false, true] {
        let version = leader.ledger.version;
        let (mut manifest, damaged) = Manifest::rebuild(&*leader.bucket, version).await.unwrap();
        assert!(damaged.is_empty() && manifest.segments.len() > 1000);
        if is_folded {
            let folded = manifest.fold(leader.bucket.clone(), version, 1 << 63);
            folded.await.unwrap();
            assert!(manifest.segments.len() < 400);
        }
        leader.ledger.manifest = encode(&manifest);
        leader = leader.restart();
        assert_eq!(leader.find(&ids(0..6000)).await.0, [6000; 3]);
        leader.check_bucket(6000).await;
        assert!(leader.index.manifest().segments.len() < 150);
        assert_eq!(leader.find(&ids(0..6000)).await.0, [6000; 3]);
    }
}

#[tokio::test]
async fn a_folder_that_is_lost_is_filled_again_with_its_lists() {
    let mut leader = small_leader();
    leader.fill(0..1500).await;
    for folder in 0..2 {
        leader.buckets()[folder].objects.lock().clear();
        leader = leader.restart();
        assert_eq!(leader.find(&ids(0..1500)).await.0, [1500; 3]);
        leader.check_bucket(1500).await;
    }
}

#[tokio::test(start_paused = true)]
async fn lists_that_are_lost_in_both_copies_are_made_again_and_no_id_is_missed_meanwhile() {
    let harms: [fn(&Bucket, SegmentName); 3] = [
        |bucket, name| drop(bucket.objects.lock().remove(&name)),
        |bucket, name| {
            let mut objects = bucket.objects.lock();
            let zeros = vec![0; objects[&name].len()];
            objects.insert(name, zeros.into());
        },
        |bucket, name| bucket.unreadable.lock().push(name),
    ];
    let (mut leader, wanted) = (small_leader(), ids(0..1500));
    leader.fill(0..1500).await;
    // Each harm to one low list and to one tall list, and then to all lists at once.
    for (heights, harm) in itertools::iproduct!([1..=1, 2..=9, 1..=9], harms) {
        let mut lists = leader.entries().await;
        lists.retain(|it| heights.contains(&it.height()));
        if heights != (1..=9) {
            lists = vec![lists.pop().unwrap()];
        }
        for (bucket, list) in itertools::iproduct!(leader.buckets(), &lists) {
            harm(bucket, list.name);
        }
        leader = leader.restart();
        let gives_errors = !leader.bucket.unreadable.lock().is_empty();
        let lost = BTreeSet::from_iter(lists.iter().map(|it| it.name));
        for second in 0.. {
            let found = leader.index.find(&wanted, 0).await;
            assert!(
                found.is_err() || found == Ok(wanted.clone()),
                "{heights:?} {second}"
            );
            leader.archive().await.ok();
            let listed = leader.index.objects().await;
            if listed.is_ok_and(|names| names.iter().all(|name| !lost.contains(name))) {
                break;
            }
            assert!(second < 2000, "{heights:?} {gives_errors}");
            if gives_errors {
                tokio::time::advance(Duration::from_secs(1)).await;
            }
            leader.now.uptime += Duration::from_secs(1);
        }
        assert_eq!(leader.find(&wanted).await.0, [1500; 3]);
        for bucket in leader.buckets() {
            bucket.unreadable.lock().clear();
        }
        leader.check_bucket(1500).await;
    }
}

#[tokio::test(start_paused = true)]
async fn no_id_is_forgotten_while_lists_and_their_segments_are_unreadable_for_minutes() {
    let (mut leader, wanted) = (small_leader(), ids(0..1500));
    leader.fill(0..1500).await;
    let all = leader.index.objects().await.unwrap();
    leader = leader.restart();
    for unreadable in [all, Vec::new()] {
        for bucket in leader.buckets() {
            bucket.unreadable.lock().clone_from(&unreadable);
        }
        for _ in 0..25 {
            leader.index.find(&wanted, 0).await.ok();
            leader.archive().await.ok();
            tokio::time::advance(Duration::from_secs(12)).await;
            leader.now.uptime += Duration::from_secs(12);
        }
    }
    assert_eq!(leader.restart().find(&wanted).await.0, [1500; 3]);
}

#[tokio::test(start_paused = true)]
async fn no_id_is_lost_and_no_object_is_left_when_writes_and_deletions_fail() {
    let mut leader = small_leader();
    for round in 0..150 {
        let new = ids(round * 40..round * 40 + 40);
        leader.ledger.write(&leader.index, &[&new], leader.now);
        leader.now.uptime += Duration::from_secs(300);
        *leader.buckets()[round as usize % 2].writes_left.lock() = Some(round as usize % 37);
        leader.archive().await.ok();
        for bucket in leader.buckets() {
            *bucket.writes_left.lock() = None;
        }
        if round % 7 == 0 {
            leader = leader.restart();
        }
        let stored = round * 40 + 40;
        let (found, _) = leader.find(&ids(0..stored + 40)).await;
        assert_eq!(found, [stored as usize; 3]);
    }
    leader.check_bucket(6000).await;
}

/// The listing takes many slices, and no leader lasts for more than two.
#[tokio::test]
async fn leaders_whose_terms_are_short_sweep_and_repair_the_whole_bucket_between_them() {
    let mut leader = small_leader();
    leader.fill(0..3000).await;
    let copies = leader.buckets().map(|it| it.objects.lock().len());
    assert!(copies[0] > 5 * Listing::slice_names(&leader.index));
    // Both come last in the listing.
    let orphan = SegmentName {
        began: Version(9),
        unique: u64::MAX,
    };
    let mut entries = leader.entries().await;
    entries.sort_by_key(|it| it.name.to_string());
    let uncopied = entries.pop().unwrap().name;
    leader.bucket.objects.lock().insert(orphan, Bytes::new());
    leader.buckets()[1].objects.lock().remove(&uncopied);
    for term in 0..20 {
        leader = leader.restart();
        for number in [3000 + 2 * term, 3001 + 2 * term] {
            leader.commit(&ids(number..number + 1), 300).await;
        }
    }
    let has = |bucket: &Bucket, name| bucket.objects.lock().contains_key(&name);
    assert!(!has(&leader.bucket, orphan));
    assert_eq!(leader.buckets().map(|it| has(it, uncopied)), [true; 2]);
}

#[tokio::test(start_paused = true)]
async fn no_id_is_missed_however_long_a_lost_list_takes_to_make_again() {
    let (mut leader, wanted) = (small_leader(), ids(0..1500));
    leader.fill(0..1500).await;
    let mut lists = leader.entries().await;
    lists.retain(|it| it.height() > 0);
    for (bucket, list) in itertools::iproduct!(leader.buckets(), &lists) {
        bucket.objects.lock().remove(&list.name);
    }
    let mut leader = leader.restart();
    for _ in 0..600 {
        let found = leader.index.find(&wanted, 0).await;
        let is_right = found.is_err() || found == Ok(wanted.clone());
        assert!(is_right, "stored ids are taken for new");
        tokio::time::advance(Duration::from_secs(1)).await;
    }
    for step in 0.. {
        leader.archive().await.ok();
        if let Ok(found) = leader.index.find(&wanted, 0).await {
            return assert_eq!(found, wanted);
        }
        assert!(step < 2000, "writes are refused for good");
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_list_is_not_passed_over_for_a_segment_that_lies_elsewhere() {
    let (mut leader, wanted) = (small_leader(), ids(0..1500));
    leader.fill(0..1500).await;
    let of_kind = |entries: Vec<Segment>, kind, is_list| {
        let mut entries = entries.into_iter();
        entries.find(|it| it.kind == kind && it.list.is_some() == is_list)
    };
    let list = of_kind(leader.entries().await, IdKind::Record, true).unwrap();
    let other = of_kind(leader.entries().await, IdKind::Request, false).unwrap();
    for bucket in leader.buckets() {
        bucket.objects.lock().remove(&list.name);
        bucket.unreadable.lock().push(other.name);
    }
    let leader = leader.restart();
    let only = |kind| {
        Ids::from_fn(|it| {
            if it == kind {
                wanted[it].clone()
            } else {
                IdSet::default()
            }
        })
    };
    for second in 0..60 {
        let requests = leader.index.find(&only(IdKind::Request), 0).await;
        assert!(requests.is_ok() || second < 30);
        let records = leader.index.find(&only(IdKind::Record), 0).await;
        assert!(records.is_err(), "stored ids are taken for new");
        tokio::time::advance(Duration::from_secs(1)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_list_whose_segment_is_unreadable_stops_no_write_for_long() {
    let (mut leader, wanted) = (small_leader(), ids(0..1500));
    leader.fill(0..1500).await;
    let entries = leader.entries().await;
    let list = entries.iter().find(|it| it.height() == 1).unwrap();
    let footer = leader.index.reader.list(list, &|| true).await;
    let beneath = footer.unwrap().unwrap().entries[0].name;
    for bucket in leader.buckets() {
        bucket.objects.lock().remove(&list.name);
        bucket.unreadable.lock().push(beneath);
    }
    let mut leader = leader.restart();
    for second in 0.. {
        if leader.index.find(&wanted, 0).await.is_ok() {
            return;
        }
        assert!(second < 60, "writes are still refused");
        leader.archive().await.ok();
        tokio::time::advance(Duration::from_secs(1)).await;
        leader.now.uptime += Duration::from_secs(1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_list_waits_for_a_segment_that_gets_no_answer() {
    let (mut leader, wanted) = (small_leader(), ids(0..1500));
    leader.fill(0..1500).await;
    let entries = leader.entries().await;
    let list = entries.iter().find(|it| it.height() == 1).unwrap();
    let footer = leader.index.reader.list(list, &|| true).await;
    let beneath = footer.unwrap().unwrap().entries[0].name;
    for bucket in leader.buckets() {
        bucket.objects.lock().remove(&list.name);
        *bucket.throttled.lock() = Some(beneath);
    }
    let mut leader = leader.restart();
    for second in 0.. {
        if leader.index.find(&wanted, 0).await.is_ok() {
            assert!(second > 60, "stored ids are taken for new");
            return;
        }
        assert!(second < 200, "writes are refused for good");
        if second == 60 {
            for bucket in leader.buckets() {
                *bucket.throttled.lock() = None;
            }
        }
        leader.archive().await.ok();
        tokio::time::advance(Duration::from_secs(1)).await;
        leader.now.uptime += Duration::from_secs(1);
    }
}
