//! Makes jobs smaller after they have failed, so that no stored data can stop a compactor for good.
//!
//! A job that runs out of memory or panics leaves a [`Setback`] in the entry of each input. Its level
//! bounds the inputs of every later job with that object, on any node: 32, 8, 4, 2, 1 and at last
//! none. An object that may not have company is no longer merged. One that may have no job at all is
//! *set aside*, and queries scan it as it is.
//!
//! A job that kills its process can leave nothing, so one that may have done so before is marked
//! ahead of its work. But nodes die for other reasons too, and a job may be short of memory through
//! its neighbours. So the last steps, which give something up, take several such doubtful failures, or
//! one of a job that had the compactor to itself. And a setback lapses after a week, or with the day if no failure
//! was certain.

use std::{cmp::Reverse, sync::Arc};

use stratum_model::{DAY, Entry, Kind, Nanos, Setback};

use super::{Job, Limits, Step};

const INPUTS_BY_LEVEL: [usize; 10] = [usize::MAX, 32, 8, 4, 2, 2, 2, 1, 1, 0];
/// The first level that allows only a pair.
const PAIRS_LEVEL: usize = 4;
const LIFETIME_DAYS: i64 = 7;

/// How one compactor reads setbacks on one day.
#[derive(Clone, Copy)]
pub(crate) struct Setbacks {
    memory_bytes: u64,
    today: i64,
}

impl Setbacks {
    pub fn new(limits: Limits, now: Nanos) -> Self {
        Self {
            memory_bytes: limits.memory_bytes,
            today: now.div_euclid(DAY),
        }
    }

    /// The entry's setback, if that binds this compactor.
    fn of(self, entry: &Entry) -> Option<Setback> {
        let holds = |it: &Setback| {
            self.memory_bytes < it.memory_bytes / 2 * 3 && self.today - it.day < LIFETIME_DAYS
        };
        entry.setback.filter(holds)
    }

    fn level(self, entry: &Entry) -> usize {
        let level = self.of(entry).map_or(0, |it| it.level.into());
        level.min(INPUTS_BY_LEVEL.len() - 1)
    }

    /// Of a job that has this object.
    pub fn inputs_max(self, entry: &Entry) -> usize {
        INPUTS_BY_LEVEL[self.level(entry)]
    }

    /// Whether some work on this object has been given up.
    pub fn is_set_aside(self, entry: &Entry) -> bool {
        let has_work_alone =
            entry.object.kind == Kind::Data && (!entry.summarized || entry.rederiving.is_some());
        self.inputs_max(entry) <= usize::from(!has_work_alone)
    }

    /// Cuts a job into as many as its inputs' setbacks ask for.
    pub fn split(self, mut job: Job) -> Vec<Job> {
        if job.step == Step::Replace || job.inputs.iter().all(|it| self.level(it) == 0) {
            return vec![job];
        }
        let needs_company =
            job.inputs.len() > 1 && matches!(job.step, Step::Derived | Step::Grow | Step::Settle);
        let mut inputs = std::mem::take(&mut job.inputs);
        inputs.retain(|input| self.inputs_max(input) > 0);
        inputs.sort_by_key(|input| Reverse(self.level(input)));
        let (mut rest, mut jobs) = (&inputs[..], Vec::new());
        while let Some(first) = rest.first() {
            let taken: &[Arc<Entry>];
            (taken, rest) = rest.split_at(self.inputs_max(first).min(rest.len()));
            if taken.len() > 1 || !needs_company {
                jobs.push(Job {
                    inputs: taken.to_vec(),
                    runs_alone: taken.len() <= 2 && self.level(first) > 0,
                    ..job.clone()
                });
            }
        }
        jobs
    }

    /// For the inputs of a job that has failed, or, unless that `is_certain`, may have.
    pub fn after(self, job: &Job, is_certain: bool) -> Setback {
        let (count, last) = (job.inputs.len(), INPUTS_BY_LEVEL.len() - 1);
        let level = match count > 2 || is_certain && job.runs_alone {
            true => INPUTS_BY_LEVEL.partition_point(|&inputs| inputs >= count),
            false => {
                let levels = job.inputs.iter().map(|input| self.level(input));
                levels.fold(PAIRS_LEVEL, usize::max) + 1
            }
        };
        // A larger compactor that has failed on these must stay bound, or it would start afresh for ever.
        let budgets = (job.inputs.iter()).filter_map(|input| Some(self.of(input)?.memory_bytes));
        // One that is in doubt is dated back, which every release reads alike.
        let day = self.today - i64::from(!is_certain) * (LIFETIME_DAYS - 1);
        let days = (job.inputs.iter()).filter_map(|input| Some(self.of(input)?.day));
        Setback {
            level: level.min(last) as u8,
            memory_bytes: budgets.fold(self.memory_bytes, u64::max),
            day: days.fold(day, i64::max),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::policy::made_up_file;

    fn at(mebibytes: u64, day: i64) -> Setbacks {
        Setbacks::new(Limits::within(mebibytes << 20), day * DAY)
    }

    /// The sizes of the jobs that the first of 256 files is in, if all fail, and its last entry.
    fn sizes(step: Step, is_certain: bool) -> (Vec<usize>, Arc<Entry>) {
        let files = Vec::from_iter((0..256).map(|unique| Arc::new(made_up_file(unique, 1))));
        let mut job = Job::new(step, &Vec::from_iter(&files));
        let mut sizes = Vec::new();
        loop {
            sizes.push(job.inputs.len());
            let setback = Some(at(100, 0).after(&job, is_certain));
            (job.inputs.iter_mut()).for_each(|input| Arc::make_mut(input).setback = setback);
            let first = job.inputs[0].clone();
            match at(100, 0).split(job).into_iter().next() {
                Some(next) => job = next,
                None => return (sizes, first),
            }
        }
    }

    #[test]
    fn jobs_shrink_with_each_failure_and_doubt_is_slow_to_give_up() {
        assert_eq!(sizes(Step::First, true).0, [256, 32, 8, 4, 2, 1]);
        assert_eq!(sizes(Step::Settle, true).0, [256, 32, 8, 4, 2]);
        assert_eq!(sizes(Step::First, false).0, [256, 32, 8, 4, 2, 2, 2, 1, 1]);
    }

    #[test]
    fn compactors_of_different_sizes_that_fail_in_turn_give_up() {
        let files = Vec::from_iter((0..256).map(|unique| Arc::new(made_up_file(unique, 1))));
        let mut all = Job::new(Step::First, &Vec::from_iter(&files));
        for compactor in [at(100, 0), at(1000, 0)].into_iter().cycle().take(20) {
            let jobs = compactor.split(all.clone());
            let Some(job) = jobs.iter().find(|it| it.inputs[0] == all.inputs[0]) else {
                continue;
            };
            let setback = Some(compactor.after(job, true));
            let failed = all.inputs.iter_mut().filter(|it| job.inputs.contains(it));
            failed.for_each(|input| Arc::make_mut(input).setback = setback);
        }
        assert!(at(1000, 0).is_set_aside(&all.inputs[0]));
    }

    #[test]
    fn what_only_kills_have_set_aside_is_tried_again_on_the_next_day() {
        let (_, file) = sizes(Step::First, false);
        assert_eq!(
            [0, 1].map(|day| at(100, day).inputs_max(&file) > 0),
            [false, true]
        );

        let mut job = Job::new(Step::First, &[&made_up_file(0, 1).into()]);
        for is_certain in [true, false] {
            let setback = at(100, 0).after(&job, is_certain);
            Arc::make_mut(&mut job.inputs[0]).setback = Some(setback);
        }
        assert!(at(100, 6).level(&job.inputs[0]) > 0, "a certain one lasts");
    }

    #[test]
    fn a_file_is_tried_again_by_a_larger_compactor_or_after_a_week() {
        let (_, file) = sizes(Step::First, true);
        let is_tried = [at(50, 0), at(120, 6), at(150, 0), at(100, 7)];
        assert_eq!(
            is_tried.map(|it| it.inputs_max(&file) > 0),
            [false, false, true, true]
        );
    }
}
