//! Works out which files are live, and which ids are stored, without `catalog/`: from a checkpoint
//! and the files' lineage.
//!
//! Files are uploaded before their commit, so the bucket also holds flushes that were refused, and
//! merges that were cut short or overtaken. No file can say which it is. But none need:
//!
//! 1. Take the files of the newest [`Checkpoint`]. Nothing that it lists, or that was committed
//!    after it, has been deleted.
//! 2. Pass over every other object that began below its commit floor. It was replaced long ago, or
//!    never committed.
//! 3. Pass over every other merged file. If its merge was committed, its inputs are still there,
//!    and will be merged again.
//! 4. That leaves flushed files that may have been committed. Drop those that a later file of their
//!    batch names as refused. Keep the others, one by one, less the rows that a file kept before
//!    holds too.
//!
//! So every acknowledged record is kept once. A record that was uploaded and never acknowledged may
//! be kept too, as its sender was told that it might.
//!
//! Two cases leave a doubt, and then a file is kept and marked. A writer that did not ask the leader
//! first, as ingesters do, may have flushed a retry of something older than the floor. And if the
//! checkpoints are lost too, a merged file whose inputs are gone may have been overtaken.
//!
//! The ids are those of the segments under `ids/`, of the checkpoint, and of the flushed files that
//! were not refused. A commit that added no row left no file, so its ids may be forgotten. Its
//! records are still known by the ids under which they were stored.

mod checkpoint;

use std::{collections::HashSet, sync::Arc};

use stratum_dedup::{FileIds, HeldRows, Ids};
use stratum_model::{Entry, Lineage, Nanos, ObjectName};

pub use self::checkpoint::Checkpoint;
#[cfg(test)]
pub(crate) use self::checkpoint::FOLDER;
use crate::error::{CatalogError, Result};

/// A data file in the bucket, as it describes itself.
#[derive(Clone, Debug)]
pub struct Upload {
    pub entry: Arc<Entry>,
    pub lineage: Lineage,
}

impl Upload {
    fn ids(&self) -> Result<FileIds> {
        let what = || format!("the lineage of {}", self.entry.object);
        let ids: FileIds = stratum_wire::decode(&self.lineage.ids)
            .map_err(|error| CatalogError::undecodable(&what(), error))?;
        let fitting = Some(ids).filter(|ids| ids.fits(self.entry.rows));
        fitting.ok_or_else(|| CatalogError::damaged(&what(), "it has other rows than the file"))
    }
}

/// An object for the new catalog to list.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Recovered {
    pub entry: Arc<Entry>,
    /// Whether another file has each of its rows too, in the order in which they were sent. Empty
    /// if none has any. Otherwise it must be written again without them.
    pub repeats: Vec<bool>,
    /// Whether other rows of it may also be in another file.
    pub is_doubtful: bool,
}

impl Recovered {
    fn whole(entry: &Arc<Entry>, is_doubtful: bool) -> Self {
        Self {
            entry: entry.clone(),
            repeats: Vec::new(),
            is_doubtful,
        }
    }
}

/// The data files, of all those in the bucket, that must be opened for [`rebuild`]: the last
/// quarter of an hour's, by default.
pub fn uploads_to_open(
    checkpoint: Option<&Checkpoint>,
    files: impl Iterator<Item = ObjectName>,
) -> impl Iterator<Item = ObjectName> {
    let floor = checkpoint.map(|checkpoint| checkpoint.commit_floor);
    let recent: HashSet<_> = checkpoint.into_iter().flat_map(|it| &it.recent).collect();
    files.filter(move |file| Some(file.began) >= floor || recent.contains(file))
}

/// The objects that hold every acknowledged record once. A store has no `checkpoint` until it first
/// deletes something. A request whose rows are all before `dropped_before` counts as not stored.
pub fn rebuild(
    checkpoint: Option<&Checkpoint>,
    uploads: &[Upload],
    dropped_before: Nanos,
) -> Result<Vec<Recovered>> {
    let (flushed, merged): (Vec<_>, Vec<_>) =
        uploads.iter().partition(|it| it.lineage.inputs.is_empty());
    let mut recovered: Vec<_> = match checkpoint {
        Some(checkpoint) => checkpoint
            .live
            .iter()
            .map(|it| Recovered::whole(it, false))
            .collect(),
        None => {
            let present: HashSet<_> = uploads.iter().map(|it| &it.entry.object).collect();
            let lacks_input = |it: &&&Upload| {
                it.lineage
                    .inputs
                    .iter()
                    .any(|input| !present.contains(input))
            };
            merged
                .iter()
                .filter(lacks_input)
                .map(|it| Recovered::whole(&it.entry, true))
                .collect()
        }
    };

    let committed: HashSet<_> = checkpoint.into_iter().flat_map(|it| &it.recent).collect();
    let refused: HashSet<_> = flushed.iter().flat_map(|it| &it.lineage.replaces).collect();
    let (mut held, mut undecided) = (HeldRows::new(dropped_before), Vec::new());
    for upload in flushed {
        if committed.contains(&upload.entry.object) {
            held.add(&upload.ids()?);
        } else if !refused.contains(&upload.entry.object) {
            undecided.push(upload);
        }
    }

    // Older files first, so that retries are what is cut.
    undecided.sort_by_key(|it| (it.entry.object.began, it.entry.object.unique));
    for upload in undecided {
        let ids = upload.ids()?;
        let may_repeat_old = checkpoint.is_some_and(|it| ids.asked_after < Some(it.commit_floor));
        let repeats = Some(held.add(&ids)).filter(|repeats| repeats.contains(&true));
        if repeats
            .as_ref()
            .is_none_or(|repeats| repeats.contains(&false))
        {
            recovered.push(Recovered {
                repeats: repeats.unwrap_or_default(),
                ..Recovered::whole(&upload.entry, may_repeat_old && !ids.is_empty())
            });
        }
    }
    Ok(recovered)
}

/// The stored ids that may be in no segment, for the files that [`rebuild`] gives. Some come twice.
pub fn rebuild_ids(checkpoint: Option<&Checkpoint>, uploads: &[Upload]) -> Result<Vec<Ids>> {
    let refused: HashSet<_> = uploads.iter().flat_map(|it| &it.lineage.replaces).collect();
    let mut ids = checkpoint.map(|it| it.ids.clone()).unwrap_or_default();
    for upload in uploads {
        if upload.lineage.inputs.is_empty() && !refused.contains(&upload.entry.object) {
            ids.extend(Some(upload.ids()?.to_ids()).filter(|ids| !ids.is_empty()));
        }
    }
    Ok(ids)
}
