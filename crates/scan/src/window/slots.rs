//! The files that this node holds or is to build, and which of them goes first or gives way. There is no
//! I/O here.
//!
//! Invariant: once a large file has found no room, or has given way, it and all older ones are beyond the
//! *horizon*, and are not built again. So a window that is too small holds fewer seconds, and builds each
//! of them once.

use std::{
    cmp::Reverse,
    sync::{Arc, Weak},
    time::Duration,
};

use ahash::AHashMap;
use stratum_model::{Entry, ObjectName, Version};
use stratum_window::{Block, Part};
use tokio::{sync::oneshot, time::Instant};

use super::{build::Built, scope::Scope};

/// A file that could not be built is left to scans for this long.
const RETRY_AFTER: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Slots {
    by_scope: [AHashMap<ObjectName, Slot>; 3],
    /// The last version in which a file beyond the horizon was begun.
    horizon: Option<Version>,
    /// Blocks that have given way. Queries may still be reading them.
    leaving: Vec<Weak<Block>>,
}

/// One scope of one file.
pub(super) struct Slot {
    pub file: Arc<Entry>,
    pub scope: Scope,
    pub built: Option<Arc<Built>>,
    pub kept_until: Instant,
    /// How many times a query has found it lacking.
    pub misses: u32,
    /// Whether it may lack a part.
    due: Option<Lane>,
    is_building: bool,
    failed_at: Option<Instant>,
    waiters: Vec<Waiter>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Lane {
    /// No query waits for it, and it is not new.
    Backfill,
    /// It has just been committed, or a query waits for it.
    Live,
}

/// The parts that it needs, where to send their blocks, and when it came.
type Waiter = (Arc<[Part]>, oneshot::Sender<Arc<Built>>, Instant);

impl Slots {
    pub fn get(&mut self, file: &Entry, scope: Scope) -> Option<&mut Slot> {
        self.by_scope[scope as usize].get_mut(&file.object)
    }

    pub fn iter(&mut self) -> impl Iterator<Item = &mut Slot> {
        self.by_scope.iter_mut().flat_map(|it| it.values_mut())
    }

    pub fn is_beyond_horizon(&self, file: &Entry, scope: Scope) -> bool {
        !scope.is_light(file) && Some(file.object.began) <= self.horizon
    }

    /// Keeps it at least `until` then. `None` if it is beyond the horizon.
    pub fn keep(&mut self, file: &Arc<Entry>, scope: Scope, until: Instant) -> Option<&mut Slot> {
        if self.is_beyond_horizon(file, scope) {
            return None;
        }
        let slots = &mut self.by_scope[scope as usize];
        let slot = slots.entry(file.object.clone()).or_insert_with(|| Slot {
            file: file.clone(),
            scope,
            built: None,
            kept_until: until,
            misses: 0,
            due: None,
            is_building: false,
            failed_at: None,
            waiters: Vec::new(),
        });
        slot.kept_until = slot.kept_until.max(until);
        Some(slot)
    }

    /// Returns them, to be freed once the lock is released.
    pub fn remove(&mut self, is_unwanted: impl Fn(&Slot) -> bool) -> Vec<Slot> {
        let each = self.by_scope.iter_mut();
        let removed = each.flat_map(|slots| slots.extract_if(|_, it| is_unwanted(it)));
        removed.map(|(_, slot)| slot).collect()
    }

    /// Those that are due, in the order in which they are to be built: late rows, which nearly every query needs,
    /// then what has been awaited longest. Otherwise the newest go first, since they would push the others out.
    pub fn due(&mut self) -> Vec<(Lane, &mut Slot)> {
        let waiting = self.iter().filter(|it| !it.is_building);
        let mut due = Vec::from_iter(waiting.filter_map(|it| Some((it.due?, it))));
        due.sort_unstable_by_key(|(lane, it)| {
            let began = it.file.object.began;
            let awaited = it.waiters.first().map(|it| Reverse(it.2));
            Reverse((*lane, it.scope.is_light(&it.file), awaited, began))
        });
        due
    }

    /// Makes slots give way to a file's `scope`, until `excess` bytes are free or will be once queries have
    /// done with them. First go those whose time is up, and then large files from the oldest on.
    /// False if that is not enough.
    pub fn give_way(&mut self, excess: usize, file: &Entry, scope: Scope) -> bool {
        self.leaving.retain(|it| it.strong_count() > 0);
        let leaving = self.leaving.iter().filter_map(Weak::upgrade);
        let (mut freed, now) = (leaving.map(|it| it.memory_bytes()).sum(), Instant::now());
        while excess > freed {
            let is_heavy = |it: &Slot| !it.scope.is_light(&it.file);
            let is_older = |it: &Slot| it.file.object.began < file.object.began;
            let yields = |it: &&mut Slot| {
                it.kept_until <= now || is_heavy(it) && (scope.is_light(file) || is_older(it))
            };
            let order = |it: &&mut Slot| (it.kept_until > now, it.file.object.began);
            let first = self.iter().filter(yields).min_by_key(order);
            let Some((object, scope)) = first.map(|it| (it.file.object.clone(), it.scope)) else {
                let began = (!scope.is_light(file)).then_some(file.object.began);
                self.horizon = self.horizon.max(began);
                return false;
            };
            let slot = self.by_scope[scope as usize].remove(&object);
            let slot = slot.expect("it was just found");
            if slot.kept_until > now {
                self.horizon = self.horizon.max(Some(object.began));
            }
            for block in slot.built.iter().flat_map(|it| &it.blocks) {
                freed += block.memory_bytes();
                self.leaving.push(Arc::downgrade(block));
            }
        }
        true
    }
}

impl Slot {
    /// Its blocks, if they were built with all of `parts`.
    pub fn with(&self, parts: &[Part]) -> Option<Arc<Built>> {
        self.built.as_ref().filter(|it| it.has(parts)).cloned()
    }

    /// Whether it has never been built, and is not about to be.
    pub fn is_new(&self) -> bool {
        self.built.is_none() && !self.is_building && self.due != Some(Lane::Live)
    }

    /// False if its last build has only just failed.
    pub fn make_due(&mut self, lane: Lane) -> bool {
        let may_try = self.failed_at.is_none_or(|it| it.elapsed() >= RETRY_AFTER);
        self.due = self.due.max(may_try.then_some(lane));
        may_try
    }

    /// The receiver gets its blocks once they have `parts`, or nothing if they cannot be built.
    pub fn wait_for(&mut self, parts: &Arc<[Part]>, now: Instant) -> oneshot::Receiver<Arc<Built>> {
        let (sender, receiver) = oneshot::channel();
        if self.make_due(Lane::Live) {
            self.waiters.push((parts.clone(), sender, now));
        }
        receiver
    }

    /// Returns the parts that its waiters need.
    pub fn begin_build(&mut self) -> impl Iterator<Item = &Part> {
        (self.due, self.is_building) = (None, true);
        self.waiters.iter().flat_map(|it| it.0.iter())
    }

    /// Takes `None` if the build failed. A waiter that it does not satisfy came during it, and has made the
    /// slot due again.
    pub fn end_build(&mut self, built: Option<Arc<Built>>) {
        self.is_building = false;
        let Some(built) = built else {
            (self.due, self.failed_at) = (None, Some(Instant::now()));
            return self.waiters.clear();
        };
        for (_, waiter, _) in self.waiters.extract_if(.., |it| built.has(&it.0)) {
            let _ = waiter.send(built.clone());
        }
        self.due = (self.due).max((!self.waiters.is_empty()).then_some(Lane::Live));
        self.built = Some(built);
    }
}
