//! Recoveries that follow one another in ways that the random story (`salvage`) seldom meets.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use itertools::Itertools;
use stratum_model::{Delivery, Entry, HOUR, Kind, Lineage, ObjectName, Signal, Tenant, TimeRange};
use tokio::time::{sleep, timeout};

use super::{
    cluster::{Cluster, Role},
    row::Row,
    salvage::{Files, OPERATOR, recover},
    scenarios::{LEADER, check, check_with, seconds, soon_collected},
};
use crate::{
    CommitOutcome, InDoubt, Progress, Settings, Upload, leader::rows, recover::recover_in,
    state::Head, state::Level, system::ClusterManifest,
};

const CHECKPOINTS: [&str; 2] = ["checkpoints/", "spare/"];
const COMMITS: [&str; 2] = ["commits/", "data/commits/"];

/// Kills every node. Returns what was in the `folders`, which are lost with the catalog.
pub async fn lose(cluster: &Cluster, folders: &[&str]) -> BTreeMap<String, Bytes> {
    for node in cluster.nodes() {
        cluster.member(node).process.kill();
    }
    sleep(seconds(9)).await;
    cluster.universe.oracle.lock().is_recovering = true;
    let stored = &mut *cluster.universe.stored.lock();
    stored.metadata_db.clear();
    let is_lost = |path: &String, _: &mut _| folders.iter().any(|it| path.starts_with(it));
    stored.control.extract_if(.., is_lost).collect()
}

async fn recover_only(cluster: &Cluster) {
    let recovery = recover(cluster, InDoubt::KeepAll).await.unwrap();
    let head = cluster.universe.stored.lock().metadata_db[&rows::HEAD_KEY].clone();
    let head: Head = rows::decode(&head).unwrap();
    (cluster.universe.oracle.lock()).recovered(&head, &recovery, false);
}

/// Starts one node on the outcome.
async fn recover_all(cluster: &Cluster) {
    recover_only(cluster).await;
    cluster.start(LEADER, cluster.member(LEADER).role);
    cluster.expect_service(LEADER, seconds(25)).await;
}

/// The first recovery knows of no horizon, so a record of an hour ago is then accepted. The second
/// finds a checkpoint from before the first, by which that record would have been dropped.
async fn put_back_a_checkpoint_of_a_lost_catalog(cluster: Cluster, also_lost: &[&str]) {
    let universe = &cluster.universe;
    universe.oracle.lock().skips_rebuilds = true;
    // Every file expires, and is deleted.
    sleep(seconds(90)).await;
    cluster.expect_service(LEADER, seconds(5)).await;
    let mut old = lose(&cluster, &[CHECKPOINTS, COMMITS].concat()).await;
    old.retain(|path, _| !path.contains("commits/"));
    assert!(!old.is_empty(), "there is no checkpoint");
    recover_all(&cluster).await;

    let (worker, time) = (cluster.member(LEADER).worker, universe.true_time() - HOUR);
    assert!(time >= worker.catalog.clock().unwrap().oldest_accepted);
    let upload = worker.upload(vec![Row::new(0, time)], Lineage::default());
    let file = upload.await.unwrap();
    let outcome = worker.catalog.commit(file.clone(), Arc::default()).await;
    assert!(matches!(outcome, Ok(CommitOutcome::Committed(_))));

    lose(&cluster, &[&CHECKPOINTS, also_lost].concat()).await;
    universe.stored.lock().control.extend(old);
    recover_all(&cluster).await;
    sleep(seconds(90)).await;
    let catalog = cluster.member(LEADER).worker.catalog;
    let snapshot = catalog.fresh_snapshot().await.unwrap();
    let mut live = snapshot.entries(&Tenant::default(), Signal::Logs, Kind::Data, TimeRange::ALL);
    assert!(
        live.any(|it| it.object == file.object),
        "the record is lost"
    );
    assert!(snapshot.expired_before() <= time, "the record is hidden");
}

#[test]
fn a_checkpoint_from_before_an_earlier_recovery_drops_no_row() {
    let settings = Settings {
        retention: seconds(40),
        ..soon_collected()
    };
    check_with(settings, 5, |cluster| {
        put_back_a_checkpoint_of_a_lost_catalog(cluster, &[])
    });
    check_with(settings, 5, |cluster| {
        put_back_a_checkpoint_of_a_lost_catalog(cluster, &COMMITS)
    });
}

#[test]
fn a_recovery_adopts_the_manifest_that_a_killed_one_had_sent() {
    check(5, |cluster| async move {
        const PATH: &str = "cluster/charter.json";
        let universe = &cluster.universe;
        universe.oracle.lock().skips_rebuilds = true;
        lose(&cluster, &["cluster/", "catalog/"]).await;
        let late = serde_json::to_vec(&ClusterManifest::new(cluster.settings, Level::NEWEST));
        let late = Bytes::from(late.unwrap());
        let arrive = |progress| {
            if let Progress::Writing = progress {
                (universe.stored.lock().control).insert(PATH.into(), late.clone());
            }
        };
        let (_, context) = cluster.context(OPERATOR, false);
        let (bucket, files) = (context.bucket.clone(), Files(universe.clone()));
        let recovery = recover_in(context, &files, InDoubt::Stop, &arrive).await;
        recovery.unwrap();
        ClusterManifest::load(&*bucket, None).await.unwrap();
        assert_eq!(universe.stored.lock().control[PATH], late);
    });
}

/// Had the first attempt been killed after its checkpoint, nobody would have seen its report.
#[test]
fn a_second_attempt_names_the_damaged_files_that_the_first_gave_up() {
    check(5, |cluster| async move {
        let oracle = &cluster.universe.oracle;
        oracle.lock().skips_rebuilds = true;
        lose(&cluster, &[]).await;
        let file = oracle.lock().live().keys().next().unwrap().clone();
        oracle.lock().damaged.insert(file.clone(), true);
        for _ in 0..2 {
            let recovery = recover(&cluster, InDoubt::KeepAll).await.unwrap();
            assert_eq!(recovery.unreadable, std::slice::from_ref(&file));
        }
        oracle.lock().damaged.clear();
        let recovery = recover(&cluster, InDoubt::KeepAll).await.unwrap();
        assert_eq!(recovery.unreadable, []);
    });
}

/// No row is accepted a day ahead of its time, so it takes that long beyond the retention.
#[test]
fn the_copy_of_a_damaged_file_is_counted_and_expires() {
    let settings = Settings {
        retention: Duration::from_hours(2),
        grace: Duration::from_hours(1),
        snapshot_lifetime: Duration::from_hours(1),
        ..Settings::default()
    };
    check_with(settings, 1, |cluster| async move {
        let universe = &cluster.universe;
        universe.oracle.lock().skips_rebuilds = true;
        lose(&cluster, &[]).await;
        let file = universe.oracle.lock().live().keys().next().unwrap().clone();
        let paths = [format!("damaged/{file}"), "damaged/notes.txt".into()];
        (universe.stored.lock().control).extend(paths.clone().map(|it| (it, Bytes::new())));
        recover_all(&cluster).await;
        let after = async |hours| {
            for _ in 0..hours {
                sleep(Duration::from_hours(1)).await;
                cluster.expect_service(LEADER, seconds(25)).await;
            }
            let status = cluster.member(LEADER).worker.catalog.status().await;
            let control = &universe.stored.lock().control;
            (
                status.damaged_files,
                paths.each_ref().map(|it| control.contains_key(it)),
            )
        };
        assert_eq!(after(26).await, (1, [true, true]));
        assert_eq!(after(5).await, (0, [false, true]));
    });
}

/// The file has a live record, another that was sent in the same way and equals it, and a third that was not.
#[test]
fn a_foreign_file_gives_up_one_row_for_each_live_one_that_was_sent_alike() {
    check(5, |cluster| async move {
        let oracle = &cluster.universe.oracle;
        oracle.lock().skips_rebuilds = true;
        let sent = |event, request| Row {
            text: 0,
            delivery: Some(Delivery::Request(request)),
            ..Row::new(event, cluster.universe.true_time() / HOUR * HOUR)
        };
        let [stored, alike, apart] = [sent(1 << 40, 1), sent(2 << 40, 1), sent(3 << 40, 2)];
        let worker = cluster.member(LEADER).worker;
        let live = worker
            .upload(vec![stored], Lineage::default())
            .await
            .unwrap();
        (worker.catalog.commit(live.clone(), Arc::default()).await).unwrap();
        lose(&cluster, &[]).await;
        recover(&cluster, InDoubt::KeepAll).await.unwrap();

        let named = |unique| {
            let object = ObjectName {
                unique,
                ..live.object.clone()
            };
            Arc::new(Entry {
                object,
                rows: 3,
                ..live.clone()
            })
        };
        let (entry, lineage) = (named(!live.object.unique), Lineage::of_merge([&named(0)]));
        let upload = worker
            .bucket
            .upload(Upload { entry, lineage }, vec![apart, stored, alike]);
        upload.await.unwrap();
        let recovery = recover(&cluster, InDoubt::KeepAll).await.unwrap();
        let objects = &oracle.lock().objects;
        let rows = recovery.live.iter().flat_map(|it| &objects[&it.object]);
        let rows = rows.filter(|row| row.event >= stored.event);
        let rows = Vec::from_iter(rows.copied().sorted_by_key(|row| row.event));
        assert_eq!(rows, [stored, alike, apart]);
    });
}

#[test]
fn an_outdated_catalog_is_reported_however_slowly_it_closes() {
    check(10, |cluster| async move {
        let universe = &cluster.universe;
        let old = universe.stored.lock().metadata_db.clone();
        for _ in 0..3 {
            cluster.expect_service(LEADER, seconds(5)).await;
        }
        lose(&cluster, &[]).await;
        universe.stored.lock().metadata_db = old;
        universe.network.lock().metadata_db_closing = seconds(5);
        let catalog = cluster.start(LEADER, Role::All).worker.catalog;
        let ready = timeout(seconds(10), catalog.ready_or_unusable()).await;
        let error = ready.expect("it goes on trying").unwrap_err();
        assert!(error.to_string().contains("catalog/ is older"), "{error}");
    });
}

#[test]
fn no_file_is_named_between_a_recovery_and_its_first_leader() {
    check(5, |cluster| async move {
        let universe = &cluster.universe;
        universe.oracle.lock().skips_rebuilds = true;
        lose(&cluster, &[]).await;
        recover_only(&cluster).await;
        universe.stored.lock().is_full = Some(true);
        let catalog = cluster.start(LEADER, Role::All).worker.catalog;
        timeout(seconds(30), catalog.ready()).await.unwrap();
        let name = catalog.new_object(&Tenant::default(), Kind::Data);
        assert!(name.unwrap_err().is_retryable());
        universe.stored.lock().is_full = None;
        cluster.expect_service(LEADER, seconds(25)).await;
    });
}

#[test]
fn a_recovery_refuses_a_manifest_that_would_divide_the_segments_of_one_shard() {
    check(1, |cluster| async move {
        cluster.universe.oracle.lock().skips_rebuilds = true;
        lose(&cluster, &["cluster/"]).await;
        let settings = Settings {
            id_shards: Some(3),
            ..cluster.settings
        };
        let (_, context) = cluster.context(OPERATOR, false);
        let manifest = ClusterManifest::new(settings, Level::NEWEST);
        manifest.copy_to(&*context.bucket).await.unwrap();
        let refusal = recover(&cluster, InDoubt::KeepAll).await.err();
        assert_eq!(refusal, Some(crate::CatalogError::other_shards()));
        lose(&cluster, &["cluster/", "catalog/store/"]).await;
        recover_all(&cluster).await;
    });
}
