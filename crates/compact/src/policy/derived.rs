//! Which indexes, rollups and summaries to merge.
//!
//! A look-up reads every object whose times it spans, and rewriting one costs a twentieth of what
//! rewriting its rows does. So they merge eagerly, up to a whole day. One that grows too large is
//! cut into parts, which merge with their like. journal/index-at-scale.md has what that costs for a
//! dense day.

use std::{cmp::Reverse, sync::Arc};

use itertools::Itertools;
use stratum_model::{DAY, Entry, Kind, Nanos, Part};

use super::{
    job::{Files, Job, Step},
    limits::Limits,
    tiers::longest_prefix,
    waiting::{Observer, QUIET_WAIT, SUMMARIES_QUIET_WAIT},
};

/// Rewriting this many postings or cells takes about as long as fetching them.
const FREE_ROWS: u64 = 100_000;
/// Each is an entry that every node holds. A day that overfills them has a few objects in each.
const INDEX_PARTS_MAX: u64 = 4096;
/// Hashes are even, so all the parts of one size are due at the same moment. Thousands would hold
/// up every other merge.
const PARTS_AT_ONCE_MAX: usize = 4;

/// The objects are of one tenant and signal.
pub(super) fn plan(
    objects: Files,
    now: Nanos,
    limits: Limits,
    is_writing: bool,
    observer: &mut impl Observer,
) -> Vec<Job> {
    let entry_set = |object: &&Arc<Entry>| {
        (
            object.object.kind,
            object.times.hull().min.div_euclid(DAY),
            object.part.peers(),
            object.rederiving,
        )
    };
    let mut jobs = Vec::new();
    for ((kind, day, peers, _), entry_set) in objects
        .into_iter()
        .into_group_map_by(entry_set)
        .into_iter()
        .sorted_by_key(|it| it.0)
    {
        let (taken, free): (Files, Files) = entry_set
            .into_iter()
            .partition(|object| observer.is_taken(object));
        let waits = if kind == Kind::Summary {
            SUMMARIES_QUIET_WAIT
        } else {
            QUIET_WAIT
        };
        let wait = waits.of(is_writing);
        let are_hash_parts = kind.is_cut_by_hash() && peers > 1;
        // Nothing comes to a part between two cuts of the one above it, however much is still to
        // come today.
        let quiet_wait = (!are_hash_parts || day < now.div_euclid(DAY)).then_some(wait);
        let pools = free
            .into_iter()
            .into_group_map_by(|object| object.part)
            .into_values();
        let due = pools
            .filter_map(|pool| plan_pool(pool, limits.derived_rows(kind), quiet_wait, observer));
        let running = taken.iter().map(|object| object.part).unique().count();
        let room = if are_hash_parts {
            PARTS_AT_ONCE_MAX.saturating_sub(running)
        } else {
            usize::MAX
        };
        jobs.extend(
            due.sorted_by_key(|job| (Reverse(job.inputs.len()), job.inputs[0].part))
                .take(room),
        );
    }
    jobs
}

/// The objects are of one kind, day and part. Once none has come for `quiet_wait`, they settle into
/// few.
fn plan_pool(
    mut pool: Files,
    rows_max: u64,
    quiet_wait: Option<Nanos>,
    observer: &mut impl Observer,
) -> Option<Job> {
    let full = rows_max / 2;
    // Only the ends of a range are read at the fine grains, so one object for all of a day would
    // gain nothing.
    pool.retain(|object| {
        object.object.kind.is_cut_by_hash() || object.part == Part::WHOLE || object.rows <= full
    });
    pool.sort_unstable_by_key(|&object| (object.rows, &object.object));
    // Two of these would be too much for one merge, so each is cut as soon as it has company.
    if let [_, .., largest] = pool[..]
        && largest.rows > full
        && can_be_cut(largest)
    {
        let mut rows = 0;
        let fits = |object: &&&Arc<Entry>| {
            rows += object.rows;
            rows <= rows_max
        };
        let count = pool
            .iter()
            .rev()
            .take(Limits::INPUTS_MAX)
            .take_while(fits)
            .count();
        return Some(Job::new(Step::Derived, &pool[pool.len() - count.max(1)..]));
    }
    if pool.len() < 2 {
        return None;
    }
    let is_quiet = quiet_wait
        .is_some_and(|wait| pool.iter().map(|object| observer.age(object)).min() >= Some(wait));
    // The largest must take in this fraction of its size.
    let (numerator, denominator) = if is_quiet { (1, 16) } else { (3, 2) };
    let count = longest_prefix(
        pool.iter().map(|object| object.rows),
        |count, total, largest| {
            // Otherwise nearly full objects would pile up: two are too few to be worth it, and
            // three are too large.
            let fills = largest <= full && total > full;
            (2..=Limits::INPUTS_MAX).contains(&count)
                && total <= rows_max
                && (total <= FREE_ROWS
                    || fills
                    || (total - largest) * denominator >= largest * numerator)
        },
    );
    (count > 0).then(|| Job::new(Step::Derived, &pool[..count]))
}

/// Whether the job's output is too large to merge with another like it.
pub(crate) fn should_cut(job: &Job, limits: Limits) -> bool {
    let first = &job.inputs[0];
    can_be_cut(first) && job.rows() > limits.derived_rows(first.object.kind) / 2
}

fn can_be_cut(Entry { object, part, .. }: &Entry) -> bool {
    if object.kind.is_cut_by_hash() {
        part.peers() < INDEX_PARTS_MAX
    } else {
        *part == Part::WHOLE
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use rand::{Rng, SeedableRng, rngs::SmallRng};
    use stratum_model::{HOUR, SECOND, TimeRange};

    use super::*;
    use crate::policy::made_up_file;

    const TODAY: Nanos = 20_000 * DAY;
    const MERGE_NANOS_PER_POSTING: i64 = 180;

    fn limits() -> Limits {
        Limits::within(8 << 30)
    }

    /// The indexes or rollups of one day, while writes go on.
    #[derive(Default)]
    struct Day {
        now: Nanos,
        objects: Vec<Arc<Entry>>,
        /// By `unique`.
        arrivals: Vec<Nanos>,
        taken: HashSet<u64>,
    }

    impl Observer for &Day {
        fn is_taken(&self, object: &Entry) -> bool {
            self.taken.contains(&object.object.unique)
        }

        fn age(&mut self, object: &Entry) -> Nanos {
            self.now - self.arrivals[object.object.unique as usize]
        }
    }

    impl Day {
        fn add(&mut self, kind: Kind, part: Part, rows: u64) {
            let times = TimeRange::window(TODAY, DAY).into();
            let mut object = Entry {
                part,
                rows,
                times,
                ..made_up_file(self.arrivals.len() as u64, 0)
            };
            object.object.kind = kind;
            self.objects.push(object.into());
            self.arrivals.push(self.now);
        }

        fn start_merges(&mut self) -> Vec<Job> {
            let jobs = plan(
                self.objects.iter().collect(),
                self.now,
                limits(),
                true,
                &mut &*self,
            );
            self.taken.extend(
                jobs.iter()
                    .flat_map(|job| &job.inputs)
                    .map(|input| input.object.unique),
            );
            jobs
        }
    }

    /// Follows one key: of each cut, only the first part is kept, and stands for its peers.
    ///
    /// The bounds are on how often a posting is rewritten, and on the objects that a look-up reads:
    /// at most, and once settled.
    #[track_caller]
    fn check_dense_day(
        kind: Kind,
        postings_per_second: u64,
        rewrites_max: f64,
        objects_max: [usize; 2],
    ) {
        let (mut day, random) = (Day::default(), &mut SmallRng::seed_from_u64(1));
        let (mut running, mut rewritten, mut most) = (Vec::<(Nanos, Job)>::new(), 0, 0);
        for now in (TODAY..TODAY + DAY + HOUR).step_by(SECOND as usize) {
            day.now = now;
            // A thin stream's summaries come further apart.
            let seconds = match kind {
                Kind::Summary => (2_000_000 / postings_per_second).clamp(1, 20),
                _ => 1,
            };
            if now < TODAY + DAY && now % (seconds as Nanos * SECOND) == 0 {
                let rows = postings_per_second * seconds * random.random_range(70..=130) / 100;
                day.add(kind, Part::WHOLE, rows);
            }
            for (_, job) in running.extract_if(.., |(end, _)| *end <= now) {
                let (part, pieces) = (
                    job.inputs[0].part,
                    if should_cut(&job, limits()) { 16 } else { 1 },
                );
                day.objects.retain(|object| !job.inputs.contains(object));
                day.add(
                    kind,
                    part.divide(pieces).next().unwrap(),
                    job.rows() / u64::from(pieces),
                );
                rewritten += job.rows() * part.peers();
            }
            let end = |job: &Job| now + SECOND / 2 + job.rows() as i64 * MERGE_NANOS_PER_POSTING;
            running.extend(day.start_merges().into_iter().map(|job| (end(&job), job)));
            most = most.max(day.objects.len());
        }
        let rewrites = rewritten as f64 / (postings_per_second * 86_400) as f64;
        println!(
            "{postings_per_second}/s: {rewrites:.1} rewrites, {most} objects, then {}",
            day.objects.len()
        );
        assert!(
            rewrites <= rewrites_max
                && most <= objects_max[0]
                && day.objects.len() <= objects_max[1]
        );
        assert!(
            day.objects
                .iter()
                .all(|object| object.part.peers() <= INDEX_PARTS_MAX)
        );
    }

    #[test]
    fn a_dense_day_of_index_is_few_objects_for_few_rewrites() {
        check_dense_day(Kind::Index, 140_000, 11.0, [26, 4]);
        check_dense_day(Kind::Index, 1_410_000, 11.0, [26, 4]);
        check_dense_day(Kind::Index, 4_200_000, 11.0, [28, 6]);
    }

    #[test]
    fn so_is_a_dense_day_of_summaries() {
        check_dense_day(Kind::Summary, 27_000, 7.5, [15, 4]);
        check_dense_day(Kind::Summary, 1_000_000, 10.0, [20, 4]);
        check_dense_day(Kind::Summary, 4_500_000, 9.0, [29, 8]);
    }

    #[test]
    fn nearly_full_objects_do_not_wait_for_a_pause() {
        for kind in [Kind::Index, Kind::Rollup] {
            let mut day = Day::default();
            (0..3).for_each(|_| day.add(kind, Part::WHOLE, limits().derived_rows(kind) * 2 / 5));
            assert_eq!(
                day.start_merges()
                    .iter()
                    .map(|job| should_cut(job, limits()))
                    .collect_vec(),
                [true]
            );
        }
    }

    #[test]
    fn summaries_that_are_built_too_large_to_merge_do_not_pile_up() {
        let mut day = Day::default();
        (0..3).for_each(|_| {
            day.add(
                Kind::Summary,
                Part::WHOLE,
                limits().derived_rows(Kind::Summary) * 3 / 5,
            )
        });
        for _ in 0..2 {
            let jobs = day.start_merges();
            assert!(jobs.len() == 1 && should_cut(&jobs[0], limits()));
        }
    }

    #[test]
    fn parts_that_are_due_together_merge_a_few_at_a_time() {
        let mut day = Day::default();
        for part in Part::WHOLE.divide(256).chain(Part::WHOLE.divide(16)) {
            (0..3).for_each(|_| day.add(Kind::Index, part, 1_000_000));
        }
        let started = day
            .start_merges()
            .iter()
            .map(|job| job.inputs[0].part.peers())
            .collect_vec();
        assert_eq!(
            started,
            [[16; PARTS_AT_ONCE_MAX], [256; PARTS_AT_ONCE_MAX]].concat()
        );
        assert_eq!(day.start_merges(), []);
    }
}
