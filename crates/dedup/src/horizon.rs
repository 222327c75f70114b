//! Which ids a look-up may lack, so that stored rows must answer for them.
//!
//! Ids take as much room as their rows. But some say nothing that those rows do not, and only spare
//! the reading of them. So there are two *families*:
//!
//! - *Short-lived* ids are kept for the store's id window. They are those of spans, and of logs with a uid,
//!   whose rows a retry can find by its own service and time (`equal_rows`). The number of such rows tells
//!   exactly which ids there were.
//! - *Lasting* ids are kept for as long as their rows. They are all the others.
//!
//! The family only says how long an id is kept. Look-ups and conflicts know nothing of it.
//!
//! Invariant: a stored id is either found by a look-up, or all its rows lie within the
//! [`IdHorizon`] of that same look-up.

use stratum_model::{Nanos, Version};
use stratum_wire::message;

/// Stands for the ids that were committed by a `version`, and whose rows are all `before` a time.
///
/// By the time alone, the ids of a backlog would expire at once. By the version alone, every fresh
/// record would have to be sought among rows that were dated ahead.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cutoff {
    pub version: Version,
    pub before: Nanos,
}
message!(Cutoff { 1 version, 2 before });

impl Cutoff {
    const ANY_VERSION: Version = Version(u64::MAX);

    /// For ids of rows up to `newest_row`. Without a `version`, they may be of any.
    pub fn through(version: Option<Version>, newest_row: Option<Nanos>) -> Self {
        newest_row.map_or_else(Self::default, |newest_row| Self {
            version: version.unwrap_or(Self::ANY_VERSION),
            before: newest_row.saturating_add(1),
        })
    }

    /// The least that covers both.
    #[must_use]
    pub fn join(self, other: Self) -> Self {
        Self {
            version: self.version.max(other.version),
            before: self.before.max(other.before),
        }
    }

    /// Whether some of the ids may have been committed with `version` or later. Those of no known version
    /// were lost under an earlier release.
    pub fn may_be_since(self, version: Version) -> bool {
        self != Self::default() && (version..Self::ANY_VERSION).contains(&self.version)
    }

    pub fn covers(self, other: Self) -> bool {
        self.join(other) == self
    }
}

/// The ids that a look-up may have missed, though their rows are stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct IdHorizon {
    /// Only short-lived ones.
    pub expired: Cutoff,
    /// Of either family: both their copies are gone, or a recovery could not vouch for them.
    pub lost: Cutoff,
    /// Rows before this time may be gone too.
    pub dropped_before: Nanos,
    /// No log from this time on has a tombstone. Only the ingester adds this.
    pub purged_before: Nanos,
    /// See [`Self::expired_pairs`]. `None` stands for all of `expired`, so that is what release 0.2 says.
    pub(crate) expired_pairs: Option<Cutoff>,
}
message!(IdHorizon { 1 expired, 2 lost, 3 dropped_before, 4 expired_pairs, 5 purged_before });

impl IdHorizon {
    /// The part of `expired` within which release 0.2 has dropped the ids of blocks and pairs too.
    pub fn expired_pairs(self) -> Cutoff {
        self.expired_pairs.unwrap_or(self.expired)
    }

    #[must_use]
    pub fn join(self, other: Self) -> Self {
        let expired = self.expired.join(other.expired);
        let expired_pairs = self.expired_pairs().join(other.expired_pairs());
        Self {
            expired,
            expired_pairs: Some(expired_pairs).filter(|it| *it != expired),
            lost: self.lost.join(other.lost),
            dropped_before: self.dropped_before.max(other.dropped_before),
            purged_before: self.purged_before.max(other.purged_before),
        }
    }
}

/// What the catalog allows an index to do with short-lived ids.
#[derive(Clone, Copy, Debug, Default)]
pub struct IdExpiry {
    /// Those within this may be dropped. No commit can still be accepted that asked about its ids
    /// before they were stored.
    pub cutoff: Cutoff,
    /// The end of the current *generation*. Ids that are archived in different ones are never merged,
    /// since a trickle of late records would then keep old segments young for ever.
    pub generation: Nanos,
}
