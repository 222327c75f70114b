//! Random chains of recoveries, each of which starts from what the last one left: its cut files, its
//! markers and its list of live files. As in `random_tests`, different records have equal rows. Unlike the
//! simulation, this also loses `unlisted/`, and puts back old parts of it.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    sync::Arc,
};

use itertools::Itertools;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use stratum_model::{Entry, ObjectName, Version};

use super::{
    Checkpoint, FileInventory, LiveList,
    random_tests::{History, Record},
    tests::plan_of,
};

struct Chain {
    random: SmallRng,
    history: History,
    version: u64,
    live: Vec<Arc<Entry>>,
    /// Files that were uploaded and never committed, and whose retries are still to come.
    first_tries: Vec<Arc<Entry>>,
    gone: HashSet<ObjectName>,
    /// The version at which each record was stored, unless a recovery has had to do without it.
    stored: BTreeMap<Record, u64>,
    /// What each sweep or recovery saved, and the files that it marked.
    saved: Vec<(Checkpoint, BTreeSet<ObjectName>)>,
    /// Which of those the last recovery saved. An older checkpoint is not used.
    last_recovered: usize,
}

impl Chain {
    fn present(&self) -> impl Iterator<Item = &ObjectName> {
        let files = self.history.uploads.iter().map(|it| &it.entry.object);
        files.filter(|it| !self.gone.contains(it))
    }

    fn add(&mut self, file: Arc<Entry>) {
        for record in &self.history.records[&file.object] {
            self.stored.entry(*record).or_insert(self.version);
        }
        self.live.push(file);
    }

    fn flush(&mut self) {
        let retried = self.random.random_bool(0.5).then(|| self.first_tries.pop());
        let (first, count) = (
            4 * self.history.uploads.len(),
            self.random.random_range(1..4),
        );
        let records = match retried.flatten() {
            Some(file) => self.history.records[&file.object].clone(),
            None => Vec::from_iter(
                (first..first + count).map(|it| (self.random.random_range(b'a'..=b'd'), it)),
            ),
        };
        let is_new = records.iter().all(|it| !self.stored.contains_key(it));
        let file = self.history.upload(records, &[], self.version - 1);
        match is_new && self.random.random_bool(0.7) {
            true => self.add(file),
            false => self.first_tries.push(file),
        }
    }

    fn merge(&mut self) {
        let mut inputs = self.live.clone();
        inputs.retain(|it| !self.gone.contains(&it.object) && self.random.random_bool(0.6));
        let outputs = self.history.merge(&inputs, self.version - 1);
        if self.random.random_bool(0.7) {
            self.live.retain(|it| !inputs.contains(it));
            self.live.extend(outputs);
        }
    }

    fn save(&mut self) {
        let live: HashSet<_> = self.live.iter().map(|it| &it.object).collect();
        let marked = self.present().filter(|it| !live.contains(it));
        let marked = marked.cloned().collect();
        let checkpoint = Checkpoint {
            version: Version(self.version),
            commit_floor: Version(self.version),
            live: self.live.clone(),
            ..Checkpoint::default()
        };
        self.saved.push((checkpoint, marked));
    }

    fn sweep(&mut self) {
        self.save();
        let mut deleted = self.saved.last().unwrap().1.clone();
        deleted.retain(|_| self.random.random_bool(0.5));
        self.gone.extend(deleted);
    }

    /// Mostly the newest, but it may be an older one, or lost.
    fn remaining(&mut self, chance: f64) -> Option<usize> {
        let all = Vec::from_iter(0..self.saved.len());
        let found = match self.random.random_bool(0.7) {
            true => all.last(),
            false => all.choose(&mut self.random),
        };
        found.copied().filter(|_| self.random.random_bool(chance))
    }

    fn inventory(&mut self) -> FileInventory {
        let mut lost = Vec::from_iter(self.present().cloned());
        lost.retain(|_| self.random.random_bool(0.1));
        self.gone.extend(lost);
        let marked = [self.remaining(0.9), self.remaining(0.3)]
            .into_iter()
            .flatten();
        let markers = marked.flat_map(|at| self.saved[at].1.clone()).collect();
        let last_live = self.remaining(0.9).map(|at| {
            let (checkpoint, has_commits) = (&self.saved[at].0, self.random.random_bool(0.5));
            let newer = self.live.iter().filter(|_| has_commits);
            let files = checkpoint.live.iter().chain(newer);
            LiveList {
                version: Some(checkpoint.version),
                files: files.map(|it| it.object.clone()).collect(),
                is_current: has_commits && at + 1 == self.saved.len(),
            }
        });
        let mut uploads = self.history.uploads.clone();
        uploads.retain(|it| !self.gone.contains(&it.entry.object));
        FileInventory {
            present: self.present().cloned().collect(),
            uploads,
            markers,
            last_live,
            ..FileInventory::default()
        }
    }

    /// Whether it kept each row as often as there are stored records with it in the files that it had to
    /// consider.
    fn recover(&mut self) -> bool {
        let inventory = self.inventory();
        let checkpoint = self.remaining(0.3).filter(|at| *at >= self.last_recovered);
        let checkpoint = checkpoint.map(|at| &self.saved[at].0);
        let plan = plan_of(checkpoint, &inventory);
        let checkpoint = checkpoint.filter(|_| !plan.ignores_checkpoint);
        let is_due = |file: &&ObjectName| {
            checkpoint.is_none_or(|it| {
                file.began >= it.commit_floor || it.live.iter().any(|it| it.object == **file)
            })
        };
        let due = inventory.present.iter().filter(is_due);
        let due = due.flat_map(|it| self.history.records[it].clone());
        let due: HashSet<_> = due.filter(|it| self.stored.contains_key(it)).collect();
        let partial_list = inventory.last_live.as_ref().filter(|it| !it.is_current);
        let stored_by = partial_list.and_then(|it| it.version);
        self.live.clear();
        for file in &plan.files {
            let of = |it: &Arc<Entry>| self.history.records_of(it);
            let (mut kept, others) = (of(&file.entry), file.overlaps.iter().flat_map(of));
            let needs_id = plan.flushed.set_aside.contains_key(&file.entry.object);
            let may_go = |it: &Record| {
                let by = stored_by.filter(|_| needs_id);
                by.is_none_or(|by| self.stored.get(it).is_some_and(|at| *at <= by.0))
            };
            // Equal rows are interchangeable, so each first cancels its own record.
            let mut others = others.collect_vec();
            for is_exact in [true, false] {
                kept.retain(|record| {
                    let is_equal = |it: &Record| it == record || !is_exact && it.0 == record.0;
                    let found = others.iter().position(is_equal).filter(|_| may_go(record));
                    found.map(|at| others.swap_remove(at)).is_none()
                });
            }
            if kept.len() as u64 == file.entry.rows {
                self.live.push(file.entry.clone());
            } else if !kept.is_empty() {
                let input = [file.entry.clone()];
                (self.live).push(self.history.upload(kept, &input, self.version - 1));
            }
        }
        let sound = self
            .live
            .iter()
            .filter(|it| !self.gone.contains(&it.object));
        let kept = Vec::from_iter(sound.flat_map(|it| self.history.records[&it.object].clone()));
        self.stored.retain(|it, _| kept.contains(it));
        for record in &kept {
            self.stored.entry(*record).or_insert(self.version);
        }
        self.last_recovered = self.saved.len();
        self.save();
        let (kept, due) = (
            kept.iter().counts_by(|it| it.0),
            due.iter().counts_by(|it| it.0),
        );
        due.iter().all(|(row, count)| kept.get(row) >= Some(count))
    }
}

#[test]
fn no_recovery_of_a_chain_loses_a_record_to_an_equal_one() {
    for seed in 0..10_000 {
        let mut chain = Chain {
            random: SmallRng::seed_from_u64(seed),
            history: History::default(),
            version: 1,
            live: Vec::new(),
            first_tries: Vec::new(),
            gone: HashSet::new(),
            stored: BTreeMap::new(),
            saved: Vec::new(),
            last_recovered: 0,
        };
        for _ in 0..20 {
            chain.version += 1;
            match chain.random.random_range(0..10) {
                0..3 => chain.flush(),
                3..7 => chain.merge(),
                7 => chain.sweep(),
                _ => assert!(chain.recover(), "seed {seed} loses a record"),
            }
        }
    }
}
