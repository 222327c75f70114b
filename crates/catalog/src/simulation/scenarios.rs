//! How soon service returns after one fault. The times are simulated ones, so they repeat exactly
//! on any machine.

use std::{ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, future::join_all};
use rayon::prelude::*;
use stratum_model::{Kind, Lineage, ObjectName, Signal, Tenant, TimeRange, Version};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::{
    accidents::LEASE,
    cluster::{Cluster, Role, Run, simulate},
    faults::put_to_work,
    row::Row,
    universe::Place,
};
use crate::{
    CommitOutcome, Settings,
    leader::{CommitCopy, CopyName},
    protocol::{Reply, Request},
};

pub const LEADER: usize = 0;
pub const STANDBY: usize = 1;
pub const QUERY: usize = 2;
pub const INGEST: usize = 3;

pub fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

pub fn check<F: Future<Output = ()> + Send + 'static>(seeds: u64, scenario: fn(Cluster) -> F) {
    check_with(Settings::default(), seeds, scenario);
}

pub fn check_with<F: Future<Output = ()> + Send + 'static>(
    settings: Settings,
    seeds: u64,
    scenario: fn(Cluster) -> F,
) -> Vec<Run> {
    let play = |seed| {
        let run = simulate(seed, async move |universe| {
            let cluster = Cluster::new(universe, settings);
            for (node, role) in [Role::All, Role::All, Role::Query, Role::Ingest]
                .into_iter()
                .enumerate()
            {
                cluster.start(node, role);
                cluster.expect_service(node, seconds(5)).await;
            }
            sleep(cluster.universe.millis(2000..4000)).await;
            scenario(cluster).await;
        });
        assert_eq!(run.failure, None, "seed {seed}");
        run
    };
    (0..seeds).into_par_iter().map(play).collect()
}

#[test]
fn writes_resume_soon_after_the_leader_is_killed() {
    check(50, |cluster| async move {
        cluster.member(LEADER).process.kill();
        cluster.expect_service(INGEST, seconds(6)).await;
    });
}

#[test]
fn a_stopping_leader_hands_over() {
    check(50, |cluster| async move {
        let catalog = cluster.member(LEADER).worker.catalog;
        cluster
            .universe
            .spawn(async move { catalog.shutdown().await });
        sleep(Duration::from_millis(1)).await;
        cluster.expect_service(INGEST, seconds(3)).await;
    });
}

#[test]
fn queries_do_not_wait_for_a_paused_leader() {
    check(50, |cluster| async move {
        cluster.member(LEADER).process.pause();
        let worker = cluster.member(QUERY).worker;
        for timeout in [850, 150, 150] {
            let asked = Instant::now();
            assert_eq!(worker.query().await, Ok(true));
            assert!(asked.elapsed() < Duration::from_millis(timeout));
        }
        cluster.expect_service(QUERY, seconds(6)).await;
    });
}

#[test]
fn a_cursor_from_before_a_takeover_needs_no_leader() {
    check(5, |cluster| async move {
        let catalog = cluster.member(QUERY).worker.catalog;
        let cursor = catalog.revision_since(None).await.unwrap();
        cluster.member(LEADER).process.kill();
        cluster.expect_service(INGEST, seconds(10)).await;
        catalog.fresh_snapshot().await.unwrap();
        cluster.member(STANDBY).process.kill();
        let now = catalog.revision_since(cursor).await.unwrap();
        assert_ne!(now.unwrap().epoch, cursor.unwrap().epoch);
    });
}

/// The node that is asked has started since the cursor was given, so it cannot vouch for that itself.
#[test]
fn a_cursor_that_only_a_leader_can_check_waits_out_a_takeover_but_not_an_outage() {
    check(5, |cluster| async move {
        let catalog = cluster.member(QUERY).worker.catalog;
        let cursor = catalog.revision_since(None).await.unwrap();
        cluster.member(LEADER).process.kill();
        cluster.expect_service(INGEST, seconds(10)).await;
        cluster.member(QUERY).process.kill();
        for (node, role) in [(QUERY, Role::Query), (LEADER, Role::All)] {
            cluster.start(node, role);
            cluster.expect_service(node, seconds(10)).await;
        }

        let catalog = cluster.member(QUERY).worker.catalog;
        cluster.member(STANDBY).process.kill();
        catalog.revision_since(cursor).await.unwrap();

        cluster.member(LEADER).process.kill();
        for timeout in [20, 4] {
            let asked = Instant::now();
            let error = catalog.revision_since(cursor).await.unwrap_err();
            assert!(error.is_retryable() && asked.elapsed() < seconds(timeout));
        }
    });
}

#[test]
fn a_read_that_cannot_be_stale_waits_out_a_takeover_but_not_an_outage() {
    check(50, |cluster| async move {
        cluster.member(LEADER).process.pause();
        let worker = cluster.member(QUERY).worker;
        assert_eq!(worker.query_afresh().await, Ok(()));

        cluster.member(STANDBY).process.kill();
        for timeout in [16, 1] {
            let asked = Instant::now();
            assert!(
                worker
                    .query_afresh()
                    .await
                    .is_err_and(|error| error.is_retryable())
            );
            assert!(asked.elapsed() < seconds(timeout));
        }
    });
}

#[test]
fn a_read_that_must_wait_for_its_node_to_catch_up_misses_nothing() {
    check(50, |cluster| async move {
        let (writer, reader) = (cluster.member(INGEST).worker, cluster.member(QUERY).worker);
        let reads = async {
            sleep(seconds(1)).await;
            while writer.ingest().await != Ok(true) {}
            let version = cluster
                .member(LEADER)
                .worker
                .catalog
                .snapshot(None)
                .await
                .unwrap()
                .number();
            let (fresh, named) = futures::join!(
                reader.query_afresh(),
                reader.catalog.snapshot(Some(version))
            );
            assert_eq!(
                (fresh, named.map(|snapshot| snapshot.number())),
                (Ok(()), Ok(version))
            );
        };
        futures::join!(
            cluster.cut_for(cluster.routes_to_nodes(Place::Node(QUERY)), seconds(7)),
            reads
        );
    });
}

#[test]
fn a_leader_that_no_peer_reaches_resigns() {
    check(20, |cluster| async move {
        cluster.universe.network.lock().cuts = cluster.routes_to_nodes(Place::Node(LEADER));
        cluster.expect_service(INGEST, seconds(25)).await;
        // It now complains in turn, but the new leader has company.
        sleep(seconds(60)).await;
        assert_eq!(
            (
                cluster.leaders(),
                cluster.universe.stored.lock().metadata_db_epoch
            ),
            (vec![STANDBY], 2)
        );
    });
}

#[test]
fn a_command_that_cannot_reach_a_lone_leader_leaves_it_alone() {
    check(5, |cluster| async move {
        for node in [STANDBY, QUERY, INGEST] {
            cluster.member(node).process.kill();
        }
        cluster.universe.network.lock().cuts = cluster.routes_to_nodes(Place::Node(LEADER));
        cluster.start(STANDBY, Role::Visitor);
        sleep(seconds(60)).await;
        assert_eq!(cluster.universe.stored.lock().metadata_db_epoch, 1);
    });
}

#[test]
fn reads_stop_at_the_stale_limit_and_all_resumes_after_a_long_outage() {
    check(5, |cluster| async move {
        let worker = cluster.member(QUERY).worker;
        let reads = async {
            sleep(seconds(40)).await;
            assert_eq!(worker.query().await, Ok(true));
            sleep(seconds(10)).await;
            assert!(
                worker
                    .query()
                    .await
                    .is_err_and(|error| error.is_retryable())
            );
        };
        futures::join!(
            reads,
            cluster.cut_for(
                cluster.routes_to_nodes(Place::Bucket),
                Duration::from_mins(10)
            )
        );
        join_all(
            cluster
                .nodes()
                .into_iter()
                .map(|node| cluster.expect_service(node, seconds(15))),
        )
        .await;
    });
}

#[test]
fn a_lone_leader_stops_soon_after_the_bucket_ignores_conditions() {
    check(20, |cluster| async move {
        let (universe, worker) = (&cluster.universe, cluster.member(INGEST).worker);
        let since = Instant::now();
        universe.stored.lock().ignores_conditions_since = Some(since);
        while since.elapsed() < seconds(60) {
            let is_acked = worker.ingest().await.is_ok_and(|has_added| has_added);
            assert!(!is_acked || since.elapsed() < seconds(6));
            sleep(Duration::from_millis(100)).await;
        }
        universe.stored.lock().ignores_conditions_since = None;
        cluster.expect_service(INGEST, seconds(6)).await;
    });
}

/// The simulated bucket fails the run if a node that wakes writes the lease or the metadata DB.
async fn wake_while_conditions_are_ignored(cluster: &Cluster, node: usize) {
    cluster.expect_service(INGEST, seconds(12)).await;
    cluster.universe.stored.lock().ignores_conditions_since = Some(Instant::now());
    sleep(seconds(3)).await;
    cluster.member(node).process.resume(false);
    sleep(seconds(1)).await;
    cluster.member(INGEST).worker.ingest().await.ok();
    cluster.universe.stored.lock().ignores_conditions_since = None;
    cluster.expect_service(INGEST, seconds(12)).await;
}

#[test]
fn a_deposed_leader_writes_nothing_though_conditions_are_ignored() {
    check(20, |cluster| async move {
        cluster.member(LEADER).process.pause();
        wake_while_conditions_are_ignored(&cluster, LEADER).await;
    });
}

#[test]
fn nor_does_a_node_that_was_paused_on_its_way_to_leading() {
    check(100, |cluster| async move {
        let catalog = cluster.member(LEADER).worker.catalog;
        cluster
            .universe
            .spawn(async move { catalog.shutdown().await });
        sleep(cluster.universe.millis(100..900)).await;
        cluster.member(STANDBY).process.pause();
        sleep(seconds(2)).await;
        cluster.start(LEADER, Role::All);
        wake_while_conditions_are_ignored(&cluster, STANDBY).await;
    });
}

/// Two standbys race for the lease, and the old leader may wake to renew it, just as the conditions
/// stop. The simulated metadata DB fails the run if two of them write, and the oracle if any acknowledged
/// record is then not served once.
async fn stop_conditions_during_a_takeover(cluster: Cluster, wake: Range<u64>, stop: Range<u64>) {
    let (universe, quiet) = (&cluster.universe, CancellationToken::new());
    cluster.start(INGEST + 1, Role::All);
    for node in cluster.nodes() {
        put_to_work(cluster.member(node), &quiet);
    }
    sleep(universe.millis(1000..2000)).await;
    cluster.member(LEADER).process.pause();
    let wake = async {
        sleep(universe.millis(wake)).await;
        cluster.member(LEADER).process.resume(false);
    };
    let ignore = async {
        sleep(universe.millis(stop)).await;
        universe.stored.lock().ignores_conditions_since = Some(Instant::now());
        sleep(universe.millis(1000..10_000)).await;
        universe.stored.lock().ignores_conditions_since = None;
    };
    futures::join!(wake, ignore);
    for node in cluster.nodes() {
        cluster.expect_service(node, seconds(12)).await;
    }
}

#[test]
fn conditions_that_stop_as_a_takeover_ends_make_no_second_leader() {
    check(500, |cluster| {
        stop_conditions_during_a_takeover(cluster, 2500..5000, 2800..4000)
    });
}

#[test]
fn conditions_that_stop_during_a_takeover_make_no_second_leader() {
    let runs = check_with(Settings::default(), 500, |cluster| {
        stop_conditions_during_a_takeover(cluster, 700..3200, 1000..2200)
    });
    let hits = runs
        .iter()
        .filter(|run| run.seen.contains(&"takeover before a probe"))
        .count();
    println!("{hits} runs had a takeover before a probe");
    assert!(hits >= runs.len() / 10);
}

#[test]
fn an_older_catalog_is_not_served_though_no_file_is_newer() {
    check(10, |cluster| async move {
        let (universe, worker) = (&cluster.universe, cluster.member(INGEST).worker);
        let older = universe.stored.lock().metadata_db.clone();
        worker
            .catalog
            .set_retention(Duration::from_hours(9000))
            .await
            .unwrap();
        sleep(seconds(1)).await;
        for node in cluster.nodes() {
            cluster.member(node).process.kill();
        }
        universe.stored.lock().metadata_db = older;
        let catalog = cluster.start(LEADER, Role::All).worker.catalog;
        let refusal = catalog.ready_or_unusable().await.unwrap_err();
        assert!(
            refusal.to_string().contains("catalog/ is older"),
            "{refusal}"
        );
    });
}

/// Every node dies at the moment of an ack, and the write behind it is lost.
#[test]
fn a_catalog_that_lacks_only_its_last_commit_gets_it_back() {
    check(20, |cluster| async move {
        let (universe, worker) = (&cluster.universe, cluster.member(INGEST).worker);
        // So that the high-water mark is not written at once.
        while worker.ingest().await != Ok(true) {}
        sleep(Duration::from_millis(200)).await;
        let control = universe.stored.lock().control.clone();
        let catalog = cluster.member(LEADER).worker.catalog;
        let before = catalog.snapshot(None).await.unwrap().totals_of_all();
        let time = worker.catalog.clock().unwrap().now;
        let upload = worker.upload(vec![Row::new(0, time)], Lineage::default());
        let file = upload.await.unwrap();
        let CommitOutcome::Committed(_) =
            worker.catalog.commit(file, Arc::default()).await.unwrap()
        else {
            panic!("it was refused");
        };
        for node in cluster.nodes() {
            cluster.member(node).process.kill();
        }
        add_copies_of_deposed_leaders(&cluster).await;
        // The oracle allows no version to be written twice.
        universe.garbling.set(0.0).unwrap();
        {
            let stored = &mut *universe.stored.lock();
            stored.metadata_db = stored.log.pop().unwrap().0;
            stored
                .control
                .extend(control.into_iter().filter(|it| it.0 == LEASE));
        }
        let catalog = cluster.start(LEADER, Role::All).worker.catalog;
        catalog.ready_or_unusable().await.unwrap();
        let after = catalog.snapshot(None).await.unwrap().totals_of_all();
        assert_eq!(after.rows, before.rows + 1);
    });
}

/// Earlier leaders had proposed the last version too, with no operations and a retention of an hour.
/// Their copies sort before and after the true one.
async fn add_copies_of_deposed_leaders(cluster: &Cluster) {
    let bucket = &*cluster.member(QUERY).worker.bucket;
    let last = CopyName::list(bucket).await.unwrap().pop().unwrap();
    let true_copy = last.read(bucket).await.unwrap().unwrap();
    let copy = CommitCopy {
        operations: Vec::new(),
        opened: true_copy.opened - 1,
        retention: Duration::from_hours(1),
        ..true_copy
    };
    for epoch in [0, u64::MAX] {
        let name = CopyName { epoch, ..last };
        name.write(bucket, &copy).await.unwrap();
    }
}

/// A week of them would take longer to list than a takeover may last.
#[test]
fn copies_of_commits_that_could_not_be_deleted_do_not_slow_a_takeover() {
    check_with(soon_collected(), 2, |cluster| async move {
        let (stored, version) = (&cluster.universe.stored, Version(1));
        stored.lock().refuses_deletes = true;
        let old = (0..2000).map(|epoch| (CopyName::new(version, epoch).path(), Bytes::new()));
        stored.lock().control.extend(old);
        cluster.member(LEADER).process.kill();
        cluster.expect_service(INGEST, seconds(6)).await;
        sleep(seconds(60)).await;
        assert!(stored.lock().longest_listing < 100);

        let copies = || {
            stored
                .lock()
                .control
                .keys()
                .filter_map(|it| CopyName::parse(it))
                .count()
        };
        stored.lock().refuses_deletes = false;
        sleep(seconds(300)).await;
        assert!(copies() < 5);
    });
}

/// A recovery would put that copy's retention in force.
#[test]
fn a_deposed_leaders_copy_of_a_commit_is_never_the_only_one_left() {
    check(20, |cluster| async move {
        while cluster.member(INGEST).worker.ingest().await != Ok(true) {}
        sleep(Duration::from_millis(200)).await;
        cluster.member(LEADER).process.kill();
        add_copies_of_deposed_leaders(&cluster).await;
        for _ in 0..100 {
            sleep(Duration::from_millis(100)).await;
            let control = cluster.universe.stored.lock().control.clone();
            let names = Vec::from_iter(control.keys().filter_map(|it| CopyName::parse(it)));
            let last = names.iter().map(|it| it.version).max();
            let mut of_last = names.iter().filter(|it| Some(it.version) == last);
            assert!(of_last.any(|it| ![0, u64::MAX].contains(&it.epoch)));
        }
        assert!(cluster.leaders().contains(&STANDBY));
    });
}

/// The one file that the copy lacks was named before the copy's last version was superseded, so it
/// could as well be an upload that was never committed. With `has_followed`, the next leader is a
/// node that has been paused since the copy was made.
async fn restore_the_catalog_and_the_lease(cluster: Cluster, has_followed: bool) {
    let universe = &cluster.universe;
    sleep(universe.millis(0..8000)).await;
    universe.network.lock().cuts = cluster.routes_to_nodes(Place::Node(STANDBY));
    cluster.member(STANDBY).process.pause();
    let (metadata_db, mut control) = {
        let stored = universe.stored.lock();
        (stored.metadata_db.clone(), stored.control.clone())
    };
    while cluster.member(INGEST).worker.ingest().await != Ok(true) {}
    sleep(seconds(2)).await;
    for node in [LEADER, QUERY, INGEST] {
        cluster.member(node).process.kill();
    }
    control.retain(|path, _| path.starts_with("cluster/"));
    universe.stored.lock().control.extend(control);
    universe.stored.lock().metadata_db = metadata_db.clone();
    if has_followed {
        cluster.member(STANDBY).process.resume(false);
    } else {
        cluster.start(STANDBY, Role::All);
    }
    sleep(seconds(20)).await;
    let link = cluster.member(STANDBY).worker.catalog.link;
    let refusal = link.check_unobstructed().unwrap_err().to_string();
    assert!(refusal.contains("catalog/ is older"), "{refusal}");
    assert!(universe.stored.lock().metadata_db == metadata_db);
}

#[test]
fn nor_is_one_whose_lease_was_restored_with_it() {
    check(20, |cluster| {
        restore_the_catalog_and_the_lease(cluster, false)
    });
}

#[test]
fn not_even_by_a_node_whose_replica_is_as_old() {
    check(20, |cluster| {
        restore_the_catalog_and_the_lease(cluster, true)
    });
}

/// The standby saw no lease long ago, and sees none now, but there was one in between.
#[test]
fn a_lease_that_is_deleted_twice_has_one_holder() {
    check(20, |cluster| async move {
        let delete = || cluster.universe.stored.lock().control.remove(LEASE);
        let answers = |node| {
            let link = cluster.member(node).worker.catalog.link;
            matches!(
                link.answer(link.envelop(link.store_instance.standing(), Request::Heartbeat))
                    .now_or_never(),
                Some(Reply::Heartbeat(..))
            )
        };
        cluster.universe.network.lock().cuts = vec![(Place::Node(STANDBY), Place::Node(LEADER))];
        for step in 0..1500 {
            match step {
                300 | 800 => drop(delete()),
                325 => cluster.member(STANDBY).process.pause(),
                801 => cluster.member(STANDBY).process.resume(false),
                _ => {}
            }
            sleep(Duration::from_millis(10)).await;
            assert!(!(answers(LEADER) && cluster.leaders().contains(&STANDBY)));
        }
    });
}

pub fn soon_collected() -> Settings {
    Settings {
        grace: seconds(5),
        snapshot_lifetime: seconds(2),
        query_timeout_max: seconds(2),
        stale_limit: seconds(2),
        ..Settings::default()
    }
}

/// Copies a live file to a tenant that is listed first. Returns whether the copy outlasts the grace.
/// The oracle fails the run if the file itself is deleted.
async fn keeps_a_copy(cluster: &Cluster) -> bool {
    let oracle = &cluster.universe.oracle;
    let catalog = cluster.member(QUERY).worker.catalog;
    let snapshot = catalog.fresh_snapshot().await.unwrap();
    let live = snapshot
        .entries(&Tenant::default(), Signal::Logs, Kind::Data, TimeRange::ALL)
        .next();
    let copy = ObjectName {
        tenant: "backup".parse().unwrap(),
        ..live.unwrap().object.clone()
    };
    oracle.lock().appeared(copy.clone());
    sleep(seconds(120)).await;
    oracle.lock().objects.contains_key(&copy)
}

#[test]
fn a_copy_under_another_tenant_is_not_taken_for_the_live_file() {
    check_with(soon_collected(), 10, |cluster| async move {
        assert!(!keeps_a_copy(&cluster).await);
    });
}

#[test]
fn a_live_file_that_was_moved_to_another_tenant_is_kept() {
    check_with(soon_collected(), 10, |cluster| async move {
        cluster.universe.stored.lock().distort_listing = Some(|objects| {
            let copy = objects.iter().find(|it| it.tenant != Tenant::default());
            if let Some(copy) = copy.cloned() {
                objects.retain(|it| *it == copy || it.unique != copy.unique);
            }
        });
        assert!(keeps_a_copy(&cluster).await);
    });
}

#[test]
fn a_live_file_that_is_listed_twice_is_kept() {
    check_with(soon_collected(), 10, |cluster| async move {
        cluster.universe.stored.lock().distort_listing =
            Some(|objects| objects.extend_from_within(..));
        assert!(!keeps_a_copy(&cluster).await);
    });
}

/// If it were put back, it would be deleted without its grace.
#[test]
fn a_new_leader_forgets_an_unknown_object_that_is_gone() {
    check(1, |cluster| async move {
        let (stored, path) = (&cluster.universe.stored, crate::leader::UNKNOWN_PATH);
        sleep(Settings::default().commit_window() * 2).await;
        let list = r#"{"gone": {"secs": 0, "nanos": 0}}"#;
        stored.lock().control.insert(path.into(), list.into());
        cluster.member(LEADER).process.kill();
        sleep(Settings::default().sweep_period()).await;
        assert_eq!(stored.lock().control[path], "{}");
    });
}

#[test]
fn five_hundred_idle_ingesters_ask_the_bucket_nothing() {
    check(1, |cluster| async move {
        for node in 4..504 {
            cluster.start(node, Role::Ingest);
        }
        sleep(seconds(3)).await;
        cluster.universe.network.lock().bucket_requests = 0;
        sleep(seconds(30)).await;
        assert_eq!(
            cluster
                .member(INGEST)
                .worker
                .catalog
                .status()
                .await
                .nodes
                .len(),
            504
        );
        // The leader's renewals, and nothing else.
        assert!(cluster.universe.network.lock().bucket_requests < 60);
    });
}
