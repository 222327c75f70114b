//! Which files to merge, and when. Pure functions over catalog entries.
//!
//! A query pays for every file that may hold its service in its time range, and a merge pays for
//! every row. So:
//!
//! 1. Flushed files are merged within seconds, in order of arrival. That first merge splits its
//!    rows by day, and strays from the bulk ([`Cuts`]).
//! 2. Merged files fall into *pools*: a day where data is thin, down to five minutes where it is
//!    dense (`pools`).
//! 3. While files keep coming to a pool, they merge only when that makes them several times larger.
//!    Fast data reaches full size in fewer such steps, so it is rewritten less often (`tiers`).
//! 4. When they stop coming, the pool *settles* into as few files as is worth it.
//!
//! Indexes and rollups merge by rules of their own (`derived`).
//! `simulation` plays workloads against it, and journal/compaction.md has the numbers.
//!
//! Invariant: merging ends. A first merge leaves fewer flushed files, and every other merge leaves
//! fewer files.

mod cuts;
mod derived;
mod job;
mod limits;
mod pools;
#[cfg(test)]
mod simulation;
mod slices;
mod tiers;
mod waiting;

use std::{collections::BTreeMap, sync::Arc};

pub(crate) use cuts::Cuts;
pub(crate) use derived::should_cut;
use itertools::Itertools;
use job::{Files, bytes};
pub(crate) use job::{Job, Step};
pub(crate) use limits::Limits;
use stratum_model::{DAY, Entry, Kind, Nanos};
pub(crate) use waiting::Observer;
use waiting::{
    FLUSHED_WAIT, LOPSIDED_WAIT, QUIET_DIVISOR, QUIET_WAIT, THIN_FILES, THIN_FLUSHED_WAIT,
    THIN_ROWS,
};

/// The merges to start now among the objects of one tenant and signal. No file is in two of them.
pub(crate) fn plan(
    files: &[Arc<Entry>],
    now: Nanos,
    limits: Limits,
    observer: &mut impl Observer,
) -> Vec<Job> {
    let (mut flushed, mut derived) = (Vec::new(), Vec::new());
    let mut days = BTreeMap::<_, Vec<_>>::new();
    for file in files {
        if file.object.kind != Kind::Data {
            derived.push(file);
        } else if file.covered {
            days.entry(file.times.hull().min.div_euclid(DAY))
                .or_default()
                .push(file);
        } else if !observer.is_taken(file) {
            flushed.push(file);
        }
    }
    let is_writing = files.iter().any(|file| file.merges == 0);
    let mut jobs = first_merges(flushed, limits, observer);
    jobs.extend(derived::plan(derived, now, limits, is_writing, observer));
    for (day, files) in days {
        for pool in pools::of_day(files, limits) {
            let free = pool
                .iter()
                .copied()
                .filter(|file| !observer.is_taken(file))
                .collect();
            let to_settle = tiers::to_settle(&free, day < now.div_euclid(DAY));
            if to_settle.is_empty() {
                continue;
            }
            let (step, files) = if is_quiet(&pool, &to_settle, is_writing, observer) {
                (Step::Settle, to_settle)
            } else {
                tiers::to_merge_while_growing(free, limits)
            };
            jobs.extend(
                slices::by_service(files, limits)
                    .iter()
                    .map(|inputs| Job::new(step, inputs)),
            );
        }
    }
    jobs
}

/// How many of these files are yet to be merged if nothing more is written.
pub(crate) fn backlog(files: &[Arc<Entry>], now: Nanos, limits: Limits) -> usize {
    struct LongAfter;
    impl Observer for LongAfter {
        fn is_taken(&self, _: &Entry) -> bool {
            false
        }
        fn age(&mut self, _: &Entry) -> Nanos {
            Nanos::MAX
        }
    }
    plan(files, now, limits, &mut LongAfter)
        .iter()
        .map(|job| job.inputs.len())
        .sum()
}

fn first_merges(mut flushed: Files, limits: Limits, observer: &mut impl Observer) -> Vec<Job> {
    // Files that arrived together are close in time, whether they are live or history.
    flushed.sort_unstable_by_key(|file| (file.object.began, file.object.unique));
    let mut batches = limits.pack(&flushed, limits.first_merge_bytes());
    // Only the last batch has room for more.
    batches.pop_if(|last| !has_waited(last, observer));
    batches
        .into_iter()
        .map(|batch| Job::new(Step::First, batch))
        .collect()
}

fn has_waited(flushed: &[&Arc<Entry>], observer: &mut impl Observer) -> bool {
    let ages = flushed.iter().map(|file| observer.age(file));
    let (newest, oldest) = ages.minmax().into_option().unwrap_or_default();
    let rows: u64 = flushed.iter().map(|file| file.rows).sum();
    let is_thin = flushed.len() < THIN_FILES && rows < THIN_ROWS;
    let is_flowing = newest < FLUSHED_WAIT;
    oldest
        >= if is_thin && is_flowing {
            THIN_FLUSHED_WAIT
        } else {
            FLUSHED_WAIT
        }
}

fn is_quiet(
    pool: &Files,
    to_settle: &Files,
    is_writing: bool,
    observer: &mut impl Observer,
) -> bool {
    let total = bytes(to_settle.iter().copied());
    let largest = to_settle.iter().map(|file| file.bytes).max().unwrap_or(0);
    let waits = if largest * 2 > total {
        LOPSIDED_WAIT
    } else {
        QUIET_WAIT
    };
    let wait = if is_writing {
        waits.writing
    } else {
        waits.idle
    };
    bytes(
        pool.iter()
            .copied()
            .filter(|file| observer.age(file) < wait),
    ) <= (total - largest) / QUIET_DIVISOR
}

/// A flushed file without rows, for tests to fill in.
#[cfg(test)]
pub(crate) fn made_up_file(unique: u64, bytes: u64) -> Entry {
    use stratum_model::{ObjectName, Part, Signal, Version};
    Entry {
        object: ObjectName {
            tenant: Default::default(),
            kind: Kind::Data,
            began: Version(unique),
            unique,
        },
        signal: Signal::Logs,
        bytes,
        rows: 0,
        times: Default::default(),
        services: Default::default(),
        part: Part::WHOLE,
        merges: 0,
        covered: false,
        summarized: false,
        footer: Default::default(),
    }
}

#[cfg(test)]
mod tests {
    use stratum_model::SECOND;

    use super::*;

    /// Takes a file's `unique` for its age in seconds.
    struct Ages;

    impl Observer for Ages {
        fn is_taken(&self, _: &Entry) -> bool {
            false
        }

        fn age(&mut self, file: &Entry) -> Nanos {
            file.object.unique as Nanos * SECOND
        }
    }

    #[test]
    fn only_a_thin_and_steady_stream_waits_long_for_its_first_merge() {
        let is_due = |ages: &[u64], rows| {
            let files = ages
                .iter()
                .map(|&age| {
                    Entry {
                        rows,
                        ..made_up_file(age, 1)
                    }
                    .into()
                })
                .collect_vec();
            !first_merges(files.iter().collect(), Limits::within(8 << 30), &mut Ages).is_empty()
        };
        assert!(!is_due(&[9, 1], 100));
        assert!(is_due(&[10, 1], 100));
        assert!(is_due(&[3, 2], 100), "writes have paused");
        assert!(is_due(&[2, 0], 25_000), "many rows");
        assert!(is_due(&[2, 0].repeat(32), 100), "many files");
        assert!(!is_due(&[1, 0], 25_000));
    }
}
