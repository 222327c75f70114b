//! The policy against made-up workloads, with merges that take time and compete for slots.
//!
//! A file is a set of equal *grains*, each standing for many rows of one time and service.
//! `cargo test --release -p stratum-compact simulation -- --nocapture` prints the figures.

use std::{
    collections::{BTreeMap, HashMap, HashSet},
    ops::Range,
    sync::{Arc, LazyLock},
};

use itertools::Itertools;
use rand::{Rng, SeedableRng, distr::weighted::WeightedIndex, rngs::SmallRng, seq::SliceRandom};
use stratum_model::{
    DAY, Entry, HOUR, MINUTE, Nanos, SECOND, ServiceRange, TimeRange, TimeRanges, Version,
};

use super::{Cuts, Job, Limits, Observer, Step, backlog, levels::is_final, made_up_file, plan};
use crate::{
    Config,
    derive::described_anew,
    slots::{Slot, admit},
};

const START: Nanos = 20_000 * DAY + 13 * HOUR + 77 * SECOND;
const ROW_BYTES: u64 = 35;
const MERGE_NANOS_PER_ROW: i64 = 2_000;
const SUMMARY_NANOS_PER_ROW: i64 = 2_000;
/// GETs, a PUT and a swap.
const MERGE_WAITS: Nanos = SECOND / 2;
const SERVICES: u32 = 3_000;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Grain {
    service: u32,
    time: Nanos,
    rows: u64,
}

impl Grain {
    fn is_alike(&self, other: &Self) -> bool {
        (self.service, self.time / MINUTE) == (other.service, other.time / MINUTE)
    }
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
    /// Between plans.
    tick: Nanos,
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
    tick: SECOND / 4,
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
    /// The same in 99 cases of 100, for a service and a time that are drawn by their rows. Large files of that service
    /// alone are left out: 15 minutes of the busiest of Kestrel's are 4 GB, and so 25 of those.
    settled_shared_files_per_query: usize,
    /// Those of `newest_files` of the last hour that are merged, and span over half an hour.
    late_files: usize,
    /// The same, for all the time that a quiet service has data.
    settled_files_per_quiet_service: usize,
    /// The same, for one instant of four services, as a trace is.
    settled_files_per_trace: usize,
    /// From its first merge until a row is summarized, in 9 cases of 10.
    summary_seconds: usize,
    /// Of data files that merges wrote.
    puts_per_second: u64,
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
    summary_seconds: Vec<usize>,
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
    fn add(&mut self, mut grains: Vec<Grain>, state: &Entry) {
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

    fn tick(&mut self, config: Config, tick: Nanos) {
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

    fn check_settled(&self) {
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

    fn files_to_read(&self, service: u32, until: Nanos, length: Nanos) -> usize {
        self.files_of(service, until, length).count()
    }

    fn files_of(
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

/// In order. Like real ones, they share beginnings and use few letters.
static NAMES: LazyLock<Vec<String>> = LazyLock::new(|| {
    let teams = "auth billing card checkout data fraud fx infra kyc ledger loan mobile notify \
                 payments payout risk search settlement tax wallet";
    let jobs = "api cache consumer db export gateway indexer proxy scheduler worker";
    let names = itertools::iproduct!(teams.split(' '), jobs.split(' '), 0..SERVICES / 200);
    let names = names.map(|(team, job, number)| format!("{team}-{job}-{number}"));
    names.sorted().collect()
});

/// Zipf traffic.
fn service(random: &mut SmallRng) -> u32 {
    service_of_rank(f64::from(SERVICES).powf(random.random()) as u32)
}

/// The busy ones are anywhere in the alphabet.
fn service_of_rank(rank: u32) -> u32 {
    rank * 1_237 % SERVICES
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
            cores: if self.memory_bytes < 8 << 30 { 4 } else { 8 },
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
        let (mut newest, mut late) = ([Vec::new(), Vec::new()], Vec::new());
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
                world.add(grains, &made_up_file(0, 0));
            }
            world.tick(config, self.tick);
            if places.len() < self.flushes() / 5 {
                newest[0].push(world.files_to_read(service(random), world.now, 15 * MINUTE));
                let files = world
                    .files_of(service(random), world.now, HOUR)
                    .collect_vec();
                let is_long = |times: TimeRange| times.max - times.min > HOUR / 2;
                newest[1].push(files.len());
                late.push(
                    files
                        .iter()
                        .filter(|it| it.covered && is_long(it.times.hull()))
                        .count(),
                );
            }
        }
        let last_write = world.now;
        // As a node's status counts it.
        while backlog(&world.files, world.now, Limits::within(self.memory_bytes))
            + world.running.iter().flatten().count()
            > 0
        {
            world.tick(config, self.tick);
            assert!(world.now < last_write + HOUR, "merging does not end");
        }
        world.check_settled();
        let all = Vec::from_iter(
            world
                .files
                .iter()
                .flat_map(|it| &world.contents[&it.object.unique].1),
        );
        let by_rows = WeightedIndex::new(all.iter().map(|it| it.rows)).unwrap();
        let shared_files = |grain: &Grain| {
            let files = world.files_of(grain.service, grain.time, 15 * MINUTE);
            files
                .filter(|it| !is_final(it, Limits::within(self.memory_bytes)))
                .count()
        };
        let by_rows = random.clone().sample_iter(by_rows).take(1_000);
        let by_rows = by_rows
            .map(|it| shared_files(all[it]))
            .sorted_unstable()
            .collect_vec();
        // Here each minute of each service counts alike.
        let grains_of = |file: &Arc<Entry>| {
            let grains = world.contents[&file.object.unique].1.iter();
            grains.dedup_by(|a, b| a.is_alike(b))
        };
        let grains = Vec::from_iter(world.files.iter().flat_map(grains_of));
        let grains =
            Vec::from_iter((0..1_000).map(|_| grains[random.random_range(0..grains.len())]));
        let of_quiet = |rank| world.files_to_read(service_of_rank(rank), last_write, DAY);
        let of_trace = |four: &[&Grain]| {
            let of_service = |it: &&Grain| world.files_to_read(it.service, four[0].time, 0);
            four.iter().map(of_service).sum()
        };
        Report {
            rewrites: (world.rows_rewritten as f64 / world.rows_written as f64 * 100.0).round()
                / 100.0,
            newest_files: newest.map(ninth_decile),
            settle_seconds: (world.now - last_write) / SECOND,
            settled_files: world.files.len(),
            settled_files_per_query: ninth_decile(
                grains
                    .iter()
                    .map(|grain| world.files_to_read(grain.service, grain.time, 15 * MINUTE))
                    .collect(),
            ),
            settled_shared_files_per_query: by_rows[990],
            late_files: ninth_decile(late),
            settled_files_per_quiet_service: ninth_decile((1_000..1_200).map(of_quiet).collect()),
            settled_files_per_trace: ninth_decile(grains.chunks(4).map(of_trace).collect()),
            summary_seconds: ninth_decile(world.summary_seconds.clone()),
            puts_per_second: (world.files_made - self.flushes() as u64) / self.seconds as u64,
        }
    }
}

fn ninth_decile(mut values: Vec<usize>) -> usize {
    values.sort_unstable();
    values.get(values.len() * 9 / 10).copied().unwrap_or(0)
}

/// The bounds are in the order of [`Report`]'s first fields.
#[track_caller]
fn check(
    workload: Workload,
    rewrites: f64,
    newest_files: [usize; 2],
    seconds: i64,
    files: usize,
    per_query: usize,
) -> Report {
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
    assert!(outcome.settled_shared_files_per_query <= 2 * per_query);
    outcome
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
        [60, 80],
        25,
        35,
        6,
    );
}

#[test]
fn live_120k() {
    check(
        Workload {
            live_rows_per_second: 120_000,
            ..LIVE
        },
        4.0,
        [75, 95],
        220,
        95,
        6,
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
        3.9,
        [95, 120],
        420,
        240,
        8,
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
    let report = check(
        Workload {
            live_rows_per_second: 1_500_000,
            ..kestrel
        },
        3.7,
        [260, 280],
        180,
        360,
        4,
    );
    assert!(report.settled_files_per_quiet_service <= 3 && report.settled_files_per_trace <= 12);
    assert!(report.summary_seconds <= 16 && report.puts_per_second <= 22);
    assert!(report.late_files <= 45);
}

/// As long as its widest pool, that of late rows. A month is 120 of these; docs/sizing.md has the figures.
#[test]
#[ignore = "takes ten minutes"]
fn six_hours_of_kestrel() {
    let hours = Workload {
        seconds: 6 * 3_600,
        flushes_per_second: 32.0,
        live_rows_per_second: 1_500_000,
        wrong_clocks: false,
        compactors: 4,
        memory_bytes: 8 << 30,
        tick: SECOND,
        ..LIVE
    };
    println!("{:?}", hours.run(1));
}

/// A scale model: with `--memory 160MiB`, files are a 25th of their full size.
#[test]
fn a_small_compactor_also_lays_an_hour_out_by_service() {
    // The last two leave a pair of large files behind two tiny ones.
    for seed in (0..20).chain([146, 186]) {
        let model = Workload {
            seconds: 30 + seed as i64 % 20 * 10,
            flushes_per_second: 2.0,
            live_rows_per_second: 20_000,
            lateness_max: 0,
            wrong_clocks: false,
            compactors: 1,
            memory_bytes: 62 << 20,
            ..LIVE
        };
        let files = model.run(seed).settled_files_per_quiet_service;
        assert!(files <= 3, "a service is in {files} files with seed {seed}");
    }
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
        4.0,
        [95, 100],
        180,
        40,
        4,
    );
    check(
        Workload {
            flushes_per_second: 500.0,
            ..swarm
        },
        4.1,
        [580, 590],
        180,
        40,
        4,
    );
}

#[test]
fn history_in_any_order() {
    let cases = [
        (Order::Oldest, 2.2, 26, 40),
        (Order::Shuffled, 3.4, 40, 56),
        (Order::Scattered, 3.1, 90, 35),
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
            [60, 60],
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
            ..LIVE
        };
        workload.run(seed);
    }
}
