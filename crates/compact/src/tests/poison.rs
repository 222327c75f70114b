//! Data that needs far more memory than its entries suggest, and files that defeat a compactor.

use std::alloc::System;

use rand::{Rng, SeedableRng, rngs::SmallRng};
use stratum_memory::Metered;
use stratum_model::{SnapshotNumber, Value};

use super::*;
use crate::policy::LongAfter;

#[global_allocator]
static ALLOCATOR: Metered<System> = Metered(System);

const MEMORY_BYTES: u64 = 64 << 20;

impl Cluster {
    /// Runs each job on a new compactor, which knows only what the catalog says. Returns the step and
    /// the number of inputs of those that were stopped for their memory.
    async fn settle_with_restarts(&self) -> Vec<(Step, usize)> {
        self.settle_within(MEMORY_BYTES).await
    }

    async fn settle_within(&self, memory_bytes: u64) -> Vec<(Step, usize)> {
        let mut stopped = Vec::new();
        loop {
            let snapshot = self.snapshot().await;
            let all = Vec::from_iter(Kind::ALL.into_iter().flat_map(|it| entries(&snapshot, it)));
            let (now, limits) = (
                self.catalog.clock().unwrap().now,
                Limits::within(memory_bytes),
            );
            let jobs = policy::plan(&all, now, limits, &mut LongAfter);
            if jobs.is_empty() {
                return stopped;
            }
            for job in jobs {
                let worker = self.worker(memory_bytes);
                match worker.run(&job, 0, false, &Default::default()).await {
                    Err(JobError::Memory(_)) => stopped.push((job.step, job.inputs.len())),
                    outcome => outcome.unwrap(),
                }
            }
        }
    }

    fn line(&self, time: Nanos, body: String) -> Log<'static> {
        Log {
            time: self.noon + time,
            body: Value::Text(body.into()),
            ..Log::default()
        }
    }

    /// The rows that a tail from the beginning would show.
    async fn arrived(&self, after: SnapshotNumber) -> u64 {
        let arrivals = self.catalog.arrivals(after, None).await.unwrap();
        entries(&arrivals, Kind::Data).map(|it| it.rows).sum()
    }
}

#[tokio::test]
async fn a_merge_that_outgrows_its_estimate_is_stopped_and_tried_again_smaller() {
    let cluster = Cluster {
        records_sizes: false,
        ..Cluster::start().await
    };
    let before = cluster.snapshot().await.number();
    for file in 0..20 {
        let line =
            |row: Nanos| cluster.line(100 * row + file, format!("{file}{}", "!".repeat(1 << 20)));
        cluster.flush_logs((0..4).map(line)).await;
    }
    let stopped = cluster.settle_with_restarts().await;
    let snapshot = cluster.snapshot().await;
    assert_eq!(cluster.rolled_up(&snapshot).await, 80);
    assert_eq!(cluster.arrived(before).await, 80);
    assert_eq!(stopped[0], (Step::First, 20));
}

#[tokio::test]
async fn merges_are_planned_by_what_their_inputs_decode_to() {
    let cluster = Cluster::start().await;
    for _ in 0..20 {
        let line = |row| cluster.line(row, "!".repeat(1 << 20));
        cluster.flush_logs((0..4).map(line)).await;
    }
    let files = Vec::from_iter(entries(&cluster.snapshot().await, Kind::Data));
    let jobs = policy::plan(
        &files,
        cluster.noon,
        Limits::within(MEMORY_BYTES),
        &mut LongAfter,
    );
    assert_eq!(
        Vec::from_iter(jobs.iter().map(|job| job.inputs.len())),
        [4; 5]
    );
}

#[tokio::test]
async fn no_job_outgrows_its_memory_on_attributes_that_each_have_a_name_of_their_own() {
    let cluster = Cluster::start().await;
    let line = |row: Nanos| {
        let attribute = |at| (format!("cart.{row}.{at}.count").into(), "1".into());
        Log {
            attributes: (0..20).map(attribute).collect(),
            ..cluster.line(row, String::new())
        }
    };
    for file in 0..5 {
        let rows = file * 2_000..(file + 1) * 2_000;
        cluster.flush_logs(rows.map(line)).await;
    }
    let plain = |_| cluster.line(0, String::new());
    cluster.flush_logs((0..100_000).map(plain)).await;
    assert_eq!(cluster.settle_with_restarts().await, []);
    let snapshot = cluster.snapshot().await;
    assert!(entries(&snapshot, Kind::Data).all(|it| it.summarized));
}

#[tokio::test]
async fn a_file_that_cannot_be_summarized_is_set_aside_and_the_rest_go_on() {
    let (cluster, random) = (Cluster::start().await, &mut SmallRng::seed_from_u64(0));
    let plain = |_| cluster.line(0, String::new());
    cluster.flush_logs((0..100_000).map(plain)).await;
    cluster.settle_with_restarts().await;

    let letter = |at| {
        char::from(if at % 7 == 0 {
            b' '
        } else {
            random.random_range(b'g'..=b'z')
        })
    };
    let words = String::from_iter((0..6_000_000).map(letter));
    let line = |row: usize| cluster.line(0, words[row * 2_000..][..2_000].into());
    cluster.flush_logs((0..3_000).map(line)).await;
    assert_eq!(
        cluster.settle_with_restarts().await,
        [(Step::Summarize, 1); 2]
    );

    cluster.flush_logs((0..100_000).map(plain)).await;
    assert_eq!(cluster.settle_with_restarts().await, []);
    let snapshot = cluster.snapshot().await;
    let unsummarized = entries(&snapshot, Kind::Data).filter(|it| !it.summarized);
    assert_eq!(Vec::from_iter(unsummarized.map(|it| it.rows)), [3_000]);
    assert_eq!(cluster.rolled_up(&snapshot).await, 203_000);

    let (backlog, now) = (
        Backlog::new(Config {
            memory_bytes: MEMORY_BYTES,
            cores: 1,
        }),
        cluster.catalog.clock().unwrap().now,
    );
    let named = backlog.set_aside(&backlog.unsettled(&snapshot, now, &LongAfter), now);
    assert_eq!((backlog.count(&snapshot, now), named.len()), (0, 1));
}

#[tokio::test]
async fn a_file_of_very_many_services_is_summarized() {
    let cluster = Cluster::start().await;
    let mut rows = RowsBuilder::new(Signal::Logs);
    for service in 0..25_000 {
        let resource = vec![("service.name".into(), Value::Int(service))];
        rows.set_origin(&Origin {
            resource,
            ..Origin::default()
        });
        (0..4).for_each(|_| rows.push_log(&cluster.line(0, String::new())));
    }
    cluster.flush_rows(rows).await;
    let stopped = cluster.settle_with_restarts().await;
    assert!(
        stopped.iter().all(|it| it.0 == Step::Derived),
        "{stopped:?}"
    );
    assert!(entries(&cluster.snapshot().await, Kind::Data).all(|it| it.summarized));
}

#[tokio::test]
async fn a_file_of_very_many_days_is_merged_some_days_at_a_time() {
    let cluster = Cluster::start().await;
    cluster
        .catalog
        .set_retention(Duration::from_hours(24 * 400))
        .await
        .unwrap();
    let attributes = Vec::from_iter((0..64).map(|key| (key.to_string().into(), Value::Int(0))));
    let line = |day: Nanos| Log {
        attributes: attributes.clone(),
        ..cluster.line(day * DAY, String::new())
    };
    cluster.flush_logs((0..300).map(line)).await;
    assert_eq!(cluster.settle_with_restarts().await, []);
    assert_eq!(counts(&cluster.snapshot().await), [300; 3]);
}

/// That is what a node with every role and `--memory 128MiB` can spare for merges.
#[tokio::test]
async fn the_smallest_compactor_keeps_within_its_share() {
    let memory = Cluster::start().await.worker(34 << 20).memory;
    let outcome = memory.open(0).charge(50 << 20);
    assert!(
        outcome.is_err(),
        "a job may hold more than its node can spare"
    );
}

#[tokio::test]
async fn the_smallest_compactor_merges_wide_rows() {
    let (cluster, line) = (Cluster::start().await, "some prose ".repeat(180));
    for file in 0..12 {
        let line = |row: Nanos| cluster.line(100 * row + file, format!("{line}{row}"));
        cluster.flush_logs((0..1500).map(line)).await;
    }
    assert_eq!(cluster.settle_within(34 << 20).await, []);
    let snapshot = cluster.snapshot().await;
    assert_eq!(cluster.rolled_up(&snapshot).await, 18_000);
    assert_eq!(entries(&snapshot, Kind::Data).count(), 1);
}

/// Each compactor ends in the middle of its job, as one does that is killed.
#[tokio::test(flavor = "multi_thread")]
async fn a_job_that_may_have_killed_compactors_gets_smaller() {
    let bucket = Arc::new(FaultyStore::default());
    let cluster = Cluster {
        store: Store::from_object_store(bucket.clone()),
        ..Cluster::start().await
    };
    for time in 0..3 {
        cluster.flush(&[time]).await;
    }
    bucket.inject(repeat_n(Fault::Delay(Duration::ZERO), 3).chain([Fault::Hang; 100]));
    let compactor = cluster.start_compactor();
    let is_marked =
        |snapshot: &Snapshot| entries(snapshot, Kind::Data).all(|it| it.setback.is_some());
    let snapshot = cluster.until(is_marked).await;
    drop(compactor);

    let files = Vec::from_iter(entries(&snapshot, Kind::Data));
    let jobs = policy::plan(
        &files,
        cluster.noon,
        Limits::within(CONFIG.memory_bytes),
        &mut LongAfter,
    );
    assert_eq!(
        Vec::from_iter(jobs.iter().map(|job| job.inputs.len())),
        [2, 1]
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_compactor_that_is_stopped_takes_its_setbacks_back() {
    let bucket = Arc::new(FaultyStore::default());
    let cluster = Cluster {
        store: Store::from_object_store(bucket.clone()),
        ..Cluster::start().await
    };
    for time in 0..3 {
        cluster.flush(&[time]).await;
    }
    bucket.inject(repeat_n(Fault::Delay(Duration::ZERO), 3).chain([Fault::Hang; 100]));
    let levels = |snapshot: &Snapshot| {
        let files = entries(snapshot, Kind::Data);
        Vec::from_iter(files.map(|it| it.setback.unwrap_or_default().level))
    };
    let compactor = cluster.start_compactor();
    cluster.until(|it| !levels(it).contains(&0)).await;
    drop(compactor);
    cluster.until(|it| levels(it) == [0; 3]).await;
}

#[tokio::test]
async fn a_merge_calls_no_file_damaged_for_replies_that_were_spoilt_on_their_way() {
    let bucket = Arc::new(FaultyStore::default());
    let cluster = Cluster {
        store: Store::from_object_store(bucket.clone()),
        ..Cluster::start().await
    };
    let worker = cluster.worker(MEMORY_BYTES);
    for (spoilt, is_blamed) in [(1, false), (2, false), (3, true)] {
        let object = cluster.flush(&[0]).await;
        let file = entries(&cluster.snapshot().await, Kind::Data).find(|it| it.object == object);
        let job = Job::new(Step::First, &[&file.unwrap()]);
        bucket.inject(repeat_n(Fault::Blank, spoilt));
        let error = worker
            .run(&job, 0, false, &Default::default())
            .await
            .unwrap_err();
        assert_eq!(error.damaged(), is_blamed.then_some(&object));
        assert_eq!(error.is_passing(), !is_blamed);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_whose_reads_keep_failing_holds_up_no_others() {
    let bucket = Arc::new(FaultyStore::default());
    let cluster = Cluster {
        store: Store::from_object_store(bucket.clone()),
        ..Cluster::start().await
    };
    bucket.fail_only(&cluster.flush(&[0]).await.to_string());
    for time in 1..4 {
        cluster.flush(&[time]).await;
    }
    let _compactor = cluster.start_compactor();
    let settled = cluster.until(|it| cluster.backlog(it) == 1).await;
    assert_eq!(cluster.merged(&settled).await, [vec![1, 2, 3]].into());
}
