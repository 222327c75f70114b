//! The memory that queries reserve for their groups, sorts and answers, by their own estimates.
//!
//! Each query has a [`Pool`] of its own, which is its view of the node's. That decides three things:
//!
//! - **A small query is never refused,** whatever large ones hold. What those add up to is bounded
//!   by the bytes that they really hold (`stratum_memory`). Nor is one within what its meter has reserved.
//! - **A large query is refused when the pool is full.** An operator that can spill then does.
//! - **A refusal says whether to try again.** It does not if the query alone would pass the pool.
//!
//! Between them, the queries may spill half of what the disk would have free without their spills.

use std::{
    fmt,
    fs::DirBuilder,
    os::unix::fs::DirBuilderExt,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use datafusion::{
    common::{DataFusionError, Result},
    execution::{
        TaskContext,
        disk_manager::DiskManager,
        memory_pool::{MemoryLimit, MemoryPool, MemoryReservation},
        runtime_env::RuntimeEnv,
    },
    prelude::SessionConfig,
};
use nix::sys::statvfs::statvfs;
use stratum_memory::Meter;

use crate::checked_spills;

/// In a refusal that no retry can cure. DataFusion spills only on its own kind of error, which holds
/// nothing but a text.
pub(crate) const TOO_LARGE_ALONE: &str = "the query alone would pass the memory pool";
/// A small query has up to this part of the pool,
const SMALL_PARTS: usize = 8;
/// or this part, if what asks for more could spill instead.
const SMALL_PARTS_IF_SPILLING: usize = 32;
/// Merging spilled runs takes room for a dozen batches, and a group's key may be a whole stack trace.
const BATCH_ROWS: usize = 1024;
/// Of one statement on a node, and of all its searches, however large the disk.
pub const SPILL_BYTES_MAX: u64 = 100 << 30;

/// One node's pool.
pub struct QueryMemory {
    bytes_max: usize,
    reserved: Arc<AtomicUsize>,
    /// For its disk.
    runtime: Arc<RuntimeEnv>,
    config: SessionConfig,
}

#[derive(Debug)]
struct Pool {
    bytes_max: usize,
    by_all: Arc<AtomicUsize>,
    own: AtomicUsize,
    /// By the query's meter.
    reserved: usize,
    disk: Arc<DiskManager>,
}

impl QueryMemory {
    /// Operators spill to the disk of `runtime`.
    pub fn new(bytes_max: usize, runtime: Arc<RuntimeEnv>) -> Self {
        Self {
            bytes_max,
            reserved: Arc::default(),
            runtime,
            config: SessionConfig::new().with_batch_size(BATCH_ROWS),
        }
    }

    /// The most that one query can reserve.
    pub fn bytes_max(&self) -> usize {
        self.bytes_max
    }

    /// For the operators of a new query, with its own pool.
    pub(crate) fn context(&self) -> Arc<TaskContext> {
        let runtime = RuntimeEnv {
            memory_pool: Arc::new(Pool {
                bytes_max: self.bytes_max,
                by_all: self.reserved.clone(),
                own: 0.into(),
                reserved: Meter::current().map_or(0, |it| it.reserved_bytes()),
                disk: self.runtime.disk_manager.clone(),
            }),
            disk_manager: checked_spills(self.runtime.disk_manager.clone()),
            ..RuntimeEnv::clone(&self.runtime)
        };
        let (session, scalar, higher_order, aggregate, window) = Default::default();
        Arc::new(TaskContext::new(
            None,
            session,
            self.config.clone(),
            scalar,
            higher_order,
            aggregate,
            window,
            runtime.into(),
        ))
    }
}

impl MemoryPool for Pool {
    fn name(&self) -> &str {
        "query"
    }

    fn try_grow(&self, reservation: &MemoryReservation, more: usize) -> Result<()> {
        let refused = |why: &str| {
            // Every spill follows a refusal.
            limit_spills(&self.disk)?;
            Err(DataFusionError::ResourcesExhausted(why.to_owned()))
        };
        let own = self.own.load(Relaxed);
        let (wanted, by_others) = (
            own.saturating_add(more),
            self.by_all.load(Relaxed).saturating_sub(own),
        );
        let small = match reservation.consumer().can_spill() {
            true => self.bytes_max / SMALL_PARTS_IF_SPILLING,
            false => self.bytes_max / SMALL_PARTS,
        };
        // A busy node always has a few small queries, which must not keep a large one out for ever.
        let in_its_way = by_others.saturating_sub(self.bytes_max / SMALL_PARTS);
        // A merge of spilled runs takes all that it can, and the operators after it need a little too.
        let bytes_max =
            match reservation.size().saturating_add(more) <= self.bytes_max / SMALL_PARTS {
                true => self.bytes_max + self.bytes_max / 4,
                false => self.bytes_max,
            };
        if wanted > bytes_max {
            return refused(TOO_LARGE_ALONE);
        } else if wanted > small.max(self.reserved) && wanted + in_its_way > bytes_max {
            return refused("other queries hold the memory pool");
        }
        self.grow(reservation, more);
        Ok(())
    }

    fn grow(&self, _: &MemoryReservation, more: usize) {
        self.own.fetch_add(more, Relaxed);
        self.by_all.fetch_add(more, Relaxed);
    }

    fn shrink(&self, _: &MemoryReservation, less: usize) {
        self.own.fetch_sub(less, Relaxed);
        self.by_all.fetch_sub(less, Relaxed);
    }

    fn reserved(&self) -> usize {
        self.own.load(Relaxed)
    }

    fn memory_limit(&self) -> MemoryLimit {
        MemoryLimit::Finite(self.bytes_max)
    }
}

/// Leaves room for the cache, for SQL's workers, and for a store that shares the disk.
fn limit_spills(disk: &DiskManager) -> Result<()> {
    // Anybody may empty `--cache-dir`. If this fails, so does the spill, and says why.
    for folder in disk.temp_dir_paths().iter().filter(|it| !it.exists()) {
        DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(folder)
            .ok();
    }
    let Some(Ok(state)) = disk.temp_dir_paths().first().map(statvfs) else {
        return Ok(());
    };
    let free_bytes = state.blocks_available() as f64 * state.fragment_size() as f64;
    let bytes_max = (free_bytes as u64).saturating_add(disk.used_disk_space()) / 2;
    disk.set_max_temp_directory_size(bytes_max.min(SPILL_BYTES_MAX))
}

impl fmt::Display for Pool {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{self:?}")
    }
}

#[cfg(test)]
mod tests {
    use datafusion::execution::{memory_pool::MemoryConsumer, runtime_env::RuntimeEnvBuilder};

    use super::*;
    use crate::QueryError;

    #[test]
    fn a_spill_makes_its_folder_again() {
        let folder = std::env::temp_dir().join(format!("spills-{}", std::process::id()));
        let runtime = RuntimeEnvBuilder::new().with_temp_file_path(&folder);
        let disk = runtime.build().unwrap().disk_manager;
        std::fs::remove_dir_all(&folder).unwrap();
        limit_spills(&disk).unwrap();
        let spill = disk.create_tmp_file("a test").map(drop);
        std::fs::remove_dir_all(&folder).unwrap();
        spill.unwrap();
    }

    /// As a new query.
    fn reserve(node: &QueryMemory, bytes: usize) -> Result<MemoryReservation, QueryError> {
        let reservation = MemoryConsumer::new("test").register(node.context().memory_pool());
        reservation.try_grow(bytes)?;
        Ok(reservation)
    }

    #[test]
    fn large_queries_cannot_get_a_small_one_refused() {
        let node = QueryMemory::new(800, Arc::default());
        let large = [800, 100, 100, 100].map(|bytes| reserve(&node, bytes).unwrap());
        assert!(reserve(&node, 100).is_ok());
        assert!(matches!(
            reserve(&node, 200),
            Err(QueryError::Overloaded(_))
        ));
        drop(large);
        assert!(reserve(&node, 200).is_ok());
    }

    #[test]
    fn large_queries_cannot_get_one_refused_that_has_waited_for_its_memory() {
        let (node, meter) = (
            QueryMemory::new(800, Arc::default()),
            Meter::with_limit(1 << 30),
        );
        let _large = reserve(&node, 800).unwrap();
        meter.reserve(400);
        let fits = |bytes| meter.run(|| reserve(&node, bytes).is_ok()).unwrap();
        assert_eq!([fits(400), fits(401)], [true, false]);
    }

    #[test]
    fn spills_cannot_fill_the_disk() {
        let runtime = RuntimeEnvBuilder::new()
            .with_temp_file_path(std::env::temp_dir())
            .with_max_temp_directory_size(u64::MAX);
        let node = QueryMemory::new(800, runtime.build_arc().unwrap());
        assert!(reserve(&node, 801).is_err());
        let whole = statvfs(&std::env::temp_dir()).unwrap();
        let half = whole.blocks() as f64 * whole.fragment_size() as f64 / 2.0;
        assert!(node.runtime.disk_manager.max_temp_directory_size() as f64 <= half);
    }

    #[test]
    fn what_could_never_fit_is_not_to_be_tried_again() {
        let node = QueryMemory::new(800, Arc::default());
        assert!(matches!(reserve(&node, 801), Err(QueryError::TooLarge(_))));
    }
}
