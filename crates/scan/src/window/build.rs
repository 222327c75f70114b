//! Builds a file's blocks, once for all who wait for them.
//!
//! A build has no task and no queue. It is one future that its waiters share, and whichever of them gets a
//! core takes the next step. So it is as urgent as the most urgent of them, nobody waits behind a build that
//! they do not need, and one that nobody wants any more is dropped.

use std::{
    ops::Range,
    panic::AssertUnwindSafe,
    sync::{Arc, OnceLock},
    time::Duration,
};

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{BoxFuture, Shared, WeakShared, join, join_all},
};
use parking_lot::Mutex;
use stratum_format::Footer;
use stratum_model::{Entry, Extent, TimeRanges};
use stratum_store::Reads;
use stratum_window::{Block, Charge, Dictionaries, Part, PartBuilder};
use tokio::time::Instant;

use super::{Priority, priority::is_small};
use crate::{QueryError, Resources, Result, Threshold, cpu_scheduler::requeue};

/// A block that could not be built is left to scans for this long.
const RETRY_AFTER: Duration = Duration::from_secs(1);
/// Up to this much is fetched with a footer, to spare every query a second round trip.
const FETCHED_WITH_FOOTER_MAX: Threshold<u32> = Threshold::new(1 << 20);
/// A block of fewer rows is built within one time slice.
const ROWS_TO_YIELD: usize = 1024;

/// A file that is, or is about to be, in the window.
pub(super) struct Resident {
    entry: Arc<Entry>,
    dictionaries: Arc<Dictionaries>,
    opened: OnceLock<Opened>,
    opening: SharedWork,
}

pub(super) struct Opened {
    pub footer: Arc<Footer>,
    pub slots: Vec<Arc<Slot>>,
    /// The bytes of its late rows, with their offset.
    late: Option<(u64, Bytes, Charge)>,
}

/// The place of one block.
pub(super) struct Slot {
    pub groups: Range<usize>,
    pub times: TimeRanges,
    block: Mutex<Arc<Block>>,
    /// By [`lane_of`] their parts.
    builds: [SharedWork; 4],
}

/// What is wanted of a file's blocks, and at whose cost.
#[derive(Clone)]
pub(super) struct Wanted {
    pub resources: Arc<Resources>,
    /// In order.
    pub parts: Arc<[Part]>,
    pub priority: Priority,
    pub reads: Reads,
}

type Work = BoxFuture<'static, bool>;

/// Work that may be under way.
#[derive(Default)]
struct SharedWork {
    running: Mutex<Option<WeakShared<Work>>>,
    failed_at: Mutex<Option<Instant>>,
}

/// Parts of different lanes are built apart, so that a query for a cheap one waits for no dear one.
fn lane_of(part: &Part) -> usize {
    match part {
        Part::IdFilters => 0,
        Part::Order | Part::Field(_) | Part::Durations => 1,
        Part::Words(tokens) => 2 + *tokens as usize,
    }
}

impl SharedWork {
    /// Helps with what is under way, or else with what `start` gives. `None` if that fails, or just has.
    async fn join(
        &self,
        resources: &Resources,
        start: impl FnOnce() -> BoxFuture<'static, Result<()>>,
    ) -> Option<()> {
        if (self.failed_at.lock()).is_some_and(|it| it.elapsed() < RETRY_AFTER) {
            return None;
        }
        let work = {
            let mut running = self.running.lock();
            let work = running.as_ref().and_then(WeakShared::upgrade);
            let work = work.filter(|it| it.peek().is_none());
            let work = work.unwrap_or_else(|| Self::shared(resources, start()));
            *running = work.downgrade();
            work
        };
        let has_succeeded = work.await;
        if !has_succeeded {
            *self.failed_at.lock() = Some(Instant::now());
        }
        has_succeeded.then_some(())
    }

    fn shared(resources: &Resources, work: BoxFuture<'static, Result<()>>) -> Shared<Work> {
        // Its memory is no waiter's, and nor is its panic.
        let work = resources.scheduler.governor.meter().scope(work);
        let counted = AssertUnwindSafe(work).catch_unwind().map(|outcome| {
            let outcome = match outcome {
                Ok(Ok(Ok(()))) => "built",
                Ok(Ok(Err(QueryError::Overloaded(_))) | Err(_)) => "no_room",
                _ => "failed",
            };
            metrics::counter!("stratum_window_builds_total", "outcome" => outcome).increment(1);
            outcome == "built"
        });
        counted.boxed().shared()
    }
}

impl Slot {
    /// Its block, if that has all of `parts`.
    pub fn with(&self, parts: &[Part]) -> Option<Arc<Block>> {
        let block = self.block.lock();
        (parts.iter().all(|part| block.has(part))).then(|| block.clone())
    }
}

impl Resident {
    pub fn new(entry: Arc<Entry>, dictionaries: Arc<Dictionaries>) -> Arc<Self> {
        Arc::new(Self {
            entry,
            dictionaries,
            opened: OnceLock::new(),
            opening: SharedWork::default(),
        })
    }

    /// `None` until it has been.
    pub fn opened(&self) -> Option<&Opened> {
        self.opened.get()
    }

    /// `None` if that cannot be done now.
    pub async fn open(
        self: &Arc<Self>,
        resources: &Arc<Resources>,
        reads: &Reads,
    ) -> Option<&Opened> {
        let start = || {
            let (file, resources, reads) =
                (self.clone(), resources.clone(), reads.with_own_priority());
            async move {
                if file.opened().is_none() {
                    let opened = file.read_footer(&resources, &reads).await?;
                    file.opened.get_or_init(|| opened);
                }
                Ok(())
            }
            .boxed()
        };
        if self.opened().is_none() {
            self.opening.join(resources, start).await?;
        }
        self.opened()
    }

    async fn read_footer(&self, resources: &Resources, reads: &Reads) -> Result<Opened> {
        let (file, usage) = (&self.entry, &resources.window.usage);
        let late = (file.late.as_ref().map(|it| it.extent))
            .filter(|it| it.length <= FETCHED_WITH_FOOTER_MAX.get());
        let (footer, late) = if late.is_some() || self.is_fetched_whole() {
            let extents = Vec::from_iter(late.into_iter().chain([file.footer]));
            let bytes = self.fetch(resources, &extents, reads).await?;
            let footer = Footer::decode(file, &bytes[extents.len() - 1])?;
            let own = || Bytes::copy_from_slice(&bytes[0]);
            let late = late.map(|it| (it.offset, own(), usage.charge(it.length as usize)));
            (Arc::new(footer), late)
        } else {
            (resources.footers.data(file, reads).await?, None)
        };
        let slot = |block: Block| {
            Arc::new(Slot {
                groups: block.groups(),
                times: block.times(),
                block: Mutex::new(block.into()),
                builds: Default::default(),
            })
        };
        let slots = Block::all_of(&footer, usage)
            .into_iter()
            .map(slot)
            .collect();
        Ok(Opened {
            footer,
            slots,
            late,
        })
    }

    fn is_fetched_whole(&self) -> bool {
        is_small(&self.entry) && self.entry.bytes <= u64::from(FETCHED_WITH_FOOTER_MAX.get())
    }

    async fn fetch(
        &self,
        resources: &Resources,
        extents: &[Extent],
        reads: &Reads,
    ) -> Result<Vec<Bytes>> {
        let held = |extent: &Extent| {
            let (offset, late, _) = self.opened()?.late.as_ref()?;
            let from_start = late.get(extent.offset.checked_sub(*offset)? as usize..)?;
            let bytes = from_start.get(..extent.length as usize)?;
            extent.matches(bytes).then(|| late.slice_ref(bytes))
        };
        let (store, Entry { object, bytes, .. }) = (&resources.store, &*self.entry);
        Ok(match extents.iter().map(held).collect() {
            Some(all) => all,
            None if self.is_fetched_whole() => {
                store
                    .read_small(object, *bytes as u32, extents, reads)
                    .await?
            }
            None => store.read_uncached(object, extents, reads).await?,
        })
    }

    /// Gives the blocks of `slots` the parts that are wanted, as far as that can be done now.
    pub async fn complete(self: &Arc<Self>, slots: &[&Arc<Slot>], wanted: &Wanted) {
        let lanes = || wanted.parts.chunk_by(|a, b| lane_of(a) == lane_of(b));
        let each = (slots.iter()).flat_map(|slot| lanes().map(|it| self.add(slot, it, wanted)));
        let each = Vec::from_iter(each);
        join_all(each).await;
    }

    /// `parts` are of one lane.
    async fn add(
        self: &Arc<Self>,
        slot: &Arc<Slot>,
        parts: &[Part],
        wanted: &Wanted,
    ) -> Option<()> {
        while slot.with(parts).is_none() {
            let start = || {
                let wanted = Wanted {
                    parts: parts.into(),
                    reads: wanted.reads.with_own_priority(),
                    ..wanted.clone()
                };
                self.clone().start(slot.clone(), wanted)
            };
            (slot.builds[lane_of(&parts[0])].join(&wanted.resources, start)).await?;
        }
        Some(())
    }

    fn start(self: Arc<Self>, slot: Arc<Slot>, wanted: Wanted) -> BoxFuture<'static, Result<()>> {
        async move { self.build(&slot, &wanted).await }.boxed()
    }

    async fn build(self: &Arc<Self>, slot: &Arc<Slot>, wanted: &Wanted) -> Result<()> {
        let block = slot.block.lock().clone();
        let parts = Vec::from_iter(wanted.parts.iter().filter(|it| !block.has(it)).cloned());
        let (extents, rows) = (block.extents(&parts), block.row_count());
        let has_words = matches!(parts[..], [Part::Words(_)]);
        let make_room = |bytes| {
            let room = (wanted.resources.window).make_room(bytes, &self.entry, wanted.priority);
            room.ok_or_else(QueryError::crowded)
        };
        let _for_fetched = make_room(extents.iter().map(|it| it.length as usize).sum())?;

        let has_order =
            async { !has_words || self.add(slot, &[Part::Order], wanted).await.is_some() };
        let fetched = self.fetch(&wanted.resources, &extents, &wanted.reads);
        let (fetched, true) = join(fetched, has_order).await else {
            return Err(QueryError::crowded());
        };
        let fetched = Vec::from_iter(extents.into_iter().zip(fetched?));
        for part in &parts {
            let block = slot.block.lock().clone();
            let mut builder = PartBuilder::new(&block, part, &fetched);
            // Only the chunks themselves say how long their texts are.
            let room = loop {
                let room = make_room(builder.working_bytes()?)?;
                if !builder.step()? {
                    break room;
                }
                if has_words && rows >= ROWS_TO_YIELD {
                    requeue().await;
                }
            };
            let built = builder.finish(&self.dictionaries);
            Arc::make_mut(&mut *slot.block.lock()).add(built);
            drop(room);
            if rows >= ROWS_TO_YIELD {
                requeue().await;
            }
        }
        Ok(())
    }
}
