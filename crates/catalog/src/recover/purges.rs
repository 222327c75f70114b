//! Keeps purged rows out of a recovered catalog.
//!
//! A recovery prefers the inputs of a merge to its outputs, and may be given files from a backup. Either
//! would undo a purge. So the tombstones of every purge that may have been committed are applied to the
//! files that it keeps.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use futures::TryStreamExt;
use stratum_model::{Entry, Kind, ObjectName, PurgeState, Version};

use super::{
    DataFiles, Recovery,
    data_files::{LostTry, ReadOnly},
    keeping::new_name,
    surviving::SurvivingObjects,
};
use crate::{
    error::{CatalogError, Result},
    leader::{
        Context, Marks,
        rewrite::{self, Draft},
    },
    rebuild::{Upload, ids_of},
    state::{Level, Position, Record, Snapshot, State},
};

impl SurvivingObjects {
    /// The last commit names each purge until it is erased, and by then its checkpoint does. If both are there,
    /// any other tombstones are those of a purge that never began.
    pub(super) fn pass_over_uncommitted_purges(&mut self) {
        let (copies, checkpoint) = (&self.last_commit.copies, self.checkpoint_of_files());
        let is_known = self.last_commit.is_current
            && self.foreign.present.is_empty()
            && copies
                .iter()
                .all(|it| it.names_all_files && it.checkpoint <= checkpoint.map(|it| it.version));
        if !is_known {
            return;
        }
        let listed = checkpoint
            .iter()
            .flat_map(|it| &it.live)
            .map(|it| &it.object);
        let listed = listed.filter(|it| it.kind == Kind::Tombstones);
        let named: HashSet<_> = listed
            .chain(copies.iter().flat_map(|it| &it.purges))
            .cloned()
            .collect();
        self.tombstones.retain(|it| named.contains(it));
    }

    /// A flushed file that a purge took whole has left no output to show that it was committed. It must
    /// not give way to another try of its requests, whose rows may have other times.
    pub(super) async fn note_purged_flushes(&mut self, files: ReadOnly<'_>) -> Result<()> {
        let inventory = &mut self.inventory;
        for purge in &self.tombstones {
            let flushes = inventory.uploads.iter().filter(|it| it.is_flushed());
            let earlier = flushes.map(|it| &it.entry).filter(|it| {
                let file = &it.object;
                file.tenant == purge.tenant
                    && inventory.is_sound(file)
                    && !self.only_logged.contains_key(file)
                    && !inventory.committed.contains(file)
            });
            let taken = files.taken_whole(purge, earlier.collect()).await?;
            inventory.committed.extend(taken);
        }
        Ok(())
    }
}

impl Recovery {
    fn origin_of<'a>(&'a self, file: &'a Entry) -> &'a ObjectName {
        self.origins.get(&file.object).unwrap_or(&file.object)
    }

    /// Once it has all its files. The flushes `in_question` may never have been committed.
    pub(super) async fn apply_purges(
        &mut self,
        (in_question, level): (&[&Upload], Level),
        surviving: &SurvivingObjects,
        context: &Context,
        files: &dyn DataFiles,
    ) -> Result<()> {
        self.live.retain(|it| it.object.kind != Kind::Tombstones);
        let saved = surviving
            .checkpoint_of_files()
            .map_or(&[][..], |it| &it.live);
        let saved_purges =
            Vec::from_iter(saved.iter().filter(|it| it.object.kind == Kind::Tombstones));
        if surviving.tombstones.is_empty() {
            return Ok(());
        }
        let saved: HashSet<_> = saved.iter().map(|it| &it.object).collect();
        let flushes = surviving
            .inventory
            .uploads
            .iter()
            .filter(|it| it.is_flushed());
        let flushes: HashSet<_> = flushes.map(|it| &it.entry.object).collect();
        let lost_tries = ids_of(files, in_question).map_ok(|it| LostTry {
            keyed_requests: it.deliveries_of_keyed_requests(),
        });
        let lost_tries: Vec<_> = lost_tries.try_collect().await?;
        let lost_tries: HashMap<_, _> = in_question
            .iter()
            .map(|it| &it.entry.object)
            .zip(lost_tries)
            .collect();

        let mut draft = Entries::default();
        draft.add(std::mem::take(&mut self.live));
        for object in &surviving.tombstones {
            if self.lost_purges.contains(object) {
                continue;
            }
            let tombstones = files.tombstones(object).await?;
            let tombstones = tombstones.ok_or_else(|| {
                CatalogError::unavailable(format!("{object} has just been damaged"))
            })?;
            let (purge, known) = (
                tombstones.entry(),
                saved_purges.iter().find(|it| it.object == *object),
            );
            let known = known
                .and_then(|it| it.purge_state())
                .unwrap_or(PurgeState::Running);
            // A purge is listed some time after it is named, and nothing says when. From level 3 on that does not
            // matter, since an upload that knew of it has no log that equals a purged one. A foreign file may.
            let lost_try = |origin: &ObjectName| {
                let is_own = level >= Level::PURGES_STOP_EQUAL_LOGS
                    && !surviving.foreign.present.contains(origin);
                (lost_tries.get(origin)).filter(|_| is_own || origin.began <= object.began)
            };
            // A record that equals a purged one may have been sent since, and is not to be lost.
            let is_clean = |file: &Entry| {
                let origin = self.origin_of(file);
                known != PurgeState::Running && saved.contains(origin)
                    || flushes.contains(origin)
                        && origin.began >= tombstones.as_of()
                        && lost_try(origin).is_none()
            };
            let mut state = match known {
                PurgeState::Erased(_) => known,
                _ => PurgeState::Removed,
            };
            let snapshot = draft.snapshot();
            let inputs =
                snapshot.entries(&object.tenant, purge.signal, Kind::Data, purge.times.hull());
            for input in Vec::from_iter(inputs.filter(|it| !is_clean(it))) {
                let output = new_name(&object.tenant, surviving, context);
                let origin = self.origin_of(&input).clone();
                if let Some(rewrite) = tombstones.apply(&input, lost_try(&origin), output).await? {
                    rewrite::apply(&mut draft, &rewrite);
                    self.origins.extend(
                        rewrite
                            .output
                            .as_ref()
                            .map(|it| (it.object.clone(), origin)),
                    );
                    self.replaced_by_purges.push(input.object.clone());
                    self.purged += input.rows - rewrite.output.map_or(0, |it| it.rows);
                    state = PurgeState::Removed;
                }
            }
            if known == PurgeState::Running {
                rewrite::derive_expired_again(&mut draft, purge, surviving.dropped_before());
            }
            draft.add(vec![purge.with_purge_state(state).into()]);
        }
        let records = draft.state.records_from(Position::FIRST);
        (self.live).extend(
            records
                .filter(|it| it.removed.is_none())
                .map(|it| it.entry.clone()),
        );
        Ok(())
    }
}

/// A state of only one version.
#[derive(Default)]
struct Entries {
    state: State,
    next_id: u64,
}

impl Entries {
    fn add(&mut self, entries: Vec<Arc<Entry>>) {
        for entry in entries {
            self.write(self.next_id, entry, None);
            self.next_id += 1;
        }
    }

    fn write(&mut self, id: u64, entry: Arc<Entry>, removed: Option<Version>) {
        self.state.apply(Record {
            id,
            added: Version(0),
            removed,
            entry,
        });
    }
}

impl Draft for Entries {
    fn snapshot(&self) -> Snapshot {
        self.state.snapshot()
    }

    fn apply(&mut self, Marks { remove, add }: Marks) {
        for entry in remove {
            let added = self.state.file_index().find(&entry);
            self.write(
                added.expect("it was taken from this state").id,
                entry,
                Some(Version(0)),
            );
        }
        self.add(add);
    }
}
