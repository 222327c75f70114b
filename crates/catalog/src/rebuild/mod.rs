//! Works out which files are live, and which ids are stored, without `catalog/`: from a checkpoint
//! and the files' lineage.
//!
//! Files are uploaded before their commit, so the bucket also holds flushes that were refused, and
//! merges that were cut short or overtaken. No file can say which it is. But none need:
//!
//! 1. Take the files of a [`Checkpoint`]. Having none is like having one of the empty store.
//! 2. Pass over every other object that began below its commit floor. It was replaced long ago, or
//!    never committed.
//! 3. Pass over every other merged file, provided that its inputs are there and sound. They will be
//!    merged again.
//! 4. That leaves flushed files that may have been committed. Drop those that a later file of their
//!    batch names as refused. Keep the others, one by one, less the rows that a file kept before
//!    holds too.
//!
//! So every acknowledged record is kept once. A record that was uploaded and never acknowledged may
//! be kept too, as its sender was told that it might.
//!
//! That rests on one premise: all that the checkpoint lists, and all that was committed after it,
//! can still be read. The collector sees to that for the newest checkpoint. But this one may be
//! older, and files get lost. So the premise is checked, and each breach of it is a [`Doubt`]. The
//! plan then still holds every record that any sound file has, but may hold some twice (`merges`).
//!
//! The ids are those of the segments under `ids/`, of the checkpoint, and of the flushed files that
//! were not refused. A commit that added no row left no file, so its ids may be forgotten. Its
//! records are still known by the ids under which they were stored.

mod checkpoint;
mod doubt;
mod merges;
mod survey;
#[cfg(test)]
mod tests;

use std::{cmp::Reverse, collections::HashSet, sync::Arc};

use stratum_dedup::{HeldRows, Ids};
use stratum_model::{Entry, Kind, Nanos, ObjectName};

#[cfg(test)]
pub(crate) use self::checkpoint::FOLDERS;
use self::survey::Standing;
pub use self::{
    checkpoint::Checkpoint,
    doubt::Doubt,
    survey::{Survey, Upload},
};
use crate::error::Result;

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

/// What a new catalog is to hold.
#[derive(Default)]
pub struct Plan<'a> {
    pub files: Vec<Recovered>,
    /// If there are none, `files` hold every acknowledged record once.
    pub doubts: Vec<Doubt>,
    /// Rows of flushed files that are left out, because other files have them.
    pub repeats: u64,
    /// Whether the checkpoint's list of files was of no use.
    pub ignores_checkpoint: bool,
    /// The files whose ids count as stored.
    flushed: Vec<&'a Upload>,
    /// The files of the checkpoint that cannot be read, and that no merged file replaces.
    lost: Vec<Arc<Entry>>,
}

impl Plan<'_> {
    /// The rows of its data files, before any repeat is left out.
    pub fn rows_found(&self) -> u64 {
        let data = self.files.iter();
        let data = data.filter(|it| it.entry.object.kind == Kind::Data);
        let cut = |it: &Recovered| it.repeats.iter().filter(|it| **it).count() as u64;
        self.repeats + data.map(|it| it.entry.rows - cut(it)).sum::<u64>()
    }

    /// The stored ids that may be in no segment. Some come twice.
    pub fn ids(&self, checkpoint: Option<&Checkpoint>) -> Result<Vec<Ids>> {
        let mut ids = checkpoint.map(|it| it.ids.clone()).unwrap_or_default();
        for upload in &self.flushed {
            ids.extend(Some(upload.ids()?.to_ids()).filter(|ids| !ids.is_empty()));
        }
        Ok(ids)
    }
}

/// The data files that must be opened before [`rebuild`] can tell whether there is a doubt: the
/// last quarter of an hour's, by default, and the inputs of its merges. Ask until there are none.
pub fn files_to_open(checkpoint: Option<&Checkpoint>, survey: &Survey) -> Vec<ObjectName> {
    let standing = Standing::by(checkpoint);
    let merged = survey.uploads.iter();
    let merged = merged.filter(|it| standing.is_undecided(&it.entry.object));
    let inputs: HashSet<_> = merged.flat_map(|it| &it.lineage.inputs).collect();
    survey.unopened(|file| {
        standing.is_undecided(file)
            || standing.recent.contains(file)
            || standing.live.contains(file) && inputs.contains(file)
    })
}

/// The further files that must be opened for a plan that has doubts. Ask until there are none.
pub fn files_to_search(
    checkpoint: Option<&Checkpoint>,
    survey: &Survey,
    dropped_before: Nanos,
) -> Result<Vec<ObjectName>> {
    let standing = Standing::by(checkpoint);
    let lost = plan(checkpoint, survey, dropped_before)?.lost;
    let wants_all = may_be_elsewhere(&lost, &standing, survey);
    Ok(survey.unopened(|file| wants_all || !lost.is_empty() && !standing.live.contains(file)))
}

/// A store has no `checkpoint` until it first deletes something. A request whose rows are all before
/// `dropped_before` counts as not stored.
pub fn rebuild<'a>(
    checkpoint: Option<&Checkpoint>,
    survey: &'a Survey,
    dropped_before: Nanos,
) -> Result<Plan<'a>> {
    let first = plan(checkpoint, survey, dropped_before)?;
    if first.lost.is_empty() || !may_be_elsewhere(&first.lost, &Standing::by(checkpoint), survey) {
        return Ok(first);
    }
    Ok(Plan {
        doubts: first.doubts,
        ignores_checkpoint: true,
        ..plan(None, survey, dropped_before)?
    })
}

/// Whether a file that the checkpoint does not list may have rows of one that it lists and that is
/// `lost`: as an input of the merge that made that file, or an output of one that consumed it.
fn may_be_elsewhere(lost: &[Arc<Entry>], standing: &Standing, survey: &Survey) -> bool {
    let others = survey.uploads.iter().map(|it| &it.entry);
    let mut others = others.filter(|it| !standing.live.contains(&it.object));
    others.any(|other| {
        lost.iter().any(|lost| {
            let shared = lost.times.hull().intersection(other.times.hull());
            (&lost.object.tenant, lost.signal) == (&other.object.tenant, other.signal)
                && !shared.is_empty()
        })
    })
}

fn plan<'a>(
    checkpoint: Option<&Checkpoint>,
    survey: &'a Survey,
    dropped_before: Nanos,
) -> Result<Plan<'a>> {
    let (standing, mut plan) = (Standing::by(checkpoint), Plan::default());
    let listed = checkpoint.into_iter().flat_map(|it| &it.live);
    let is_unreadable = |it: &Entry| it.object.kind == Kind::Data && !survey.is_sound(&it.object);
    let listed = listed.filter(|it| !is_unreadable(it) || it.times.hull().max >= dropped_before);
    plan.files = listed.map(|it| Recovered::whole(it, false)).collect();
    add_flushes(&mut plan, &standing, survey, dropped_before)?;

    // Whatever one of these was, its rows may be nowhere else.
    let unread = survey.undescribed().filter(|it| standing.is_undecided(it));
    let kept = plan.files.iter().filter(|it| is_unreadable(&it.entry));
    for file in unread.chain(kept.map(|it| &it.entry.object)) {
        plan.doubts.push(match survey.damaged.contains(file) {
            true => Doubt::Damaged(file.clone()),
            false => Doubt::Missing(file.clone()),
        });
    }
    merges::replace_lost_inputs(&mut plan, &standing, survey);
    let kept = plan.files.iter().map(|it| &it.entry);
    let lost = kept.filter(|it| is_unreadable(it) && standing.live.contains(&it.object));
    plan.lost = lost.cloned().collect();
    plan.doubts.sort();
    Ok(plan)
}

/// Step 4.
fn add_flushes<'a>(
    plan: &mut Plan<'a>,
    standing: &Standing,
    survey: &'a Survey,
    dropped_before: Nanos,
) -> Result<()> {
    let inputs = survey.uploads.iter().flat_map(|it| &it.lineage.inputs);
    let merged: HashSet<_> = inputs.collect();
    // No sound file gives way to one whose rows can be read nowhere.
    let is_readable = |file| survey.is_sound(file) || merged.contains(file);
    let readable = survey
        .uploads
        .iter()
        .filter(|it| is_readable(&it.entry.object));
    let refused: HashSet<_> = readable.flat_map(|it| &it.lineage.replaces).collect();
    let (mut held, mut undecided) = (HeldRows::new(dropped_before), Vec::new());
    for upload in survey.uploads.iter().filter(|it| it.is_flushed()) {
        let file = &upload.entry.object;
        if standing.recent.contains(file) {
            if is_readable(file) {
                held.add(&upload.ids()?);
            }
            plan.flushed.push(upload);
        } else if standing.is_undecided(file) && !refused.contains(file) {
            undecided.push(upload);
        }
    }

    // Only what was committed is ever merged. Any other file may be a second try of one that the
    // checkpoint knows, and cannot be compared with one that is gone.
    let tenants = undecided.iter().map(|it| &it.entry.object);
    let tenants = tenants.filter(|it| !merged.contains(it));
    let tenants: HashSet<_> = tenants.map(|it| &it.tenant).collect();
    let described: HashSet<_> = survey.uploads.iter().map(|it| &it.entry.object).collect();
    let gone = standing.recent.iter().filter(|it| !described.contains(*it));
    let gone = gone.filter(|it| tenants.contains(&it.tenant) && !standing.live.contains(*it));
    plan.doubts
        .extend(gone.map(|it| Doubt::Incomparable((*it).clone())));

    // The first to have a row keeps it: a readable file, one that is known to have been committed,
    // or else the newer. A second try is uploaded only if the first had not been committed, and a log
    // without a time must not expire by the earlier of its two stamps.
    undecided.sort_by_key(|it| {
        let (file, newest_row) = (&it.entry.object, it.entry.times.hull().max);
        let age = Reverse((file.began, newest_row, file.unique));
        (!is_readable(file), !merged.contains(file), age)
    });
    for upload in undecided {
        let (file, ids) = (&upload.entry.object, upload.ids()?);
        plan.flushed.push(upload);
        let mut repeats = held.add(&ids);
        if !repeats.is_empty() && !repeats.contains(&false) {
            plan.repeats += upload.entry.rows;
            continue;
        }
        if !repeats.contains(&true) || !survey.is_sound(file) {
            repeats = Vec::new();
        }
        plan.repeats += repeats.iter().filter(|it| **it).count() as u64;
        let may_repeat_old = standing.floor.is_some_and(|it| ids.asked_after < Some(it));
        let is_doubtful = may_repeat_old && !ids.is_empty();
        plan.doubts
            .extend(is_doubtful.then(|| Doubt::Unasked(file.clone())));
        plan.files.push(Recovered {
            repeats,
            ..Recovered::whole(&upload.entry, is_doubtful)
        });
    }
    Ok(())
}
