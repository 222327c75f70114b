//! Compactors at work on a real catalog and real files.

mod limits;
mod poison;
mod recovery;
mod stepping;

use std::{collections::BTreeSet, iter::repeat_n, sync::Arc, time::Duration};

use object_store::ObjectStoreExt;
use stratum_catalog::{Catalog, CommitOutcome, Snapshot};
use stratum_format::{RowsBuilder, encode_file, sample_times};
use stratum_model::{
    DAY, Entry, HOUR, Kind, Log, Nanos, ObjectName, Origin, Signal, Tenant, TimeRange,
};
use stratum_store::{
    Store,
    faulty::{Fault, FaultyStore},
};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::{
    backlog::Backlog,
    error::JobError,
    policy::{Job, Limits, Step},
    worker::Worker,
    *,
};

const CONFIG: Config = Config {
    memory_bytes: 1 << 30,
    cores: 2,
};

fn entries(snapshot: &Snapshot, kind: Kind) -> impl Iterator<Item = Arc<Entry>> {
    snapshot.entries(&Tenant::default(), Signal::Logs, kind, TimeRange::ALL)
}

/// Of data files, indexes and rollups.
fn counts(snapshot: &Snapshot) -> [usize; 3] {
    [Kind::Data, Kind::Index, Kind::Rollup].map(|kind| entries(snapshot, kind).count())
}

/// Keeps the errors of the `service`, or of any, for so many `days`.
fn rule_for_errors(service: Option<&str>, days: u64) -> stratum_model::RetentionPolicy {
    use stratum_model::{RetentionPolicy, RetentionRule, Selector};
    let service = service.map(|it| Selector::Service(vec![it.into()]));
    let rule = RetentionRule {
        tenant: None,
        signal: None,
        query: String::new(),
        selector: Selector::And(
            service
                .into_iter()
                .chain([Selector::Level("ERROR".into())])
                .collect(),
        ),
        retention: Duration::from_hours(24 * days),
    };
    RetentionPolicy {
        default: Duration::from_hours(24 * 30),
        rules: vec![rule],
    }
}

struct Cluster {
    backlog: Backlog,
    store: Store,
    catalog: Catalog,
    /// Noon, three days ago.
    noon: Nanos,

    /// Whether flushes say what they decode to, as those of earlier releases did not.
    records_sizes: bool,
}

impl Cluster {
    async fn start() -> Self {
        let store = Store::in_memory();
        let mut config = stratum_catalog::Config::default();
        config.new_store.grace = Duration::from_secs(1);
        let catalog = Catalog::start(store.clone(), config, CancellationToken::new())
            .await
            .unwrap();
        catalog.ready().await;
        let noon = TimeRange::window(catalog.clock().unwrap().now - 3 * DAY, DAY).min + 12 * HOUR;
        Self {
            backlog: Backlog::new(CONFIG),
            store,
            catalog,
            noon,

            records_sizes: true,
        }
    }

    fn worker(&self, memory_bytes: u64) -> Worker {
        let config = Config {
            memory_bytes,
            cores: 1,
        };
        Worker::new(self.catalog.clone(), self.store.clone(), config)
    }

    fn start_compactor(&self) -> DropGuard {
        let cancel = CancellationToken::new();
        let compactor = Compactor::new(
            self.catalog.clone(),
            self.store.clone(),
            CONFIG,
            |_, _, _| Default::default(),
        );
        tokio::spawn(compactor.run(cancel.clone()));
        cancel.drop_guard()
    }

    /// Commits a file with one row at each of these times after noon.
    async fn flush(&self, times: &[Nanos]) -> ObjectName {
        let log = |time: &Nanos| Log {
            time: self.noon + time,
            ..Log::default()
        };
        self.flush_logs(times.iter().map(log)).await
    }

    async fn flush_logs(&self, logs: impl Iterator<Item = Log<'_>>) -> ObjectName {
        let mut rows = RowsBuilder::new(Signal::Logs);
        rows.set_origin(&Origin::default());
        logs.for_each(|log| rows.push_log(&log));
        self.flush_rows(rows).await
    }

    async fn flush_rows(&self, rows: RowsBuilder) -> ObjectName {
        let file = encode_file(&[rows.finish()]).unwrap();
        let object = self
            .catalog
            .new_object(&Tenant::default(), Kind::Data)
            .unwrap();
        self.store.put(&object, file.bytes.clone()).await.unwrap();
        let mut entry = file.entry(object.clone());
        entry.group_bytes *= u32::from(self.records_sizes);
        let outcome = self
            .catalog
            .commit(entry, Default::default())
            .await
            .unwrap();
        assert!(matches!(outcome, CommitOutcome::Committed(_)));
        object
    }

    /// The first snapshot that meets a condition.
    async fn until(&self, holds: impl Fn(&Snapshot) -> bool) -> Snapshot {
        for _ in 0..2_000 {
            let snapshot = self.catalog.snapshot(None).await.unwrap();
            if holds(&snapshot) {
                return snapshot;
            }
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
        panic!("merging does not end");
    }

    fn backlog(&self, snapshot: &Snapshot) -> usize {
        let now = self.catalog.clock().unwrap().now;
        let count = self.backlog.count(snapshot, now);
        let all: Vec<_> = Kind::ALL
            .into_iter()
            .flat_map(|kind| entries(snapshot, kind))
            .collect();
        assert_eq!(
            count,
            policy::backlog(&all, now, Limits::within(CONFIG.memory_bytes)),
            "by remembered days"
        );
        count
    }

    /// The times in each merged file, after noon.
    async fn merged(&self, snapshot: &Snapshot) -> BTreeSet<Vec<Nanos>> {
        let mut files = BTreeSet::new();
        for entry in entries(snapshot, Kind::Data).filter(|entry| entry.covered) {
            let bytes = self.store.get(&entry.object, entry.bytes).await.unwrap();
            let times = sample_times(&[(entry, bytes)], u64::MAX).unwrap();
            assert!(files.insert(times.iter().map(|time| time - self.noon).collect()));
        }
        files
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn racing_compactors_leave_a_file_a_day_with_every_row_once() {
    let cluster = Cluster::start().await;
    let _compactors = [(); 3].map(|()| cluster.start_compactor());
    for flush in 0..60 {
        cluster.flush(&[flush, flush - DAY]).await;
        let snapshot = cluster.catalog.snapshot(None).await.unwrap();
        assert_eq!(snapshot.totals_of_all().rows, 2 * (flush as u64 + 1));
        tokio::time::sleep(Duration::from_millis(80)).await;
    }
    let settled = cluster
        .until(|snapshot| cluster.backlog(snapshot) == 0)
        .await;
    assert_eq!(
        cluster.merged(&settled).await,
        [(0..60).collect(), (-DAY..60 - DAY).collect()].into()
    );
    assert_eq!(
        counts(&settled),
        [2, 0, 2],
        "a file and a rollup for each day; these rows have no keys to index"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lone_file_is_rewritten_without_its_expired_rows() {
    let cluster = Cluster::start().await;
    cluster.flush(&[-10 * DAY, 1]).await;
    cluster
        .catalog
        .set_retention(Duration::from_secs(5 * 24 * 3600))
        .await
        .unwrap();
    let before = cluster
        .until(|snapshot| snapshot.dropped_before() > cluster.noon - 10 * DAY)
        .await;
    assert_eq!(cluster.backlog(&before), 1);
    let _compactor = cluster.start_compactor();
    let settled = cluster
        .until(|snapshot| cluster.backlog(snapshot) == 0)
        .await;
    assert_eq!(cluster.merged(&settled).await, [vec![1]].into());
}

#[tokio::test(flavor = "multi_thread")]
async fn unreadable_files_stay_and_hold_up_no_others() {
    let cluster = Cluster::start().await;
    let mut objects = Vec::new();
    for time in 0..5 {
        objects.push(cluster.flush(&[time]).await);
    }
    let [missing, damaged] = [1, 3].map(|index| objects[index].to_string().into());
    let raw = cluster.store.raw();
    raw.delete(&missing).await.unwrap();
    let length = raw.head(&damaged).await.unwrap().size as usize;
    raw.put(&damaged, vec![0; length].into()).await.unwrap();

    let _compactor = cluster.start_compactor();
    let settled = cluster
        .until(|snapshot| cluster.backlog(snapshot) == 2)
        .await;
    assert_eq!(cluster.merged(&settled).await, [vec![0, 2, 4]].into());
    assert_eq!(
        (counts(&settled), settled.totals_of_all().rows),
        ([3, 0, 1], 5)
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_file_is_merged_soon_after_it_is_restored() {
    let cluster = Cluster::start().await;
    let damaged = cluster.flush(&[0]).await.to_string().into();
    cluster.flush(&[1]).await;
    let raw = cluster.store.raw();
    let whole = raw.get_opts(&damaged, Default::default()).await.unwrap();
    let whole = whole.bytes().await.unwrap();
    let zeros = vec![0; whole.len()];
    raw.put(&damaged, zeros.into()).await.unwrap();

    let _compactor = cluster.start_compactor();
    cluster
        .until(|snapshot| cluster.backlog(snapshot) == 1)
        .await;
    raw.put(&damaged, whole.into()).await.unwrap();
    let settled = cluster
        .until(|snapshot| cluster.backlog(snapshot) == 0)
        .await;
    assert_eq!(settled.totals_of_all().rows, 2);
}

#[tokio::test]
async fn a_merge_that_writes_too_few_rows_is_not_swapped_in() {
    let cluster = Cluster::start().await;
    let files = async || {
        entries(&cluster.catalog.snapshot(None).await.unwrap(), Kind::Data).collect::<Vec<_>>()
    };
    cluster.flush(&[1, 2]).await;
    let flushed = files().await;
    // By this entry no row has expired, yet the merge drops one.
    let keep_since = cluster.noon + 2;
    let untrue = Entry {
        times: TimeRange::at(keep_since).into(),
        ..Entry::clone(&flushed[0])
    };
    cluster.catalog.swap(flushed, vec![untrue]).await.unwrap();

    let job = Job::new(Step::First, &[&files().await[0]]);
    let worker = cluster.worker(CONFIG.memory_bytes);
    let outcome = worker
        .run(&job, keep_since, false, &Default::default())
        .await;
    assert!(
        matches!(&outcome, Err(JobError::Bug(why)) if why == "a merge of 2 rows wrote 1"),
        "{outcome:?}"
    );
    let [file] = files().await.try_into().unwrap();
    assert!(file.setback.is_some());
    assert_eq!(
        Entry {
            setback: None,
            ..Entry::clone(&file)
        },
        *job.inputs[0]
    );
}

/// This catalog has no policy to count by, as when the policy would no longer start a merge that is
/// under way.
#[tokio::test(flavor = "multi_thread")]
async fn a_stalled_merge_stays_in_the_backlog() {
    const HANGS: usize = 100;
    // It stalls in reading its input, and then in writing its outputs.
    for requests_served in [0, 1] {
        let bucket = Arc::new(FaultyStore::default());
        let cluster = Cluster {
            store: Store::from_object_store(bucket.clone()),
            ..Cluster::start().await
        };
        let backlog = async || cluster.catalog.status().await.backlog;
        cluster.flush(&[1]).await;
        assert_eq!(backlog().await, 0, "only a claim can count here");

        bucket.inject(
            repeat_n(Fault::Delay(Duration::ZERO), requests_served).chain([Fault::Hang; HANGS]),
        );
        let _compactor = cluster.start_compactor();
        cluster.until(|_| bucket.faults_left() < HANGS).await;
        for _ in 0..20 {
            assert_eq!(
                backlog().await,
                1,
                "stalled after {requests_served} requests"
            );
            tokio::time::sleep(Duration::from_millis(20)).await;
        }

        bucket.inject([]);
        let settled = cluster
            .until(|snapshot| cluster.backlog(snapshot) == 0)
            .await;
        assert_eq!(cluster.merged(&settled).await, [vec![1]].into());
        while backlog().await > 0 {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }
}

#[tokio::test]
async fn the_backlog_is_counted_by_the_compactors_memory_and_not_the_counters() {
    let cluster = Cluster::start().await;
    let file = |_| Entry {
        object: cluster
            .catalog
            .new_object(&Tenant::default(), Kind::Data)
            .unwrap(),
        rows: 1_000_000,
        times: TimeRange::at(cluster.noon).into(),
        merges: 1,
        covered: true,
        summarized: true,
        ..crate::policy::made_up_file(0, 30 << 20)
    };
    cluster
        .catalog
        .swap(Vec::new(), (0..2).map(file).collect())
        .await
        .unwrap();
    let snapshot = cluster.catalog.snapshot(None).await.unwrap();
    let backlog = crate::ClusterBacklog::new(Config {
        memory_bytes: 4 << 30,
        ..CONFIG
    });
    let counts = [None, Some(128 << 20), Some(1 << 30)]
        .map(|memory| backlog.count(snapshot.clone(), cluster.noon, memory));
    assert_eq!(
        futures::future::join_all(counts).await,
        [2, 0, 2],
        "a small compactor would leave these as they are"
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stand_in_merges_once_files_pile_up_without_a_compactor() {
    let (cluster, cancel) = (Cluster::start().await, CancellationToken::new());
    let (catalog, store) = (cluster.catalog.clone(), cluster.store.clone());
    let compactor = move || {
        Compactor::new(catalog.clone(), store.clone(), CONFIG, |_, _, _| {
            Default::default()
        })
    };
    let standing_in = tokio::spawn(stand_in(cluster.catalog.clone(), compactor, cancel.clone()));
    for time in 0..21 {
        assert_eq!(cluster.catalog.flushed_files(), time as u64);
        cluster.flush(&[time]).await;
    }
    let snapshot = cluster.until(|it| counts(it)[0] == 1).await;
    assert_eq!(
        cluster.merged(&snapshot).await,
        BTreeSet::from([Vec::from_iter(0..21)])
    );
    cancel.cancel();
    standing_in.await.unwrap();
}
