//! The index over a bucket in memory, with the test standing in for the ledger.

mod gateways;
mod lists;

use std::{collections::BTreeMap, ops::Range};

use async_trait::async_trait;
use bytes::Bytes;
use stratum_model::{Log, Origin, Signal, Tenant, Value};
use stratum_wire::{decode, encode};

use super::*;
use crate::{Id, IdSet, IdentityBuilder, Receipt, Selection};

#[derive(Default)]
struct Bucket {
    objects: Mutex<BTreeMap<SegmentName, Bytes>>,
    puts: Mutex<usize>,
    /// Puts and deletions fail once these are used up.
    writes_left: Mutex<Option<usize>>,
    /// Of a GET.
    latency: Mutex<Duration>,
    gets: Mutex<usize>,
    gets_open: Mutex<usize>,
    most_gets_open: Mutex<usize>,
    is_down: Mutex<bool>,
    /// A gateway answers every GET with it.
    page: Mutex<Option<Bytes>>,
    /// For the bytes of an object that is there.
    transfer_time: Mutex<Duration>,
    /// Reads of these fail until they are written again.
    unreadable: Mutex<Vec<SegmentName>>,
    /// Reads of it get a 503.
    throttled: Mutex<Option<SegmentName>>,
    copies: Option<Box<Bucket>>,
}

impl Bucket {
    async fn wait(&self) {
        let latency = *self.latency.lock();
        match latency {
            Duration::ZERO => tokio::task::yield_now().await,
            _ => tokio::time::sleep(latency).await,
        }
    }

    fn count_write(&self) -> Result<()> {
        if let Some(left) = &mut *self.writes_left.lock() {
            *left = left.checked_sub(1).ok_or(Unavailable("down".into()))?;
        }
        Ok(())
    }
}

#[async_trait]
impl SegmentStore for Bucket {
    async fn put(&self, name: SegmentName, bytes: Bytes) -> Result<()> {
        assert_eq!(SegmentName::parse(&name.to_string(), "ids"), Some(name));
        self.count_write()?;
        *self.puts.lock() += 1;
        let earlier = self.objects.lock().insert(name, bytes.clone());
        let was_unreadable = self
            .unreadable
            .lock()
            .extract_if(.., |it| *it == name)
            .count()
            > 0;
        assert!(earlier.is_none_or(|it| was_unreadable || it.iter().all(|&byte| byte == 0)));
        Ok(())
    }

    async fn get(&self, name: SegmentName, range: Range<u64>) -> Result<Option<Bytes>> {
        *self.gets.lock() += 1;
        *self.gets_open.lock() += 1;
        let most = (*self.most_gets_open.lock()).max(*self.gets_open.lock());
        *self.most_gets_open.lock() = most;
        self.wait().await;
        *self.gets_open.lock() -= 1;
        let bytes = self
            .objects
            .lock()
            .get(&name)
            .map(|bytes| bytes.slice(range.start as usize..range.end as usize));
        let transfer_time = *self.transfer_time.lock();
        if bytes.is_some() && !transfer_time.is_zero() {
            tokio::time::sleep(transfer_time).await;
        }
        if *self.is_down.lock() || self.unreadable.lock().contains(&name) {
            Err(Unavailable("down".into()))
        } else if *self.throttled.lock() == Some(name) {
            Err(Unavailable::unanswered("503"))
        } else {
            Ok(self.page.lock().clone().or(bytes))
        }
    }

    async fn check_no_stand_in(&self) -> Result<()> {
        (self.page.lock().as_ref()).map_or(Ok(()), |_| Err(Unavailable::unanswered("a page")))
    }

    async fn list(&self) -> Result<Vec<(SegmentName, u64)>> {
        let objects = self.objects.lock();
        Ok(objects
            .iter()
            .map(|(name, bytes)| (*name, bytes.len() as u64))
            .collect())
    }

    async fn delete(&self, names: &[SegmentName]) -> Result<()> {
        self.count_write()?;
        for name in names {
            self.objects.lock().remove(name);
        }
        Ok(())
    }

    fn copies(&self) -> Option<&dyn SegmentStore> {
        self.copies.as_deref().map(|copies| copies as _)
    }
}

struct Leader {
    bucket: Arc<Bucket>,
    index: Arc<IdIndex>,
    archiver: Archiver,
    now: Now,
    ledger: Ledger,
}

#[derive(Default)]
struct Ledger {
    version: Version,
    manifest: Vec<u8>,
    packs: BTreeMap<Version, Vec<u8>>,
}

impl Ledger {
    fn write(&mut self, index: &IdIndex, added: &[&Ids], now: Now) {
        self.version.0 += 1;
        let mut next = NextPack::default();
        added.iter().for_each(|ids| next.add(ids));
        let update = index.prepare(self.version, next);
        self.packs
            .extend(update.pack.iter().map(|pack| (pack.version, encode(pack))));
        update
            .manifest()
            .inspect(|&manifest| self.manifest = encode(manifest));
        index.publish(update, self.version, now.uptime);
        self.packs
            .retain(|&version, _| version > index.manifest().archived_through);
    }
}

impl Leader {
    fn new(memory_bytes: usize) -> Self {
        Self::over(Bucket::default(), memory_bytes)
    }

    fn with_copies() -> Self {
        let bucket = Bucket {
            copies: Some(Box::default()),
            ..Bucket::default()
        };
        Self::over(bucket, 1 << 30)
    }

    fn over(bucket: Bucket, memory_bytes: usize) -> Self {
        Self::open(
            Arc::new(bucket),
            Ledger::default(),
            Now {
                uptime: Duration::ZERO,
                dropped_before: 0,
            },
            memory_bytes,
        )
    }

    fn open(bucket: Arc<Bucket>, mut ledger: Ledger, now: Now, memory_bytes: usize) -> Self {
        let index = Arc::new(IdIndex::new(bucket.clone(), memory_bytes));
        index.restore(decode(&ledger.manifest).unwrap());
        ledger
            .packs
            .values()
            .for_each(|pack| index.replay(decode(pack).unwrap()));
        ledger.write(&index, &[], now);
        Self {
            bucket,
            archiver: Archiver::new(index.clone(), ledger.version.0 << 32),
            index,
            now,
            ledger,
        }
    }

    fn restart(self) -> Self {
        Self::open(self.bucket, self.ledger, self.now, self.index.memory_bytes)
    }

    /// Commits `ids`, lets `seconds` pass, and archives all that is then due.
    async fn commit(&mut self, ids: &Ids, seconds: u64) {
        self.ledger.write(&self.index, &[ids], self.now);
        self.now.uptime += Duration::from_secs(seconds);
        self.archive().await.unwrap();
    }

    async fn archive(&mut self) -> Result<()> {
        let archive = async {
            while self.archiver.step(self.now).await? {}
            Ok(())
        };
        let write = async {
            loop {
                tokio::task::yield_now().await;
                self.ledger.write(&self.index, &[], self.now);
            }
        };
        tokio::select! { biased; outcome = archive => outcome, never = write => never }
    }

    /// How many of each kind are found, and with how many GETs.
    async fn find(&self, ids: &Ids) -> ([usize; 3], usize) {
        *self.bucket.gets.lock() = 0;
        let found = self.index.find(ids, self.now.dropped_before).await.unwrap();
        assert!(IdKind::ALL.iter().all(|&kind| {
            found[kind]
                .iter()
                .all(|item| ids[kind].get(item.0) == Some(item))
        }));
        (
            IdKind::ALL.map(|kind| found[kind].len()),
            *self.bucket.gets.lock(),
        )
    }
}

/// An id of each kind for each number. Most are in the order of their times, but some are late,
/// early or timeless.
fn ids(numbers: Range<i64>) -> Ids {
    let item = |kind: IdKind, number: i64| {
        let hash = (number as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let time = match number % 100 {
            1 => (hash >> 8) as i64 % number,
            2 => number + 1_000_000,
            3 if kind.has_receipts() => hash as i64 | i64::MIN,
            _ => number,
        };
        let receipt = kind.has_receipts().then_some(Receipt {
            newest_row: number,
            ..Receipt::default()
        });
        (
            Id {
                time: time / 10,
                hash: u128::from(hash) << 64 | 1,
            },
            receipt,
        )
    };
    Ids::from_fn(|kind| numbers.clone().map(|number| item(kind, number)).collect())
}

#[tokio::test]
async fn every_id_is_found_through_merges_and_restarts_with_a_read_for_each_level() {
    let mut leader = Leader::new(64 << 10);
    for round in 0..400 {
        leader.commit(&ids(round * 100..(round + 1) * 100), 0).await;
        if round % 37 == 0 {
            leader = leader.restart();
        }
    }
    assert_eq!(leader.find(&ids(0..41_000)).await.0, [40_000; 3]);

    let manifest = leader.index.manifest();
    let levels = usize::from(
        manifest
            .segments
            .iter()
            .map(|segment| segment.level)
            .max()
            .unwrap(),
    );
    assert!(levels >= 3 && leader.ledger.packs.len() <= 2);
    assert!(itertools::equal(
        itertools::sorted(leader.index.objects().await.unwrap()),
        leader.bucket.objects.lock().keys().copied()
    ));
    for number in [500, 20_001, 20_003, 50_003] {
        leader = leader.restart();
        let request = Ids::from_fn(|kind| {
            if kind == IdKind::Request {
                ids(number..number + 1)[kind].clone()
            } else {
                IdSet::default()
            }
        });
        assert!(leader.find(&request).await.1 <= 2 * (3 + levels));
    }
}

#[tokio::test]
async fn each_kind_of_id_lasts_as_long_as_its_rows_and_then_leaves_the_bucket() {
    const UNIT: Nanos = 1 << 26;
    let item = |kind: IdKind, time: i64| {
        let receipt = Receipt {
            newest_row: time * UNIT + UNIT - 1,
            ..Receipt::default()
        };
        (Id { time, hash: 1 }, kind.has_receipts().then_some(receipt))
    };
    let ids = Ids::from_fn(|kind| (0..100).map(|time| item(kind, time)).collect());
    let mut leader = Leader::with_copies();
    leader.commit(&ids, 300).await;
    for (seconds, dropped_before, expected) in [
        (301, 0, 100),
        (30 * 86_400, 0, 100),
        (1, 60 * UNIT, 40),
        (1, 100 * UNIT - 1, 1),
        (1, 100 * UNIT, 0),
    ] {
        leader.now.dropped_before = dropped_before;
        leader.commit(&Ids::default(), seconds).await;
        assert_eq!(leader.find(&ids).await.0, [expected; 3]);
        leader = leader.restart();
    }
    for store in leader.index.reader.stores() {
        assert_eq!(store.list().await, Ok(Vec::new()));
    }
}

#[tokio::test]
async fn legacy_ids_of_blocks_and_records_last_an_hour_whatever_their_times() {
    let legacy = |times: [i64; 2]| {
        IdSet::from_ids(times.into_iter().map(|time| Id {
            time,
            hash: 1 << 64,
        }))
    };
    let (blocks, records, mut wanted) = (legacy([-5, 1]), legacy([2, 900]), Ids::default());
    wanted[IdKind::Record] = blocks.merged(&records);
    let mut leader = Leader::new(64 << 10);
    let pack = (Version(1), (IdSet::default(), blocks, records));
    leader.ledger.packs.insert(pack.0, encode(&pack));
    leader.now.dropped_before = 100 << 26;
    for round in 0..13 {
        leader = leader.restart();
        assert!(leader.index.has_legacy_parts());
        assert_eq!(leader.find(&wanted).await.0, [0, 0, 4]);
        let mut others = Ids::default();
        others[IdKind::Record] =
            ids(10_000 + round * 50..10_050 + round * 50)[IdKind::Record].clone();
        leader.commit(&others, 300).await;
    }
    let (rebuilt, _) = Manifest::rebuild(&*leader.bucket, Version(0))
        .await
        .unwrap();
    assert!(rebuilt.segments.iter().any(Segment::is_legacy));
    leader.commit(&Ids::default(), 1).await;
    assert!(!leader.index.has_legacy_parts());
    assert_eq!(leader.find(&wanted).await.0, [0; 3]);
}

#[tokio::test]
async fn either_copy_of_a_segment_serves_and_mends_the_other() {
    let harms: [fn(&Bucket); 3] = [
        |bucket| bucket.objects.lock().clear(),
        |bucket| (bucket.objects.lock().values_mut()).for_each(|it| *it = vec![0; it.len()].into()),
        |bucket| {
            bucket
                .unreadable
                .lock()
                .extend(bucket.objects.lock().keys())
        },
    ];
    let mut leader = Leader::with_copies();
    leader.commit(&ids(0..100), 300).await;
    let bucket = leader.bucket.clone();
    let (copies, sound) = (
        bucket.copies.as_ref().unwrap(),
        bucket.objects.lock().clone(),
    );
    for (harmed, harm) in harms
        .map(|harm| (&*bucket, harm))
        .into_iter()
        .chain([(&**copies, harms[0])])
    {
        harm(harmed);
        let (rebuilt, damaged) = Manifest::rebuild(&*bucket, Version(0)).await.unwrap();
        assert_eq!((rebuilt.segments.len(), damaged.len()), (3, 0));
        leader = leader.restart();
        assert_eq!(leader.find(&ids(0..100)).await.0, [100; 3]);
        for _ in &sound {
            leader.commit(&Ids::default(), 1).await;
        }
        assert!(*harmed.objects.lock() == sound && harmed.unreadable.lock().is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn a_segment_that_stays_unreadable_is_passed_over_unless_the_whole_bucket_fails() {
    let mut leader = Leader::new(1 << 30);
    leader.commit(&ids(0..100), 300).await;
    let mut leader = leader.restart();
    let failures = async |leader: &Leader| {
        let mut failures = 0;
        for _ in 0..60 {
            failures += usize::from(leader.index.find(&ids(0..100), 0).await.is_err());
            tokio::time::advance(Duration::from_secs(1)).await;
        }
        failures
    };
    *leader.bucket.is_down.lock() = true;
    assert_eq!(failures(&leader).await, 60);
    *leader.bucket.is_down.lock() = false;

    let first = *leader.bucket.objects.lock().keys().next().unwrap();
    leader.bucket.unreadable.lock().push(first);
    assert_eq!(failures(&leader).await, 20);
    assert_eq!(leader.find(&ids(0..100)).await.0, [0, 100, 100]);

    leader.bucket.unreadable.lock().clear();
    for _ in 0..3 {
        leader.commit(&Ids::default(), 1).await;
    }
    assert_eq!(leader.find(&ids(0..100)).await.0, [100; 3]);
}

#[tokio::test(start_paused = true)]
async fn a_segment_is_never_passed_over_because_its_reads_time_out() {
    let mut leader = Leader::new(1 << 30);
    leader.commit(&ids(0..100), 300).await;
    let leader = leader.restart();
    *leader.bucket.transfer_time.lock() = Duration::from_hours(1);
    for _ in 0..60 {
        leader.index.find(&ids(0..100), 0).await.unwrap_err();
    }
    *leader.bucket.transfer_time.lock() = Duration::ZERO;
    assert_eq!(leader.find(&ids(0..100)).await.0, [100; 3]);
}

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
    // Here the ledger is written once in each.
    let turns = leader.ledger.version.0;
    assert!((10..100).contains(&turns), "{turns}");
}

#[tokio::test]
async fn a_commit_may_revise_only_the_receipt_that_it_has_seen() {
    let mut leader = Leader::new(1 << 30);
    let revision = |revision: u32| {
        let mut receipt = Receipt::default();
        (receipt.oldest_row, receipt.notes.revision) = (-i64::from(revision), revision);
        let mut ids = Ids::default();
        ids[IdKind::Request] = IdSet::from_iter([(Id::default(), Some(receipt))]);
        ids
    };
    for stored in 0..3 {
        leader.commit(&revision(stored), 300).await;
        for (new, is_refused) in [(stored, true), (stored + 1, false)] {
            let lookup = leader.index.look_up(&revision(new), 0).await.unwrap();
            assert_eq!(
                lookup.has_stored(&revision(new), &NextPack::default()),
                is_refused
            );
        }
    }
}

#[tokio::test]
async fn a_leader_reads_only_what_it_did_not_write_itself_and_that_once() {
    let mut leader = Leader::new(1 << 30);
    leader.commit(&ids(0..1000), 300).await;
    assert_eq!(leader.find(&ids(0..2000)).await, ([1000; 3], 0));
    let leader = leader.restart();
    assert_eq!(leader.find(&ids(0..2000)).await, ([1000; 3], 6));
    assert_eq!(leader.find(&ids(0..2000)).await, ([1000; 3], 0));
}

#[tokio::test]
async fn a_warmed_leader_reads_nothing_for_fresh_ids() {
    let mut leader = Leader::new(1 << 30);
    leader.commit(&ids(0..1000), 300).await;
    let outdated = leader.index.manifest();
    leader.commit(&ids(1000..100_000), 301).await;
    let leader = leader.restart();
    for manifest in [outdated, leader.index.manifest()] {
        leader.index.warm(&manifest).await;
    }
    assert_eq!(leader.find(&ids(100_010..100_090)).await, ([0; 3], 0));
}

#[tokio::test]
async fn a_failed_read_is_an_error_and_a_lost_segment_is_empty() {
    let mut leader = Leader::new(1 << 30);
    leader.commit(&ids(0..100), 300).await;
    let leader = leader.restart();
    *leader.bucket.is_down.lock() = true;
    assert!(leader.index.find(&ids(0..100), 0).await.is_err());
    *leader.bucket.is_down.lock() = false;
    leader.bucket.objects.lock().pop_first();
    leader
        .bucket
        .objects
        .lock()
        .last_entry()
        .map(|mut last| last.insert(vec![0; last.get().len()].into()));
    assert_eq!(leader.find(&ids(0..100)).await.0, [0, 100, 0]);
}

#[tokio::test]
async fn a_look_up_misses_nothing_when_its_segments_are_merged_under_it() {
    let mut leader = Leader::new(1 << 30);
    for round in 0..3 {
        leader
            .commit(&ids(round * 100..(round + 1) * 100), 300)
            .await;
    }
    let mut leader = leader.restart();
    let (index, wanted) = (
        leader.index.clone(),
        Ids::from_fn(|kind| {
            if kind == IdKind::Request {
                ids(0..300)[kind].clone()
            } else {
                IdSet::default()
            }
        }),
    );
    let mut look_up = Box::pin(index.find(&wanted, 0));
    // Until it has the three footers, and has asked for a page of each.
    *leader.bucket.gets.lock() = 0;
    while *leader.bucket.gets.lock() < 6 {
        assert!(futures::poll!(&mut look_up).is_pending());
        tokio::task::yield_now().await;
    }
    leader.commit(&ids(300..400), 300).await;
    assert_eq!(look_up.await, Ok(wanted.clone()));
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

#[tokio::test]
async fn a_commit_meets_the_ids_of_every_commit_that_was_decided_after_its_look_up() {
    let mut leader = Leader::new(1 << 20);
    let mut lookups = Vec::new();
    for first in [0, 10, 20, 30] {
        let wanted = ids(first..first + 10);
        lookups.push((leader.index.look_up(&wanted, 0).await.unwrap(), wanted));
    }
    // The first is archived before the others are decided.
    leader.commit(&ids(9..10), 600).await;
    leader.commit(&ids(15..16), 0).await;
    let mut next = NextPack::default();
    next.add(&ids(20..21));
    let stored = lookups.iter().map(|(it, ids)| it.has_stored(ids, &next));
    assert_eq!(Vec::from_iter(stored), [true, true, true, false]);
}

#[tokio::test]
async fn a_lost_manifest_is_rebuilt_from_the_segments_that_are_sound() {
    let mut leader = Leader::new(16 << 10);
    for first in (0..3000).step_by(100) {
        leader.commit(&ids(first..first + 100), 400).await;
        leader.commit(&Ids::default(), 0).await;
    }
    let (wanted, cut_short) = (ids(0..3100), SegmentName::default());
    let (found, _) = leader.find(&wanted).await;
    leader
        .bucket
        .put(cut_short, vec![7; 20].into())
        .await
        .unwrap();

    let rebuilt = Manifest::rebuild(&*leader.bucket, leader.ledger.version).await;
    let (manifest, damaged) = rebuilt.unwrap();
    assert_eq!(damaged, [cut_short]);
    let unarchived = leader.index.unarchived();
    (leader.ledger.manifest, leader.ledger.packs) = (encode(&manifest), BTreeMap::new());
    let mut leader = leader.restart();
    leader
        .ledger
        .write(&leader.index, &Vec::from_iter(&unarchived), leader.now);
    assert_eq!((found[0], leader.find(&wanted).await.0), (3000, found));
    // Merges assert that no two segments of a level overlap.
    leader.commit(&ids(3000..3100), 400).await;
    assert_eq!(leader.find(&wanted).await.0[0], 3100);
}

fn logs_with_random_uids(numbers: Range<i64>, state_time: bool) -> Ids {
    let mut builder = IdentityBuilder::new(&Tenant::default(), Signal::Logs, None);
    for number in numbers {
        let (time, uid) = ((number + 1) << 26, blake3::hash(&number.to_le_bytes()));
        let log = Log {
            time: if state_time { time } else { 0 },
            observed_time: Some(time),
            attributes: vec![("log.record.uid".into(), Value::Text(uid.to_string().into()))],
            ..Log::default()
        };
        builder.add_log(&Origin::default(), &log, Default::default(), time, Ok(()));
    }
    Arc::unwrap_or_clone(Selection::of(&[&builder.finish().unwrap()], &Ids::default()).ids)
}

/// The GETs that it takes to look up 200 new logs with random uids, after 20,000 such.
async fn reads_for_random_uids(state_time: bool) -> usize {
    let ids_of = |numbers| logs_with_random_uids(numbers, state_time);
    let mut leader = Leader::new(256 << 10);
    for first in (0..20_000).step_by(200) {
        leader.commit(&ids_of(first..first + 200), 0).await;
    }
    leader.find(&ids_of(20_000..20_200)).await.1
}

#[tokio::test]
#[should_panic(expected = "a look-up reads a few objects")]
async fn known_issue_random_uids_cost_more_reads_once_their_filters_outgrow_the_cache() {
    let ids_of = |numbers| logs_with_random_uids(numbers, false);
    let mut leader = Leader::new(64 << 10);
    for first in (0..20_000).step_by(2000) {
        leader.commit(&ids_of(first..first + 2000), 0).await;
    }
    let (_, reads) = leader.find(&ids_of(20_000..20_200)).await;
    assert!(reads < 20, "a look-up reads a few objects, not {reads}");
}

#[tokio::test]
async fn random_uids_whose_filters_outgrow_the_cache_cost_a_few_reads_a_segment() {
    let ids_of = |numbers| logs_with_random_uids(numbers, false);
    let mut leader = Leader::new(256 << 10);
    for first in (0..60_000).step_by(2000) {
        leader.commit(&ids_of(first..first + 2000), 0).await;
    }
    let objects = leader.index.objects().await.unwrap().len();
    for first in [60_000, 65_000, 70_000] {
        let (found, reads) = leader.find(&ids_of(first..first + 5000)).await;
        assert!(found == [0; 3] && reads < 3 * objects, "{reads}, {objects}");
    }
    assert_eq!(leader.find(&ids_of(0..61_000)).await.0, [0, 60_000, 0]);
}

#[tokio::test(start_paused = true)]
async fn a_look_up_that_reads_little_does_not_wait_behind_those_that_read_much() {
    let ids_of = |numbers| logs_with_random_uids(numbers, false);
    let mut leader = Leader::new(1 << 20);
    leader.commit(&ids(0..1), 300).await;
    leader.commit(&ids_of(0..40_000), 300).await;
    let (leader, retries) = (leader.restart(), ids_of(0..40_000));
    const LATENCY: Duration = Duration::from_millis(100);
    *leader.bucket.latency.lock() = LATENCY;
    let little = async {
        tokio::time::sleep(LATENCY * 7 / 2).await;
        let ((mut wanted, before), open) = (
            (Ids::default(), *leader.bucket.gets.lock()),
            *leader.bucket.gets_open.lock(),
        );
        wanted[IdKind::Request] = ids(0..1)[IdKind::Request].clone();
        let found = tokio::time::timeout(LATENCY * 21 / 10, leader.index.find(&wanted, 0));
        assert_eq!(found.await, Ok(Ok(wanted.clone())));
        assert!(
            open > 150 && *leader.bucket.gets.lock() > before + 150,
            "{open}"
        );
    };
    let (much, ()) = tokio::join!(leader.index.find(&retries, 0), little);
    assert_eq!(much.unwrap()[IdKind::Block].len(), 40_000);
}

#[tokio::test]
async fn random_uids_of_logs_that_state_a_time_are_looked_up_in_one_place() {
    assert!(reads_for_random_uids(true).await < 20);
}

#[tokio::test]
async fn random_uids_of_logs_that_state_no_time_are_ruled_out_by_filters() {
    let reads = reads_for_random_uids(false).await;
    assert!(reads < 20, "a look-up reads a few pages, not {reads}");
}

#[tokio::test]
async fn the_manifest_grows_far_slower_than_the_ids() {
    let (mut leader, mut bytes) = (Leader::new(64 << 10), Vec::new());
    for round in 0..80 {
        leader.commit(&ids(round * 100..(round + 1) * 100), 0).await;
        bytes.push(leader.ledger.manifest.len());
    }
    assert!(
        bytes[79] < 2 * bytes[19],
        "the manifest grows far slower than the ids"
    );
}

#[tokio::test]
async fn a_look_up_that_wants_every_page_reads_a_few_at_a_time() {
    let mut leader = Leader::new(16 << 20);
    let mut records = Ids::default();
    records[IdKind::Record] = ids(0..20_000)[IdKind::Record].clone();
    leader.commit(&records, 3600).await;
    let leader = leader.restart();
    let (found, gets) = leader.find(&records).await;
    assert_eq!(found, [0, 0, 20_000]);
    let at_once = *leader.bucket.most_gets_open.lock();
    assert!(gets > 100 && at_once < 50, "{at_once} of {gets}");
}
