//! Reads what a search needs of data files, and keeps it for the next.
//!
//! Files never change, so nothing here goes stale. That a row which was found is still there is for
//! `retry_check` to see.

mod tombstones;

use std::{
    any::Any,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
};

use foyer::{Cache, CacheBuilder};
use futures::future::try_join_all;
use parking_lot::Mutex;
use stratum_dedup::{BlockTimes, Fingerprint, Fingerprinter};
use stratum_format::{Column, Fixed, Footer, FormatError, GroupReader, Severities};
use stratum_model::{Delivery, Entry, Extent, Kind, Nanos, ObjectName};
use stratum_store::{Reads, Store, StoreError};
use tokio::sync::{OnceCell, Semaphore};

use super::wanted::{Key, Wanted, fingerprint};
use crate::{cpu_pool::CpuPool, retry_check::unreadable};

/// Fetched and not yet decoded, by all searches together. A larger row group is read alone.
const BYTES_AT_ONCE_MAX: u32 = 8 << 20;
/// What a place in the cache costs.
const OVERHEAD_BYTES: usize = 192;

type Result<T> = std::result::Result<T, StoreError>;

/// The block and the time of each row of a row group that tells its block.
type Blocks = Arc<Vec<(u32, Nanos)>>;

/// A row group, or a block of tombstones, that has rows with these `keys`, which are in order.
pub(super) struct Hit {
    pub file: Arc<Entry>,
    group: usize,
    pub keys: Vec<Key>,
}

/// What is cached of a file.
#[derive(Clone, PartialEq, Eq, Hash)]
enum Part {
    Footer,
    /// Of all the rows of a row group, sorted.
    Keys(usize),
    /// Of the rows of a [`Hit`]. With these, a search that takes too long gets further at each try.
    Fingerprints(usize, Vec<Key>),
    Blocks(usize),
    /// Of one block.
    Tombstones(usize),
}

struct Cached {
    value: Arc<dyn Any + Send + Sync>,
    bytes: usize,
}

pub(super) struct Reader {
    pub store: Store,
    pub cpu: CpuPool,
    cache: Cache<(ObjectName, Part), Cached>,
    memory: Semaphore,
}

impl Reader {
    pub fn new(store: Store, cache_bytes: usize, cores: usize) -> Self {
        let cache = CacheBuilder::new(cache_bytes).with_shards(1);
        let cache = cache.with_weighter(|_, it: &Cached| it.bytes + OVERHEAD_BYTES);
        Self {
            store,
            cpu: CpuPool::new(cores),
            cache: cache.build(),
            memory: Semaphore::new(BYTES_AT_ONCE_MAX as usize),
        }
    }

    pub async fn hits(&self, file: &Arc<Entry>, wanted: &Wanted) -> Result<Vec<Hit>> {
        if file.object.kind == Kind::Tombstones {
            return self.hits_among_tombstones(file, wanted).await;
        }
        let footer = &self.footer(file).await?;
        let probe = |(group, mut keys): (usize, Vec<Key>)| async move {
            let stored = self.keys(footer, group).await?;
            keys.retain(|key| stored.binary_search(key).is_ok());
            keys.sort_unstable();
            let file = file.clone();
            Ok((!keys.is_empty()).then_some(Hit { file, group, keys }))
        };
        let probes = Vec::from_iter(wanted.keys_by_group(file, footer).into_iter().map(probe));
        let hits: Result<Vec<_>> = try_join_all(probes).await;
        Ok(hits?.into_iter().flatten().collect())
    }

    pub async fn fingerprints(&self, hit: &Hit) -> Result<Arc<Vec<Fingerprint>>> {
        let (file, group) = (&hit.file, hit.group);
        if file.object.kind == Kind::Tombstones {
            return self.fingerprints_of_tombstones(hit).await.map(Arc::new);
        }
        let load = async {
            let (footer, keys) = (self.footer(file).await?, hit.keys.clone());
            let columns = Footer::all_columns(file.signal);
            let found = self.decode(&footer, group, &columns, move |footer, reader| {
                let stored = keys_of_rows(footer, group, &reader)?;
                let wanted = stored.iter().map(|it| keys.binary_search(it).is_ok());
                let rows = reader.into_rows(footer.signal(), &Vec::from_iter(wanted))?;
                let mut fingerprinter = Fingerprinter::new(&footer.object().tenant, rows.signal());
                let fingerprints = rows.iter().map(|it| fingerprint(&mut fingerprinter, it));
                Ok(fingerprints.collect::<Option<Vec<_>>>())
            });
            let found = found.await?;
            let found = found.ok_or_else(|| StoreError::Damaged(file.object.clone()))?;
            metrics::counter!("stratum_ingest_compared_rows_total").increment(found.len() as u64);
            let bytes = found.capacity() * size_of::<Fingerprint>() + size_of_val(&hit.keys[..]);
            Ok((bytes, found))
        };
        let part = Part::Fingerprints(group, hit.keys.clone());
        self.cached(&file.object, part, load).await
    }

    /// Adds to what is `found` the rows of the row groups that overlap what is `wanted`. It first adds their
    /// number to `rows_to_read`.
    pub async fn blocks(
        &self,
        file: &Arc<Entry>,
        wanted: &Wanted,
        found: &Mutex<BlockTimes>,
        rows_to_read: &AtomicUsize,
    ) -> Result<()> {
        let footer = &self.footer(file).await?;
        let add = |group| async move {
            let blocks = self.blocks_of_group(footer, group).await?;
            let mut found = found.lock();
            (blocks.iter()).for_each(|&(block, time)| found.add(block, time));
            Ok(())
        };
        let groups = wanted.keys_by_group(file, footer);
        let rows = groups.keys().map(|&it| footer.groups()[it].rows as usize);
        rows_to_read.fetch_add(rows.sum(), Ordering::Relaxed);
        try_join_all(Vec::from_iter(groups.into_keys().map(add)))
            .await
            .map(drop)
    }

    /// Whether what [`Self::blocks`] reads of so many `rows` stays cached beside the rest of their search.
    pub fn can_cache_blocks_of(&self, rows: usize) -> bool {
        rows * size_of::<(u32, Nanos)>() <= self.cache.capacity() / 4
    }

    async fn blocks_of_group(&self, footer: &Arc<Footer>, group: usize) -> Result<Blocks> {
        let load = async {
            let columns = [Fixed::Time, Fixed::Types].map(Column::Fixed);
            let blocks = self.decode(footer, group, &columns, |_, reader| {
                let rows = std::iter::zip(reader.row_deliveries()?, reader.row_times()?);
                let blocks = Vec::from_iter(rows.filter_map(|row| match row {
                    (Some(Delivery::Block(block)), time) => Some((block, time)),
                    _ => None,
                }));
                Ok((blocks.capacity() * size_of::<(u32, Nanos)>(), blocks))
            });
            blocks.await
        };
        self.cached(footer.object(), Part::Blocks(group), load)
            .await
    }

    async fn footer(&self, file: &Arc<Entry>) -> Result<Arc<Footer>> {
        let load = async {
            let (_held, fetched) = self.fetch(&file.object, &[file.footer]).await?;
            let footer = Footer::decode(file, &fetched[0]);
            let footer = footer.map_err(|error| unreadable(&file.object, error))?;
            Ok((footer.memory_bytes(), footer))
        };
        self.cached(&file.object, Part::Footer, load).await
    }

    async fn keys(&self, footer: &Arc<Footer>, group: usize) -> Result<Arc<Vec<Key>>> {
        let load = async {
            let columns = [Column::Fixed(Fixed::Time)];
            let keys = self.decode(footer, group, &columns, move |footer, reader| {
                let mut keys = keys_of_rows(footer, group, &reader)?;
                keys.sort_unstable();
                Ok((size_of_val(&keys[..]), keys))
            });
            keys.await
        };
        self.cached(footer.object(), Part::Keys(group), load).await
    }

    /// `load` gives the bytes that the value takes, and the value. The batches of a backlog all want the same
    /// parts at once, so only the first loads each.
    async fn cached<T: Send + Sync + 'static>(
        &self,
        file: &ObjectName,
        part: Part,
        load: impl Future<Output = Result<(usize, T)>>,
    ) -> Result<Arc<T>> {
        let key = (file.clone(), part);
        let found = self.cache.get(&key).map(|it| it.value().value.clone());
        let keep = |value, bytes| self.cache.insert(key.clone(), Cached { value, bytes });
        let empty = || keep(Arc::new(OnceCell::<Arc<T>>::new()), 0);
        let place = found.unwrap_or_else(|| empty().value().value.clone());
        let fill = || async {
            let (bytes, value) = Box::pin(load).await?;
            keep(place.clone(), bytes);
            Ok(Arc::new(value))
        };
        let cell: &OnceCell<Arc<T>> = place.downcast_ref().expect("each part has one type");
        cell.get_or_try_init(fill).await.cloned()
    }

    /// Fetches some `columns` of a row group, and runs `job` on them where it may block.
    async fn decode<T: Send + 'static>(
        &self,
        footer: &Arc<Footer>,
        group: usize,
        columns: &[Column],
        job: impl FnOnce(&Footer, GroupReader) -> std::result::Result<T, FormatError> + Send + 'static,
    ) -> Result<T> {
        let (file, extents) = (footer.object(), footer.extents(group, columns));
        let (_held, fetched) = self.fetch(file, &extents).await?;
        let (footer, mut reader) = (footer.clone(), GroupReader::new(footer.clone(), group));
        reader.supply(std::iter::zip(extents, fetched));
        let outcome = self
            .cpu
            .run(&file.tenant, move || job(&footer, reader))
            .await;
        let outcome = outcome.map_err(|error| StoreError::Config(error.to_string()))?;
        outcome.map_err(|error| unreadable(file, error))
    }

    /// The bytes count against the bound until the first part is dropped.
    async fn fetch(
        &self,
        file: &ObjectName,
        extents: &[Extent],
    ) -> Result<(impl Send + use<'_>, Vec<bytes::Bytes>)> {
        let bytes = (extents.iter()).fold(0, |sum, it| it.length.saturating_add(sum));
        let held = self.memory.acquire_many(bytes.min(BYTES_AT_ONCE_MAX)).await;
        let reads = Reads::default();
        Ok((held, self.store.read_uncached(file, extents, &reads).await?))
    }
}

/// In the order of the rows.
fn keys_of_rows(
    footer: &Footer,
    group: usize,
    reader: &GroupReader,
) -> std::result::Result<Vec<Key>, FormatError> {
    let times = reader.row_times()?;
    let mut keys = Vec::with_capacity(times.len());
    for (_, segment) in (footer.segments(Severities(u16::MAX))).filter(|it| it.0 == group) {
        let times = &times[segment.rows.start as usize..segment.rows.end as usize];
        keys.extend(times.iter().copied().map(Key::of(segment.service)));
    }
    Ok(keys)
}
