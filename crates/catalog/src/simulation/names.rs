//! The tickets by which objects are named, across takeovers. See `naming`.

use tokio::time::sleep;

use super::{
    cluster::{Cluster, Role, simulate},
    scenarios::seconds,
};
use crate::Settings;

/// Otherwise two leaders in a row could give equal tickets for the version of a third.
#[test]
fn a_leader_gives_tickets_only_for_versions_that_it_wrote() {
    for seed in 0..10 {
        let run = simulate(seed, async |universe| {
            let cluster = Cluster::new(universe, Settings::default());
            for node in 0..3 {
                cluster.start(node, Role::All).worker.catalog.ready().await;
            }
            sleep(seconds(1)).await;
            let link = cluster.start(3, Role::Ingest).worker.catalog.link;
            let mut terms = Vec::new();
            while terms.len() < 3 {
                let Ok(heard) = link.heartbeat(seconds(1)).await else {
                    link.pause().await;
                    continue;
                };
                let has_written = heard.heartbeat.epoch == heard.heartbeat.term;
                assert_eq!(heard.heartbeat.ticket.is_some(), has_written);
                if !has_written {
                    link.pause().await;
                    continue;
                }
                terms.push(heard.heartbeat.term);
                for member in (0..3).map(|node| cluster.member(node)) {
                    if member.worker.catalog.link.leads() {
                        member.process.kill();
                    }
                }
                terms.dedup();
            }
        });
        assert_eq!(run.failure, None, "seed {seed}");
    }
}
