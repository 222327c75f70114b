//! What a caller gets that has the cluster's secret, and no listed key.

use stratum_net::Peers;

use super::*;
use crate::{
    protocol::{Call, Reply, Request},
    system::{ClusterManifest, StoreBucket, peers},
};

#[tokio::test]
async fn the_secret_of_a_backup_does_not_open_the_live_catalog() {
    check_readers(Config::default()).await;
}

#[tokio::test]
#[should_panic(expected = "the secret suffices")]
async fn known_issue_before_an_upgrade_the_secret_of_a_backup_opens_it() {
    check_readers(Config {
        new_store_level: crate::state::Level::REMOVALS,
        ..Config::default()
    })
    .await;
}

async fn check_readers(config: Config) {
    let store = Store::in_memory();
    let catalog = join(&store, config).await;
    let link = &catalog.link;
    let manifest = ClusterManifest::find(&StoreBucket::new(store)).await;
    let reader = Peers::new(&manifest.unwrap().unwrap().secret);
    let ask = async |request, holder| {
        let call = Call {
            holder,
            ..link.envelop(link.store_instance.standing(), request)
        };
        peers::call(&reader, &link.context.config.advertise, &call)
            .await
            .unwrap()
    };
    let holder = link.leader().unwrap().leadership.holder;
    for request in [
        Request::Heartbeat,
        Request::Peers,
        Request::ReadBack { nonce: None },
    ] {
        for other in [None, Some(!holder)] {
            let reply = ask(request.clone(), other).await;
            assert!(matches!(reply, Reply::NotLeader), "the secret suffices");
        }
        assert!(!matches!(
            ask(request, Some(holder)).await,
            Reply::NotLeader
        ));
    }
    let Reply::Heartbeat(told, _) = ask(Request::Stopwatch, None).await else {
        panic!("it does not tell the time");
    };
    assert_ne!(told.holder, holder);
}
