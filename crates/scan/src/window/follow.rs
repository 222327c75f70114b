//! The follower, which alone builds blocks: those of new files as the change feed brings them, those of the
//! last minute that it has missed, and those that queries have found missing.
//!
//! Its work follows the rate of writes, and not the number of queries, and whatever it has not built costs every
//! query a scan. So it goes before them all, on up to three quarters of the cores. If it falls behind even so, it
//! goes on with the files that are awaited, and then with the newest.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::join;
use stratum_catalog::Snapshot;
use stratum_model::{Entry, Nanos, TimeRange, nanos};
use tokio::{
    sync::Semaphore,
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

use super::{
    Window,
    build::Build,
    cache::{LINGER, LIVE_ROWS_MAX, State},
    recent::RECENT,
    scope::{Scope, few_rows, is_small},
    slots::Lane,
    table::{Table, TableName},
};
use crate::{Class, QueryError, Resources, Threshold};

/// Each node spends some 4% of a core and 100 MB on so many.
const COPIED_LATE_ROWS_MAX: Threshold<u64> = Threshold::new(600_000);
/// A build holds some 250 bytes a row, and builds should not push many finished blocks out.
const BUDGET_BYTES_PER_BUILT_ROW: usize = 2000;
const LIVE_FILES_MAX: usize = 256;
/// The least and the most between two looks at the catalog.
const PAUSE: Duration = Duration::from_millis(20);
const PAUSE_MAX: Duration = Duration::from_secs(1);

/// Listing the last minute's flushed files takes some milliseconds.
const STAND_INS_LISTED_EVERY: Duration = Duration::from_secs(2);

/// The builds that are under way in one lane.
#[derive(Default)]
struct InFlight {
    files: usize,
    rows: u64,
}

impl Window {
    /// Runs until it is dropped. A file that cannot be built is scanned, and that query reports why.
    pub async fn follow(resources: Arc<Resources>) {
        join!(
            watch_catalog(&resources),
            watch_stand_ins(&resources),
            build_due(&resources)
        );
    }
}

async fn watch_catalog(resources: &Resources) {
    let window = &resources.window;
    let mut changes = window.catalog.changes();
    while !matches!(timeout(PAUSE_MAX, changes.changed()).await, Ok(Err(_))) {
        let tables = Vec::from_iter(window.state.lock().tables.keys().cloned());
        if !tables.is_empty()
            && let Some(snapshot) = window.catalog.local_snapshot()
        {
            (tables.iter()).for_each(|name| look(resources, &snapshot, name));
            window.has_work.notify_one();
        }
        window.drop_unwanted();
        metrics::gauge!("stratum_window_bytes").set(window.bytes() as f64);
        sleep(PAUSE).await;
    }
}

/// Keeps the table's files that the next query will need of this node, and makes the new ones due.
fn look(resources: &Resources, snapshot: &Snapshot, name: &TableName) {
    let window = &resources.window;
    // A first merge leaves small files of timely rows too, and those have stand-ins.
    let now = window.catalog.clock().map_or(Nanos::MAX, |clock| clock.now);
    let files = snapshot.unsummarized(&name.0, name.1, TimeRange::ALL);
    let files = files.filter(|it| !it.covered || it.times.hull().min < now - RECENT);
    let with_late = files.filter_map(|file| Some((few_rows(&file, &[])?, file)));
    let (late_rows, mut with_late): (Vec<_>, Vec<_>) = with_late.unzip();
    // With some hysteresis, since each change has them built anew.
    let had_many = window.has_many_late_rows(name);
    let are_many = late_rows.iter().sum::<u64>() > COPIED_LATE_ROWS_MAX.get() >> u8::from(had_many);
    if are_many {
        resources.cluster.keep_own(&mut with_late);
    }
    let mut flushed = Vec::from_iter(snapshot.uncovered(&name.0, name.1, TimeRange::ALL));
    resources.cluster.keep_own(&mut flushed);

    let State { tables, slots } = &mut *window.state.lock();
    let Some(table) = tables.get_mut(name) else {
        return;
    };
    table.has_many_late_rows = are_many;
    let mut keep = |file: &Arc<Entry>, scope, until| {
        if let Some(slot) = slots.keep(file, scope, until).filter(|it| it.is_new()) {
            slot.make_due(Lane::Live);
        }
    };
    let soon = Instant::now() + LINGER;
    for file in &with_late {
        (Scope::light(file, &[]).into_iter()).for_each(|scope| keep(file, scope, soon));
    }
    let as_stand_in = Instant::now() + Duration::from_nanos(RECENT as u64);
    for file in &flushed {
        let is_wanted = |scope: &Scope| match is_small(file) {
            true => *scope == Scope::All,
            false => table.follows(*scope),
        };
        let wanted = [Scope::Ids, Scope::All].into_iter().filter(is_wanted);
        wanted.for_each(|scope| keep(file, scope, as_stand_in));
    }
}

/// Makes due the stand-ins that this node lacks, as it does at first, and when it takes over from another.
async fn watch_stand_ins(resources: &Resources) {
    let (window, catalog) = (&resources.window, &resources.window.catalog);
    loop {
        sleep(STAND_INS_LISTED_EVERY).await;
        let is_followed = |it: &(_, &Table)| it.1.follows(Scope::All);
        let tables = Vec::from_iter(
            (window.state.lock().tables.iter().filter(is_followed)).map(|it| it.0.clone()),
        );
        if !tables.is_empty()
            && let (Some(snapshot), Ok(clock)) = (catalog.local_snapshot(), catalog.clock())
        {
            for (tenant, signal) in &tables {
                let times = TimeRange::since(clock.now - RECENT + nanos(LINGER));
                let mut files = catalog.before_merges(&snapshot, tenant, *signal, times);
                files.retain(|it| !it.covered);
                resources.cluster.keep_own(&mut files);
                let (slots, until) = (&mut window.state.lock().slots, Instant::now() + LINGER);
                for file in &files {
                    if let Some(slot) = slots.keep(file, Scope::All, until).filter(|it| it.is_new())
                    {
                        slot.make_due(Lane::Backfill);
                    }
                }
            }
            window.has_work.notify_one();
        }
    }
}

async fn build_due(resources: &Arc<Resources>) {
    let (mut lanes, mut building) = (<[InFlight; 2]>::default(), JoinSet::new());
    let cores = Arc::new(Semaphore::new(resources.cores - resources.cores / 4));
    loop {
        for (lane, build) in take_due(resources, &mut lanes) {
            let (resources, rows) = (resources.clone(), build.scope.cost(&build.file));
            let cores = cores.clone();
            building.spawn(async move {
                run(build, resources, cores).await;
                (lane, rows)
            });
        }
        tokio::select! {
            () = resources.window.has_work.notified() => {}
            Some(Ok((lane, rows))) = building.join_next() => {
                lanes[lane as usize].files -= 1;
                lanes[lane as usize].rows -= rows;
            }
        }
    }
}

/// As many as their lanes have room for.
fn take_due(resources: &Resources, lanes: &mut [InFlight; 2]) -> Vec<(Lane, Build)> {
    let affordable = (resources.window.bytes_max / BUDGET_BYTES_PER_BUILT_ROW) as u64;
    let rows_max = LIVE_ROWS_MAX.get().min(affordable);
    let (State { tables, slots }, mut builds) = (&mut *resources.window.state.lock(), Vec::new());
    for (lane, slot) in slots.due() {
        let in_flight = &mut lanes[lane as usize];
        let has_room = match lane {
            _ if in_flight.rows > rows_max => false,
            Lane::Live => in_flight.files < LIVE_FILES_MAX,
            Lane::Backfill => in_flight.files < resources.cores.div_ceil(2),
        };
        if !has_room {
            continue;
        }
        let (file, scope, earlier) = (slot.file.clone(), slot.scope, slot.built.clone());
        let Some(table) = tables.get(&(file.object.tenant.clone(), file.signal)) else {
            slot.end_build(None);
            continue;
        };
        let parts =
            BTreeSet::from_iter(slot.begin_build().chain(table.parts(&file, scope)).cloned());
        in_flight.files += 1;
        in_flight.rows += scope.cost(&file);
        let build = Build {
            file,
            scope,
            parts,
            earlier,
            dictionaries: table.dictionaries.clone(),
        };
        builds.push((lane, build));
    }
    builds
}

/// It has an account of its own, so neither its memory nor its panic is any waiter's.
async fn run(build: Build, resources: Arc<Resources>, cores: Arc<Semaphore>) {
    let (file, scope) = (build.file.clone(), build.scope);
    let account = resources.scheduler.open_account_as(Class::Upkeep);
    let built = account.run(build.run(resources.clone(), cores)).await;
    let outcome = match built {
        Ok(_) => "built",
        Err(QueryError::Overloaded(_)) => "no_room",
        Err(_) => "failed",
    };
    metrics::counter!("stratum_window_builds_total", "outcome" => outcome).increment(1);
    if let Some(slot) = resources.window.state.lock().slots.get(&file, scope) {
        slot.end_build(built.ok());
    }
}
