//! Data files that a checkpoint neither lists nor accounts for (`provenance`).
//!
//! They are of a copy that went on by itself, or were lost and have been put back. A rebuild plans for
//! them apart, as if they were all that is left of a store, and then keeps the rows that the other files
//! lack. Equal rows are all that can tell, so each is a doubt, and none is deleted before it expires.

use std::collections::HashSet;

use itertools::Itertools;
use stratum_model::{Kind, Nanos, ObjectName};

use super::{Checkpoint, FileInventory, inventory::Standing, may_share_rows};

type Test<'a> = Box<dyn Fn(&ObjectName) -> bool + Send + Sync + 'a>;

/// What one checkpoint can say of the files that it does not list.
pub struct Accounts<'a> {
    standing: Standing<'a>,
    is_own: Test<'a>,
}

impl<'a> Accounts<'a> {
    /// `all` are the checkpoints in the bucket, and `claimed` are files that another history has
    /// committed. A file that was in flight when a copy was made has the name of an upload that this
    /// history never committed, so only such a claim tells it from one.
    pub fn of(
        checkpoint: &'a Checkpoint,
        all: &'a [Checkpoint],
        claimed: &'a HashSet<ObjectName>,
    ) -> Self {
        let standing = Standing::by(Some(checkpoint));
        let Some(history) = &checkpoint.history else {
            let is_own = Box::new(|_: &ObjectName| true);
            return Self { standing, is_own };
        };
        let is_rival = |it: &&Checkpoint| it.revision().is_some_and(|it| history.excludes(it));
        let rivals = all.iter().filter(is_rival).flat_map(|it| &it.live);
        let claimed: HashSet<_> = rivals.map(|it| &it.object).chain(claimed).collect();
        let baseline = &history.baseline;
        let seen = [&checkpoint.replaced, &baseline.files, &baseline.compared];
        let (seen, accounts) = (
            HashSet::<_>::from_iter(seen.into_iter().flatten()),
            history.accounts(),
        );
        let is_own = move |file: &ObjectName| {
            seen.contains(&file.unique) || accounts(file) && !claimed.contains(file)
        };
        let is_own = Box::new(is_own);
        Self { standing, is_own }
    }

    fn is_old(&self, file: &ObjectName) -> bool {
        let Standing { live, recent, .. } = &self.standing;
        !self.standing.is_undecided(file) && !live.contains(file) && !recent.contains(file)
    }

    pub fn is_foreign(&self, file: &ObjectName) -> bool {
        self.is_old(file) && !(self.is_own)(file)
    }

    /// Those of the `inventory` that have yet to be opened.
    pub fn foreign_files_to_open(&self, inventory: &FileInventory) -> Vec<ObjectName> {
        inventory.unopened(|file| self.is_foreign(file))
    }

    /// Moves the foreign files out of the uploads of an `inventory`, with what was merged from any. Returns
    /// those that are sound and have not expired.
    pub fn take_foreign_files(
        &self,
        inventory: &mut FileInventory,
        dropped_before: Nanos,
    ) -> FileInventory {
        let mut foreign = FileInventory::default();
        let by_age = inventory
            .uploads
            .iter()
            .sorted_by_key(|it| it.entry.object.began);
        // A file is named after its inputs were.
        for upload in by_age {
            let (file, mut inputs) = (&upload.entry.object, upload.lineage.inputs.iter());
            let is_foreign = |it| self.is_foreign(it) || foreign.present.contains(it);
            if self.is_foreign(file) || self.standing.is_undecided(file) && inputs.any(is_foreign) {
                foreign.present.insert(file.clone());
            }
        }
        let taken =
            (inventory.uploads).extract_if(.., |it| foreign.present.contains(&it.entry.object));
        foreign.uploads = taken.collect();
        foreign.uploads.retain(|it| {
            inventory.is_sound(&it.entry.object) && it.entry.times.hull().max >= dropped_before
        });
        self.drop_earlier_cuts(&mut foreign);
        foreign.present = (foreign.uploads.iter().map(|it| it.entry.object.clone())).collect();
        foreign
    }

    /// A recovery that was killed may have cut a `foreign` file. That cut has given up its rows to the live
    /// ones already, and would give up others that equal them. So the whole file is compared again instead.
    fn drop_earlier_cuts(&self, foreign: &mut FileInventory) {
        let uploads = foreign.uploads.iter();
        let sound: HashSet<_> = uploads.clone().map(|it| it.entry.object.clone()).collect();
        let merged: HashSet<_> = uploads.flat_map(|it| it.lineage.inputs.clone()).collect();
        foreign.uploads.retain(|it| {
            let file = &it.entry.object;
            let is_cut = matches!(&it.lineage.inputs[..], [input] if sound.contains(input));
            !is_cut || merged.contains(file) || !self.standing.is_undecided(file)
        });
    }
}

/// Takes out of an `inventory` the files that some checkpoint shows to be held by sound ones. A backup that
/// is synced again and again has each record in a file of every run, and no lineage ties those together.
///
/// `checkpoints` are newest first. The files that one of them relies on are spared by the rest, so no
/// two files give way to each other.
pub fn drop_older_generations(
    inventory: &mut FileInventory,
    checkpoints: &[Checkpoint],
    claimed: &HashSet<ObjectName>,
) {
    let Some(newest) = checkpoints.first() else {
        return;
    };
    let main = Accounts::of(newest, checkpoints, claimed);
    let opened: HashSet<_> = inventory
        .uploads
        .iter()
        .map(|it| &it.entry.object)
        .collect();
    let (mut dropped, mut relied_on) = (HashSet::new(), HashSet::new());
    for checkpoint in checkpoints {
        let accounts = Accounts::of(checkpoint, checkpoints, claimed);
        let live = checkpoint
            .live
            .iter()
            .filter(|it| it.object.kind == Kind::Data);
        let live = live.collect_vec();
        for upload in inventory
            .uploads
            .iter()
            .sorted_by_key(|it| it.entry.object.began)
        {
            let (file, mut inputs) = (&upload.entry.object, upload.lineage.inputs.iter());
            // Its lineage may be all that ties an input that stays to the files that hold its rows.
            let is_link = inputs.any(|it| opened.contains(it) && !dropped.contains(it));
            let is_replaced = main.is_old(file) && accounts.is_old(file) && (accounts.is_own)(file);
            if !is_replaced || is_link || relied_on.contains(file) || dropped.contains(file) {
                continue;
            }
            let holders = live.iter().filter(|it| may_share_rows(it, &upload.entry));
            let holders = holders.map(|it| &it.object).collect_vec();
            let is_held = |it: &&ObjectName| opened.contains(it) && inventory.is_sound(it);
            if !holders.is_empty() && holders.iter().all(is_held) {
                relied_on.extend(holders);
                dropped.insert(file.clone());
            }
        }
    }
    (inventory.uploads).retain(|it| !dropped.contains(&it.entry.object));
    inventory.present.retain(|it| !dropped.contains(it));
}
