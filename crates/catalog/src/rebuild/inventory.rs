//! What a rebuild knows of each data file: from the bucket, and from the checkpoint.

use std::{collections::HashSet, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use stratum_dedup::FileIds;
use stratum_model::{Entry, Lineage, ObjectName, Version};

use super::{Checkpoint, LiveList, Markers};
use crate::error::{CatalogError, Result};

/// A data file in the bucket, as it describes itself.
#[derive(Clone, Debug)]
pub struct Upload {
    pub entry: Arc<Entry>,
    pub lineage: Lineage,
}

impl Upload {
    pub(crate) fn is_flushed(&self) -> bool {
        self.lineage.inputs.is_empty()
    }

    /// Whether commit e3ae1b8 wrote it, which gave the same records other ids.
    pub(super) fn is_legacy(&self) -> bool {
        self.entry.token_version == 0
    }

    /// Checks its ids, and lets go of them. [`Lineages`] reads them again.
    pub fn take_ids(&mut self) -> Result<FileIds> {
        decode_ids(&self.entry, &std::mem::take(&mut self.lineage.ids))
    }
}

pub(super) fn decode_ids(entry: &Entry, bytes: &[u8]) -> Result<FileIds> {
    let what = || format!("the lineage of {}", entry.object);
    let ids: FileIds =
        stratum_wire::decode(bytes).map_err(|error| CatalogError::undecodable(&what(), error))?;
    let fitting = Some(ids).filter(|ids| ids.fits(entry.rows));
    fitting.ok_or_else(|| CatalogError::damaged(&what(), "it has other rows than the file"))
}

/// Where the ids of flushed files come from, which are too many to be kept in a [`FileInventory`].
#[async_trait]
pub trait Lineages: Send + Sync {
    /// The [`Lineage::ids`] of a file that has been opened.
    async fn ids(&self, file: &Upload) -> Result<Bytes>;
}

/// For an inventory whose uploads still have their ids.
#[cfg(test)]
pub struct InInventory;

#[cfg(test)]
#[async_trait]
impl Lineages for InInventory {
    async fn ids(&self, file: &Upload) -> Result<Bytes> {
        Ok(file.lineage.ids.clone())
    }
}

/// The data files in the bucket.
#[derive(Default)]
pub struct FileInventory {
    pub present: HashSet<ObjectName>,
    /// Those that were opened, and could describe themselves.
    pub uploads: Vec<Upload>,
    /// Those that were opened, and failed a checksum. Some could still describe themselves.
    pub damaged: HashSet<ObjectName>,
    /// Some that are known to have been committed.
    pub committed: HashSet<ObjectName>,
    /// Whether those are all that were live at the last commit, but for the checkpoint's.
    pub knows_all_commits: bool,
    /// Those of that commit.
    pub write_rules: crate::state::WriteRules,
    /// Whether the last leader has also left word that it acknowledged no later commit.
    pub knows_all_acks: bool,
    pub markers: Markers,
    /// The data files that were live when the markers were last written, if that is known.
    pub last_live: Option<LiveList>,
}

impl FileInventory {
    /// As far as is known.
    pub fn is_sound(&self, file: &ObjectName) -> bool {
        self.present.contains(file) && !self.damaged.contains(file)
    }

    pub(super) fn undescribed(&self) -> impl Iterator<Item = &ObjectName> {
        let described: HashSet<_> = self.uploads.iter().map(|it| &it.entry.object).collect();
        self.damaged
            .iter()
            .filter(move |it| !described.contains(it))
    }

    pub fn unopened(&self, is_wanted: impl Fn(&ObjectName) -> bool) -> Vec<ObjectName> {
        let described = self.uploads.iter().map(|it| &it.entry.object);
        let opened: HashSet<_> = described.chain(&self.damaged).collect();
        let files = self.present.iter();
        let files = files.filter(|file| !opened.contains(file) && is_wanted(file));
        let mut files: Vec<_> = files.cloned().collect();
        files.sort();
        files
    }
}

/// What a checkpoint says of a file.
pub(super) struct Standing<'a> {
    pub floor: Option<Version>,
    pub live: HashSet<&'a ObjectName>,
    /// See [`Checkpoint::recent`].
    pub recent: HashSet<&'a ObjectName>,
}

impl<'a> Standing<'a> {
    pub fn by(checkpoint: Option<&'a Checkpoint>) -> Self {
        let live = checkpoint.into_iter().flat_map(|it| &it.live);
        Self {
            floor: checkpoint.map(|it| it.commit_floor),
            live: live.map(|it| &it.object).collect(),
            recent: checkpoint.into_iter().flat_map(|it| &it.recent).collect(),
        }
    }

    /// Whether it may have been committed after the checkpoint.
    pub fn is_undecided(&self, file: &ObjectName) -> bool {
        Some(file.began) >= self.floor && !self.recent.contains(file) && !self.live.contains(file)
    }
}
