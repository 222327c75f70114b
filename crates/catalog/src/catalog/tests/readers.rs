//! What a caller gets that has the cluster's secret, and no listed key.

use stratum_net::Peers;

use super::*;
use crate::{
    protocol::{Call, Reply, Request},
    system::{ClusterManifest, StoreBucket, peers},
};

#[tokio::test]
async fn the_secret_of_a_backup_does_not_open_the_live_catalog() {
    check_readers(Store::in_memory(), Config::default()).await;
}

#[tokio::test]
async fn nor_does_it_open_that_of_a_folder() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(folder.path().to_str().unwrap()).unwrap();
    check_readers(store, Config::default()).await;
}

#[tokio::test]
async fn nor_that_of_a_store_which_was_never_upgraded() {
    let config = Config {
        new_store_level: crate::Level::known(1).unwrap(),
        ..Config::default()
    };
    check_readers(Store::in_memory(), config).await;
}

async fn check_readers(store: Store, config: Config) {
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
        for other in [None, Some(0), Some(!holder)] {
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
