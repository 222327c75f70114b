//! What an engine is given to work with.

use std::{path::PathBuf, sync::Arc, time::Duration};

use stratum_memory::Governor;
use tokio::runtime::Handle;

/// A query that has used this much, on all nodes together, is a scan, whatever its plan said.
pub const LARGE_QUERY_CPU: Duration = Duration::from_millis(2500);

/// A scan that needs no more stays among everyday queries. Each of its first tasks on peers may use as much.
pub const SCAN_ALLOWANCE: Duration = Duration::from_millis(100);

/// A thousand wide rows, or a month of counts by service, fit several times.
pub const STANDING_BYTES: usize = 8 << 20;

/// What an engine's queries may hold.
#[derive(Clone, Copy, Debug)]
pub struct Budgets {
    /// For groups, sorts and answers. A query that needs more is refused.
    pub pool_bytes: usize,
    pub read_ahead_bytes: usize,
    pub decoded_bytes: usize,
    pub footer_bytes: usize,
}

impl Budgets {
    /// Divides so many bytes, for an engine that shares them with nothing.
    pub fn of(bytes: usize) -> Self {
        let [pool_bytes, read_ahead_bytes, decoded_bytes, footer_bytes] =
            [7, 3, 3, 3].map(|sixteenths| bytes / 16 * sixteenths);
        Self {
            pool_bytes,
            read_ahead_bytes,
            decoded_bytes,
            footer_bytes,
        }
    }
}

#[derive(Clone, Debug)]
pub struct Config {
    pub memory: Budgets,
    /// Stops the largest query when the process is short of memory, whatever the pools say.
    pub governor: Arc<Governor>,
    /// The threads that run queries. A scan keeps two decoded row groups ready for each.
    pub cores: usize,
    /// As many threads again, for large queries. Without them all queries
    /// share the same threads.
    pub large_queries: Option<Handle>,
    /// A query that has used this much CPU time is large. [`LARGE_QUERY_CPU`] suits a node.
    pub large_query_cpu: Duration,
    /// So is one that has used this much since it began to scan. [`SCAN_ALLOWANCE`] suits a node.
    pub scan_allowance: Duration,
    /// For partial results, beside `memory`. 0 turns their cache off.
    pub cache_bytes: usize,
    /// The most partial results of one request that are held, to be kept in that cache and topped up.
    /// [`STANDING_BYTES`] suits a node. With 0 every request is run afresh.
    pub standing_bytes: usize,
    /// For this node's share of the newest files, beside `memory`. 0 turns the window off.
    pub window_bytes: usize,
    /// A scan uses the window if its newest files have this many rows.
    pub window_above_rows: u64,
    /// For the stored footers of this node's share of the last day's data files, beside `memory`. 0 keeps none.
    pub kept_footer_bytes: usize,
    pub spill_dir: PathBuf,
    /// A scan shares with its peers only what it has to read beyond this.
    pub fan_out_above_bytes: usize,
    /// The least that a peer is waited for, before its tasks are read elsewhere.
    pub peer_timeout: Duration,
    /// Queries that take this long are logged.
    pub slow_query: Duration,
    /// Without them SQL runs in this process, which a statement can crash. That is for tests.
    pub workers: Option<stratum_worker::Config>,
}
