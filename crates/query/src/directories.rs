//! The directories of recently read files, kept parsed. Opening a file costs a round trip only once.

use std::sync::Arc;

use foyer::{Cache, CacheBuilder};
use stratum_format::Directory;
use stratum_model::{Entry, ObjectName};
use stratum_store::{Reads, Store};

use crate::error::Result;

#[derive(Clone)]
pub(crate) struct Directories {
    store: Store,
    parsed: Cache<ObjectName, Arc<Directory>>,
}

impl Directories {
    pub fn new(store: Store, memory_bytes: usize) -> Self {
        let weigh = |_: &ObjectName, directory: &Arc<Directory>| directory.memory_bytes();
        Self { store, parsed: CacheBuilder::new(memory_bytes).with_weighter(weigh).build() }
    }

    pub async fn open(&self, entry: &Entry, reads: &Reads) -> Result<Arc<Directory>> {
        if let Some(cached) = self.parsed.get(&entry.object) {
            return Ok(cached.value().clone());
        }
        let bytes = self.store.read_uncached(&entry.object, &[entry.directory], reads).await?;
        let directory = Arc::new(Directory::decode(entry, &bytes[0])?);
        self.parsed.insert(entry.object.clone(), directory.clone());
        Ok(directory)
    }
}
