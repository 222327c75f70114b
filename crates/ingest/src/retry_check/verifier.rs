//! Verifies the checksums of data files, once for all the retries that rest on them.
//!
//! After a stall every sender retries, and many need the same bytes. So the first reads them and the others wait for its
//! verdict, which holds for a minute and only while the file has the same ETag.
//!
//! Were all retries of a flood to share the link, all would time out together. So they take turns: one reads to its end
//! once it has begun, and one whose turn does not come soon is refused unread.

use std::{collections::HashMap, sync::Arc, time::Duration};

use foyer::{Cache, CacheBuilder};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use stratum_format::Footer;
use stratum_model::{Entry, Extent, ObjectName, Tenant};
use stratum_store::{Reads, Store, StoreError};
use tokio::{
    sync::{Mutex, Semaphore},
    time::{Instant, timeout_at},
};

use super::{Fault, unreadable};

/// A disk can spoil a file without a write.
const VERDICT_LIFETIME: Duration = Duration::from_mins(1);
/// Of the row groups of all retries together, and again of their footers. A larger one is read alone.
const BYTES_AT_ONCE_MAX: u32 = 8 << 20;
/// What those of a tenant's retries that have their turn may have to read. A larger one has its turn alone.
const TURN_BYTES_MAX: u32 = 2 * BYTES_AT_ONCE_MAX;
/// Of one retry.
const PARTS_AT_ONCE_MAX: usize = 32;
/// What a verdict takes in the cache, besides its footer.
const VERDICT_BYTES: usize = 320;

type Result<T, E = StoreError> = std::result::Result<T, E>;

/// A file that has just been seen in the bucket, at its full length.
pub(super) struct Seen {
    pub file: Arc<Entry>,
    tag: String,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum Part {
    Group(usize),
    /// Where a reader has found damage.
    Damage(Extent),
}

/// A part of a file that is to be verified.
pub(super) struct Read {
    pub seen: Arc<Seen>,
    pub part: Part,
    pub bytes: u64,
}

/// A file, its ETag and a part of it, or `None` for its footer.
type Key = (ObjectName, String, Option<Part>);

/// That a part was sound.
struct Verdict {
    at: Instant,
    /// If that part is the footer.
    footer: Option<Arc<Footer>>,
}

/// It is locked while its part is read.
type Place = Arc<Mutex<Option<Verdict>>>;

pub(super) struct Verifier {
    pub store: Store,
    for_footers: Semaphore,
    for_rows: Semaphore,
    turns: parking_lot::Mutex<HashMap<Tenant, Arc<Semaphore>>>,
    /// Each with its bytes.
    verdicts: Cache<Key, (Place, usize)>,
}

impl Seen {
    fn key(&self, part: Option<Part>) -> Key {
        (self.file.object.clone(), self.tag.clone(), part)
    }
}

impl Verdict {
    fn is_fresh(&self) -> bool {
        self.at.elapsed() < VERDICT_LIFETIME
    }
}

impl Verifier {
    pub fn new(store: Store, cache_bytes: usize) -> Self {
        let verdicts = CacheBuilder::new(cache_bytes).with_shards(1);
        Self {
            store,
            for_footers: Semaphore::new(BYTES_AT_ONCE_MAX as usize),
            for_rows: Semaphore::new(BYTES_AT_ONCE_MAX as usize),
            turns: parking_lot::Mutex::default(),
            verdicts: verdicts.with_weighter(|_, it: &(_, usize)| it.1).build(),
        }
    }

    pub async fn head(&self, file: &Arc<Entry>) -> Result<Arc<Seen>> {
        let found = self.store.head(&file.object).await?;
        let (file, tag) = (file.clone(), found.tag);
        match found.bytes >= file.bytes {
            true => Ok(Arc::new(Seen { file, tag })),
            false => Err(StoreError::Damaged(file.object.clone())),
        }
    }

    pub async fn footer(&self, seen: &Seen) -> Result<Arc<Footer>> {
        let file = &seen.file;
        let read = async {
            let read = self.read(&self.for_footers, file, &[file.footer]).await?;
            let footer = Footer::decode(file, &read[0]);
            Ok(Some(Arc::new(
                footer.map_err(|it| unreadable(&file.object, it))?,
            )))
        };
        let footer = self.once(seen.key(None), read).await?;
        Ok(footer.expect("a footer's verdict has it"))
    }

    /// Does the `reads` of one retry, if its turn comes by the `deadline`. They then go on even if this is dropped, for
    /// the sake of its next try.
    pub async fn verify(
        self: &Arc<Self>,
        tenant: &Tenant,
        mut reads: Vec<Read>,
        deadline: Instant,
    ) -> Result<(), Fault> {
        reads.retain(|it| !self.is_verified(it));
        if reads.is_empty() {
            return Ok(());
        }
        let bytes = (reads.iter().map(|it| it.bytes).sum::<u64>()).min(TURN_BYTES_MAX.into());
        let turns = (self.turns.lock().entry(tenant.clone()))
            .or_insert_with(|| Arc::new(Semaphore::new(TURN_BYTES_MAX as usize)))
            .clone();
        let turn = timeout_at(deadline, turns.acquire_many_owned(bytes as u32)).await;
        let (turn, this) = (turn.map_err(|_| Fault::NoTurn)?, self.clone());
        let task = tokio::spawn(async move {
            let _turn = turn;
            let reads = Vec::from_iter(reads.iter().map(|read| {
                let fault = |error| Fault::File(read.seen.file.clone(), error);
                (this.verify_part(read).map(move |it| it.map_err(fault))).boxed()
            }));
            let reads = stream::iter(reads).buffer_unordered(PARTS_AT_ONCE_MAX);
            reads.try_collect().await
        });
        task.await.unwrap_or(Err(Fault::NoTurn))
    }

    fn is_verified(&self, read: &Read) -> bool {
        let entry = self.verdicts.get(&read.seen.key(Some(read.part)));
        entry.is_some_and(|entry| {
            let verdict = entry.value().0.try_lock();
            verdict.is_ok_and(|it| it.as_ref().is_some_and(Verdict::is_fresh))
        })
    }

    async fn verify_part(&self, Read { seen, part, .. }: &Read) -> Result<()> {
        let read = async {
            let extents = match *part {
                Part::Group(group) => {
                    let footer = self.footer(seen).await?;
                    footer.groups()[group].extents().collect_vec()
                }
                Part::Damage(extent) => vec![extent],
            };
            self.read(&self.for_rows, &seen.file, &extents)
                .await
                .map(|_| None)
        };
        self.once(seen.key(Some(*part)), read).await.map(drop)
    }

    /// Awaits `read`, unless that part has just been found sound.
    async fn once(
        &self,
        key: Key,
        read: impl Future<Output = Result<Option<Arc<Footer>>>>,
    ) -> Result<Option<Arc<Footer>>> {
        let entry = self.verdicts.get(&key);
        let unread = || (self.verdicts).insert(key.clone(), (Arc::default(), VERDICT_BYTES));
        let place = entry.unwrap_or_else(unread).value().0.clone();
        let mut verdict = place.lock().await;
        if let Some(fresh) = verdict.as_ref().filter(|it| it.is_fresh()) {
            return Ok(fresh.footer.clone());
        }
        let footer = Box::pin(read).await?;
        let bytes = VERDICT_BYTES + footer.as_ref().map_or(0, |it| it.memory_bytes());
        self.verdicts.insert(key, (place.clone(), bytes));
        let at = Instant::now();
        Ok(verdict.insert(Verdict { at, footer }).footer.clone())
    }

    async fn read(
        &self,
        memory: &Semaphore,
        file: &Entry,
        extents: &[Extent],
    ) -> Result<Vec<bytes::Bytes>> {
        let bytes = (extents.iter()).fold(0, |sum, it| it.length.saturating_add(sum));
        let _held = memory.acquire_many(bytes.min(BYTES_AT_ONCE_MAX)).await;
        (self.store)
            .read_uncached(&file.object, extents, &Reads::default())
            .await
    }
}
