//! Several nodes taken in turn, as a load balancer in front of a retrying client would.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use super::failure::Failure;
use super::node::Client;
use super::otlp::{Ack, Export};
use super::sql::{Answer, Query};

/// Clones share their turn.
#[derive(Clone, Debug)]
pub struct Fleet {
    clients: Arc<[Client]>,
    turn: Arc<AtomicUsize>,
    patience: Duration,
}

impl Fleet {
    /// Panics if there are no clients.
    pub fn new(clients: impl IntoIterator<Item = Client>) -> Self {
        let clients: Arc<[Client]> = clients.into_iter().collect();
        assert!(!clients.is_empty(), "a fleet needs a node");
        // The OpenTelemetry Collector also gives up after five minutes.
        Self { clients, turn: Arc::default(), patience: Duration::from_secs(300) }
    }

    /// How long after a call's first attempt another may still start.
    pub fn with_patience(self, patience: Duration) -> Self {
        Self { patience, ..self }
    }

    pub fn clients(&self) -> &[Client] {
        &self.clients
    }

    /// The node whose turn it is, for a single attempt.
    pub fn pick(&self) -> &Client {
        &self.clients[self.turn.fetch_add(1, Ordering::Relaxed) % self.clients.len()]
    }

    pub async fn send(&self, export: &Export) -> Result<Ack, Failure> {
        self.retry(|client| client.send(export)).await
    }

    pub async fn query(&self, query: &Query) -> Result<Answer, Failure> {
        self.retry(|client| client.query(query)).await
    }

    pub async fn sql(&self, sql: &str) -> Result<Answer, Failure> {
        self.query(&Query::new(sql)).await
    }

    /// Makes `call` on one node after another, until it succeeds, fails for good, or patience ends.
    pub async fn retry<'a, T, F>(&'a self, call: impl Fn(&'a Client) -> F) -> Result<T, Failure>
    where
        F: Future<Output = Result<T, Failure>>,
    {
        let started = Instant::now();
        let mut turn = self.turn.fetch_add(1, Ordering::Relaxed);
        let mut backoff = Duration::from_millis(20);
        loop {
            let wait = match call(&self.clients[turn % self.clients.len()]).await {
                Err(failure) if failure.is_retryable() && started.elapsed() < self.patience => match failure {
                    Failure::Refused { retry_after: Some(asked), .. } => asked.max(backoff),
                    _ => backoff,
                },
                outcome => return outcome,
            };
            tokio::time::sleep(wait.mul_f64(rand::random_range(1.0..1.5))).await;
            backoff = (backoff * 2).min(Duration::from_secs(1));
            turn += 1;
        }
    }
}
