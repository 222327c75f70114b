//! Decides when flushes are degraded: gathered for longer, and written without bloom filters.
//!
//! Refusing costs the processor something too, so a swamped node would store less than a merely
//! busy one. It makes up for that by leaving work to compaction: a record that is slow to find for
//! a while is worth more than one turned away.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// As long as a refused client is told to stay away, so that each period sees them all.
pub(crate) const PERIOD: Duration = Duration::from_secs(2);

pub(crate) struct Pressure(Mutex<Period>);

struct Period {
    began: Instant,
    requests: u64,
    refused: u64,
    crowded_out: u64,
    follows_a_swamped_one: bool,
}

impl Pressure {
    pub fn new(now: Instant) -> Self {
        Self(Mutex::new(Period::begin(now, false)))
    }

    /// A request is crowded out if it is refused while writes have work for every core.
    pub fn count_request(&self, now: Instant, is_refused: bool, is_computing: bool) {
        let mut period = self.0.lock();
        period.advance(now);
        period.requests += 1;
        period.refused += u64::from(is_refused);
        period.crowded_out += u64::from(is_refused && is_computing);
    }

    /// For a request that has been counted as admitted.
    pub fn count_late_refusal(&self, is_computing: bool) {
        let mut period = self.0.lock();
        period.refused += 1;
        period.crowded_out += u64::from(is_computing);
    }

    /// Whether the last period was swamped.
    pub fn calls_for_degraded_flush(&self, now: Instant) -> bool {
        let mut period = self.0.lock();
        period.advance(now);
        period.follows_a_swamped_one
    }
}

impl Period {
    fn begin(now: Instant, follows_a_swamped_one: bool) -> Self {
        Self {
            began: now,
            requests: 0,
            refused: 0,
            crowded_out: 0,
            follows_a_swamped_one,
        }
    }

    fn advance(&mut self, now: Instant) {
        let age = now - self.began;
        if age >= PERIOD {
            *self = Self::begin(now, age < 2 * PERIOD && self.is_swamped());
        }
    }

    /// It begins when most requests are crowded out, and goes on while most are refused and any is.
    ///
    /// A leader that is as busy commits in bursts. Between them a node's memory is full of files that
    /// wait, and it has little to compute. Were that to end the degrading, it would make several
    /// times the files, and the leader would fall further behind.
    fn is_swamped(&self) -> bool {
        let goes_on = self.follows_a_swamped_one && self.crowded_out > 0;
        2 * if goes_on {
            self.refused
        } else {
            self.crowded_out
        } > self.requests
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each period has ten requests, of which so many are crowded out.
    fn check(periods: &[u32], silence: Duration, expected: bool) {
        let mut now = Instant::now();
        let pressure = Pressure::new(now);
        for &crowded_out in periods {
            (0..10).for_each(|request| pressure.count_request(now, request < crowded_out, true));
            now += PERIOD;
        }
        assert_eq!(
            pressure.calls_for_degraded_flush(now + silence),
            expected,
            "{periods:?}"
        );
    }

    #[test]
    fn degraded_flushes_last_only_while_most_requests_are_crowded_out() {
        check(&[], Duration::ZERO, false);
        check(&[5, 5, 5], Duration::ZERO, false);
        check(&[0, 0, 6], Duration::ZERO, true);
        check(&[10, 10, 2], Duration::ZERO, false);
        check(&[10, 10, 10], PERIOD, false);
    }

    #[test]
    fn a_swamped_node_stays_so_while_it_waits_for_a_busy_leader() {
        // Of ten requests in each period, so many are refused, and so many meet busy cores.
        let is_swamped_after = |periods: &[(u32, u32)]| {
            let mut now = Instant::now();
            let pressure = Pressure::new(now);
            for &(refused, computing) in periods {
                (0..10).for_each(|it| pressure.count_request(now, it < refused, it < computing));
                now += PERIOD;
            }
            pressure.calls_for_degraded_flush(now)
        };
        assert!(is_swamped_after(&[(8, 8), (8, 1), (8, 2)]));
        assert!(!is_swamped_after(&[(8, 1), (8, 2)]), "it never began");
        assert!(!is_swamped_after(&[(8, 8), (8, 0)]), "it only waits");
        assert!(!is_swamped_after(&[(8, 8), (5, 5)]), "it refuses less");
    }
}
