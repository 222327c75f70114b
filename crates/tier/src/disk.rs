//! This node's copies: fetching them, and reading them.
//!
//! Each is a file with no name, which is closed, and so deleted, when its last reader has left. Nothing
//! is synced, and nothing is found again after a restart. Most copies are read from the page cache, and
//! many are replaced before the kernel has written them.

use std::{fs::File, io, os::unix::fs::FileExt, path::Path, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use nix::sys::statvfs::statvfs;
use stratum_catalog::Catalog;
use stratum_model::{Entry, Extent};
use stratum_store::{Reads, Store, StoreError};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, SetOnce, mpsc, watch},
    task::spawn_blocking,
    time::{Instant, sleep},
};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    Config,
    audit::{SoundCopy, audit},
    placement::Room,
};

/// An object is fetched in about so many parts at once, since one GET brings only 90 MB/s.
const PARTS: u64 = 8;
const PART_BYTES_MIN: u64 = 1 << 20;
const PART_BYTES_MAX: u64 = 4 << 20;
/// A new object of so few parts is here about as soon as any of its bytes could be, so a reader waits.
const AWAITED_BYTES_MAX: u64 = PARTS * 2 * PART_BYTES_MIN;
/// For up to this long after it was first seen.
const FILL_TIME_USUAL: Duration = Duration::from_millis(150);
/// In flight for objects that are not new. That is about 100 MB/s, and a tenth of a core.
const WARMING_BYTES_MAX: u32 = 8 << 20;
/// So that the buffers bound the number of small GETs too.
const PART_CHARGE_MIN: u32 = 256 << 10;
/// Nobody has asked for a copy, so none is made on a disk that would then have less free than this, or
/// than the tier's size.
const SPARED_BYTES_MAX: u64 = 2 << 30;
const RETRY_PAUSE: Duration = Duration::from_secs(5);
/// Of `Config::buffer_bytes`, for each thread that reads the disk. It keeps some of the allocator's pages.
const BYTES_PER_READER: u32 = 2 << 20;

pub(crate) struct Disk {
    pub config: Config,
    pub room: Room,
    catalog: Catalog,
    store: Store,
    free_kibibytes: Arc<Semaphore>,
    /// By [`Urgency`].
    lanes: [Lane; 2],
    readers: Arc<Semaphore>,
    whole_files: Arc<Semaphore>,
    closing: Closing,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Urgency {
    New,
    Warming,
}

#[derive(Clone, Copy)]
pub(crate) enum Mode {
    Blocking,
    /// Fails rather than wait for the disk.
    IfCached,
}

/// What may be on its way to the disk at once.
struct Lane {
    objects: Semaphore,
    bytes: Arc<Semaphore>,
}

/// An object whose home is this node. Dropping it stops its fetch.
pub(crate) struct Local {
    /// `None` if the fetch failed.
    copy: Arc<SetOnce<Option<LocalFile>>>,
    /// Until when it is worth waiting for.
    expected: Instant,
    last_read: watch::Sender<Extent>,
    _filling: AbortOnDropHandle<()>,
}

/// It is closed on a thread of its own, since that waits for any of its pages that are being written.
struct LocalFile {
    /// With the room that it takes. `None` only while it is dropped.
    file: Option<(File, OwnedSemaphorePermit)>,
    closing: Closing,
}

/// The room that its files still take bounds it.
type Closing = mpsc::UnboundedSender<(File, OwnedSemaphorePermit)>;

enum FillError {
    Bucket(StoreError),
    Disk(io::Error),
}

impl Disk {
    pub fn new(catalog: Catalog, store: Store, config: Config) -> Arc<Self> {
        let buffer_bytes = config.buffer_bytes.max(PART_BYTES_MAX as u32);
        let lane = |bytes: u32| Lane {
            objects: Semaphore::new((bytes / PART_CHARGE_MIN) as usize),
            bytes: Semaphore::new(bytes as usize).into(),
        };
        let (closing, to_close) = mpsc::unbounded_channel();
        config.transfers.spawn(close_each(to_close));
        Arc::new(Self {
            closing,
            whole_files: Semaphore::new(1).into(),
            room: Room {
                bytes: config.bytes,
                objects_max: config.objects_max,
            },
            free_kibibytes: Semaphore::new((config.bytes >> 10) as usize).into(),
            lanes: [buffer_bytes, buffer_bytes.min(WARMING_BYTES_MAX)].map(lane),
            readers: Semaphore::new((buffer_bytes / BYTES_PER_READER) as usize).into(),
            catalog,
            store,
            config,
        })
    }

    /// Begins to fetch the object. If the bucket lacks it or the disk fails, there will be no copy.
    pub fn fill(self: &Arc<Self>, entry: Arc<Entry>, urgency: Urgency) -> Arc<Local> {
        let is_awaited = urgency == Urgency::New && entry.bytes <= AWAITED_BYTES_MAX;
        let (disk, copy) = (self.clone(), Arc::new(SetOnce::new()));
        let (filled, (last_read, to_audit)) = (copy.clone(), watch::channel(Extent::default()));
        let fill = async move {
            // Boxed, since this task lasts as long as the copy.
            let fetched = Box::pin(disk.fetch(&entry, urgency)).await;
            let outcome = match &fetched {
                Ok(_) => "filled",
                Err(FillError::Bucket(error)) => {
                    tracing::debug!(%error, "an object stays out of the local tier");
                    "bucket_failed"
                }
                Err(FillError::Disk(error)) => {
                    tracing::debug!(%error, "cannot write to the local tier");
                    "disk_failed"
                }
            };
            filled.set(fetched.ok()).ok();
            metrics::counter!("stratum_tier_fills_total", "outcome" => outcome).increment(1);
            let sound_copy = || disk.sound_copy(entry.clone(), filled.clone()).boxed();
            audit(&disk.catalog, &disk.store, &entry, to_audit, sound_copy).await;
        };
        let runtime = match urgency {
            Urgency::New => &self.config.transfers,
            Urgency::Warming => &self.config.warming,
        };
        Arc::new(Local {
            copy,
            expected: Instant::now() + FILL_TIME_USUAL * is_awaited.into(),
            last_read,
            _filling: AbortOnDropHandle::new(runtime.spawn(fill)),
        })
    }

    async fn fetch(&self, entry: &Entry, urgency: Urgency) -> Result<LocalFile, FillError> {
        let (lane, reads) = (&self.lanes[urgency as usize], Reads::unpinned());
        if urgency == Urgency::Warming || entry.bytes > AWAITED_BYTES_MAX {
            reads.hedge_sparingly();
        }
        if urgency == Urgency::Warming {
            reads.rank_last();
        }
        let _turn = lane.objects.acquire().await;
        while stratum_cpu::is_short() {
            sleep(RETRY_PAUSE).await;
        }
        let kibibytes = (self.room.charge(entry) >> 10) as u32;
        let room = self.free_kibibytes.clone().acquire_many_owned(kibibytes);
        let (room, dir) = (
            room.await.expect("it is never closed"),
            self.config.dir.clone(),
        );
        let (bytes, spared) = (entry.bytes, self.config.bytes.min(SPARED_BYTES_MAX));
        let file = on_own_thread(move || create_in(&dir, bytes + spared)).await?;
        let copy = Arc::new(LocalFile::new(file, room, self.closing.clone()));

        let part_bytes = (entry.bytes.div_ceil(PARTS)).clamp(PART_BYTES_MIN, PART_BYTES_MAX);
        let fetch_part = |offset: u64| {
            let (copy, reads) = (copy.clone(), &reads);
            async move {
                let length = part_bytes.min(entry.bytes - offset) as u32;
                let buffer = (lane.bytes.clone()).acquire_many_owned(length.max(PART_CHARGE_MIN));
                let buffer = buffer.await;
                let part = loop {
                    match self
                        .store
                        .get_part(&entry.object, offset, length, reads)
                        .await
                    {
                        Err(error) if error.is_retryable() => sleep(RETRY_PAUSE).await,
                        part => break part.map_err(FillError::Bucket)?,
                    }
                };
                on_own_thread(move || {
                    let _buffer = buffer;
                    copy.file().write_all_at(&part, offset)
                })
                .await
            }
        };
        stream::iter((0..entry.bytes).step_by(part_bytes as usize))
            .map(Ok)
            .try_for_each_concurrent(PARTS as usize, fetch_part)
            .await?;
        Ok(Arc::into_inner(copy).expect("every part has been written"))
    }

    /// All of a data file, if it matches its checksums. Only one is in memory at a time.
    async fn sound_copy(
        &self,
        entry: Arc<Entry>,
        copy: Arc<SetOnce<Option<LocalFile>>>,
    ) -> Option<SoundCopy> {
        let turn = self.whole_files.clone().acquire_owned().await.ok()?;
        let read = move || {
            let mut bytes = vec![0; entry.bytes as usize];
            copy.get()?
                .as_ref()?
                .file()
                .read_exact_at(&mut bytes, 0)
                .ok()?;
            let bytes = Bytes::from(bytes);
            stratum_format::verify_checksums(&entry, &bytes).ok()?;
            Some((bytes, turn))
        };
        self.reading(read).await?
    }

    /// Waits until the object is here, which may be never.
    pub async fn read(
        self: Arc<Self>,
        local: Arc<Local>,
        extents: Vec<Extent>,
    ) -> Option<Vec<Bytes>> {
        local.copy.wait().await;
        self.reading(move || local.read(&extents, Mode::Blocking))
            .await?
    }

    /// Runs `read` on a thread that may block. A disk that hangs keeps only a few of those.
    pub async fn reading<T: Send + 'static>(
        &self,
        read: impl FnOnce() -> T + Send + 'static,
    ) -> Option<T> {
        let turn = self.readers.clone().acquire_owned().await;
        let read = self.config.transfers.spawn_blocking(|| (read(), turn).0);
        read.await.ok()
    }
}

fn create_in(dir: &Path, free_bytes_min: u64) -> io::Result<File> {
    let disk = statvfs(dir)?;
    if disk.blocks_available() as f64 * (disk.fragment_size() as f64) < free_bytes_min as f64 {
        return Err(io::ErrorKind::StorageFull.into());
    }
    tempfile::tempfile_in(dir)
}

#[cfg(target_os = "linux")]
fn read_cached(file: &File, bytes: &mut [u8], offset: u64) -> Option<()> {
    use nix::sys::statfs::{TMPFS_MAGIC, fstatfs};
    use rustix::io::{Errno, ReadWriteFlags, preadv2};
    let (length, buffers) = (bytes.len(), &mut [io::IoSliceMut::new(bytes)]);
    match preadv2(file, buffers, offset, ReadWriteFlags::NOWAIT) {
        // A tmpfs refuses that flag, though it has no disk to wait for.
        Err(Errno::OPNOTSUPP) if fstatfs(file).ok()?.filesystem_type() == TMPFS_MAGIC => {
            file.read_exact_at(bytes, offset).ok()
        }
        read => (read == Ok(length)).then_some(()),
    }
}

/// Only Linux has a read that never waits.
#[cfg(not(target_os = "linux"))]
fn read_cached(_: &File, _: &mut [u8], _: u64) -> Option<()> {
    None
}

async fn on_own_thread<T: Send + 'static>(
    write: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> Result<T, FillError> {
    let written = spawn_blocking(write).await;
    (written.unwrap_or_else(|panic| Err(panic.into()))).map_err(FillError::Disk)
}

impl Local {
    /// How much longer it should take to arrive. `None` if it is not worth waiting for.
    pub fn time_to_fill(&self) -> Option<Duration> {
        match self.copy.get() {
            Some(fetched) => fetched.as_ref().and(Some(Duration::ZERO)),
            None => Some(self.expected - Instant::now()).filter(|it| !it.is_zero()),
        }
    }

    /// `None` if the object is not here yet, or the disk fails.
    pub fn read(&self, extents: &[Extent], mode: Mode) -> Option<Vec<Bytes>> {
        let file = self.copy.get()?.as_ref()?.file();
        self.last_read.send_replace(*extents.first()?);
        let read = |extent: &Extent| {
            let mut bytes = vec![0; extent.length as usize];
            match mode {
                Mode::Blocking => file.read_exact_at(&mut bytes, extent.offset).ok()?,
                Mode::IfCached => read_cached(file, &mut bytes, extent.offset)?,
            }
            Some(bytes.into())
        };
        extents.iter().map(read).collect()
    }
}

impl LocalFile {
    fn new(file: File, room: OwnedSemaphorePermit, closing: Closing) -> Self {
        metrics::gauge!("stratum_tier_bytes").increment((room.num_permits() << 10) as f64);
        let file = Some((file, room));
        Self { file, closing }
    }

    fn file(&self) -> &File {
        &self.file.as_ref().expect("it has not been dropped").0
    }
}

impl Drop for LocalFile {
    fn drop(&mut self) {
        self.file.take().map(|file| self.closing.send(file));
    }
}

/// Ends when the disk and all its files have been dropped.
async fn close_each(mut files: mpsc::UnboundedReceiver<(File, OwnedSemaphorePermit)>) {
    while let Some((file, room)) = files.recv().await {
        spawn_blocking(|| drop(file)).await.ok();
        metrics::gauge!("stratum_tier_bytes").decrement((room.num_permits() << 10) as f64);
    }
}
