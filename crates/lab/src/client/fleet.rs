//! Several nodes taken in turn, as a load balancer in front of a retrying client would.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use super::failure::Failure;
use super::health::Health;
use super::node::Client;
use super::otlp::{Ack, Export};
use super::sql::{Answer, Query};

/// Clones share their turn.
#[derive(Clone, Debug)]
pub struct Fleet {
    clients: Arc<[Client]>,
    /// For each client, or none if the nodes are not checked.
    health: Arc<[Health]>,
    turn: Arc<AtomicUsize>,
    retry_timeout: Duration,
}

impl Fleet {
    /// Panics if there are no clients.
    pub fn new(clients: impl IntoIterator<Item = Client>) -> Self {
        let clients: Arc<[Client]> = clients.into_iter().collect();
        assert!(!clients.is_empty(), "a fleet needs a node");
        // The OpenTelemetry Collector also gives up after five minutes.
        Self {
            clients,
            health: Arc::default(),
            turn: Arc::default(),
            retry_timeout: Duration::from_secs(300),
        }
    }

    /// How long after a call's first attempt another may still start.
    pub fn with_retry_timeout(self, retry_timeout: Duration) -> Self {
        Self {
            retry_timeout,
            ..self
        }
    }

    pub fn retry_timeout(&self) -> Duration {
        self.retry_timeout
    }

    /// How long each attempt may take.
    pub fn with_timeout(&self, timeout: Duration) -> Self {
        Self {
            clients: self
                .clients
                .iter()
                .map(|client| client.clone().with_timeout(timeout))
                .collect(),
            ..self.clone()
        }
    }

    /// Checks the nodes' health from now on, and moves calls away from those that fall silent.
    pub fn checked(self) -> Self {
        Self {
            health: self.clients.iter().map(Health::watch).collect(),
            ..self
        }
    }

    pub fn has_lost_a_node(&self) -> bool {
        !self.health.iter().all(Health::is_up)
    }

    /// The URLs of the nodes that have been silent at any time since they were first checked.
    pub fn ever_silent(&self) -> impl Iterator<Item = &str> {
        let checked = self.clients.iter().zip(self.health.iter());
        checked
            .filter(|(_, health)| health.was_silent())
            .map(|(client, _)| client.url())
    }

    /// The outcome of `call` to a node, or `None` if that node is lost and another is not.
    pub async fn unless_lost<T, E>(
        &self,
        node: usize,
        call: impl Future<Output = Result<T, E>>,
    ) -> Option<Result<T, E>> {
        let others_are_up = || {
            self.health
                .iter()
                .enumerate()
                .any(|(other, health)| other != node && health.is_up())
        };
        let Some(health) = self.health.get(node).filter(|_| others_are_up()) else {
            return Some(call.await);
        };
        tokio::select! {
            biased;
            () = health.lost() => None,
            outcome = call => (outcome.is_ok() || health.is_up_now().await).then_some(outcome),
        }
    }

    pub fn clients(&self) -> &[Client] {
        &self.clients
    }

    /// The node whose turn it is, for a single attempt.
    pub fn pick(&self) -> &Client {
        &self.clients[self.turn.fetch_add(1, Ordering::Relaxed) % self.clients.len()]
    }

    pub async fn send(&self, export: &Export) -> Result<Ack, Failure> {
        let attempts = AtomicU64::new(0);
        let sending = self.retry(|client| {
            attempts.fetch_add(1, Ordering::Relaxed);
            client.send(export)
        });
        Ok(sending.await?.after(attempts.into_inner()))
    }

    pub async fn query(&self, query: &Query) -> Result<Answer, Failure> {
        self.retry(|client| client.query(query)).await
    }

    pub async fn sql(&self, sql: &str) -> Result<Answer, Failure> {
        self.query(&Query::new(sql)).await
    }

    /// Makes `call` on one node after another, until it succeeds, fails for good, or the time for
    /// retries ends.
    pub async fn retry<'a, T, F>(&'a self, call: impl Fn(&'a Client) -> F) -> Result<T, Failure>
    where
        F: Future<Output = Result<T, Failure>>,
    {
        let started = Instant::now();
        let mut turn = self.turn.fetch_add(1, Ordering::Relaxed);
        let mut backoff = Duration::from_millis(20);
        loop {
            let node = turn % self.clients.len();
            let Some(outcome) = self
                .unless_lost(node, async { call(&self.clients[node]).await })
                .await
            else {
                // Not simply the next, which would get twice its share.
                turn = self.turn.fetch_add(1, Ordering::Relaxed);
                continue;
            };
            let wait = match outcome {
                Err(failure)
                    if failure.is_retryable() && started.elapsed() < self.retry_timeout =>
                {
                    match failure {
                        Failure::Refused {
                            retry_after: Some(asked),
                            ..
                        } => asked.max(backoff),
                        _ => backoff,
                    }
                }
                outcome => return outcome,
            };
            tokio::time::sleep(wait.mul_f64(rand::random_range(1.0..1.5))).await;
            backoff = (backoff * 2).min(Duration::from_secs(1));
            turn += 1;
        }
    }
}
