//! What queries have lately asked of one tenant's signal. Nothing else is built, so a store that nobody
//! asks pays nothing.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use stratum_model::{Entry, Signal, Tenant};
use stratum_window::{Dictionaries, Part, Usage};
use tokio::time::Instant;

use super::scope::Scope;
use crate::Threshold;

/// After the last query, new files are built for this long. Whole ones are built for only as long again as
/// they have been asked for, and at least for the shorter time.
const FOLLOWED_MAX: Duration = Duration::from_mins(2);
const FOLLOWED_MIN: Duration = Duration::from_secs(30);
/// Building costs as much as ten scans, so one query, or one page's, is no reason to start.
const ASKED_MIN: Duration = Duration::from_secs(1);
/// A part that has been named is built for this long, if any is.
const PART_LASTS: Duration = Duration::from_mins(10);
/// Further parts are built only for the queries that wait for them.
const PARTS_MAX: Threshold = Threshold::new(64);

pub(super) type TableName = (Tenant, Signal);

pub(super) struct Table {
    pub dictionaries: Arc<Dictionaries>,
    /// Whether its late rows are too many for each node to hold them all, so that they have homes.
    pub has_many_late_rows: bool,
    last_asked: Instant,
    /// When a query last named each.
    parts: BTreeMap<Part, Instant>,
    /// When the ids of large files were last asked for.
    ids_asked: Option<Instant>,
    /// When all the rows of large files were first and last asked for.
    all_asked: Option<[Instant; 2]>,
}

impl Table {
    pub fn new(usage: &Usage) -> Self {
        Self {
            dictionaries: Dictionaries::new(usage.clone()).into(),
            has_many_late_rows: false,
            last_asked: Instant::now(),
            parts: BTreeMap::new(),
            ids_asked: None,
            all_asked: None,
        }
    }

    /// Notes that a query needs `parts`, and of large files this scope. True if any part is new.
    pub fn note(&mut self, parts: &[Part], of_large_files: Option<Scope>) -> bool {
        let (now, known) = (Instant::now(), self.parts.len());
        self.last_asked = now;
        match of_large_files {
            Some(Scope::Ids) => self.ids_asked = Some(now),
            Some(_) => self.all_asked.get_or_insert([now; 2])[1] = now,
            None => {}
        }
        for part in parts {
            if self.parts.len() < PARTS_MAX.get() || self.parts.contains_key(part) {
                self.parts.insert(part.clone(), now);
            }
        }
        self.parts.len() > known
    }

    /// Those that a file is built with. A large one has its filters apart.
    pub fn parts(&self, file: &Entry, scope: Scope) -> impl Iterator<Item = &Part> {
        let (is_light, is_of_ids) = (scope.is_light(file), scope == Scope::Ids);
        (self.parts.keys()).filter(move |&it| is_light || is_of_ids == (*it == Part::IdFilters))
    }

    /// Whether each new large file is built in this scope.
    pub fn follows(&self, scope: Scope) -> bool {
        match scope {
            Scope::Late => true,
            Scope::Ids => self.ids_asked.is_some(),
            Scope::All => (self.all_asked).is_some_and(|[first, last]| last - first >= ASKED_MIN),
        }
    }

    /// Forgets what has not been asked for long. False if that is everything.
    pub fn age(&mut self, now: Instant) -> bool {
        self.parts.retain(|_, named| now < *named + PART_LASTS);
        self.ids_asked.take_if(|last| now >= *last + FOLLOWED_MAX);
        self.all_asked.take_if(|&mut [first, last]| {
            now >= last + (last - first).clamp(FOLLOWED_MIN, FOLLOWED_MAX)
        });
        now < self.last_asked + FOLLOWED_MAX
    }
}
