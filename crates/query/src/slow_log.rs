//! The slow-query log.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use stratum_model::Tenant;
use stratum_scan::{Execution, QueryError};
use tokio::time::Instant;

const TEXT_BYTES_MAX: usize = 2000;

/// Logs when it is dropped, because the slowest queries are those whose clients gave up.
pub(crate) struct Stopwatch<'a> {
    threshold: Duration,
    started: Instant,
    tenant: &'a Tenant,
    kind: &'static str,
    text: &'a str,
    query: OnceLock<Arc<Execution>>,
    outcome: Option<Result<(), QueryError>>,
}

impl<'a> Stopwatch<'a> {
    pub fn start(
        threshold: Duration,
        tenant: &'a Tenant,
        kind: &'static str,
        text: &'a str,
    ) -> Self {
        Self {
            threshold,
            started: Instant::now(),
            tenant,
            kind,
            text,
            query: OnceLock::new(),
            outcome: None,
        }
    }

    /// From now on it can tell what the query has cost, however that ends.
    pub fn watch(&self, query: &Arc<Execution>) {
        self.query.get_or_init(|| query.clone());
    }

    pub fn stop(mut self, outcome: Result<(), &QueryError>) {
        self.outcome = Some(outcome.map_err(Clone::clone));
    }
}

impl Drop for Stopwatch<'_> {
    fn drop(&mut self) {
        let elapsed = self.started.elapsed();
        if elapsed < self.threshold {
            return;
        }
        let outcome = match &self.outcome {
            Some(Ok(())) => "answered".to_owned(),
            Some(Err(error)) => error.to_string(),
            None => "abandoned".to_owned(),
        };
        let query = self.query.get();
        let stats = query.map(|query| query.stats(elapsed));
        let stats = stats.as_ref();
        let millis = |of: fn(&Execution) -> Duration| query.map(|it| of(it).as_millis() as u64);
        tracing::warn!(
            tenant = %self.tenant,
            kind = self.kind,
            elapsed_ms = elapsed.as_millis() as u64,
            outcome = shortened(&outcome),
            files_read = stats.map(|stats| stats.files_read),
            bytes_read = stats.map(|stats| stats.bytes_read),
            requests = stats.map(|stats| stats.requests),
            cpu_ms = millis(|query| query.account.used()),
            expected_cpu_ms = millis(|query| query.account.size()),
            cpu_queue_ms = millis(|query| query.account.queued.elapsed()),
            network_queue_ms = millis(|query| query.reads.throttled().elapsed()),
            bucket_ms = millis(|query| query.reads.fetching().elapsed()),
            steps = query.map(|query| query.steps().to_string()),
            text = shortened(self.text),
            "slow query"
        );
    }
}

fn shortened(text: &str) -> &str {
    &text[..text.floor_char_boundary(TEXT_BYTES_MAX)]
}
