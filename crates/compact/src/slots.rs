//! Which of the planned merges a compactor has room for. Long ones never take all of it, so short ones never wait long.

use crate::{
    Config,
    policy::{Job, Step},
};

/// A later merge that reads more than this takes over a second.
const SHORT_BYTES_MAX: u64 = 16 << 20;

/// What a running merge holds.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Slot {
    memory_bytes: u64,
    lane: Lane,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Lane {
    /// Short merges of merged files.
    Short,
    First,
    Long,
}

impl Slot {
    fn of(job: &Job) -> Self {
        let lane = match job.step {
            Step::First => Lane::First,
            _ if job.bytes() <= SHORT_BYTES_MAX => Lane::Short,
            _ => Lane::Long,
        };
        Self { memory_bytes: job.memory_bytes(), lane }
    }
}

/// The jobs to start beside those that are running.
pub(crate) fn admit(jobs: Vec<Job>, mut running: Vec<Slot>, config: Config) -> Vec<(Job, Slot)> {
    let mut jobs: Vec<_> = jobs.into_iter().map(|job| (Slot::of(&job), job)).collect();
    jobs.sort_by_key(|(slot, job)| (slot.lane, job.step));
    // One long merge goes first if none is running. Under a flood of small ones it would otherwise never find memory.
    if running.iter().all(|slot| slot.lane != Lane::Long)
        && let Some(first_long) = jobs.iter().position(|(slot, _)| slot.lane == Lane::Long)
    {
        jobs[..=first_long].rotate_right(1);
    }
    let jobs_max = config.jobs_max.max(2);
    let mut admitted = Vec::new();
    for (slot, job) in jobs {
        let fits = |among: &[Slot], jobs_max, memory_bytes_max| {
            let memory_bytes = slot.memory_bytes + among.iter().map(|slot| slot.memory_bytes).sum::<u64>();
            // A flushed file must be merged even if it is too large for the budget.
            among.is_empty() || among.len() < jobs_max && memory_bytes <= memory_bytes_max
        };
        let long: Vec<_> = running.iter().copied().filter(|slot| slot.lane == Lane::Long).collect();
        if slot.lane == Lane::Long && !fits(&long, jobs_max * 3 / 4, config.memory_bytes / 4 * 3) {
            continue;
        }
        if !fits(&running, jobs_max, config.memory_bytes) {
            break;
        }
        running.push(slot);
        admitted.push((job, slot));
    }
    admitted
}
