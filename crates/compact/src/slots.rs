//! Which of the planned merges a compactor has room for. Long ones never take all of it, so short
//! ones never wait long. Deriving again comes after all else, and has at most half the cores.
//!
//! A merge of 256 tiny files is mostly round trips. So a small merge counts against the cores only
//! while it computes.

use crate::{
    Config,
    policy::{Job, Step},
};

/// A merge that reads more than this takes over a second.
const SHORT_BYTES_MAX: u64 = 16 << 20;
/// Counting those that wait for the bucket or the catalog.
const MERGES_PER_CORE_MAX: usize = 4;
/// More than any compactor has, so that nothing fits beside it.
const ALL_MEMORY: u64 = 1 << 60;

/// What a running merge holds.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Slot {
    memory_bytes: u64,
    lane: Lane,
    step: Step,
    /// Whether it has a core, waits for one, or is so large that one is kept for it.
    pub wants_core: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Lane {
    /// Short merges of merged files.
    Short,
    /// What every query waits for: first merges and summaries.
    Live,
    Long,
}

impl Slot {
    fn of(job: &Job) -> Self {
        let lane = match job.step {
            Step::First | Step::Summarize => Lane::Live,
            Step::Rederive => Lane::Long,
            _ if job.bytes() <= SHORT_BYTES_MAX => Lane::Short,
            _ => Lane::Long,
        };
        Self {
            memory_bytes: if job.runs_alone {
                ALL_MEMORY
            } else {
                job.memory_bytes()
            },
            lane,
            step: job.step,
            wants_core: job.bytes() > SHORT_BYTES_MAX,
        }
    }
}

/// The jobs to start beside those that are running.
pub(crate) fn admit(jobs: Vec<Job>, mut running: Vec<Slot>, config: Config) -> Vec<(Job, Slot)> {
    let mut jobs: Vec<_> = jobs.into_iter().map(|job| (Slot::of(&job), job)).collect();
    // Live work goes by age, or after an outage one signal or tenant would wait until another had
    // no backlog.
    jobs.sort_by_key(|(slot, job)| {
        (
            slot.lane,
            (slot.lane == Lane::Live).then(|| job.inputs[0].object.began),
            job.step,
        )
    });
    // One long merge goes first if none is running. Under a flood of small ones it would otherwise
    // never find memory.
    if running.iter().all(|slot| slot.lane != Lane::Long)
        && let Some(first_long) = jobs
            .iter()
            .position(|(slot, _)| slot.lane == Lane::Long && slot.step != Step::Rederive)
    {
        jobs[..=first_long].rotate_right(1);
    }
    let mut admitted = Vec::new();
    for (slot, job) in jobs {
        let fits = |among: &[Slot], jobs_max, memory_bytes_max| {
            let memory_bytes =
                slot.memory_bytes + among.iter().map(|slot| slot.memory_bytes).sum::<u64>();
            // A flushed file must be merged even if it is too large for the budget.
            among.is_empty() || among.len() < jobs_max && memory_bytes <= memory_bytes_max
        };
        let long: Vec<_> = running
            .iter()
            .copied()
            .filter(|slot| slot.lane == Lane::Long)
            .collect();
        if slot.lane == Lane::Long
            && !fits(&long, config.cores * 3 / 4, config.memory_bytes / 4 * 3)
        {
            continue;
        }
        let repairs = long.iter().filter(|slot| slot.step == Step::Rederive);
        if slot.step == Step::Rederive && repairs.count() >= config.cores.div_ceil(2) {
            continue;
        }
        let has_free_core = running.iter().filter(|slot| slot.wants_core).count() < config.cores;
        if !has_free_core
            || !fits(
                &running,
                config.cores * MERGES_PER_CORE_MAX,
                config.memory_bytes,
            )
        {
            break;
        }
        running.push(slot);
        admitted.push((job, slot));
    }
    admitted
}

#[cfg(test)]
mod tests {
    use super::{Step::*, *};
    use crate::policy::{Limits, LongAfter, made_up_file, plan};
    use stratum_model::{Entry, TimeRange};

    /// Jobs are a step and the MiB that they read. Each needs twice that of the 1,000 MiB there
    /// are.
    fn check(running: &[(Step, u64)], planned: &[(Step, u64)], expected: &[(Step, u64)]) {
        let job = |&(step, mebibytes): &(Step, u64)| {
            Job::new(step, &[&made_up_file(0, mebibytes << 20).into()])
        };
        let running = running
            .iter()
            .map(|running| Slot::of(&job(running)))
            .collect();
        let config = Config {
            memory_bytes: 1_000 << 20,
            cores: 4,
        };
        let admitted = admit(planned.iter().map(job).collect(), running, config);
        assert_eq!(
            admitted
                .iter()
                .map(|(job, _)| (job.step, job.bytes() >> 20))
                .collect::<Vec<_>>(),
            expected
        );
    }

    #[test]
    fn long_merges_leave_threads_and_memory() {
        check(&[], &[(Settle, 50); 5], &[(Settle, 50); 3]);
        check(&[], &[(Settle, 200); 5], &[(Settle, 200)]);
        check(
            &[(Settle, 50); 3],
            &[(Settle, 50), (First, 50)],
            &[(First, 50)],
        );
    }

    #[test]
    fn a_flood_of_first_merges_starves_nothing() {
        check(
            &[(First, 50); 2],
            &[(First, 50), (First, 50), (Grow, 1), (Settle, 99)],
            &[(Settle, 99), (Grow, 1), (First, 50)],
        );
        check(&[(First, 150); 2], &[(First, 50), (Settle, 250)], &[]);
    }

    #[test]
    fn merges_that_wait_for_the_bucket_leave_the_cores_to_others() {
        check(&[(First, 5); 4], &[(First, 5); 20], &[(First, 5); 12]);
        check(&[(First, 50); 4], &[(First, 5)], &[]);
    }

    #[test]
    fn the_oldest_flushed_files_go_first() {
        let job = |began| Job::new(First, &[&made_up_file(began, 50 << 20).into()]);
        let admitted = admit(
            [7, 8, 1, 9].map(job).into(),
            Vec::new(),
            Config {
                memory_bytes: 1 << 30,
                cores: 2,
            },
        );
        assert_eq!(
            admitted.into_iter().map(|(job, _)| job).collect::<Vec<_>>(),
            [1, 7].map(job)
        );
    }

    #[test]
    fn deriving_again_takes_only_what_is_left() {
        let repairs = [(Rederive, 50); 9];
        check(&[], &repairs, &[(Rederive, 50); 2]);
        let live = [(First, 50), (First, 50), (Summarize, 50), (Summarize, 50)];
        check(&[], &[&repairs[..], &live].concat(), &live);
    }

    #[test]
    fn live_work_fits_beside_the_largest_merge() {
        let (memory_bytes, cores) = (1_440 << 20, 4);
        let file = |unique, covered, summarized| Entry {
            rows: 150_000,
            times: TimeRange::at(0).into(),
            merges: u8::from(covered),
            covered,
            summarized,
            ..made_up_file(unique, 6 << 20)
        };
        let files = (0..900).map(|it| file(it, it >= 300, it >= 600).into());
        let jobs = plan(
            &Vec::from_iter(files),
            0,
            Limits::within(memory_bytes),
            &mut LongAfter,
        );
        let largest = |step| {
            let of_step = jobs.iter().filter(|job| job.step == step);
            of_step
                .max_by_key(|job| job.memory_bytes())
                .unwrap()
                .clone()
        };
        let merge = Job::new(Settle, &[&made_up_file(0, memory_bytes / 16 * 5).into()]);
        for live in [First, Summarize] {
            let config = Config {
                memory_bytes,
                cores,
            };
            let admitted = admit(vec![largest(live)], vec![Slot::of(&merge)], config);
            assert_eq!(admitted.len(), 1, "{live:?}");
        }
    }

    #[test]
    fn an_oversized_merge_runs_alone() {
        check(&[], &[(First, 900), (First, 1)], &[(First, 900)]);
        check(&[(First, 1)], &[(First, 900)], &[]);
    }
}
