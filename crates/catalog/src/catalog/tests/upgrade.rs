//! A node of format 3 follows a newer leader.

use stratum_model::ObjectName;

use super::*;
use crate::{
    leader::Epochs,
    protocol::{Heartbeat, Node, Reply, Request},
    system::StoreBucket,
    world::Bucket,
};

async fn follow_as_an_old_node(leader: &Catalog) -> Heartbeat {
    loop {
        let node = Node {
            address: "old:1".into(),
            may_lead: false,
            tags_files: false,
            ..leader.link.node()
        };
        let request = Request::Follow {
            node,
            cursor: None,
            in_touch: false,
        };
        match leader.link.call(&request, Duration::from_secs(5)).await {
            Ok(Reply::Heartbeat(heartbeat, _)) => return heartbeat,
            _ => leader.link.pause().await,
        }
    }
}

/// The leader may die before it has anything else to write.
#[tokio::test]
async fn a_leader_writes_at_once_that_an_old_nodes_files_need_no_tag() {
    let (store, mut config) = (Store::in_memory(), Config::default());
    // So that its ticks are hours apart.
    config.new_store.snapshot_lifetime = Duration::from_hours(24 * 365);
    let leader = join(&store, config).await;
    let named = entry(&leader, 0).object;
    let is_accounted_for = async || {
        let version = follow_as_an_old_node(&leader).await.version;
        let file = ObjectName {
            began: version,
            unique: !named.unique,
            ..named.clone()
        };
        let ledger = StoreBucket::new(store.clone()).read_ledger().await.unwrap();
        let epochs = Epochs::read(&*ledger, version, 0).await.unwrap();
        epochs.provenance(version).accounts()(&file)
    };
    let wait = tokio::time::timeout(Duration::from_mins(5), eventually(is_accounted_for));
    wait.await.expect("its file would be a stranger");
}

/// An old node knows a snapshot only by its version.
#[tokio::test]
#[should_panic(expected = "old and new nodes refuse each other's snapshots")]
async fn known_issue_a_leader_that_followed_no_other_has_numbers_that_an_old_node_lacks() {
    let store = Store::in_memory();
    join(&store, Config::default()).await.shutdown().await;
    let leader = join(&store, Config::default()).await;
    assert!(
        follow_as_an_old_node(&leader).await.numbers_skipped == 0,
        "old and new nodes refuse each other's snapshots"
    );
}
