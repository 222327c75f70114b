//! Which files belong in the window, and building their blocks as the change feed brings them.
//!
//! Only the parts that queries have needed lately are built, so a node that nobody asks does nothing.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use ahash::AHashMap;
use stratum_catalog::Snapshot;
use stratum_model::{Entry, Kind, Nanos, SECOND, Signal, Tenant, TimeRange, Version};
use stratum_store::Reads;
use stratum_window::{Dictionaries, Part};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep, timeout},
};

use super::{
    Priority, Window,
    cache::{Resident, Wanted},
};
use crate::Resources;

/// "The last minute" begins within this, even if its query is a little late.
const RECENT: Nanos = 63 * SECOND;
/// A part is built for new files for this long after a query last needed it.
const DEMAND_LASTS: Duration = Duration::from_mins(5);
/// Beyond this many, a part is built only for the queries that need it.
const DEMANDED_PARTS_MAX: usize = 64;
/// Blocks outlast their files by this long, for the queries that name a snapshot.
const LINGER: Duration = Duration::from_secs(10);
/// The least and the most between two looks at the catalog.
const PAUSE: Duration = Duration::from_millis(20);
const PAUSE_MAX: Duration = Duration::from_secs(1);
const FILES_AT_ONCE_MAX: usize = 64;

/// Tells the files that belong in the window.
#[derive(Clone, Copy)]
pub(super) struct Newest {
    /// A summarized file belongs if it has any of these times.
    recent: TimeRange,
}

/// What queries have needed of this node lately.
#[derive(Default)]
pub(super) struct Demand {
    tables: AHashMap<(Tenant, Signal), Table>,
    /// The versions that were current, back to the one of [`LINGER`] ago.
    versions: VecDeque<(Instant, Version)>,
}

#[derive(Clone)]
struct Table {
    dictionaries: Arc<Dictionaries>,
    /// By the priority of the files: when each part was last needed.
    parts: [BTreeMap<Part, Instant>; Priority::COUNT],
}

impl Newest {
    pub fn has(self, file: &Entry) -> bool {
        !file.summarized || file.times.overlaps(self.recent)
    }

    /// Those of a snapshot that overlap `times`.
    pub fn files(
        self,
        snapshot: &Snapshot,
        tenant: &Tenant,
        signal: Signal,
        times: TimeRange,
    ) -> impl Iterator<Item = Arc<Entry>> {
        let recent = snapshot.covered(tenant, signal, Kind::Data, self.recent);
        let is_wanted = move |it: &Entry| it.summarized && self.has(it) && it.times.overlaps(times);
        let unsummarized = snapshot.unsummarized(tenant, signal, times);
        unsummarized.chain(recent.filter(move |it| is_wanted(it)))
    }

    /// For a scan that wants these `windows` of summarized files. It goes without them unless one is
    /// recent throughout, since such a file may hold a service's whole hour.
    pub fn wanting(self, windows: [TimeRange; 2]) -> Self {
        match windows
            .iter()
            .any(|it| !it.is_empty() && self.recent.covers(*it))
        {
            true => self,
            false => Self {
                recent: TimeRange::EMPTY,
            },
        }
    }
}

impl Window {
    /// Whether it holds even the summarized files of these times.
    pub(crate) fn is_recent(&self, times: TimeRange) -> bool {
        self.bytes_max > 0 && (self.catalog.clock()).is_ok_and(|it| times.min >= it.now - RECENT)
    }

    /// `None` if the snapshot is so old that its files would have to be built again.
    pub(super) fn newest(&self, snapshot: &Snapshot) -> Option<Newest> {
        let oldest = self.demand.lock().versions.front().copied();
        let is_old = oldest.is_some_and(|it| it.0.elapsed() >= LINGER && snapshot.version() < it.1);
        let recent = TimeRange::since(self.catalog.clock().ok()?.now - RECENT);
        (self.bytes_max > 0 && !is_old).then_some(Newest { recent })
    }

    /// The rows below which files are scanned. It is less for a table whose blocks are kept up anyway.
    pub(super) fn rows_min(&self, table: &(Tenant, Signal)) -> u64 {
        match self.demand.lock().tables.contains_key(table) {
            true => self.rows_min / 16,
            false => self.rows_min,
        }
    }

    /// Notes that a query needs `parts` of `files`, which are of one table. Returns its dictionaries.
    pub(super) fn note_demand<'a>(
        &self,
        table: (Tenant, Signal),
        files: impl Iterator<Item = &'a Entry>,
        parts: &[Part],
    ) -> Arc<Dictionaries> {
        let (mut is_needed, now) = ([false; Priority::COUNT], Instant::now());
        files.for_each(|file| is_needed[Priority::of(file) as usize] = true);
        let mut demand = self.demand.lock();
        let table = demand.tables.entry(table).or_insert_with(|| Table {
            dictionaries: Dictionaries::new(self.usage.clone()).into(),
            parts: Default::default(),
        });
        for (demanded, _) in table.parts.iter_mut().zip(is_needed).filter(|it| it.1) {
            for part in parts {
                if demanded.len() < DEMANDED_PARTS_MAX || demanded.contains_key(part) {
                    demanded.insert(part.clone(), now);
                }
            }
        }
        table.dictionaries.clone()
    }

    /// Runs until it is dropped. Failures are left for a query to meet and report.
    pub async fn follow(resources: Arc<Resources>) {
        let window = &resources.window;
        let (mut changes, mut follower) = (window.catalog.changes(), Follower::default());
        while !matches!(timeout(PAUSE_MAX, changes.changed()).await, Ok(Err(_))) {
            let tables = window.demand.lock().current();
            if !tables.is_empty()
                && let Ok(snapshot) = window.catalog.recent_snapshot().await
            {
                window.demand.lock().note_version(snapshot.version());
                follower.look(&resources, &snapshot, &tables);
            }
            window.drop_idle(LINGER);
            metrics::gauge!("stratum_window_bytes").set(window.bytes() as f64);
            sleep(PAUSE).await;
        }
    }
}

impl Demand {
    /// Forgets what has not been needed for long, and returns the rest.
    fn current(&mut self) -> AHashMap<(Tenant, Signal), Table> {
        let now = Instant::now();
        self.tables.retain(|_, table| {
            (table.parts.iter_mut())
                .for_each(|parts| parts.retain(|_, at| now - *at < DEMAND_LASTS));
            table.parts.iter().any(|parts| !parts.is_empty())
        });
        if self.tables.is_empty() {
            self.versions.clear();
        }
        self.tables.clone()
    }

    fn note_version(&mut self, version: Version) {
        self.versions.push_back((Instant::now(), version));
        while (self.versions.get(1)).is_some_and(|(at, _)| at.elapsed() >= LINGER) {
            self.versions.pop_front();
        }
    }
}

#[derive(Default)]
struct Follower {
    /// By the random part of its name: how many parts of each file have been asked for.
    asked: AHashMap<u64, usize>,
    building: JoinSet<()>,
}

impl Follower {
    /// Keeps the files whose home this node is, and builds the new ones.
    fn look(
        &mut self,
        resources: &Arc<Resources>,
        snapshot: &Snapshot,
        tables: &AHashMap<(Tenant, Signal), Table>,
    ) {
        let Some(newest) = resources.window.newest(snapshot) else {
            return;
        };
        while self.building.try_join_next().is_some() {}
        let (asked_before, now) = (std::mem::take(&mut self.asked), Instant::now());
        for ((tenant, signal), table) in tables {
            let files = newest.files(snapshot, tenant, *signal, TimeRange::ALL);
            let mut files = Vec::from_iter(
                files.filter(|it| !table.parts[Priority::of(it) as usize].is_empty()),
            );
            resources.cluster.keep_own(&mut files);
            for file in files {
                let parts = &table.parts[Priority::of(&file) as usize];
                let mut asked = asked_before.get(&file.object.unique).copied();
                if let Some(resident) = resources.window.resident(&file, &table.dictionaries, now)
                    && asked < Some(parts.len())
                    && self.building.len() < FILES_AT_ONCE_MAX
                {
                    asked = Some(parts.len());
                    let priority = Priority::of(&file);
                    let parts = parts.keys().cloned().collect();
                    (self.building).spawn(build(
                        resources.clone(),
                        resident,
                        parts,
                        priority,
                        newest,
                    ));
                }
                self.asked.extend(asked.map(|it| (file.object.unique, it)));
            }
        }
    }
}

/// Of a summarized file, only the blocks that have `recent` times.
async fn build(
    resources: Arc<Resources>,
    file: Arc<Resident>,
    parts: Vec<Part>,
    priority: Priority,
    Newest { recent }: Newest,
) {
    let wanted = Wanted {
        resources: &resources,
        parts: &parts,
        priority,
        reads: &Reads::default(),
    };
    if let Ok(opened) = file.open(&resources, wanted.reads).await {
        let mut slots = Vec::from_iter(&opened.slots);
        slots.retain(|slot| priority != Priority::Summarized || slot.times.overlaps(recent));
        file.blocks(&slots, &wanted).await;
    }
}
