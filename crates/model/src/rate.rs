//! How often something has been happening lately.

use std::time::Duration;

/// An event's weight falls by a factor of e in this long.
const TIME_CONSTANT_SECONDS: f64 = 10.0;

/// An exponentially weighted moving average of events a second. Times are those of any one
/// monotonic clock.
#[derive(Clone, Copy, Debug, Default)]
pub struct MovingRate {
    per_second: f64,
    as_of: Duration,
}

impl MovingRate {
    /// Counts one event.
    pub fn count(&mut self, now: Duration) {
        self.add(1, now);
    }

    /// Counts so many `events`.
    pub fn add(&mut self, events: u64, now: Duration) {
        *self = Self {
            per_second: self.per_second(now) + events as f64 / TIME_CONSTANT_SECONDS,
            as_of: now.max(self.as_of),
        };
    }

    pub fn per_second(&self, now: Duration) -> f64 {
        self.per_second
            * (-now.saturating_sub(self.as_of).as_secs_f64() / TIME_CONSTANT_SECONDS).exp()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn follows_a_steady_rate_and_forgets_it() {
        let mut rate = MovingRate::default();
        (0..2_000).for_each(|event| rate.count(Duration::from_millis(50) * event));
        let at = |seconds| rate.per_second(Duration::from_secs(seconds)).round();
        assert_eq!([at(100), at(110), at(200)], [20.0, 7.0, 0.0]);
    }
}
