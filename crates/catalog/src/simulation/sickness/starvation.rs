//! Query nodes that get a fraction of their processors.

use std::time::Duration;

use futures::FutureExt;
use tokio::time::sleep;

use super::{expect, slow_down, terms, unhealthy_nodes, with_slow_queries};
use crate::simulation::{
    cluster::Cluster,
    scenarios::{LEADER, QUERY, STANDBY, check, seconds},
};

const QUERY_NODES: [usize; 3] = [LEADER, STANDBY, QUERY];

fn set_cpu(cluster: &Cluster, node: usize, (wanted, available): (f64, f64)) {
    cluster.member(node).process.set_cpu(wanted, available);
}

fn passes_queries_on(cluster: &Cluster, node: usize) -> bool {
    let catalog = cluster.member(node).worker.catalog;
    let peer = catalog.until_peer_is_healthier(false, |_| true);
    peer.now_or_never().is_some()
}

#[test]
fn a_starved_node_steps_aside_and_stays_there_until_it_has_its_cores_again() {
    check(30, |cluster| async move {
        (QUERY_NODES.iter()).for_each(|&node| set_cpu(&cluster, node, (4.0, 4.0)));
        let node = cluster.universe.pick(&QUERY_NODES).unwrap();
        set_cpu(&cluster, node, (4.0, 1.0));
        let passes_on = || passes_queries_on(&cluster, node);
        expect(seconds(2), "it passes queries on", passes_on).await;
        set_cpu(&cluster, node, (0.0, 1.0));
        let is_aside = || unhealthy_nodes(&cluster) == [node];
        expect(seconds(4), "it is not ready", is_aside).await;
        for _ in 0..120 {
            sleep(seconds(1)).await;
            assert!(is_aside() && passes_on());
        }
        set_cpu(&cluster, node, (0.0, 4.0));
        let is_back = || unhealthy_nodes(&cluster).is_empty() && !passes_on();
        expect(seconds(9), "it is back", is_back).await;
    });
}

#[test]
fn no_node_steps_aside_if_most_are_slow_or_it_is_only_full() {
    check(30, |cluster| async move {
        // Of each node's four cores, those that are wanted and those that it can get.
        for supplies in [
            [(4.0, 1.0); 3],
            [(4.0, 0.5), (4.0, 1.5), (1.0, 0.5)],
            [(4.0, 1.0), (0.0, 1.0), (0.0, 1.0)],
            [(4.0, 1.0), (4.0, 1.0), (4.0, 4.0)],
            [(4.0, 4.0), (0.0, 4.0), (0.0, 4.0)],
            [(1.0, 0.25), (4.0, 4.0), (4.0, 4.0)],
        ] {
            for (node, supply) in QUERY_NODES.into_iter().zip(supplies) {
                set_cpu(&cluster, node, supply);
            }
            let watch = async {
                for _ in 0..100 {
                    sleep(seconds(1) / 5).await;
                    assert_eq!(unhealthy_nodes(&cluster), [0; 0], "{supplies:?}");
                }
            };
            with_slow_queries(&cluster, watch).await;
        }
    });
}

#[test]
fn a_leader_whose_reads_are_slow_while_it_is_overloaded_keeps_the_lead() {
    check(10, |cluster| async move {
        let (catalog, settled) = (cluster.member(LEADER).worker.catalog, terms(&cluster));
        slow_down(&cluster, LEADER, Duration::from_millis(400));
        let overload = async {
            for _ in 0..20 {
                catalog.note_overload();
                sleep(seconds(1)).await;
                assert_eq!(
                    (unhealthy_nodes(&cluster), terms(&cluster)),
                    (vec![], settled)
                );
            }
            let has_moved = || terms(&cluster) > settled;
            expect(seconds(20), "it hands over once it is calm", has_moved).await;
        };
        with_slow_queries(&cluster, overload).await;
    });
}
