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
//! This release writes at its own level and at those of the last two releases. It reads all earlier ones.
//!
//! To add a level, name it below and make it [`Level::NEWEST`]. Then describe it in
//! docs/formats.md, and run `make sample`.

use std::fmt;

/// A feature level that this release knows. Decoding a higher one fails, and says to upgrade.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Level(u32);

impl Level {
    /// That of release 0.3, and the lowest at which this release writes. A leader raises an older
    /// store to it with its first version (`leader::transaction`), and so does a recovery.
    pub const OLDEST_WRITTEN: Self = Self(2);
    /// Data files may have the columns `_link` and `_name`, without which a merge would lose ids.
    pub const IDS_IN_ROWS: Self = Self(3);
    /// `/api/v1/lines` joins stack traces, and reads arrays past an empty one. A node that does neither would store
    /// some of a retry again.
    pub const JOINED_LINES: Self = Self(3);
    /// No node stores a log without a key that equals a purged one, whatever its neighbours.
    pub const PURGES_STOP_EQUAL_LOGS: Self = Self(3);
    /// A floor spares the rules of its class that have dropped nothing. A node that did not heed that would
    /// remove their rows.
    pub const IDLE_RULES: Self = Self(3);
    /// The catalog may list timelines, whose entries an earlier release cannot decode.
    pub const TIMELINES: Self = Self(3);
    /// A large flush of logs has the sentences of their bodies.
    pub const SENTENCES: Self = Self(3);
    /// In summaries, each count of spans by term says how long the longest of them lasts.
    pub const LONGEST_SPANS: Self = Self(3);
    /// A log that was pushed to Loki's route keeps its line, and the keys of its metadata. A node that stored neither
    /// would not know it as equal to a purged one.
    pub const PUSHED_LINES: Self = Self(3);
    /// A tenant may have write rules. A node that knew none would store what is to be masked.
    pub const WRITE_RULES: Self = Self(3);
    /// `stratum ingest` sends the text of each line of a pipe, for masking. An earlier node would store it as an attribute.
    pub const TEXTS_OF_PIPES: Self = Self(4);
    /// A row that a parser has made keeps hashes of what was sent for it, in a `_name` that an earlier release cannot
    /// decode.
    pub const SENT_HASHES: Self = Self(4);
    /// A forwarder's record that the node moves or cuts has the ids of what was sent, which an earlier release does not
    /// ask about.
    pub const UNALTERED_IDS: Self = Self(4);
    /// The write rules of all tenants together may pass 128 KiB. An earlier leader would forget mutes to get below that.
    pub const RULES_OF_ANY_SIZE: Self = Self(4);
    /// The write rules say which secret has sealed the ids. An earlier leader would drop that.
    pub const SECRET_CHECKSUM: Self = Self(4);
    /// A row's `_name` may have the ties of other logs, which an earlier release cannot decode.
    pub const CARRIED_TIES: Self = Self(4);
    /// That of a new store, and the one to which `stratum upgrade` raises any other.
    pub const NEWEST: Self = Self(4);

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
