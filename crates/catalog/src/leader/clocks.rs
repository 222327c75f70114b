//! The two clocks that a leader keeps for the cluster: the bucket's time, and the uptime. The
//! [`ClusterClock`](crate::state::ClusterClock) holds one against the other.
//!
//! The bucket's clock is read now and then, and carried on by the monotonic one in between. After a
//! suspension that is far behind, so the leader answers nobody until it has read the bucket's again.
//! That takes a write. While the bucket refuses those, the dates of its replies stand in.
//!
//! A folder's clock is the machine's, so it is read again when that is set back, too. Logs may have been
//! stamped by the time that it had reached, which is therefore remembered.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use stratum_model::{DAY, MINUTE, Nanos, nanos};
use tokio::{sync::Notify, time::Instant};

use super::{context::Context, leadership::Leadership};
use crate::{
    env::Host,
    error::{CatalogError, Result},
    state::{DISAGREEMENT_MIN, Head, Observation, READING_LAG_MAX},
    watched::Watched,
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
    /// How far behind it may have been by then, since the clock may have said so just as it was asked.
    lag_max: Nanos,
    is_of_folder: bool,
}

impl Reading {
    pub async fn take(context: &Context) -> Result<Self> {
        let (host, asked) = (&context.host, context.host.now());
        let (time, arrived) = (context.bucket.now().await?, host.now());
        let took = host.age(asked);
        if took > READING_TIME_MAX {
            return Err(CatalogError::unavailable("the bucket's time came too late"));
        }
        Ok(Self {
            time,
            arrived,
            lag_max: READING_LAG_MAX + nanos(took),
            is_of_folder: context.bucket.folder().is_some(),
        })
    }

    /// A term's first has no better one to give way to, so it is repeated if it was held up.
    pub async fn take_first(context: &Context) -> Result<Self> {
        match Self::take(context).await? {
            late if late.lag_max > 2 * READING_LAG_MAX => Self::take(context).await,
            prompt => Ok(prompt),
        }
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
    /// See [`Observation::stamped_until`].
    stamped_until: Mutex<Nanos>,
    /// When the last attempt at a reading began, whether or not it succeeded, and what the machine's
    /// clock said as it ended, carried back to then.
    attempted: Watched<Option<(Instant, Nanos)>>,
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
            stamped_until: head.clock.stamped_until.into(),
            attempted: Watched::default(),
            outdated: Notify::new(),
            host,
            leadership,
        };
        clocks.note_attempt(reading.arrived);
        clocks.note_step(head.clock.last_observed(head.uptime), &reading);
        clocks
    }

    /// Advances only while the leadership holds.
    pub fn uptime(&self) -> Duration {
        let (uptime, time_led) = self.start;
        uptime + (self.leadership.time_led() - time_led)
    }

    pub fn note_attempt(&self, began: Instant) {
        let wall_clock = self
            .wall_clock()
            .saturating_sub(nanos(self.host.since(began)));
        self.attempted.update(|it| *it = Some((began, wall_clock)));
    }

    /// Whether the machine has not been suspended since the bucket's clock was last read.
    pub fn is_current(&self) -> bool {
        self.is_since_waking(self.latest.lock().0.arrived)
    }

    /// Waits for an attempt to read the bucket's clock, if there has been none since a suspension,
    /// or since a folder's was set back.
    pub async fn until_attempted(&self) {
        let is_folder = self.latest.lock().0.is_of_folder;
        let has_been = |attempted: &Option<(Instant, Nanos)>| {
            let has_been = attempted.is_some_and(|(began, wall_clock)| {
                self.is_since_waking(began) && !(is_folder && self.is_set_back(began, wall_clock))
            });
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

    /// Whether the machine's clock has been set back since it said `wall_clock`, at `moment`.
    fn is_set_back(&self, moment: Instant, wall_clock: Nanos) -> bool {
        let expected = wall_clock.saturating_add(nanos(self.host.since(moment)));
        expected.saturating_sub(self.wall_clock()) > READING_LAG_MAX
    }

    /// For a `reading` that was `expected` to give that time or a later one.
    fn note_step(&self, expected: Nanos, reading: &Reading) {
        if reading.is_of_folder && expected.saturating_sub(reading.time) > reading.lag_max {
            let mut until = self.stamped_until.lock();
            let is_over_a_day_ahead = *until > reading.time.saturating_add(DAY);
            if is_over_a_day_ahead || *until < expected {
                *until = expected;
            }
        }
    }

    /// For when the cluster's own time, which had reached `time`, has given way to an earlier one.
    pub fn note_stamps_until(&self, time: Nanos) {
        *self.stamped_until.lock() = time;
    }

    pub fn stamped_until(&self) -> Nanos {
        *self.stamped_until.lock()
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
            stamped_until: self.stamped_until(),
            uptime,
        }
    }

    pub fn adjust(&self, reading: Reading) {
        let time = reading.time;
        self.note_step(self.best_carried_on(), &reading);
        let (before, _) = std::mem::replace(&mut *self.latest.lock(), (reading, self.uptime()));
        let jump = time.saturating_sub(self.best_carried_on());
        let slept = nanos(self.host.slept_since(before.arrived));
        let is_large = |jump: Nanos| jump.saturating_abs() > DISAGREEMENT_MIN;
        if is_large(jump) && is_large(jump.saturating_sub(slept)) {
            let mut jumped = self.jumped.lock();
            *jumped = jumped.saturating_add(jump);
        }
        if !(0..reading.lag_max).contains(&self.best_carried_on().saturating_sub(time)) {
            *self.best.lock() = reading;
        }
    }
}
