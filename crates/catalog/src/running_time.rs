//! A stopwatch that each holder of the lease hands on to the next.
//!
//! Every write of the lease and every heartbeat state its reading. It runs on the holder's monotonic
//! clock, so two readings show that at least so much time has passed, however anyone's wall clock or
//! the bucket's has been set. It loses the time for which nobody renewed the lease.

use std::time::Duration;

use tokio::time::Instant;

#[derive(Clone, Copy)]
pub struct RunningTime {
    pub reading: Duration,
    pub at: Instant,
}

impl RunningTime {
    pub fn read(&self, now: Instant) -> Duration {
        (self.reading).saturating_add(now.saturating_duration_since(self.at))
    }
}
