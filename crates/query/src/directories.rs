//! The directories of recently read objects, kept parsed. Opening an object costs a round trip only once.

use std::{any::Any, sync::Arc};

use foyer::{Cache, CacheBuilder};
use stratum_format::{Bloom, Directory, FormatError, IndexDirectory, RollupDirectory};
use stratum_model::{Entry, Extent, ObjectName};
use stratum_store::{Reads, Store};

use crate::error::Result;

/// A value of any of the kinds below, and its bytes in memory.
type Parsed = (Arc<dyn Any + Send + Sync>, usize);

#[derive(Clone)]
pub(crate) struct Directories {
    store: Store,
    parsed: Cache<(ObjectName, u64), Parsed>,
}

impl Directories {
    pub fn new(store: Store, memory_bytes: usize) -> Self {
        let parsed = CacheBuilder::new(memory_bytes).with_weighter(|_: &_, parsed: &Parsed| parsed.1).build();
        Self { store, parsed }
    }

    pub async fn data(&self, entry: &Entry, reads: &Reads) -> Result<Arc<Directory>> {
        self.open(entry, entry.directory, reads, Directory::decode, Directory::memory_bytes).await
    }

    pub async fn index(&self, entry: &Entry, reads: &Reads) -> Result<Arc<IndexDirectory>> {
        self.open(entry, entry.directory, reads, IndexDirectory::decode, IndexDirectory::memory_bytes).await
    }

    pub async fn rollup(&self, entry: &Entry, reads: &Reads) -> Result<Arc<RollupDirectory>> {
        self.open(entry, entry.directory, reads, RollupDirectory::decode, RollupDirectory::memory_bytes).await
    }

    /// The filter that some indexes have as a second part of their directory.
    pub async fn bloom(&self, entry: &Entry, extent: Extent, reads: &Reads) -> Result<Arc<Bloom>> {
        self.open(entry, extent, reads, |_, bytes| Ok(Bloom::decode(bytes)), |_| extent.length as usize).await
    }

    /// Reads nothing.
    pub fn held<T: Any + Send + Sync>(&self, entry: &Entry, extent: Extent) -> Option<Arc<T>> {
        self.parsed.get(&(entry.object.clone(), extent.offset))?.value().0.clone().downcast().ok()
    }

    async fn open<T: Any + Send + Sync>(
        &self,
        entry: &Entry,
        extent: Extent,
        reads: &Reads,
        decode: impl FnOnce(&Entry, &[u8]) -> Result<T, FormatError>,
        memory_bytes: impl FnOnce(&T) -> usize,
    ) -> Result<Arc<T>> {
        if let Some(held) = self.held(entry, extent) {
            return Ok(held);
        }
        let bytes = self.store.read_uncached(&entry.object, &[extent], reads).await?;
        // Those who shared the read need not all parse it.
        if let Some(held) = self.held(entry, extent) {
            return Ok(held);
        }
        let parsed = Arc::new(decode(entry, &bytes[0])?);
        self.parsed.insert((entry.object.clone(), extent.offset), (parsed.clone(), memory_bytes(&parsed)));
        Ok(parsed)
    }
}
