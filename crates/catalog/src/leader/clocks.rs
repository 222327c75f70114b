//! The two clocks that a leader keeps for the cluster: the bucket's time for expiry, and uptime for the floors.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use stratum_model::{Nanos, SECOND};
use tokio::time::Instant;

use crate::world::{Host, nanos};

pub struct Clocks {
    host: Arc<dyn Host>,
    uptime: (Duration, Instant),
    bucket: Mutex<(Nanos, Instant)>,
}

impl Clocks {
    /// A reading of the bucket's clock is rounded down to a second, and has travelled.
    const READING_LAG_MAX: Nanos = 2 * SECOND;

    pub fn new(host: Arc<dyn Host>, uptime: Duration, bucket: (Nanos, Instant)) -> Self {
        Self { uptime: (uptime, host.now()), bucket: Mutex::new(bucket), host }
    }

    pub fn uptime(&self) -> Duration {
        self.uptime.0 + self.host.since(self.uptime.1)
    }

    pub fn bucket_now(&self) -> Nanos {
        let (reading, read_at) = *self.bucket.lock();
        reading.saturating_add(nanos(self.host.since(read_at)))
    }

    /// Sets the clock by a new reading, unless that is only a worse one of the same time.
    pub fn adjust(&self, reading: Nanos) {
        if !(0..Self::READING_LAG_MAX).contains(&self.bucket_now().saturating_sub(reading)) {
            *self.bucket.lock() = (reading, self.host.now());
        }
    }
}
