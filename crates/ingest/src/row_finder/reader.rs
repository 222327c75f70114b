//! Reads what a search needs of data files, and keeps it for the next.
//!
//! Files never change, so nothing here goes stale. That a row which was found is still there is for
//! `retry_check` to see.
//!
//! A read that has begun runs to its end, in a task of its own. Over a narrow link it can outlast several tries.

mod tombstones;

use std::{
    any::Any,
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
};

use bytes::Bytes;
use foyer::{Cache, CacheBuilder};
use futures::future::try_join_all;
use itertools::izip;
use parking_lot::Mutex;
use stratum_dedup::{BlockTimes, Fingerprint, Fingerprinter};
use stratum_format::{Column, Fixed, Footer, GroupReader, Row, Severities};
use stratum_model::{ClassId, Delivery, Entry, Expiry, Extent, Kind, Nanos, ObjectName};
use stratum_store::{Reads, Store, StoreError};
use tokio::sync::Semaphore;

use super::{
    as_sent::first_line,
    wanted::{Key, Wanted, fingerprint},
};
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
    /// The classes and times are the floors below which rows are passed over.
    Fingerprints(usize, Vec<Key>, Vec<(ClassId, Nanos)>, bool),
    /// With whether the rows that came under a key are among them.
    Blocks(usize, bool),
    /// Of one block.
    Tombstones(usize),
}

#[derive(Default)]
struct Cached {
    /// It is locked while the value is loaded.
    value: Arc<tokio::sync::Mutex<Option<Arc<dyn Any + Send + Sync>>>>,
    bytes: usize,
}

pub(super) struct Reader {
    pub store: Store,
    pub cpu: Arc<CpuPool>,
    cache: Cache<(ObjectName, Part), Cached>,
    memory: Arc<Semaphore>,
}

impl Reader {
    pub fn new(store: Store, cache_bytes: usize, cores: usize) -> Self {
        let cache = CacheBuilder::new(cache_bytes).with_shards(1);
        let cache = cache.with_weighter(|_, it: &Cached| it.bytes + OVERHEAD_BYTES);
        Self {
            store,
            cpu: CpuPool::new(cores).into(),
            cache: cache.build(),
            memory: Semaphore::new(BYTES_AT_ONCE_MAX as usize).into(),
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

    /// But for the rows that rules have `dropped`, which a file may still have. `with_first_lines` gives a row that a parser
    /// may have made a second one.
    pub async fn fingerprints(
        &self,
        hit: &Hit,
        dropped: &Arc<[Expiry]>,
        with_first_lines: bool,
    ) -> Result<Arc<Vec<Fingerprint>>> {
        let (file, group) = (&hit.file, hit.group);
        let (footer, keys) = (self.footer(file).await?, hit.keys.clone());
        // Floors keep rising, which must not spoil the cache for files that they have passed or not reached.
        let times = file.times.hull();
        let floors = dropped.iter().filter(|it| it.before > times.min);
        let floors =
            floors.map(|it| (it.selector.id(), it.before.min(times.max.saturating_add(1))));
        let part = Part::Fingerprints(group, keys.clone(), floors.collect(), with_first_lines);
        let dropped = dropped.clone();
        let load = move |footer: &Footer, reader: GroupReader| {
            let (file, signal) = (footer.object(), footer.signal());
            let stored = keys_of_rows(footer, group, &reader)?;
            let wanted = Vec::from_iter(stored.iter().map(|it| keys.binary_search(it).is_ok()));
            let rows = (reader.into_rows(signal, &wanted)).map_err(|it| unreadable(file, it))?;
            let mut fingerprinter = Fingerprinter::new(&file.tenant, signal);
            let is_dropped = |row: &Row| {
                (dropped.iter())
                    .any(|it| it.covers(row.service(), row.severity().name(), row.time()))
            };
            let (mut found, mut count) = (Vec::new(), 0);
            for row in rows.iter().filter(|it| !is_dropped(it)) {
                let own = fingerprint(&mut fingerprinter, row, row.delivery());
                found.push(
                    own.ok_or_else(|| StoreError::Damaged(file.clone()))?
                        .with_link(row.link()),
                );
                let line = with_first_lines.then(|| first_line(row)).flatten();
                found.extend(
                    line.map(|it| fingerprinter.first_line(it, row.time(), row.delivery())),
                );
                count += 1;
            }
            found.shrink_to_fit();
            metrics::counter!("stratum_ingest_compared_rows_total").increment(count);
            Ok((size_of_val(&found[..]) + size_of_val(&keys[..]), found))
        };
        let columns = Footer::all_columns(file.signal);
        self.cached_of_group(&footer, (group, &columns), part, load)
            .await
    }

    /// Adds to what is `found` the rows of the row groups that overlap what is `wanted`. It first adds their
    /// number to `rows_to_read`. Only `with_keys` does it read whole rows, for the resources of those under a key.
    pub async fn blocks(
        &self,
        (file, with_keys): (&Arc<Entry>, bool),
        wanted: &Wanted,
        found: &Mutex<BlockTimes>,
        rows_to_read: &AtomicUsize,
    ) -> Result<()> {
        let footer = &self.footer(file).await?;
        let add = |group| async move {
            let blocks = self.blocks_of_group(footer, group, with_keys).await?;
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

    async fn blocks_of_group(
        &self,
        footer: &Arc<Footer>,
        group: usize,
        with_keys: bool,
    ) -> Result<Blocks> {
        let load = move |footer: &Footer, reader: GroupReader| {
            let (file, signal) = (footer.object(), footer.signal());
            let unreadable = |error| unreadable(file, error);
            let deliveries = reader.row_deliveries().map_err(unreadable)?;
            let has_key = Vec::from_iter(
                deliveries
                    .iter()
                    .map(|it| matches!(it, Some(Delivery::Key(_)))),
            );
            let rows = izip!(
                deliveries,
                reader.row_times().map_err(unreadable)?,
                &has_key
            );
            let blocks = (rows.filter(|it| !it.2)).filter_map(|(delivery, time, _)| {
                Some((BlockTimes::block_of(delivery?, 0)?, time))
            });
            let mut blocks = Vec::from_iter(blocks);
            if with_keys && has_key.contains(&true) {
                let rows = reader.into_rows(signal, &has_key).map_err(unreadable)?;
                let (mut fingerprinter, mut resources) =
                    (Fingerprinter::new(&file.tenant, signal), HashMap::new());
                for row in rows.iter() {
                    let resource = resources.entry((row.service(), row.resource_identity()));
                    let resource =
                        resource.or_insert_with(|| Some(fingerprinter.resource(&row.restore()?.0)));
                    let block = row
                        .delivery()
                        .zip(row.seal().map(|it| it.resource).or(*resource))
                        .and_then(|it| BlockTimes::block_of(it.0, it.1));
                    blocks.push((
                        block.ok_or_else(|| StoreError::Damaged(file.clone()))?,
                        row.time(),
                    ));
                }
            }
            Ok((blocks.capacity() * size_of::<(u32, Nanos)>(), blocks))
        };
        let columns = match with_keys {
            true => Footer::all_columns(footer.signal()),
            false => [Fixed::Time, Fixed::Types].map(Column::Fixed).into(),
        };
        (self.cached_of_group(
            footer,
            (group, &columns),
            Part::Blocks(group, with_keys),
            load,
        ))
        .await
    }

    async fn footer(&self, file: &Arc<Entry>) -> Result<Arc<Footer>> {
        let entry = file.clone();
        let load = move |fetched: Vec<Bytes>| {
            let footer = Footer::decode(&entry, &fetched[0]);
            let footer = footer.map_err(|error| unreadable(&entry.object, error))?;
            Ok((footer.memory_bytes(), footer))
        };
        (self.cached(&file.object, Part::Footer, vec![file.footer], load)).await
    }

    async fn keys(&self, footer: &Arc<Footer>, group: usize) -> Result<Arc<Vec<Key>>> {
        let load = move |footer: &Footer, reader: GroupReader| {
            let mut keys = keys_of_rows(footer, group, &reader)?;
            keys.sort_unstable();
            Ok((size_of_val(&keys[..]), keys))
        };
        let columns = [Column::Fixed(Fixed::Time)];
        (self.cached_of_group(footer, (group, &columns), Part::Keys(group), load)).await
    }

    /// As [`Self::cached`], of some columns of a row group.
    async fn cached_of_group<T: Send + Sync + 'static>(
        &self,
        footer: &Arc<Footer>,
        (group, columns): (usize, &[Column]),
        part: Part,
        load: impl FnOnce(&Footer, GroupReader) -> Result<(usize, T)> + Send + 'static,
    ) -> Result<Arc<T>> {
        let (extents, own) = (footer.extents(group, columns), footer.clone());
        let wanted = extents.clone();
        let load = move |fetched: Vec<Bytes>| {
            let mut reader = GroupReader::new(own.clone(), group);
            reader.supply(std::iter::zip(extents, fetched));
            load(&own, reader)
        };
        self.cached(footer.object(), part, wanted, load).await
    }

    /// From the bytes of the `extents`, `load` gives the memory that the value takes, and the value. It may block.
    /// The batches of a backlog all want the same parts at once, so only the first loads each.
    async fn cached<T: Send + Sync + 'static>(
        &self,
        file: &ObjectName,
        part: Part,
        extents: Vec<Extent>,
        load: impl FnOnce(Vec<Bytes>) -> Result<(usize, T)> + Send + 'static,
    ) -> Result<Arc<T>> {
        let key = (file.clone(), part);
        let empty = || self.cache.insert(key.clone(), Cached::default());
        let value = (self.cache.get(&key).unwrap_or_else(empty).value().value).clone();
        let mut place = value.clone().lock_owned().await;
        if let Some(found) = place.clone() {
            return Ok(found.downcast().expect("each part has one type"));
        }
        let bytes = (extents.iter()).fold(0, |sum, it| it.length.saturating_add(sum));
        let held = (self.memory.clone())
            .acquire_many_owned(bytes.min(BYTES_AT_ONCE_MAX))
            .await;
        let (store, cpu, cache) = (self.store.clone(), self.cpu.clone(), self.cache.clone());
        let task = tokio::spawn(async move {
            let (_held, reads) = (held, Reads::default());
            let fetched = store.read_uncached(&key.0, &extents, &reads).await?;
            let loaded = cpu.run(&key.0.tenant, move || load(fetched)).await;
            let (bytes, loaded) =
                loaded.map_err(|error| StoreError::Config(error.to_string()))??;
            let loaded = Arc::new(loaded);
            *place = Some(loaded.clone());
            cache.insert(key, Cached { value, bytes });
            Ok(loaded)
        });
        (task.await).map_err(|error| StoreError::Config(error.to_string()))?
    }
}

/// In the order of the rows.
fn keys_of_rows(footer: &Footer, group: usize, reader: &GroupReader) -> Result<Vec<Key>> {
    let times = (reader.row_times()).map_err(|it| unreadable(footer.object(), it))?;
    let mut keys = Vec::with_capacity(times.len());
    for (_, segment) in (footer.segments(Severities(u16::MAX))).filter(|it| it.0 == group) {
        let times = &times[segment.rows.start as usize..segment.rows.end as usize];
        keys.extend(times.iter().copied().map(Key::of(segment.service)));
    }
    Ok(keys)
}
