//! The real world: the store, SlateDB, HTTP, and this process's clock and tasks.
#![expect(
    clippy::disallowed_methods,
    reason = "this is where real time, randomness and tasks come from"
)]

mod anchor;
mod bucket;
mod damage;
mod epoch_guard;
mod flushed_ids;
mod gated_store;
mod generation;
mod hedge;
mod host;
mod id_segments;
mod manifest;
mod node_keys;
mod oldest_rows;
pub(crate) mod peers;
mod prefetch;
mod replay;
mod slate;
mod slate_clock;
mod slate_compactor;
mod slate_reader;
mod slate_seal;
mod suspensions;
mod table_cache;
mod table_scan;

pub use bucket::StoreBucket;
pub use host::Process;
pub use manifest::ClusterManifest;
pub use node_keys::{KeyDirectory, is_any_other_alive, key_routes, publish_key};
pub use peers::routes;

use crate::leader::Context;

/// For a command that works on a store by itself, and calls no node.
pub fn command_on(store: stratum_store::Store) -> Context {
    Context {
        host: std::sync::Arc::new(Process::new(stratum_net::Peers::new(""))),
        bucket: std::sync::Arc::new(StoreBucket::new(store)),
        registrars: Default::default(),
        replica: Default::default(),
        config: Default::default(),
        settings: Default::default(),
        is_new_store: false,
    }
}
