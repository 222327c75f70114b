//! A store's files and its compactors, which run the real policy on a simulated clock.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    ops::Range,
    sync::Arc,
};

use itertools::Itertools;
use stratum_model::{DAY, Entry, Nanos, SECOND, ServiceRange, TimeRange, TimeRanges, Version};

use super::workload::{Grain, NAMES};
use crate::{
    Config,
    derive::described_anew,
    policy::{Cuts, Job, Limits, Observer, Step, made_up_file, plan},
    slots::{Slot, admit},
};

const ROW_BYTES: u64 = 35;
const MERGE_NANOS_PER_ROW: i64 = 2_000;
const SUMMARY_NANOS_PER_ROW: i64 = 2_000;
/// GETs, a PUT and a swap.
const MERGE_WAITS: Nanos = SECOND / 2;

#[derive(Default)]
pub struct World {
    pub now: Nanos,
    pub version: u64,
    pub files: Vec<Arc<Entry>>,
    /// By `unique`: when each file appeared, and what it holds.
    pub contents: HashMap<u64, (Nanos, Vec<Grain>)>,
    pub taken: HashSet<u64>,
    /// For each compactor, its merges and from when to when they want a core.
    pub running: Vec<Vec<(Range<Nanos>, Job, Slot)>>,
    pub files_made: u64,
    pub rows_written: u64,
    pub rows_rewritten: u64,
    pub summary_seconds: Vec<usize>,
}

struct Knowledge<'a>(&'a World);

impl Observer for Knowledge<'_> {
    fn is_taken(&self, file: &Entry) -> bool {
        self.0.taken.contains(&file.object.unique)
    }

    fn age(&mut self, file: &Entry) -> Nanos {
        self.0.now - self.0.contents[&file.object.unique].0
    }
}

impl World {
    pub fn add(&mut self, mut grains: Vec<Grain>, state: &Entry) {
        self.files_made += 1;
        let (rows, unique) = (grains.iter().map(|grain| grain.rows).sum(), self.files_made);
        let services = || grains.iter().map(|grain| grain.service);
        let mut file = Entry {
            rows,
            times: TimeRanges::of_times(grains.iter().map(|grain| grain.time)),
            services: ServiceRange::new(
                &NAMES[services().min().unwrap() as usize],
                &NAMES[services().max().unwrap() as usize],
            ),
            covered: state.covered,
            summarized: state.summarized,
            merges: state.merges,
            ..made_up_file(unique, rows * ROW_BYTES)
        };
        file.object.began = Version(self.version);
        self.files.push(file.into());
        // A long run would otherwise hold too many.
        grains.dedup_by(|next, last| {
            let joins = next.is_alike(last) && state.merges > 2;
            last.rows += u64::from(joins) * next.rows;
            joins
        });
        self.contents.insert(unique, (self.now, grains));
    }

    fn finish(&mut self, job: &Job, limits: Limits) {
        self.version += 1;
        let inputs: HashSet<_> = job.inputs.iter().map(|input| input.object.unique).collect();
        self.files
            .retain(|file| !inputs.contains(&file.object.unique));
        self.taken.retain(|unique| !inputs.contains(unique));
        if job.step == Step::Summarize {
            let waited = |it: &u64| ((self.now - self.contents[it].0) / SECOND) as usize;
            self.summary_seconds.extend(inputs.iter().map(waited));
            return self.files.extend(described_anew(job).map(Arc::new));
        }
        assert!(job.inputs.iter().map(|it| it.summarized).all_equal());
        let mut grains: Vec<_> = inputs
            .iter()
            .flat_map(|input| self.contents.remove(input).unwrap().1)
            .collect();
        grains.sort_unstable();
        let by_service = grains.chunk_by(|one, other| one.service == other.service);
        let services = by_service.map(|same| {
            let rows = same.iter().map(|grain| grain.rows).sum();
            (NAMES[same[0].service as usize].clone(), rows)
        });
        let times = grains.iter().map(|grain| grain.time).collect();
        let cuts = Cuts::new(job, times, &services.collect_vec(), limits);
        let mut outputs = BTreeMap::<_, Vec<Grain>>::new();
        for grain in grains {
            self.rows_rewritten += grain.rows;
            let window = cuts.window_of(grain.time);
            let range = cuts.range_of(window, &NAMES[grain.service as usize]);
            outputs.entry((window, range)).or_default().push(grain);
        }
        for grains in outputs.into_values() {
            let state = Entry {
                covered: cuts.covers(grains[0].time),
                summarized: job.inputs[0].summarized,
                merges: job.merges(),
                ..made_up_file(0, 0)
            };
            self.add(grains, &state);
        }
    }

    pub fn tick(&mut self, config: Config, tick: Nanos) {
        self.now += tick;
        let (now, limits) = (self.now, Limits::within(config.memory_bytes));
        for compactor in 0..self.running.len() {
            let ended: Vec<_> = self.running[compactor]
                .extract_if(.., |(busy, ..)| busy.end + MERGE_WAITS / 2 <= now)
                .collect();
            ended
                .iter()
                .for_each(|(_, job, _)| self.finish(job, limits));
        }
        let mut jobs = plan(&self.files, now, limits, &mut Knowledge(self));
        let since = now - stratum_catalog::LIVE_AGE_MAX;
        let is_live = |file: &Arc<Entry>| !file.summarized && file.times.hull().max >= since;
        let live_since = self.files.iter().any(is_live).then_some(since);
        for compactor in 0..self.running.len() {
            jobs.retain(|job| !self.taken.contains(&job.inputs[0].object.unique));
            for (busy, _, slot) in &mut self.running[compactor] {
                slot.wants_core = now < busy.end && (slot.wants_core || busy.start <= now);
            }
            for (job, slot) in admit(
                jobs.clone(),
                self.running[compactor].iter().map(|job| job.2).collect(),
                config,
                live_since,
            )
            .0
            {
                assert!(
                    job.inputs
                        .iter()
                        .all(|input| self.taken.insert(input.object.unique)),
                    "merged twice"
                );
                let fetched = now + MERGE_WAITS / 2;
                let ends = self.running[compactor]
                    .iter()
                    .map(|(busy, ..)| busy.end)
                    .sorted_unstable();
                let start = ends
                    .rev()
                    .nth(config.cores - 1)
                    .map_or(fetched, |core_free| core_free.max(fetched));
                let end = start
                    + job.rows() as i64
                        * match job.step {
                            Step::Summarize => SUMMARY_NANOS_PER_ROW,
                            _ => MERGE_NANOS_PER_ROW,
                        };
                self.running[compactor].push((fetched..end, job, slot));
            }
            let memory_bytes: u64 = self.running[compactor]
                .iter()
                .map(|job| job.1.memory_bytes())
                .sum();
            assert!(
                memory_bytes <= config.memory_bytes,
                "{memory_bytes} of {} bytes, for {:?}",
                config.memory_bytes,
                self.running[compactor]
                    .iter()
                    .map(|it| (it.1.step, it.1.inputs.len()))
                    .collect_vec()
            );
        }
    }

    pub fn check_settled(&self) {
        assert_eq!(
            self.files.iter().map(|file| file.rows).sum::<u64>(),
            self.rows_written
        );
        for file in &self.files {
            assert!(
                file.covered
                    && TimeRange::window(file.times.hull().min, DAY).covers(file.times.hull())
            );
        }
    }

    pub fn files_to_read(&self, service: u32, until: Nanos, length: Nanos) -> usize {
        self.files_of(service, until, length).count()
    }

    pub fn files_of(
        &self,
        service: u32,
        until: Nanos,
        length: Nanos,
    ) -> impl Iterator<Item = &Arc<Entry>> {
        let (name, times) = (
            &NAMES[service as usize],
            TimeRange {
                min: until - length,
                max: until,
            },
        );
        self.files
            .iter()
            .filter(move |file| file.times.overlaps(times) && file.services.may_contain(name))
    }
}
