//! Undoes the last merges, on paper: the same rows, in the files in which they arrived.
//!
//! A merge moves rows from its inputs to its outputs, and changes none. So the rows of a snapshot are those
//! of any earlier version together with the files flushed since, as long as every version between them only
//! moved rows. That is checked by their numbers: a version whose outputs have fewer or more than its inputs
//! is not undone, nor is any before it.

use std::{collections::BTreeMap, sync::Arc};

use stratum_model::{Entry, Kind, Signal, Tenant, TimeRange, Version};

use super::{file_index::Stage, snapshot::Snapshot};
use crate::settings::Settings;

/// Some minutes of the busiest cluster, and some milliseconds of work.
const RECORDS_MAX: usize = 60_000;

/// What one version did to a table's files, beside taking in flushed ones.
#[derive(Default)]
struct Change {
    rows_gained: i64,
    /// Whether any of those files has a wanted time.
    is_wanted: bool,
}

/// Whether it was added by a commit, and not in place of others. An entry with a setback describes a file
/// that arrived earlier.
pub(super) fn is_arrival(entry: &Entry) -> bool {
    entry.object.kind == Kind::Data && entry.merges == 0 && entry.setback.is_none()
}

impl Snapshot {
    /// See [`crate::Catalog::before_merges`].
    pub(crate) fn before_merges(
        &self,
        (tenant, signal): (&Tenant, Signal),
        times: TimeRange,
        settings: &Settings,
    ) -> Vec<Arc<Entry>> {
        let entry_set = self.file_index.get(tenant, signal, Kind::Data);
        let at = |stages| {
            entry_set
                .into_iter()
                .flat_map(move |it| it.overlapping_at(stages, times))
        };
        // Each with the version that added it, and the one that removed it.
        let mut files =
            Vec::from_iter(at(Stage::COVERED).map(|(added, it)| (it, added.version, None)));
        let history = self.history.as_ref();
        let (Some(history), Some(mut oldest)) = (history, files.iter().map(|it| it.1).min()) else {
            return files.into_iter().map(|it| it.0.clone()).collect();
        };

        // The versions after this one are undone. A query could as well have named it, so its files last.
        let head = history.head();
        let unheard_for = settings.stale_limit * u32::from(self.is_stale);
        let uptime = head.uptime + settings.tick_period() + unheard_for;
        let mut kept = head
            .timeline
            .oldest_readable(uptime, head.version, settings);
        for (added, _) in at(&[Stage::Uncovered]).filter(|it| !is_arrival(it.1)) {
            kept = kept.max(added.version);
        }

        let mut changes = BTreeMap::<Version, Change>::new();
        for (seen, record) in history.records_backwards().enumerate() {
            let (version, file) = (record.position().version, &record.entry);
            if version < oldest || version <= kept || seen == RECORDS_MAX {
                kept = kept.max(version);
                break;
            } else if file.object.kind != Kind::Data
                || file.signal != signal
                || file.object.tenant != *tenant
                || record.added > self.version
                || file.times.hull().max < self.dropped_before
            {
                continue;
            }
            let is_wanted = file.times.overlaps(times);
            let mut note = |version, rows: i64| {
                let change = changes.entry(version).or_default();
                change.rows_gained += rows;
                change.is_wanted |= is_wanted;
            };
            if file.covered || !is_arrival(file) {
                note(record.added, file.rows as i64);
            }
            if let Some(removed) = record.removed.filter(|&it| it <= self.version) {
                note(removed, -(file.rows as i64));
                files.extend(is_wanted.then_some((file, record.added, Some(removed))));
                if is_wanted && file.covered {
                    oldest = oldest.min(record.added);
                }
            }
        }
        let uneven = changes
            .iter()
            .rfind(|(_, it)| it.is_wanted && it.rows_gained != 0);
        kept = uneven.map_or(kept, |(&version, _)| kept.max(version));

        files.retain(|&(file, added, removed)| {
            removed.is_none_or(|it| it > kept)
                && (added <= kept || !file.covered && is_arrival(file))
        });
        files.into_iter().map(|it| it.0.clone()).collect()
    }
}
