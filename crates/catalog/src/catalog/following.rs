//! What this node's replica holds, for work that keeps up with it. No leader is asked, so it may be stale.

use std::sync::Arc;

use stratum_model::{Entry, Signal, SnapshotNumber, Tenant, TimeRange, Version};

use super::Catalog;
use crate::state::{Position, Snapshot};

impl Catalog {
    /// The newest that this node has. Nothing keeps its objects from being deleted.
    pub fn local_snapshot(&self) -> Option<Snapshot> {
        Some(self.link.context.replica.get()?.snapshot().into_stale())
    }

    /// That snapshot's version, if it is newer than `version`, and those of its entries that are.
    pub fn added_after(&self, version: Version) -> Option<(Version, Vec<Arc<Entry>>)> {
        let replica = &self.link.context.replica;
        let state = (replica.version()? > version).then(|| replica.get())??;
        let records = state.records_from(Position::after(version));
        let live = records.filter(|record| record.removed.is_none());
        Some((state.version(), live.map(|it| it.entry.clone()).collect()))
    }

    /// As [`Catalog::arrivals`], up to that snapshot. `None` unless this node knows all versions since `after`.
    pub fn local_arrivals(&self, after: SnapshotNumber) -> Option<Snapshot> {
        let state = self.link.context.replica.get()?;
        let after = state.head().numbering.version(after)?;
        let known = state.head().timeline.read_floor..=state.version();
        (known.contains(&after)).then(|| state.arrivals(after, state.version()).into_stale())
    }

    /// Files that have exactly the rows of `times` that the snapshot's covered files have: as far as can be,
    /// the flushed ones in which those arrived. They last as long as the snapshot's own.
    pub fn before_merges(
        &self,
        snapshot: &Snapshot,
        tenant: &Tenant,
        signal: Signal,
        times: TimeRange,
    ) -> Vec<Arc<Entry>> {
        snapshot.before_merges((tenant, signal), times, &self.link.context.settings)
    }
}
