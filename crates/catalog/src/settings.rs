//! What an operator chooses for a store, and the periods that follow from it.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use stratum_dedup::Shard;
use stratum_wire::message;

/// Kept in the store, so that all nodes agree on them. Only the retention can change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    pub retention: Duration,
    /// How long an accident can still be undone: expired rows and unknown objects are kept for this
    /// long, and a new time on the bucket's clock must hold for this long before rows expire by it.
    pub grace: Duration,
    /// How long a snapshot can be read again after a query was given it.
    pub snapshot_lifetime: Duration,
    pub query_timeout_max: Duration,
    /// How long a node that has lost the leader goes on answering.
    pub stale_limit: Duration,
    /// How long short-lived ids are kept, if not for [`Self::USUAL_ID_WINDOW`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub id_window: Option<Duration>,
    /// Into how many shards the ids are divided, if into more than one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub id_shards: Option<u32>,
}
message!(Settings { 1 retention, 2 grace, 3 snapshot_lifetime, 4 query_timeout_max, 5 stale_limit, 67 id_window, 68 id_shards });

impl Default for Settings {
    fn default() -> Self {
        Self {
            retention: Duration::from_hours(30 * 24),
            grace: Duration::from_hours(24),
            snapshot_lifetime: Duration::from_mins(10),
            query_timeout_max: Duration::from_mins(5),
            stale_limit: Duration::from_secs(45),
            id_window: None,
            id_shards: None,
        }
    }
}

impl Settings {
    /// Outlasts nearly every queue of a Collector, and keeps a fiftieth of a month's ids.
    pub const USUAL_ID_WINDOW: Duration = Duration::from_hours(12);

    pub fn id_window(&self) -> Duration {
        self.id_window.unwrap_or(Self::USUAL_ID_WINDOW)
    }

    pub fn id_shards(&self) -> usize {
        (self.id_shards.unwrap_or(1) as usize).clamp(1, Shard::COUNT_MAX)
    }

    /// The length of a generation of short-lived ids. None can expire sooner than the commit window.
    pub(crate) fn id_generation(&self) -> Duration {
        (self.id_window() / 3).max(self.commit_window())
    }

    /// How long after a version is superseded a query may still start on it.
    pub(crate) fn read_window(&self) -> Duration {
        self.stale_limit.saturating_add(self.snapshot_lifetime)
    }

    /// How long after a version is superseded a query may still be running on it.
    pub(crate) fn collection_delay(&self) -> Duration {
        self.read_window().saturating_add(self.query_timeout_max)
    }

    /// How long a writer has from naming an object to committing it. However short the lifetimes,
    /// an upload must fit.
    pub(crate) fn commit_window(&self) -> Duration {
        self.collection_delay().max(Duration::from_secs(10))
    }

    /// How often the floors and the expiry advance. Each tick is a write, even in an idle cluster,
    /// and leaves a mark that is kept for the commit window: 256 at most.
    pub(crate) fn tick_period(&self) -> Duration {
        let fine_enough = self.collection_delay().min(self.retention).min(self.grace) / 16;
        fine_enough
            .clamp(Duration::from_millis(200), Duration::from_mins(1))
            .max(self.commit_window() / 256)
    }

    /// The pause between two readings of the bucket's clock. A new time takes several to hold.
    pub(crate) fn reading_period(&self) -> Duration {
        (self.grace / 4).clamp(Duration::from_millis(500), Duration::from_mins(1))
    }

    /// The pause between two listings of the bucket by the collector.
    pub(crate) fn sweep_period(&self) -> Duration {
        (self.collection_delay() / 4).clamp(Duration::from_millis(500), Duration::from_hours(1))
    }
}
