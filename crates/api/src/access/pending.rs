//! Keys that are on their way to this node.
//!
//! A new key reaches the nodes one by one, and OTLP's clients drop a batch on a 401. So an export with
//! an unknown key gets a 503 if that key may write according to a peer, or to this node's own file,
//! which has not been reloaded yet.
//!
//! Anyone can send an unknown key, so all such requests share one poll a second.

use std::{collections::HashSet, sync::Arc, time::Duration};

use axum::{Router, routing::post};
use futures::{
    FutureExt,
    future::{BoxFuture, Shared, join_all},
};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use stratum_catalog::Catalog;
use tokio::time::{Instant, timeout};

use super::keys::{KeyHash, Keys};
use crate::Node;

const PATH: &str = "/peer/keys/v1";
const POLL_PERIOD: Duration = Duration::from_secs(1);
/// A refusal waits no longer for the leader, and then for a peer.
const TIMEOUT: Duration = Duration::from_secs(1);
/// Drawn at random, so that a large cluster's polls do not grow with its square.
const PEERS_ASKED_MAX: usize = 32;

type Poll = Shared<BoxFuture<'static, Arc<HashSet<KeyHash>>>>;

pub struct PendingKeys {
    read_file: Arc<dyn Fn() -> Option<Keys> + Send + Sync>,
    /// And when it began.
    last_poll: Mutex<Option<(Instant, Poll)>>,
}

impl PendingKeys {
    pub fn new(read_file: impl Fn() -> Option<Keys> + Send + Sync + 'static) -> Self {
        Self {
            read_file: Arc::new(read_file),
            last_poll: Mutex::default(),
        }
    }

    /// `catalog` is `None` until the node has joined its cluster.
    pub async fn has(&self, key: &KeyHash, catalog: Option<&Catalog>) -> bool {
        let poll = {
            let mut last = self.last_poll.lock();
            last.take_if(|(began, _)| began.elapsed() >= POLL_PERIOD);
            let (_, poll) = last.get_or_insert_with(|| (Instant::now(), self.poll(catalog)));
            poll.clone()
        };
        poll.await.contains(key)
    }

    fn poll(&self, catalog: Option<&Catalog>) -> Poll {
        let (read_file, catalog) = (self.read_file.clone(), catalog.cloned());
        let poll = async move {
            let own = tokio::task::spawn_blocking(move || read_file());
            let mut keys = match catalog {
                Some(catalog) => of_peers(&catalog).await,
                None => HashSet::new(),
            };
            if let Ok(Ok(Some(own))) = timeout(TIMEOUT, own).await {
                keys.extend(own.writers());
            }
            Arc::new(keys)
        };
        poll.boxed().shared()
    }
}

async fn of_peers(catalog: &Catalog) -> HashSet<KeyHash> {
    let Ok(Ok(nodes)) = timeout(TIMEOUT, catalog.nodes()).await else {
        return HashSet::new();
    };
    let asked = nodes.choose_multiple(&mut rand::rng(), PEERS_ASKED_MAX);
    let replies = asked.map(async |node| {
        let call = catalog.peers().post(&node.address, PATH).timeout(TIMEOUT);
        call.send().await?.error_for_status()?.bytes().await
    });
    let replies = join_all(replies).await;
    let hashes = replies.iter().flatten().flat_map(|it| it.as_chunks().0);
    hashes.copied().collect()
}

/// Tells peers the hashes of the keys that may write here.
pub fn key_routes(node: Node) -> Router {
    Router::new().route(PATH, post(async move || node.gate().writers().concat()))
}
