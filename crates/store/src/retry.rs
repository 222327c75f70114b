//! When to ask the bucket again, and when to give up.

use std::time::Duration;

use crate::error::{Result, StoreError};

/// With the pauses below, an outage that answers at once is reported after about two seconds.
pub(crate) const ATTEMPTS_MAX: u32 = 10;
/// Patience doubles with each, so a silent outage is reported after fifteen times the first patience.
const TIMEOUTS_MAX: u32 = 4;
const PAUSE_FIRST: Duration = Duration::from_millis(10);
const PAUSE_MAX: Duration = Duration::from_millis(500);

/// Why one attempt failed.
pub(crate) enum Failure {
    TimedOut,
    Error(StoreError),
}

impl<E: Into<StoreError>> From<E> for Failure {
    fn from(error: E) -> Self {
        Self::Error(error.into())
    }
}

pub(crate) async fn within<T>(patience: Duration, future: impl Future<Output = T>) -> Result<T, Failure> {
    tokio::time::timeout(patience, future).await.map_err(|_| Failure::TimedOut)
}

/// Repeats `attempt`, which must be harmless to repeat and must end by itself, using the patience that it is given.
pub(crate) async fn retry<T, F: Future<Output = Result<T, Failure>>>(
    operation: &'static str,
    mut patience: Duration,
    attempt: impl Fn(Duration) -> F,
) -> Result<T> {
    let (mut attempts, mut timeouts, mut pause) = (0, 0, PAUSE_FIRST);
    loop {
        attempts += 1;
        metrics::counter!("stratum_store_requests_total", "operation" => operation).increment(1);
        let error = match attempt(patience).await {
            Ok(value) => return Ok(value),
            Err(Failure::Error(error)) => error,
            Err(Failure::TimedOut) => {
                let error = StoreError::Unavailable(format!("no answer to a {operation} within {patience:.1?}"));
                timeouts += 1;
                patience *= 2;
                error
            }
        };
        metrics::counter!("stratum_store_failures_total", "operation" => operation).increment(1);
        if !error.is_retryable() || attempts == ATTEMPTS_MAX || timeouts == TIMEOUTS_MAX {
            return Err(error);
        }
        tracing::debug!(operation, attempts, %error, "asking the object store again");
        // Requests that were throttled together must not return together.
        tokio::time::sleep(pause.mul_f64(rand::random_range(0.5..1.5))).await;
        pause = PAUSE_MAX.min(pause * 2);
    }
}
