//! This node's share of the window, as queries see it: they get the blocks that are there, and name the
//! files that are not.
//!
//! | what a query lacks | it waits for the follower | the follower builds it anyway |
//! |---|---|---|
//! | few rows, such as the newest files' | yes | yes |
//! | what several queries have wanted before it, as when a crowd meets an empty window | yes | yes |
//! | many other rows, while queries keep asking | no: it scans them | yes, a few files at a time |
//! | many other rows, for a query that is alone | no | no |
//! | what is beyond the horizon (`slots`) | no | no |

use std::{sync::Arc, time::Duration};

use ahash::AHashMap;
use parking_lot::Mutex;
use stratum_catalog::Catalog;
use stratum_model::Entry;
use stratum_store::{Wait, Waits};
use stratum_window::{Charge, Part, Usage};
use tokio::{sync::Notify, time::Instant};

use super::{
    build::Built,
    scope::Scope,
    slots::{Lane, Slot, Slots},
    table::{Table, TableName},
};
use crate::Threshold;

/// A file is kept for this long after the catalog or a query last listed it. The next query may name the
/// same snapshot, and a home does not know which snapshots its peers' queries hold.
pub(super) const LINGER: Duration = Duration::from_secs(10);
/// So many are built in about a round trip.
const FEW_ROWS: Threshold<u64> = Threshold::new(100_000);
/// Building a file costs about as much as scanning it so many times. So those who want it after that wait for it.
const SCANS_PER_BUILD: u32 = 3;
/// The follower builds so many at once.
pub(super) const LIVE_ROWS_MAX: Threshold<u64> = Threshold::new(600_000);

/// This node's share of the window.
pub struct Window {
    pub(super) catalog: Catalog,
    /// Files with fewer rows together are scanned.
    pub(super) rows_min: u64,
    pub(super) bytes_max: usize,
    pub(super) usage: Usage,
    pub(super) state: Mutex<State>,
    /// Tells the follower that a slot is due.
    pub(super) has_work: Notify,
}

#[derive(Default)]
pub(super) struct State {
    pub tables: AHashMap<TableName, Table>,
    pub slots: Slots,
}

impl Window {
    /// It holds up to `bytes_max`, and serves the scans whose newest files have at least `rows_min` rows.
    pub fn new(catalog: Catalog, bytes_max: usize, rows_min: u64) -> Self {
        Self {
            catalog,
            rows_min,
            bytes_max,
            usage: Usage::default(),
            state: Mutex::default(),
            has_work: Notify::new(),
        }
    }

    /// Of the memory that it takes.
    pub fn bytes(&self) -> usize {
        self.usage.bytes()
    }

    /// Drops every block. Those that queries are reading go when they finish.
    pub fn empty(&self) {
        let _dropped = std::mem::take(&mut *self.state.lock());
    }

    /// Drops the tables and the files whose time is up.
    pub(super) fn drop_unwanted(&self) {
        let (now, mut state) = (Instant::now(), self.state.lock());
        state.tables.retain(|_, table| table.age(now));
        let _dropped = (state.slots).remove(|it| it.kept_until <= now);
        drop(state);
    }

    /// The rows below which files are scanned. It is less for a table whose blocks are kept up anyway.
    pub(super) fn rows_min(&self, table: &TableName) -> u64 {
        match self.state.lock().tables.contains_key(table) {
            true => self.rows_min / 16,
            false => self.rows_min,
        }
    }

    pub(super) fn has_many_late_rows(&self, table: &TableName) -> bool {
        (self.state.lock().tables.get(table)).is_some_and(|it| it.has_many_late_rows)
    }

    /// Those of some flushed files for which their homes may have no room. The others' horizons differ from this
    /// node's by some of what it holds.
    pub(super) fn beyond_horizon(&self, mut files: Vec<Arc<Entry>>) -> Vec<Arc<Entry>> {
        files.retain(|it| !Scope::All.is_light(it));
        let slots = &self.state.lock().slots;
        let is_beyond = |it: &&Arc<Entry>| slots.is_beyond_horizon(it, Scope::All);
        let beyond = files.iter().filter(is_beyond).count();
        let count = if beyond == 0 {
            0
        } else {
            beyond + (files.len() - beyond) / 10
        };
        if count < files.len() {
            files.select_nth_unstable_by_key(count, |it| it.object.began);
        }
        files.truncate(count);
        files
    }

    /// The blocks of each file, if they have been built with `parts` or soon are.
    pub(super) async fn get(
        &self,
        table: &TableName,
        parts: &Arc<[Part]>,
        files: &[(&Arc<Entry>, Scope)],
        waits: &Arc<Waits>,
    ) -> Vec<Option<Arc<Built>>> {
        let (mut found, mut awaited) = (vec![None; files.len()], Vec::new());
        if !files.is_empty() {
            let now = Instant::now();
            let until = now + LINGER;
            let mut state = self.state.lock();
            let is_followed = state.note(table, parts, files, &self.usage);
            let slots = &mut state.slots;
            let (mut missing, mut rows) = (Vec::new(), 0);
            for (place, &(file, scope)) in files.iter().enumerate() {
                let mut held = |scope| {
                    let slot = slots.get(file, scope)?;
                    slot.kept_until = slot.kept_until.max(until);
                    slot.with(parts)
                };
                found[place] =
                    held(scope).or_else(|| (scope == Scope::Late).then(|| held(Scope::All))?);
                if found[place].is_none()
                    && let Some(slot) = slots.keep(file, scope, until)
                {
                    slot.misses = slot.misses.saturating_add(1);
                    let is_popular = slot.misses > SCANS_PER_BUILD;
                    rows += if is_popular { 0 } else { scope.cost(file) };
                    missing.push((place, is_popular));
                }
            }
            let are_few = rows <= if is_followed { LIVE_ROWS_MAX } else { FEW_ROWS }.get();
            for (place, is_popular) in missing {
                let (file, scope) = files[place];
                let slot = slots.get(file, scope).expect("it was just kept");
                match are_few || is_popular {
                    true => awaited.push((place, slot.wait_for(parts, now))),
                    false if is_followed => _ = slot.make_due(Lane::Backfill),
                    false => continue,
                }
                self.has_work.notify_one();
            }
        }
        for (place, built) in awaited {
            found[place] = waits.time(Wait::Window, built).await.ok();
        }
        found
    }

    /// Sets `bytes` aside for building a file. Others start to give way a little before the budget is
    /// reached, since a block's memory is free only once no query reads it.
    pub(super) fn make_room(&self, bytes: usize, file: &Entry, scope: Scope) -> Option<Charge> {
        let bytes_max = self.bytes_max.checked_sub(bytes)?;
        let excess = (self.bytes() + self.bytes_max / 16).saturating_sub(bytes_max);
        let has_slack = excess == 0 || self.state.lock().slots.give_way(excess, file, scope);
        let fits = (has_slack || scope.is_light(file)) && self.bytes() <= bytes_max;
        fits.then(|| self.usage.charge(bytes))
    }
}

impl State {
    /// Notes what a query asks for. Returns whether new files are built like that.
    fn note(
        &mut self,
        name: &TableName,
        parts: &[Part],
        files: &[(&Arc<Entry>, Scope)],
        usage: &Usage,
    ) -> bool {
        let table = (self.tables.entry(name.clone())).or_insert_with(|| Table::new(usage));
        let large = files.iter().find(|(file, scope)| !scope.is_light(file));
        let large = large.map(|&(_, scope)| scope);
        if table.note(parts, large) {
            let is_own = |it: &&mut Slot| {
                (&it.file.object.tenant, it.file.signal) == (&name.0, name.1) && !it.is_new()
            };
            (self.slots.iter().filter(is_own)).for_each(|it| _ = it.make_due(Lane::Backfill));
        }
        large.is_none_or(|scope| table.follows(scope))
    }
}
