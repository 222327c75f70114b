//! One running query: the snapshot that it reads, its deadline, and what it has cost.

use std::{
    collections::HashSet,
    fmt,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use datafusion::execution::memory_pool::{MemoryConsumer, MemoryPool, MemoryReservation};
use parking_lot::Mutex;
use stratum_catalog::Snapshot;
use stratum_model::{ObjectName, Tenant};
use stratum_store::{Reads, Store};
use tokio::time::Instant;

use crate::{
    aggregate::Memory,
    directories::Directories,
    error::{QueryError, Result},
    repairs::Repairs,
    turns::{Account, Turn, Turns},
};

/// What all of a node's queries share.
pub(crate) struct Resources {
    pub store: Store,
    pub directories: Directories,
    pub memory: Arc<dyn MemoryPool>,
    /// For bytes fetched and not yet decoded. Scans take all that they can of it, so it is apart from what others need.
    pub read_ahead: Arc<dyn MemoryPool>,
    /// `None` if caching is off.
    pub partials: Option<Memory>,
    pub repairs: Repairs,
    pub turns: Arc<Turns>,
    pub cores: usize,
}

#[derive(Clone, Debug, Default)]
pub struct Stats {
    pub elapsed: Duration,
    pub files_total: u64,
    pub files_read: u64,
    pub bytes_total: u64,
    pub bytes_read: u64,
    pub requests: u64,
}

pub(crate) struct Execution {
    pub resources: Arc<Resources>,
    pub tenant: Tenant,
    pub snapshot: Snapshot,
    pub reads: Reads,
    pub deadline: Instant,
    /// When scans give up and leave time to finish with what they have. `None` unless a partial answer is allowed.
    pub partial_at: Option<Instant>,
    account: Account,
    is_partial: AtomicBool,
    files_read: Mutex<HashSet<ObjectName>>,
}

impl Execution {
    pub fn new(
        resources: Arc<Resources>,
        tenant: Tenant,
        snapshot: Snapshot,
        deadline: Instant,
        partial_at: Option<Instant>,
    ) -> Self {
        let (reads, is_partial, files_read) = Default::default();
        let account = resources.turns.open_account();
        Self { resources, tenant, snapshot, reads, deadline, partial_at, account, is_partial, files_read }
    }

    /// The only way to go on without some rows: it marks the answer, or gives the error back.
    pub fn tolerate(&self, error: QueryError) -> Result<()> {
        let is_of_storage = matches!(error, QueryError::Damaged(_) | QueryError::Unavailable(_) | QueryError::Deadline);
        if self.partial_at.is_none() || !is_of_storage {
            return Err(error);
        }
        self.is_partial.store(true, Relaxed);
        Ok(())
    }

    pub fn is_partial(&self) -> bool {
        self.is_partial.load(Relaxed)
    }

    /// Waits for a core.
    pub async fn turn(&self) -> Turn {
        self.account.turn().await
    }

    /// An empty share of the node's memory for queries.
    pub fn reserve(&self, purpose: &str) -> MemoryReservation {
        MemoryConsumer::new(purpose).register(&self.resources.memory)
    }

    pub fn count_as_read(&self, object: &ObjectName) {
        self.files_read.lock().insert(object.clone());
    }

    pub fn stats(&self, elapsed: Duration) -> Stats {
        let totals = self.snapshot.totals(&self.tenant);
        Stats {
            elapsed,
            files_total: totals.files,
            files_read: self.files_read.lock().len() as u64,
            bytes_total: totals.bytes,
            bytes_read: self.reads.bytes(),
            requests: self.reads.requests(),
        }
    }
}

impl fmt::Debug for Execution {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "Execution({} at {})", self.tenant, self.snapshot.version())
    }
}
