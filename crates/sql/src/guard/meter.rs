//! Counts the memory that a query's functions and windows use, which DataFusion's pool does not
//! see.
//!
//! It has a pool of its own. A sort fills the other one before it spills, and `lower(body)` must
//! not fail for that.

use std::{
    fmt,
    sync::{Arc, Weak},
};

use arrow::array::{Array, ArrayRef};
use datafusion::{
    common::Result,
    execution::memory_pool::{
        GreedyMemoryPool, MemoryConsumer, MemoryLimit, MemoryPool, MemoryReservation,
    },
};
use parking_lot::Mutex;
use stratum_scan::QueryError;
use tokio::time::Instant;

/// However small the node, a few full row groups must be able to pass through a function.
const QUERY_BYTES_MAX_AT_LEAST: usize = 64 << 20;
/// A query that holds less is never refused for what others hold.
const ASSURED_BYTES: usize = 16 << 20;

/// For all queries together. One may have half.
pub(crate) fn working_memory(bytes: usize) -> Arc<dyn MemoryPool> {
    Arc::new(GreedyMemoryPool::new(
        bytes.max(2 * QUERY_BYTES_MAX_AT_LEAST),
    ))
}

pub(crate) struct Meter {
    deadline: Instant,
    pub bytes_max: usize,
    held: MemoryReservation,
    /// Nothing says when a result has been used, so it is charged for as long as it is found alive.
    results: Mutex<Vec<(Weak<dyn Array>, usize)>>,
}

/// Bytes that are counted until it is dropped.
#[derive(Debug)]
pub(super) struct Charge {
    meter: Arc<Meter>,
    bytes: usize,
}

impl Meter {
    /// `pool` is the node's [`working_memory`].
    pub fn new(pool: &Arc<dyn MemoryPool>, deadline: Instant) -> Arc<Self> {
        let bytes_max = if let MemoryLimit::Finite(bytes) = pool.memory_limit() {
            bytes / 2
        } else {
            usize::MAX
        };
        let held = MemoryConsumer::new("working").register(pool);
        Arc::new(Self {
            deadline,
            bytes_max,
            held,
            results: Mutex::default(),
        })
    }

    pub(super) fn check_deadline(&self) -> Result<()> {
        if Instant::now() < self.deadline {
            Ok(())
        } else {
            Err(QueryError::Deadline.into())
        }
    }

    pub(super) fn no_charge(self: &Arc<Self>) -> Charge {
        Charge {
            meter: self.clone(),
            bytes: 0,
        }
    }

    pub(super) fn too_large(&self, what: &str) -> QueryError {
        let limit = self.bytes_max >> 20;
        QueryError::TooLarge(format!(
            "{what} would take the query over {limit} MiB of working memory: ask for less"
        ))
    }

    fn forget_dropped_results(&self) {
        self.results.lock().retain(|(result, bytes)| {
            let is_alive = result.strong_count() > 0;
            if !is_alive {
                self.held.shrink(*bytes);
            }
            is_alive
        });
    }
}

impl Charge {
    /// `what` is named in a refusal.
    pub fn resize(&mut self, bytes: usize, what: &str) -> Result<()> {
        let Self {
            meter,
            bytes: before,
        } = self;
        meter.check_deadline()?;
        if bytes <= *before {
            meter.held.shrink(*before - bytes);
        } else {
            meter.forget_dropped_results();
            let more = bytes - *before;
            match meter.held.size().saturating_add(more) {
                total if total > meter.bytes_max => return Err(meter.too_large(what).into()),
                ..=ASSURED_BYTES => meter.held.grow(more),
                _ => meter.held.try_grow(more)?,
            }
        }
        *before = bytes;
        Ok(())
    }

    pub fn keep_while_alive(mut self, result: &ArrayRef) {
        self.meter
            .results
            .lock()
            .push((Arc::downgrade(result), std::mem::take(&mut self.bytes)));
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.meter.held.shrink(self.bytes);
    }
}

impl fmt::Debug for Meter {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("Meter")
    }
}
