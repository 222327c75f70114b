//! How many records a reply may count as rejected because an equal record is stored.
//!
//! That is for logs that come again without a key, and whose times chance could repeat. The rule is
//! in docs/guarantees.md. Such a reply still says that the records are stored, so every other promise
//! holds for them as for any that are acknowledged.

use std::collections::{HashMap, HashSet};

use super::facts::{Facts, Life};
use crate::check::batch::{Batch, CLASSES, Identity, Signal};
use crate::check::history::Attempt;

/// A block goes out in two pieces, and each of those can overlap two that went out before.
const RUNS_OF_A_CUT_BLOCK_MAX: usize = 4;

/// The batches of each request. A request with several is recorded as an attempt of each.
pub struct Requests<'a>(HashMap<(usize, u64), Vec<&'a Life<'a>>>);

impl<'a> Requests<'a> {
    pub fn of(facts: &'a Facts) -> Self {
        let mut requests = HashMap::<_, Vec<_>>::new();
        for life in facts.batches.values() {
            for attempt in &life.attempts {
                requests.entry(key(attempt)).or_default().push(life);
            }
        }
        Self(requests)
    }

    pub fn batches_of(&self, attempt: &Attempt) -> &[&'a Life<'a>] {
        &self.0[&key(attempt)]
    }

    pub fn most_allowed(&self, attempt: &Attempt) -> u64 {
        let came_before = |life: &&&Life| {
            let begun = life.attempts.iter();
            begun
                .filter(|it| it.during.start < attempt.during.end)
                .count()
                > 1
        };
        let again = self.batches_of(attempt).iter().filter(came_before);
        again.map(|life| self.uncertain_records(life) as u64).sum()
    }

    pub fn has_several_batches(&self, attempt: &Attempt) -> bool {
        self.batches_of(attempt).len() > 1
    }

    fn uncertain_records(&self, life: &Life) -> usize {
        let batch = life.batch;
        let blocks = || (0..CLASSES).map(|class| times(batch, class, CLASSES));
        let was_regrouped = life.attempts.iter().any(|it| self.has_several_batches(it));
        let if_uncertain = |times: Vec<i64>| if is_certain(&times) { 0 } else { times.len() };
        match batch.identity {
            _ if batch.signal == Signal::Spans => 0,
            Identity::SixteenTimes => batch.records as usize,
            Identity::Bytes if was_regrouped => blocks().map(if_uncertain).sum(),
            Identity::Bytes => if_uncertain(times(batch, 0, 1)),
            Identity::Pieces => blocks()
                .map(|times| {
                    (RUNS_OF_A_CUT_BLOCK_MAX * longest_uncertain_run(&times)).min(times.len())
                })
                .sum(),
            _ => 0,
        }
    }
}

/// Equal blocks whose times are whole milliseconds may be new events, so they must not be left out
/// in silence.
pub fn least_required(life: &Life, attempt: &Attempt) -> u64 {
    let is_stored_before = |earlier: &&Attempt| {
        earlier.during.end < attempt.during.start && super::facts::is_stored(earlier, life.batch)
    };
    if life.batch.identity == Identity::SixteenTimes && life.attempts.iter().any(is_stored_before) {
        life.batch.records.into()
    } else {
        0
    }
}

fn key(attempt: &Attempt) -> (usize, u64) {
    (attempt.node, attempt.during.start.to_bits())
}

fn times(batch: &Batch, first: u32, step: u32) -> Vec<i64> {
    let numbers = (first..batch.records).step_by(step as usize);
    numbers.map(|n| batch.time_ns(n)).collect()
}

fn is_certain(times: &[i64]) -> bool {
    let is_fine = |time: &&i64| (1001..999_000).contains(&(**time % 1_000_000));
    let fine: HashSet<_> = times.iter().filter(is_fine).collect();
    fine.len() >= 16 || fine.iter().filter(|time| **time % 100 != 0).count() >= 3
}

fn longest_uncertain_run(times: &[i64]) -> usize {
    let has_one = |&length: &usize| times.windows(length).any(|run| !is_certain(run));
    (1..=times.len()).take_while(has_one).count()
}
