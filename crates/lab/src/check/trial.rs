//! What a tenant of its own does to have records purged and expired by a rule, and what it sees.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::history::Moment;

/// For how long the tenant's rule keeps `DEBUG`.
pub const RULE_S: f64 = 1200.0;
/// A trial has equally many logs of each: those to be kept, to be purged and to expire.
pub const LEVELS: [&str; 3] = ["INFO", "WARN", "DEBUG"];

/// One request, from a service of its own. The levels take turns, so all three share each file at first.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Trial {
    pub id: u32,
    /// Of its first log. The last is less than a second later.
    pub time_ns: i64,
    pub records_each: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Removal {
    Stored {
        at: Moment,
        trial: Trial,
    },
    /// Recorded before the first try: of a trial's purge, or else of the rule.
    Asked {
        at: Moment,
        purge_of: Option<u32>,
    },
    /// That purge was seen to be `removed`, or the rule was acknowledged.
    Done {
        at: Moment,
        purge_of: Option<u32>,
    },
    Counted(Count),
    /// The states of all purges, at the end of the run.
    Ended(Vec<String>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Count {
    pub trial: u32,
    pub sql: String,
    pub node: usize,
    /// From before the snapshot was chosen.
    pub during: Range<Moment>,
    pub snapshot: u64,
    pub stale: bool,
    /// Of each of the [`LEVELS`].
    pub records: [u64; 3],
}
