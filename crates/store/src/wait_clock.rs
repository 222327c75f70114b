//! How long a query has waited for something that many of its tasks wait for at once.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// Runs while at least one task waits.
#[derive(Debug, Default)]
pub struct WaitClock(Mutex<State>);

#[derive(Debug, Default)]
struct State {
    waiters: usize,
    since: Option<Instant>,
    before: Duration,
}

struct Waiter<'a>(&'a WaitClock);

impl WaitClock {
    /// Awaits `wait` with the clock running.
    pub async fn time<T>(&self, wait: impl Future<Output = T>) -> T {
        let _waiter = {
            let mut state = self.0.lock();
            state.waiters += 1;
            state.since.get_or_insert_with(Instant::now);
            Waiter(self)
        };
        wait.await
    }

    /// How long it has run.
    pub fn elapsed(&self) -> Duration {
        let state = self.0.lock();
        state.before + state.since.map_or(Duration::ZERO, |since| since.elapsed())
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        let mut state = self.0.0.lock();
        state.waiters -= 1;
        if state.waiters == 0
            && let Some(since) = state.since.take()
        {
            state.before += since.elapsed();
        }
    }
}
