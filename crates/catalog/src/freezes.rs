//! Notices time that passed while all of a machine's clocks stood still, as they may when a
//! hypervisor freezes it.
//!
//! The bucket's replies are dated. So whenever the date has gained on this machine's clocks, the
//! machine may have been frozen. The bucket's clock may also just have been set, which costs a
//! leader one more read of its lease.
//!
//! That needs a recent date to compare with, since clocks drift. A leader has one from each read of
//! its lease, and passes it on to its followers in its heartbeats.

use std::time::Duration;

use parking_lot::Mutex;
use stratum_model::{Nanos, nanos};
use tokio::time::Instant;

use crate::gaps::Gaps;

/// A date is in whole seconds, and a reply may be late.
const GAIN_MIN: Duration = Duration::from_secs(3);
/// For this long an earlier date is put down to a slow reply, or to another of the bucket's servers.
const DATE_LIFETIME: Duration = Duration::from_mins(1);

#[derive(Default)]
pub struct Freezes {
    /// The date that lagged least, and when it arrived.
    best: Mutex<Option<(Nanos, Instant)>>,
    /// What the dates have gained on the monotonic clock, and the part of that which the wall clock
    /// does not account for.
    gained: Mutex<Gaps>,
    unexplained: Mutex<Gaps>,
}

impl Freezes {
    /// `slept_since` is what the machine's wall clock accounts for.
    pub fn notice(&self, date: Nanos, now: Instant, slept_since: impl Fn(Instant) -> Duration) {
        let mut best = self.best.lock();
        let (before, arrived) = *best.get_or_insert((date, now));
        let elapsed = now.saturating_duration_since(arrived);
        let gain = date.saturating_sub(before).saturating_sub(nanos(elapsed));
        if gain >= 0 || elapsed > DATE_LIFETIME {
            *best = Some((date, now));
        }
        let gain = Duration::from_nanos(gain.max(0).unsigned_abs());
        let frozen = gain.saturating_sub(slept_since(arrived));
        // A monotonic clock may run a little slow.
        for (gaps, length) in [(&self.gained, gain), (&self.unexplained, frozen)] {
            if length > GAIN_MIN + elapsed / 16 {
                gaps.lock().add(now, length);
            }
        }
    }

    /// Measures from a `date` that the leader gave when it was `asked`, in place of any earlier one.
    pub fn measure_from(&self, date: Nanos, asked: Instant) {
        *self.best.lock() = Some((date, asked));
    }

    /// For how long the monotonic clock may have stood still since `earlier`, if the wall clock says
    /// that it `slept` since then.
    ///
    /// A gain may have been put down to a sleep that came before `earlier`, and was only a step of the
    /// wall clock. So the answer is never less than the dates alone would give.
    pub fn since(&self, earlier: Instant, slept: Duration) -> Duration {
        let unexplained = self.unexplained.lock().since(earlier);
        (slept.saturating_add(unexplained)).max(self.gained.lock().since(earlier))
    }

    /// The bucket's time by the dates of its replies, if they have any.
    pub fn bucket_time(&self, now: Instant) -> Option<Nanos> {
        let (date, arrived) = (*self.best.lock())?;
        Some(date.saturating_add(nanos(now.saturating_duration_since(arrived))))
    }
}
