//! Builds blocks as the change feed brings their files, so that queries seldom find one missing.
//!
//! It is one more waiter for each build (`build`). If it falls behind, it goes on with the newest files, and
//! leaves those that it has skipped to whoever needs them.

use std::{cmp::Reverse, sync::Arc, time::Duration};

use ahash::AHashMap;
use stratum_catalog::Snapshot;
use stratum_model::{Entry, Nanos, TimeRange};
use stratum_store::Reads;
use tokio::{
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

use super::{
    Priority, Window,
    build::{Resident, Wanted},
    cache::LINGER,
    demand::{Table, TableName},
    priority::{few_rows, is_small},
    recent::RECENT,
};
use crate::{Resources, Result, Threshold};

/// Each node spends some 4% of a core and 100 MB on so many.
const COPIED_LATE_ROWS_MAX: Threshold<u64> = Threshold::new(600_000);
/// The least and the most between two looks at the catalog.
const PAUSE: Duration = Duration::from_millis(20);
const PAUSE_MAX: Duration = Duration::from_secs(1);

/// Keeps up the blocks of one priority.
struct Follower {
    priority: Priority,
    files_at_once_max: usize,
    /// How long blocks are kept once their file has left the catalog.
    keeps_for: Duration,
    /// By the random part of its name: how many parts of each file have been asked for.
    asked: AHashMap<u64, usize>,
    /// The same, as of the look before.
    asked_before: AHashMap<u64, usize>,
    building: JoinSet<Result<()>>,
}

impl Window {
    /// Runs until it is dropped. Failures are left for a query to meet and report.
    pub async fn follow(resources: Arc<Resources>) {
        let (window, recent) = (&resources.window, Duration::from_nanos(RECENT as u64));
        let mut changes = window.catalog.changes();
        let mut followers = [
            Follower::new(Priority::Late, 128, LINGER),
            Follower::new(Priority::Flushed, 2 * resources.cores, recent),
        ];
        while !matches!(timeout(PAUSE_MAX, changes.changed()).await, Ok(Err(_))) {
            let tables = window.demand.lock().current();
            followers.iter_mut().for_each(Follower::begin_look);
            if !tables.is_empty()
                && let Some(snapshot) = window.catalog.local_snapshot()
            {
                window.demand.lock().note_version(snapshot.version());
                for (name, table) in &tables {
                    look(&resources, &snapshot, name, table, &mut followers);
                }
            }
            window.drop_unwanted();
            metrics::gauge!("stratum_window_bytes").set(window.bytes() as f64);
            sleep(PAUSE).await;
        }
    }
}

fn look(
    resources: &Arc<Resources>,
    snapshot: &Snapshot,
    name: &TableName,
    table: &Table,
    [of_late, of_flushed]: &mut [Follower; 2],
) {
    // A first merge leaves small files of timely rows too, and those have stand-ins.
    let now = (resources.window.catalog.clock()).map_or(Nanos::MAX, |clock| clock.now);
    let files = snapshot.unsummarized(&name.0, name.1, TimeRange::ALL);
    let files = files.filter(|it| !it.covered || it.times.hull().min < now - RECENT);
    let with_late = files.filter_map(|file| Some((few_rows(&file, &[])?, file)));
    let (late_rows, mut with_late): (Vec<_>, Vec<_>) = with_late.unzip();
    // With some hysteresis, since each change has them built anew.
    let late_rows_max = COPIED_LATE_ROWS_MAX.get() / if table.has_many_late_rows { 2 } else { 1 };
    let are_many = late_rows.iter().sum::<u64>() > late_rows_max;
    if let Some(table) = resources.window.demand.lock().tables.get_mut(name) {
        table.has_many_late_rows = are_many;
    }
    if are_many {
        resources.cluster.keep_own(&mut with_late);
    }
    of_late.keep_up(resources, table, with_late);

    let mut flushed = Vec::from_iter(snapshot.uncovered(&name.0, name.1, TimeRange::ALL));
    resources.cluster.keep_own(&mut flushed);
    of_flushed.keep_up(resources, table, flushed);
}

impl Follower {
    fn new(priority: Priority, files_at_once_max: usize, keeps_for: Duration) -> Self {
        Self {
            priority,
            files_at_once_max,
            keeps_for,
            asked: AHashMap::new(),
            asked_before: AHashMap::new(),
            building: JoinSet::new(),
        }
    }

    fn begin_look(&mut self) {
        self.asked_before = std::mem::take(&mut self.asked);
        while self.building.try_join_next().is_some() {}
    }

    /// Keeps `files`, and builds the new ones.
    fn keep_up(&mut self, resources: &Arc<Resources>, table: &Table, mut files: Vec<Arc<Entry>>) {
        let (priority, until) = (self.priority, Instant::now() + self.keeps_for);
        let parts = table.parts(priority);
        files.retain(|file| !parts.is_empty() || priority == Priority::Flushed && is_small(file));
        files.sort_unstable_by_key(|file| Reverse(file.object.began));
        for file in files {
            let mut asked = self
                .asked_before
                .get(&file.object.unique)
                .copied()
                .unwrap_or(0);
            if let Some(file) =
                (resources.window).resident(&file, priority, &table.dictionaries, until)
                && asked != parts.len()
                && self.building.len() < self.files_at_once_max
            {
                asked = parts.len();
                let wanted = Wanted {
                    resources: resources.clone(),
                    parts: parts.clone(),
                    priority,
                    reads: Reads::unpinned(),
                };
                let account = resources.scheduler.open_account();
                account.expect_more(priority.ranks_as());
                account.stop_ageing();
                account.spawn(&mut self.building, build(file, wanted));
            }
            self.asked.insert(file.object.unique, asked);
        }
    }
}

async fn build(file: Arc<Resident>, wanted: Wanted) -> Result<()> {
    if let Some(opened) = file.open(&wanted.resources, &wanted.reads).await {
        let (mut slots, late) = (Vec::from_iter(&opened.slots), opened.footer.late_groups());
        if wanted.priority == Priority::Late && !late.is_empty() {
            slots.retain(|slot| late.contains(&slot.groups.start));
        }
        file.complete(&slots, &wanted).await;
    }
    Ok(())
}
