//! The footers and filters of recently read objects, kept parsed. Opening an object costs a round
//! trip only once.

use std::{
    any::{Any, TypeId},
    sync::Arc,
};

use bytes::Bytes;
use foyer::{Cache, CacheBuilder, CacheProperties, Hint};
use stratum_format::{Bloom, Footer, FormatError, IndexFooter, Key, KeyClass, RollupFooter};
use stratum_model::{Entry, Extent, Kind, ObjectName};
use stratum_store::{Reads, Store, StoreError};
use stratum_summary::{Segment, SegmentEntry, SummaryFooter, timeline::TimelineFooter};

use crate::{KeptFooters, cpu_scheduler::pause_if_due, error::Result};

/// A GET of this much costs about what the smallest does.
const TINY_BYTES_MAX: u64 = 64 << 10;
/// What a place in the cache costs.
const OVERHEAD_BYTES: usize = 192;
/// A dense index has gigabytes of footers of smaller parts, each seldom asked for twice. They are
/// the first to go, with those that large queries have opened.
pub(crate) const KEPT_PEERS_MAX: u64 = 16;

/// Whether this is a flushed file of a few hundred rows, of which there may be very many.
pub(crate) fn is_tiny(entry: &Entry) -> bool {
    entry.object.kind == Kind::Data && !entry.covered && entry.bytes <= TINY_BYTES_MAX
}

/// Extents of a data file. A tiny one is fetched whole and once, whichever of its parts are wanted
/// first.
pub(crate) async fn read_data(
    store: &Store,
    file: &Entry,
    extents: &[Extent],
    reads: &Reads,
) -> Result<Vec<Bytes>, StoreError> {
    if is_tiny(file) {
        store
            .read_small(&file.object, file.bytes as u32, extents, reads)
            .await
    } else {
        store.read(&file.object, extents, reads).await
    }
}

/// The traces and ids of a whole file.
pub struct IdFilter(Bloom);

impl IdFilter {
    pub fn may_contain(&self, key: Key) -> bool {
        !matches!(key.class(), KeyClass::Trace | KeyClass::Id) || self.0.may_contain(key)
    }
}

struct Parsed {
    object: ObjectName,
    value: Arc<dyn Any + Send + Sync>,
    memory_bytes: usize,
}

/// By the random part of the object's name, which is cheaper to ask for than all of it.
type Pool = Cache<(u64, TypeId), Parsed>;

#[derive(Clone)]
pub struct FooterCache {
    store: Store,
    /// Apart, so that look-ups stay quick when there are more flushed files than there is room for
    /// their footers.
    id_filters: Pool,
    others: Pool,
    /// They are asked before the bucket.
    pub kept: Arc<KeptFooters>,
}

impl FooterCache {
    /// `kept_bytes` are beside the `memory_bytes` of what is parsed.
    pub fn new(store: Store, memory_bytes: usize, kept_bytes: usize) -> Self {
        let weigh = |_: &_, parsed: &Parsed| OVERHEAD_BYTES + parsed.memory_bytes;
        let pool = |bytes| CacheBuilder::new(bytes).with_weighter(weigh).build();
        Self {
            store,
            id_filters: pool(memory_bytes / 4),
            others: pool(memory_bytes / 4 * 3),
            kept: KeptFooters::new(kept_bytes).into(),
        }
    }

    pub fn bytes(&self) -> usize {
        self.id_filters.usage() + self.others.usage() + self.kept.bytes()
    }

    pub fn empty(&self) {
        self.id_filters.evict_all();
        self.others.evict_all();
        self.kept.empty();
    }

    pub async fn data(&self, entry: &Entry, reads: &Reads) -> Result<Arc<Footer>> {
        self.open(
            entry,
            entry.footer,
            reads,
            Footer::decode_lazily,
            Footer::memory_bytes,
        )
        .await
    }

    pub async fn index(&self, entry: &Entry, reads: &Reads) -> Result<Arc<IndexFooter>> {
        self.open(
            entry,
            entry.footer,
            reads,
            IndexFooter::decode,
            IndexFooter::memory_bytes,
        )
        .await
    }

    pub async fn rollup(&self, entry: &Entry, reads: &Reads) -> Result<Arc<RollupFooter>> {
        self.open(
            entry,
            entry.footer,
            reads,
            RollupFooter::decode,
            RollupFooter::memory_bytes,
        )
        .await
    }

    pub async fn summary(&self, entry: &Entry, reads: &Reads) -> Result<Arc<SummaryFooter>> {
        self.open(
            entry,
            entry.footer,
            reads,
            SummaryFooter::decode,
            SummaryFooter::memory_bytes,
        )
        .await
    }

    pub async fn timeline(&self, entry: &Entry, reads: &Reads) -> Result<Arc<TimelineFooter>> {
        let (decode, memory_bytes) = (TimelineFooter::decode, TimelineFooter::memory_bytes);
        (self.open(entry, entry.footer, reads, decode, memory_bytes)).await
    }

    /// The headers of some of a summary's segments. Those that are not held are read together.
    pub async fn segments(
        &self,
        entry: &Entry,
        wanted: &[&SegmentEntry],
        reads: &Reads,
    ) -> Result<Vec<Arc<Segment>>> {
        let key = |it: &SegmentEntry| {
            (
                entry.object.unique ^ it.header().offset,
                TypeId::of::<Segment>(),
            )
        };
        let held = |it: &&SegmentEntry| {
            let parsed = self
                .others
                .get(&key(it))
                .filter(|it| it.object == entry.object)?;
            parsed.value().value.clone().downcast::<Segment>().ok()
        };
        let found = Vec::from_iter(wanted.iter().map(held));
        let lacking = wanted.iter().zip(&found).filter(|it| it.1.is_none());
        let extents = Vec::from_iter(lacking.map(|it| it.0.header()));
        let mut fetched = self
            .store
            .read_uncached(&entry.object, &extents, reads)
            .await?
            .into_iter();
        let mut open = |wanted: &SegmentEntry| {
            let bytes = fetched.next().expect("one was read for each");
            let segment =
                Arc::new(Segment::decode(wanted, &bytes).map_err(|it| it.of(&entry.object))?);
            let (object, memory_bytes) = (entry.object.clone(), segment.memory_bytes());
            self.others.insert(
                key(wanted),
                Parsed {
                    object,
                    value: segment.clone(),
                    memory_bytes,
                },
            );
            Ok(segment)
        };
        let all = wanted.iter().zip(found);
        all.map(|(wanted, found)| found.map_or_else(|| open(wanted), Ok))
            .collect()
    }

    /// The filter that some indexes have as a second part of their footer.
    pub async fn bloom(&self, entry: &Entry, extent: Extent, reads: &Reads) -> Result<Arc<Bloom>> {
        self.open(
            entry,
            extent,
            reads,
            |_, bytes| Ok(Bloom::decode(bytes)),
            |_| extent.length as usize,
        )
        .await
    }

    /// Of a flushed file that is a single row group. Larger files are few, and their filters large.
    pub async fn id_filter(
        &self,
        file: &Entry,
        footer: &Footer,
        reads: &Reads,
    ) -> Result<Option<Arc<IdFilter>>> {
        let is_kept = footer.filters(KeyClass::Id) && footer.groups().len() == 1;
        let Some(extent) = is_kept.then(|| footer.filter(0)).flatten() else {
            return Ok(None);
        };
        let decode = |_: &_, bytes: &_| Ok(IdFilter(Bloom::decode(bytes)));
        self.open(file, extent, reads, decode, |_| extent.length as usize)
            .await
            .map(Some)
    }

    /// Reads nothing.
    pub fn held<T: Any + Send + Sync>(&self, entry: &Entry) -> Option<Arc<T>> {
        self.held_under(entry.object.unique, |it| *it == entry.object)
    }

    /// What [`Self::hold`] was given under `key`, if that `is_from` the right object.
    pub(crate) fn held_under<T: Any + Send + Sync>(
        &self,
        key: u64,
        is_from: impl FnOnce(&ObjectName) -> bool,
    ) -> Option<Arc<T>> {
        let parsed = self.pool::<T>().get(&(key, TypeId::of::<T>()))?;
        is_from(&parsed.object).then(|| parsed.value().value.clone().downcast().ok())?
    }

    /// Keeps something that was read from `object`.
    pub(crate) fn hold<T: Any + Send + Sync>(
        &self,
        key: u64,
        object: &ObjectName,
        value: Arc<T>,
        memory_bytes: usize,
    ) {
        let object = object.clone();
        let parsed = Parsed {
            object,
            value,
            memory_bytes,
        };
        self.pool::<T>().insert((key, TypeId::of::<T>()), parsed);
    }

    fn pool<T: Any>(&self) -> &Pool {
        if TypeId::of::<T>() == TypeId::of::<IdFilter>() {
            &self.id_filters
        } else {
            &self.others
        }
    }

    /// An object has at most one part of each type.
    async fn open<T: Any + Send + Sync>(
        &self,
        entry: &Entry,
        extent: Extent,
        reads: &Reads,
        decode: impl FnOnce(&Entry, &[u8]) -> Result<T, FormatError>,
        memory_bytes: impl FnOnce(&T) -> usize,
    ) -> Result<Arc<T>> {
        pause_if_due().await;
        if let Some(held) = self.held(entry) {
            return Ok(held);
        }
        // Boxed, or every caller's future would carry room for it.
        let bytes = Box::pin(self.fetch(entry, extent, reads)).await?;
        pause_if_due().await;
        // Those who shared the read need not all parse it.
        if let Some(held) = self.held(entry) {
            return Ok(held);
        }
        let value = Arc::new(decode(entry, &bytes[0])?);
        let parsed = Parsed {
            object: entry.object.clone(),
            memory_bytes: memory_bytes(&value),
            value: value.clone(),
        };
        let is_minor = entry.object.kind == Kind::Index && entry.part.peers() > KEPT_PEERS_MAX;
        let hint = match is_minor || reads.is_large() {
            true => Hint::Low,
            false => Hint::Normal,
        };
        let properties = CacheProperties::default().with_hint(hint);
        self.pool::<T>().insert_with_properties(
            (entry.object.unique, TypeId::of::<T>()),
            parsed,
            properties,
        );
        Ok(value)
    }

    async fn fetch(
        &self,
        entry: &Entry,
        extent: Extent,
        reads: &Reads,
    ) -> Result<Vec<Bytes>, StoreError> {
        if let Some(kept) = self.kept.get(entry).filter(|_| extent == entry.footer) {
            Ok(vec![kept])
        } else if is_tiny(entry) {
            read_data(&self.store, entry, &[extent], reads).await
        } else {
            self.store
                .read_uncached(&entry.object, &[extent], reads)
                .await
        }
    }
}

#[cfg(test)]
mod tests {
    use stratum_format::{RowsBuilder, encode_file};
    use stratum_model::{Log, Part, Signal, Version};

    use super::*;

    #[tokio::test]
    async fn small_parts_of_an_index_push_out_only_each_other() {
        let store = Store::in_memory();
        let footers = FooterCache::new(store.clone(), 8 << 20, 0);
        let mut rows = RowsBuilder::new(Signal::Logs);
        rows.push_log(&Log::default());
        let file = encode_file(&[rows.finish()]).unwrap();
        let open = async |unique, peers| {
            let object = ObjectName {
                tenant: Default::default(),
                kind: Kind::Index,
                began: Version(0),
                unique,
            };
            let entry = Entry {
                part: Part::WHOLE.divide(peers).next().unwrap(),
                ..file.entry(object)
            };
            store.put(&entry.object, file.bytes.clone()).await.unwrap();
            footers
                .open(
                    &entry,
                    entry.footer,
                    &Reads::default(),
                    |_, _| Ok(()),
                    |_| 100_000,
                )
                .await
                .unwrap();
            entry
        };
        let first = [open(0, 16).await, open(1, 256).await];
        for unique in 2..500 {
            open(unique, 4096).await;
        }
        assert_eq!(
            first.map(|entry| footers.held::<()>(&entry).is_some()),
            [true, false]
        );
    }
}
