//! The stale limit holds on a node that was frozen with all its clocks, and costs others no answer.

use super::*;
use crate::simulation::workload::Worker;

/// The oracle judges the answers. The other node is frozen too, and has not heard of the successor.
#[test]
fn a_leader_that_was_frozen_with_all_its_clocks_confirms_no_old_snapshot() {
    check(50, |cluster| async move {
        let frozen = [LEADER, QUERY].map(|node| cluster.member(node));
        frozen.iter().for_each(|node| node.process.pause());
        cluster.expect_service(INGEST, seconds(12)).await;
        sleep(seconds(70)).await;
        frozen.iter().for_each(|node| node.process.resume(true));
        let [leader, follower] = frozen.map(|node| node.worker);
        let (answer, fresh) = futures::join!(leader.query(), follower.query_afresh());
        assert_eq!((answer.err(), fresh), (None, Ok(())));
    });
}

/// Queries the leader as it wakes. The oracle holds a stale answer to the stale limit.
async fn query_a_frozen_leader(cluster: Cluster, delay_to_bucket: Duration) {
    let worker = wake_a_frozen_leader(cluster, delay_to_bucket).await;
    worker.query().await.ok();
}

async fn wake_a_frozen_leader(cluster: Cluster, delay_to_bucket: Duration) -> Worker {
    let frozen = cluster.member(LEADER);
    frozen.process.pause();
    cluster.expect_service(INGEST, seconds(12)).await;
    sleep(seconds(70)).await;
    let route = (Place::Node(LEADER), Place::Bucket);
    (cluster.universe.network.lock().delays).insert(route, delay_to_bucket);
    frozen.process.resume(true);
    frozen.worker
}

#[test]
fn a_frozen_leader_that_reaches_the_bucket_keeps_the_stale_limit() {
    check(50, |cluster| query_a_frozen_leader(cluster, Duration::ZERO));
}

async fn query_a_frozen_follower(cluster: &Cluster) {
    let frozen = cluster.member(QUERY);
    frozen.process.pause();
    cluster.member(LEADER).process.kill();
    cluster.expect_service(INGEST, seconds(12)).await;
    sleep(seconds(70)).await;
    frozen.process.resume(true);
    frozen.worker.query().await.unwrap();
}

#[test]
fn a_frozen_follower_whose_leader_has_died_keeps_the_stale_limit() {
    check(50, |cluster| async move {
        query_a_frozen_follower(&cluster).await;
    });
}

/// It has had no cause to read the lease for so long that its clock could have drifted by as much.
#[test]
fn a_frozen_follower_that_had_long_been_in_touch_keeps_the_stale_limit() {
    check(10, |cluster| async move {
        sleep(seconds(3600)).await;
        query_a_frozen_follower(&cluster).await;
    });
}

#[test]
fn a_follower_that_was_frozen_with_its_leader_keeps_the_stale_limit() {
    check(100, |cluster| async move {
        let frozen = [LEADER, QUERY].map(|node| cluster.member(node));
        frozen.iter().for_each(|node| node.process.pause());
        cluster.expect_service(INGEST, seconds(12)).await;
        sleep(seconds(70)).await;
        frozen.iter().for_each(|node| node.process.resume(true));
        cluster.member(QUERY).worker.query().await.unwrap();
    });
}

/// To a node that has not read the lease since, that looks like a freeze.
#[test]
fn an_earlier_jump_of_the_buckets_clock_costs_no_stale_answer() {
    check(10, |cluster| async move {
        let node = cluster.member(QUERY);
        cluster.member(STANDBY).process.kill();
        cluster.universe.stored.lock().clock_shift = 70 * SECOND;
        sleep(seconds(120)).await;
        cluster.member(LEADER).process.kill();
        sleep(seconds(1)).await;
        assert_eq!(node.worker.query().await, Ok(true));
    });
}

async fn query_a_follower_whose_server_is_ahead(cluster: &Cluster, lead: Nanos) {
    let node = cluster.member(QUERY);
    cluster.member(STANDBY).process.kill();
    cluster.universe.stored.lock().dates_ahead_for = Some((Place::Node(QUERY), lead));
    sleep(seconds(120)).await;
    cluster.member(LEADER).process.kill();
    sleep(seconds(1)).await;
    assert_eq!(node.worker.query().await, Ok(true), "no stale answer");
}

/// It must not take the difference between its own dates and the leader's for a freeze.
#[test]
fn a_follower_whose_server_is_far_ahead_answers_stale() {
    check(10, |cluster| async move {
        query_a_follower_whose_server_is_ahead(&cluster, 70 * SECOND).await;
    });
}

#[test]
fn a_frozen_follower_whose_server_is_far_ahead_keeps_the_stale_limit() {
    check(20, |cluster| async move {
        cluster.universe.stored.lock().dates_ahead_for = Some((Place::Node(QUERY), 70 * SECOND));
        sleep(cluster.universe.millis(60_000..120_000)).await;
        query_a_frozen_follower(&cluster).await;
    });
}

/// After what it took for a freeze it would distrust its time.
#[test]
fn a_follower_whose_server_is_a_little_ahead_keeps_its_time() {
    check(10, |cluster| async move {
        query_a_follower_whose_server_is_ahead(&cluster, 10 * SECOND).await;
        let now = cluster.member(QUERY).worker.catalog.now_for_query().await;
        assert!(now.is_ok(), "no time");
    });
}

#[test]
fn a_follower_whose_server_is_two_seconds_ahead_answers_stale() {
    check(10, |cluster| async move {
        query_a_follower_whose_server_is_ahead(&cluster, 2 * SECOND).await;
        let catalog = cluster.member(QUERY).worker.catalog;
        catalog.now_for_query().now_or_never().unwrap().unwrap();
    });
}

#[test]
fn an_earlier_freeze_costs_no_stale_answer_after_a_short_one() {
    check(10, |cluster| async move {
        let node = cluster.member(QUERY);
        query_a_frozen_follower(&cluster).await;
        sleep(seconds(120)).await;
        node.process.pause();
        cluster.member(STANDBY).process.kill();
        sleep(seconds(10)).await;
        node.process.resume(true);
        assert_eq!(node.worker.query().await, Ok(true));
    });
}

/// The wait for the date is brief.
#[test]
fn stale_answers_come_in_time_when_the_bucket_falls_silent() {
    check(50, |cluster| async move {
        let universe = &cluster.universe;
        for node in cluster.nodes() {
            slow_down(&cluster, node, Duration::from_hours(1));
        }
        if universe.chance(0.5) {
            cluster.member(LEADER).process.pause();
        }
        let node = universe.pick(&[STANDBY, QUERY]).unwrap();
        let worker = &cluster.member(node).worker;
        let query = async |tenths: u32| {
            let delay = Duration::from_millis(100) * tenths;
            sleep(delay).await;
            let limit = Duration::from_millis(if delay < seconds(3) { 2500 } else { 150 });
            let answer = timeout(limit, worker.query()).await;
            assert_eq!(answer, Ok(Ok(true)), "after {delay:?}");
        };
        futures::future::join_all((0..300).map(query)).await;
    });
}

#[test]
fn a_frozen_node_that_wakes_without_the_bucket_keeps_the_stale_limit() {
    check(50, |cluster| query_a_frozen_leader(cluster, seconds(60)));
}

#[test]
fn a_node_that_was_frozen_while_its_calls_were_failing_keeps_the_stale_limit() {
    check(50, |cluster| async move {
        let frozen = cluster.member(QUERY);
        cluster.universe.network.lock().cuts = cluster.routes_to_nodes(Place::Node(QUERY));
        sleep(seconds(10)).await;
        frozen.process.pause();
        cluster.expect_service(INGEST, seconds(12)).await;
        sleep(seconds(70)).await;
        frozen.process.resume(true);
        assert!(frozen.worker.query().await.is_err());
    });
}

/// Freezes `node` for over a minute, and queries it several times as it wakes. The oracle judges the
/// answers.
async fn query_as_it_wakes(cluster: &Cluster, node: usize, meanwhile: impl FnOnce()) {
    let (universe, frozen) = (&cluster.universe, cluster.member(node));
    frozen.process.pause();
    if node != LEADER {
        cluster.member(LEADER).process.kill();
    }
    cluster.expect_service(INGEST, seconds(12)).await;
    sleep(seconds(10)).await;
    meanwhile();
    sleep(seconds(60)).await;
    // Or it might catch up before it could give a stale answer.
    if universe.chance(0.5) {
        universe.network.lock().cuts = cluster.routes_to_nodes(Place::Node(node));
    }
    frozen.process.resume(true);
    let query = async |tenths: u32| {
        sleep(Duration::from_millis(100) * tenths).await;
        frozen.worker.query().await.ok();
    };
    futures::future::join_all((0..20).map(query)).await;
}

/// The step forward passes for a suspension, which must not be taken to explain the freeze.
#[test]
fn a_step_of_its_own_clock_hides_no_freeze() {
    check(100, |cluster| async move {
        let universe = &cluster.universe;
        let node = universe.pick(&[LEADER, QUERY]).unwrap();
        let process = cluster.member(node).process;
        let shift = universe.pick(&[42 * DAY, 60 * SECOND, -42 * DAY]).unwrap();
        process.step_wall_clock(shift);
        sleep(universe.millis(2000..12_000)).await;
        process.step_wall_clock(universe.pick(&[0, shift]).unwrap());
        // The lease's running time then stops, and only the dates can tell.
        let end_successor = || cluster.member(STANDBY).process.kill();
        query_as_it_wakes(&cluster, node, end_successor).await;
    });
}

#[test]
fn a_step_back_of_the_buckets_clock_hides_no_freeze() {
    check(100, |cluster| async move {
        let universe = &cluster.universe;
        let node = universe.pick(&[LEADER, QUERY]).unwrap();
        let shift = universe.pick(&[-40 * DAY, -70 * SECOND]).unwrap();
        let step = || universe.stored.lock().clock_shift = shift;
        if universe.chance(0.5) {
            step();
            sleep(universe.millis(0..50_000)).await;
        }
        query_as_it_wakes(&cluster, node, step).await;
    });
}

async fn freeze_while_nobody_leads(cluster: Cluster, is_a_peer_left: bool) -> Worker {
    let frozen = cluster.member(QUERY);
    cluster.member(STANDBY).process.kill();
    frozen.process.pause();
    sleep(seconds(1)).await;
    cluster.expect_service(INGEST, seconds(12)).await;
    cluster.member(LEADER).process.kill();
    sleep(seconds(70)).await;
    if !is_a_peer_left {
        cluster.member(INGEST).process.kill();
    }
    cluster.universe.stored.lock().clock_shift = -70 * SECOND;
    frozen.process.resume(true);
    frozen.worker
}

#[test]
fn a_peers_stopwatch_shows_a_freeze_during_which_nobody_led() {
    check(20, |cluster| async move {
        let worker = freeze_while_nobody_leads(cluster, true).await;
        worker.query().await.ok();
    });
}

/// The lease and the date are what they would be if the leader had died a moment ago.
#[test]
fn a_freeze_that_the_buckets_clock_hides_ends_in_an_answer_that_is_marked_stale() {
    check(5, |cluster| async move {
        let worker = freeze_while_nobody_leads(cluster, false).await;
        assert!(worker.catalog.snapshot(None).await.unwrap().is_stale());
    });
}

/// Nothing tells it from a node that has only just been cut off, whose stale answer is promised.
#[test]
fn a_frozen_node_that_wakes_cut_off_from_everything_marks_its_answer_stale() {
    check(1, |cluster| async move {
        cluster.universe.network.lock().cuts = cluster.routes_to_nodes(Place::Node(LEADER));
        let worker = wake_a_frozen_leader(cluster, seconds(60)).await;
        assert!(worker.catalog.snapshot(None).await.unwrap().is_stale());
    });
}
