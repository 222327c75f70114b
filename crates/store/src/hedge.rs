//! Sends a slow GET a second time, and takes whichever answers first.
//!
//! A query waits for the slowest of its dozens of GETs, so it meets the bucket's 99th percentile
//! nearly every time. Repeating the slowest few in a hundred cuts that tail off.

use std::time::Duration;

use futures::future::{Either, select};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

/// The share of GETs that are late enough to repeat, which is a little under the share that may be.
const LATE_SHARE: f64 = 0.045;
const BUDGET_SHARE: f64 = 0.05;
/// Repeats that can be saved up. When the whole bucket is slow they run out, rather than doubling
/// its load.
const SAVED_MAX: f64 = 100.0;
/// How far one GET moves the threshold. It settles within some hundreds.
const STEP: f64 = 0.03;
const THRESHOLD_FIRST: Duration = Duration::from_millis(100);
/// Below this it is our own scheduling that is being measured.
const THRESHOLD_MIN: Duration = Duration::from_millis(5);

pub(crate) struct Hedger(Mutex<State>);

struct State {
    /// A running estimate of the wait that `LATE_SHARE` of GETs exceed.
    threshold: Duration,
    saved: f64,
}

impl Default for Hedger {
    fn default() -> Self {
        Self(Mutex::new(State {
            threshold: THRESHOLD_FIRST,
            saved: 0.0,
        }))
    }
}

impl Hedger {
    /// If one of the two fails, the other is waited for.
    pub async fn race<T, E, F: Future<Output = Result<T, E>>>(
        &self,
        request: impl Fn() -> F,
    ) -> Result<T, E> {
        let (started, threshold) = (Instant::now(), self.0.lock().threshold);
        let first = match select(Box::pin(request()), Box::pin(sleep(threshold))).await {
            Either::Left((reply, _)) => {
                self.0.lock().observe(started.elapsed() > threshold);
                return reply;
            }
            Either::Right(((), first)) => first,
        };
        if !self.0.lock().observe(true) {
            return first.await;
        }
        metrics::counter!("stratum_store_hedges_total").increment(1);
        match select(first, Box::pin(request())).await.factor_first() {
            (Err(_), other) => other.await,
            (reply, _) => reply,
        }
    }
}

impl State {
    /// Returns whether a late GET may be repeated.
    fn observe(&mut self, is_late: bool) -> bool {
        let change = if is_late {
            1.0 - LATE_SHARE
        } else {
            -LATE_SHARE
        };
        self.threshold = self
            .threshold
            .mul_f64(1.0 + STEP * change)
            .clamp(THRESHOLD_MIN, 20 * THRESHOLD_FIRST);
        self.saved = (self.saved + BUDGET_SHARE).min(SAVED_MAX);
        let may_repeat = is_late && self.saved >= 1.0;
        self.saved -= f64::from(may_repeat);
        may_repeat
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    /// The requests sent for 2,000 GETs, and how many of the later GETs took a second.
    async fn run(wait_millis: impl Fn(u64) -> u64) -> (u64, usize) {
        let (hedger, sent) = (Hedger::default(), Cell::new(0));
        let mut slow = 0;
        for get in 0..2000 {
            let started = Instant::now();
            let request = || async {
                sent.set(sent.get() + 1);
                sleep(Duration::from_millis(wait_millis(sent.get()))).await;
                Ok::<_, ()>(())
            };
            hedger.race(request).await.unwrap();
            slow += usize::from(get >= 1000 && started.elapsed() >= Duration::from_secs(1));
        }
        (sent.get(), slow)
    }

    #[tokio::test(start_paused = true)]
    async fn stragglers_are_cut_off_within_the_budget() {
        let (sent, slow) = run(|request| {
            if request % 50 == 0 {
                1000
            } else {
                20 + request * 7 % 23
            }
        })
        .await;
        assert!(sent <= 2100 && slow == 0, "{sent} requests, {slow} slow");
    }

    #[tokio::test(start_paused = true)]
    async fn a_bucket_that_is_slow_throughout_gets_little_more_load() {
        assert!(run(|_| 5000).await.0 <= 2100);
    }
}
