//! Partial states that were worked out before, by plan and rows. Files never change, so none ever
//! goes stale.
//!
//! A dashboard that refreshes, or that 200 people open, reads only the rows that nobody has
//! aggregated yet.

use std::{any::Any, collections::HashMap, sync::Arc, time::Duration};

use arrow::array::{Array, RecordBatch};
use foyer::{Cache, CacheBuilder, S3FifoConfig};
use itertools::Itertools;
use parking_lot::Mutex;
use stratum_model::{Digest, Nanos};
use stratum_store::Wait;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::{Account, Result, Scan};

/// What a batch and its place in the cache cost, beside its buffers.
const OVERHEAD_BYTES: usize = 256;
const SHARDS: usize = 4;
/// How often a query that waits for another asks whether that has turned out large.
const LOOK_PERIOD: Duration = Duration::from_millis(50);

/// The query that is working out a key's states.
struct Worker {
    account: Arc<Account>,
    /// The end of its times. A query whose times end earlier may need far less than this work.
    until: Nanos,
    ended: CancellationToken,
}

/// Others wait for the work on a key until this is dropped.
pub struct Turn<'a> {
    cache: &'a AggregateCache,
    key: Digest,
    worker: Arc<Worker>,
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let mut working = self.cache.working.lock();
        if (working.get(&self.key)).is_some_and(|it| Arc::ptr_eq(it, &self.worker)) {
            working.remove(&self.key);
        }
        self.worker.ended.cancel();
    }
}

/// States, or what they are made from. It is cheap to clone.
pub trait Cached: Any + Clone + Send + Sync {
    fn memory_bytes(&self) -> usize;

    /// The same, without spare room.
    fn shrunk(self) -> Result<Self> {
        Ok(self)
    }
}

impl Cached for RecordBatch {
    /// The percentiles of one value share a column.
    fn memory_bytes(&self) -> usize {
        let distinct = (self.columns().iter()).dedup_by(|a, b| Arc::ptr_eq(a, b));
        distinct.map(Array::get_array_memory_size).sum()
    }

    fn shrunk(self) -> Result<Self> {
        let (schema, mut columns, _) = self.into_parts();
        columns.iter_mut().for_each(Array::shrink_to_fit);
        Ok(Self::try_new(schema, columns)?)
    }
}

impl<T: Cached> Cached for Vec<T> {
    fn memory_bytes(&self) -> usize {
        self.iter().map(T::memory_bytes).sum()
    }

    fn shrunk(self) -> Result<Self> {
        self.into_iter().map(T::shrunk).collect()
    }
}

/// Something [`Cached`], and its bytes.
type Kept = (Box<dyn Any + Send + Sync>, usize);

pub struct AggregateCache {
    states: Cache<Digest, Kept>,
    /// A larger batch has hardly been aggregated, and would push out many that have.
    batch_bytes_max: usize,
    working: Mutex<HashMap<Digest, Arc<Worker>>>,
}

impl AggregateCache {
    /// `None` if there is no room for one.
    pub fn new(bytes: usize) -> Option<Self> {
        let cache = CacheBuilder::new(bytes)
            .with_shards(SHARDS)
            .with_eviction_config(S3FifoConfig::default())
            .with_weighter(|_: &Digest, kept: &Kept| OVERHEAD_BYTES + kept.1);
        (bytes > 0).then(|| Self {
            states: cache.build(),
            batch_bytes_max: bytes / SHARDS / 8,
            working: Mutex::default(),
        })
    }

    /// Also says whether the states were cached.
    pub async fn get_or_compute<T: Cached>(
        &self,
        key: Digest,
        account: &Arc<Account>,
        aggregate: impl Future<Output = Result<T>>,
    ) -> Result<(T, bool)> {
        self.get_or_compute_if(key, account, async { Ok((aggregate.await?, true)) })
            .await
    }

    /// `aggregate` also says whether its states may be kept.
    pub async fn get_or_compute_if<T: Cached>(
        &self,
        key: Digest,
        account: &Arc<Account>,
        aggregate: impl Future<Output = Result<(T, bool)>>,
    ) -> Result<(T, bool)> {
        let recall = || Some((self.get(key)?, true));
        if let Some(aggregate_cache) = recall() {
            return Ok(aggregate_cache);
        }
        let working = self.turn(key, account).await;
        if let Some(aggregate_cache) = recall() {
            return Ok(aggregate_cache);
        }
        let states = match aggregate.await? {
            (states, true) => self.insert(key, states)?,
            (states, false) => states,
        };
        drop(working);
        Ok((states, false))
    }

    /// Waits for whoever is working out the same key, or else has later ones wait until the result is dropped.
    /// The worker runs at the priority of its most urgent waiter. If it fails, or its states are not kept, the others
    /// all go ahead at once. A large worker may not get the processor for long, so one small waiter takes its place.
    pub async fn turn(&self, key: Digest, account: &Arc<Account>) -> Option<Turn<'_>> {
        let is_worth_waiting_for = |worker: &Account| worker.is_large() <= account.is_large();
        self.turn_unless(key, account, Nanos::MAX, is_worth_waiting_for)
            .await
    }

    /// As [`Self::turn`], for so much work that it may be what makes a query large. A small query waits for a large one.
    /// But it takes the place of a worker whose times go on beyond its own, which end at `until`.
    pub async fn long_turn(
        &self,
        key: Digest,
        account: &Arc<Account>,
        until: Nanos,
    ) -> Option<Turn<'_>> {
        self.turn_unless(key, account, until, |_| true).await
    }

    async fn turn_unless(
        &self,
        key: Digest,
        account: &Arc<Account>,
        until: Nanos,
        is_worth_waiting_for: impl Fn(&Account) -> bool,
    ) -> Option<Turn<'_>> {
        loop {
            let worker = {
                let mut working = self.working.lock();
                match working
                    .get(&key)
                    .filter(|it| it.until <= until && is_worth_waiting_for(&it.account))
                {
                    Some(worker) => worker.clone(),
                    None => {
                        let (account, ended) = (account.clone(), CancellationToken::new());
                        let worker = Arc::new(Worker {
                            account,
                            until,
                            ended,
                        });
                        working.insert(key, worker.clone());
                        return Some(Turn {
                            cache: self,
                            key,
                            worker,
                        });
                    }
                }
            };
            let _waiting = account.waits.begin(Wait::Shared);
            while is_worth_waiting_for(&worker.account) {
                worker.account.inherit(account);
                if timeout(LOOK_PERIOD, worker.ended.cancelled()).await.is_ok() {
                    return None;
                }
            }
        }
    }

    /// Anything larger is not kept.
    pub fn entry_bytes_max(&self) -> usize {
        self.batch_bytes_max
    }

    pub fn empty(&self) {
        self.states.evict_all();
    }

    pub fn has(&self, key: Digest) -> bool {
        self.states.contains(&key)
    }

    pub fn get<T: Cached>(&self, key: Digest) -> Option<T> {
        self.states.get(&key)?.value().0.downcast_ref().cloned()
    }

    pub fn insert<T: Cached>(&self, key: Digest, states: T) -> Result<T> {
        let states = states.shrunk()?;
        let bytes = states.memory_bytes();
        if bytes <= self.batch_bytes_max {
            self.states.insert(key, (Box::new(states.clone()), bytes));
        }
        Ok(states)
    }
}

impl Scan {
    /// What `compute` gives, and whether that was cached. Queries that want it at once share the work.
    pub(super) async fn cached<T: Cached>(
        &self,
        key: Digest,
        compute: impl Future<Output = Result<T>>,
    ) -> Result<(T, bool)> {
        let account = &self.query.account;
        match &self.query.resources.aggregate_cache {
            Some(cache) => cache.get_or_compute(key, account, compute).await,
            None => Ok((compute.await?, false)),
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use stratum_memory::Governor;

    use super::*;
    use crate::CpuScheduler;

    impl Cached for u8 {
        fn memory_bytes(&self) -> usize {
            1
        }
    }

    #[tokio::test(start_paused = true)]
    async fn queries_that_miss_at_once_share_the_work() {
        let cache = AggregateCache::new(1 << 20).unwrap();
        let scheduler = CpuScheduler::new(1, Duration::from_secs(100), None, Governor::unlimited());
        let ask = async |number: u8| {
            let compute = async {
                tokio::time::sleep(10 * LOOK_PERIOD).await;
                Ok(number)
            };
            let account = scheduler.open_account();
            (cache.get_or_compute(Digest::of(0), &account, compute).await).unwrap()
        };
        let answers = join_all([1, 2, 3].map(ask)).await;
        assert_eq!(answers, [(1, false), (1, true), (1, true)]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_worker_runs_as_its_waiters_would_and_only_one_replaces_it() {
        let (cache, key) = (AggregateCache::new(1 << 20).unwrap(), Digest::of(0));
        let scheduler = CpuScheduler::new(1, Duration::from_secs(100), None, Governor::unlimited());
        let worker = scheduler.open_account();
        let _first = cache.turn(key, &worker).await.unwrap();
        let wait = async |_| {
            let account = scheduler.open_account();
            account.raise_to(account.class(), Duration::from_mins(1));
            let turn = cache.turn(key, &account).await;
            tokio::time::sleep(10 * LOOK_PERIOD).await;
            turn.is_some()
        };
        let turn_large = async {
            tokio::time::sleep(LOOK_PERIOD / 2).await;
            assert!(worker.age() >= Duration::from_mins(1));
            worker.allow_only(Duration::ZERO);
        };
        let (turns, ()) = tokio::join!(join_all((0..5).map(wait)), turn_large);
        assert_eq!(turns.into_iter().filter(|&it| it).count(), 1);
    }

    #[tokio::test(start_paused = true)]
    async fn nobody_waits_for_work_that_ends_later_than_theirs() {
        let (cache, key) = (AggregateCache::new(1 << 20).unwrap(), Digest::of(0));
        let scheduler = CpuScheduler::new(1, Duration::MAX, None, Governor::unlimited());
        let account = scheduler.open_account();
        let turn = |until| timeout(LOOK_PERIOD, cache.long_turn(key, &account, until));
        let _wider = turn(19).await.unwrap().unwrap();
        assert!(turn(19).await.is_err() && turn(20).await.is_err());
        assert!(turn(17).await.unwrap().is_some());
    }
}
