//! Which indexes and rollups to merge.
//!
//! A look-up reads every object whose times it spans, and rewriting one costs a twentieth of what rewriting its rows
//! does. So they merge eagerly, up to a whole day. One that grows too large is cut into parts, which merge with their like.

use std::sync::Arc;

use itertools::Itertools;
use stratum_model::{DAY, Entry, Kind, Part};

use super::{Files, Job, Observer, QUIET_WAIT, Step, limits::Limits, tiers::longest_prefix};

/// Rewriting this many postings or cells takes about as long as fetching them.
const FREE_ROWS: u64 = 100_000;

/// The objects are of one tenant and signal.
pub(super) fn plan(objects: Files, limits: Limits, is_writing: bool, observer: &mut impl Observer) -> Vec<Job> {
    let shelf = |object: &&Arc<Entry>| (object.object.kind, object.times.hull().min.div_euclid(DAY), object.part);
    let mut jobs = Vec::new();
    for ((kind, _, part), mut pool) in
        objects.into_iter().into_group_map_by(shelf).into_iter().sorted_by_key(|pool| pool.0)
    {
        let rows_max = limits.derived_rows(kind);
        pool.retain(|object| !observer.is_taken(object) && (can_be_cut(kind, part) || object.rows <= rows_max / 2));
        if pool.len() < 2 {
            continue;
        }
        pool.sort_unstable_by_key(|&object| (object.rows, &object.object));
        let wait = if is_writing { QUIET_WAIT.writing } else { QUIET_WAIT.idle };
        let is_quiet = pool.iter().map(|object| observer.age(object)).min() >= Some(wait);
        // The largest must take in this fraction of its size.
        let (numerator, denominator) = if is_quiet { (1, 16) } else { (3, 2) };
        let count = longest_prefix(pool.iter().map(|object| object.rows), |count, total, largest| {
            (2..=Limits::INPUTS_MAX).contains(&count)
                && total <= rows_max
                && (total <= FREE_ROWS || (total - largest) * denominator >= largest * numerator)
        });
        if count > 0 {
            jobs.push(Job::new(Step::Derived, &pool[..count]));
        }
    }
    jobs
}

/// Whether the job's output is too large to merge with another like it.
pub(crate) fn should_cut(job: &Job, limits: Limits) -> bool {
    let Entry { object, part, .. } = &*job.inputs[0];
    can_be_cut(object.kind, *part) && job.rows() > limits.derived_rows(object.kind) / 2
}

fn can_be_cut(kind: Kind, part: Part) -> bool {
    if kind == Kind::Index { part.max - part.min >= 1 << 8 } else { part == Part::WHOLE }
}
