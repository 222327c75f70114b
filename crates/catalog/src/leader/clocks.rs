//! The two clocks that a leader keeps for the cluster: the bucket's time, and the uptime. The
//! [`ClusterClock`](crate::state::ClusterClock) holds one against the other.
//!
//! The bucket's clock is read now and then, and carried on by the monotonic one in between. After a
//! suspension that is far behind, so the leader answers nobody until it has read the bucket's again.
//! That takes a write. While the bucket refuses those, the dates of its replies stand in.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use stratum_model::{MINUTE, Nanos, nanos};
use tokio::{sync::Notify, time::Instant};

use super::{leadership::Leadership, surroundings::Surroundings};
use crate::{
    error::{CatalogError, Result},
    state::{DISAGREEMENT_MIN, Head, Observation, READING_LAG_MAX},
    watched::Watched,
    world::Host,
};

/// Monotonic clocks drift by well under a second in this time.
const READING_AGE_MAX: Duration = Duration::from_mins(1);
/// One that took longer, as across a pause, says what the time was long ago.
const READING_TIME_MAX: Duration = Duration::from_secs(10);
/// A time that is behind by no more is still as good as the bucket's, which is in whole seconds.
pub const SUSPENSION_IGNORED: Duration = Duration::from_secs(1);

/// What the bucket's clock said, and when that arrived.
#[derive(Clone, Copy)]
pub struct Reading {
    pub time: Nanos,
    arrived: Instant,
}

impl Reading {
    pub async fn take(around: &Surroundings) -> Result<Self> {
        let (host, asked) = (&around.host, around.host.now());
        let (time, arrived) = (around.bucket.now().await?, host.now());
        if host.age(asked) > READING_TIME_MAX {
            return Err(CatalogError::unavailable("the bucket's time came too late"));
        }
        Ok(Self { time, arrived })
    }
}

pub struct Clocks {
    host: Arc<dyn Host>,
    leadership: Arc<Leadership>,
    /// The uptime, and the time led, when the term's clocks started.
    start: (Duration, Duration),
    /// With the uptime when it arrived.
    latest: Mutex<(Reading, Duration)>,
    /// The reading that lagged least, so that the time does not jump back with each new one.
    best: Mutex<Reading>,
    /// See [`Observation::jumped`].
    jumped: Mutex<Nanos>,
    /// When the last attempt at a reading began, whether or not it succeeded.
    attempted: Watched<Option<Instant>>,
    /// Told when a reading is needed at once.
    pub outdated: Notify,
}

impl Clocks {
    /// `was_following` means that another leader wrote `head` a moment ago.
    pub fn new(
        host: Arc<dyn Host>,
        leadership: Arc<Leadership>,
        head: &Head,
        reading: Reading,
        was_following: bool,
    ) -> Self {
        let offset = reading.time.saturating_sub(nanos(head.uptime));
        let clocks = Self {
            start: (head.uptime, leadership.time_led()),
            latest: (reading, head.uptime).into(),
            best: reading.into(),
            jumped: head.clock.jumped_by(offset, was_following).into(),
            attempted: Watched::default(),
            outdated: Notify::new(),
            host,
            leadership,
        };
        clocks.note_attempt(reading.arrived);
        clocks
    }

    /// Advances only while the leadership holds.
    pub fn uptime(&self) -> Duration {
        let (uptime, time_led) = self.start;
        uptime + (self.leadership.time_led() - time_led)
    }

    pub fn note_attempt(&self, began: Instant) {
        self.attempted.update(|it| *it = Some(began));
    }

    /// Whether the machine has not been suspended since the bucket's clock was last read.
    pub fn is_current(&self) -> bool {
        self.is_since_waking(self.latest.lock().0.arrived)
    }

    /// Waits for an attempt to read the bucket's clock, if there has been none since a suspension.
    pub async fn until_attempted(&self) {
        let has_been = |attempted: &Option<Instant>| {
            let has_been = attempted.is_some_and(|began| self.is_since_waking(began));
            if !has_been {
                self.outdated.notify_one();
            }
            has_been
        };
        self.attempted.wait_until(has_been).await;
    }

    fn is_since_waking(&self, moment: Instant) -> bool {
        self.host.suspended_since(moment) <= SUSPENSION_IGNORED
    }

    pub fn jumped(&self) -> Nanos {
        if self.agrees_with_wall_clock(self.bucket_now()) {
            *self.jumped.lock() = 0;
        }
        *self.jumped.lock()
    }

    pub fn wall_clock(&self) -> Nanos {
        self.host.wall_clock()
    }

    fn agrees_with_wall_clock(&self, time: Nanos) -> bool {
        time.abs_diff(self.host.wall_clock()) <= MINUTE as u64
    }

    pub fn bucket_now(&self) -> Nanos {
        if self.is_current() {
            return self.best_carried_on();
        }
        // A folder's clock is the machine's.
        let slept = nanos(self.host.slept_since(self.latest.lock().0.arrived));
        let by_dates = self.host.freezes().bucket_time(self.host.now());
        by_dates.unwrap_or_else(|| self.best_carried_on().saturating_add(slept))
    }

    fn best_carried_on(&self) -> Nanos {
        let best = *self.best.lock();
        best.time
            .saturating_add(nanos(self.host.since(best.arrived)))
    }

    /// Stands still when readings stop, so that this node's clock cannot run on and expire rows
    /// early.
    pub fn time_for_expiry(&self) -> Nanos {
        let (latest, _) = *self.latest.lock();
        latest
            .time
            .saturating_add(nanos(self.host.since(latest.arrived).min(READING_AGE_MAX)))
    }

    pub fn observation(&self) -> Observation {
        let (latest, uptime) = *self.latest.lock();
        let time = (latest.time).saturating_add(nanos(self.host.since(latest.arrived)));
        Observation {
            offset: time.saturating_sub(nanos(self.uptime())),
            is_corroborated: self.agrees_with_wall_clock(time),
            jumped: self.jumped(),
            uptime,
        }
    }

    pub fn adjust(&self, reading: Reading) {
        let time = reading.time;
        let (before, _) = std::mem::replace(&mut *self.latest.lock(), (reading, self.uptime()));
        let jump = time.saturating_sub(self.best_carried_on());
        let slept = nanos(self.host.slept_since(before.arrived));
        let is_large = |jump: Nanos| jump.saturating_abs() > DISAGREEMENT_MIN;
        if is_large(jump) && is_large(jump.saturating_sub(slept)) {
            let mut jumped = self.jumped.lock();
            *jumped = jumped.saturating_add(jump);
        }
        if !(0..READING_LAG_MAX).contains(&self.best_carried_on().saturating_sub(time)) {
            *self.best.lock() = reading;
        }
    }
}
