//! When to ask the bucket again, and when to give up.

use std::{pin::pin, time::Duration};

use crate::error::{Result, StoreError};

/// With the pauses below, an outage that answers at once is reported after about two seconds.
pub(crate) const ATTEMPTS_MAX: u32 = 10;
/// The timeout doubles with each, so a silent outage is reported after fifteen times the first
/// timeout.
pub(crate) const TIMEOUTS_MAX: u32 = 4;
/// More than the time slices that it takes to connect, send a request and read its reply.
const TIMEOUT_STEPS: u32 = 15;
const PAUSE_FIRST: Duration = Duration::from_millis(10);
const PAUSE_MAX: Duration = Duration::from_millis(500);
/// A bucket that says to slow down is up, so it is asked less often and for longer. This is a third
/// of a query's default timeout.
pub(crate) const SLOW_DOWN_TIMEOUT: Duration = Duration::from_secs(10);
const SLOW_DOWN_PAUSE_MIN: Duration = Duration::from_millis(100);
const SLOW_DOWN_PAUSE_MAX: Duration = Duration::from_secs(1);

/// Why one attempt failed.
pub(crate) enum Failure {
    TimedOut,
    Error(StoreError),
    /// It has waited for as long as all attempts may.
    GivenUp(StoreError),
}

impl<E: Into<StoreError>> From<E> for Failure {
    fn from(error: E) -> Self {
        Self::Error(error.into())
    }
}

/// Counts `timeout` in steps, and a step that ends late as one. So the time in which this node got
/// no processor is not held against the bucket.
pub(crate) async fn within<T>(
    timeout: Duration,
    future: impl Future<Output = T>,
) -> Result<T, Failure> {
    let mut future = pin!(future);
    for _ in 0..TIMEOUT_STEPS {
        if let Ok(value) = tokio::time::timeout(timeout / TIMEOUT_STEPS, &mut future).await {
            return Ok(value);
        }
    }
    Err(Failure::TimedOut)
}

/// Repeats `attempt`, which must be harmless to repeat and must end by itself, using the timeout
/// that it is given.
pub(crate) async fn retry<T, F: Future<Output = Result<T, Failure>>>(
    operation: &'static str,
    timeout: Duration,
    attempt: impl Fn(Duration) -> F,
) -> Result<T> {
    retry_unless(|| false, || false, operation, timeout, attempt).await
}

/// As [`retry`], but it gives up early if another attempt `is_futile`. While an attempt `is_paced` by a queue, the pause
/// after a request to slow down does not grow, since nobody can hasten a request that is pausing.
pub(crate) async fn retry_unless<T, F: Future<Output = Result<T, Failure>>>(
    is_futile: impl Fn() -> bool,
    is_paced: impl Fn() -> bool,
    operation: &'static str,
    mut timeout: Duration,
    attempt: impl Fn(Duration) -> F,
) -> Result<T> {
    let (mut attempts, mut timeouts, mut pause) = (0, 0, PAUSE_FIRST);
    // Not the time that has passed, most of which may have been a wait for the budget.
    let mut paused = Duration::ZERO;
    loop {
        metrics::counter!("stratum_store_requests_total", "operation" => operation).increment(1);
        let error = match attempt(timeout).await {
            Ok(value) => return Ok(value),
            Err(Failure::Error(error)) => error,
            Err(Failure::GivenUp(error)) => return Err(error),
            Err(Failure::TimedOut) => {
                let error = StoreError::Unavailable(format!(
                    "no answer to a {operation} within {timeout:.1?}"
                ));
                timeouts += 1;
                timeout *= 2;
                error
            }
        };
        metrics::counter!("stratum_store_failures_total", "operation" => operation).increment(1);
        let (is_hopeless, pause_max) = if matches!(error, StoreError::SlowDown(_)) {
            pause = match is_paced() {
                true => SLOW_DOWN_PAUSE_MIN,
                false => pause.max(SLOW_DOWN_PAUSE_MIN),
            };
            (paused >= SLOW_DOWN_TIMEOUT, SLOW_DOWN_PAUSE_MAX)
        } else {
            attempts += 1;
            let is_spent = attempts == ATTEMPTS_MAX || timeouts == TIMEOUTS_MAX;
            (is_spent || !error.is_retryable() || is_futile(), PAUSE_MAX)
        };
        if is_hopeless {
            return Err(error);
        }
        tracing::debug!(operation, attempts, %error, "asking the object store again");
        // Requests that were throttled together must not return together.
        tokio::time::sleep(pause.mul_f64(rand::random_range(0.5..1.5))).await;
        paused += pause;
        pause = pause_max.min(pause * 2);
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{advance, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_node_that_seldom_runs_does_not_blame_the_bucket_unless_that_is_silent() {
        let starve = async {
            loop {
                advance(Duration::from_secs(60)).await;
            }
        };
        let _starving = tokio::spawn(starve);
        let needs_five_turns = || async {
            for _ in 0..5 {
                sleep(Duration::from_millis(1)).await;
            }
        };
        let timeout = Duration::from_millis(750);
        assert_eq!(
            retry("GET", timeout, |timeout| within(
                timeout,
                needs_five_turns()
            ))
            .await,
            Ok(())
        );
        assert!(
            retry("GET", timeout, |timeout| within(
                timeout,
                std::future::pending::<()>()
            ))
            .await
            .is_err()
        );
    }
}
