//! Which rows get a timeline, which timelines merge, and when they are dropped.
//!
//! A query reads every timeline of a moment, and every node holds the entries of all. So:
//!
//! - Those of live rows, which span some seconds, are copied into a few objects for each minute.
//! - Those of late rows are [sparse](is_sparse), and hundreds overlap. Whenever four of about one size
//!   and length do, they are merged and cut by time.
//!
//! Invariant: merging ends. A copy leaves fewer objects. The other merge leaves no more, and these
//! span less time in all.

use std::sync::Arc;

use itertools::Itertools;
use stratum_model::{DAY, Entry, Kind, MINUTE, Nanos, Threshold, TimeRange};
use stratum_summary::timeline::is_sparse;

use super::{
    Day,
    job::{Files, Job, Step, bytes},
    limits::{Limits, memory_to_merge},
    waiting::{Observer, SUMMARIES_QUIET_WAIT},
};

/// Today included, so that "the last seven days" begins in one.
const DAYS_KEPT: Nanos = 8;
/// With fewer, the rows of an edge are scanned in a few tens of milliseconds.
const ROWS_PER_MINUTE_MIN: Threshold<u64> = Threshold::new(600_000).always_shrinking();
const SPARSE_INPUTS: usize = 4;

fn is_kept(time: Nanos, now: Nanos) -> bool {
    now.div_euclid(DAY) - time.div_euclid(DAY) < DAYS_KEPT
}

/// Whether a job that summarizes is to write a timeline. It is if the store took many rows in the last minute
/// of the job's times, or if other rows of those times have one, which is of no use without these.
pub(crate) fn wants_timeline<I: Iterator<Item = Arc<Entry>>>(
    job: &Job,
    now: Nanos,
    entries: impl Fn(Kind, TimeRange) -> I,
) -> bool {
    let hulls = job.inputs.iter().map(|it| it.times.hull());
    let times = hulls.fold(TimeRange::EMPTY, TimeRange::hull);
    let minute = TimeRange {
        min: times.max.saturating_sub(MINUTE),
        ..times
    };
    let rows = || entries(Kind::Data, minute).map(|it| it.rows_in(minute));
    is_kept(times.min, now)
        && (entries(Kind::Timeline, times).next().is_some()
            || rows().sum::<f64>() >= ROWS_PER_MINUTE_MIN.get() as f64)
}

impl Day {
    pub(super) fn plan_timelines(self, mut all: Files, observer: &mut impl Observer) -> Vec<Job> {
        all.retain(|it| !observer.is_taken(it));
        if all.iter().any(|it| !is_kept(it.times.hull().min, self.now)) {
            let batches = all.chunks(Limits::INPUTS_MAX);
            return batches.map(|it| Job::new(Step::Replace, it)).collect();
        }
        all.retain(|it| self.setbacks.inputs_max(it) > 1 && it.has_current_tokens());
        all.sort_unstable_by_key(|&it| (it.times.hull(), &it.object));
        let (sparse, others): (Files, Files) = all.into_iter().partition(|it| is_sparse(it));
        let mut batches = self.to_copy(&others, observer);
        batches.extend(to_cut(sparse, self.limits));
        (batches.iter().map(|it| Job::new(Step::Derived, it))).collect()
    }

    /// The `timelines` are in order of time.
    fn to_copy<'a>(self, timelines: &Files<'a>, observer: &mut impl Observer) -> Vec<Files<'a>> {
        let (wait, mut batches) = (SUMMARIES_QUIET_WAIT.of(self.is_writing), Vec::new());
        let minute = |it: &Entry| it.times.hull().min.div_euclid(MINUTE);
        for pool in timelines.chunk_by(|a, b| minute(a) == minute(b)) {
            let is_worth_it = |batch: &&[&Arc<Entry>]| {
                let total = bytes(batch.iter().copied());
                batch.iter().all(|it| 4 * it.bytes <= 3 * total)
            };
            let mut due = (self.limits).pack(pool, self.limits.file_bytes, memory_to_merge);
            due.retain(|it| it.len() > 1 && is_worth_it(it));
            if !due.is_empty() && pool.iter().map(|it| observer.age(it)).min() >= Some(wait) {
                batches.extend(due.into_iter().map(<[_]>::to_vec));
            }
        }
        batches
    }
}

/// The `sparse` timelines are in order of time. Those of one batch have a moment in common.
fn to_cut(sparse: Files, limits: Limits) -> Vec<Files> {
    let class = |it: &&Arc<Entry>| {
        let TimeRange { min, max } = it.times.hull();
        [it.rows, max.abs_diff(min)].map(|it| it.checked_ilog(SPARSE_INPUTS as u64))
    };
    let (pools, mut batches) = (sparse.into_iter().into_group_map_by(class), Vec::new());
    for (_, pool) in pools.into_iter().sorted_by_key(|it| it.0) {
        let mut open = Files::new();
        for next in pool {
            open.retain(|it| it.times.hull().max >= next.times.hull().min);
            open.push(next);
            if open.len() == SPARSE_INPUTS {
                let fitting = limits.pack(&open, u64::MAX, memory_to_merge).into_iter();
                batches.extend(fitting.filter(|it| it.len() > 1).map(<[_]>::to_vec));
                open.clear();
            }
        }
    }
    batches
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use stratum_model::{HOUR, SECOND};
    use stratum_summary::timeline::SPARSE_ROWS_MAX;

    use super::*;
    use crate::policy::{LongAfter, made_up_file, plan};

    const TODAY: Nanos = 20_000 * DAY;

    /// The timelines of a store whose compactor does all that it plans at once.
    #[derive(Default)]
    struct Store {
        now: Nanos,
        timelines: Vec<Arc<Entry>>,
        arrivals: HashMap<u64, Nanos>,
        rewritten_rows: u64,
    }

    impl Observer for &Store {
        fn is_taken(&self, _: &Entry) -> bool {
            false
        }

        fn age(&mut self, it: &Entry) -> Nanos {
            self.now - self.arrivals[&it.object.unique]
        }
    }

    impl Store {
        fn add(&mut self, min: Nanos, max: Nanos, rows: u64) {
            let mut entry = Entry {
                rows,
                times: TimeRange { min, max }.into(),
                merges: 2,
                ..made_up_file(self.arrivals.len() as u64, 12 * rows)
            };
            entry.object.kind = Kind::Timeline;
            self.arrivals.insert(entry.object.unique, self.now);
            self.timelines.push(entry.into());
        }

        fn compact(&mut self) {
            let flushed = Arc::new(made_up_file(0, 1));
            let files = [&self.timelines[..], &[flushed]].concat();
            let jobs = plan(&files, self.now, Limits::within(8 << 30), &mut &*self);
            for job in jobs.iter().filter(|it| it.step == Step::Derived) {
                self.timelines.retain(|it| !job.inputs.contains(it));
                let hulls = job.inputs.iter().map(|it| it.times.hull());
                let TimeRange { min, max } = hulls.fold(TimeRange::EMPTY, TimeRange::hull);
                let count = match is_sparse(&job.inputs[0]) {
                    true => job.rows().div_ceil(SPARSE_ROWS_MAX) as Nanos,
                    false => 1,
                };
                let start = |number| min + (max + 1 - min) * number / count;
                for number in 0..count {
                    let rows = job.rows() / count as u64;
                    self.add(start(number), start(number + 1) - 1, rows);
                }
                self.rewritten_rows += job.rows();
            }
        }
    }

    /// Every 13 s, 16 jobs summarize 1.2M logs each, and one more the 100,000 that were up to an hour late.
    #[test]
    fn a_dense_store_keeps_few_timelines_of_a_moment_and_copies_each_row_about_once() {
        let (mut store, mut rows, mut most) = (Store::default(), 0u64, 0);
        let (start, end) = (TODAY + HOUR, TODAY + 4 * HOUR);
        for now in (start..end).step_by(13 * SECOND as usize) {
            store.now = now;
            (0..16).for_each(|_| store.add(now - 20 * SECOND, now - 2 * SECOND, 1_200_000));
            store.add(now - HOUR, now - 6 * SECOND, 100_000);
            rows += 16 * 1_200_000 + 100_000;
            store.compact();
            for age in [15 * MINUTE, HOUR, 2 * HOUR] {
                let has_it = |it: &&Arc<Entry>| it.times.overlaps(TimeRange::at(now - age));
                most = most.max(store.timelines.iter().filter(has_it).count());
            }
        }
        let (per_hour, rewrites) = (
            store.timelines.len() / 3,
            store.rewritten_rows as f64 / rows as f64,
        );
        println!("{most} of a moment, {per_hour} an hour, {rewrites:.2} rewrites");
        assert!(most <= 20 && per_hour <= 500 && rewrites <= 1.1);
    }

    /// The store has taken 20,000 rows a second for a minute, and a merge has joined them with a few late ones.
    #[test]
    #[should_panic(expected = "a busy store gets no timeline")]
    fn known_issue_late_rows_hide_that_a_store_is_busy() {
        let now = TODAY + 2 * HOUR;
        let wants_one = |span: Nanos| {
            let times = TimeRange {
                min: now - span,
                max: now,
            };
            let file = Arc::new(Entry {
                rows: 1_200_000,
                times: times.into(),
                ..made_up_file(0, 1)
            });
            let entries = |kind, _| (kind == Kind::Data).then(|| file.clone()).into_iter();
            wants_timeline(&Job::new(Step::Summarize, &[&file]), now, entries)
        };
        assert!(wants_one(MINUTE));
        assert!(wants_one(HOUR), "a busy store gets no timeline");
    }

    #[test]
    fn timelines_are_dropped_on_their_ninth_day() {
        let mut store = Store::default();
        (0..10).for_each(|days| store.add(TODAY - days * DAY, TODAY - days * DAY, 1));
        let limits = Limits::within(8 << 30);
        let jobs = plan(&store.timelines, TODAY + HOUR, limits, &mut LongAfter);
        assert!(jobs.iter().all(|it| it.step == Step::Replace));
        let dropped = jobs.iter().flat_map(|it| it.inputs.clone()).collect_vec();
        assert_eq!(dropped, store.timelines[8..]);
        assert_eq!(crate::derive::described_anew(&jobs[0]).count(), 0);
    }
}
