//! A number that counts only once it has held for the grace period.
//!
//! Two numbers destroy data when they rise: the time by which rows expire, and the time before which expired rows are
//! dropped. Each is proposed again and again. What counts is the least that was proposed during the last grace period,
//! so a mistake that is corrected within it has no effect, and the number never falls.

use std::time::Duration;

use stratum_model::Nanos;
use stratum_wire::message;

/// Proposals are remembered this many times in a grace period, so a rise counts at most a sixteenth late.
const PROPOSALS_MAX: u32 = 16;

/// The least of the recent proposals.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Delayed {
    settled: Option<Nanos>,
    /// Pairs of an uptime and a number that every proposal since then has reached. Both ascend.
    pending: Vec<(Duration, Nanos)>,
}
message!(Delayed { 1 settled, 2 pending });

impl Delayed {
    pub fn at(value: Nanos) -> Self {
        Self {
            settled: Some(value),
            pending: Vec::new(),
        }
    }

    /// `None` until a proposal has held.
    pub fn settled(&self) -> Option<Nanos> {
        self.settled
    }

    pub fn propose(&mut self, value: Nanos, uptime: Duration, grace: Duration) {
        if let Some(first_undercut) = self
            .pending
            .iter()
            .position(|&(_, pending)| pending >= value)
        {
            self.pending.truncate(first_undercut + 1);
            self.pending[first_undercut].1 = value;
        } else if self
            .pending
            .last()
            .is_none_or(|&(since, _)| since.saturating_add(grace / PROPOSALS_MAX) <= uptime)
        {
            self.pending.push((uptime, value));
        }
        let held = self
            .pending
            .iter()
            .rfind(|(since, _)| since.saturating_add(grace) <= uptime);
        self.settled = self.settled.max(held.map(|&(_, value)| value));
        self.pending
            .retain(|&(_, value)| Some(value) > self.settled);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A proposal a second, under a grace of three. What counts after each, from a start of 0.
    fn check(proposals: &[Nanos], expected: &[Nanos]) {
        let mut delayed = Delayed::at(0);
        let settled = proposals.iter().zip(0..).map(|(&value, second)| {
            delayed.propose(value, Duration::from_secs(second), Duration::from_secs(3));
            delayed.settled().unwrap()
        });
        assert_eq!(settled.collect::<Vec<_>>(), expected);
    }

    #[test]
    fn a_rise_counts_once_it_has_held() {
        check(&[9, 9, 9, 9, 9], &[0, 0, 0, 9, 9]);
        check(&[1, 2, 3, 4, 5], &[0, 0, 0, 1, 2]);
        check(&[9, 9, 9, 0, 9, 9, 9, 9], &[0, 0, 0, 0, 0, 0, 0, 9]);
        check(&[5, 9, 9, 4, 9], &[0, 0, 0, 4, 4]);
        check(&[9, 9, 9, 9, -5], &[0, 0, 0, 9, 9]);
    }

    #[test]
    fn it_remembers_few_proposals() {
        let mut delayed = Delayed::default();
        for minute in 0..3000 {
            delayed.propose(
                minute as Nanos,
                Duration::from_mins(minute),
                Duration::from_hours(24),
            );
            assert!(delayed.pending.len() <= PROPOSALS_MAX as usize + 1);
        }
        assert!((2999 - 1530..=2999 - 1440).contains(&delayed.settled().unwrap()));
    }
}
