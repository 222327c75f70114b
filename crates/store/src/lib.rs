//! The bucket, with deadlines, retries, checksums, a cache and counters.
//!
//! Invariant: a byte that [`Store::read`] returns matches the checksum that the caller gave,
//! wherever it came from.
//!
//! A read passes through `reader` (shared GETs), `cache`, `throttle` (small queries first), `join`
//! (few GETs) and `bucket` (one patient request), which keeps to the `budget` of a bucket that has
//! said to slow down. Nothing here knows what an object holds.

mod absence;
mod authenticity;
mod backend;
mod body;
mod bucket;
mod budget;
mod cache;
mod content_md5;
mod credentials;
mod date;
mod direct;
mod doctor;
mod error;
mod etag_spelling;
pub mod faulty;
mod folder;
mod folder_disk;
mod folder_hang;
mod folder_links;
mod folder_listing;
pub mod folder_owner;
mod folder_sectors;
mod folder_write;
mod foreign;
mod hedge;
mod join;
mod layout;
mod lookalike;
mod losses;
mod meaning;
mod outage;
mod probe;
mod providers;
mod reader;
mod reads;
mod reply;
mod retry;
mod slow_downs;
mod throttle;
mod transfer;
mod waits;
mod write_rate;

use std::{fmt, path::Path, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::stream::BoxStream;
use object_store::{ObjectStore, UpdateVersion, memory::InMemory};
use stratum_model::{Extent, Kind, Nanos, ObjectName};

use crate::{
    backend::Backend,
    bucket::Bucket,
    cache::{Cache, ObjectKey},
    reader::Reader,
};
pub use crate::{
    cache::CacheConfig,
    doctor::{Finding, Verdict},
    error::{Result, StoreError, without_echo},
    layout::{Holds, RESTORE_MARK, Side, StoreFolder},
    meaning::Meaning,
    reads::{Reads, Standing},
    waits::{Spent, Wait, Waiting, Waits},
};
pub use bucket::Stat;
pub use losses::Loss;

/// A handle on the bucket. Clones share their connections, limits and cache.
#[derive(Clone)]
pub struct Store {
    bucket: Arc<Bucket>,
    /// For small queries, and for large ones. They may be the same.
    readers: [Arc<Reader>; 2],
    cache: Option<Cache>,
}

impl Store {
    /// Opens a folder, creating it if need be, or `s3://`, `gs://` or `az://bucket/prefix`. Sends no
    /// request: see [`Store::check`].
    ///
    /// GETs run on the runtime that this is called on, so a reader on a busy runtime does not cause
    /// false timeouts.
    pub fn open(url: &str) -> Result<Self> {
        Self::open_keeping(url, usize::MAX)
    }

    /// Like [`Store::open`], but it creates no folder.
    pub fn open_existing(url: &str) -> Result<Self> {
        let folder = url.strip_prefix("file://").unwrap_or(url);
        let is_a_path = !folder.is_empty() && !folder.contains(':');
        if is_a_path && matches!(Path::new(folder).try_exists(), Ok(false)) {
            return Err(StoreError::Config(format!(
                "there is no store at {url}: pass the --store that the nodes have"
            )));
        }
        Self::open(url)
    }

    /// Like [`Store::open`], with a limit on the idle connections that a burst of GETs leaves
    /// behind.
    pub fn open_keeping(url: &str, idle_connections_max: usize) -> Result<Self> {
        Backend::open(url, idle_connections_max).map(Self::new)
    }

    pub fn in_memory() -> Self {
        Self::from_object_store(Arc::new(InMemory::new()))
    }

    pub fn from_object_store(objects: Arc<dyn ObjectStore>) -> Self {
        Self::new(Backend::of(objects))
    }

    fn new(backend: Backend) -> Self {
        let bucket = Arc::new(Bucket::new(backend));
        let reader = Arc::new(Reader::new(bucket.clone()));
        Self {
            readers: [reader.clone(), reader],
            bucket,
            cache: None,
        }
    }

    /// Has the GETs of large queries run on the current runtime, over connections of their own. `url` must
    /// be this store's. No small query then waits for one of those, so that runtime may be starved.
    pub fn with_large_reads_apart(self, url: &str, idle_connections_max: usize) -> Result<Self> {
        let bucket = (self.bucket).beside(Backend::open(url, idle_connections_max)?);
        Ok(Self {
            readers: [self.readers[0].clone(), Reader::new(bucket.into()).into()],
            ..self
        })
    }

    fn reader(&self, reads: &Reads) -> &Arc<Reader> {
        &self.readers[usize::from(reads.is_large())]
    }

    /// A disk that cannot be used is logged and done without.
    pub async fn with_cache(self, config: CacheConfig) -> Result<Self> {
        Ok(Self {
            cache: Cache::open(&config).await?,
            ..self
        })
    }

    /// The objects under the prefix, for the catalog and other control objects. Requests are not
    /// counted, and are retried a few times unseen, so a conditional PUT can be refused because of
    /// its own first attempt.
    pub fn raw(&self) -> Arc<dyn ObjectStore> {
        self.bucket.backend.control.clone()
    }

    /// Judges the `error` that a read of `path` through [`Store::raw`] has just given.
    pub async fn meaning_of(
        &self,
        path: &object_store::path::Path,
        error: &object_store::Error,
    ) -> Meaning {
        meaning::of(&self.bucket.backend, path, error).await
    }

    /// For one who gives up on such a read. `None` unless this is a folder whose disk is shown to work. What the
    /// file's bad sectors held then reads as zeros.
    pub async fn read_around_bad_sectors(
        &self,
        path: &str,
        range: std::ops::Range<u64>,
    ) -> Option<Bytes> {
        self.bucket.read_around_bad_sectors(path, range).await
    }

    /// Whether the bucket has been seen to take only one write a second to a name.
    pub fn limits_rewrites(&self) -> bool {
        self.bucket.backend.write_limit.was_met()
    }

    /// Whether the bucket has lately told this process to slow down, so that requests are worth saving.
    pub fn is_throttled(&self) -> bool {
        self.bucket.is_throttled()
    }

    /// Whether a GET crosses the network, and so takes tens of milliseconds.
    pub fn is_remote(&self) -> bool {
        self.bucket.backend.remote.is_some()
    }

    pub fn has_cache(&self) -> bool {
        self.cache.is_some()
    }

    /// Frees the memory that cached extents take.
    pub fn empty_memory(&self) {
        self.cache.iter().for_each(Cache::empty_memory);
    }

    /// Drops all that is cached, and leaves none of it in the cache's files.
    pub async fn erase_cache(&self) -> std::io::Result<()> {
        match &self.cache {
            Some(cache) => cache.erase().await,
            None => Ok(()),
        }
    }

    /// The folder, if the store is one. A folder has no conditional update.
    pub fn folder(&self) -> Option<&Path> {
        Some(&self.bucket.backend.folder.as_ref()?.path)
    }

    /// Fails if the store is a folder that is no longer at its path, or lacks the disk of its `data/`, as
    /// then every request does.
    pub fn check_in_place(&self) -> std::io::Result<()> {
        (self.bucket.backend.folder.as_ref()).map_or(Ok(()), |root| root.check_at_once())
    }

    /// Makes sure that the bucket can be written, and that it honours conditional PUTs.
    pub async fn check(&self) -> Result<()> {
        probe::check(&self.bucket.backend).await
    }

    /// The URL of a place that has the object `sign`, and for which this one's may be a slip.
    pub async fn lookalike(&self, sign: &str) -> Result<Option<String>> {
        lookalike::find(&self.bucket.backend, sign).await
    }

    /// Checks all that can be known of whether a store can live here.
    pub async fn examine(&self) -> Vec<Finding> {
        doctor::examine(&self.bucket.backend).await
    }

    /// The one text by which this store knows a version of an object: its ETag, or its generation.
    pub fn tag_of(&self, version: UpdateVersion) -> String {
        self.bucket.backend.provider.tag_of(version)
    }

    /// The reverse of [`Store::tag_of`], for a conditional PUT.
    pub fn version_of(&self, tag: String) -> UpdateVersion {
        self.bucket.backend.provider.version_of(tag)
    }

    /// The bucket's clock, at the cost of a PUT and a HEAD. Never ahead of it; S3 rounds it down to
    /// a second.
    pub async fn now(&self) -> Result<Nanos> {
        probe::now(&self.bucket.backend).await
    }

    /// The bucket's time in its latest reply to a request of [`Store::raw`], in whole seconds. A
    /// folder gives none.
    pub fn last_date(&self) -> Option<Nanos> {
        *self.bucket.backend.last_date.lock()
    }

    /// Stores an object durably. After an error it may or may not exist.
    pub async fn put(&self, object: &ObjectName, bytes: Bytes) -> Result<()> {
        self.bucket.put(object, bytes).await
    }

    /// The same, but the slowest one in twenty is sent again, and the first reply counts.
    pub async fn put_hedged(&self, object: &ObjectName, bytes: Bytes) -> Result<()> {
        self.bucket.put_hedged(object, bytes).await
    }

    /// As [`Self::put`], for what is left of a larger object that it replaces. A full folder still has room for it.
    pub async fn put_remainder(&self, object: &ObjectName, bytes: Bytes) -> Result<()> {
        self.bucket
            .put_as(object, bytes, folder::Effect::Shrinks)
            .await
    }

    /// The verified bytes of each extent, in the order asked. What is not cached is fetched all at
    /// once, with neighbours joined into one GET, and shared with whoever else is waiting for it.
    pub async fn read(
        &self,
        object: &ObjectName,
        extents: &[Extent],
        reads: &Reads,
    ) -> Result<Vec<Bytes>> {
        self.reader(reads)
            .read(
                object,
                ObjectKey::of(object),
                extents,
                self.cache.as_ref(),
                reads,
            )
            .await
    }

    /// As [`Store::read`], from an object so small that all its `bytes` cost no more than a part.
    /// It is fetched and cached whole, so that one GET serves whatever is asked of it later.
    pub async fn read_small(
        &self,
        object: &ObjectName,
        bytes: u32,
        extents: &[Extent],
        reads: &Reads,
    ) -> Result<Vec<Bytes>> {
        let Some(cache) = &self.cache else {
            return self.read(object, extents, reads).await;
        };
        let (key, all) = (
            ObjectKey::of_whole(object),
            Extent {
                length: bytes,
                ..Extent::default()
            },
        );
        let whole = match self
            .reader(reads)
            .read(object, key, &[all], Some(cache), reads)
            .await
        {
            Ok(mut whole) => whole.remove(0),
            // It is cut short, but perhaps not before the end of these.
            Err(StoreError::Damaged(_)) => Bytes::new(),
            Err(error) => return Err(error),
        };
        let cut = |extent: &Extent| {
            let part = whole.get(extent.range().start as usize..extent.range().end as usize)?;
            extent.matches(part).then(|| whole.slice_ref(part))
        };
        if let Some(parts) = extents.iter().map(cut).collect() {
            return Ok(parts);
        }
        cache.remove(&key.at(all));
        self.read(object, extents, reads).await
    }

    /// As [`Store::read`], for bytes that the caller keeps in a better form.
    pub async fn read_uncached(
        &self,
        object: &ObjectName,
        extents: &[Extent],
        reads: &Reads,
    ) -> Result<Vec<Bytes>> {
        self.reader(reads)
            .read(object, ObjectKey::of(object), extents, None, reads)
            .await
    }

    /// A range whose parts carry their own checksums, past the cache. Only its length is verified.
    pub async fn read_range(
        &self,
        object: &ObjectName,
        range: std::ops::Range<u64>,
        reads: &Reads,
    ) -> Result<Bytes> {
        let extents = [Extent {
            offset: range.start,
            length: (range.end - range.start) as u32,
            checksum: 0,
        }];
        let read =
            (self.reader(reads)).read(object, ObjectKey::of_whole(object), &extents, None, reads);
        Ok(read.await?.remove(0))
    }

    /// A whole object, known to be `bytes` long, past the cache. Only its length is verified.
    ///
    /// No snapshot keeps it from being deleted, so only the caller can tell whether a missing one is
    /// lost, and [report](Self::report_loss) that.
    pub async fn get(&self, object: &ObjectName, bytes: u64) -> Result<Bytes> {
        self.bucket.get_whole(object, bytes).await
    }

    /// As [`Store::get`], of `length` bytes from `offset`.
    pub async fn get_part(
        &self,
        object: &ObjectName,
        offset: u64,
        length: u32,
        reads: &Reads,
    ) -> Result<Bytes> {
        let (key, part) = (
            ObjectKey::of_whole(object),
            Extent {
                offset,
                length,
                checksum: 0,
            },
        );
        Ok(self
            .reader(reads)
            .read(object, key, &[part], None, reads)
            .await?
            .remove(0))
    }

    /// Asks the bucket, whatever is cached. As for [`Store::get`], a missing object is not reported.
    pub async fn head(&self, object: &ObjectName) -> Result<Stat> {
        self.bucket.head(object).await
    }

    /// Has the bucket probed, for a caller that has found it silent. If it is, no read waits out its retries.
    pub fn suspect_outage(&self) {
        self.readers
            .iter()
            .for_each(|it| it.bucket.suspect_outage());
    }

    /// Counts and logs an object that should have been there.
    pub fn report_loss(&self, error: &StoreError) {
        self.bucket.losses.report(error);
    }

    /// For a caller that has verified a data file itself, and has [confirmed](Self::confirms_damage) this `damage`.
    pub fn report_damage(&self, object: &ObjectName, damage: Extent) {
        self.bucket.losses.tell_listener(object, Some(damage));
    }

    /// Has the `listener` hear of each data file that this or any clone finds lost. Only the first listener is kept.
    pub fn on_loss(&self, listener: impl Fn(Loss) + Send + Sync + 'static) {
        self.bucket.losses.listener.set(Box::new(listener)).ok();
    }

    /// For a `reply` of [`Store::get`] that seems damaged: whether the bucket keeps giving the same
    /// bytes. If not, they were spoilt on their way, and the object may be sound.
    pub async fn confirms_damage(&self, object: &ObjectName, reply: Bytes) -> Result<bool> {
        metrics::counter!("stratum_store_checksum_mismatches_total").increment(1);
        let (bytes, sum) = (reply.len() as u64, stratum_model::checksum(&reply));
        drop(reply);
        for _ in 1..reader::SAME_REPLIES_FOR_DAMAGE {
            if stratum_model::checksum(&self.get(object, bytes).await?) != sum {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Objects that are already gone count as deleted. One that fails keeps no other from being deleted.
    pub async fn delete(&self, objects: &[ObjectName]) -> Result<()> {
        self.bucket.delete(objects).await
    }

    /// Every object of one kind, in no particular order. Paths that Stratum would not have written
    /// are left out.
    pub fn list(&self, kind: Kind) -> BoxStream<'static, Result<ObjectName>> {
        self.bucket.list(kind)
    }

    /// In a folder, deletes what killed writers left under `prefix` at least `age` ago, if the path
    /// that they were writing `is_own`. In a bucket they leave nothing.
    pub async fn remove_unfinished(
        &self,
        prefix: &str,
        age: Duration,
        is_own: impl Fn(&str) -> bool,
    ) -> Result<()> {
        let Some(root) = self.folder() else {
            return Ok(());
        };
        (self.check_in_place()).map_err(|error| StoreError::Unavailable(error.to_string()))?;
        Ok(folder_listing::remove_unfinished(root.into(), prefix.into(), age, is_own).await?)
    }
}

impl fmt::Debug for Store {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "Store({})", self.bucket.backend.name)
    }
}

#[cfg(test)]
mod tests;
