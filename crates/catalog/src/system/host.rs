//! This process, as a node's host.

use std::time::Duration;

use async_trait::async_trait;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use stratum_cpu::Supply;
use stratum_model::Nanos;
use stratum_net::Peers;
use tokio::{runtime::Handle, time::Instant};
use tokio_util::task::AbortOnDropHandle;

use super::{peers, suspensions::Suspensions};
use crate::{
    env::Host,
    error::{CatalogError, Result},
    freezes::Freezes,
    protocol::{Call, Reply},
};

pub struct Process {
    runtime: Handle,
    peers: Peers,
    suspensions: Mutex<Suspensions>,
    freezes: Freezes,
}

impl Process {
    /// Tasks run on the runtime that this is called on.
    pub fn new(peers: Peers) -> Self {
        Self {
            runtime: Handle::current(),
            peers,
            suspensions: Mutex::new(Suspensions::new()),
            freezes: Freezes::default(),
        }
    }
}

#[async_trait]
impl Host for Process {
    fn now(&self) -> Instant {
        self.suspensions.lock().notice(|| self.wall_clock());
        Instant::now()
    }

    fn slept_since(&self, earlier: Instant) -> Duration {
        let mut suspensions = self.suspensions.lock();
        suspensions.notice(|| self.wall_clock());
        suspensions.since(earlier)
    }

    fn freezes(&self) -> &Freezes {
        &self.freezes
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

    fn cpu_supply(&self) -> Option<Supply> {
        Supply::lately()
    }

    async fn try_cpu(&self) -> Option<f64> {
        self.runtime.spawn_blocking(Supply::trial).await.ok()?
    }

    /// On this runtime whoever calls: a connection that a query had opened would make commits wait
    /// behind queries.
    async fn call(&self, address: &str, call: &Call) -> Result<Reply> {
        let (peers, address, call) = (self.peers.clone(), address.to_owned(), call.clone());
        let call = self
            .runtime
            .spawn(async move { peers::call(&peers, &address, &call).await });
        AbortOnDropHandle::new(call)
            .await
            .map_err(CatalogError::unavailable)?
    }
}
