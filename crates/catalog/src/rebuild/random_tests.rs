//! Random merges of files whose different records have equal rows, of which any may be lost. The
//! simulation cannot show a row that gives way to another record's, since its rows name their events.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
};

use itertools::Itertools;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use stratum_model::{Entry, Lineage, ObjectName};

use super::{
    Survey, Upload,
    tests::{entry, plan_of},
};

/// Its row, and what tells it from others with that row.
pub(super) type Record = (u8, usize);

#[derive(Default)]
pub(super) struct History {
    pub uploads: Vec<Upload>,
    pub records: HashMap<ObjectName, Vec<Record>>,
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
        let outputs: (Vec<Record>, _) = records.partition(|it| it.0 < b'c');
        let outputs = <[_; 2]>::from(outputs).into_iter();
        let outputs = outputs.filter(|it| !it.is_empty());
        outputs.map(|it| self.upload(it, inputs, at)).collect()
    }

    /// Every other merge is committed.
    fn random(random: &mut SmallRng) -> Self {
        let (mut history, mut live) = (Self::default(), Vec::new());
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
        self.records[&file.object].iter().map(|it| it.0)
    }
}

#[test]
fn each_row_is_kept_at_least_as_often_as_the_sound_files_have_records_with_it() {
    for seed in 0..20_000 {
        let mut random = SmallRng::seed_from_u64(seed);
        let (history, mut survey) = (History::random(&mut random), Survey::default());
        for upload in &history.uploads {
            let file = &upload.entry.object;
            if random.random_bool(0.7) {
                survey.present.insert(file.clone());
                survey.uploads.push(upload.clone());
                (survey.damaged).extend(random.random_bool(0.1).then(|| file.clone()));
            }
        }
        let sound = survey.present.difference(&survey.damaged);
        let records: HashSet<_> = sound.flat_map(|it| &history.records[it]).collect();
        let mut kept = Vec::new();
        for file in plan_of(None, &survey).files {
            if survey.is_sound(&file.entry.object) {
                let mut others = file
                    .overlaps
                    .iter()
                    .flat_map(|it| history.rows(it))
                    .counts();
                for row in history.rows(&file.entry) {
                    match others.get_mut(&row).filter(|left| **left > 0) {
                        Some(left) => *left -= 1,
                        None => kept.push(row),
                    }
                }
            }
        }
        let kept = kept.into_iter().counts();
        for (row, count) in records.iter().counts_by(|it| it.0) {
            assert!(kept.get(&row) >= Some(&count), "seed {seed} loses a record");
        }
    }
}
