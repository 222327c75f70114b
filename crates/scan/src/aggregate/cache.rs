//! Partial states that were worked out before, by plan and rows. Files never change, so none ever
//! goes stale.
//!
//! A dashboard that refreshes, or that 200 people open, reads only the rows that nobody has
//! aggregated yet.

use std::{
    collections::HashMap,
    sync::{Arc, Weak},
};

use arrow::array::{Array, RecordBatch};
use foyer::{Cache, CacheBuilder, S3FifoConfig};
use parking_lot::Mutex;
use stratum_model::Digest;

use crate::error::Result;

/// What a batch and its place in the cache cost, beside its buffers.
const OVERHEAD_BYTES: usize = 256;
const SHARDS: usize = 4;

/// A key, and whether its query is large.
type Work = (Digest, bool);

pub struct AggregateCache {
    states: Cache<Digest, RecordBatch>,
    /// A larger batch has hardly been aggregated, and would push out many that have.
    batch_bytes_max: usize,
    /// Held by whoever is working out the states of a key, so that others of its size wait for them.
    working: Mutex<HashMap<Work, Weak<tokio::sync::Mutex<()>>>>,
}

impl AggregateCache {
    /// `None` if there is no room for one.
    pub fn new(bytes: usize) -> Option<Self> {
        let cache = CacheBuilder::new(bytes)
            .with_shards(SHARDS)
            .with_eviction_config(S3FifoConfig::default())
            .with_weighter(|_: &Digest, states: &RecordBatch| {
                OVERHEAD_BYTES + states.get_array_memory_size()
            });
        (bytes > 0).then(|| Self {
            states: cache.build(),
            batch_bytes_max: bytes / SHARDS / 16,
            working: Mutex::default(),
        })
    }

    /// Also says whether the states were cached. A small query does not wait for one that `is_large`
    /// to work them out, since that may not get the processor for long.
    pub async fn get_or_compute(
        &self,
        key: Digest,
        is_large: bool,
        aggregate: impl Future<Output = Result<RecordBatch>>,
    ) -> Result<(RecordBatch, bool)> {
        self.get_or_compute_if(key, is_large, async { Ok((aggregate.await?, true)) })
            .await
    }

    /// `aggregate` also says whether its states may be kept.
    pub async fn get_or_compute_if(
        &self,
        key: Digest,
        is_large: bool,
        aggregate: impl Future<Output = Result<(RecordBatch, bool)>>,
    ) -> Result<(RecordBatch, bool)> {
        let recall = || {
            self.states
                .get(&key)
                .map(|states| (states.value().clone(), true))
        };
        if let Some(aggregate_cache) = recall() {
            return Ok(aggregate_cache);
        }
        let lock = self.lock_of((key, is_large));
        let working = match lock.try_lock() {
            Ok(first) => Some(first),
            Err(_) => {
                // If the first fails, or its states are not kept, the others all go ahead at once.
                drop(lock.lock().await);
                None
            }
        };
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

    pub fn empty(&self) {
        self.states.evict_all();
    }

    pub fn has(&self, key: Digest) -> bool {
        self.states.contains(&key)
    }

    pub fn insert(&self, key: Digest, states: RecordBatch) -> Result<RecordBatch> {
        let (schema, mut columns, _) = states.into_parts();
        columns.iter_mut().for_each(Array::shrink_to_fit);
        let states = RecordBatch::try_new(schema, columns)?;
        if states.get_array_memory_size() <= self.batch_bytes_max {
            self.states.insert(key, states.clone());
        }
        Ok(states)
    }

    fn lock_of(&self, key: Work) -> Arc<tokio::sync::Mutex<()>> {
        let mut working = self.working.lock();
        if let Some(lock) = working.get(&key).and_then(Weak::upgrade) {
            return lock;
        }
        // Sweeping only when the map is full keeps it in proportion to the work in flight.
        if working.len() == working.capacity() {
            working.retain(|_, lock| lock.strong_count() > 0);
            let in_flight = working.len();
            working.reserve(in_flight);
        }
        let lock = Arc::default();
        working.insert(key, Arc::downgrade(&lock));
        lock
    }
}
