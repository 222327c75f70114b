//! Keys that are on their way to this node.
//!
//! A new key or scope reaches the nodes one by one, and OTLP's clients drop a batch on a 401 or a 403. So
//! such an export gets a 503 if its key may write according to this node's own file, which has not been
//! reloaded yet, or to a peer. So it does while its file is invalid, it cannot learn who its peers are, or one is silent.
//!
//! Anyone can send an unknown key, so all such requests share one poll a second. A peer tells of a key
//! once it is in its file, which is a second before it lets that key in.

use std::{
    collections::{HashMap, HashSet},
    sync::Arc,
    time::Duration,
};

use axum::{Router, routing::post};
use futures::{
    FutureExt,
    future::{BoxFuture, Shared, try_join_all},
};
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use stratum_catalog::Catalog;
use tokio::time::{Instant, timeout};

use super::keys::{KeyHash, Keys};
use crate::AppState;

const PATH: &str = "/peer/keys/v1";
const POLL_PERIOD: Duration = Duration::from_secs(1);
/// A refusal waits no longer for the file.
const FILE_TIMEOUT: Duration = Duration::from_secs(1);
/// Enough for a busy leader to list the peers, and for a busy peer to answer.
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// A new leader lists only the nodes that have found it so far. So a peer's word lasts through a takeover.
const REPORT_LIFETIME: Duration = Duration::from_secs(30);
/// Drawn at random, so that a large cluster's polls do not grow with its square.
const PEERS_ASKED_MAX: usize = 32;

type Writers = Arc<HashSet<KeyHash>>;
/// Gives `None` if the peers are not known, or one has not answered.
type Poll = Shared<BoxFuture<'static, Option<Writers>>>;

pub struct PendingKeys {
    read_file: Arc<dyn Fn() -> Option<String> + Send + Sync>,
    /// The file as it was last read, so that it is parsed once. The lock allows one read at a time.
    last_read: Arc<tokio::sync::Mutex<(String, Option<Writers>)>>,
    /// And when it began.
    last_poll: Mutex<Option<(Instant, Poll)>>,
    /// When a peer last had each key, and the last poll that was noted.
    reported: Mutex<(HashMap<KeyHash, Instant>, Writers)>,
}

impl PendingKeys {
    pub fn new(read_file: impl Fn() -> Option<String> + Send + Sync + 'static) -> Self {
        Self {
            read_file: Arc::new(read_file),
            last_read: Arc::default(),
            last_poll: Mutex::default(),
            reported: Mutex::default(),
        }
    }

    /// `catalog` is `None` until the node has joined its cluster.
    pub async fn may_have(&self, key: &KeyHash, catalog: Option<&Catalog>) -> bool {
        if self.in_file().await.is_none_or(|it| it.contains(key)) {
            return true;
        }
        let Some(catalog) = catalog else {
            return true;
        };
        let poll = {
            let mut last = self.last_poll.lock();
            last.take_if(|(began, _)| began.elapsed() >= POLL_PERIOD);
            let begin = || (Instant::now(), of_peers(catalog.clone()).boxed().shared());
            last.get_or_insert_with(begin).1.clone()
        };
        (poll.await).is_none_or(|writers| self.is_reported_lately(key, &writers))
    }

    fn is_reported_lately(&self, key: &KeyHash, writers: &Writers) -> bool {
        let (reported, noted) = &mut *self.reported.lock();
        if !Arc::ptr_eq(&std::mem::replace(noted, writers.clone()), writers) {
            reported.extend(writers.iter().map(|key| (*key, Instant::now())));
        }
        (reported.get(key)).is_some_and(|when| when.elapsed() < REPORT_LIFETIME)
    }

    /// The keys that may write according to the file as it is now. `None` if it cannot be read, or is invalid.
    pub async fn in_file(&self) -> Option<Writers> {
        let read = async {
            let mut last = self.last_read.clone().lock_owned().await;
            let read_file = self.read_file.clone();
            let read = move || {
                let text = read_file()?;
                if text != last.0 {
                    let keys = text.parse::<Keys>().ok();
                    *last = (text, keys.map(|it| Arc::new(it.writers().collect())));
                }
                last.1.clone()
            };
            tokio::task::spawn_blocking(read).await.unwrap_or_default()
        };
        timeout(FILE_TIMEOUT, read).await.unwrap_or_default()
    }
}

async fn of_peers(catalog: Catalog) -> Option<Writers> {
    let nodes = timeout(CALL_TIMEOUT, catalog.nodes()).await.ok()?.ok()?;
    let asked = nodes.choose_multiple(&mut rand::rng(), PEERS_ASKED_MAX);
    let replies = asked.map(async |node| {
        let call = catalog
            .peers()
            .post(&node.address, PATH)
            .timeout(CALL_TIMEOUT);
        call.send().await?.error_for_status()?.bytes().await
    });
    let replies = try_join_all(replies).await.ok()?;
    let hashes = replies.iter().flat_map(|it| it.as_chunks().0);
    Some(Arc::new(hashes.copied().collect()))
}

/// Tells peers the hashes of the keys that may write here, or soon will.
pub fn key_routes(node: AppState) -> Router {
    let writers = async move || node.gate().writers().await.concat();
    Router::new().route(PATH, post(writers))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_peers_key_outlasts_a_poll_that_misses_the_peer() {
        let (pending, key, none) = (PendingKeys::new(|| None), [7; 32], Writers::default());
        assert!(!pending.is_reported_lately(&key, &none));
        assert!(pending.is_reported_lately(&key, &Arc::new([key].into())));
        assert!(pending.is_reported_lately(&key, &none));
        tokio::time::advance(REPORT_LIFETIME).await;
        assert!(!pending.is_reported_lately(&key, &none));
    }
}
