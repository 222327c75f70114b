//! Which data files to read without rewriting them: to summarize them, or to replace derived objects.
//!
//! A summary costs by the template, so it is best made from many rows of few services. First merges
//! cut their outputs into ranges of services, and these wait some seconds for others of their range.
//!
//! The catalog marks what it takes to replace a derived object ([`Rederiving`]). Here its sources
//! are read a file's worth at a time, and when none is left, one swap ends the work.

use std::{cmp::Reverse, sync::Arc};

use itertools::Itertools;
use stratum_catalog::LIVE_AGE_MAX;
use stratum_model::{DAY, Entry, Kind, Nanos, Rederiving};

use super::{
    Setbacks,
    job::{Files, Job, Step, bytes},
    limits::{Limits, memory_to_derive},
    ranges::{self, Division},
    waiting::{
        DENSE_ROWS, DENSE_SUMMARY_WAIT, DENSEST_ROWS, DENSEST_SUMMARY_WAIT, Observer, QUIET_WAIT,
        THIN_SUMMARY_WAIT,
    },
};
use crate::debt::Queue;

/// A day with fewer is scanned in about the time of a look-up in a summary.
const ROWS_TO_SUMMARIZE: u64 = 100_000;

/// The covered files of one day that are to be summarized.
pub(super) struct Unsummarized<'a>(Files<'a>);

impl<'a> Unsummarized<'a> {
    pub fn among(files: &Files<'a>, limits: Limits) -> Self {
        let is_wanted = files.iter().any(|file| file.summarized)
            || rows(files) >= ROWS_TO_SUMMARIZE
            || bytes(files.iter().copied()) > limits.file_bytes;
        let files = files.iter().filter(|file| is_wanted && !file.summarized);
        Self(files.copied().collect())
    }

    /// Whether they are so many that they are soon summarized, and should not be merged before.
    pub fn are_dense(&self) -> bool {
        rows(&self.0) >= DENSE_ROWS
    }

    /// Only for live rows is a short wait worth its cost.
    fn wait(&self, now: Nanos) -> Nanos {
        let live = self
            .0
            .iter()
            .filter(|it| it.times.hull().max >= now - LIVE_AGE_MAX);
        let live_rows = live.map(|it| it.rows).sum::<u64>().max(1);
        match self.are_dense() {
            true => (DENSEST_SUMMARY_WAIT * DENSEST_ROWS as Nanos / live_rows as Nanos)
                .clamp(DENSEST_SUMMARY_WAIT, DENSE_SUMMARY_WAIT),
            false => THIN_SUMMARY_WAIT,
        }
    }

    pub fn plan(
        &self,
        is_writing: bool,
        now: Nanos,
        limits: Limits,
        observer: &mut impl Observer,
    ) -> Vec<Job> {
        let wait = self.wait(now);
        let free = self.0.iter().copied();
        let free = free.filter(|file| file.rederiving.is_none() && !observer.is_taken(file));
        // Smaller than a merge, so as to take only a few seconds.
        let target = limits.file_bytes / 4;
        let groups = Division::of(free.collect(), target, limits.file_bytes).into_groups();
        let due = groups.filter(|group| {
            let ages = group.iter().map(|file| observer.age(file));
            let (newest, oldest) = ages.minmax().into_option().unwrap_or_default();
            oldest >= wait || !is_writing && newest >= QUIET_WAIT.idle
        });
        let groups = ranges::join(due.collect(), target).into_iter();
        groups
            .flat_map(|it| jobs(Step::Summarize, it, limits))
            .collect()
    }
}

/// The rows of one stream's `unsummarized` files, each once for every job that it still needs. Days that are thin, or
/// files that are set aside, may wait for good, and so are left out.
pub(crate) fn owed(unsummarized: &[Arc<Entry>], now: Nanos, limits: Limits) -> Queue {
    let setbacks = Setbacks::new(limits, now);
    let tried = unsummarized.iter().filter(|it| setbacks.inputs_max(it) > 0);
    let days = tried.into_group_map_by(|it| it.times.hull().max.div_euclid(DAY));
    let mut owed = Queue::default();
    for file in days.values().filter(|it| rows(it) >= DENSE_ROWS).flatten() {
        let rows = file.rows * if file.covered { 1 } else { 2 };
        owed.rows += rows;
        owed.live_rows += rows * u64::from(file.times.hull().max >= now - LIVE_AGE_MAX);
    }
    owed
}

/// The entries are all of one day's. The newest files go first, since they are the likeliest to be
/// wanted for a merge.
pub(super) fn rederive(entries: &Files, limits: Limits, observer: &impl Observer) -> Vec<Job> {
    let marked = entries.iter().copied().filter(|it| it.rederiving.is_some());
    let (sources, derived): (Files, Files) = marked.partition(|it| it.object.kind == Kind::Data);
    let mut planned = Vec::new();
    let by_kind = derived.into_iter().into_group_map_by(|it| it.object.kind);
    for (kind, objects) in by_kind {
        let is_complete = !sources.iter().any(|file| file.wanted().includes(kind));
        if is_complete && !objects.iter().any(|object| observer.is_taken(object)) {
            planned.push(Job::new(Step::Replace, &objects));
        }
    }
    let free = sources.into_iter().filter(|file| !observer.is_taken(file));
    for alike in free.into_group_map_by(|file| file.wanted()).into_values() {
        let groups = Division::of(alike, limits.file_bytes, limits.file_bytes).into_groups();
        planned.extend(groups.flat_map(|group| jobs(Step::Rederive, group, limits)));
    }
    planned.sort_by_key(|job| Reverse(job.inputs[0].times.hull()));
    planned
}

/// Whether a derived object may be merged with its like. Incoming ones stop once no source
/// `is_wanted` for their kind, or the swap that ends the work might never find them all free.
pub(super) fn may_merge(object: &Entry, is_wanted: impl Fn(Kind) -> bool) -> bool {
    match object.rederiving {
        None => true,
        Some(Rederiving::Incoming) => is_wanted(object.object.kind),
        Some(_) => false,
    }
}

fn jobs(step: Step, mut files: Files, limits: Limits) -> Vec<Job> {
    files.sort_unstable_by_key(|&file| (file.object.began, file.object.unique));
    let batches = limits.pack(&files, limits.file_bytes, memory_to_derive);
    // A job has costs beside those of its files, which may not fit in a very small compactor.
    let fitting = batches.into_iter().flat_map(|batch| {
        let fits = Job::new(step, batch).memory_bytes() <= limits.memory_bytes;
        batch.chunks(if fits { batch.len() } else { 1 })
    });
    let memory_bytes = limits.memory_bytes.max(Limits::LONE_JOB_BYTES_MIN);
    fitting
        .map(|batch| Job::new(step, batch).within(memory_bytes))
        .collect()
}

fn rows(files: &Files) -> u64 {
    files.iter().map(|file| file.rows).sum()
}

#[cfg(test)]
mod tests {
    use stratum_model::{HOUR, TimeRange};

    use super::*;
    use crate::policy::made_up_file;

    #[test]
    fn a_row_is_owed_once_for_each_job_that_it_needs_unless_its_day_is_thin() {
        let now = 9 * DAY + 2 * HOUR;
        let file = |(rows, age, covered)| {
            Arc::new(Entry {
                rows,
                covered,
                times: TimeRange::at(now - age).into(),
                ..made_up_file(0, 1)
            })
        };
        let files = [
            (100_000, 0, false),
            (30_000, 0, true),
            (70_000, HOUR, true),
            (90_000, DAY, true),
        ];
        let owed = owed(&files.map(file), now, Limits::within(1 << 30));
        assert_eq!((owed.rows, owed.live_rows), (300_000, 230_000));
    }
}
