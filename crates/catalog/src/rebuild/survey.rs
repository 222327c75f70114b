//! What a rebuild knows of each data file: from the bucket, and from the checkpoint.

use std::{collections::HashSet, sync::Arc};

use stratum_dedup::FileIds;
use stratum_model::{Entry, Lineage, ObjectName, Version};

use super::Checkpoint;
use crate::error::{CatalogError, Result};

/// A data file in the bucket, as it describes itself.
#[derive(Clone, Debug)]
pub struct Upload {
    pub entry: Arc<Entry>,
    pub lineage: Lineage,
}

impl Upload {
    pub(super) fn is_flushed(&self) -> bool {
        self.lineage.inputs.is_empty()
    }

    pub(super) fn ids(&self) -> Result<FileIds> {
        let what = || format!("the lineage of {}", self.entry.object);
        let ids: FileIds = stratum_wire::decode(&self.lineage.ids)
            .map_err(|error| CatalogError::undecodable(&what(), error))?;
        let fitting = Some(ids).filter(|ids| ids.fits(self.entry.rows));
        fitting.ok_or_else(|| CatalogError::damaged(&what(), "it has other rows than the file"))
    }
}

/// The data files in the bucket.
#[derive(Default)]
pub struct Survey {
    pub present: HashSet<ObjectName>,
    /// Those that were opened, and could describe themselves.
    pub uploads: Vec<Upload>,
    /// Those that were opened, and failed a checksum. Some could still describe themselves.
    pub damaged: HashSet<ObjectName>,
}

impl Survey {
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

    pub(super) fn unopened(&self, is_wanted: impl Fn(&ObjectName) -> bool) -> Vec<ObjectName> {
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
