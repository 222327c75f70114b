//! Which of the planned jobs a compactor has room for.
//!
//! Live jobs, which every query of the last minutes waits for, have cores of their own, and a quarter
//! of the memory while live rows are coming. So no amount of other work stops them. Each other lane may
//! always have one job, so they starve nothing either. Long jobs never take all the room, so short ones
//! never wait long. Deriving again comes after all else, and has at most half the cores.
//!
//! A merge of 256 tiny files is mostly round trips. So a small merge counts against the cores only
//! while it computes.

use stratum_model::Nanos;

use crate::{
    Config,
    debt::Queue,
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
    pub lane: Lane,
    step: Step,
    /// Whether only live jobs may run beside it.
    is_exclusive: bool,
    /// Whether it has a core, waits for one, or is so large that one is kept for it.
    pub wants_core: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Lane {
    /// Short merges of merged files.
    Short,
    /// First merges and summaries that have live rows.
    Live,
    /// The others, as of a backlog or a bulk load.
    Late,
    Long,
}

impl Slot {
    fn of(job: &Job, live_since: Option<Nanos>) -> Self {
        let is_live = |since| job.inputs.iter().any(|it| it.times.hull().max >= since);
        let lane = match job.step {
            Step::First | Step::Summarize if live_since.is_some_and(is_live) => Lane::Live,
            Step::First | Step::Summarize => Lane::Late,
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
            is_exclusive: false,
            wants_core: job.bytes() > SHORT_BYTES_MAX,
        }
    }
}

/// The jobs to start beside those that are running, and what the others amount to. Rows are live from
/// `live_since` on, which is `None` while none are coming.
pub(crate) fn admit(
    jobs: Vec<Job>,
    mut running: Vec<Slot>,
    config: Config,
    live_since: Option<Nanos>,
) -> (Vec<(Job, Slot)>, Queue) {
    let with_slot = |mut job: Job| {
        // To empty the compactor for a later merge would stop live jobs, on every node that has it first in line.
        let is_exclusive = job.runs_alone && live_since.is_some() && !job.is_awaited_by_queries();
        job.runs_alone &= !is_exclusive;
        let slot = Slot {
            is_exclusive,
            ..Slot::of(&job, live_since)
        };
        (slot, job)
    };
    let mut jobs = Vec::from_iter(jobs.into_iter().map(with_slot));
    // First merges and summaries go by age, or after an outage one signal or tenant would wait until
    // another had no backlog. But live summaries go first. The queue then forms right behind admission,
    // where a change of the rate shows at once.
    jobs.sort_by_key(|(slot, job)| {
        let began = job
            .is_awaited_by_queries()
            .then(|| job.inputs[0].object.began);
        let is_live_merge = slot.lane == Lane::Live && job.step == Step::First;
        (slot.lane, is_live_merge, began, job.step)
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
    let (mut admitted, mut queue) = (Vec::new(), Queue::default());
    // The first job that lacked memory. Only live ones pass it, and only in what it will leave them.
    let mut first_in_line = None::<Slot>;
    for (slot, job) in jobs {
        let may_pass = |first: Slot| {
            let live = running.iter().filter(|it| it.lane == Lane::Live);
            (slot.lane == Lane::Live && first.lane != Lane::Live)
                && slot.fits(live.chain([&first]), usize::MAX, config.memory_bytes)
        };
        let is_next = first_in_line.is_none_or(may_pass)
            && slot.has_room_in_its_lane(&running, config, live_since.is_some());
        if is_next
            && slot.fits(running.iter(), usize::MAX, config.memory_bytes)
            && !running
                .iter()
                .any(|&it| it.excludes(slot) || slot.excludes(it))
        {
            running.push(slot);
            admitted.push((job, slot));
            continue;
        }
        first_in_line = is_next.then_some(slot).or(first_in_line);
        queue.rows += u64::from(job.is_awaited_by_queries()) * job.rows();
        queue.live_rows += u64::from(slot.lane == Lane::Live) * job.rows();
    }
    (admitted, queue)
}

impl Slot {
    fn excludes(self, other: Self) -> bool {
        self.is_exclusive && other.lane != Lane::Live
    }

    fn has_room_in_its_lane(self, running: &[Self], config: Config, has_live_rows: bool) -> bool {
        let Config {
            cores,
            memory_bytes,
        } = config;
        let in_lane = || running.iter().filter(|it| it.lane == self.lane);
        let computing_in_lane = in_lane().filter(|it| it.wants_core).count();
        let jobs_max = cores * MERGES_PER_CORE_MAX;
        if self.lane == Lane::Live {
            return computing_in_lane < cores && in_lane().count() < jobs_max;
        }
        let has_free_core = running.iter().filter(|it| it.wants_core).count() < cores;
        if self.step == Step::Rederive {
            let repairs = in_lane().filter(|it| it.step == Step::Rederive);
            if !has_free_core || repairs.count() >= cores.div_ceil(2) {
                return false;
            }
        }
        let not_live = running.iter().filter(|it| it.lane != Lane::Live);
        let unreserved_bytes = memory_bytes - u64::from(has_live_rows) * memory_bytes / 4;
        in_lane().next().is_none()
            || (has_free_core || computing_in_lane == 0)
                && self.fits(not_live, jobs_max, unreserved_bytes)
                && (self.lane != Lane::Long
                    || self.fits(in_lane(), cores * 3 / 4, memory_bytes / 4 * 3))
    }

    /// A job fits by itself, since a flushed file must be merged even if it is too large for the budget.
    fn fits<'a>(
        self,
        among: impl Iterator<Item = &'a Self>,
        jobs_max: usize,
        memory_bytes_max: u64,
    ) -> bool {
        let add = |(jobs, bytes), slot: &Self| (jobs + 1, bytes + slot.memory_bytes);
        let (others, memory_bytes) = among.fold((0, self.memory_bytes), add);
        others == 0 || others < jobs_max && memory_bytes <= memory_bytes_max
    }
}

#[cfg(test)]
mod tests {
    use super::{Step::*, *};
    use crate::policy::{Limits, LongAfter, made_up_file, plan};
    use stratum_model::{Entry, TimeRange};

    const LIVE: Option<Nanos> = Some(Nanos::MIN);

    fn admit(jobs: Vec<Job>, running: Vec<Slot>, config: Config) -> Vec<(Job, Slot)> {
        super::admit(jobs, running, config, LIVE).0
    }

    /// Jobs are a step and the MiB that they read. Each needs twice that of the 1,000 MiB there
    /// are.
    fn check(running: &[(Step, u64)], planned: &[(Step, u64)], expected: &[(Step, u64)]) {
        let job = |&(step, mebibytes): &(Step, u64)| {
            Job::new(step, &[&made_up_file(0, mebibytes << 20).into()])
        };
        let running = running
            .iter()
            .map(|running| Slot::of(&job(running), LIVE))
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
            &[(Settle, 99), (Grow, 1), (First, 50), (First, 50)],
        );
        check(&[(First, 150); 2], &[(First, 50), (Settle, 250)], &[]);
    }

    #[test]
    fn other_work_never_stops_live_jobs() {
        let live = [(First, 20); 4];
        check(&[(Settle, 50); 3], &live, &live);
        // A long job waits for memory, and short ones that hang have all their places.
        check(
            &[(Grow, 16); 16],
            &[(Settle, 280), (Grow, 1), (First, 50)],
            &[(First, 50)],
        );
    }

    #[test]
    fn a_merge_that_has_failed_before_waits_for_other_merges_and_stops_no_live_job() {
        let job = |step| Job::new(step, &[&made_up_file(0, 1 << 20).into()]);
        let marked = Job {
            runs_alone: true,
            ..job(Derived)
        };
        let config = Config {
            memory_bytes: 1 << 30,
            cores: 4,
        };
        let steps_beside = |running: Step| {
            let jobs = vec![marked.clone(), job(Grow), job(First)];
            let admitted = admit(jobs, vec![Slot::of(&job(running), LIVE)], config);
            Vec::from_iter(admitted.iter().map(|it| it.0.step))
        };
        assert_eq!(steps_beside(Settle), [First]);
        assert_eq!(steps_beside(Summarize), [Derived, First]);
    }

    #[test]
    fn live_rows_go_before_late_ones_and_the_rest_are_counted() {
        let job = |(began, time)| {
            let file = Entry {
                rows: 10,
                times: TimeRange::at(time).into(),
                ..made_up_file(began, 400 << 20)
            };
            Job::new(First, &[&file.into()])
        };
        let config = Config {
            memory_bytes: 1 << 30,
            cores: 2,
        };
        let jobs = [(1, 0), (2, 0), (3, 100), (4, 100)].map(job);
        let (admitted, queue) = super::admit(jobs.to_vec(), Vec::new(), config, Some(50));
        assert_eq!(
            Vec::from_iter(admitted.into_iter().map(|it| it.0)),
            jobs[2..3]
        );
        assert_eq!((queue.rows, queue.live_rows), (30, 10));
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
        let live = [(Summarize, 50), (Summarize, 50), (First, 50), (First, 50)];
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
            let admitted = admit(vec![largest(live)], vec![Slot::of(&merge, LIVE)], config);
            assert_eq!(admitted.len(), 1, "{live:?}");
        }
    }

    #[test]
    fn an_oversized_merge_runs_alone() {
        check(&[], &[(First, 900), (First, 1)], &[(First, 900)]);
        check(&[(First, 1)], &[(First, 900)], &[]);
    }
}
