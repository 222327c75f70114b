//! A node's workers, and the queues for them.

use std::{ffi::OsString, path::PathBuf, sync::Arc};

use parking_lot::Mutex;
use stratum_scan::{FairPermit, FairSemaphore, Result};

use crate::{monitor::Monitor, process::Worker, serve::stack_bytes};

/// The most that a shared worker may allocate.
const SHARED_LIMIT_BYTES: usize = 128 << 20;
/// One that has grown beyond this is not kept, so that an idle node is small.
const KEPT_BYTES_MAX: usize = 40 << 20;
const SHARED_WORKERS_MAX: usize = 8;
/// What a worker of either kind is expected to take, to decide how many there may be.
const BYTES_PER_WORKER: usize = 64 << 20;

/// How to start workers, and what they may use.
#[derive(Clone, Debug)]
pub struct Config {
    /// A program that calls [`crate::serve`], and its arguments.
    pub command: Vec<OsString>,
    /// Of the node and its workers together.
    pub memory_bytes: usize,
    /// The most of that which workers may have, and so the most that one statement may.
    pub workers_bytes_max: usize,
}

/// Starts workers as they are needed. Dropping it kills the idle ones.
pub struct Pool {
    pub(crate) command: Vec<OsString>,
    pub(crate) cores: usize,
    pub(crate) spill_dir: PathBuf,
    pub(crate) monitor: Monitor,
    pub(crate) dedicated: Arc<FairSemaphore>,
    shared: Arc<FairSemaphore>,
    /// The last to be released is the first to be taken.
    idle: Mutex<Vec<Worker>>,
}

/// The use of a shared worker. Unless it is released, the worker is killed.
pub(crate) struct Lease {
    pub worker: Worker,
    _permit: FairPermit,
}

impl Pool {
    /// It starts no process yet.
    pub fn new(config: Config, cores: usize, spill_dir: PathBuf) -> Arc<Self> {
        let monitor = Monitor::start(config.memory_bytes, config.workers_bytes_max);
        let affordable = monitor.budget_bytes_max() / BYTES_PER_WORKER;
        Arc::new(Self {
            command: config.command,
            cores,
            spill_dir,
            monitor,
            dedicated: FairSemaphore::new(affordable.min(4 * cores).max(2)),
            shared: FairSemaphore::new((cores + 1).min(SHARED_WORKERS_MAX).min(affordable).max(2)),
            idle: Mutex::default(),
        })
    }

    /// Waits its turn, and takes the worker whose process is `preferred` if that is idle.
    pub(crate) async fn lease(&self, owner: &str, preferred: Option<u32>) -> Result<Lease> {
        let _permit = self.shared.acquire(owner).await;
        let kept = {
            let mut idle = self.idle.lock();
            idle.retain(|worker| {
                worker.process.is_alive() && worker.process.bytes() <= KEPT_BYTES_MAX
            });
            let at = idle
                .iter()
                .position(|worker| Some(worker.process.pid) == preferred);
            at.map(|at| idle.remove(at)).or_else(|| idle.pop())
        };
        let worker = match kept {
            Some(worker) => worker,
            None => {
                Worker::start(
                    &self.command,
                    SHARED_LIMIT_BYTES + stack_bytes(0),
                    &self.monitor,
                )
                .await?
            }
        };
        Ok(Lease { worker, _permit })
    }

    pub(crate) fn release(&self, lease: Lease) {
        if lease.worker.process.bytes() <= KEPT_BYTES_MAX {
            self.idle.lock().push(lease.worker);
        }
    }
}
