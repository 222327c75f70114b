//! Tells a dedicated worker's operators when to spill.
//!
//! An operator that is refused memory spills what it holds. If it holds little, or cannot spill just
//! then, the statement fails. And what operators ask for can be many times what they use, since each
//! batch of texts counts all of the buffers that it shares with others.
//!
//! So the pool refuses only those that have something to gain by it. The real limit is the kernel's,
//! at about twice the pool.

use std::{
    collections::HashSet,
    fmt,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use datafusion::{
    common::{Result, resources_err},
    execution::memory_pool::{MemoryLimit, MemoryPool, MemoryReservation},
};
use parking_lot::Mutex;

use crate::protocol::Settings;

/// Any operator may hold so large a part of the pool, however much the others have taken.
const PARTS: usize = 16;
/// A join without an equality copies each block of its first input, and does not count the copy. In
/// the last plan, a block is at most so large a part of the pool.
const BLOCKS: usize = 4;

#[derive(Debug)]
pub(super) struct SpillPool {
    bytes_max: usize,
    /// Whether the plan is the last to be tried. If not, it had better fail early.
    is_frugal: bool,
    reserved: AtomicUsize,
    /// Only if every operator is to spill: those that have been made to.
    spilled: Option<Mutex<HashSet<usize>>>,
}

impl SpillPool {
    pub fn new(how: &Settings) -> Self {
        Self {
            bytes_max: how.pool_bytes,
            is_frugal: how.is_frugal,
            reserved: AtomicUsize::new(0),
            spilled: how.always_spills.then(Mutex::default),
        }
    }

    /// For a test, each operator is refused once, as soon as it has something to spill.
    fn forces_spill(&self, reservation: &MemoryReservation) -> bool {
        let (operator, Some(spilled)) = (reservation.consumer(), &self.spilled) else {
            return false;
        };
        // The joins spill without saying that they can. Some ask before they hold a row.
        let can_spill = match operator.name().split('[').next() {
            Some("SMJStream") => true,
            Some("ExternalSorter" | "NestedLoopJoinLoad" | "SingleHashAggregateStream") => {
                reservation.size() > 0
            }
            _ => operator.can_spill(),
        };
        can_spill && spilled.lock().insert(operator.id())
    }

    fn grants(&self, held: usize, more: usize, can_spill: bool) -> bool {
        let fits = self.reserved.load(Relaxed).saturating_add(more) <= self.bytes_max;
        fits || match (can_spill, self.is_frugal) {
            (true, _) => held <= self.bytes_max / PARTS,
            (false, true) => held.saturating_add(more) <= self.bytes_max,
            (false, false) => held.saturating_add(more) <= self.bytes_max / PARTS,
        }
    }
}

impl MemoryPool for SpillPool {
    fn name(&self) -> &str {
        "spill"
    }

    fn try_grow(&self, reservation: &MemoryReservation, more: usize) -> Result<()> {
        let operator = reservation.consumer();
        let is_long_block = self.is_frugal
            && operator.name().starts_with("NestedLoopJoinLoad")
            && reservation.size().saturating_add(more) > self.bytes_max / BLOCKS;
        if is_long_block
            || more > 0 && self.forces_spill(reservation)
            || !self.grants(reservation.size(), more, operator.can_spill())
        {
            return resources_err!("{} cannot have {more} more bytes", operator.name());
        }
        self.grow(reservation, more);
        Ok(())
    }

    fn grow(&self, _: &MemoryReservation, more: usize) {
        self.reserved.fetch_add(more, Relaxed);
    }

    fn shrink(&self, _: &MemoryReservation, less: usize) {
        self.reserved.fetch_sub(less, Relaxed);
    }

    fn reserved(&self) -> usize {
        self.reserved.load(Relaxed)
    }

    fn memory_limit(&self) -> MemoryLimit {
        MemoryLimit::Finite(self.bytes_max)
    }
}

impl fmt::Display for SpillPool {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{self:?}")
    }
}
