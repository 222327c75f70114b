//! Sends each request of a commit twice, and takes the first reply, while a sender cannot wait or the
//! store is busy.
//!
//! A version waits for the slowest of three PUTs and three reads, which on S3 takes over half as long
//! again as one PUT. With two of each it takes about as long as one. Every such request is harmless to
//! repeat, as it is after any timeout. journal/quick-acks.md has what that gains and costs.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use parking_lot::Mutex;
use stratum_store::Store;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

const REQUESTS: usize = 2;
/// A request that is dropped takes its connection with it, so the slower one gets this long to end.
const LOSER_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Hedge {
    store: Store,
    /// It is on while anybody holds a clone.
    wanted: Arc<()>,
    /// Each is cancelled once a request that has lost its race has ended.
    losers: Mutex<Vec<CancellationToken>>,
}

impl Hedge {
    pub fn new(store: Store) -> Arc<Self> {
        Arc::new(Self {
            store,
            wanted: Arc::default(),
            losers: Mutex::default(),
        })
    }

    pub fn turn_on(&self) -> Arc<()> {
        self.wanted.clone()
    }

    /// A bucket that takes one write a second to a name would only refuse the second, and one that
    /// throttles has none to spare.
    fn is_on(&self) -> bool {
        Arc::strong_count(&self.wanted) > 1
            && !self.store.limits_rewrites()
            && !self.store.is_throttled()
    }

    /// Makes the `request`, twice if hedging is on and it `is_of_commit`.
    pub async fn send<T, E, F>(&self, is_of_commit: bool, request: impl Fn() -> F) -> Result<T, E>
    where
        F: Future<Output = Result<T, E>> + Send + 'static,
    {
        if is_of_commit && self.is_on() {
            metrics::counter!("stratum_catalog_hedges_total").increment(1);
            let mut requests = FuturesUnordered::from_iter((0..REQUESTS).map(|_| request()));
            while let Some(reply) = requests.next().await {
                if reply.is_ok() {
                    self.drain(requests);
                    return reply;
                }
            }
        }
        // Two conditional writes may each be refused for the other's sake.
        request().await
    }

    /// Waits for the writes that could bring back an object which is deleted next.
    pub async fn settle(&self) {
        let losers = self.losers.lock().clone();
        join_all(losers.iter().map(CancellationToken::cancelled)).await;
    }

    fn drain(&self, requests: FuturesUnordered<impl Future + Send + 'static>) {
        let (ended, mut losers) = (CancellationToken::new(), self.losers.lock());
        losers.retain(|it| !it.is_cancelled());
        losers.push(ended.clone());
        let (guard, timeout) = (ended.drop_guard(), sleep(LOSER_TIMEOUT));
        tokio::spawn(async move {
            // The timeout comes first, so that a process which was paused sends nothing more.
            tokio::select! {
                biased;
                () = timeout => {}
                _ = requests.count() => {}
            }
            drop(guard);
        });
    }
}
