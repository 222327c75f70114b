//! The spells for which a machine's monotonic clock is known to have stood still.

use std::time::Duration;

use tokio::time::Instant;

/// Beyond that the oldest are joined, so that they seem more recent than they were.
const REMEMBERED_MAX: usize = 16;

/// When each was noticed, and its length. Oldest first.
#[derive(Default)]
pub struct Gaps(Vec<(Instant, Duration)>);

impl Gaps {
    pub fn add(&mut self, noticed: Instant, length: Duration) {
        if self.0.len() == REMEMBERED_MAX {
            let (_, oldest) = self.0.remove(0);
            self.0[0].1 = self.0[0].1.saturating_add(oldest);
        }
        self.0.push((noticed, length));
    }

    /// The length of those that were noticed since `earlier`.
    pub fn since(&self, earlier: Instant) -> Duration {
        let later = self.0.iter().filter(|(at, _)| *at >= earlier);
        later.fold(Duration::ZERO, |sum, it| sum.saturating_add(it.1))
    }
}
