//! Works out which files are live, and which ids are stored, without `catalog/`: from a checkpoint
//! and the files' lineage.
//!
//! Files are uploaded before their commit, so the bucket also holds flushes that were refused, and
//! merges that were cut short or overtaken. No file can say which it is. But none need:
//!
//! 1. Take the files of a [`Checkpoint`]. Having none is like having one of the empty store.
//! 2. Pass over every other object that began below its commit floor, if it is of the checkpoint's
//!    history. It was replaced long ago, or never committed. The rest are `foreign_files`.
//! 3. Pass over every other merged file, provided that its inputs are there and sound. They will be
//!    merged again.
//! 4. That leaves flushed files that may have been committed. Keep those that are known to have been.
//!    Drop those that a later file of their batch names as refused. Keep the others, one by one,
//!    less the rows that a file kept before holds too (`flushes`).
//!
//! So every acknowledged record is kept once. A record that was uploaded and never acknowledged may
//! be kept too, as its sender was told that it might, unless it has no id and its ingester has said that
//! it was refused (`unlisted`).
//!
//! That rests on one premise: all that the checkpoint lists, and all that was committed after it,
//! can still be read. The collector sees to that for the newest checkpoint. But this one may be
//! older, and files get lost. So the premise is checked, and each breach of it is a [`RecoveryWarning`]. The
//! plan then still holds every record that any sound file has, but may hold some twice (`merges`,
//! `unlisted`).
//!
//! The ids are those of the segments under `ids/` that are known to be valid, of the checkpoint, and of the flushed files that
//! were not refused. A commit that added no row left no file, so its ids may be forgotten. Its
//! records are still known by the ids under which they were stored.

mod ancestors;
#[cfg(test)]
mod chain_tests;
mod checkpoint;
mod flushes;
mod foreign_files;
mod inventory;
mod live_list;
mod merges;
#[cfg(test)]
mod random_tests;
#[cfg(test)]
pub(crate) mod tests;
mod unlisted;
mod warning;

use std::{collections::HashSet, sync::Arc};

use stratum_model::{Entry, Kind, Nanos, ObjectName};

use self::inventory::Standing;
#[cfg(test)]
pub(crate) use self::{checkpoint::FOLDERS, inventory::InInventory};
pub use self::{
    checkpoint::{Checkpoint, Saved},
    flushes::{Flushed, ids_of},
    foreign_files::{Accounts, drop_older_generations},
    inventory::{FileInventory, Lineages, Upload},
    live_list::{LIVE_PATH, LiveList},
    unlisted::{Markers, drop_replaced_inputs},
    warning::RecoveryWarning,
};
use crate::error::Result;

/// An object for the new catalog to list.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Recovered {
    pub entry: Arc<Entry>,
    /// Whether another file has each of its rows too, in the order in which they were sent. Empty
    /// if none has any. Otherwise it must be written again without them.
    pub repeats: Vec<bool>,
    /// Sound files whose rows are kept. Each of those makes a repeat of one equal row of this file
    /// too, if it lies within the `times` of that entry, which may have been narrowed.
    pub overlaps: Vec<Arc<Entry>>,
    /// Whether other rows of it may also be in another file.
    pub is_doubtful: bool,
}

impl Recovered {
    fn whole(entry: &Arc<Entry>, is_doubtful: bool) -> Self {
        Self {
            entry: entry.clone(),
            repeats: Vec::new(),
            overlaps: Vec::new(),
            is_doubtful,
        }
    }
}

/// What a new catalog is to hold.
#[derive(Default)]
pub struct Plan<'a> {
    pub files: Vec<Recovered>,
    /// If there are none, `files` hold every acknowledged record once.
    pub warnings: Vec<RecoveryWarning>,
    /// Rows of flushed files that are left out, because other files have them.
    pub repeats: u64,
    /// How many of those are left out because their ingester refused them, whether or not others have them.
    pub refused: u64,
    /// The flushes in question that are kept with rows that have no id.
    pub unconfirmed: Vec<ObjectName>,
    /// Whether the checkpoint's list of files was of no use.
    pub ignores_checkpoint: bool,
    pub flushed: Flushed<'a>,
    /// The flushed files with which any further one is compared.
    ranked: Vec<&'a Upload>,
    /// Sound legacy files that are left out, because the last commit does not know them.
    uncommitted: Vec<&'a Upload>,
    /// The files of the checkpoint that cannot be read, and that no merged file replaces.
    pub lost: Vec<Arc<Entry>>,
}

impl Plan<'_> {
    fn starting_from(
        checkpoint: Option<&Checkpoint>,
        inventory: &FileInventory,
        dropped_before: Nanos,
    ) -> Self {
        let listed = checkpoint.into_iter().flat_map(|it| &it.live);
        let listed = listed
            .filter(|it| !is_unreadable(it, inventory) || it.times.hull().max >= dropped_before);
        Self {
            files: listed.map(|it| Recovered::whole(it, false)).collect(),
            ..Self::default()
        }
    }

    /// Notes each file that cannot be read, and falls back on merged files where there are any.
    fn check_premise(&mut self, standing: &Standing, inventory: &FileInventory) {
        // Whatever one of these was, its rows may be nowhere else.
        let unread = inventory
            .undescribed()
            .filter(|it| standing.is_undecided(it));
        let kept = self
            .files
            .iter()
            .filter(|it| is_unreadable(&it.entry, inventory));
        for file in unread.chain(kept.map(|it| &it.entry.object)) {
            self.warnings.push(match inventory.damaged.contains(file) {
                true => RecoveryWarning::Damaged(file.clone()),
                false => RecoveryWarning::Missing(file.clone()),
            });
        }
        merges::replace_lost_inputs(self, standing, inventory);
        let kept = self.files.iter().map(|it| &it.entry);
        let lost =
            kept.filter(|it| is_unreadable(it, inventory) && standing.live.contains(&it.object));
        self.lost = lost.cloned().collect();
        self.warnings.sort();
    }

    /// Once all doubts are in. Such a file may after all be the input of a merge that is lost.
    pub async fn keep_uncommitted_if_in_doubt(
        &mut self,
        inventory: &FileInventory,
        lineages: &dyn Lineages,
        dropped_before: Nanos,
    ) -> Result<()> {
        if self.warnings.is_empty() {
            return Ok(());
        }
        let (files, kept) = (std::mem::take(&mut self.uncommitted), self.files.len());
        self.ranked
            .retain(|it| inventory.is_sound(&it.entry.object));
        flushes::compare(
            self,
            (&files, &[]),
            None,
            inventory,
            lineages,
            dropped_before,
        )
        .await?;
        for file in &mut self.files[kept..] {
            file.is_doubtful = true;
        }
        self.flushed.in_question.extend(files);
        Ok(())
    }

    /// Takes out the data files that cannot be read, and whatever counts their rows. Their ids are
    /// forgotten, so those records may be stored again.
    pub fn give_up_unreadable(&mut self, inventory: &FileInventory) -> Vec<ObjectName> {
        let given_up = (self.files).extract_if(.., |it| is_unreadable(&it.entry, inventory));
        let given_up = Vec::from_iter(given_up.map(|it| it.entry));
        for entry in given_up.iter().filter(|it| it.covered) {
            merges::uncover(&mut self.files, entry);
        }
        given_up.iter().map(|it| it.object.clone()).collect()
    }

    /// The rows of its data files, before any repeat is left out.
    pub fn rows_found(&self) -> u64 {
        let data = self.files.iter();
        let data = data.filter(|it| it.entry.object.kind == Kind::Data);
        let cut = |it: &Recovered| it.repeats.iter().filter(|it| **it).count() as u64;
        self.repeats + data.map(|it| it.entry.rows - cut(it)).sum::<u64>()
    }
}

/// The data files that must be opened before [`rebuild`] can tell whether there is a doubt: the
/// last quarter of an hour's, by default, and the inputs of its merges. Ask until there are none.
pub fn files_to_open(
    checkpoint: Option<&Checkpoint>,
    inventory: &FileInventory,
) -> Vec<ObjectName> {
    let standing = Standing::by(checkpoint);
    let merged = inventory.uploads.iter();
    let merged = merged.filter(|it| standing.is_undecided(&it.entry.object));
    let inputs: HashSet<_> = merged.flat_map(|it| &it.lineage.inputs).collect();
    inventory.unopened(|file| {
        standing.is_undecided(file)
            || standing.recent.contains(file)
            || standing.live.contains(file) && inputs.contains(file)
    })
}

/// The further files that must be opened for a plan that has doubts. Ask until there are none.
pub fn files_to_search(
    checkpoint: Option<&Checkpoint>,
    inventory: &FileInventory,
    dropped_before: Nanos,
) -> Vec<ObjectName> {
    let standing = Standing::by(checkpoint);
    let mut plan = Plan::starting_from(checkpoint, inventory, dropped_before);
    plan.check_premise(&standing, inventory);
    let wants_all = may_be_elsewhere(&plan.lost, &standing, inventory);
    inventory.unopened(|file| wants_all || !plan.lost.is_empty() && !standing.live.contains(file))
}

/// Those of the `committed` files that a rebuild needs and lacks, and of which the checkpoint does not
/// know.
pub fn missing_among<'a>(
    committed: impl Iterator<Item = &'a ObjectName>,
    checkpoint: Option<&Checkpoint>,
    inventory: &FileInventory,
) -> Vec<RecoveryWarning> {
    let standing = Standing::by(checkpoint);
    let missing =
        committed.filter(|it| standing.is_undecided(it) && !inventory.present.contains(it));
    missing.cloned().map(RecoveryWarning::Missing).collect()
}

/// A store has no `checkpoint` until it first deletes something. A request whose rows are all before
/// `dropped_before` counts as not stored.
pub async fn rebuild<'a>(
    checkpoint: Option<&Checkpoint>,
    inventory: &'a FileInventory,
    lineages: &dyn Lineages,
    dropped_before: Nanos,
) -> Result<Plan<'a>> {
    let first = plan(checkpoint, inventory, lineages, dropped_before).await?;
    if first.lost.is_empty() || !may_be_elsewhere(&first.lost, &Standing::by(checkpoint), inventory)
    {
        return Ok(first);
    }
    Ok(Plan {
        warnings: first.warnings,
        ignores_checkpoint: true,
        lost: first.lost,
        ..plan(None, inventory, lineages, dropped_before).await?
    })
}

/// Whether a file that the checkpoint does not list may have rows of one that it lists and that is
/// `lost`: as an input of the merge that made that file, or an output of one that consumed it.
fn may_be_elsewhere(lost: &[Arc<Entry>], standing: &Standing, inventory: &FileInventory) -> bool {
    let others = inventory.uploads.iter().map(|it| &it.entry);
    let mut others = others.filter(|it| !standing.live.contains(&it.object));
    others.any(|other| lost.iter().any(|lost| may_share_rows(lost, other)))
}

/// Whether one of two data files may have been made from the other, in any number of merges.
pub fn may_share_rows(this: &Entry, other: &Entry) -> bool {
    (&this.object.tenant, this.signal) == (&other.object.tenant, other.signal)
        && this.times.hull().overlaps(other.times.hull())
}

/// A plan for the `foreign` files alone. Their flushes give way to those of the `main` plan by their ids.
/// What they share with its merged files is left to the caller.
pub async fn rebuild_foreign_files<'a>(
    main: &Plan<'a>,
    (inventory, foreign): (&FileInventory, &'a FileInventory),
    lineages: &dyn Lineages,
    dropped_before: Nanos,
) -> Result<Plan<'a>> {
    let (standing, mut plan) = (Standing::by(None), Plan::default());
    let is_kept =
        |it: &&&Upload| inventory.is_sound(&it.entry.object) && !foreign.uploads.is_empty();
    plan.ranked.extend(main.ranked.iter().filter(is_kept));
    flushes::add(&mut plan, &standing, foreign, lineages, dropped_before).await?;
    plan.check_premise(&standing, foreign);
    Ok(plan)
}

async fn plan<'a>(
    checkpoint: Option<&Checkpoint>,
    inventory: &'a FileInventory,
    lineages: &dyn Lineages,
    dropped_before: Nanos,
) -> Result<Plan<'a>> {
    let standing = Standing::by(checkpoint);
    let mut plan = Plan::starting_from(checkpoint, inventory, dropped_before);
    flushes::add(&mut plan, &standing, inventory, lineages, dropped_before).await?;
    plan.check_premise(&standing, inventory);
    Ok(plan)
}

fn is_unreadable(entry: &Entry, inventory: &FileInventory) -> bool {
    entry.object.kind == Kind::Data && !inventory.is_sound(&entry.object)
}
