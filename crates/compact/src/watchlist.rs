//! What a compactor remembers about files between one plan and the next. Losing it costs only a few
//! seconds.

use std::{
    collections::{HashMap, HashSet},
    time::Duration,
};

use stratum_model::{Entry, Nanos, ObjectName};
use tokio::time::Instant;

use crate::policy::Observer;

#[derive(Default)]
pub(crate) struct Watchlist {
    /// Entries carry no time of arrival, so a file's age runs from when the policy first asked for
    /// it.
    first_seen: HashMap<ObjectName, Instant>,
    set_aside_until: HashMap<ObjectName, Instant>,
}

impl Watchlist {
    pub fn set_aside(&mut self, object: ObjectName, duration: Duration) {
        self.set_aside_until
            .insert(object, Instant::now() + duration);
    }

    pub fn files_set_aside(&self) -> usize {
        self.set_aside_until.len()
    }

    /// Whether a plan may find work later, even if no file is added or removed.
    pub fn is_waiting(&self) -> bool {
        !self.first_seen.is_empty() || !self.set_aside_until.is_empty()
    }

    /// The observer for one plan. Files that it is not asked about are forgotten.
    pub fn observe(&mut self, claimed: HashSet<ObjectName>) -> impl Observer {
        let now = Instant::now();
        self.set_aside_until.retain(|_, until| *until > now);
        Round {
            earlier: std::mem::take(&mut self.first_seen),
            watchlist: self,
            claimed,
            now,
        }
    }
}

struct Round<'a> {
    watchlist: &'a mut Watchlist,
    earlier: HashMap<ObjectName, Instant>,
    claimed: HashSet<ObjectName>,
    now: Instant,
}

impl Observer for Round<'_> {
    fn is_taken(&self, file: &Entry) -> bool {
        self.claimed.contains(&file.object)
            || self.watchlist.set_aside_until.contains_key(&file.object)
    }

    fn age(&mut self, file: &Entry) -> Nanos {
        let first_seen = self.earlier.get(&file.object).copied().unwrap_or(self.now);
        self.watchlist
            .first_seen
            .insert(file.object.clone(), first_seen);
        (self.now - first_seen).as_nanos() as Nanos
    }
}
