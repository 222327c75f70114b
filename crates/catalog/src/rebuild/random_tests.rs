//! Random merges of files whose different records have equal rows, of which any may be lost. The
//! simulation cannot show a row that gives way to another record's, since its rows name their events.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use itertools::Itertools;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use stratum_model::{Entry, Lineage, ObjectName, ServiceRange, TimeRange};

use super::{
    FileInventory, Upload,
    tests::{entry, plan_of},
};

/// Its row, and what tells it from others with that row.
pub(super) type Record = (u8, usize);

fn service_of(record: &Record) -> &'static str {
    ["even", "odd"][usize::from(record.0 % 2)]
}

#[derive(Default)]
pub(super) struct History {
    pub uploads: Vec<Upload>,
    pub records: HashMap<ObjectName, Vec<Record>>,
    /// Whether two merges in three give each service its own outputs.
    divides_services: bool,
}

impl History {
    pub fn upload(
        &mut self,
        mut records: Vec<Record>,
        inputs: &[Arc<Entry>],
        at: u64,
    ) -> Arc<Entry> {
        records.sort_unstable();
        let rows = String::from_iter(records.iter().map(|it| char::from(it.0)));
        let mut entry = entry(&format!("{at}:{rows}"));
        Arc::make_mut(&mut entry).object.unique = self.uploads.len() as u64;
        let services = records.iter().map(service_of).minmax().into_option();
        if let Some((min, max)) = services.filter(|_| self.divides_services) {
            Arc::make_mut(&mut entry).services = ServiceRange::new(min, max);
        }
        self.records.insert(entry.object.clone(), records);
        self.uploads.push(Upload {
            entry: entry.clone(),
            lineage: Lineage::of_merge(inputs),
        });
        entry
    }

    /// It has an output for the first two rows, and one for the others.
    pub fn merge(&mut self, inputs: &[Arc<Entry>], at: u64) -> Vec<Arc<Entry>> {
        let records = inputs.iter().flat_map(|it| &self.records[&it.object]);
        let (early, late): (Vec<Record>, _) = records.partition(|it| it.0 < b'c');
        let parent = |it: &Arc<Entry>| self.uploads[it.object.unique as usize].lineage.clone();
        let lineage =
            Lineage::of_merge(inputs).with_ancestors(&inputs.iter().map(parent).collect_vec());
        let windows = [TimeRange::until(b'b'.into()), TimeRange::since(b'c'.into())];
        let outputs = std::iter::zip([early, late], windows).filter(|it| !it.0.is_empty());
        let divides = self.divides_services && !at.is_multiple_of(3);
        let outputs = outputs.flat_map(|(records, window)| {
            let parts = records
                .into_iter()
                .into_group_map_by(|it| divides.then(|| service_of(it)));
            let parts = parts.into_iter().sorted();
            parts.map(move |(service, records)| (records, window, service))
        });
        let upload = |(records, window, service): (_, _, Option<&str>)| {
            let entry = self.upload(records, inputs, at);
            let services = service.map(|it| ServiceRange::new(it, it));
            let lineage = lineage.of_output(window, Some(window), services);
            self.uploads.last_mut().unwrap().lineage = lineage;
            entry
        };
        outputs.map(upload).collect()
    }

    /// Within the times and services of that entry.
    pub fn records_of(&self, file: &Entry) -> Vec<Record> {
        let mut records = self.records[&file.object].clone();
        records.retain(|it| file.times.hull().contains(it.0.into()));
        records.retain(|it| !self.divides_services || file.services.contains(service_of(it)));
        records
    }

    /// Every other merge is committed.
    fn random(random: &mut SmallRng, divides_services: bool) -> Self {
        let (mut history, mut live) = (Self::default(), Vec::new());
        history.divides_services = divides_services;
        for file in 0..random.random_range(2..6_usize) {
            let record = |at| (random.random_range(b'a'..=b'd'), 4 * file + at);
            let records = (0..file % 3 + 1).map(record).collect();
            live.push(history.upload(records, &[], 1));
        }
        for at in 2..random.random_range(3..8) {
            let mut inputs = live.clone();
            inputs.retain(|_| random.random_bool(0.5));
            let outputs = history.merge(&inputs, at);
            if random.random_bool(0.5) {
                live.retain(|it| !inputs.contains(it));
                live.extend(outputs);
            }
        }
        history
    }

    fn rows(&self, file: &Entry) -> impl Iterator<Item = u8> {
        self.records_of(file).into_iter().map(|it| it.0)
    }

    /// How often a recovery keeps each row.
    fn kept(&self, inventory: &FileInventory) -> HashMap<u8, usize> {
        let mut kept = Vec::new();
        for file in plan_of(None, inventory).files {
            if inventory.is_sound(&file.entry.object) {
                let mut others = file.overlaps.iter().flat_map(|it| self.rows(it)).counts();
                for row in self.rows(&file.entry) {
                    match others.get_mut(&row).filter(|left| **left > 0) {
                        Some(left) => *left -= 1,
                        None => kept.push(row),
                    }
                }
            }
        }
        kept.into_iter().counts()
    }
}

#[test]
fn each_row_is_kept_at_least_as_often_as_the_sound_files_have_records_with_it() {
    for (seed, divides) in (0..20_000).cartesian_product([false, true]) {
        let mut random = SmallRng::seed_from_u64(seed);
        let (history, mut inventory) = (
            History::random(&mut random, divides),
            FileInventory::default(),
        );
        for upload in &history.uploads {
            let file = &upload.entry.object;
            if random.random_bool(0.7) {
                inventory.present.insert(file.clone());
                inventory.uploads.push(upload.clone());
                (inventory.damaged).extend(random.random_bool(0.1).then(|| file.clone()));
            }
        }
        let sound = inventory.present.difference(&inventory.damaged);
        let records: HashSet<_> = sound.flat_map(|it| &history.records[it]).collect();
        let kept = history.kept(&inventory);
        for (row, count) in records.iter().counts_by(|it| it.0) {
            assert!(kept.get(&row) >= Some(&count), "seed {seed} loses a record");
        }
    }
}

/// Those may double some of its rows (`merges`).
fn has_merges_that_share_a_lost_input(inventory: &FileInventory) -> bool {
    let merges = inventory
        .uploads
        .iter()
        .map(|it| &it.lineage.inputs)
        .unique();
    !(merges
        .flatten()
        .filter(|it| !inventory.present.contains(it)))
    .all_unique()
}

/// A listing of a running store can miss any file that is written meanwhile.
#[test]
fn a_copy_that_has_every_flush_and_only_some_merges_has_each_record_once() {
    for (seed, divides) in (0..20_000).cartesian_product([false, true]) {
        let mut random = SmallRng::seed_from_u64(seed);
        let (history, mut inventory) = (
            History::random(&mut random, divides),
            FileInventory::default(),
        );
        for upload in &history.uploads {
            if upload.is_flushed() || random.random_bool(0.5) {
                inventory.present.insert(upload.entry.object.clone());
                inventory.uploads.push(upload.clone());
            }
        }
        let flushes = history.uploads.iter().filter(|it| it.is_flushed());
        let rows = flushes.flat_map(|it| history.rows(&it.entry)).counts();
        let mut kept = history.kept(&inventory);
        if divides && has_merges_that_share_a_lost_input(&inventory) {
            (kept.iter_mut()).for_each(|(row, count)| *count = rows[row].min(*count));
        }
        assert_eq!(kept, rows, "seed {seed}");
    }
}
