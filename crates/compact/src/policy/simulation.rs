//! The policy against made-up workloads, with merges that take time and compete for slots.
//!
//! A file is a set of equal *grains*, each standing for many rows of one time and service.
//! `cargo test --release -p stratum-compact simulation -- --nocapture` prints the figures.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    ops::Range,
    sync::Arc,
};

use itertools::Itertools;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::SliceRandom};
use stratum_model::{
    DAY, Entry, HOUR, MINUTE, Nanos, SECOND, ServiceRange, TimeRange, TimeRanges, Version,
};

use super::{Cuts, Job, Limits, Observer, backlog, made_up_file, plan};
use crate::{
    Config,
    slots::{Slot, admit},
};

const START: Nanos = 20_000 * DAY + 13 * HOUR + 77 * SECOND;
const TICK: Nanos = SECOND / 4;
const ROW_BYTES: u64 = 35;
const MERGE_NANOS_PER_ROW: i64 = 2_000;
/// GETs, a PUT and a swap.
const MERGE_WAITS: Nanos = SECOND / 2;
const SERVICES: u32 = 3_000;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Grain {
    service: u32,
    time: Nanos,
    rows: u64,
}

#[derive(Clone, Copy)]
struct Workload {
    seconds: i64,
    flushes_per_second: f64,
    live_rows_per_second: u64,
    /// Sent evenly over the run, for the 14 days before it.
    history_rows: u64,
    history_order: Order,
    /// Of the live rows, 1% are late by up to this much.
    lateness_max: Nanos,
    /// Whether 1% are three hours slow, and 1% are ten minutes fast.
    wrong_clocks: bool,
    compactors: usize,
    memory_bytes: u64,
}

#[derive(Clone, Copy)]
enum Order {
    Oldest,
    /// Each flush holds one stretch of time, but they come in any order.
    Shuffled,
    /// Every flush holds rows from anywhere.
    Scattered,
}

const LIVE: Workload = Workload {
    seconds: 3_700,
    flushes_per_second: 6.0,
    live_rows_per_second: 0,
    history_rows: 0,
    history_order: Order::Oldest,
    lateness_max: 6 * HOUR,
    wrong_clocks: true,
    compactors: 2,
    memory_bytes: 2 << 30,
};

#[derive(Debug, Default)]
struct Report {
    rewrites: f64,
    /// The most files that may hold a service in the last 15 minutes, and in the last hour, in 9
    /// cases of 10.
    newest_files: [usize; 2],
    settle_seconds: i64,
    settled_files: usize,
    /// The same, once settled, for any 15 minutes that hold data.
    settled_files_per_query: usize,
}

#[derive(Default)]
struct World {
    now: Nanos,
    version: u64,
    files: Vec<Arc<Entry>>,
    /// By `unique`: when each file appeared, and what it holds.
    contents: HashMap<u64, (Nanos, Vec<Grain>)>,
    taken: HashSet<u64>,
    /// For each compactor, its merges and from when to when they want a core.
    running: Vec<Vec<(Range<Nanos>, Job, Slot)>>,
    files_made: u64,
    rows_written: u64,
    rows_rewritten: u64,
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
    fn add(&mut self, grains: Vec<Grain>, merges: u8) {
        self.files_made += 1;
        let (rows, unique) = (grains.iter().map(|grain| grain.rows).sum(), self.files_made);
        let services = || grains.iter().map(|grain| grain.service);
        let mut file = Entry {
            rows,
            times: TimeRanges::of_times(grains.iter().map(|grain| grain.time)),
            services: ServiceRange::new(
                &name(services().min().unwrap()),
                &name(services().max().unwrap()),
            ),
            covered: merges > 0,
            summarized: merges > 0,
            merges,
            ..made_up_file(unique, rows * ROW_BYTES)
        };
        file.object.began = Version(self.version);
        self.files.push(file.into());
        self.contents.insert(unique, (self.now, grains));
    }

    fn finish(&mut self, job: &Job, limits: Limits) {
        self.version += 1;
        let inputs: HashSet<_> = job.inputs.iter().map(|input| input.object.unique).collect();
        self.files
            .retain(|file| !inputs.contains(&file.object.unique));
        let mut grains: Vec<_> = inputs
            .iter()
            .flat_map(|input| self.contents.remove(input).unwrap().1)
            .collect();
        grains.sort_unstable();
        let cuts = Cuts::new(job, grains.iter().map(|grain| grain.time).collect(), limits);
        let mut windows = BTreeMap::<_, Vec<(u64, Vec<Grain>)>>::new();
        for grain in grains {
            self.rows_rewritten += grain.rows;
            let files = windows.entry(cuts.window_of(grain.time)).or_default();
            if files
                .last()
                .is_none_or(|(bytes, _)| *bytes >= cuts.file_bytes_max)
            {
                files.push(Default::default());
            }
            let (bytes, grains) = files.last_mut().unwrap();
            *bytes += grain.rows * ROW_BYTES;
            grains.push(grain);
        }
        let merges = job
            .inputs
            .iter()
            .map(|input| input.merges)
            .max()
            .unwrap()
            .saturating_add(1);
        windows
            .into_values()
            .flatten()
            .for_each(|(_, grains)| self.add(grains, merges));
    }

    fn tick(&mut self, config: Config) {
        self.now += TICK;
        let (now, limits) = (self.now, Limits::within(config.memory_bytes));
        for compactor in 0..self.running.len() {
            let ended: Vec<_> = self.running[compactor]
                .extract_if(.., |(busy, ..)| busy.end + MERGE_WAITS / 2 <= now)
                .collect();
            ended
                .iter()
                .for_each(|(_, job, _)| self.finish(job, limits));
            let jobs = plan(&self.files, now, limits, &mut Knowledge(self));
            for (busy, _, slot) in &mut self.running[compactor] {
                slot.wants_core = now < busy.end && (slot.wants_core || busy.start <= now);
            }
            for (job, slot) in admit(
                jobs,
                self.running[compactor].iter().map(|job| job.2).collect(),
                config,
            ) {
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
                let end = start + (job.bytes() / ROW_BYTES) as i64 * MERGE_NANOS_PER_ROW;
                self.running[compactor].push((fetched..end, job, slot));
            }
            let memory_bytes: u64 = self.running[compactor]
                .iter()
                .map(|job| job.1.memory_bytes())
                .sum();
            assert!(memory_bytes <= config.memory_bytes);
        }
    }

    fn check_settled(&self) {
        assert_eq!(
            self.files.iter().map(|file| file.rows).sum::<u64>(),
            self.rows_written
        );
        for file in &self.files {
            assert!(
                file.merges > 0
                    && TimeRange::window(file.times.hull().min, DAY).covers(file.times.hull())
            );
        }
    }

    fn files_to_read(&self, service: u32, until: Nanos, length: Nanos) -> usize {
        let (name, times) = (
            name(service),
            TimeRange {
                min: until - length,
                max: until,
            },
        );
        self.files
            .iter()
            .filter(|file| file.times.overlaps(times) && file.services.may_contain(&name))
            .count()
    }
}

fn name(service: u32) -> String {
    format!("{service:04}")
}

/// Zipf traffic, with the busy services anywhere in the alphabet.
fn service(random: &mut SmallRng) -> u32 {
    (f64::from(SERVICES).powf(random.random()) as u32 * 1_237) % SERVICES
}

impl Workload {
    fn flushes(self) -> usize {
        (self.seconds as f64 * self.flushes_per_second) as usize
    }

    /// One flushed file. It is the `place`th of all, by the time of its history.
    fn flush(self, now: Nanos, place: usize, random: &mut SmallRng) -> Vec<Grain> {
        let live_rows = (self.live_rows_per_second as f64 / self.flushes_per_second) as u64;
        let rows = live_rows + self.history_rows / self.flushes() as u64;
        let grains = (rows / 200).clamp(rows.min(4), 100);
        let stretch = 14 * DAY / self.flushes() as i64;
        let grain = |_| {
            let time = match (
                random.random_range(0..rows) < live_rows,
                random.random_range(0..100),
            ) {
                (true, 0) => now - random.random_range(0..=self.lateness_max),
                (true, 1) if self.wrong_clocks => now - 3 * HOUR,
                (true, 2) if self.wrong_clocks => now + 10 * MINUTE,
                (true, _) => now - random.random_range(0..SECOND),
                (false, _) => match self.history_order {
                    Order::Scattered => START - random.random_range(0..14 * DAY),
                    _ => {
                        START - 14 * DAY + place as i64 * stretch + random.random_range(0..stretch)
                    }
                },
            };
            Grain {
                service: service(random),
                time,
                rows: rows / grains,
            }
        };
        (0..grains).map(grain).collect()
    }

    fn run(self, seed: u64) -> Report {
        let random = &mut SmallRng::seed_from_u64(seed);
        let config = Config {
            memory_bytes: self.memory_bytes,
            cores: 4,
        };
        let mut world = World {
            now: START,
            running: vec![Vec::new(); self.compactors],
            ..World::default()
        };
        let mut places: Vec<_> = (0..self.flushes()).rev().collect();
        if let Order::Shuffled = self.history_order {
            places.shuffle(random);
        }
        let mut newest = [Vec::new(), Vec::new()];
        while !places.is_empty() {
            let due =
                ((world.now - START) as f64 / SECOND as f64 * self.flushes_per_second) as usize;
            for place in places
                .split_off(self.flushes().saturating_sub(due))
                .into_iter()
                .rev()
            {
                let grains = self.flush(world.now, place, random);
                world.rows_written += grains.iter().map(|grain| grain.rows).sum::<u64>();
                world.version += 1;
                world.add(grains, 0);
            }
            world.tick(config);
            if places.len() < self.flushes() / 5 {
                newest[0].push(world.files_to_read(service(random), world.now, 15 * MINUTE));
                newest[1].push(world.files_to_read(service(random), world.now, HOUR));
            }
        }
        let last_write = world.now;
        // As a node's status counts it.
        while backlog(&world.files, world.now, Limits::within(self.memory_bytes))
            + world.running.iter().flatten().count()
            > 0
        {
            world.tick(config);
            assert!(world.now < last_write + HOUR, "merging does not end");
        }
        world.check_settled();
        let grains: Vec<_> = world
            .files
            .iter()
            .flat_map(|file| &world.contents[&file.object.unique].1)
            .collect();
        let grains = (0..1_000).map(|_| grains[random.random_range(0..grains.len())]);
        Report {
            rewrites: (world.rows_rewritten as f64 / world.rows_written as f64 * 100.0).round()
                / 100.0,
            newest_files: newest.map(ninth_decile),
            settle_seconds: (world.now - last_write) / SECOND,
            settled_files: world.files.len(),
            settled_files_per_query: ninth_decile(
                grains
                    .map(|grain| world.files_to_read(grain.service, grain.time, 15 * MINUTE))
                    .collect(),
            ),
        }
    }
}

fn ninth_decile(mut values: Vec<usize>) -> usize {
    values.sort_unstable();
    values[values.len() * 9 / 10]
}

/// The bounds are in the order of [`Report`]'s fields.
#[track_caller]
fn check(
    workload: Workload,
    rewrites: f64,
    newest_files: [usize; 2],
    seconds: i64,
    files: usize,
    per_query: usize,
) {
    let outcome = workload.run(1);
    println!(
        "{}: {outcome:?}",
        std::thread::current().name().unwrap_or_default()
    );
    assert!(outcome.rewrites <= rewrites);
    assert!(
        outcome.newest_files[0] <= newest_files[0] && outcome.newest_files[1] <= newest_files[1]
    );
    assert!(outcome.settle_seconds <= seconds);
    assert!(outcome.settled_files <= files && outcome.settled_files_per_query <= per_query);
}

const HISTORY: Workload = Workload {
    seconds: 300,
    history_rows: 160_000_000,
    compactors: 3,
    ..LIVE
};

#[test]
fn a_trickle() {
    // Until just before midnight, so that the day ends while it settles.
    let seconds = (DAY - START % DAY) / SECOND - 1;
    let laptop = Workload {
        seconds,
        live_rows_per_second: 1,
        compactors: 1,
        wrong_clocks: false,
        ..LIVE
    };
    check(
        Workload {
            flushes_per_second: 0.05,
            ..laptop
        },
        150.0,
        [3, 4],
        15,
        1,
        1,
    );
    check(
        Workload {
            flushes_per_second: 1.0,
            live_rows_per_second: 10,
            ..laptop
        },
        35.0,
        [11, 13],
        15,
        1,
        1,
    );
}

#[test]
fn live_40k() {
    check(
        Workload {
            live_rows_per_second: 40_000,
            ..LIVE
        },
        4.1,
        [40, 60],
        25,
        35,
        14,
    );
}

#[test]
fn live_120k() {
    check(
        Workload {
            live_rows_per_second: 120_000,
            ..LIVE
        },
        3.2,
        [60, 90],
        25,
        80,
        20,
    );
}

#[test]
fn live_320k() {
    check(
        Workload {
            live_rows_per_second: 320_000,
            compactors: 3,
            ..LIVE
        },
        2.3,
        [100, 200],
        25,
        220,
        48,
    );
}

#[test]
fn kestrel() {
    let kestrel = Workload {
        seconds: 1_200,
        flushes_per_second: 32.0,
        compactors: 4,
        memory_bytes: 8 << 30,
        ..LIVE
    };
    check(
        Workload {
            live_rows_per_second: 1_500_000,
            ..kestrel
        },
        2.1,
        [300, 320],
        25,
        270,
        60,
    );
}

#[test]
fn five_hundred_ingesters() {
    let swarm = Workload {
        seconds: 1_200,
        live_rows_per_second: 160_000,
        ..LIVE
    };
    check(
        Workload {
            flushes_per_second: 500.0 / 30.0,
            ..swarm
        },
        3.2,
        [95, 100],
        25,
        40,
        16,
    );
    check(
        Workload {
            flushes_per_second: 500.0,
            ..swarm
        },
        4.1,
        [560, 560],
        25,
        40,
        18,
    );
}

#[test]
fn history_in_any_order() {
    let cases = [
        (Order::Oldest, 2.2, 25, 40),
        (Order::Shuffled, 3.4, 40, 56),
        (Order::Scattered, 3.4, 45, 50),
    ];
    for (history_order, rewrites, seconds, files) in cases {
        check(
            Workload {
                history_order,
                ..HISTORY
            },
            rewrites,
            [15, 22],
            seconds,
            files,
            4,
        );
        check(
            Workload {
                history_order,
                live_rows_per_second: 40_000,
                ..HISTORY
            },
            rewrites,
            [52, 52],
            seconds,
            files,
            4,
        );
    }
}

#[test]
fn any_workload_settles_with_every_row() {
    for seed in 0..200 {
        let random = &mut SmallRng::seed_from_u64(seed);
        let mut magnitude = |max: f64| 10f64.powf(random.random_range(0.0..max));
        let workload = Workload {
            seconds: 10 * magnitude(1.3) as i64,
            flushes_per_second: magnitude(1.5),
            live_rows_per_second: 40 * magnitude(3.3) as u64,
            history_rows: magnitude(6.0) as u64,
            history_order: [Order::Oldest, Order::Shuffled, Order::Scattered][seed as usize % 3],
            lateness_max: SECOND * magnitude(6.0) as i64,
            wrong_clocks: seed % 2 == 0,
            compactors: magnitude(0.6) as usize,
            memory_bytes: (64 << 20) * magnitude(2.0) as u64,
        };
        workload.run(seed);
    }
}
