//! The slow-query log.

use std::time::Duration;

use stratum_model::Tenant;
use stratum_scan::{QueryError, Stats};
use tokio::time::Instant;

const TEXT_BYTES_MAX: usize = 2000;

/// Logs when it is dropped, because the slowest queries are those whose clients gave up.
pub(crate) struct Stopwatch<'a> {
    threshold: Duration,
    started: Instant,
    tenant: &'a Tenant,
    kind: &'static str,
    text: &'a str,
    outcome: Option<Result<Stats, QueryError>>,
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
            outcome: None,
        }
    }

    pub fn stop(mut self, outcome: Result<&Stats, &QueryError>) {
        self.outcome = Some(outcome.cloned().map_err(Clone::clone));
    }
}

impl Drop for Stopwatch<'_> {
    fn drop(&mut self) {
        let elapsed = self.started.elapsed();
        if elapsed < self.threshold {
            return;
        }
        let outcome = match &self.outcome {
            Some(Ok(_)) => "answered".to_owned(),
            Some(Err(error)) => error.to_string(),
            None => "abandoned".to_owned(),
        };
        let stats = self
            .outcome
            .as_ref()
            .and_then(|outcome| outcome.as_ref().ok());
        tracing::warn!(
            tenant = %self.tenant,
            kind = self.kind,
            elapsed_ms = elapsed.as_millis() as u64,
            outcome = shortened(&outcome),
            files_read = stats.map(|stats| stats.files_read),
            bytes_read = stats.map(|stats| stats.bytes_read),
            requests = stats.map(|stats| stats.requests),
            text = shortened(self.text),
            "slow query"
        );
    }
}

fn shortened(text: &str) -> &str {
    &text[..text.floor_char_boundary(TEXT_BYTES_MAX)]
}
