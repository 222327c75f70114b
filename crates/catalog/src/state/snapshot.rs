//! The files of one version, as queries and compactors see them.

use std::{collections::BTreeMap, fmt, ops::Add, sync::Arc};

use stratum_model::{Entry, Kind, Nanos, Signal, SnapshotNumber, Tenant, TimeRange, Version};

use super::{
    file_index::{FileIndex, Fingerprint, Stage, Totals, day_of},
    history::{Revision, State},
    partition::Partition,
    record::Position,
    removals::Removals,
};

/// Never changes, and is cheap to clone. Its objects exist for at least `query_timeout_max` after
/// it was asked for.
#[derive(Clone)]
pub struct Snapshot {
    pub(super) version: Version,
    pub(super) number: SnapshotNumber,
    pub(super) expired_before: Nanos,
    pub(super) dropped_before: Nanos,
    pub(super) file_index: FileIndex,
    /// That of which it is a version. `None` if it has only some of a version's files.
    pub(super) history: Option<State>,
    pub(super) is_stale: bool,
    pub(super) removals: Removals,
}

impl Snapshot {
    /// Of no files, for planning a query whose files another node chooses.
    pub fn empty() -> Self {
        Self {
            version: Version::default(),
            number: SnapshotNumber::default(),
            expired_before: Nanos::MIN,
            dropped_before: Nanos::MIN,
            file_index: FileIndex::default(),
            history: None,
            is_stale: false,
            removals: Removals::default(),
        }
    }

    pub fn version(&self) -> Version {
        self.version
    }

    /// By which it can be asked for again.
    pub fn number(&self) -> SnapshotNumber {
        self.number
    }

    /// The newest revision that its node had, which tells one history from another. `None` if it has only
    /// some of a version's files, or is of a catalog that no leader has written.
    pub fn head(&self) -> Option<Revision> {
        Some(self.history()?.head().revision()).filter(|it| it.epoch != 0)
    }

    pub(crate) fn history(&self) -> Option<&State> {
        self.history.as_ref()
    }

    /// Whether the leader could not be asked, so that there may be a newer version.
    pub fn is_stale(&self) -> bool {
        self.is_stale
    }

    /// Rows before this time count as gone, though files still hold them. A later snapshot may have
    /// an earlier time, if the retention was raised.
    pub fn expired_before(&self) -> Nanos {
        self.expired_before
    }

    /// Rows before this time have been expired for the grace period. No later snapshot brings them
    /// back, so a merge may drop them.
    pub fn dropped_before(&self) -> Nanos {
        self.dropped_before
    }

    /// The times before that. A file or a derived object may still have such rows, which the others lack.
    pub fn dropped_times(&self) -> TimeRange {
        match self.dropped_before.checked_sub(1) {
            Some(last) => TimeRange::until(last),
            None => TimeRange::EMPTY,
        }
    }

    /// Those that have any file.
    pub fn tenants(&self) -> impl Iterator<Item = &Tenant> {
        self.file_index.tenants()
    }

    pub fn totals_of_all(&self) -> Totals {
        self.file_index.totals
    }

    pub fn totals(&self, tenant: &Tenant) -> Totals {
        self.file_index
            .of_tenant(tenant)
            .map(|entry_set| entry_set.totals)
            .fold(Totals::default(), Add::add)
    }

    pub fn totals_of(&self, tenant: &Tenant, signal: Signal, kind: Kind) -> Totals {
        self.file_index
            .get(tenant, signal, kind)
            .map(|entry_set| entry_set.totals)
            .unwrap_or_default()
    }

    /// The entries whose times overlap `times`, in no particular order.
    pub fn entries<'a>(
        &'a self,
        tenant: &Tenant,
        signal: Signal,
        kind: Kind,
        times: TimeRange,
    ) -> impl Iterator<Item = Arc<Entry>> + use<'a> {
        self.at_stages(tenant, signal, kind, Stage::ALL, times)
    }

    /// As [`Self::entries`], without the data files that are not covered.
    pub fn covered<'a>(
        &'a self,
        tenant: &Tenant,
        signal: Signal,
        kind: Kind,
        times: TimeRange,
    ) -> impl Iterator<Item = Arc<Entry>> + use<'a> {
        self.at_stages(tenant, signal, kind, Stage::COVERED, times)
    }

    /// The data files in `times` that are not summarized, be they covered or not. The others cost nothing.
    pub fn unsummarized<'a>(
        &'a self,
        tenant: &Tenant,
        signal: Signal,
        times: TimeRange,
    ) -> impl Iterator<Item = Arc<Entry>> + use<'a> {
        self.at_stages(tenant, signal, Kind::Data, Stage::UNSUMMARIZED, times)
    }

    fn at_stages<'a>(
        &'a self,
        tenant: &Tenant,
        signal: Signal,
        kind: Kind,
        stages: &'static [Stage],
        times: TimeRange,
    ) -> impl Iterator<Item = Arc<Entry>> + use<'a> {
        let entry_set = self.file_index.get(tenant, signal, kind);
        entry_set
            .into_iter()
            .flat_map(move |entry_set| entry_set.overlapping_at(stages, times))
            .map(|(_, entry)| entry.clone())
    }

    /// Every data file that overlaps `times` is in one of these. They may have others too.
    pub fn partitions<'a>(
        &'a self,
        tenant: &Tenant,
        signal: Signal,
        times: TimeRange,
    ) -> impl Iterator<Item = &'a Arc<Partition>> + use<'a> {
        let entry_set = self.file_index.get(tenant, signal, Kind::Data);
        (entry_set.into_iter()).flat_map(move |entry_set| entry_set.partitions(times))
    }

    /// The rows of the data files that overlap `times`.
    pub fn rows_in(&self, tenant: &Tenant, signal: Signal, times: TimeRange) -> u64 {
        let rows = |partition: &Arc<Partition>| match times.covers(partition.times) {
            true => partition.rows,
            false => partition.files_in(times).map(|file| file.rows).sum(),
        };
        self.partitions(tenant, signal, times).map(rows).sum()
    }

    /// Whether a data file that overlaps `times` may have a list or a map under `key`.
    pub fn may_nest(&self, tenant: &Tenant, signal: Signal, times: TimeRange, key: &str) -> bool {
        (self.partitions(tenant, signal, times))
            .filter(|partition| partition.nested_keys.may_have(key))
            .flat_map(|partition| partition.files_in(times))
            .any(|file| file.nested_keys.may_have(key))
    }

    /// Those of the data files in `times` that are not covered, in the order in which they were
    /// added.
    pub fn uncovered<'a>(
        &'a self,
        tenant: &Tenant,
        signal: Signal,
        times: TimeRange,
    ) -> impl Iterator<Item = Arc<Entry>> + use<'a> {
        let files = self
            .file_index
            .get(tenant, signal, Kind::Data)
            .into_iter()
            .flat_map(|entry_set| entry_set.uncovered.values());
        files
            .filter(move |file| file.times.overlaps(times))
            .cloned()
    }

    /// The data files that were added after `version` and are not covered, the last first.
    pub fn uncovered_after<'a>(
        &'a self,
        tenant: &Tenant,
        signal: Signal,
        version: Version,
    ) -> impl Iterator<Item = Arc<Entry>> + use<'a> {
        let entry_set = self.file_index.get(tenant, signal, Kind::Data);
        let files = entry_set
            .into_iter()
            .flat_map(move |entry_set| entry_set.uncovered.range(Position::after(version)..).rev());
        files.map(|(_, file)| file.clone())
    }

    /// The indexes or summaries, of all times, whose parts contain any of `positions`. Those must be in order.
    pub fn parts_at(
        &self,
        tenant: &Tenant,
        signal: Signal,
        kind: Kind,
        positions: &[u32],
    ) -> Vec<Arc<Entry>> {
        let entry_set = self.file_index.get(tenant, signal, kind);
        entry_set
            .map(|entry_set| entry_set.parts.containing(positions))
            .unwrap_or_default()
    }

    /// The indexes or summaries, of all times, whose tokens were cut as another release cuts them.
    pub fn outdated<'a>(
        &'a self,
        tenant: &Tenant,
        signal: Signal,
        kind: Kind,
    ) -> impl Iterator<Item = Arc<Entry>> + use<'a> {
        let entry_set = self.file_index.get(tenant, signal, kind);
        (entry_set.into_iter()).flat_map(|entry_set| entry_set.parts.outdated.values().cloned())
    }

    /// Every UTC day for which [`Self::of_day`] finds something, with the fingerprint of what it
    /// finds.
    pub fn days(&self, tenant: &Tenant, signal: Signal) -> BTreeMap<TimeRange, Fingerprint> {
        let mut days = BTreeMap::new();
        for entry_set in self.file_index.of_signal(tenant, signal) {
            for (&day, &fingerprint) in &entry_set.days {
                days.entry(day)
                    .and_modify(|sum| *sum = *sum + fingerprint)
                    .or_insert(fingerprint);
            }
        }
        days
    }

    /// The covered files and derived objects that start in `day`. Only this finds incoming ones.
    pub fn of_day(
        &self,
        tenant: &Tenant,
        signal: Signal,
        day: TimeRange,
    ) -> impl Iterator<Item = Arc<Entry>> {
        let entry_sets = self.file_index.of_signal(tenant, signal);
        let entries = entry_sets.flat_map(move |it| it.overlapping_at(Stage::COVERED, day));
        entries
            .filter(move |(_, entry)| day_of(entry) == Some(day))
            .map(|(_, entry)| entry.clone())
    }

    pub(crate) fn into_stale(self) -> Self {
        Self {
            is_stale: true,
            ..self
        }
    }
}

impl fmt::Debug for Snapshot {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(
            formatter,
            "Snapshot({}, {:?})",
            self.version, self.file_index.totals
        )
    }
}
