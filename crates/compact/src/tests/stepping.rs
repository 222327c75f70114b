//! The policy's jobs run one at a time, with no waiting, and the store is checked between them.

use std::collections::{HashMap, HashSet};

use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use stratum_format::{Grain, IndexFooter, Key, RollupFooter, derived::verified};
use stratum_memory::job::Pool;
use stratum_model::{MINUTE, Rederiving, SECOND, TraceId, Value};

use super::*;
use crate::policy::Observer;

/// So small that a few thousand rows make several files, and indexes are cut into parts.
const MEMORY_BYTES: u64 = 400 << 10;

/// Every file is as old as the time since it was first asked about.
#[derive(Default)]
struct Clock {
    now: Nanos,
    first_seen: HashMap<ObjectName, Nanos>,
}

impl Observer for Clock {
    fn is_taken(&self, _: &Entry) -> bool {
        false
    }

    fn age(&mut self, file: &Entry) -> Nanos {
        self.now
            - *self
                .first_seen
                .entry(file.object.clone())
                .or_insert(self.now)
    }
}

impl Cluster {
    pub(super) async fn snapshot(&self) -> Snapshot {
        self.catalog.snapshot(None).await.unwrap()
    }

    async fn plan(&self, memory_bytes: u64, clock: &mut Clock) -> Vec<Job> {
        let (snapshot, tenant) = (self.snapshot().await, Tenant::default());
        let days = snapshot.days(&tenant, Signal::Logs).into_keys();
        let all = days.flat_map(|day| snapshot.of_day(&tenant, Signal::Logs, day));
        let all = all.chain(snapshot.uncovered(&tenant, Signal::Logs, TimeRange::ALL));
        let limits = Limits::within(memory_bytes);
        policy::plan(&Vec::from_iter(all), self.noon, limits, clock)
    }

    async fn run(&self, job: &Job, memory_bytes: u64) {
        // A budget below any node's only serves to make small files.
        let worker = Worker {
            memory: Pool::new(memory_bytes.max(Limits::LONE_JOB_BYTES_MIN)),
            ..self.worker(memory_bytes)
        };
        let outcome = worker
            .run(job, Nanos::MIN, false, &Default::default())
            .await;
        outcome.unwrap();
    }

    /// Returns the jobs that it took.
    async fn settle(&self, memory_bytes: u64) -> Vec<Job> {
        let (mut clock, mut done) = (Clock::default(), Vec::new());
        loop {
            self.plan(memory_bytes, &mut clock).await;
            clock.now += HOUR;
            let jobs = self.plan(memory_bytes, &mut clock).await;
            if jobs.is_empty() {
                return done;
            }
            for job in &jobs {
                self.run(job, memory_bytes).await;
            }
            done.extend(jobs);
        }
    }

    /// Rows within ten minutes of `time`, each of a trace of its own. Returns the traces' keys.
    async fn flush_traced(&self, time: Nanos, rows: usize, random: &mut SmallRng) -> Vec<Key> {
        let log = |_| Log {
            time: self.noon + time + random.random_range(0..10 * MINUTE),
            trace_id: TraceId::from_bytes(&random.random::<[u8; 16]>()),
            ..Log::default()
        };
        let logs = Vec::from_iter((0..rows).map(log));
        let keys = logs
            .iter()
            .filter_map(|log| log.trace_id.map(Key::of_trace));
        let keys = keys.collect();
        self.flush_logs(logs.into_iter()).await;
        keys
    }

    /// The rows that the rollups count, as a query sees them.
    pub(super) async fn rolled_up(&self, snapshot: &Snapshot) -> u64 {
        let mut rows = 0;
        for entry in entries(snapshot, Kind::Rollup) {
            let whole = self.store.get(&entry.object, entry.bytes).await.unwrap();
            let part = |extent| verified(&entry.object, &whole, extent).unwrap();
            let footer = RollupFooter::decode(&entry, &part(entry.footer)).unwrap();
            for block in footer.blocks().iter().filter(|it| it.grain == Grain::Hour) {
                let counts = footer.counts(block, &part(block.extent), &[block.times], |_| true);
                rows += counts.unwrap().weights().sum::<i64>() as u64;
            }
        }
        rows
    }

    /// How many of `keys` the indexes have.
    async fn indexed(&self, snapshot: &Snapshot, keys: &[Key]) -> usize {
        let (keys, mut found) = (BTreeSet::from_iter(keys.iter().copied()), HashSet::new());
        let keys = Vec::from_iter(keys);
        for entry in entries(snapshot, Kind::Index) {
            let whole = self.store.get(&entry.object, entry.bytes).await.unwrap();
            let part = |extent| verified(&entry.object, &whole, extent).unwrap();
            let footer = IndexFooter::decode(&entry, &part(entry.footer)).unwrap();
            let blocks = keys.iter().filter_map(|&key| footer.block_of(key));
            for block in BTreeSet::from_iter(blocks) {
                let hits = footer
                    .services()
                    .find(&entry, block, &part(block.extent), &keys);
                let hits = hits.unwrap().into_iter().map(|hit| hit.key);
                found.extend(hits.filter(|key| entry.part.contains(key.position())));
            }
        }
        found.len()
    }
}

fn covered_rows(snapshot: &Snapshot) -> u64 {
    let covered = entries(snapshot, Kind::Data).filter(|file| file.covered);
    covered.map(|file| file.rows).sum()
}

#[tokio::test(start_paused = true)]
async fn an_input_is_lost_only_if_the_catalog_still_lists_it() {
    let (cluster, random) = (Cluster::start().await, &mut SmallRng::seed_from_u64(1));
    let (mut clock, memory_bytes) = (Clock::default(), 256 << 20);
    for is_merged in [true, false] {
        cluster.flush_traced(0, 10, random).await;
        cluster.plan(memory_bytes, &mut clock).await;
        clock.now += HOUR;
        let jobs = cluster.plan(memory_bytes, &mut clock).await;
        let job = jobs.iter().find(|it| it.step == Step::First).unwrap();
        if is_merged {
            cluster.run(job, memory_bytes).await;
        }
        let input = job.inputs[0].object.clone();
        cluster.store.delete(&[input]).await.unwrap();
        let fetched = cluster.worker(memory_bytes).get(job).await;
        assert_eq!(
            fetched.ok().map(|it| it.is_none()),
            is_merged.then_some(true)
        );
    }
}

/// Jobs run long after they were planned, as a stalled compactor's do, and objects are condemned
/// while others are being replaced.
#[tokio::test(start_paused = true)]
async fn each_row_is_counted_once_at_every_step_of_deriving_again() {
    let mut steps = Vec::new();
    for seed in 0..6 {
        let (cluster, random) = (Cluster::start().await, &mut SmallRng::seed_from_u64(seed));
        let (mut clock, mut planned, mut keys) = (Clock::default(), Vec::new(), Vec::new());
        for _ in 0..250 {
            clock.now += 5 * SECOND;
            let (snapshot, tenant) = (cluster.snapshot().await, Tenant::default());
            match random.random_range(0..12) {
                0 | 1 => {
                    let time = random.random_range(0..4) * HOUR;
                    keys.extend(cluster.flush_traced(time, 700, random).await);
                }
                2 => {
                    let day = TimeRange::window(cluster.noon, DAY);
                    let kind = *[Kind::Index, Kind::Rollup].choose(random).unwrap();
                    let all = snapshot.of_day(&tenant, Signal::Logs, day);
                    let of_kind = Vec::from_iter(all.filter(|it| it.object.kind == kind));
                    if let Some(object) = of_kind.choose(random) {
                        cluster.catalog.rederive(object).await.unwrap();
                    }
                }
                3..6 => {
                    planned.drain(..planned.len().saturating_sub(2));
                    planned.extend(cluster.plan(MEMORY_BYTES, &mut clock).await);
                }
                _ if planned.is_empty() => {}
                _ => {
                    let job: Job = planned.remove(random.random_range(0..planned.len()));
                    cluster.run(&job, MEMORY_BYTES).await;
                    steps.push(job.step);
                }
            }
            let snapshot = cluster.snapshot().await;
            let covered = covered_rows(&snapshot);
            assert_eq!(cluster.rolled_up(&snapshot).await, covered, "seed {seed}");
            let indexed = cluster.indexed(&snapshot, &keys).await;
            assert_eq!(indexed as u64, covered, "seed {seed}");
        }
        cluster.settle(MEMORY_BYTES).await;
        let snapshot = cluster.snapshot().await;
        assert_eq!(cluster.rolled_up(&snapshot).await, keys.len() as u64);
        assert_eq!(cluster.indexed(&snapshot, &keys).await, keys.len());
        let mut all = Kind::ALL.into_iter().flat_map(|it| entries(&snapshot, it));
        assert!(all.all(|entry| entry.rederiving.is_none()));
    }
    let count = |step| steps.iter().filter(|it| **it == step).count();
    assert!(count(Step::Rederive) >= 10 && count(Step::Replace) >= 3);
}

#[tokio::test(start_paused = true)]
async fn a_lost_object_costs_only_the_files_of_its_times_and_the_others_stay_in_use() {
    for kind in [Kind::Index, Kind::Rollup] {
        let (cluster, random) = (Cluster::start().await, &mut SmallRng::seed_from_u64(1));
        let (mut clock, mut keys) = (Clock::default(), Vec::new());
        for hour in 0..5 {
            keys.extend(cluster.flush_traced(hour * HOUR, 1_000, random).await);
            cluster.plan(1 << 30, &mut clock).await;
            clock.now += MINUTE;
            let jobs = cluster.plan(1 << 30, &mut clock).await;
            cluster.run(&jobs[0], 1 << 30).await;
        }
        let before = cluster.snapshot().await;
        let lost = entries(&before, kind).nth(2).unwrap();
        let names = std::slice::from_ref(&lost.object);
        cluster.store.delete(names).await.unwrap();
        cluster.catalog.rederive(&lost).await.unwrap();
        assert_eq!(counts(&cluster.snapshot().await), [5, 5, 5]);

        for step in [Step::Rederive, Step::Replace] {
            let mut jobs = cluster.plan(1 << 30, &mut clock).await;
            jobs.retain(|job| job.step == step);
            // A new rollup comes into use with the swap that drops the lost one.
            let inputs = 1 + usize::from((kind, step) == (Kind::Rollup, Step::Replace));
            assert_eq!((jobs.len(), jobs[0].inputs.len()), (1, inputs));
            let is_lost = jobs[0].inputs[0].rederiving == Some(Rederiving::Outgoing);
            assert_eq!(is_lost, step == Step::Replace);
            cluster.run(&jobs[0], 1 << 30).await;
        }
        let after = cluster.snapshot().await;
        assert_eq!(cluster.rolled_up(&after).await, 5_000);
        assert_eq!(cluster.indexed(&after, &keys).await, 5_000);
        let files = |snapshot| {
            BTreeSet::from_iter(entries(snapshot, Kind::Data).map(|it| it.object.clone()))
        };
        assert_eq!(files(&before), files(&after));
    }
}

#[tokio::test(start_paused = true)]
async fn a_row_a_second_into_each_past_day_adds_few_puts() {
    let puts = async |past_days: Nanos| {
        let (cluster, mut clock) = (Cluster::start().await, Clock::default());
        let mut jobs = Vec::new();
        // Long enough for each day to be covered twice on the way.
        for second in 0..2_100 {
            let live = (0..40).map(|row| second * SECOND + row);
            let late = (1..=past_days).map(|day| second * SECOND - day * DAY);
            cluster.flush(&Vec::from_iter(live.chain(late))).await;
            clock.now += SECOND;
            for job in cluster.plan(1 << 30, &mut clock).await {
                cluster.run(&job, 1 << 30).await;
                jobs.push(job);
            }
        }
        jobs.extend(cluster.settle(1 << 30).await);
        let snapshot = cluster.snapshot().await;
        let rows = 2_100 * (40 + past_days as u64);
        assert_eq!(cluster.rolled_up(&snapshot).await, rows);
        // Every object is either live, or was the input of a job.
        let live = Kind::ALL.into_iter().flat_map(|it| entries(&snapshot, it));
        let all = live.chain(jobs.into_iter().flat_map(|job| job.inputs));
        BTreeSet::from_iter(all.map(|entry| entry.object.clone())).len()
    };
    let (usual, late) = (puts(0).await, puts(25).await);
    println!("{late} PUTs, against {usual}");
    assert!(late * 2 <= usual * 3);
}

/// A summary folds rare keys together, so their counts could not be subtracted from it.
#[tokio::test(start_paused = true)]
async fn rows_leave_no_trace_in_a_summary_whose_slice_is_derived_again() {
    /// An access log, in which every line has words of its own. One in a hundred has a secret.
    fn lines(noon: Nanos, with_secrets: bool) -> impl Iterator<Item = Log<'static>> {
        let random = &mut SmallRng::seed_from_u64(1);
        let mut word = || String::from_iter((0..6).map(|_| random.random_range('g'..='z')));
        let line = |number: Nanos| Log {
            time: noon + number * SECOND / 1_000,
            body: match number % 100 {
                0 => Value::Text(format!("login with password {}", word()).into()),
                _ => Value::Text(format!("GET /shop/{}/{} ok", word(), word()).into()),
            },
            ..Log::default()
        };
        let lines = Vec::from_iter((0..110_000).map(line)).into_iter().zip(0..);
        lines.filter_map(move |(line, number)| (with_secrets || number % 100 > 0).then_some(line))
    }
    let settled = async |with_secrets| {
        let cluster = Cluster::start().await;
        cluster.flush_logs(lines(cluster.noon, with_secrets)).await;
        cluster.settle(1 << 30).await;
        cluster
    };
    let only = async |cluster: &Cluster, kind| {
        let all = Vec::from_iter(entries(&cluster.snapshot().await, kind));
        let [entry] = all.try_into().unwrap();
        let bytes = cluster.store.get(&entry.object, entry.bytes).await;
        (entry, bytes.unwrap())
    };
    let (purged, clean) = (settled(true).await, settled(false).await);
    let (summary, before) = only(&purged, Kind::Summary).await;
    let (_, expected) = only(&clean, Kind::Summary).await;
    assert!(before != expected);

    // The file is replaced by one without the rows, which takes its place among the sources.
    purged.catalog.rederive(&summary).await.unwrap();
    let (source, _) = only(&purged, Kind::Data).await;
    let (file, bytes) = only(&clean, Kind::Data).await;
    let object = purged.catalog.new_object(&Tenant::default(), Kind::Data);
    let rewritten = Entry {
        object: object.unwrap(),
        rederiving: source.rederiving,
        ..Entry::clone(&file)
    };
    purged.store.put(&rewritten.object, bytes).await.unwrap();
    let swap = purged.catalog.swap(vec![source], vec![rewritten]).await;
    swap.unwrap();
    purged.settle(1 << 30).await;
    assert!(only(&purged, Kind::Summary).await.1 == expected);
}

#[tokio::test(start_paused = true)]
async fn no_object_has_rows_of_two_retention_classes() {
    // The rows are three days old.
    for (days, rows_kept) in [(9, 300_000), (1, 200_000)] {
        let (cluster, policy) = (Cluster::start().await, super::rule_for_errors(None, days));
        let [errors, others] =
            [0, 1].map(|it| policy.classes(&Tenant::default(), Signal::Logs)[it].id);
        cluster.catalog.set_retention_policy(policy).await.unwrap();
        for flush in 0..3 {
            let log = |number: Nanos| Log {
                time: cluster.noon + flush * MINUTE + number,
                severity_number: if number % 3 == flush { 17 } else { 9 },
                trace_id: TraceId::from_bytes(&(number as u128 % 50 + 1).to_be_bytes()),
                ..Log::default()
            };
            cluster.flush_logs((0..100_000).map(log)).await;
            cluster.settle(1 << 30).await;
        }
        tokio::time::sleep(Duration::from_mins(2)).await;
        let snapshot = cluster.snapshot().await;
        assert_eq!(covered_rows(&snapshot), rows_kept);
        assert_eq!(cluster.rolled_up(&snapshot).await, rows_kept);
        for kind in [Kind::Data, Kind::Index, Kind::Rollup, Kind::Summary] {
            let classes = BTreeSet::from_iter(entries(&snapshot, kind).map(|it| it.class));
            let expected = [others, if days > 3 { errors } else { others }];
            assert_eq!(classes, expected.into(), "{kind:?}");
        }
        let of_class = entries(&snapshot, Kind::Data).filter(|it| it.class == errors);
        assert_eq!(of_class.map(|it| it.rows).sum::<u64>(), rows_kept - 200_000);
    }
}
