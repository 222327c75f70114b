//! Turns slices into requests, and sends each as a Collector does: the same bytes again until some node acks them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use crate::client::{self, Export, Fleet};
use crate::kestrel::{self, Signal, Stream};

/// The Collector's default for OTLP over HTTP.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(30);

/// Clones share their connections and counts.
#[derive(Clone)]
pub struct Exporter {
    fleet: Fleet,
    gzip: bool,
    retries: Arc<AtomicU64>,
    raw_bytes: Arc<AtomicU64>,
}

/// A request as it goes on the wire.
pub(super) struct Request {
    pub part: usize,
    pub records: u64,
    raw_bytes: u64,
    export: Export,
}

impl Exporter {
    pub fn new(nodes: &Fleet, gzip: bool) -> Self {
        let fleet = Fleet::new(nodes.clients().iter().map(|client| client.clone().with_timeout(ATTEMPT_TIMEOUT)));
        Self { fleet, gzip, retries: Arc::default(), raw_bytes: Arc::default() }
    }

    /// How many attempts were refused or got no answer.
    pub fn retries(&self) -> u64 {
        self.retries.load(Relaxed)
    }

    /// The protobuf bytes acked so far, before compression.
    pub fn raw_bytes(&self) -> u64 {
        self.raw_bytes.load(Relaxed)
    }

    pub(super) async fn prepare(&self, stream: &Stream, slice: u64) -> Result<Vec<Request>> {
        // Large and small requests alternate, so strict turns would give one of two nodes all the large ones.
        for _ in 0..rand::random_range(0..self.fleet.clients().len()) {
            self.fleet.pick();
        }
        let (stream, gzip) = (stream.clone(), self.gzip);
        let prepare = move |kestrel::Batch { part, signal, records, protobuf }| {
            let signal = if signal == Signal::Logs { client::Signal::Logs } else { client::Signal::Traces };
            let (raw_bytes, export) = (protobuf.len() as u64, Export::protobuf(signal, protobuf));
            Request { part, records, raw_bytes, export: if gzip { export.gzip() } else { export } }
        };
        let requests = move || kestrel::batches(&stream.slice(slice)).into_iter().map(prepare).collect();
        Ok(tokio::task::spawn_blocking(requests).await?)
    }

    /// Returns once a node has acked all of the request.
    pub(super) async fn send(&self, request: &Request) -> Result<()> {
        let attempts = AtomicU64::new(0);
        let sending = self.fleet.retry(|client| {
            attempts.fetch_add(1, Relaxed);
            client.send(&request.export)
        });
        let ack = sending.await.context("sending records")?;
        ensure!(ack.rejected == 0, "the store rejected {} records: {}", ack.rejected, ack.reason);
        self.retries.fetch_add(attempts.into_inner() - 1, Relaxed);
        self.raw_bytes.fetch_add(request.raw_bytes, Relaxed);
        Ok(())
    }
}
