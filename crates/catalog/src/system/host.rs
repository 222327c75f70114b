//! This process, as a node's host.

use async_trait::async_trait;
use futures::future::BoxFuture;
use stratum_model::Nanos;
use stratum_net::Peers;
use tokio::{runtime::Handle, time::Instant};
use tokio_util::task::AbortOnDropHandle;

use super::peers;
use crate::{
    error::{CatalogError, Result},
    protocol::{Reply, Request},
    world::Host,
};

pub struct Process {
    runtime: Handle,
    peers: Peers,
}

impl Process {
    /// Tasks run on the runtime that this is called on.
    pub fn new(peers: Peers) -> Self {
        Self {
            runtime: Handle::current(),
            peers,
        }
    }
}

#[async_trait]
impl Host for Process {
    fn now(&self) -> Instant {
        Instant::now()
    }

    fn wall_clock(&self) -> Nanos {
        chrono::Utc::now()
            .timestamp_nanos_opt()
            .unwrap_or(Nanos::MAX)
    }

    fn random(&self) -> u64 {
        rand::random()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.runtime.spawn(task);
    }

    /// On this runtime whoever calls: a connection that a query had opened would make commits wait
    /// behind queries.
    async fn call(&self, address: &str, request: &Request) -> Result<Reply> {
        let (peers, address, request) = (self.peers.clone(), address.to_owned(), request.clone());
        let call = self
            .runtime
            .spawn(async move { peers::call(&peers, &address, &request).await });
        AbortOnDropHandle::new(call)
            .await
            .map_err(CatalogError::unavailable)?
    }
}
