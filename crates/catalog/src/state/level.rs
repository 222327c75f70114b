//! The feature level: which releases' additions a store may hold.
//!
//! A release writes nothing that an earlier one would misread until the store's level allows it.
//! So old and new nodes can run side by side, and an upgrade can be undone, until an operator runs
//! `stratum upgrade`. That raises the level, which never falls again, and shuts out every node that
//! does not know it:
//!
//! | such a node cannot | because |
//! |---|---|
//! | start | the cluster manifest's format rises with the level, and first (`system::manifest`) |
//! | lead, or read the metadata DB itself | it cannot decode the head (`leader::rows`) |
//! | write | each operation states its sender's highest level (`leader::transaction`) |
//! | answer a query | so does each call, whose refusal makes it drop its replica (`node::link`) |
//!
//! To add a level, name it below and make it [`Level::NEWEST`]. Then describe it in
//! docs/formats.md, and run `make sample`.

use std::fmt;

/// A feature level that this release knows. Decoding a higher one fails, and says to upgrade.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Level(u32);

impl Level {
    /// That of a store from before there were levels.
    pub const BASE: Self = Self(0);
    /// A commit that is copied to `data/commits/` is no longer copied to `commits/` as well.
    pub const COMMITS_WITH_DATA: Self = Self(1);
    /// Data files keep the order of logs of one time, in columns of their own.
    pub const ARRIVAL_ORDER: Self = Self(1);
    /// A flushed file has its late rows in row groups of their own, after those of all its services.
    pub const LATE_ROWS_APART: Self = Self(1);
    /// A small file may travel inside its commit, and the last version may hold it in the bucket's stead.
    pub const CARRIED_FILES: Self = Self(1);
    /// Most ids expire before their rows, and the entry of a merged file says how old its rows are.
    pub const SHORT_LIVED_IDS: Self = Self(1);
    /// A node must prove that it can write the bucket. The cluster's secret is no longer enough.
    pub const NODE_KEYS: Self = Self(1);
    /// The catalog may list tombstones and hold retention rules, which queries must heed.
    pub const REMOVALS: Self = Self(1);
    /// The catalog may log a commit's ids by naming its file.
    pub const IDS_IN_FILES: Self = Self(1);
    /// The state of an alert rule is stored under the rule's name, with what its receivers have confirmed.
    pub const ALERTS_BY_NAME: Self = Self(2);
    /// The leader can be asked to replace the retention rules only if they are still those that were read.
    pub const CONDITIONAL_RULES: Self = Self(2);
    /// No node archives the ids of blocks and pairs as short-lived ones.
    pub const LASTING_PAIRS: Self = Self(2);
    /// A node that cannot write the bucket must show that it has read the lease.
    pub const PROVEN_READERS: Self = Self(2);
    /// Data files may have the columns `_link` and `_name`, without which a merge would lose ids.
    pub const IDS_IN_ROWS: Self = Self(3);
    /// `/api/v1/lines` joins stack traces, and reads arrays past an empty one. A node that does neither would store
    /// some of a retry again.
    pub const JOINED_LINES: Self = Self(3);
    /// That of a new store, and the one to which `stratum upgrade` raises any other.
    pub const NEWEST: Self = Self(3);

    /// `None` if it is a later release's.
    pub fn known(number: u32) -> Option<Self> {
        Some(Self(number)).filter(|level| *level <= Self::NEWEST)
    }

    pub const fn number(self) -> u32 {
        self.0
    }

    /// Whether a node whose highest level is `level_max` may use a store of this one.
    pub fn admits(self, level_max: u32) -> bool {
        self.0 <= level_max
    }
}

stratum_wire::convert!(Level as u32, |level| level.0, |number| {
    Level::known(number).ok_or(stratum_wire::Error::TooNew("feature level"))
});

impl fmt::Display for Level {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(formatter)
    }
}
