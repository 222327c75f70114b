//! The blocks that this node holds: building each once, within a budget of memory.
//!
//! A build belongs to no query. It goes on if the query that began it is given up, since the next one
//! will need the same blocks.

use std::{cmp::Reverse, ops::Range, sync::Arc, time::Duration};

use ahash::AHashMap;
use futures::future::join_all;
use parking_lot::Mutex;
use stratum_catalog::Catalog;
use stratum_format::Footer;
use stratum_model::{Entry, ObjectName, TimeRanges};
use stratum_store::Reads;
use stratum_window::{Block, Dictionaries, Part, PartBuilder, Usage};
use tokio::{
    runtime::Handle,
    sync::{OnceCell, Semaphore, watch},
    time::{Instant, timeout, timeout_at},
};

use super::{Priority, follow::Demand};
use crate::{
    Account, QueryError, Resources, Result,
    footer_cache::{is_tiny, read_data},
};

/// A file that nobody has wanted for this long has left the catalog, and gives way to new ones.
const IDLE: Duration = Duration::from_secs(2);
/// A block that could not be built is left to scans for this long.
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// A merged file's build that has gone on for this long is waited for no more, and the file is scanned.
/// Otherwise a node that is behind with its builds would hold up every query, however small.
const WAITED_FOR_MAX: Duration = Duration::from_secs(1);
/// After this long such a build is given up, which bounds the backlog.
const BUILD_TIME_MAX: Duration = Duration::from_secs(15);
/// What building a part holds for a moment. For words that is beside the text of one row group.
const WORKING_BYTES_PER_ROW: usize = 48;
const WORKING_BYTES_PER_BODY: usize = 256;

/// This node's share of the window.
pub struct Window {
    pub(super) catalog: Catalog,
    /// Files with fewer rows together are scanned.
    pub(super) rows_min: u64,
    pub(super) bytes_max: usize,
    pub(super) usage: Usage,
    pub(super) demand: Mutex<Demand>,
    files: Mutex<AHashMap<ObjectName, Held>>,
    /// By priority: for what builds have fetched and not yet decoded, in KiB.
    fetching: [Semaphore; Priority::COUNT],
    runtime: Handle,
}

struct Held {
    resident: Arc<Resident>,
    wanted_at: Instant,
    /// It falls when the file is summarized.
    priority: Priority,
}

/// A file that is, or is about to be, in the window.
pub(super) struct Resident {
    entry: Arc<Entry>,
    dictionaries: Arc<Dictionaries>,
    opened: OnceCell<Opened>,
}

pub(super) struct Opened {
    pub footer: Arc<Footer>,
    pub slots: Vec<Arc<Slot>>,
}

/// The place of one block.
pub(super) struct Slot {
    pub groups: Range<usize>,
    pub times: TimeRanges,
    state: watch::Sender<State>,
}

struct State {
    block: Arc<Block>,
    is_building: bool,
    /// When the last build began.
    began: Instant,
    failed_at: Option<Instant>,
}

/// What is wanted of a file's blocks, and at whose cost.
pub(super) struct Wanted<'a> {
    pub resources: &'a Arc<Resources>,
    /// In order.
    pub parts: &'a [Part],
    pub priority: Priority,
    pub reads: &'a Reads,
}

/// Tells a slot's waiters that its build has ended, however it ends.
struct Building {
    slot: Arc<Slot>,
    has_succeeded: bool,
}

impl Window {
    /// It holds up to `bytes_max`, and serves the scans whose newest files have at least `rows_min`
    /// rows. It builds on the current runtime.
    pub fn new(catalog: Catalog, bytes_max: usize, rows_min: u64) -> Self {
        Self {
            catalog,
            rows_min,
            bytes_max,
            usage: Usage::default(),
            demand: Mutex::default(),
            files: Mutex::default(),
            fetching: [(); _].map(|()| Semaphore::new(fetching_kib_max(bytes_max))),
            runtime: Handle::current(),
        }
    }

    /// Of the memory that it takes.
    pub fn bytes(&self) -> usize {
        self.usage.bytes()
    }

    /// Drops every block. Those that queries are reading go when they finish.
    pub fn empty(&self) {
        *self.demand.lock() = Demand::default();
        self.drop_idle(Duration::ZERO);
    }

    /// Drops the files that nobody has wanted for this long.
    pub(super) fn drop_idle(&self, idle: Duration) {
        let now = Instant::now();
        // Freed once the lock is released.
        let _dropped = Vec::from_iter(
            self.files
                .lock()
                .extract_if(|_, it| now - it.wanted_at >= idle),
        );
    }

    /// Notes that the file is wanted `now`. `None` if it is new, and the window is full.
    pub(super) fn resident(
        &self,
        file: &Arc<Entry>,
        dictionaries: &Arc<Dictionaries>,
        now: Instant,
    ) -> Option<Arc<Resident>> {
        let mut files = self.files.lock();
        if let Some(held) = files.get_mut(&file.object) {
            (held.wanted_at, held.priority) = (now, held.priority.max(Priority::of(file)));
            return Some(held.resident.clone());
        } else if self.bytes() >= self.bytes_max {
            return None;
        }
        let resident = Arc::new(Resident {
            entry: file.clone(),
            dictionaries: dictionaries.clone(),
            opened: OnceCell::new(),
        });
        let held = Held {
            resident: resident.clone(),
            wanted_at: now,
            priority: Priority::of(file),
        };
        files.insert(file.object.clone(), held);
        Some(resident)
    }

    /// Drops idle files, and then those of a lower priority, the oldest first.
    fn make_room(&self, bytes: usize, priority: Priority) -> Result<()> {
        let fits = || self.bytes() + bytes <= priority.share_of(self.bytes_max);
        if !fits() && bytes <= priority.share_of(self.bytes_max) {
            self.drop_idle(IDLE);
            while !fits() && self.take_least_below(priority).is_some() {}
        }
        fits().then_some(()).ok_or_else(QueryError::crowded)
    }

    fn take_least_below(&self, priority: Priority) -> Option<Held> {
        let mut files = self.files.lock();
        let below = files.iter().filter(|(_, held)| held.priority > priority);
        let least = below.min_by_key(|(name, held)| (Reverse(held.priority), name.began));
        let least = least?.0.clone();
        files.remove(&least)
    }
}

fn fetching_kib_max(bytes_max: usize) -> usize {
    (bytes_max / 32).div_ceil(1024)
}

impl Resident {
    pub async fn open(&self, resources: &Resources, reads: &Reads) -> Result<&Opened> {
        if let Some(opened) = self.opened.get() {
            return Ok(opened);
        }
        let open = async || {
            let footer = resources.footers.data(&self.entry, reads).await?;
            let blocks = Block::all_of(&self.entry, &footer, &resources.window.usage);
            let slots = blocks.into_iter().map(Slot::new).collect();
            Ok(Opened { footer, slots })
        };
        Box::pin(self.opened.get_or_try_init(open)).await
    }

    /// The blocks of `slots`, with all the parts that are wanted. `None` if one cannot be built now.
    pub async fn blocks(
        self: &Arc<Self>,
        slots: &[&Arc<Slot>],
        wanted: &Wanted<'_>,
    ) -> Option<Vec<Arc<Block>>> {
        let ready = |slot: &&Arc<Slot>| slot.state.borrow().with(wanted.parts);
        if let Some(blocks) = slots.iter().map(ready).collect() {
            return Some(blocks);
        }
        let each = Vec::from_iter(slots.iter().map(|slot| self.block(slot, wanted)));
        join_all(each).await.into_iter().collect()
    }

    async fn block(self: &Arc<Self>, slot: &Arc<Slot>, wanted: &Wanted<'_>) -> Option<Arc<Block>> {
        let mut changes = slot.state.subscribe();
        loop {
            let is_settled = |it: &State| !it.is_building || it.with(wanted.parts).is_some();
            let give_up = changes.borrow().began + WAITED_FOR_MAX;
            let settled = changes.wait_for(is_settled);
            let settled = async {
                match wanted.priority {
                    // Every query would scan these, which costs far more than waiting.
                    Priority::Late => settled.await.ok(),
                    _ => timeout_at(give_up, settled).await.ok()?.ok(),
                }
            };
            match &*settled.await? {
                state if let Some(block) = state.with(wanted.parts) => return Some(block),
                state if state.failed_at.is_some_and(|it| it.elapsed() < RETRY_AFTER) => {
                    return None;
                }
                _ => {}
            }
            if slot.state.send_if_modified(State::begin_building) {
                self.start_building(slot, wanted);
            }
        }
    }

    fn start_building(self: &Arc<Self>, slot: &Arc<Slot>, wanted: &Wanted) {
        let building = Building {
            slot: slot.clone(),
            has_succeeded: false,
        };
        let (file, resources) = (self.clone(), wanted.resources.clone());
        let (parts, priority) = (wanted.parts.to_vec(), wanted.priority);
        let reads = wanted.reads.with_own_priority();
        wanted.resources.window.runtime.spawn(async move {
            let account = resources.scheduler.open_account();
            account.expect_more(priority.ranks_as());
            account.stop_ageing();
            let payer = account.clone();
            let build = async move {
                let wanted = Wanted {
                    resources: &resources,
                    parts: &parts,
                    priority,
                    reads: &reads,
                };
                let build = file.build(building, &wanted, &payer);
                match priority {
                    Priority::Late => build.await,
                    _ => {
                        (timeout(BUILD_TIME_MAX, build).await).unwrap_or(Err(QueryError::Deadline))
                    }
                }
            };
            let outcome = match account.run(build).await {
                Ok(()) => "built",
                Err(QueryError::Overloaded(_)) => "no_room",
                Err(_) => "failed",
            };
            metrics::counter!("stratum_window_builds_total", "outcome" => outcome).increment(1);
        });
    }

    async fn build(
        &self,
        mut building: Building,
        wanted: &Wanted<'_>,
        account: &Arc<Account>,
    ) -> Result<()> {
        let (Resources { window, store, .. }, file) = (&**wanted.resources, &self.entry);
        let mut block = building.slot.state.borrow().block.clone();
        let parts = Vec::from_iter(wanted.parts.iter().filter(|it| !block.has(it)).cloned());
        let working_bytes = match parts.contains(&Part::Words) {
            true => file.group_bytes as usize + block.row_count() * WORKING_BYTES_PER_BODY,
            false => block.row_count() * WORKING_BYTES_PER_ROW,
        };
        window.make_room(working_bytes, wanted.priority)?;

        let extents = block.extents(&parts);
        let kib = extents.iter().map(|it| it.length as usize).sum::<usize>() / 1024;
        let kib = kib.min(fetching_kib_max(window.bytes_max)) as u32;
        let _fetching = window.fetching[wanted.priority as usize]
            .acquire_many(kib)
            .await;
        // The builds that it waited for may have filled the window.
        window.make_room(working_bytes, wanted.priority)?;
        let bytes = match is_tiny(file) {
            true => read_data(store, file, &extents, wanted.reads).await?,
            false => (store.read_uncached(&file.object, &extents, wanted.reads)).await?,
        };
        let fetched = Vec::from_iter(extents.into_iter().zip(bytes));

        // The cheap parts come first, and their queries need not wait for the others.
        let mut permit = account.cpu_permit().await;
        for part in &parts {
            window.make_room(working_bytes, wanted.priority)?;
            let _working = window.usage.charge(working_bytes);
            let mut builder = PartBuilder::new(&block, part, &fetched);
            while builder.step()? {
                permit.pause().await;
            }
            block = builder.finish(&self.dictionaries).into();
            (building.slot.state).send_modify(|it| it.block = block.clone());
        }
        building.has_succeeded = true;
        Ok(())
    }
}

impl Slot {
    fn new(block: Block) -> Arc<Self> {
        Arc::new(Self {
            groups: block.groups(),
            times: block.times(),
            state: watch::Sender::new(State {
                block: block.into(),
                is_building: false,
                began: Instant::now(),
                failed_at: None,
            }),
        })
    }
}

impl State {
    /// False if another build is under way.
    fn begin_building(&mut self) -> bool {
        if self.is_building {
            return false;
        }
        (self.is_building, self.began) = (true, Instant::now());
        true
    }

    /// Its block, if that has all of `parts`.
    fn with(&self, parts: &[Part]) -> Option<Arc<Block>> {
        (parts.iter().all(|part| self.block.has(part))).then(|| self.block.clone())
    }
}

impl Drop for Building {
    fn drop(&mut self) {
        self.slot.state.send_modify(|state| {
            state.is_building = false;
            state.failed_at = (!self.has_succeeded).then(Instant::now);
        });
    }
}
