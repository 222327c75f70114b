//! Keys that are on their way to this node.
//!
//! A new key, scope or service reaches the nodes one by one, and OTLP's clients drop a batch on a 401 or a 403. So
//! such an export gets a 503 if its key may write more according to this node's own file, which has not been
//! reloaded yet, or to a peer. So it does while its file is invalid, it cannot learn who its peers are, or one is silent.
//!
//! Anyone can send an unknown key, so all such requests share one poll a second. A peer tells of a key
//! once it is in its file, which is a second before it lets that key in.

use std::{collections::HashMap, sync::Arc, time::Duration};

use futures::{
    FutureExt,
    future::{BoxFuture, Shared, try_join_all},
};
use http::header::ACCEPT;
use parking_lot::Mutex;
use stratum_catalog::Catalog;
use tokio::time::{Instant, timeout};

use super::{
    Services,
    keys::{KeyHash, Keys},
};

pub(super) const PATH: &str = "/peer/keys/v1";
const POLL_PERIOD: Duration = Duration::from_secs(1);
/// A refusal waits no longer for the file.
const FILE_TIMEOUT: Duration = Duration::from_secs(1);
/// Enough for a busy leader to list the peers, and for a busy peer to answer.
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// A new leader lists only the nodes that have found it so far. So a peer's word lasts through a takeover.
const REPORT_LIFETIME: Duration = Duration::from_secs(30);
const JSON: &str = "application/json";

/// A key that may write, with the services for which it may.
pub type Writer = (KeyHash, Services);
/// Several nodes may say different things of one key.
type Writers = Arc<[Writer]>;
/// Gives `None` if the peers are not known, or one has not answered.
type Poll = Shared<BoxFuture<'static, Option<Writers>>>;

pub struct PendingKeys {
    read_file: Arc<dyn Fn() -> Option<String> + Send + Sync>,
    /// The file as it was last read, so that it is parsed once. The lock allows one read at a time.
    last_read: Arc<tokio::sync::Mutex<(String, Option<Writers>)>>,
    /// And when it began.
    last_poll: Mutex<Option<(Instant, Poll)>>,
    reported: Mutex<Reports>,
}

#[derive(Default)]
struct Reports {
    /// When a peer last let each key write for these services.
    by_key: HashMap<KeyHash, HashMap<Services, Instant>>,
    last_noted: Writers,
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

    /// Whether the key may soon write beyond its `present` services, which are `None` if it may not write at all.
    /// `catalog` is `None` until the node has joined its cluster.
    pub async fn may_gain(
        &self,
        key: &KeyHash,
        present: Option<&Services>,
        catalog: Option<&Catalog>,
    ) -> bool {
        let gains = |(other, services): &Writer| other == key && exceeds(services, present);
        if self.in_file().await.is_none_or(|it| it.iter().any(gains)) {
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
        (poll.await).is_none_or(|writers| self.is_reported_lately(key, present, &writers))
    }

    fn is_reported_lately(
        &self,
        key: &KeyHash,
        present: Option<&Services>,
        writers: &Writers,
    ) -> bool {
        let Reports { by_key, last_noted } = &mut *self.reported.lock();
        if !Arc::ptr_eq(&std::mem::replace(last_noted, writers.clone()), writers) {
            for (key, services) in writers.iter() {
                by_key
                    .entry(*key)
                    .or_default()
                    .insert(services.clone(), Instant::now());
            }
        }
        let mut reports = by_key.get(key).into_iter().flatten();
        reports
            .any(|(services, when)| when.elapsed() < REPORT_LIFETIME && exceeds(services, present))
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
                    *last = (text, keys.map(|it| it.writers().collect()));
                }
                last.1.clone()
            };
            tokio::task::spawn_blocking(read).await.unwrap_or_default()
        };
        timeout(FILE_TIMEOUT, read).await.unwrap_or_default()
    }
}

fn exceeds(services: &Services, present: Option<&Services>) -> bool {
    present.is_none_or(|it| !it.covers(services))
}

async fn of_peers(catalog: Catalog) -> Option<Writers> {
    let nodes = timeout(CALL_TIMEOUT, catalog.all_nodes())
        .await
        .ok()?
        .ok()?;
    let replies = nodes.iter().map(async |node| {
        let call = catalog
            .peers()
            .post(&node.address, PATH)
            .header(ACCEPT, JSON);
        let reply = call
            .timeout(CALL_TIMEOUT)
            .send()
            .await?
            .error_for_status()?;
        reply.json::<Vec<Writer>>().await
    });
    Some(try_join_all(replies).await.ok()?.concat().into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_peer_whose_key_has_all_services_has_widened_a_limited_one() {
        let (key, shop) = ([7; 32], Services::from(Some(vec!["shop".into()])));
        let (pending, told) = (
            PendingKeys::new(|| None),
            [(key, Services::default())].into(),
        );
        assert!(pending.is_reported_lately(&key, Some(&shop), &told));
        assert!(!pending.is_reported_lately(&key, Some(&Services::default()), &told));
    }

    #[tokio::test(start_paused = true)]
    async fn a_peers_key_outlasts_a_poll_that_misses_the_peer() {
        let (pending, key, none) = (PendingKeys::new(|| None), [7; 32], Writers::default());
        assert!(!pending.is_reported_lately(&key, None, &none));
        assert!(pending.is_reported_lately(&key, None, &[(key, Services::default())].into()));
        assert!(pending.is_reported_lately(&key, None, &none));
        tokio::time::advance(REPORT_LIFETIME).await;
        assert!(!pending.is_reported_lately(&key, None, &none));
    }
}
