//! Verifies the checksums of data files, once for all the retries that rest on them.
//!
//! A gateway's request has hundreds of services, so its rows may lie in nearly every row group of their
//! seconds. After a stall every sender retries, and all need the same bytes. So the first reads them and the
//! others wait for its verdict, which holds for a minute and only while the file has the same ETag.

use std::{sync::Arc, time::Duration};

use foyer::{Cache, CacheBuilder};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use stratum_format::Footer;
use stratum_model::{Entry, ObjectName};
use stratum_store::{Reads, Stat, Store, StoreError};
use tokio::{
    sync::{Mutex, Semaphore},
    time::Instant,
};

use super::{GROUPS_AT_ONCE_MAX, RetryCheck, unreadable};

/// A disk can spoil a file without a write.
pub(super) const VERDICT_LIFETIME: Duration = Duration::from_mins(1);
/// Of all retry checks together. A larger row group is read alone.
const BYTES_AT_ONCE_MAX: u32 = 8 << 20;
/// Up to this size, one GET of a whole file costs less than those of its parts.
const SMALL_FILE_BYTES: u32 = 256 << 10;
/// What a verdict takes in the cache, besides its footer.
const VERDICT_BYTES: usize = 320;

type Result<T> = std::result::Result<T, StoreError>;

/// A file, its ETag and a part of it.
type Key = (ObjectName, String, Part);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Part {
    /// Or all of a small file.
    Footer,
    Group(usize),
}

/// That a part was sound.
struct Verdict {
    at: Instant,
    /// Of a [`Part::Footer`], unless the whole file was read.
    footer: Option<Arc<Footer>>,
}

/// It is locked while its part is read.
type Place = Arc<Mutex<Option<Verdict>>>;

pub(super) struct Verifier {
    pub store: Store,
    memory: Semaphore,
    /// Each with its bytes.
    verdicts: Cache<Key, (Place, usize)>,
}

impl Verifier {
    pub fn new(store: Store, cache_bytes: usize) -> Self {
        let verdicts = CacheBuilder::new(cache_bytes).with_shards(1);
        Self {
            store,
            memory: Semaphore::new(BYTES_AT_ONCE_MAX as usize),
            verdicts: verdicts.with_weighter(|_, it: &(_, usize)| it.1).build(),
        }
    }

    pub async fn head(&self, file: &Entry) -> Result<Stat> {
        let found = self.store.head(&file.object).await?;
        (found.bytes >= file.bytes)
            .then_some(found)
            .ok_or_else(|| StoreError::Damaged(file.object.clone()))
    }

    /// Verifies the row groups on which the claims may rest. Returns the file's ETag from before that.
    pub async fn check_file(&self, file: &Entry, retry_check: &RetryCheck) -> Result<String> {
        let tag = self.head(file).await?.tag;
        let key = |part| (file.object.clone(), tag.clone(), part);
        let Some(footer) = self.once(key(Part::Footer), self.footer(file)).await? else {
            return Ok(tag);
        };
        let groups = (retry_check.claims.iter()).flat_map(|it| it.groups_in(file, &footer));
        let checks = Vec::from_iter(groups.sorted_unstable().dedup().map(|group| {
            let (key, footer) = (key(Part::Group(group)), &footer);
            async move {
                let _turn = retry_check.groups_at_once.acquire().await;
                let read = async { self.read_group(footer, group).await.map(|()| None) };
                self.once(key, read).await.map(drop)
            }
            .boxed()
        }));
        let checks = stream::iter(checks).buffer_unordered(GROUPS_AT_ONCE_MAX);
        checks.try_collect::<()>().await?;
        Ok(tag)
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
        if let Some(fresh) = (verdict.as_ref()).filter(|it| it.at.elapsed() < VERDICT_LIFETIME) {
            return Ok(fresh.footer.clone());
        }
        let footer = Box::pin(read).await?;
        let bytes = VERDICT_BYTES + footer.as_ref().map_or(0, |it| it.memory_bytes());
        self.verdicts.insert(key, (place.clone(), bytes));
        let at = Instant::now();
        Ok(verdict.insert(Verdict { at, footer }).footer.clone())
    }

    /// `None` if the whole file has been verified instead.
    async fn footer(&self, file: &Entry) -> Result<Option<Arc<Footer>>> {
        let (object, reads) = (&file.object, Reads::default());
        if file.bytes <= u64::from(SMALL_FILE_BYTES) {
            let _held = self.reserve(file.bytes as u32).await;
            let whole = self.store.get(object, file.bytes).await?;
            // Otherwise the bytes may have been spoilt on their way, or only where no claim rests.
            if stratum_format::verify_checksums(file, &whole).is_ok() {
                return Ok(None);
            }
        }
        let _held = self.reserve(file.footer.length).await;
        let read = (self.store.read_uncached(object, &[file.footer], &reads)).await?;
        let footer = Footer::decode(file, &read[0]).map_err(|error| unreadable(object, error))?;
        Ok(Some(Arc::new(footer)))
    }

    async fn read_group(&self, footer: &Footer, group: usize) -> Result<()> {
        let (extents, reads) = (
            footer.groups()[group].extents().collect_vec(),
            Reads::default(),
        );
        let bytes = (extents.iter()).fold(0, |sum, it| it.length.saturating_add(sum));
        let _held = self.reserve(bytes).await;
        let read = self.store.read_uncached(footer.object(), &extents, &reads);
        read.await.map(drop)
    }

    async fn reserve(&self, bytes: u32) -> impl Send {
        self.memory.acquire_many(bytes.min(BYTES_AT_ONCE_MAX)).await
    }
}
