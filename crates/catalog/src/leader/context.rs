//! What the parts of a node's catalog share.

use std::sync::Arc;

use crate::{
    config::Config,
    env::{Bucket, Host},
    registrar::Registrars,
    settings::Settings,
    state::Replica,
};

/// What a node has whether or not it leads.
#[derive(Clone)]
pub struct Context {
    pub host: Arc<dyn Host>,
    pub bucket: Arc<dyn Bucket>,
    pub replica: Arc<Replica>,
    pub registrars: Arc<Registrars>,
    pub config: Arc<Config>,
    /// As the store was created. The current retention is in the head.
    pub settings: Settings,
    /// Whether this process created the store.
    pub is_new_store: bool,
}
