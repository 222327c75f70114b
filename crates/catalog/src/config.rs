//! How one node takes part in the catalog.

use std::sync::Arc;

use futures::future::{BoxFuture, ready};
use stratum_model::Nanos;

use crate::{
    settings::Settings,
    state::{Level, Snapshot},
};

/// Takes the time by the bucket's clock, and the least [`Config::merge_memory_bytes`] of any live
/// node. It must not block.
pub type Backlog =
    Arc<dyn Fn(Snapshot, Nanos, Option<u64>) -> BoxFuture<'static, usize> + Send + Sync>;

#[derive(Clone)]
pub struct Config {
    /// The `host:port` at which other nodes reach this one's peer routes.
    pub advertise: String,
    /// Shown in the list of nodes; the catalog does not read them.
    pub roles: Vec<String>,
    /// What it has for merges, if it compacts. What is worth merging depends on it, so whoever
    /// counts the backlog must know.
    pub merge_memory_bytes: Option<u64>,
    pub may_lead: bool,
    /// A command, which no node can reach. It leads only where no node does, and never asks one to
    /// resign: that it cannot reach a leader says nothing of whether nodes can.
    pub is_visitor: bool,
    /// Whether to keep the list of files in memory, which snapshots need. A node that may lead
    /// always does.
    pub holds_files: bool,
    /// Used only if the store has no catalog yet.
    pub new_store: Settings,
    /// Likewise. Only tests choose a lower one. Once the node has started, it is the manifest's.
    pub new_store_level: Level,
    /// Of the secret of masking. It is the manifest's once the node has started.
    pub masking_checksum: Option<u64>,
    /// Otherwise a place that holds no store is an error.
    pub may_create_store: bool,
    /// Whether it creates none at a place whose name may be a slip for another store's.
    pub refuses_slips: bool,
    /// Otherwise it does not lead a store below [`Level::OLDEST_WRITTEN`], since that would shut
    /// its release out.
    pub may_raise_format: bool,
    /// Whether to have the leader look for this node's uploads before it adds them. Only tests that
    /// commit invented entries go without.
    pub checks_uploads: bool,
    /// What its registrars may spend on ids. An hour of blocks takes about 9 bytes each. With less it
    /// forgets nothing, but late and retried blocks cost reads of the bucket.
    pub id_memory_bytes: usize,
    /// Records a second, from which on it gives the shards of the ids to other nodes when it leads.
    pub spread_ids_above: u64,
    /// A commit with more ids is logged without them, if its file has them. Only tests choose another.
    pub logged_ids_max: usize,
    /// Counts the files that await compaction, for the status. The leader runs it for nodes that
    /// hold no files.
    pub backlog: Backlog,
}

impl Default for Config {
    fn default() -> Self {
        Self {
            advertise: "127.0.0.1:0".into(),
            roles: Vec::new(),
            merge_memory_bytes: None,
            may_lead: true,
            is_visitor: false,
            holds_files: true,
            new_store: Settings::default(),
            new_store_level: Level::NEWEST,
            masking_checksum: None,
            may_create_store: true,
            refuses_slips: false,
            may_raise_format: true,
            checks_uploads: true,
            id_memory_bytes: 256 << 20,
            // Their ids then take about a quarter of a core, and 100 MB/s of uploads.
            spread_ids_above: 500_000,
            // About as many bytes as the rest of a commit leaves in the metadata DB and its copy.
            logged_ids_max: 128,
            backlog: Arc::new(|_, _, _| Box::pin(ready(0))),
        }
    }
}
