//! What load balancers are told of a node that has given up the lead.

use tokio::time::sleep;

use super::{
    scenarios::{INGEST, LEADER, QUERY, STANDBY, check, seconds},
    universe::Place,
};

#[test]
fn a_node_that_led_alone_and_is_still_cut_off_is_not_ready() {
    check(10, |cluster| async move {
        for node in [QUERY, INGEST] {
            cluster.member(node).process.kill();
        }
        cluster.universe.network.lock().cuts = cluster.routes_to_nodes(Place::Node(LEADER));
        sleep(seconds(90)).await;
        for node in [LEADER, STANDBY] {
            let is_ready = cluster.member(node).worker.catalog.ailment().is_none();
            assert_eq!(is_ready, cluster.leaders() == [node], "node {node}");
        }
    });
}

fn check_nodes_that_are_cut_off_together<const ARE_OVERLOADED: bool>() {
    check(20, |cluster| async move {
        cluster.member(STANDBY).process.kill();
        sleep(seconds(20)).await;
        cluster.universe.network.lock().cuts = cluster.routes_to_nodes(Place::Node(LEADER));
        for _ in 0..5 {
            for node in [QUERY, INGEST].into_iter().filter(|_| ARE_OVERLOADED) {
                cluster.member(node).worker.catalog.note_overload();
            }
            sleep(seconds(1)).await;
        }
        for node in [QUERY, INGEST] {
            let ailment = cluster.member(node).worker.catalog.ailment();
            assert!(ailment.is_some(), "node {node}");
        }
    });
}

#[test]
fn nodes_that_are_cut_off_together_are_not_ready_within_5_s() {
    check_nodes_that_are_cut_off_together::<false>();
}

#[test]
fn overloaded_nodes_that_are_cut_off_together_are_not_ready_within_5_s() {
    check_nodes_that_are_cut_off_together::<true>();
}

#[test]
fn a_leader_that_is_about_to_stop_hands_over_and_goes_on_as_a_follower() {
    check(20, |cluster| async move {
        cluster.member(LEADER).worker.catalog.hand_over();
        sleep(seconds(3)).await;
        assert_eq!(cluster.leaders(), [STANDBY]);
        cluster.expect_service(LEADER, seconds(3)).await;
    });
}

#[test]
fn a_list_of_all_nodes_is_whole_or_refused_throughout_a_takeover() {
    check(20, |cluster| async move {
        let catalog = cluster.member(STANDBY).worker.catalog;
        let count = async || catalog.all_nodes().await.ok().map(|it| it.len());
        sleep(seconds(5)).await;
        let all = count().await.unwrap();
        cluster.member(LEADER).worker.catalog.hand_over();
        for _ in 0..1000 {
            assert_eq!(count().await.unwrap_or(all), all);
            sleep(seconds(1) / 100).await;
        }
        assert_eq!(
            (cluster.leaders(), count().await),
            (vec![STANDBY], Some(all))
        );
    });
}
