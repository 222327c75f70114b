//! Tells a dedicated worker's operators when to spill.
//!
//! An operator that is refused memory spills what it holds. If it holds little, or cannot spill just
//! then, the statement fails. And what operators ask for can be many times what they use, since each
//! batch of texts counts all of the buffers that it shares with others.
//!
//! So the pool refuses only those that have something to gain by it. The real limit is the kernel's,
//! at about twice the pool.

use std::{
    fmt,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use datafusion::{
    common::{Result, resources_err},
    execution::memory_pool::{MemoryLimit, MemoryPool, MemoryReservation},
};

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
}

impl SpillPool {
    pub fn new(bytes_max: usize, is_frugal: bool) -> Self {
        Self {
            bytes_max,
            is_frugal,
            reserved: AtomicUsize::new(0),
        }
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
        if is_long_block || !self.grants(reservation.size(), more, operator.can_spill()) {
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
