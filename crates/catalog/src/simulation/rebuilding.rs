//! Loses the catalog at every step: whenever a file or a checkpoint is written or deleted, and
//! whenever a commit becomes durable, the files and the ids are rebuilt from the bucket and
//! checked. So they are as if the checkpoints were lost too, and every few steps as if the checkpoint
//! were an old one, or a file that has been merged were lost or damaged.

use std::collections::{BTreeMap, HashMap, HashSet};

use bytes::Bytes;
use futures::TryStreamExt;
use stratum_dedup::{FileIds, Ids, NextPack, Pack};
use stratum_model::{Nanos, ObjectName, Version};

use super::{
    rebuilding_ids::{IdEvidence, at_once},
    row::Row,
    universe::Universe,
};
use crate::rebuild::{
    Checkpoint, FOLDERS, FileInventory, InInventory, Plan, Recovered, RecoveryWarning, Upload,
    files_to_open, files_to_search, ids_of, rebuild,
};
use crate::registrar::LogEntry;

/// One step in so many is also checked with more lost than the catalog.
const HARM_PERIOD: usize = 5;

/// What a rebuild can read, beside the rows.
#[derive(Default)]
pub struct Evidence {
    pub uploads: HashMap<ObjectName, Upload>,
    /// By path.
    checkpoints: BTreeMap<String, Checkpoint>,
    /// Every one that was ever saved.
    history: Vec<Checkpoint>,
    pub ids: IdEvidence,
}

/// What it must arrive at.
pub struct Expected<'a> {
    pub objects: &'a BTreeMap<ObjectName, Vec<Row>>,
    /// The time of each event's row, and the version that stored it.
    pub stored: &'a HashMap<u64, (Nanos, Version)>,
    pub dropped_before: Nanos,
}

/// It was written, or with `None` removed.
pub fn saw_control_object(universe: &Universe, path: &str, bytes: Option<&Bytes>) {
    if FOLDERS.iter().any(|it| path.starts_with(it)) && universe.checks_rebuilds() {
        let mut oracle = universe.oracle.lock();
        let evidence = &mut oracle.evidence;
        match bytes.map(|it| Checkpoint::decode(it).unwrap()) {
            Some(checkpoint) => {
                evidence.history.push(checkpoint.clone());
                evidence.checkpoints.insert(path.into(), checkpoint)
            }
            None => evidence.checkpoints.remove(path),
        };
        drop(oracle);
        universe.check_rebuild();
    }
}

impl Evidence {
    /// As a registrar would read them from its lineage.
    pub fn ids_in(&self, file: &ObjectName) -> Ids {
        let ids = stratum_wire::decode::<FileIds>(&self.uploads[file].lineage.ids);
        ids.unwrap().into_added()
    }

    /// All the ids that a `row` of the id log stands for.
    pub fn pack_of(&self, row: &[u8]) -> Pack {
        let LogEntry {
            version,
            ids,
            files,
            ..
        } = stratum_wire::decode(row).unwrap();
        let mut pack = NextPack::default();
        pack.add(&ids);
        (files.iter()).for_each(|it| pack.add(&self.ids_in(&it.entry.object)));
        let ids = pack.into_ids();
        Pack { version, ids }
    }

    pub fn newest_version(&self) -> Option<Version> {
        self.newest().map(|it| it.version)
    }

    fn newest(&self) -> Option<&Checkpoint> {
        self.checkpoints.values().max_by_key(|it| it.version)
    }

    /// Returns the hard cases that it met.
    pub fn check(&self, expected: &Expected) -> Vec<&'static str> {
        let checkpoint = self.newest();
        let inventory = self.inventory(checkpoint, expected, Harm::None);
        let plan = expected.plan(checkpoint, &inventory);
        let is_excused = |it: &RecoveryWarning| matches!(it, RecoveryWarning::Unasked(_));
        assert!(plan.warnings.iter().all(is_excused), "{:?}", plan.warnings);
        let (files, mut ids) = (&plan.files, checkpoint.map_or(vec![], |it| it.ids.clone()));
        let flushed = [&plan.flushed.committed[..], &plan.flushed.in_question].concat();
        let flushed: Vec<_> = at_once(ids_of(&InInventory, &flushed).try_collect()).unwrap();
        ids.extend(flushed.iter().map(FileIds::to_ids));
        let copies = expected.copies(files);
        // A retry is stamped anew, though the row that it repeats may have expired.
        let has_expired = |event| {
            let stored = expected.stored.get(&event);
            stored.is_some_and(|(time, _)| *time < expected.dropped_before)
        };
        let is_accounted_for = |event| copies.contains_key(&event) || has_expired(event);
        self.ids
            .check(&ids, expected.dropped_before, is_accounted_for);
        let floor = checkpoint.map_or(Version(0), |it| it.commit_floor);
        for (event, warnings) in copies {
            // A doubt excuses only a retry of what was stored before the floor.
            let is_old = expected.stored.get(&event).is_some_and(|it| it.1 <= floor);
            let unexcused = warnings
                .iter()
                .filter(|&&is_doubtful| !(is_doubtful && is_old))
                .count();
            assert!(unexcused <= 1, "a rebuild would hold event {event} twice");
        }
        if checkpoint.is_some() {
            self.check_without_checkpoints(expected);
        }
        self.check_with_more_lost(expected);
        let is_cut = files.iter().any(|file| !file.repeats.is_empty());
        let seen = [
            (is_cut, "rebuild that cuts a file"),
            (checkpoint.is_some(), "rebuild from a checkpoint"),
            (
                checkpoint.is_some_and(|it| !it.ids.is_empty()),
                "rebuild with ids from a checkpoint",
            ),
        ];
        seen.into_iter()
            .filter_map(|(was_seen, case)| was_seen.then_some(case))
            .collect()
    }

    /// With the checkpoints gone too, nothing is lost, and nothing is doubled without a doubt.
    fn check_without_checkpoints(&self, expected: &Expected) {
        let inventory = self.inventory(None, expected, Harm::None);
        let plan = expected.plan(None, &inventory);
        for (event, warnings) in expected.copies(&plan.files) {
            let is_sound =
                warnings.len() == 1 || warnings.contains(&true) && !plan.warnings.is_empty();
            assert!(
                is_sound,
                "a rebuild with no checkpoint would hold event {event} twice"
            );
        }
    }

    /// With any checkpoint or none, and one file lost or damaged whose rows others have, nothing is
    /// lost, and nothing is doubled without a doubt.
    fn check_with_more_lost(&self, expected: &Expected) {
        // Not drawn from the seed, so that the run is the same with and without this check.
        let step = self.uploads.len() + expected.objects.len() + expected.stored.len();
        if !step.is_multiple_of(HARM_PERIOD) {
            return;
        }
        let pick = |salt: usize, count: usize| (step / HARM_PERIOD / salt) % count;
        let checkpoint = match pick(1, 3) {
            0 => self.newest(),
            _ => self.history.get(pick(3, self.history.len() + 1)),
        };
        let present = expected
            .objects
            .keys()
            .filter_map(|it| self.uploads.get(it));
        let inputs = present.flat_map(|it| &it.lineage.inputs);
        let inputs = Vec::from_iter(inputs.filter(|it| expected.objects.contains_key(it)));
        let harm = match inputs.get(pick(1, inputs.len() + 1)) {
            None => Harm::None,
            Some(file) if pick(2, 2) == 0 => Harm::Lost(file),
            Some(file) => Harm::Damaged(file),
        };
        let inventory = self.inventory(checkpoint, expected, harm);
        let mut plan = expected.plan(checkpoint, &inventory);
        let listed = plan.files.len();
        plan.files.retain(|it| inventory.is_sound(&it.entry.object));
        assert!(
            plan.files.len() == listed || !plan.warnings.is_empty(),
            "a rebuild would list a lost file without a doubt"
        );
        for (event, copies) in expected.copies(&plan.files) {
            assert!(
                copies.len() == 1 || !plan.warnings.is_empty(),
                "a rebuild would hold event {event} twice without a doubt"
            );
        }
    }

    /// Opens the files that a recovery would.
    fn inventory(
        &self,
        checkpoint: Option<&Checkpoint>,
        expected: &Expected,
        harm: Harm,
    ) -> FileInventory {
        let is_there = |it: &&ObjectName| self.uploads.contains_key(it) && harm != Harm::Lost(it);
        let mut inventory = FileInventory {
            present: expected.objects.keys().filter(is_there).cloned().collect(),
            ..FileInventory::default()
        };
        let is_intact = harm == Harm::None
            && checkpoint.is_none_or(|it| Some(it.version) == self.newest_version());
        loop {
            let mut files = files_to_open(checkpoint, &inventory);
            if files.is_empty() && !is_intact {
                files = files_to_search(checkpoint, &inventory, expected.dropped_before);
            }
            if files.is_empty() {
                return inventory;
            }
            for file in files {
                inventory.uploads.push(self.uploads[&file].clone());
                inventory
                    .damaged
                    .extend((harm == Harm::Damaged(&file)).then_some(file));
            }
        }
    }
}

/// What has befallen a data file, beside the catalog.
#[derive(Clone, Copy, PartialEq)]
enum Harm<'a> {
    None,
    Lost(&'a ObjectName),
    Damaged(&'a ObjectName),
}

impl Expected<'_> {
    fn plan<'a>(&self, checkpoint: Option<&Checkpoint>, inventory: &'a FileInventory) -> Plan<'a> {
        at_once(rebuild(
            checkpoint,
            inventory,
            &InInventory,
            self.dropped_before,
        ))
        .unwrap()
    }

    /// For each event, whether each copy of it is doubtful. Panics if one that is stored has
    /// none.
    fn copies(&self, files: &[Recovered]) -> BTreeMap<u64, Vec<bool>> {
        let mut copies = BTreeMap::<_, Vec<_>>::new();
        for Recovered {
            entry,
            repeats,
            overlaps,
            is_doubtful,
        } in files
        {
            let rows = self.objects.get(&entry.object);
            let rows =
                rows.unwrap_or_else(|| panic!("a rebuild would list the deleted {}", entry.object));
            let elsewhere = overlaps.iter().flat_map(|it| &self.objects[&it.object]);
            let elsewhere: HashSet<_> = elsewhere.collect();
            for (position, row) in rows.iter().enumerate() {
                let is_repeat = repeats.get(position) == Some(&true) || elsewhere.contains(row);
                if row.time >= self.dropped_before && !is_repeat {
                    copies.entry(row.event).or_default().push(*is_doubtful);
                }
            }
        }
        let unexpired = self
            .stored
            .iter()
            .filter(|(_, (time, _))| *time >= self.dropped_before);
        let lost = unexpired
            .map(|(event, _)| event)
            .filter(|it| !copies.contains_key(it))
            .min();
        assert_eq!(lost, None, "a rebuild would lose an event");
        copies
    }
}
