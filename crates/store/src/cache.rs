//! Recently read extents, in memory and then on disk.
//!
//! Objects never change, so nothing goes stale. Only verified extents go in, and what comes back
//! from the disk is verified again: a disk that is full, slow or wrong costs a GET and nothing
//! else. A whole object has no checksum, so each extent is verified as it is cut from it.

use std::{
    io::{Read, Write},
    os::unix::fs::PermissionsExt,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use foyer::{
    BlockEngineConfig, Code, Device, DeviceBuilder, FsDeviceBuilder, HybridCache,
    HybridCacheBuilder, HybridCachePolicy, HybridCacheProperties, Location, RecoverMode,
    S3FifoConfig,
};
use parking_lot::Mutex;
use stratum_model::{Digest, Extent, ObjectName};
use tokio::{sync::Semaphore, time::Instant};

use crate::error::{Result, StoreError};

/// About what foyer and the allocator spend on an entry in memory, which for small extents is most
/// of it.
const ENTRY_OVERHEAD_BYTES: usize = 256;
/// The unit in which the disk is written and reclaimed.
const BLOCK_BYTES: u64 = 8 << 20;
/// Each block is an open file, so a large disk gets larger blocks.
const BLOCKS_MAX: usize = 256;
/// Entries on their way to the disk: a queue and two buffers of a block each.
const WRITE_BUFFERS_BYTES: u64 = 3 * BLOCK_BYTES;
/// With fewer blocks, most of the disk would be waiting to be reclaimed.
const DISK_BYTES_MIN: u64 = 4 * BLOCK_BYTES;
/// By then the bucket would have been quicker.
const DISK_TIMEOUT: Duration = Duration::from_millis(250);
/// A panic of foyer's can leave an erasure waiting for ever. The next attempt then ends at once.
const CLEAR_TIMEOUT: Duration = Duration::from_secs(60);
/// The disk is overwritten no faster than this, but for a burst of a quarter of it. A busy node reads its size
/// in a minute or two, and would pay for copies that were gone before anybody came back for them.
const DISK_TURNOVER: Duration = Duration::from_mins(30);

#[derive(Clone, Debug)]
pub struct CacheConfig {
    /// Where the cache's files go. They are unlinked at once, so that they end with the process
    /// however that ends.
    pub dir: PathBuf,
    /// Memory and disk together; 0 turns the cache off.
    pub bytes: u64,
    /// Memory is used first, up to this much.
    pub memory_bytes_max: u64,
}

/// Stands for an object's name, which is hashed once for all the extents of a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct ObjectKey {
    name: u128,
    is_whole: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Key(ObjectKey, Extent);

impl ObjectKey {
    pub fn of(object: &ObjectName) -> Self {
        Self {
            name: u128::from_le_bytes(Digest::of(object).0),
            is_whole: false,
        }
    }

    /// For extents that make up all of the object, of which only the lengths are known.
    pub fn of_whole(object: &ObjectName) -> Self {
        Self {
            is_whole: true,
            ..Self::of(object)
        }
    }

    pub fn has_checksums(self) -> bool {
        !self.is_whole
    }

    pub fn at(self, extent: Extent) -> Key {
        Key(self, extent)
    }
}

impl Key {
    pub fn matches(self, bytes: &[u8]) -> bool {
        let Self(object, extent) = self;
        if object.is_whole {
            bytes.len() == extent.length as usize
        } else {
            extent.matches(bytes)
        }
    }
}

#[derive(Clone)]
pub(crate) struct Cache {
    entries: HybridCache<Key, Cached>,
    disk: Option<Arc<dyn Device>>,
    /// A larger extent would push out too much else, or not fit at all.
    extent_bytes_max: usize,
    bytes: u64,
    inserted_bytes: Arc<AtomicU64>,
    /// When the disk would have taken all that it was promised, at the pace of [`DISK_TURNOVER`].
    spilled_by: Arc<Mutex<Instant>>,
    loads: Arc<Semaphore>,
}

impl Cache {
    pub async fn open(config: &CacheConfig) -> Result<Option<Self>> {
        if config.bytes == 0 {
            return Ok(None);
        }
        let memory_bytes = config.bytes.min(config.memory_bytes_max);
        let disk_bytes = (config.bytes - memory_bytes).saturating_sub(WRITE_BUFFERS_BYTES);
        if disk_bytes >= DISK_BYTES_MIN {
            let with_disk = async {
                std::fs::create_dir_all(&config.dir)?;
                let dir = tempfile::Builder::new()
                    .prefix("stratum-cache-")
                    .permissions(PermissionsExt::from_mode(0o700))
                    .tempdir_in(&config.dir)?;
                let disk = FsDeviceBuilder::new(dir.path())
                    .with_capacity(disk_bytes as usize)
                    .build()?;
                Ok::<_, Box<dyn std::error::Error + Send + Sync>>(
                    Self::build(memory_bytes, Some(disk)).await?,
                )
            };
            match with_disk.await {
                Ok(cache) => return Ok(Some(cache)),
                Err(error) => {
                    tracing::warn!(dir = %config.dir.display(), %error, "caching in memory only")
                }
            }
        }
        let cache = Self::build(memory_bytes, None).await;
        cache
            .map(Some)
            .map_err(|error| StoreError::Config(format!("cannot start the cache: {error}")))
    }

    async fn build(memory_bytes: u64, disk: Option<Arc<dyn Device>>) -> foyer::Result<Self> {
        let bytes = memory_bytes + disk.as_ref().map_or(0, |disk| disk.capacity() as u64);
        let shards = (memory_bytes / BLOCK_BYTES).clamp(1, 32);
        let mut builder = HybridCacheBuilder::new()
            .with_policy(HybridCachePolicy::WriteOnEviction)
            .with_flush_on_close(false)
            .memory(memory_bytes as usize)
            .with_shards(shards as usize)
            // One long scan must not push out what everybody reads.
            .with_eviction_config(S3FifoConfig::default())
            .with_weighter(|_: &Key, cached: &Cached| cached.0.len() + ENTRY_OVERHEAD_BYTES)
            .storage()
            .with_recover_mode(RecoverMode::None);
        if let Some(disk) = disk.clone() {
            let block_bytes = (disk.capacity() / BLOCKS_MAX).next_multiple_of(BLOCK_BYTES as usize);
            let engine = BlockEngineConfig::new(disk)
                .with_block_size(block_bytes)
                .with_buffer_pool_size(BLOCK_BYTES as usize)
                .with_submit_queue_size_threshold(BLOCK_BYTES as usize);
            builder = builder.with_engine_config(engine);
        }
        let extent_bytes_max = (memory_bytes / shards).min(BLOCK_BYTES) as usize / 2;
        Ok(Self {
            entries: builder.build().await?,
            disk,
            extent_bytes_max,
            bytes,
            inserted_bytes: Arc::default(),
            spilled_by: Mutex::new(Instant::now()).into(),
            loads: Semaphore::new(loads_max(memory_bytes)).into(),
        })
    }

    /// Whether to keep what a query reads that has this appetite. Once the cache is full, a scan of
    /// much of its size would push out what everybody reads, and be gone before it was read again.
    pub fn admits(&self, appetite_bytes: u64) -> bool {
        appetite_bytes <= self.bytes / 4 || self.inserted_bytes.load(Relaxed) < self.bytes
    }

    pub fn in_memory(&self, key: &Key) -> Option<Bytes> {
        self.entries
            .memory()
            .get(key)
            .map(|entry| entry.value().0.clone())
    }

    pub fn may_be_on_disk(&self, key: &Key) -> bool {
        self.entries.storage().may_contains(key)
    }

    /// Brings an extent from the disk back into memory.
    pub async fn load(&self, key: Key) -> Option<Bytes> {
        let load = async {
            let _turn = self.loads.acquire().await;
            // Not `HybridCache::get`, which would put the bytes into memory before they are verified.
            self.entries.storage().load(&key).await
        };
        let bytes = match tokio::time::timeout(DISK_TIMEOUT, load).await.ok()?.ok()? {
            foyer::Load::Entry { value, .. } => value.0,
            foyer::Load::Piece { piece, .. } => piece.value().0.clone(),
            foyer::Load::Throttled | foyer::Load::Miss => return None,
        };
        key.matches(&bytes).then(|| {
            self.insert(key, bytes.clone());
            bytes
        })
    }

    pub fn insert(&self, key: Key, bytes: Bytes) {
        if bytes.len() <= self.extent_bytes_max {
            self.inserted_bytes.fetch_add(bytes.len() as u64, Relaxed);
            let location = match self.disk.is_some() && self.may_spill(bytes.len()) {
                true => Location::Default,
                false => Location::InMem,
            };
            let properties = HybridCacheProperties::default().with_location(location);
            self.entries
                .insert_with_properties(key, Cached(bytes), properties);
        }
    }

    /// Whether so many bytes may go to the disk when they leave memory. If so, they are counted.
    fn may_spill(&self, bytes: usize) -> bool {
        let (now, mut spilled_by) = (Instant::now(), self.spilled_by.lock());
        let end = now.max(*spilled_by) + DISK_TURNOVER.mul_f64(bytes as f64 / self.bytes as f64);
        let may = end - now <= DISK_TURNOVER / 4;
        if may {
            *spilled_by = end;
        }
        may
    }

    /// What the disk has no room or time for is forgotten.
    pub fn empty_memory(&self) {
        self.entries.memory().evict_all();
    }

    /// foyer only forgets what its files hold, so they are cut to nothing and extended again. A read that
    /// races with this fails its checksum.
    #[expect(
        unsafe_code,
        reason = "foyer gives out its files only as raw descriptors"
    )]
    pub async fn erase(&self) -> std::io::Result<()> {
        // foyer empties its memory first, and its outcome tells only of the disk. That fails if it is full.
        // After failed writes foyer may panic here, but only when it has nothing left to write.
        let entries = self.entries.clone();
        let cleared = tokio::spawn(async move { entries.clear().await });
        tokio::time::timeout(CLEAR_TIMEOUT, cleared).await?.ok();
        self.inserted_bytes.store(0, Relaxed);
        let Some(disk) = self.disk.clone() else {
            return Ok(());
        };
        let truncate = move || {
            for partition in (0..disk.partitions() as u32).map(|id| disk.partition(id)) {
                // SAFETY: the partition owns the descriptor, and outlives the borrow.
                let file =
                    unsafe { std::os::fd::BorrowedFd::borrow_raw(partition.translate(0).0.0) };
                let file = std::fs::File::from(file.try_clone_to_owned()?);
                file.set_len(0)
                    .and_then(|()| file.set_len(partition.size() as u64))?;
            }
            Ok(())
        };
        tokio::task::spawn_blocking(truncate).await?
    }

    pub fn remove(&self, key: &Key) {
        self.entries.remove(key);
    }
}

/// How many reads of the disk may be under way, beside a cache of this size in memory. Each has a thread,
/// which keeps about a mebibyte of stack and of the allocator's pages for as long as queries keep coming.
fn loads_max(memory_bytes: u64) -> usize {
    (memory_bytes >> 23).clamp(8, 256) as usize
}

/// Has its own encoding: foyer's for `Bytes` depends on features that other crates choose.
#[derive(Debug)]
struct Cached(Bytes);

impl Code for Cached {
    fn encode(&self, writer: &mut impl Write) -> foyer::Result<()> {
        (self.0.len() as u32).encode(writer)?;
        writer.write_all(&self.0).map_err(foyer::Error::io_error)
    }

    fn decode(reader: &mut impl Read) -> foyer::Result<Self> {
        let mut bytes = vec![0; u32::decode(reader)?.min(BLOCK_BYTES as u32) as usize];
        reader
            .read_exact(&mut bytes)
            .map_err(foyer::Error::io_error)?;
        Ok(Self(bytes.into()))
    }

    fn estimated_size(&self) -> usize {
        size_of::<u32>() + self.0.len()
    }
}

impl Code for Key {
    fn encode(&self, writer: &mut impl Write) -> foyer::Result<()> {
        let Self(
            ObjectKey { name, is_whole },
            Extent {
                offset,
                length,
                checksum,
            },
        ) = self;
        name.encode(writer)?;
        is_whole.encode(writer)?;
        offset.encode(writer)?;
        length.encode(writer)?;
        checksum.encode(writer)
    }

    fn decode(reader: &mut impl Read) -> foyer::Result<Self> {
        let object = ObjectKey {
            name: u128::decode(reader)?,
            is_whole: bool::decode(reader)?,
        };
        Ok(object.at(Extent {
            offset: u64::decode(reader)?,
            length: u32::decode(reader)?,
            checksum: u32::decode(reader)?,
        }))
    }

    fn estimated_size(&self) -> usize {
        size_of::<Self>()
    }
}

#[cfg(test)]
mod tests {
    use std::{os::unix::fs::FileExt, path::Path};

    use super::*;

    const EXTENT_BYTES: usize = 100_000;

    fn extent(index: u8) -> (Key, Bytes) {
        let bytes = Bytes::from(vec![index; EXTENT_BYTES]);
        (
            ObjectKey {
                name: 7,
                is_whole: false,
            }
            .at(Extent::of(index.into(), &bytes)),
            bytes,
        )
    }

    /// Forty extents, of which memory holds ten.
    async fn overflowing(file: &Path) -> Cache {
        let disk = foyer::FileDeviceBuilder::new(file)
            .with_capacity(DISK_BYTES_MIN as usize)
            .build()
            .unwrap();
        let cache = Cache::build(1 << 20, Some(disk)).await.unwrap();
        for (key, bytes) in (0..40).map(extent) {
            cache.insert(key, bytes);
        }
        cache.entries.storage().wait().await;
        assert!(cache.entries.memory().usage() <= 1 << 20);
        cache
    }

    #[tokio::test]
    async fn what_leaves_memory_comes_back_from_disk() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let cache = overflowing(file.path()).await;
        let (key, bytes) = extent(3);
        assert_eq!(cache.in_memory(&key), None);
        assert!(cache.may_be_on_disk(&key));
        assert_eq!(cache.load(key).await, Some(bytes.clone()));
        assert_eq!(cache.in_memory(&key), Some(bytes));
    }

    #[tokio::test]
    async fn the_disk_takes_a_quarter_of_the_cache_at_once_and_then_more_as_time_passes() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let cache = overflowing(file.path()).await;
        let spills = async |indices: std::ops::Range<u8>| {
            for (key, bytes) in indices.clone().map(extent) {
                cache.insert(key, bytes);
                cache.empty_memory();
                cache.entries.storage().wait().await;
            }
            (indices.map(extent).filter(|it| cache.may_be_on_disk(&it.0))).count()
        };
        let quarter = cache.bytes as usize / 4 / EXTENT_BYTES;
        assert!((quarter..quarter + 10).contains(&(40 + spills(40..200).await)));
        tokio::time::pause();
        tokio::time::advance(DISK_TURNOVER).await;
        tokio::time::resume();
        assert_eq!(spills(200..250).await, 50);
    }

    #[tokio::test]
    async fn a_small_cache_has_few_reads_of_its_disk_under_way() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let cache = overflowing(file.path()).await;
        let _under_way = cache.loads.try_acquire_many(8).unwrap();
        assert_eq!(cache.load(extent(3).0).await, None);
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn a_disk_that_takes_no_more_writes_is_erased() {
        use std::os::fd::AsRawFd;

        use nix::{
            fcntl::{FcntlArg, SealFlag, fcntl},
            sys::memfd::{MFdFlags, memfd_create},
        };

        let file = memfd_create("cache", MFdFlags::MFD_ALLOW_SEALING).unwrap();
        let path = format!("/proc/self/fd/{}", file.as_raw_fd());
        let is_blank = || std::fs::read(&path).unwrap().iter().all(|it| *it == 0);
        let cache = overflowing(path.as_ref()).await;
        assert!(!is_blank());
        fcntl(&file, FcntlArg::F_ADD_SEALS(SealFlag::F_SEAL_WRITE)).unwrap();
        cache.erase().await.unwrap();
        assert!(is_blank());
        for (key, _) in (0..40).map(extent) {
            assert!(cache.in_memory(&key).is_none() && !cache.may_be_on_disk(&key));
        }
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn a_disk_is_erased_after_failed_writes_have_stopped_its_flusher() {
        use std::os::fd::AsRawFd;

        use nix::{
            fcntl::{FcntlArg, SealFlag, fcntl},
            sys::memfd::{MFdFlags, memfd_create},
        };

        let file = memfd_create("cache", MFdFlags::MFD_ALLOW_SEALING).unwrap();
        let path = format!("/proc/self/fd/{}", file.as_raw_fd());
        let is_blank = || std::fs::read(&path).unwrap().iter().all(|it| *it == 0);
        let disk = foyer::FileDeviceBuilder::new(&path).with_capacity(12 * BLOCK_BYTES as usize);
        let cache = Cache::build(BLOCK_BYTES, Some(disk.build().unwrap()));
        let cache = cache.await.unwrap();
        // Two fill a block. Returns whether foyer has panicked.
        let spill = async |index: u8| {
            let bytes = Bytes::from(vec![index; 3 << 20]);
            cache.insert(extent(0).0.0.at(Extent::of(0, &bytes)), bytes);
            cache.empty_memory();
            let entries = cache.entries.clone();
            let flushed = tokio::spawn(async move { entries.storage().wait().await });
            flushed.await.is_err()
        };
        assert!(!spill(1).await && !spill(2).await && !is_blank());
        fcntl(&file, FcntlArg::F_ADD_SEALS(SealFlag::F_SEAL_WRITE)).unwrap();
        assert!(!spill(3).await && !spill(4).await && spill(5).await);
        cache.insert(extent(6).0, extent(6).1);
        cache.erase().await.unwrap();
        assert!(is_blank() && cache.in_memory(&extent(6).0).is_none());
    }

    #[tokio::test]
    async fn a_damaged_disk_is_a_miss() {
        let damages: [fn(&std::fs::File); 3] = [
            |file| file.set_len(0).unwrap(),
            |file| {
                file.write_all_at(&vec![0xff; DISK_BYTES_MIN as usize], 0)
                    .unwrap()
            },
            |file| {
                (0..DISK_BYTES_MIN)
                    .step_by(50_001)
                    .for_each(|at| file.write_all_at(&[0xff], at).unwrap())
            },
        ];
        for damage in damages {
            let file = tempfile::NamedTempFile::new().unwrap();
            let cache = overflowing(file.path()).await;
            damage(file.as_file());
            for (key, _) in (0..20).map(extent) {
                assert_eq!(cache.load(key).await, None);
            }
        }
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn a_full_disk_is_a_miss() {
        let cache = overflowing(Path::new("/dev/full")).await;
        assert_eq!(cache.load(extent(3).0).await, None);
        assert_eq!(cache.in_memory(&extent(39).0), Some(extent(39).1));
    }
}
