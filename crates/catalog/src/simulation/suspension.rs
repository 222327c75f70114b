//! A node sleeps, is paused or loses the bucket for a long time, and then goes on where it was.

use std::time::Duration;

use futures::FutureExt;
use stratum_model::{DAY, HOUR, Nanos, SECOND, TimeRange};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::{
    accidents::LEASE,
    cluster::{Cluster, Role},
    faults::put_to_work,
    row::Row,
    scenarios::{INGEST, LEADER, QUERY, STANDBY, check, check_with, seconds, soon_collected},
    sickness::slow_down,
    universe::Place,
};
use crate::Settings;

mod stale_limit;

fn pause_all(cluster: &Cluster) {
    for node in cluster.nodes() {
        cluster.member(node).process.pause();
    }
}

/// The simulated metadata DB fails the run if it writes, and the oracle if its answer is not fresh.
#[test]
fn a_leader_that_wakes_neither_answers_nor_writes_before_it_has_seen_its_lease() {
    check(50, |cluster| async move {
        let (universe, sleeper) = (&cluster.universe, cluster.member(LEADER));
        sleeper.process.pause();
        cluster.expect_service(INGEST, seconds(12)).await;
        sleep(seconds(70)).await;
        let route = (Place::Bucket, Place::Node(LEADER));
        universe.network.lock().delays.insert(route, seconds(1));
        universe.stored.lock().ignores_conditions_since = Some(Instant::now());
        sleeper.process.wake_from_suspension();
        let retention = sleeper.worker.catalog.settings().retention;
        let write = sleeper.worker.catalog.set_retention(retention);
        let heal = async {
            sleep(seconds(2)).await;
            universe.stored.lock().ignores_conditions_since = None;
        };
        let (_, read, ()) = futures::join!(write, sleeper.worker.query(), heal);
        assert_eq!(read, Ok(false));
    });
}

/// No fence is left where it writes, as after a recovery.
#[test]
fn a_leader_that_was_frozen_with_all_its_clocks_acknowledges_nothing() {
    check(30, |cluster| async move {
        let (universe, frozen) = (&cluster.universe, cluster.member(LEADER));
        sleep(universe.millis(0..1200)).await;
        frozen.process.pause();
        sleep(Duration::from_millis(200)).await;
        let log = universe.stored.lock().log.clone();
        cluster.expect_service(INGEST, seconds(12)).await;
        cluster.member(STANDBY).process.kill();
        universe.garbling.set(0.0).unwrap();
        universe.stored.lock().log = log;
        frozen.process.resume(true);
        let change = frozen.worker.catalog.set_retention(seconds(9000));
        assert!(!matches!(timeout(seconds(2), change).await, Ok(Ok(()))));
    });
}

#[test]
fn a_node_that_wakes_gives_no_snapshot_from_beyond_the_stale_limit() {
    check(10, |cluster| async move {
        let sleeper = cluster.member(QUERY);
        sleeper.process.pause();
        cluster.expect_service(INGEST, seconds(5)).await;
        sleep(seconds(70)).await;
        cluster.universe.network.lock().cuts = cluster.routes_to_nodes(Place::Node(QUERY));
        sleeper.process.wake_from_suspension();
        assert!(sleeper.worker.query().await.is_err());
    });
}

/// As on a laptop.
#[test]
fn the_time_is_right_as_soon_as_all_have_woken() {
    check(10, |cluster| async move {
        pause_all(&cluster);
        sleep(seconds(2 * 3600)).await;
        for node in cluster.nodes() {
            cluster.member(node).process.wake_from_suspension();
        }
        let check_time = async |node| {
            let clock = cluster.member(node).worker.catalog.current_clock().await;
            let lag = cluster.universe.true_time() - clock.unwrap().now;
            assert!(lag.abs() < 3 * SECOND, "{lag}");
        };
        futures::join!(check_time(LEADER), check_time(INGEST));
    });
}

#[test]
fn time_without_a_valid_lease_does_not_count() {
    check(20, |cluster| async move {
        cluster.member(STANDBY).process.kill();
        let leader = cluster.member(LEADER);
        let uptime = async || {
            cluster.expect_service(INGEST, seconds(15)).await;
            let state = leader.worker.catalog.link.context.replica.get();
            state.unwrap().head().uptime
        };
        let before = uptime().await;
        if cluster.universe.chance(0.5) {
            leader.process.pause();
            sleep(seconds(600)).await;
            leader.process.resume(false);
        } else {
            let routes = cluster.routes_to_nodes(Place::Bucket);
            cluster.cut_for(routes, seconds(600)).await;
        }
        assert!(uptime().await < before + seconds(20));
    });
}

/// A recovery may have made its garbage live again.
#[test]
fn a_leader_whose_lease_has_lapsed_deletes_nothing() {
    check_with(soon_collected(), 30, |cluster| async move {
        let (universe, quiet) = (&cluster.universe, CancellationToken::new());
        cluster.member(STANDBY).process.kill();
        put_to_work(cluster.member(QUERY), &quiet);
        sleep(universe.millis(20_000..30_000)).await;
        quiet.cancel();
        universe.stored.lock().unreachable = Some(LEASE);
        let objects = || Vec::from_iter(universe.oracle.lock().objects.keys().cloned());
        // The lease's validity, and a request that left just within it.
        sleep(Duration::from_millis(1400)).await;
        let before = objects();
        sleep(seconds(10)).await;
        let after = objects();
        assert!(before.iter().all(|object| after.contains(object)));
    });
}

#[test]
fn a_probe_of_the_conditions_that_had_no_answer_is_soon_sent_again() {
    check(10, |cluster| async move {
        let universe = &cluster.universe;
        universe.stored.lock().unreachable = Some("probe/conditions");
        universe.stored.lock().ignores_conditions_since = Some(Instant::now());
        sleep(universe.millis(16_000..21_000)).await;
        universe.stored.lock().unreachable = None;
        sleep(seconds(1)).await;
        let catalog = cluster.member(LEADER).worker.catalog;
        let change = catalog.set_retention(cluster.settings.retention);
        assert!(!matches!(timeout(seconds(1), change).await, Ok(Ok(()))));
    });
}

/// Every node's clock is weeks behind, and then the bucket's jumps ahead.
#[test]
fn now_is_right_though_no_two_clocks_agree() {
    check_with(Settings::default(), 10, |cluster| async move {
        let universe = &cluster.universe;
        for node in cluster.nodes() {
            cluster.member(node).process.set_wall_clock(-1008 * HOUR);
        }
        sleep(seconds(70)).await;
        universe.stored.lock().clock_shift = 2 * HOUR;
        if universe.chance(0.5) {
            cluster.member(LEADER).process.kill();
        }
        let catalog = cluster.member(QUERY).worker.catalog;
        let expect_right = async || {
            sleep(seconds(130)).await;
            let now = catalog.now_for_query().now_or_never().unwrap().unwrap();
            assert!((now.time - universe.true_time()).abs() < 60 * SECOND && now.is_known);
            assert!(catalog.link.context.host.wall_clock() < now.time - HOUR);
        };
        expect_right().await;
        universe.stored.lock().clock_shift = 0;
        expect_right().await;
    });
}

#[test]
fn now_is_right_though_the_buckets_clock_jumps_by_only_minutes() {
    check(10, |cluster| async move {
        let (universe, catalog) = (&cluster.universe, cluster.member(QUERY).worker.catalog);
        universe.stored.lock().clock_shift = universe.pick(&[-180, 180]).unwrap() * SECOND;
        sleep(seconds(70)).await;
        let now = catalog.now_for_query().await.unwrap();
        assert_eq!((now.time, now.is_known), (universe.true_time(), true));
    });
}

/// Across a takeover too, and whether the leader's own clock is right or ahead.
#[test]
fn the_retention_holds_while_the_buckets_clock_is_behind() {
    check(20, |cluster| async move {
        let (universe, catalog) = (&cluster.universe, cluster.member(QUERY).worker.catalog);
        universe.stored.lock().clock_shift = -40 * DAY;
        // With both wrong, nothing checks a monotonic clock that runs 3% fast.
        let (shift, drift) = universe.pick(&[(0, 0), (40 * DAY, 4)]).unwrap();
        universe.oracle.lock().drift_unchecked = seconds(drift);
        for node in cluster.nodes() {
            cluster.member(node).process.set_wall_clock(shift);
        }
        if universe.chance(0.5) {
            cluster.member(LEADER).process.kill();
        }
        sleep(seconds(130)).await;
        let clock = catalog.confirmed_clock().await.unwrap();
        let hidden = catalog.fresh_snapshot().await.unwrap().expired_before();
        assert!(clock.is_in_doubt);
        // A record is rejected for good if it is too old by the bucket's clock as well. Between two
        // readings, that is always carried on by the monotonic clock.
        let lag = universe.true_time() - 70 * DAY - clock.oldest_retryable;
        assert!((-4 * SECOND..HOUR).contains(&lag), "{lag}");
        for horizon in [clock.oldest_accepted, hidden] {
            let lag = universe.true_time() - 30 * DAY - horizon;
            assert!((-(drift as Nanos) * SECOND..HOUR).contains(&lag), "{lag}");
        }
    });
}

/// The bucket's clock and those of both nodes that can lead are ahead until that is believed. Then the
/// bucket's alone is set right, and `node` judges a record of the true time.
async fn judge_once_only_the_buckets_clock_is_set_right(cluster: Cluster, node: usize) {
    let (universe, catalog) = (&cluster.universe, cluster.member(node).worker.catalog);
    universe.oracle.lock().drift_unchecked = Duration::from_hours(41 * 24);
    universe.stored.lock().clock_shift = 40 * DAY;
    for other in cluster.nodes().into_iter().filter(|it| *it != INGEST) {
        cluster.member(other).process.set_wall_clock(40 * DAY);
    }
    let is_believed = || catalog.clock().unwrap().earliest > universe.true_time() + DAY;
    while !is_believed() {
        sleep(seconds(1)).await;
    }
    universe.stored.lock().clock_shift = 0;
    while is_believed() {
        sleep(seconds(1)).await;
    }
    let clock = catalog.confirmed_clock().await.unwrap();
    let is_rejected = clock.oldest_retryable > universe.true_time() - 29 * DAY;
    assert!(!is_rejected, "a current record is rejected");
}

fn with_a_short_grace() -> Settings {
    Settings {
        grace: seconds(160),
        ..Settings::default()
    }
}

#[test]
fn a_node_whose_clock_sides_with_the_buckets_rejects_nothing_by_the_leaders() {
    check_with(with_a_short_grace(), 5, |cluster| {
        judge_once_only_the_buckets_clock_is_set_right(cluster, INGEST)
    });
}

/// Every clock that it can read is as it would be if the bucket's had gone back from the true time.
#[test]
fn a_leader_that_stays_ahead_rejects_no_record_after_the_buckets_clock_is_set_right() {
    check_with(with_a_short_grace(), 1, |cluster| {
        judge_once_only_the_buckets_clock_is_set_right(cluster, LEADER)
    });
}

#[test]
fn a_leader_that_stays_ahead_knows_which_hidden_records_may_be_current() {
    check_with(with_a_short_grace(), 1, |cluster| async move {
        let catalog = cluster.member(LEADER).worker.catalog;
        let in_doubt = async || {
            let snapshot = catalog.fresh_snapshot().await.unwrap();
            catalog.clock().unwrap().hidden_in_doubt(&snapshot)
        };
        assert_eq!(in_doubt().await, None);
        judge_once_only_the_buckets_clock_is_set_right(cluster.clone(), LEADER).await;
        let now = TimeRange::at(cluster.universe.true_time());
        assert!(in_doubt().await.is_some_and(|times| times.covers(now)));
    });
}

#[test]
fn no_row_is_dropped_by_a_time_that_outvotes_the_buckets() {
    check_with(with_a_short_grace(), 5, |cluster| async move {
        let catalog = cluster.member(LEADER).worker.catalog;
        let dropped_before = || {
            let state = catalog.link.context.replica.get().unwrap();
            state.head().timeline.dropped_before()
        };
        // A row expires every few seconds.
        let worker = cluster.member(LEADER).worker;
        let first = cluster.universe.true_time() - 30 * DAY;
        let rows =
            (1..200).map(|number| Row::new(u64::MAX - number as u64, first + number * 5 * SECOND));
        let file = worker.upload(rows.collect(), Default::default()).await;
        catalog
            .commit(file.unwrap(), Default::default())
            .await
            .unwrap();
        sleep(seconds(400)).await;
        cluster.universe.stored.lock().clock_shift = -40 * DAY;
        while !catalog.clock().unwrap().is_in_doubt {
            sleep(seconds(1)).await;
        }
        sleep(seconds(30)).await;
        let before = dropped_before();
        sleep(seconds(100)).await;
        assert!(before > 0 && dropped_before() == before);
    });
}

#[test]
fn a_time_that_only_the_bucket_has_reached_drops_and_rejects_nothing() {
    let settings = Settings {
        grace: seconds(30),
        ..Settings::default()
    };
    check_with(settings, 3, |cluster| async move {
        let (universe, catalog) = (&cluster.universe, cluster.member(LEADER).worker.catalog);
        // Once that time is believed, rows are hidden by it.
        universe.oracle.lock().drift_unchecked = Duration::from_hours(41 * 24);
        universe.stored.lock().clock_shift = 40 * DAY;
        sleep(seconds(240)).await;
        let state = catalog.link.context.replica.get().unwrap();
        assert!(state.head().expired_before() > universe.true_time());
        let due = universe.true_time() - 30 * DAY + 10 * SECOND;
        assert!(state.head().timeline.dropped_before() < due);
        assert!(catalog.clock().unwrap().oldest_retryable < due);
    });
}

/// A jump of the bucket's clock while no node leads reads the same as a store that was off.
#[test]
fn now_is_right_or_said_to_be_unknown_after_a_restart() {
    check(40, |cluster| async move {
        let universe = &cluster.universe;
        for node in cluster.nodes() {
            cluster.member(node).process.kill();
        }
        sleep(seconds(universe.pick(&[0, 3 * 3600]).unwrap())).await;
        let bucket_shift = universe
            .pick(&[0, 2 * HOUR, -2 * HOUR, -48 * HOUR])
            .unwrap();
        let own_shift = universe.pick(&[0, -1008 * HOUR, 1008 * HOUR]).unwrap();
        universe.stored.lock().clock_shift = bucket_shift;
        let node = cluster.start(LEADER, Role::All);
        node.process.set_wall_clock(own_shift);
        node.worker.catalog.ready().await;
        let now = node.worker.catalog.now_for_query().await.unwrap();
        let lead = now.time - universe.true_time();
        assert!(lead.abs() < HOUR / 2 || !now.is_known, "{lead}");
        assert!(now.is_known || [bucket_shift, own_shift] != [0, 0]);
    });
}

#[test]
fn a_leader_that_was_frozen_with_all_its_clocks_deletes_nothing() {
    check_with(soon_collected(), 30, |cluster| async move {
        let (universe, quiet) = (&cluster.universe, CancellationToken::new());
        cluster.member(STANDBY).process.kill();
        put_to_work(cluster.member(QUERY), &quiet);
        sleep(universe.millis(20_000..30_000)).await;
        quiet.cancel();
        // The requests that are under way end.
        universe.stored.lock().unreachable = Some(LEASE);
        sleep(Duration::from_millis(200)).await;
        cluster.member(LEADER).process.pause();
        sleep(seconds(60)).await;
        let objects = || Vec::from_iter(universe.oracle.lock().objects.keys().cloned());
        let before = objects();
        cluster.member(LEADER).process.resume(true);
        sleep(seconds(10)).await;
        let after = objects();
        assert!(before.iter().all(|object| after.contains(object)));
    });
}

/// Reading the bucket's clock takes a write, and a frozen machine has no cause to.
#[test]
fn a_leader_has_the_time_with_its_first_snapshot_after_waking() {
    check(20, |cluster| async move {
        let (universe, leader) = (&cluster.universe, cluster.member(LEADER));
        cluster.member(STANDBY).process.kill();
        if universe.chance(0.5) {
            universe.stored.lock().is_full = Some(true);
            let change = leader.worker.catalog.set_retention(seconds(9000));
            timeout(seconds(5), change).await.ok();
        }
        pause_all(&cluster);
        sleep(seconds(2 * 3600)).await;
        match universe.chance(0.5) {
            true => leader.process.wake_from_suspension(),
            false => leader.process.resume(true),
        }
        leader.worker.query_afresh().await.unwrap();
        let lag = universe.true_time() - leader.worker.catalog.clock().unwrap().now;
        assert!(lag.abs() < 3 * SECOND, "{lag}");
    });
}

#[test]
fn queries_that_come_together_share_reads_of_the_lease() {
    check(5, |cluster| async move {
        let (worker, began) = (cluster.member(QUERY).worker, Instant::now());
        let answers = futures::future::join_all((0..500).map(|_| worker.query())).await;
        assert!(answers.iter().all(|answer| *answer == Ok(false)));
        assert!(began.elapsed() < Duration::from_millis(150));
    });
}

/// As on a folder, whose clock is the machine's.
#[test]
fn no_log_is_stamped_after_the_present_once_every_clock_has_stepped_back() {
    check(1, |cluster| async move {
        cluster.universe.stored.lock().clock_shift = -HOUR / 2;
        for node in cluster.nodes() {
            cluster.member(node).process.set_wall_clock(-HOUR / 2);
        }
        sleep(seconds(130)).await;
        let catalog = cluster.member(LEADER).worker.catalog;
        let stamp = catalog.current_clock().await.unwrap().now;
        let now = catalog.now_for_query().await.unwrap();
        assert!(stamp <= now.latest, "a new log is stamped after now");
        assert_eq!(now.time, catalog.link.context.host.wall_clock());
    });
}

/// A log that states no time is stamped before its node has spoken to the leader or the bucket. The
/// ingester refuses it if that clock lags behind the confirmed one, and its retry is stamped anew.
#[test]
fn a_stamp_is_found_to_lag_if_its_node_or_the_leader_was_frozen_with_all_its_clocks() {
    check(100, |cluster| async move {
        let universe = &cluster.universe;
        let cases: [&[usize]; 4] = [&[], &[INGEST], &[LEADER], &[INGEST, LEADER, STANDBY, QUERY]];
        let frozen = universe.pick(&cases).unwrap();
        let processes = || frozen.iter().map(|node| cluster.member(*node).process);
        processes().for_each(|it| it.pause());
        sleep(universe.millis(10_000..70_000)).await;
        processes().for_each(|it| it.resume(true));
        let node = frozen.first().unwrap_or(&INGEST);
        let catalog = cluster.member(*node).worker.catalog;
        for is_retry in [false, true] {
            let stamp = catalog.current_clock().await.unwrap();
            let is_early = universe.true_time() - stamp.now > 5 * SECOND;
            assert_eq!(is_early, !is_retry && !frozen.is_empty());
            let confirmed = catalog.confirmed_clock().await.unwrap();
            assert_eq!(stamp.lags_behind(&confirmed), is_early);
        }
    });
}

/// In a few of these runs a write of the lease confirms it, before any read has.
#[test]
fn a_frozen_leader_confirms_the_true_time_though_its_renewal_is_due() {
    check(500, |cluster| async move {
        let (universe, leader) = (&cluster.universe, cluster.member(LEADER));
        cluster.member(STANDBY).process.kill();
        sleep(universe.millis(3000..4200)).await;
        pause_all(&cluster);
        sleep(seconds(40)).await;
        leader.process.resume(true);
        let confirmed = leader.worker.catalog.confirmed_clock().await.unwrap();
        let lag = universe.true_time() - confirmed.now;
        assert!(lag < 5 * SECOND, "{lag}");
    });
}

/// However long its request waits, and whatever happens meanwhile to the leader or the node.
#[test]
fn a_right_stamp_is_not_found_to_lag() {
    check(300, |cluster| async move {
        let (universe, node) = (&cluster.universe, cluster.member(INGEST));
        let catalog = &node.worker.catalog;
        let stamp = catalog.current_clock().await.unwrap();
        sleep(universe.millis(0..20_000)).await;
        let (leader, shift) = (cluster.member(LEADER).process, 1008 * HOUR);
        let fault = async {
            sleep(universe.millis(0..60)).await;
            match universe.roll(0..7) {
                0 => leader.kill(),
                1 => leader.set_wall_clock(universe.pick(&[shift, -shift]).unwrap()),
                2 => (node.process).set_wall_clock(universe.pick(&[shift, -shift]).unwrap()),
                3 => universe.stored.lock().clock_shift = -shift,
                4 => universe.stored.lock().is_full = Some(true),
                5 => slow_down(&cluster, LEADER, universe.millis(100..1500)),
                _ => {
                    let paused = universe.pick(&[&leader, &node.process]).unwrap();
                    paused.pause();
                    sleep(universe.millis(0..10_000)).await;
                    paused.resume(false);
                }
            }
        };
        let checks = async {
            for _ in 0..20 {
                let confirmed = catalog.confirmed_clock().await.unwrap();
                assert!(!stamp.lags_behind(&confirmed), "{stamp:?} {confirmed:?}");
            }
        };
        futures::join!(fault, checks);
    });
}

#[test]
fn a_late_reading_of_the_buckets_clock_does_not_set_now_back() {
    check(20, |cluster| async move {
        let (universe, catalog) = (&cluster.universe, cluster.member(QUERY).worker.catalog);
        if universe.chance(0.5) {
            cluster.member(LEADER).process.pause();
        }
        universe.stored.lock().late_time = Some(seconds(7));
        for _ in 0..100 {
            sleep(seconds(1)).await;
            let asked = universe.true_time();
            let now = catalog.now_for_query().await;
            assert!(
                now.iter().all(|it| it.time >= asked),
                "{now:?} is before {asked}"
            );
        }
        assert!(
            catalog.now_for_query().await.is_ok() && universe.stored.lock().late_time.is_none()
        );
    });
}
