//! Nodes that are half dead: slow links, lost routes and a full bucket.
//!
//! `story` adds them to the random faults, for the oracle to judge. The scenarios say how soon each
//! is noticed, and that a fault which all nodes share makes none of them unhealthy.

mod resignations;
mod starvation;

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use parking_lot::Mutex;
use stratum_dedup::{IdentityBuilder, Selection};
use stratum_model::{Log, Origin, Signal, Tenant, Version};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_util::sync::CancellationToken;

use super::{
    cluster::{Cluster, Role},
    faults::{self, put_to_work},
    row::Row,
    scenarios::{INGEST, LEADER, QUERY, STANDBY, check, seconds},
    universe::{Place, Universe},
};
use crate::{CommitOutcome, leader::CopyName};

pub async fn story(universe: Arc<Universe>) {
    let (cluster, quiet) = faults::begin(universe.clone(), seconds(2));
    let slow_link = async || {
        sleep(universe.millis(0..40_000)).await;
        let node = universe.pick(&cluster.leaders()).unwrap_or_default();
        slow_down(&cluster, node, universe.millis(100..1500));
        for _ in 0..universe.roll(1..16) {
            sleep(seconds(1)).await;
            cluster
                .member(node)
                .worker
                .catalog
                .ailment()
                .inspect(|_| universe.note("sick node"));
        }
        slow_down(&cluster, node, Duration::ZERO);
    };
    let quota = async {
        sleep(universe.millis(0..40_000)).await;
        universe.note("full bucket");
        universe.stored.lock().is_full = Some(universe.chance(0.5));
        sleep(universe.millis(1..16_000)).await;
        universe.stored.lock().is_full = None;
    };
    futures::join!(
        slow_link(),
        slow_link(),
        quota,
        faults::strike_all(&cluster, &quiet)
    );
    faults::end(&cluster, &quiet, Duration::ZERO).await;
}

fn to_bucket(node: usize) -> Vec<(Place, Place)> {
    vec![
        (Place::Node(node), Place::Bucket),
        (Place::Bucket, Place::Node(node)),
    ]
}

pub fn slow_down(cluster: &Cluster, node: usize, round_trip: Duration) {
    let delays = to_bucket(node)
        .into_iter()
        .map(|route| (route, round_trip / 2));
    cluster.universe.network.lock().delays.extend(delays);
}

/// Nothing gets through, and no connection is reset.
fn silence(cluster: &Cluster, routes: Vec<(Place, Place)>) {
    let delays = routes
        .into_iter()
        .map(|route| (route, Duration::from_hours(1)));
    cluster.universe.network.lock().delays.extend(delays);
}

fn unhealthy_nodes(cluster: &Cluster) -> Vec<usize> {
    let is_unhealthy = |node: &usize| cluster.member(*node).worker.catalog.ailment().is_some();
    cluster.nodes().into_iter().filter(is_unhealthy).collect()
}

async fn expect(limit: Duration, what: &str, holds: impl Fn() -> bool) {
    let began = Instant::now();
    while !holds() {
        assert!(began.elapsed() < limit, "not within {limit:?}: {what}");
        sleep(Duration::from_millis(20)).await;
    }
}

/// As if every node had a query that does not end.
async fn with_slow_queries(cluster: &Cluster, story: impl Future<Output = ()>) {
    let query = async |node| {
        cluster
            .member(node)
            .worker
            .catalog
            .until_peer_is_healthier(true, |_| false)
            .await
    };
    tokio::select! {
        biased;
        () = story => {}
        _ = join_all(cluster.nodes().into_iter().map(query)) => {}
    }
}

fn terms(cluster: &Cluster) -> u64 {
    cluster.universe.stored.lock().metadata_db_epoch
}

/// Of an operation that needs no upload, since an ingester under load always has one waiting.
async fn expect_commit(cluster: &Cluster, limit: Duration, fault: impl FnOnce()) {
    let (worker, began) = (cluster.member(INGEST).worker, Instant::now());
    cluster.universe.network.lock().metadata_db_opening_millis = Some(200..300);
    fault();
    expect(limit, "a new leader", || {
        cluster.leaders().contains(&STANDBY)
    })
    .await;
    let retention = worker.catalog.settings().retention;
    worker.catalog.set_retention(retention).await.unwrap();
    assert!(began.elapsed() < limit, "took {:?}", began.elapsed());
}

#[test]
fn a_dead_leader_is_replaced_in_about_two_seconds() {
    check(50, |cluster| async move {
        // Every simulated request may take twice the usual time.
        let limit = Duration::from_millis(2200);
        expect_commit(&cluster, limit, || cluster.member(LEADER).process.kill()).await;
    });
}

#[test]
fn a_leader_that_loses_its_peers_or_the_bucket_is_replaced_in_four() {
    check(100, |cluster| async move {
        let routes = if cluster.universe.chance(0.5) {
            cluster.routes_to_nodes(Place::Node(LEADER))
        } else {
            to_bucket(LEADER)
        };
        expect_commit(&cluster, seconds(4), || silence(&cluster, routes)).await;
    });
}

#[test]
fn an_overloaded_standby_takes_no_lease_that_is_being_renewed() {
    check(20, |cluster| async move {
        cluster.member(STANDBY).worker.catalog.note_overload();
        let routes = cluster.routes_to_nodes(Place::Node(LEADER));
        cluster.cut_for(routes, seconds(4)).await;
        sleep(seconds(5)).await;
        assert_eq!((cluster.leaders(), terms(&cluster)), (vec![LEADER], 1));
    });
}

#[test]
fn a_standby_that_is_cut_off_deposes_nobody() {
    check(50, |cluster| async move {
        let mut routes = cluster.routes_to_nodes(Place::Node(STANDBY));
        if cluster.universe.chance(0.5) {
            routes.truncate(2);
        }
        let unhealthy = expect(seconds(5), "it is sick", || {
            unhealthy_nodes(&cluster) == [STANDBY]
        });
        futures::join!(cluster.cut_for(routes, seconds(30)), unhealthy);
        assert_eq!((cluster.leaders(), terms(&cluster)), (vec![LEADER], 1));
    });
}

#[test]
fn a_slow_leader_hands_over_once() {
    check(50, |cluster| async move {
        slow_down(&cluster, LEADER, cluster.universe.millis(450..900));
        expect(seconds(15), "it hands over", || {
            cluster.leaders() == [STANDBY]
        })
        .await;
        sleep(seconds(120)).await;
        assert_eq!((cluster.leaders(), terms(&cluster)), (vec![STANDBY], 2));
    });
}

#[test]
fn a_bucket_that_is_slow_for_all_makes_nobody_unhealthy_and_moves_no_lead() {
    check(20, |cluster| async move {
        let round_trip = cluster.universe.millis(200..800);
        for node in cluster.nodes() {
            slow_down(&cluster, node, round_trip);
        }
        with_slow_queries(&cluster, async {
            for _ in 0..120 {
                sleep(seconds(1)).await;
                assert_eq!((unhealthy_nodes(&cluster), terms(&cluster)), (vec![], 1));
            }
        })
        .await;
    });
}

#[test]
fn a_bucket_that_is_very_slow_is_not_taken_for_a_silent_one() {
    /// For each file of each seed, in round trips.
    static WAITS: Mutex<Vec<f64>> = Mutex::new(Vec::new());
    check(20, |cluster| async move {
        let round_trip = cluster.universe.millis(900..1300);
        for node in cluster.nodes() {
            slow_down(&cluster, node, round_trip);
        }
        with_slow_queries(&cluster, async {
            sleep(seconds(30)).await;
            for _ in 0..10 {
                let began = Instant::now();
                expect_new_file(&cluster, seconds(12), round_trip).await;
                let wait = began.elapsed().div_duration_f64(round_trip);
                WAITS.lock().push(wait);
            }
        })
        .await;
    });
    // A file takes three, and retries and misses of the cache add 0.8. One more for each commit fails.
    let waits = WAITS.lock();
    let mean = waits.iter().sum::<f64>() / waits.len() as f64;
    assert!(mean < 4.25, "a file took {mean} round trips on average");
}

/// No flush may fail meanwhile, or leave the bucket taken for unwritable, and the lead must stay.
///
/// Senders may draw many batches in a row that hold only retries. Only the first two count towards the `limit`.
async fn expect_new_file(cluster: &Cluster, limit: Duration, round_trip: Duration) {
    const PAUSE: Duration = Duration::from_millis(100);
    let worker = cluster.member(INGEST).worker;
    let mut deadline = Instant::now() + limit;
    let flush_limit = limit.min(9 * round_trip);
    for flushes in 1..=10 {
        let began = Instant::now();
        let flush = timeout_at(deadline.min(began + flush_limit), worker.ingest()).await;
        let has_added = flush.expect("no file was added in time").unwrap();
        assert_eq!(worker.catalog.check_writable(), Ok(()));
        assert_eq!(terms(cluster), 1);
        if has_added {
            return;
        }
        if flushes > 2 {
            deadline += began.elapsed().min(4 * round_trip) + PAUSE;
        }
        sleep(PAUSE).await;
    }
    panic!("ten flushes added no file");
}

/// Flushes that the test above draws only now and then.
#[test]
fn refused_commits_do_not_hold_up_a_new_file_on_a_very_slow_bucket() {
    check(1, |cluster| async move {
        // The oracle knows only the ids of its own senders.
        cluster.universe.garbling.get_or_init(|| 0.0);
        let worker = cluster.member(INGEST).worker;
        let time = worker.catalog.clock().unwrap().now;
        let commit = async |key: &[u8]| {
            let mut request = IdentityBuilder::new(&Tenant::default(), Signal::Logs, Some(key));
            let (origin, log) = (Origin::default(), Log::default());
            request.add_log(&origin, &log, time, Ok(()));
            request.end_block().unwrap();
            let ids = Selection::of_new(&[&request.finish().unwrap()]).ids;
            let upload = worker.upload(vec![Row::new(0, time)], Default::default());
            let entry = upload.await.unwrap();
            worker.catalog.commit(entry, ids).await.unwrap()
        };
        commit(b"old").await;
        for node in cluster.nodes() {
            slow_down(&cluster, node, Duration::from_millis(1100));
        }
        sleep(seconds(30)).await;
        let began = Instant::now();
        for _ in 0..4 {
            assert_eq!(commit(b"old").await, CommitOutcome::AlreadyStored);
        }
        assert!(matches!(commit(b"new").await, CommitOutcome::Committed(_)));
        assert!(began.elapsed() < seconds(12), "no file was added in 12 s");
    });
}

/// Wherever in the cycle of renewals the bucket slows down, and however far.
#[test]
fn a_leader_whose_bucket_has_slowed_down_stays_fresh() {
    check(100, |cluster| async move {
        slow_down(&cluster, LEADER, cluster.universe.millis(500..1600));
        cluster.member(STANDBY).process.kill();
        sleep(seconds(30)).await;
        let catalog = cluster.member(LEADER).worker.catalog;
        for _ in 0..10 {
            assert_eq!(catalog.fresh_snapshot().await.err(), None);
            sleep(cluster.universe.millis(0..1500)).await;
        }
    });
}

/// A fresh snapshot needs the leadership to last for a whole round trip.
#[test]
fn a_leader_whose_bucket_slows_down_at_once_does_not_keep_lapsing() {
    check(300, |cluster| async move {
        slow_down(&cluster, LEADER, cluster.universe.millis(600..1000));
        cluster.member(STANDBY).process.kill();
        sleep(seconds(10)).await;
        let catalog = cluster.member(LEADER).worker.catalog;
        assert_eq!(catalog.fresh_snapshot().await.err(), None);
    });
}

#[test]
fn a_query_node_that_loses_the_bucket_names_a_better_one_and_recovers() {
    check(50, |cluster| async move {
        if cluster.universe.chance(0.5) {
            silence(&cluster, to_bucket(QUERY));
        } else {
            slow_down(&cluster, QUERY, Duration::from_millis(400));
        }
        let catalog = cluster.member(QUERY).worker.catalog;
        let better = timeout(
            seconds(2),
            catalog.until_peer_is_healthier(true, |peer| peer.holds_files),
        );
        assert!(better.await.unwrap().may_lead);
        expect(seconds(3), "it is sick", || {
            unhealthy_nodes(&cluster) == [QUERY]
        })
        .await;

        cluster.universe.network.lock().delays.clear();
        expect(seconds(5), "it is well", || {
            unhealthy_nodes(&cluster).is_empty()
        })
        .await;
    });
}

#[test]
fn an_ingester_that_is_cut_off_is_not_ready() {
    check(50, |cluster| async move {
        silence(&cluster, cluster.routes_to_nodes(Place::Node(INGEST)));
        if cluster.universe.chance(0.5) {
            silence(&cluster, to_bucket(INGEST));
        }
        expect(seconds(5), "it is sick", || {
            unhealthy_nodes(&cluster) == [INGEST]
        })
        .await;
        assert!(
            cluster
                .member(INGEST)
                .worker
                .catalog
                .check_writable()
                .is_err()
        );
    });
}

#[test]
fn a_silent_bucket_is_soon_refused_for_and_makes_nobody_unhealthy() {
    check(20, |cluster| async move {
        silence(&cluster, cluster.routes_to_nodes(Place::Bucket));
        let catalog = cluster.member(INGEST).worker.catalog;
        timeout(seconds(4), catalog.until_unwritable())
            .await
            .unwrap();
        for _ in 0..60 {
            assert!(catalog.check_writable().is_err() && unhealthy_nodes(&cluster).is_empty());
            sleep(seconds(1)).await;
        }
        cluster.universe.network.lock().delays.clear();
        expect(seconds(5), "it may write", || {
            catalog.check_writable().is_ok()
        })
        .await;
    });
}

#[test]
fn queries_stay_fresh_and_nodes_start_while_the_bucket_is_full() {
    check(10, |cluster| async move {
        let (universe, quiet) = (&cluster.universe, CancellationToken::new());
        for node in cluster.nodes() {
            put_to_work(cluster.member(node), &quiet);
        }
        sleep(universe.millis(1000..3000)).await;
        universe.stored.lock().is_full = Some(universe.chance(0.5));
        sleep(seconds(90)).await;
        let newcomer = cluster.start(INGEST + 1, Role::Query).worker;
        for _ in 0..30 {
            assert_eq!(newcomer.query().await, Ok(false));
            assert!(
                newcomer.catalog.check_writable().is_err() && unhealthy_nodes(&cluster).is_empty()
            );
            sleep(seconds(1)).await;
        }
        universe.stored.lock().is_full = None;
        cluster.expect_service(INGEST, seconds(8)).await;
    });
}

#[test]
fn a_leader_writes_its_lease_less_than_once_a_second() {
    check(5, |cluster| async move {
        sleep(seconds(60)).await;
        let writes = &cluster.universe.stored.lock().lease_writes;
        assert!(writes.windows(2).all(|pair| pair[1] - pair[0] > seconds(1)));
    });
}

#[test]
fn writes_resume_after_a_failed_one_though_deletes_are_refused() {
    check(10, |cluster| async move {
        let (universe, worker) = (&cluster.universe, cluster.member(INGEST).worker);
        cluster.member(STANDBY).process.kill();
        universe.stored.lock().refuses_deletes = true;
        for _ in 0..2 {
            universe.stored.lock().is_full = Some(false);
            let change = worker.catalog.set_retention(cluster.settings.retention);
            change.await.unwrap_err();
            assert_eq!(worker.catalog.status().await.leader, Some("0".into()));
            universe.stored.lock().is_full = None;
            cluster.expect_service(INGEST, seconds(8)).await;
        }
    });
}

#[test]
fn a_leader_that_alone_cannot_write_is_replaced_though_it_renews_its_lease() {
    check(10, |cluster| async move {
        cluster.universe.stored.lock().is_full_for = Some(Place::Node(LEADER));
        cluster.expect_service(INGEST, seconds(25)).await;
    });
}

/// Most renewals of the lease time out, but they land, and no node would do better.
#[test]
fn slow_writes_neither_move_the_lead_nor_end_a_write_that_is_under_way() {
    check(10, |cluster| async move {
        let (before, catalog) = (terms(&cluster), cluster.member(INGEST).worker.catalog);
        cluster.universe.stored.lock().slow_writes = Some(1200..3000);
        let write = timeout(seconds(180), catalog.until_unwritable()).await;
        assert_eq!(terms(&cluster), before);
        assert_eq!(write.ok(), None);
    });
}

#[test]
fn a_leader_whose_write_failed_stays_while_writes_are_too_slow_for_a_takeover() {
    check(10, |cluster| async move {
        let (universe, catalog) = (&cluster.universe, cluster.member(QUERY).worker.catalog);
        universe.stored.lock().slow_writes = Some(2000..4000);
        sleep(seconds(15)).await;
        universe.stored.lock().is_full = Some(false);
        let write = catalog.set_retention(cluster.settings.retention);
        timeout(seconds(12), write).await.ok();
        universe.stored.lock().is_full = None;
        sleep(seconds(60)).await;
        assert_eq!(catalog.fresh_snapshot().await.err(), None);
        universe.stored.lock().slow_writes = None;
        cluster.expect_service(INGEST, seconds(20)).await;
    });
}

/// What a write that is under way when the `fault` begins is told, and how soon.
async fn expect_refusal(cluster: &Cluster, limit: Duration, cause: &str, fault: impl FnOnce()) {
    let catalog = cluster.member(INGEST).worker.catalog;
    fault();
    let write = async {
        tokio::select! {
            biased;
            result = catalog.set_retention(cluster.settings.retention) => result.unwrap_err(),
            error = catalog.until_unwritable() => error,
        }
    };
    let refusal = timeout(limit, write).await.expect("no reply in time");
    assert!(refusal.to_string().contains(cause), "{refusal}");
}

#[test]
fn a_write_that_is_under_way_when_the_bucket_fills_is_soon_told_so() {
    check(10, |cluster| async move {
        let fill = || cluster.universe.stored.lock().is_full = Some(true);
        expect_refusal(&cluster, seconds(1), "as it would at its quota", fill).await;
    });
}

/// As when its compactor has stalled.
#[test]
fn a_catalog_that_fails_by_itself_is_not_blamed_on_the_quota() {
    check(20, |cluster| async move {
        let catalog = cluster.member(INGEST).worker.catalog;
        let fence = || {
            let stored = &mut *cluster.universe.stored.lock();
            stored
                .log
                .push((stored.metadata_db.clone(), Default::default()));
        };
        let fail = async {
            for _ in 0..5 {
                fence();
                catalog.set_retention(cluster.settings.retention).await.ok();
            }
        };
        let watch = async {
            loop {
                catalog.link.heartbeat(seconds(1)).await.ok();
                let refusal = format!("{:?}", catalog.check_writable());
                assert!(!refusal.contains("quota"), "{refusal}");
                sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::select! {
            biased;
            () = watch => {}
            () = fail => {}
        }
    });
}

#[test]
fn a_write_that_finds_no_leader_is_refused_before_its_sender_gives_up() {
    check(10, |cluster| async move {
        cluster.member(STANDBY).process.kill();
        let kill = || cluster.member(LEADER).process.kill();
        expect_refusal(&cluster, seconds(10), "no leader", kill).await;
    });
}

#[test]
fn two_nodes_that_cannot_reach_each_other_do_not_keep_taking_turns() {
    check(10, |cluster| async move {
        for node in [QUERY, INGEST] {
            cluster.member(node).process.kill();
        }
        cluster.universe.network.lock().cuts = cluster.routes_to_nodes(Place::Node(LEADER));
        sleep(seconds(90)).await;
        let settled = terms(&cluster);
        sleep(seconds(180)).await;
        assert_eq!((terms(&cluster), cluster.leaders().len()), (settled, 1));
    });
}

/// The oracle judges the answers. They may be stale if the bucket filled in the middle of a commit.
#[test]
fn nodes_answer_and_start_though_the_leader_dies_while_the_bucket_is_full() {
    check(40, |cluster| async move {
        let (universe, quiet) = (&cluster.universe, CancellationToken::new());
        let is_busy = universe.chance(0.5);
        for node in cluster.nodes().into_iter().filter(|_| is_busy) {
            put_to_work(cluster.member(node), &quiet);
        }
        sleep(universe.millis(1000..3000)).await;
        universe.stored.lock().is_full = Some(universe.chance(0.5));
        sleep(universe.millis(0..3000)).await;
        cluster.member(LEADER).process.kill();
        sleep(seconds(90)).await;
        let newcomer = cluster.start(INGEST + 1, Role::Query).worker;
        for worker in [cluster.member(QUERY).worker, newcomer] {
            let is_stale = worker.query().await;
            assert!(is_stale.is_ok(), "no node answers while the bucket is full");
            assert!(is_busy || is_stale == Ok(false));
            let now = worker.catalog.now_for_query().await.unwrap();
            assert_eq!((now.time, now.is_known), (universe.true_time(), true));
        }
        universe.stored.lock().is_full = None;
        cluster.expect_service(INGEST, seconds(12)).await;
        cluster.expect_service(INGEST + 1, seconds(5)).await;
    });
}

/// The bucket fills between a version's two writes: it takes the metadata DB's, and refuses the copy. The
/// leader stays on at the version before, which is all that a node cut off from it may answer from.
#[test]
fn a_node_without_a_leader_gives_no_snapshot_that_the_leader_calls_unknown() {
    check(10, |cluster| async move {
        let (universe, leader) = (&cluster.universe, cluster.member(LEADER).worker);
        let last = CopyName::list(&*leader.bucket)
            .await
            .unwrap()
            .pop()
            .unwrap();
        // The next may be on its way already.
        let version = Version(last.version.0 + 2);
        universe.stored.lock().unreachable = Some(CopyName::new(version, last.epoch).path().leak());
        let write = || leader.catalog.set_retention(cluster.settings.retention);
        while timeout(Duration::from_millis(500), write()).await.is_ok() {}
        universe.stored.lock().is_full = Some(false);
        universe.network.lock().cuts = cluster.routes_to_nodes(Place::Node(QUERY));
        sleep(seconds(15)).await;

        let cut_off = cluster.member(QUERY).worker.catalog;
        let given = cut_off.snapshot(None).await.unwrap();
        let again = leader.catalog.snapshot(Some(given.number())).await;
        assert_eq!(again.map(|it| it.version()), Ok(Version(version.0 - 1)));
        assert!(given.is_stale());
    });
}

#[test]
fn an_idle_node_that_has_lost_the_bucket_is_not_ready_within_five_seconds() {
    check(50, |cluster| async move {
        let node = cluster.universe.pick(&cluster.nodes()).unwrap();
        silence(&cluster, to_bucket(node));
        expect(seconds(5), "it is sick", || {
            unhealthy_nodes(&cluster) == [node]
        })
        .await;
        sleep(seconds(120)).await;
        let is_unhealthy = unhealthy_nodes(&cluster) == [node];
        assert!(
            is_unhealthy,
            "an idle node without the bucket is still ready"
        );
    });
}

#[test]
fn reads_that_take_about_as_long_as_their_timeout_move_no_lead() {
    check(10, |cluster| async move {
        for node in cluster.nodes() {
            slow_down(&cluster, node, Duration::from_millis(940));
        }
        sleep(seconds(20)).await;
        let settled = terms(&cluster);
        with_slow_queries(&cluster, sleep(seconds(120))).await;
        assert_eq!(
            (unhealthy_nodes(&cluster), terms(&cluster)),
            (vec![], settled)
        );
    });
}

#[test]
fn a_leader_that_loses_its_peers_is_not_ready_within_five_seconds() {
    check(100, |cluster| async move {
        silence(&cluster, cluster.routes_to_nodes(Place::Node(LEADER)));
        expect(
            seconds(5),
            "a leader without its peers is still ready",
            || unhealthy_nodes(&cluster) == [LEADER],
        )
        .await;
    });
}

/// A leader whose renewals were slow asks rivals to wait longer for it.
#[test]
fn a_leader_that_loses_a_bucket_that_was_slow_is_replaced_in_four() {
    check(100, |cluster| async move {
        let universe = &cluster.universe;
        let round_trip = match universe.chance(0.3) {
            true => Duration::from_millis(700),
            false => universe.millis(400..1200),
        };
        for node in cluster.nodes() {
            slow_down(&cluster, node, round_trip);
        }
        sleep(seconds(20)).await;
        universe.network.lock().delays.clear();
        sleep(seconds(1)).await;
        let (began, mut routes) = (Instant::now(), to_bucket(LEADER));
        if universe.chance(0.5) {
            routes.extend(cluster.routes_to_nodes(Place::Node(LEADER)));
        }
        expect_commit(&cluster, seconds(8), || silence(&cluster, routes)).await;
        let took = began.elapsed();
        assert!(took < seconds(4), "acks stop for over 4 s: {took:?}");
    });
}

/// So long can it lead beside another, if its lease is overwritten.
#[test]
fn however_slow_the_bucket_a_leader_counts_on_its_lease_for_under_2300_ms() {
    check(30, |cluster| async move {
        cluster.member(STANDBY).process.kill();
        let slowest = cluster.universe.millis(500..2600);
        for step in 1..=4 {
            slow_down(&cluster, LEADER, slowest * step / 4);
            sleep(seconds(5)).await;
        }
        silence(&cluster, vec![(Place::Node(LEADER), Place::Bucket)]);
        // The last request that will be answered arrives.
        sleep(slowest / 2 + Duration::from_millis(60)).await;
        let left = Duration::from_millis(2300) - slowest / 2;
        sleep(left).await;
        let link = cluster.member(LEADER).worker.catalog.link;
        assert!(link.heartbeat(Duration::from_millis(1)).await.is_err());
    });
}

#[test]
fn an_overloaded_standby_replaces_a_dead_leader_in_six() {
    check(50, |cluster| async move {
        let overload = async {
            loop {
                cluster.member(STANDBY).worker.catalog.note_overload();
                sleep(seconds(1)).await;
            }
        };
        let leader = cluster.member(LEADER).process;
        let fault = || match cluster.universe.chance(0.5) {
            true => leader.kill(),
            false => leader.pause(),
        };
        tokio::select! {
            biased;
            () = overload => {}
            () = expect_commit(&cluster, seconds(6), fault) => {}
        }
    });
}
