//! The whole store is copied while its nodes run, or is put back from such a copy.
//!
//! A copy is a universe of its own, whose nodes are on the original's network. The original's oracle
//! fails the run if its catalog lists a file that only the copy has.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use stratum_model::{Kind, Signal, Tenant, TimeRange};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::{
    accidents::LEASE,
    cluster::{Cluster, Role},
    faults::{self, put_to_work},
    row::Row,
    scenarios::{INGEST, LEADER, QUERY, STANDBY, check, check_with, seconds, soon_collected},
    sickness::slow_down,
    universe::{Place, Universe},
};
use crate::{CommitOutcome, Result};

const ON_COPY: usize = 10;
const REPOINTED: usize = 15;

/// Replaces all that is stored. No oracle judges what is done to it from then on.
pub fn copy_store(from: &Universe, to: &Universe) {
    to.garbling.get_or_init(|| 0.0);
    for universe in [from, to] {
        universe.oracle.lock().has_copies = true;
    }
    to.oracle.lock().objects = from.oracle.lock().objects.clone();
    let uploads = from.oracle.lock().evidence.uploads.clone();
    to.oracle.lock().evidence.uploads.extend(uploads);
    let (from, mut to) = (from.stored.lock(), to.stored.lock());
    (to.control, to.id_segments) = (from.control.clone(), from.id_segments.clone());
    (to.metadata_db, to.metadata_db_epoch) = (from.metadata_db.clone(), from.metadata_db_epoch);
}

fn copy_of(original: &Cluster) -> Cluster {
    let copy = original.on_the_same_network(Universe::new(original.universe.roll(0..u64::MAX)));
    copy_store(&original.universe, &copy.universe);
    copy
}

async fn while_lease_is_replicated<T>(
    from: &Cluster,
    to: &Cluster,
    work: impl Future<Output = T>,
) -> T {
    let replicate = async {
        loop {
            let lease = from.universe.stored.lock().control[LEASE].clone();
            (to.universe.stored.lock().control).insert(LEASE.into(), lease);
            sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::select! {
        biased;
        done = work => done,
        never = replicate => never,
    }
}

/// Commits a file of one row, with no ids.
async fn commit(cluster: &Cluster, node: usize) -> Result<bool> {
    let worker = cluster.member(node).worker;
    let row = Row::new(
        worker.universe.roll(1 << 32..u64::MAX),
        worker.catalog.clock()?.now,
    );
    let entry = worker.upload(vec![row], Default::default()).await?;
    let outcome = worker.catalog.commit(entry, Arc::default()).await?;
    Ok(matches!(outcome, CommitOutcome::Committed(_)))
}

/// Each live file must be in this cluster's own bucket.
async fn count_files(cluster: &Cluster, node: usize) -> usize {
    let catalog = cluster.member(node).worker.catalog;
    let snapshot = catalog.fresh_snapshot().await.unwrap();
    let oracle = cluster.universe.oracle.lock();
    let files = snapshot.entries(&Tenant::default(), Signal::Logs, Kind::Data, TimeRange::ALL);
    files
        .inspect(|file| assert!(oracle.objects.contains_key(&file.object)))
        .count()
}

/// The usual faults, while nodes of every role work on a copy that was made among them. If it
/// `repoints`, the endpoint of one more, which began on the original, is then pointed at the copy too.
pub async fn story(universe: Arc<Universe>, repoints: bool) {
    let (original, quiet) = faults::begin(universe.clone(), seconds(2));
    let keep_committing = |cluster: &Cluster, node, role| {
        let (member, cluster) = (cluster.start(node, role), cluster.clone());
        member.keep_doing(1000, &quiet, move |_| {
            let cluster = cluster.clone();
            async move { commit(&cluster, node).await.map(drop) }
        });
    };
    if repoints {
        let spared = original.on_the_same_network(universe.clone());
        keep_committing(&spared, REPOINTED, Role::Ingest);
    }
    let work_on_a_copy = async {
        sleep(universe.millis(0..30_000)).await;
        let copy = copy_of(&original);
        for (node, role) in (ON_COPY..).zip([Role::Ingest, Role::All]) {
            keep_committing(&copy, node, role);
            sleep(universe.millis(0..8000)).await;
        }
        let repointed = (Place::Node(REPOINTED), copy.universe.clone());
        universe.network.lock().repointed = repoints.then_some(repointed).into_iter().collect();
        copy
    };
    let (copy, ()) = futures::join!(work_on_a_copy, faults::strike_all(&original, &quiet));
    faults::end(&original, &quiet, Duration::ZERO).await;
    assert_eq!(*copy.universe.panic.lock(), None);
}

#[test]
fn a_node_on_a_copy_leads_the_copy_and_leaves_the_original_alone() {
    check(20, |original| async move {
        let (before, copy) = (count_files(&original, QUERY).await, copy_of(&original));
        let follower = copy.start(ON_COPY, Role::Ingest).worker.catalog;
        sleep(seconds(20)).await;
        assert!(!follower.is_ready(), "it follows the original's leader");

        copy.start(ON_COPY + 1, Role::All);
        sleep(seconds(10)).await;
        assert_eq!(commit(&copy, ON_COPY).await, Ok(true));
        assert_eq!(count_files(&copy, ON_COPY + 1).await, before + 1);
        assert_eq!(count_files(&original, QUERY).await, before);
        assert_eq!(original.leaders(), [LEADER]);
    });
}

/// Its lease keeps changing, as if its leader were alive. It may refuse writes too.
#[test]
fn a_node_on_a_replica_changes_nothing() {
    check(20, |original| async move {
        let replica = copy_of(&original);
        replica.universe.stored.lock().is_full =
            original.universe.pick(&[None, Some(true)]).unwrap();
        let catalog = replica.start(ON_COPY, Role::All).worker.catalog;
        let shorten = async {
            sleep(seconds(10)).await;
            catalog.set_retention(seconds(1)).await
        };
        let changed = while_lease_is_replicated(&original, &replica, shorten).await;
        assert!(changed.is_err());
        let settings = original.member(LEADER).worker.catalog.settings();
        assert_eq!(settings, original.settings);
        // Nor does it go on reading once the replica falls behind.
        sleep(seconds(30)).await;
        let leader = catalog.status().await.leader;
        assert_ne!(leader, Some(LEADER.to_string()));
    });
}

/// The copy has filled the bucket, and its lease is the original's for a while.
#[test]
fn a_node_that_took_a_full_copy_for_the_original_forgets_what_it_read() {
    check(10, |original| async move {
        let (before, copy) = (count_files(&original, QUERY).await, copy_of(&original));
        copy.universe.stored.lock().is_full = Some(true);
        let catalog = copy.start(ON_COPY, Role::All).worker.catalog;
        while_lease_is_replicated(&original, &copy, catalog.ready()).await;
        assert_eq!(commit(&original, INGEST).await, Ok(true));
        sleep(seconds(15)).await;
        // It has no leader, and may have read its own copy's catalog by now.
        if catalog.snapshot(None).await.is_ok() {
            assert_eq!(count_files(&copy, ON_COPY).await, before);
        }
        assert!(catalog.link.context.replica.get().is_none());

        copy.universe.stored.lock().is_full = None;
        sleep(seconds(10)).await;
        assert_eq!(count_files(&copy, ON_COPY).await, before);
    });
}

/// The lease is renewed between any read of the leader's and this node's.
#[test]
fn a_node_that_cannot_write_and_is_far_from_the_bucket_stays_with_its_leader() {
    check(10, |cluster| async move {
        cluster.universe.stored.lock().is_full_for = Some(Place::Node(ON_COPY));
        let route = (Place::Node(ON_COPY), Place::Bucket);
        (cluster.universe.network.lock().delays).insert(route, Duration::from_millis(1300));
        let catalog = cluster.start(ON_COPY, Role::Query).worker.catalog;
        sleep(seconds(20)).await;
        for _ in 0..60 {
            assert!(catalog.is_ready(), "it takes its store for another copy");
            sleep(seconds(1)).await;
        }
    });
}

/// As when a cluster is moved to a copy one node at a time. The others go on calling its address.
#[test]
fn a_leader_that_is_restarted_on_a_copy_takes_no_node_with_it() {
    check_with(soon_collected(), 20, |original| async move {
        let (copy, quiet) = (copy_of(&original), CancellationToken::new());
        let before = count_files(&original, QUERY).await;
        for node in [LEADER, STANDBY] {
            original.member(node).process.kill();
        }
        put_to_work(original.member(INGEST), &quiet);
        copy.start(LEADER, Role::All);
        sleep(seconds(30)).await;
        assert_eq!(count_files(&copy, LEADER).await, before);
        original.start(STANDBY, Role::All);
        original.expect_service(INGEST, seconds(15)).await;
    });
}

/// The restored store may or may not have passed the old one's version by the time that they hear
/// of it.
#[test]
fn nodes_that_outlive_a_restore_answer_from_the_restored_store() {
    check(40, |cluster| async move {
        let universe = &cluster.universe;
        let (before, backup) = (count_files(&cluster, QUERY).await, copy_of(&cluster));
        for _ in 0..10 {
            assert_eq!(commit(&cluster, INGEST).await, Ok(true));
        }
        sleep(seconds(1)).await;
        for node in cluster.nodes() {
            cluster.member(node).process.pause();
        }
        for node in [LEADER, STANDBY] {
            cluster.member(node).process.kill();
        }
        sleep(seconds(5)).await;
        copy_store(&backup.universe, universe);

        cluster
            .start(LEADER, Role::All)
            .worker
            .catalog
            .ready()
            .await;
        let since = universe.roll(1..20) as usize;
        for _ in 0..since {
            assert_eq!(commit(&cluster, LEADER).await, Ok(true));
        }
        for node in [QUERY, INGEST] {
            cluster.member(node).process.resume(false);
        }
        assert_eq!(count_files(&cluster, QUERY).await, before + since);
        sleep(seconds(3)).await;
        assert_eq!(commit(&cluster, INGEST).await, Ok(true));
        assert_eq!(count_files(&cluster, QUERY).await, before + since + 1);
    });
}

#[test]
fn a_node_whose_endpoint_is_pointed_at_a_copy_adds_nothing_to_the_original() {
    check(10, |original| async move {
        let (before, copy) = (count_files(&original, LEADER).await, copy_of(&original));
        let repointed = [INGEST, QUERY].map(|it| (Place::Node(it), copy.universe.clone()));
        original.universe.network.lock().repointed = repointed.into();
        assert!(commit(&original, INGEST).await.is_err());
        for _ in 0..5 {
            original.member(QUERY).worker.compact().await.ok();
        }
        sleep(seconds(1)).await;
        assert_eq!(count_files(&original, LEADER).await, before);
        let catalog = original.member(INGEST).worker.catalog;
        assert!(catalog.set_retention(seconds(1)).await.is_err());
    });
}

/// If the file were listed, so would its ids be, and a retry would be acknowledged for nothing.
#[test]
fn a_slow_bucket_does_not_let_in_a_file_that_only_a_copy_has() {
    check(10, |original| async move {
        slow_down(&original, LEADER, original.universe.millis(600..1000));
        original.member(STANDBY).process.kill();
        sleep(seconds(10)).await;
        let (before, copy) = (count_files(&original, LEADER).await, copy_of(&original));
        let repointed = (Place::Node(INGEST), copy.universe.clone());
        original.universe.network.lock().repointed = [repointed].into();
        assert!(commit(&original, INGEST).await.is_err());
        assert_eq!(count_files(&original, LEADER).await, before);
    });
}

/// Or the store is restored under it. What it wrote there would follow commits that are missing.
#[test]
fn a_leader_whose_endpoint_is_pointed_at_an_older_copy_acknowledges_nothing() {
    check(10, |cluster| async move {
        let (backup, stored) = (copy_of(&cluster), &cluster.universe.stored);
        let log = stored.lock().log.clone();
        assert_eq!(commit(&cluster, INGEST).await, Ok(true));
        sleep(seconds(2)).await;
        copy_store(&backup.universe, &cluster.universe);
        stored.lock().log = log;
        assert!(commit(&cluster, LEADER).await.is_err());
    });
}

/// As a replica would be that lags by less than the period of the lease's renewals.
#[test]
fn a_leader_notices_a_copy_that_has_its_latest_lease_but_not_its_last_commit() {
    check(20, |cluster| async move {
        let (replica, stored) = (copy_of(&cluster), &cluster.universe.stored);
        let log = stored.lock().log.clone();
        assert_eq!(commit(&cluster, INGEST).await, Ok(true));
        let lease = stored.lock().control[LEASE].clone();
        (replica.universe.stored.lock().control).insert(LEASE.into(), lease);
        copy_store(&replica.universe, &cluster.universe);
        stored.lock().log = log;
        assert!(
            commit(&cluster, LEADER).await.is_err(),
            "it acknowledges into a copy that lacks its last commit"
        );
    });
}

/// It cannot tell that from a copy, until it has opened the metadata DB again.
#[test]
fn a_leader_whose_last_copy_of_a_commit_is_deleted_soon_goes_on() {
    check(20, |cluster| async move {
        let before = count_files(&cluster, QUERY).await;
        (cluster.universe.stored.lock().control).retain(|path, _| !path.contains("commits/"));
        let began = Instant::now();
        assert_eq!(commit(&cluster, INGEST).await, Ok(true));
        assert!(began.elapsed() < seconds(6));
        assert_eq!(count_files(&cluster, QUERY).await, before + 1);
    });
}

#[test]
fn a_lone_leader_goes_on_after_each_loss_of_its_commits_however_long_it_was_idle() {
    check(10, |cluster| async move {
        cluster.member(STANDBY).process.kill();
        let before = count_files(&cluster, QUERY).await;
        for idle in [0, 1, 300] {
            (cluster.universe.stored.lock().control).retain(|it, _| !it.contains("commits/"));
            sleep(seconds(idle)).await;
            let began = Instant::now();
            assert_eq!(commit(&cluster, INGEST).await, Ok(true));
            assert!(began.elapsed() < seconds(6));
        }
        assert_eq!(count_files(&cluster, QUERY).await, before + 3);
    });
}

#[test]
fn queries_go_on_while_looks_for_the_last_commit_fail() {
    check(10, |cluster| async move {
        cluster.universe.stored.lock().refuses_looks_for_paths = true;
        let write = async {
            for _ in 0..3 {
                commit(&cluster, INGEST).await.ok();
            }
        };
        let read = async {
            for _ in 0..60 {
                cluster.member(QUERY).worker.query().await.unwrap();
                sleep(seconds(1)).await;
            }
        };
        futures::join!(write, read);
        cluster.universe.stored.lock().refuses_looks_for_paths = false;
        cluster.expect_service(INGEST, seconds(8)).await;
    });
}

/// If it keeps the times of objects too, a copy answers every request as the original would have.
#[test]
fn what_a_leader_acknowledges_on_an_exact_copy_is_durable_there() {
    check(5, |original| async move {
        let copy = copy_of(&original);
        original.universe.garbling.get_or_init(|| 0.0);
        let files = |it: &Cluster| it.universe.oracle.lock().objects.len();
        let (before, repointed) = (files(&copy), (Place::Node(LEADER), copy.universe.clone()));
        original.universe.network.lock().repointed = [repointed].into();
        assert_eq!(commit(&original, LEADER).await, Ok(true));
        assert_eq!((files(&original), files(&copy)), (before, before + 1));
    });
}

/// They fail at once, or hang. Each commit that waits for one has its place in the leader's intake.
#[test]
fn looks_for_uploads_that_fail_hold_up_only_the_commits_that_need_them() {
    check(20, |cluster| async move {
        let universe = &cluster.universe;
        let before = count_files(&cluster, QUERY).await;
        universe.stored.lock().failing_looks = universe.pick(&[seconds(0), seconds(3600)]);
        let waiting = join_all((0..20).map(|_| commit(&cluster, INGEST)));
        let meanwhile = async {
            for _ in 0..10 {
                let began = Instant::now();
                assert_eq!(commit(&cluster, LEADER).await, Ok(true));
                assert!(began.elapsed() < seconds(1));
                sleep(Duration::from_millis(500)).await;
            }
            assert_eq!(count_files(&cluster, QUERY).await, before + 10);
            universe.stored.lock().failing_looks = None;
            Instant::now()
        };
        let (outcomes, healed) = futures::join!(waiting, meanwhile);
        assert_eq!(outcomes, vec![Ok(true); 20]);
        assert!(healed.elapsed() < seconds(5));
        assert_eq!(count_files(&cluster, QUERY).await, before + 30);
        assert_eq!(cluster.leaders(), [LEADER]);
    });
}
