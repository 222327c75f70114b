//! Loses the catalog at every step: whenever a file or a checkpoint is written or deleted, and
//! whenever a commit becomes durable, the files and the ids are rebuilt from the bucket and
//! checked.

use std::collections::{BTreeMap, HashMap};

use bytes::Bytes;
use stratum_model::{Nanos, ObjectName, Version};

use super::{oracle::Row, rebuilding_ids::IdEvidence, universe::Universe};
use crate::rebuild::{
    Checkpoint, FOLDER, Recovered, Upload, rebuild, rebuild_ids, uploads_to_open,
};

/// What a rebuild can read, beside the rows.
#[derive(Default)]
pub struct Evidence {
    pub uploads: HashMap<ObjectName, Upload>,
    /// By path.
    checkpoints: BTreeMap<String, Checkpoint>,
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
    if path.starts_with(FOLDER) && universe.is_judged() {
        let mut oracle = universe.oracle.lock();
        let checkpoints = &mut oracle.evidence.checkpoints;
        match bytes {
            Some(bytes) => checkpoints.insert(path.into(), Checkpoint::decode(bytes).unwrap()),
            None => checkpoints.remove(path),
        };
        drop(oracle);
        universe.check_rebuild();
    }
}

impl Evidence {
    pub fn newest_version(&self) -> Option<Version> {
        self.checkpoints.values().next_back().map(|it| it.version)
    }

    /// Returns the hard cases that it met.
    pub fn check(&self, expected: &Expected) -> Vec<&'static str> {
        let checkpoint = self.checkpoints.values().next_back();
        let uploads = self.uploads_to_open(checkpoint, expected);
        let files = rebuild(checkpoint, &uploads, expected.dropped_before).unwrap();
        let copies = expected.copies(&files);
        let ids = rebuild_ids(checkpoint, &uploads).unwrap();
        // A retry is stamped anew, though the row that it repeats may have expired.
        let has_expired = |event| {
            let stored = expected.stored.get(&event);
            stored.is_some_and(|(time, _)| *time < expected.dropped_before)
        };
        let is_accounted_for = |event| copies.contains_key(&event) || has_expired(event);
        self.ids
            .check(&ids, expected.dropped_before, is_accounted_for);
        let floor = checkpoint.map_or(Version(0), |it| it.commit_floor);
        for (event, doubts) in copies {
            // A doubt excuses only a retry of what was stored before the floor.
            let is_old = expected.stored.get(&event).is_some_and(|it| it.1 <= floor);
            let unexcused = doubts
                .iter()
                .filter(|&&is_doubtful| !(is_doubtful && is_old))
                .count();
            assert!(unexcused <= 1, "a rebuild would hold event {event} twice");
        }
        if checkpoint.is_some() {
            self.check_without_checkpoints(expected);
        }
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
        let uploads = self.uploads_to_open(None, expected);
        let files = rebuild(None, &uploads, expected.dropped_before).unwrap();
        for (event, doubts) in expected.copies(&files) {
            let is_sound = doubts.len() == 1 || doubts.contains(&true);
            assert!(
                is_sound,
                "a rebuild with no checkpoint would hold event {event} twice"
            );
        }
    }

    fn uploads_to_open(&self, checkpoint: Option<&Checkpoint>, expected: &Expected) -> Vec<Upload> {
        uploads_to_open(checkpoint, expected.objects.keys().cloned())
            .filter_map(|object| self.uploads.get(&object).cloned())
            .collect()
    }
}

impl Expected<'_> {
    /// For each event, whether each copy of it is doubtful. Panics if one that is stored has
    /// none.
    fn copies(&self, files: &[Recovered]) -> BTreeMap<u64, Vec<bool>> {
        let mut copies = BTreeMap::<_, Vec<_>>::new();
        for Recovered {
            entry,
            repeats,
            is_doubtful,
        } in files
        {
            let rows = self.objects.get(&entry.object);
            let rows =
                rows.unwrap_or_else(|| panic!("a rebuild would list the deleted {}", entry.object));
            for (position, row) in rows.iter().enumerate() {
                if row.time >= self.dropped_before && repeats.get(position) != Some(&true) {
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
