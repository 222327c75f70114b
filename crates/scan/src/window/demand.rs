//! What queries have needed of this node lately. Only that is built ahead, so a node that nobody asks
//! does nothing.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use ahash::AHashMap;
use stratum_catalog::Snapshot;
use stratum_model::{Signal, Tenant, Version};
use stratum_window::{Dictionaries, Part};
use tokio::time::Instant;

use super::{Priority, Window};

use crate::Threshold;

/// After a query last needed a part, it is built for as long again as it has been needed, within these
/// bounds. Those that cost next to nothing get the longest.
const DEMAND_LASTS_MIN: Duration = Duration::from_secs(30);
const DEMAND_LASTS_MAX: Duration = Duration::from_mins(2);
/// Building costs as much as ten scans, so one query, or one page's, is no reason to start.
const DEMAND_MIN: Duration = Duration::from_secs(1);
/// Beyond this many, a part is built only where that is cheap, for the queries that need it.
const DEMANDED_PARTS_MAX: Threshold = Threshold::new(64);
/// The flushed files of an older snapshot have left the window.
const SNAPSHOT_AGE_MAX: Duration = Duration::from_mins(1);

pub(super) type TableName = (Tenant, Signal);

#[derive(Default)]
pub(super) struct Demand {
    pub tables: AHashMap<TableName, Table>,
    /// The versions that were current, back to the one of [`SNAPSHOT_AGE_MAX`] ago.
    versions: VecDeque<(Instant, Version)>,
}

#[derive(Clone)]
pub(super) struct Table {
    pub dictionaries: Arc<Dictionaries>,
    /// Whether its late rows are too many for each node to hold them all, so that they have homes.
    pub has_many_late_rows: bool,
    /// Of late rows, and of the others: when each part was first and last needed.
    parts: [BTreeMap<Part, [Instant; 2]>; 2],
}

impl Table {
    /// Those that are to be built for each new file, in order.
    pub fn parts(&self, priority: Priority) -> Arc<[Part]> {
        let all = self.parts[usize::from(priority != Priority::Late)].iter();
        let lasting = all.filter(|&(part, &needed)| is_lasting(priority, part, needed));
        lasting.map(|(part, _)| part.clone()).collect()
    }
}

fn is_cheap(priority: Priority, part: &Part) -> bool {
    priority == Priority::Late || *part == Part::IdFilters
}

fn is_lasting(priority: Priority, part: &Part, [first, last]: [Instant; 2]) -> bool {
    is_cheap(priority, part) || last - first >= DEMAND_MIN
}

fn end_of_demand(priority: Priority, part: &Part, [first, last]: [Instant; 2]) -> Instant {
    match is_cheap(priority, part) {
        true => last + DEMAND_LASTS_MAX,
        false => last + (last - first).clamp(DEMAND_LASTS_MIN, DEMAND_LASTS_MAX),
    }
}

impl Window {
    /// False if it is off, or the snapshot is so old that its files would have to be built again.
    pub(super) fn serves(&self, snapshot: &Snapshot) -> bool {
        let oldest = self.demand.lock().versions.front().copied();
        let oldest = oldest.filter(|(at, _)| at.elapsed() >= SNAPSHOT_AGE_MAX);
        self.bytes_max > 0 && oldest.is_none_or(|(_, version)| snapshot.version() >= version)
    }

    /// The rows below which files are scanned. It is less for a table whose blocks are kept up anyway.
    pub(super) fn rows_min(&self, table: &TableName) -> u64 {
        match self.demand.lock().tables.contains_key(table) {
            true => self.rows_min / 16,
            false => self.rows_min,
        }
    }

    pub(super) fn has_many_late_rows(&self, table: &TableName) -> bool {
        (self.demand.lock().tables.get(table)).is_some_and(|it| it.has_many_late_rows)
    }

    pub(super) fn dictionaries(&self, table: &TableName) -> Arc<Dictionaries> {
        self.with_table(table, |it| it.dictionaries.clone())
    }

    /// Notes that a query needs `parts`. Returns whether they are all built for each new file by now.
    pub(super) fn note_demand(
        &self,
        table: &TableName,
        priority: Priority,
        parts: &[Part],
    ) -> bool {
        let now = Instant::now();
        self.with_table(table, |table| {
            let demanded = &mut table.parts[usize::from(priority != Priority::Late)];
            for part in parts {
                if demanded.len() < DEMANDED_PARTS_MAX.get() || demanded.contains_key(part) {
                    demanded.entry(part.clone()).or_insert([now; 2])[1] = now;
                }
            }
            (parts.iter()).all(|it| {
                demanded
                    .get(it)
                    .is_some_and(|&at| is_lasting(priority, it, at))
            })
        })
    }

    fn with_table<T>(&self, name: &TableName, visit: impl FnOnce(&mut Table) -> T) -> T {
        let new = || Table {
            dictionaries: Dictionaries::new(self.usage.clone()).into(),
            has_many_late_rows: false,
            parts: Default::default(),
        };
        let mut demand = self.demand.lock();
        visit(demand.tables.entry(name.clone()).or_insert_with(new))
    }
}

impl Demand {
    /// Forgets what has not been needed for long, and returns the rest.
    pub fn current(&mut self) -> AHashMap<TableName, Table> {
        let now = Instant::now();
        self.tables.retain(|_, table| {
            for (parts, priority) in table
                .parts
                .iter_mut()
                .zip([Priority::Late, Priority::Flushed])
            {
                parts.retain(|part, needed| now < end_of_demand(priority, part, *needed));
            }
            table.parts.iter().any(|parts| !parts.is_empty())
        });
        if self.tables.is_empty() {
            self.versions.clear();
        }
        self.tables.clone()
    }

    pub fn note_version(&mut self, version: Version) {
        self.versions.push_back((Instant::now(), version));
        while (self.versions.get(1)).is_some_and(|(at, _)| at.elapsed() >= SNAPSHOT_AGE_MAX) {
            self.versions.pop_front();
        }
    }
}
