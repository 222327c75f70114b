//! The index over a bucket in memory, with the test standing in for the metadata DB.

mod archiving;
mod damage;
mod expiry;
mod gateways;
mod lanes;
mod lists;
mod reads;

use std::{collections::BTreeMap, ops::Range};

use async_trait::async_trait;
use bytes::Bytes;
use stratum_model::{Log, Origin, Signal, Tenant, Value};
use stratum_wire::{decode, encode};

use super::{segment::Segment, *};
use crate::{Id, IdSet, IdentityBuilder, Receipt, Selection};

#[derive(Default)]
struct Bucket {
    objects: Mutex<BTreeMap<SegmentName, Bytes>>,
    puts: Mutex<usize>,
    bytes_put: Mutex<usize>,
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
        *self.bytes_put.lock() += bytes.len();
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
                expiry: None,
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
            .for_each(|pack| index.add(decode(pack).unwrap()));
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
        let mut next = Self::open(self.bucket, self.ledger, self.now, self.index.memory_bytes);
        next.archiver.bulk_ids_min = self.archiver.bulk_ids_min;
        next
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
    assert_eq!(leader.find(&wanted).await.0, [0; 3]);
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
            let conflicts = leader
                .index
                .conflicts_with(&revision(new), Version(0), 0)
                .await;
            assert_eq!(conflicts, Ok(is_refused));
        }
    }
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
