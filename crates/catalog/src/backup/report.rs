//! What a backup needs done, and what it tells.

use std::sync::Arc;

use async_trait::async_trait;
use stratum_dedup::Ids;
use stratum_model::{Entry, ObjectName, SnapshotNumber};

use crate::error::Result;

/// Copies data files and derived objects, of whose insides the catalog knows nothing.
#[async_trait]
pub trait FileCopier: Send + Sync {
    /// Returns false, and writes nothing, if the original is gone or fails a checksum.
    async fn copy(&self, file: &Arc<Entry>) -> Result<bool>;
    /// The entry and the ids of an upload in the store, if a new leader would adopt it.
    async fn adoptable(&self, file: &ObjectName) -> Result<Option<(Entry, Ids)>>;
}

/// How far the copying of one snapshot has come. If the store deletes something that is yet to be
/// copied, the backup goes on with a newer snapshot.
#[derive(Clone, Copy, Debug)]
pub struct BackupProgress {
    pub snapshot: SnapshotNumber,
    /// How much of it the backup has, from this run or an earlier one.
    pub bytes: u64,
    pub of_bytes: u64,
}

/// What a finished backup holds, and what this run did.
#[derive(Clone, Debug, Default)]
pub struct Backup {
    pub snapshot: SnapshotNumber,
    pub rows: u64,
    /// Of all its files and ids.
    pub bytes: u64,
    pub copied_objects: usize,
    pub copied_bytes: u64,
    /// Files that the backup had, and needs no longer.
    pub deleted_files: usize,
    /// Indexes, rollups and summaries that the store itself has lost. They can be derived again.
    pub left_out: Vec<ObjectName>,
    /// The paths of the documents, and the like, that the store has lost and the backup keeps.
    pub kept: Vec<String>,
}
