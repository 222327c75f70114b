//! What this node's replica holds, for work that keeps up with it. No leader is asked, so it may be stale.

use std::{sync::Arc, time::Duration};

use stratum_model::{Entry, Signal, SnapshotNumber, Tenant, TimeRange, Version};
use tokio::time::timeout;

use super::Catalog;
use crate::state::{Position, Revision, Snapshot, State};

/// All nodes get a version at about the same moment. One that is further behind is not worth waiting for.
const FEED_LAG_MAX: Duration = Duration::from_millis(200);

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

    /// The newest version of the snapshot's history that this node has. It has all that the snapshot had to, and
    /// its objects last at least as long. A stale snapshot stays as it is.
    pub fn renewed(&self, snapshot: Snapshot) -> Snapshot {
        let follows = |state: &State| {
            let is_behind =
                |it: Revision| it.epoch == state.head().epoch && it.version <= state.version();
            !snapshot.is_stale() && snapshot.head().is_some_and(is_behind)
        };
        (self.link.context.replica.get().filter(follows)).map_or(snapshot, |it| it.snapshot())
    }

    /// The snapshot that a peer holds, whose [head](Snapshot::head) is given. The peer's query keeps its objects
    /// from being deleted. `None` unless this node follows the same history, and is as far.
    pub async fn snapshot_of_peer(
        &self,
        head: Revision,
        version: Version,
        is_stale: bool,
    ) -> Option<Snapshot> {
        let reached = self.link.context.replica.reached(head.version);
        let state = timeout(FEED_LAG_MAX, reached).await.ok()?;
        let known = state.head().timeline.read_floor..=head.version;
        (state.head().epoch == head.epoch && known.contains(&version))
            .then(|| state.snapshot_at(version))
            .map(|it| if is_stale { it.into_stale() } else { it })
    }

    /// Of the files that were flushed to a table after the version `after`, up to the snapshot's own: those that
    /// overlap `times`, and the rows of them all. `None` if they may be deleted before the snapshot's own files,
    /// or over `files_max` overlap.
    pub fn arrivals_up_to(
        &self,
        snapshot: &Snapshot,
        after: Version,
        (tenant, signal): (&Tenant, Signal),
        times: TimeRange,
        files_max: usize,
    ) -> Option<(Snapshot, u64)> {
        let (state, version) = (snapshot.history()?, snapshot.version());
        // A query could as well have named `after`, even if this node's head is as old as it may be.
        let (head, settings) = (state.head(), &self.link.context.settings);
        let uptime = head.uptime + settings.tick_period() + settings.stale_limit;
        if after < (head.timeline).oldest_readable(uptime, head.version, settings) {
            return None;
        }
        let (mut wanted, mut rows) = (Vec::new(), 0);
        for record in state.arrived(after, version) {
            let file = &record.entry;
            if !file.covered && file.signal == signal && file.object.tenant == *tenant {
                rows += file.rows;
                wanted.extend(file.times.overlaps(times).then_some(record));
            }
            if wanted.len() > files_max {
                return None;
            }
        }
        Some((state.with_only(wanted, version), rows))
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
