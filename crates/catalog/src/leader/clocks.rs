//! The two clocks that a leader keeps for the cluster: the bucket's time, and the uptime. The
//! [`ClusterClock`](crate::state::ClusterClock) holds one against the other.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use stratum_model::{MINUTE, Nanos, nanos};
use tokio::time::Instant;

use crate::{
    state::{Observation, READING_LAG_MAX},
    world::Host,
};

/// Monotonic clocks drift by well under a second in this time.
const READING_AGE_MAX: Duration = Duration::from_mins(1);

/// What the bucket's clock said, and when that arrived.
#[derive(Clone, Copy)]
pub struct Reading {
    pub time: Nanos,
    pub arrived: Instant,
}

pub struct Clocks {
    host: Arc<dyn Host>,
    uptime_at_start: Duration,
    started: Instant,
    latest: Mutex<Reading>,
    /// The reading that lagged least, so that the time does not jump back with each new one.
    best: Mutex<Reading>,
}

impl Clocks {
    pub fn new(host: Arc<dyn Host>, uptime_at_start: Duration, reading: Reading) -> Self {
        Self {
            uptime_at_start,
            started: host.now(),
            latest: reading.into(),
            best: reading.into(),
            host,
        }
    }

    pub fn uptime(&self) -> Duration {
        self.uptime_at_start + self.host.since(self.started)
    }

    pub fn bucket_now(&self) -> Nanos {
        let best = *self.best.lock();
        best.time
            .saturating_add(nanos(self.host.since(best.arrived)))
    }

    /// Stands still when readings stop, so that this node's clock cannot run on and expire rows
    /// early.
    pub fn time_for_expiry(&self) -> Nanos {
        let latest = *self.latest.lock();
        latest
            .time
            .saturating_add(nanos(self.host.since(latest.arrived).min(READING_AGE_MAX)))
    }

    pub fn observation(&self) -> Observation {
        let (latest, uptime) = (*self.latest.lock(), self.uptime());
        let age = self.host.since(latest.arrived);
        let time = latest.time.saturating_add(nanos(age));
        Observation {
            offset: time.saturating_sub(nanos(uptime)),
            is_corroborated: time.abs_diff(self.host.wall_clock()) <= MINUTE as u64,
            uptime: uptime.saturating_sub(age),
        }
    }

    pub fn adjust(&self, time: Nanos) {
        let reading = Reading {
            time,
            arrived: self.host.now(),
        };
        *self.latest.lock() = reading;
        if !(0..READING_LAG_MAX).contains(&self.bucket_now().saturating_sub(time)) {
            *self.best.lock() = reading;
        }
    }
}
