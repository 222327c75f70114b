//! The bucket refuses to delete all that some folders had at one moment, as under a legal hold.

use std::{sync::Arc, time::Duration};

use itertools::iproduct;
use stratum_model::{Entry, Kind, Lineage, SnapshotNumber};
use tokio::time::{sleep, timeout};

use super::{
    backups,
    bucket::SimulatedBucket,
    cluster::{Cluster, Role, simulate},
    recoveries::lose,
    removals::{data_files, prepare},
    row::Row,
    salvage::{OPERATOR, recover},
    scenarios::{seconds, soon_collected},
    workload::Worker,
};
use crate::{
    CarriedFile, InDoubt, Recovery, Settings,
    backup::folder::Name,
    env::Bucket,
    leader::{UNKNOWN_PATH, rows},
    rebuild::Checkpoint,
    state::Level,
    system::ClusterManifest,
};

const FOLDERS: [&str; 5] = ["checkpoints/", "spare/", "commits/", "watermark/", ""];

/// The store has three rows and a checkpoint when the hold begins.
fn check<F: Future<Output = ()> + Send + 'static>(scenario: fn(Cluster) -> F) {
    let failures = iproduct!(FOLDERS, 0..3).filter_map(|(folder, seed)| {
        let run = simulate(seed, async move |universe| {
            prepare(&universe, false);
            let settings = Settings {
                grace: Duration::from_hours(1),
                ..soon_collected()
            };
            let cluster = Cluster::new(universe, settings);
            let worker = restart(&cluster).await;
            store_three_rows(&worker, 0).await;
            merge_all(&worker).await;
            hold(&cluster, folder);
            scenario(cluster).await;
        });
        Some((folder, seed, run.failure?))
    });
    assert_eq!(Vec::from_iter(failures), []);
}

fn hold(cluster: &Cluster, folder: &str) {
    let files = cluster.universe.oracle.lock().listing();
    let stored = &mut *cluster.universe.stored.lock();
    let paths = (files.iter().map(ToString::to_string)).chain(stored.control.keys().cloned());
    // What is under `cluster/` is overwritten all the time.
    let held = paths.filter(|it| it.starts_with(folder) && !it.starts_with("cluster/"));
    stored.held_paths = held.collect();
    assert!(!stored.held_paths.is_empty(), "nothing is held");
}

async fn restart(cluster: &Cluster) -> Worker {
    let worker = cluster.start(0, Role::All).worker;
    worker.catalog.ready().await;
    worker
}

fn three_rows(worker: &Worker, round: u64) -> Vec<Row> {
    let rows = (0..3).map(|text| Row {
        text,
        ..Row::new(3 * round + text, worker.universe.true_time())
    });
    rows.collect()
}

async fn store_three_rows(worker: &Worker, round: u64) -> Entry {
    let file = worker.upload(three_rows(worker, round), Lineage::default());
    let file = file.await.unwrap();
    let commit = worker.catalog.commit(file.clone(), Arc::default());
    commit.await.unwrap();
    file
}

async fn carry_three_rows(worker: &Worker, round: u64) -> Entry {
    let (name, rows) = (worker.new_object().unwrap(), three_rows(worker, round));
    let carried = CarriedFile {
        content: name.to_string().into(),
        may_be_logged: true,
        is_hedged: false,
    };
    let file = worker.upload_as(name, rows, Lineage::default(), true);
    let (file, catalog) = (file.await.unwrap(), &worker.catalog);
    let commit =
        catalog.commit_unless(file.clone(), Some(carried), Arc::default(), false, || false);
    commit.await.unwrap();
    file
}

/// And waits for the sweep that deletes the inputs.
async fn merge_all(worker: &Worker) {
    let inputs = data_files(&worker.catalog.fresh_snapshot().await.unwrap());
    let mut rows = Vec::new();
    for input in &inputs {
        let found = worker.bucket.download(input.object.clone()).await;
        rows.extend(found.unwrap().unwrap());
    }
    let merged = worker.upload(rows, Lineage::of_merge(&inputs)).await;
    let mut merged = vec![merged.unwrap()];
    worker.catalog.hand_on_age(&inputs, &mut merged);
    worker.catalog.swap(inputs, merged).await.unwrap();
    sleep(seconds(100)).await;
}

/// Stores three more rows, and purges one of them.
async fn purge_a_new_row(worker: &Worker) {
    purge_from(worker, &store_three_rows(worker, 1).await).await;
}

async fn purge_from(worker: &Worker, file: &Entry) {
    let snapshot = worker.catalog.fresh_snapshot().await.unwrap();
    worker.purge_from(file, &snapshot).await.unwrap();
    work_on_purges(worker).await;
}

async fn work_on_purges(worker: &Worker) {
    for _ in 0..100 {
        worker.remove().await.unwrap();
        sleep(seconds(1)).await;
    }
}

async fn recover_and_judge(cluster: &Cluster, in_doubt: InDoubt) -> Recovery {
    let recovery = recover(cluster, in_doubt).await.unwrap();
    let head = cluster.universe.stored.lock().metadata_db[&rows::HEAD_KEY].clone();
    let head = rows::decode(&head).unwrap();
    (cluster.universe.oracle.lock()).recovered(&head, &recovery, false);
    recovery
}

fn rows_of(recovery: &Recovery) -> u64 {
    let files = (recovery.live.iter()).filter(|it| it.object.kind == Kind::Data);
    files.map(|it| it.rows).sum()
}

#[test]
fn a_hold_stops_no_purge_of_later_rows() {
    check(|cluster| async move {
        purge_a_new_row(&restart(&cluster).await).await;
        let universe = &cluster.universe;
        assert!(universe.seen.lock().contains("erased purge"), "not erased");
        let stored = universe.stored.lock();
        let others = (stored.control.keys()).filter(|it| !stored.held_paths.contains(*it));
        let checkpoints = others.filter_map(|it| Checkpoint::version_at(it));
        assert_eq!(checkpoints.count(), 2);
    });
}

#[test]
fn a_held_copy_of_a_commit_holds_up_a_purge_of_the_rows_in_it() {
    check(|cluster| async move {
        let (universe, worker) = (&cluster.universe, restart(&cluster).await);
        // Only a leader whose last upload was prompt puts a file in a copy.
        carry_three_rows(&worker, 1).await;
        let file = carry_three_rows(&worker, 2).await;
        hold(&cluster, "data/commits/");
        purge_from(&worker, &file).await;
        assert!(!universe.seen.lock().contains("erased purge"), "erased");
        universe.stored.lock().held_paths.clear();
        work_on_purges(&worker).await;
        assert!(universe.seen.lock().contains("erased purge"), "not erased");
    });
}

#[test]
fn nor_is_that_purge_erased_when_it_is_sent_again() {
    check(|cluster| async move {
        let (universe, worker) = (&cluster.universe, restart(&cluster).await);
        carry_three_rows(&worker, 1).await;
        let file = carry_three_rows(&worker, 2).await;
        hold(&cluster, "data/commits/");
        purge_from(&worker, &file).await;
        // The file is gone, so this finds no row.
        purge_from(&worker, &file).await;
        assert!(!universe.seen.lock().contains("erased purge"), "erased");
    });
}

#[test]
fn a_held_file_that_expired_before_a_purge_could_search_it_holds_that_up() {
    for seed in 0..3 {
        let run = simulate(seed, async move |universe| {
            prepare(&universe, false);
            let settings = Settings {
                retention: seconds(600),
                grace: seconds(2),
                ..soon_collected()
            };
            let cluster = Cluster::new(universe.clone(), settings);
            let worker = restart(&cluster).await;
            store_three_rows(&worker, 0).await;
            hold(&cluster, "data/");
            sleep(seconds(800)).await;
            purge_a_new_row(&worker).await;
            assert!(!universe.seen.lock().contains("erased purge"), "erased");
            universe.stored.lock().held_paths.clear();
            work_on_purges(&worker).await;
            assert!(universe.seen.lock().contains("erased purge"), "not erased");
        });
        assert_eq!(run.failure, None, "seed {seed}");
    }
}

#[test]
fn a_backup_is_restored_beside_what_is_held() {
    for (seed, folder) in (0..).zip(["backup/", "data/", ""]) {
        let run = simulate(seed, async move |universe| {
            universe.oracle.lock().skips_rebuilds = true;
            let source = Cluster::new(universe.clone(), soon_collected());
            let manifest = ClusterManifest::new(source.settings, Level::NEWEST);
            let bucket = SimulatedBucket::new(universe.clone(), OPERATOR);
            manifest.copy_to(&bucket).await.unwrap();
            let (worker, target) = (restart(&source).await, backups::elsewhere(&source));
            let back_up = async || backups::run(&source, &target, seconds(600)).await.unwrap();
            store_three_rows(&worker, 0).await;
            back_up().await.unwrap();
            hold(&target, folder);
            merge_all(&worker).await;
            back_up().await.unwrap_err();
            target.universe.oracle.lock().evidence.uploads =
                universe.oracle.lock().evidence.uploads.clone();
            for _ in 0..2 {
                let node = target.start(0, Role::All).worker;
                let ready = timeout(seconds(60), node.catalog.ready_or_unusable()).await;
                ready.expect("the backup is not served").unwrap();
                let files = data_files(&node.catalog.fresh_snapshot().await.unwrap());
                assert_eq!(
                    files,
                    data_files(&worker.catalog.fresh_snapshot().await.unwrap())
                );
            }
            assert_eq!(*target.universe.panic.lock(), None);
        });
        assert_eq!(run.failure, None, "{folder}");
    }
}

#[test]
fn no_purge_is_erased_beside_a_snapshot_that_a_restore_has_left() {
    check(|cluster| async move {
        let (universe, worker) = (&cluster.universe, restart(&cluster).await);
        let path = Name::Snapshot(SnapshotNumber(1)).path();
        worker.bucket.write(&path, "4111".into()).await.unwrap();
        hold(&cluster, "backup/");
        universe.stored.lock().holds_are_immutable = true;
        purge_a_new_row(&worker).await;
        assert!(!universe.seen.lock().contains("erased purge"), "erased");
        universe.stored.lock().held_paths.clear();
        work_on_purges(&worker).await;
        assert!(universe.seen.lock().contains("erased purge"), "not erased");
        assert!(!universe.stored.lock().control.contains_key(&path));
    });
}

#[test]
fn recoveries_are_exact_beside_what_is_held() {
    check(|cluster| async move {
        purge_a_new_row(&restart(&cluster).await).await;
        for round in 2..5 {
            let worker = restart(&cluster).await;
            store_three_rows(&worker, round).await;
            merge_all(&worker).await;
            lose(&cluster, &[]).await;
            let recovery = recover_and_judge(&cluster, InDoubt::Stop).await;
            assert_eq!(rows_of(&recovery), 3 * round + 2);
        }
    });
}

#[test]
fn a_held_checkpoint_that_has_outlived_its_files_is_not_believed() {
    check(|cluster| async move {
        let worker = restart(&cluster).await;
        purge_a_new_row(&worker).await;
        merge_all(&worker).await;
        lose(&cluster, &[]).await;
        {
            let stored = &mut *cluster.universe.stored.lock();
            stored.control.retain(|it, _| {
                Checkpoint::version_at(it).is_none() || stored.held_paths.contains(it)
            });
        }
        recover(&cluster, InDoubt::Stop).await.unwrap_err();
        let recovery = recover_and_judge(&cluster, InDoubt::KeepAll).await;
        assert_eq!(rows_of(&recovery), 5);
    });
}

/// The key is that of an earlier leader, which never saw the purged row.
async fn purge_beside_a_held_log_key(cluster: &Cluster, is_immutable: bool) {
    let worker = restart(cluster).await;
    carry_three_rows(&worker, 2).await;
    carry_three_rows(&worker, 3).await;
    hold(cluster, "log-keys/");
    cluster.universe.stored.lock().holds_are_immutable = is_immutable;
    purge_a_new_row(&restart(cluster).await).await;
    let seen = cluster.universe.seen.lock();
    assert!(seen.contains("erased purge"), "not erased");
}

#[test]
fn a_log_key_that_cannot_be_deleted_is_emptied() {
    check(|cluster| async move {
        purge_beside_a_held_log_key(&cluster, false).await;
        let stored = cluster.universe.stored.lock();
        assert!(
            stored
                .held_paths
                .iter()
                .all(|it| stored.control[it].is_empty())
        );
    });
}

#[test]
#[should_panic(expected = "not erased")]
fn known_issue_an_immutable_log_key_holds_up_every_purge() {
    check(|cluster| async move { purge_beside_a_held_log_key(&cluster, true).await });
}

#[test]
fn held_markers_and_lists_fail_no_recovery() {
    check(|cluster| async move {
        let worker = restart(&cluster).await;
        let upload = worker.upload(three_rows(&worker, 1), Lineage::default());
        upload.await.unwrap();
        merge_all(&worker).await;
        lose(&cluster, &[]).await;
        hold(&cluster, "unlisted/");
        (cluster.universe.stored.lock().held_paths).insert(UNKNOWN_PATH.into());
        recover_and_judge(&cluster, InDoubt::Stop).await;
        {
            let stored = cluster.universe.stored.lock();
            assert!(stored.control[UNKNOWN_PATH].is_empty());
        }
        store_three_rows(&restart(&cluster).await, 2).await;
    });
}

#[test]
fn an_immutable_list_of_unknown_objects_leaves_the_old_catalog_usable() {
    check(|cluster| async move {
        let worker = restart(&cluster).await;
        store_three_rows(&worker, 1).await;
        cluster.member(0).process.kill();
        {
            let stored = &mut *cluster.universe.stored.lock();
            (stored.held_paths, stored.holds_are_immutable) = ([UNKNOWN_PATH.into()].into(), true);
        }
        recover(&cluster, InDoubt::Stop).await.unwrap_err();
        store_three_rows(&restart(&cluster).await, 2).await;
    });
}
