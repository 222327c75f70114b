//! A time in which one service's logs are rejected. It deletes nothing.

use stratum_model::{Level, Nanos, TimeRange};
use stratum_wire::message;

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
}
message!(Mute { 1 id, 2 service, 3 level, 4 times, 5 is_lifted });

impl Mute {
    pub fn is_in_force(&self, now: Nanos) -> bool {
        !self.is_lifted && now <= self.times.max
    }

    pub fn covers_level(&self, level: Option<Level>) -> bool {
        let highest = self.level.as_deref().map(Level::from_name);
        highest.is_none_or(|highest| level.is_some() && level <= highest)
    }
}
