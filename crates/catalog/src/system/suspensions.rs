//! Notices time that passed while the monotonic clock stood still, as it does in a suspended
//! machine.
//!
//! The kernel moves the wall clock on by that time when the machine wakes. So whenever the wall
//! clock has gained on the monotonic one, the machine may have slept. The wall clock may also just
//! have been set, which costs a leader one more read of its lease. Gradual corrections move both
//! clocks alike.

use std::time::Duration;

use stratum_model::{Nanos, nanos};
use tokio::time::Instant;

use crate::gaps::Gaps;

/// Well within the 100 ms that a rival waits beyond a lease's validity. Smaller gains add up.
const GAIN_MIN: Nanos = 20_000_000;

pub struct Suspensions {
    origin: std::time::Instant,
    /// The wall clock less the monotonic one was at most this, when it was last taken note of.
    lead: Option<Nanos>,
    noticed: Gaps,
}

impl Suspensions {
    pub fn new() -> Self {
        Self {
            origin: std::time::Instant::now(),
            lead: None,
            noticed: Gaps::default(),
        }
    }

    /// Compares the two clocks.
    pub fn notice(&mut self, wall_clock: impl FnOnce() -> Nanos) {
        // The thread may be stopped between two readings, so the lead is known only to lie between.
        let (before, wall, after) = (self.origin.elapsed(), wall_clock(), self.origin.elapsed());
        let [most, least] = [before, after].map(|it| wall.saturating_sub(nanos(it)));
        let lead = self.lead.get_or_insert(most);
        let gain = least.saturating_sub(*lead);
        *lead = if gain > GAIN_MIN {
            most
        } else {
            most.min(*lead)
        };
        if gain > GAIN_MIN {
            let length = Duration::from_nanos(gain.unsigned_abs());
            self.noticed.add(Instant::now(), length);
        }
    }

    pub fn since(&self, earlier: Instant) -> Duration {
        self.noticed.since(earlier)
    }
}

#[cfg(test)]
mod tests {
    use stratum_model::HOUR;

    use super::*;

    /// Each step sets the wall clock to so many hours, and expects so many to have been slept.
    fn check(steps: &[(Nanos, u64)]) {
        let (mut suspensions, began) = (Suspensions::new(), Instant::now());
        for (wall, slept) in steps {
            suspensions.notice(|| wall * HOUR);
            assert_eq!((suspensions.since(began).as_secs() + 1800) / 3600, *slept);
        }
    }

    #[test]
    fn counts_what_the_wall_clock_gains_and_not_what_it_loses() {
        check(&[(5, 0), (5, 0), (7, 2), (7, 2), (10, 5)]);
        check(&[(5, 0), (1, 0), (2, 1)]);
        check(&Vec::from_iter((0..40).map(|hours| (hours, hours as u64))));
    }
}
