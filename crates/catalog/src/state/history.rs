//! Every retained entry, in the order in which it last changed.
//!
//! That one order does the work of a change log too. Reading it from the start loads the catalog,
//! reading it from a version catches up from that version, and undoing it back to a version gives
//! that version's snapshot.

use std::{sync::Arc, time::Duration};

use imbl::OrdMap;
use stratum_dedup::IdExpiry;
use stratum_model::{Nanos, SnapshotNumber, TimeRange, Version, nanos};
use stratum_wire::message;

use super::{
    before_merges::is_arrival,
    cluster_clock::ClusterClock,
    file_index::{FileIndex, Totals},
    level::Level,
    numbering::Numbering,
    record::{Position, Record},
    removals::Removals,
    rules::RuleHistory,
    snapshot::Snapshot,
    timeline::Timeline,
    write_rules::WriteRules,
};
use crate::{
    error::{CatalogError, Result},
    settings::Settings,
};

/// The catalog at one version. Clones share their memory.
#[derive(Clone, Default)]
pub struct State {
    head: Arc<Head>,
    file_index: FileIndex,
    records: OrdMap<Position, Record>,
}

/// All but the entries. Small enough to be written and sent with every version.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Head {
    pub version: Version,
    /// The id that the next entry gets.
    pub next_entry: u64,
    pub uptime: Duration,
    /// The longest, if there are `rules`.
    pub retention: Duration,
    pub rules: RuleHistory,
    /// See [`Snapshot::last_removal`].
    pub last_removal: Version,
    /// In which the retention or its rules were last set, even to what they were.
    pub retention_set: Version,
    pub timeline: Timeline,
    pub clock: ClusterClock,
    /// Of the live entries, so that whoever loads them can tell that it has the right ones.
    pub totals: Totals,
    /// Of the leader that wrote this version. Zero if that is not known.
    pub epoch: u64,
    pub numbering: Numbering,
    pub level: Level,
    /// Into how many shards the last recovery divided the ids, if there was one.
    pub id_shards: Option<usize>,
    pub write_rules: WriteRules,
}
// Field 110 is retired.
message!(Head { 1 version, 2 next_entry, 3 uptime, 4 retention, 5 timeline, 6 clock, 7 totals, 30 epoch, 71 rules, 72 last_removal, 73 retention_set, 130 numbering, 160 id_shards, 180 level, 270 write_rules });

/// A version of one history. A store that is restored from a backup uses the same numbers again,
/// but under other epochs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Revision {
    pub version: Version,
    pub epoch: u64,
}
message!(Revision { 1 version, 2 epoch });

impl Head {
    /// Before the ids are read as those of so many shards.
    pub(crate) fn check_id_shards(&self, count: usize) -> Result<()> {
        match self.id_shards.is_none_or(|it| it == count) {
            true => Ok(()),
            false => Err(CatalogError::other_shards()),
        }
    }

    pub fn revision(&self) -> Revision {
        Revision {
            version: self.version,
            epoch: self.epoch,
        }
    }

    pub fn number(&self) -> SnapshotNumber {
        self.numbering.number(self.version)
    }

    pub fn expired_before(&self) -> Nanos {
        self.timeline.expired_before(self.version)
    }

    /// How often the floors and the expiry advance.
    pub fn tick_period(&self, settings: &Settings) -> Duration {
        let retention = self.rules.shortest().unwrap_or(self.retention);
        Settings {
            retention,
            ..*settings
        }
        .tick_period()
    }

    pub fn id_expiry(&self, settings: &Settings) -> IdExpiry {
        let (now, length) = (self.clock.time(self.uptime), settings.id_generation());
        IdExpiry {
            cutoff: self.timeline.id_cutoff(),
            generation: TimeRange::window(now, nanos(length)).max,
        }
    }
}

impl State {
    pub fn head(&self) -> &Arc<Head> {
        &self.head
    }

    pub fn version(&self) -> Version {
        self.head.version
    }

    pub fn file_index(&self) -> &FileIndex {
        &self.file_index
    }

    pub fn records_from(&self, first: Position) -> impl Iterator<Item = &Record> {
        self.records.range(first..).map(|(_, record)| record)
    }

    pub fn records_backwards(&self) -> impl Iterator<Item = &Record> {
        self.records.values().rev()
    }

    /// Adds a record, or replaces a live one with its removal.
    pub fn apply(&mut self, record: Record) {
        if record.removed.is_none() {
            self.file_index
                .insert(record.position_while_live(), &record.entry);
        } else if self.records.remove(&record.position_while_live()).is_some() {
            self.file_index
                .remove(record.position_while_live(), &record.entry);
        }
        self.records.insert(record.position(), record);
    }

    /// Completes a version whose records were applied. Forgets the removed records whose objects have been deleted, and returns where they were.
    pub fn seal(&mut self, head: Arc<Head>) -> Vec<Position> {
        let passed = self.records_from(Position::after(self.head.timeline.collected));
        let passed =
            passed.take_while(|record| record.position().version <= head.timeline.collected);
        let forgotten: Vec<_> = passed
            .filter(|record| record.removed.is_some())
            .map(Record::position)
            .collect();
        for position in &forgotten {
            self.records.remove(position);
        }
        self.head = head;
        forgotten
    }

    pub fn snapshot(&self) -> Snapshot {
        self.snapshot_at(self.version())
    }

    /// With the records that have been applied since, for a version that is to be sealed with `head`.
    pub fn draft(&self, head: &Head) -> Snapshot {
        Snapshot {
            file_index: self.file_index.clone(),
            removals: Removals::at(head, head.version),
            ..Snapshot::empty()
        }
    }

    /// `version` must lie between the read floor and this state's own.
    pub fn snapshot_at(&self, version: Version) -> Snapshot {
        let mut file_index = self.file_index.clone();
        for record in self.records_from(Position::after(version)) {
            match record.removed {
                None => file_index.remove(record.position_while_live(), &record.entry),
                Some(_) if record.added <= version => {
                    file_index.insert(record.position_while_live(), &record.entry)
                }
                Some(_) => {}
            }
        }
        Snapshot {
            version,
            number: self.head.numbering.number(version),
            expired_before: self.head.timeline.expired_before(version),
            removals: Removals::at(&self.head, version),
            dropped_before: self.head.timeline.dropped_before(),
            file_index,
            history: Some(self.clone()),
            is_stale: false,
        }
    }

    /// The files that ingesters committed after `after`, up to `version`, whether or not they have
    /// been merged since. Both must lie between the read floor and this state's own version.
    ///
    /// None of their rows counts as expired. A reader passes each version once, so what it got would
    /// otherwise depend on when it asked, and a row that a longer retention brings back would be
    /// behind it for good.
    pub fn arrivals(&self, after: Version, version: Version) -> Snapshot {
        self.with_only(self.arrived(after, version), version)
    }

    /// The records of those files.
    pub fn arrived(&self, after: Version, version: Version) -> impl Iterator<Item = &Record> {
        (self.records_from(Position::after(after)))
            .filter(move |it| is_arrival(&it.entry) && after < it.added && it.added <= version)
    }

    /// A snapshot of some that have [arrived](Self::arrived) by `version`.
    pub fn with_only<'a>(
        &self,
        arrived: impl IntoIterator<Item = &'a Record>,
        version: Version,
    ) -> Snapshot {
        let mut file_index = FileIndex::default();
        for record in arrived {
            file_index.insert(record.position_while_live(), &record.entry);
        }
        Snapshot {
            version,
            number: self.head.numbering.number(version),
            expired_before: Nanos::MIN,
            removals: Removals::hiding_nothing(&self.head, version),
            dropped_before: self.head.timeline.dropped_before(),
            file_index,
            history: None,
            is_stale: false,
        }
    }
}
