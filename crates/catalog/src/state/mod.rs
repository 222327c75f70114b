//! The catalog at one version, as plain data in memory: no I/O, no clocks.

mod before_merges;
mod cluster_clock;
mod delayed;
mod feed;
mod file_index;
mod history;
mod level;
mod mute;
mod numbering;
mod partition;
mod parts;
mod record;
mod removals;
mod replica;
mod rules;
mod snapshot;
#[cfg(test)]
mod tests;
mod timeline;
mod write_rules;

pub use cluster_clock::{ClusterClock, DISAGREEMENT_MIN, Observation, READING_LAG_MAX};
pub use feed::{CatchUp, Cursor, Page};
pub use file_index::{Fingerprint, Totals};
pub use history::{Head, Revision, State};
pub use level::Level;
pub use mute::Mute;
pub use numbering::{Skip, microseconds};
pub use partition::Partition;
pub use record::{Position, Record};
pub use replica::Replica;
pub use rules::{IdleRule, RuleHistory};
pub use snapshot::Snapshot;
pub use timeline::Timeline;
pub use write_rules::{RuleChange, TenantRules, WriteRules};
