//! A time in which one service's logs are rejected. It deletes nothing.

use stratum_model::{DAY, HOUR, Level, Nanos, TimeRange};
use stratum_wire::message;

/// How far past its lifting a mute may reject logs. One may be dated a day ahead, and a node may hear of the lifting late.
const AHEAD_MAX: Nanos = DAY + HOUR;

/// It is kept after its end, so that an answer can say that it may lack logs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Mute {
    pub id: u64,
    pub service: String,
    /// The name of the highest level that it rejects. `None` rejects all logs, also those without a level.
    pub level: Option<String>,
    /// Of the logs that it rejects. It ends when they have passed.
    pub times: TimeRange,
    /// Whether someone has ended it, whatever a node's clock says.
    pub is_lifted: bool,
    /// If it is lifted: the latest time of a log that it may have rejected. Otherwise 0.
    pub last_rejected: Nanos,
}
message!(Mute { 1 id, 2 service, 3 level, 4 times, 5 is_lifted, 6 last_rejected });

impl Mute {
    pub fn is_in_force(&self, now: Nanos) -> bool {
        !self.is_lifted && now <= self.times.max
    }

    /// Ends it, if it is in force.
    pub fn lift(&mut self, now: Nanos) {
        if self.is_in_force(now) {
            self.last_rejected = self.times.max.min(now.saturating_add(AHEAD_MAX));
            (self.is_lifted, self.times.max) = (true, now.max(self.times.min));
        }
    }

    /// The times of the logs that it may have rejected.
    pub fn rejected_times(&self) -> TimeRange {
        TimeRange {
            min: self.times.min,
            max: self.times.max.max(self.last_rejected),
        }
    }

    pub fn covers_level(&self, level: Option<Level>) -> bool {
        let highest = self.level.as_deref().map(Level::from_name);
        highest.is_none_or(|highest| level.is_some() && level <= highest)
    }
}
