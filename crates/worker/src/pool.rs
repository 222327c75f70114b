//! A node's workers, and the queues for them.

use std::{
    collections::HashMap,
    ffi::OsString,
    path::PathBuf,
    sync::{Arc, Weak},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use stratum_net::Peers;
use stratum_scan::{FairPermit, FairSemaphore, Result};
use tokio::sync::{mpsc, oneshot};

use crate::{Statement, monitor::Monitor, process::Worker, serve::stack_bytes, shuffle::Cluster};

/// The most that a shared worker may allocate.
const SHARED_LIMIT_BYTES: usize = 128 << 20;
/// One that has grown beyond this is not kept.
const KEPT_BYTES_MAX: usize = 64 << 20;
const IDLE_TIME_MAX: Duration = Duration::from_secs(15);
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
    /// A large statement that joins or groups so many rows is shared with the other nodes. With 0,
    /// every statement counts as large, which is for tests.
    pub shuffle_above_rows: u64,
    /// For tests: each operator of a large statement spills, however little it holds.
    pub always_spills: bool,
}

/// Starts workers as they are needed. Dropping it kills the idle ones.
pub struct Pool {
    pub(crate) command: Vec<OsString>,
    pub(crate) cores: usize,
    pub(crate) spill_dir: PathBuf,
    pub(crate) monitor: Monitor,
    pub(crate) cluster: Arc<Cluster>,
    pub(crate) shuffle_above_rows: u64,
    pub(crate) always_spills: bool,
    pub(crate) dedicated: Arc<FairSemaphore>,
    shared: Arc<FairSemaphore>,
    /// The last to be released is the first to be taken.
    idle: Mutex<Vec<(Worker, Instant)>>,
    /// By process, the statements that wait to go on in a worker that is leased.
    busy: Mutex<HashMap<u32, mpsc::UnboundedSender<oneshot::Sender<Lease>>>>,
}

/// The use of a shared worker. Unless it is released, the worker is killed.
pub(crate) struct Lease {
    pub worker: Worker,
    returning: mpsc::UnboundedReceiver<oneshot::Sender<Lease>>,
    _permit: FairPermit,
}

impl Pool {
    /// It starts no process yet, only a task on the current runtime.
    pub fn new(config: Config, cores: usize, spill_dir: PathBuf, peers: &Peers) -> Arc<Self> {
        let monitor = Monitor::start(config.memory_bytes, config.workers_bytes_max);
        let affordable = monitor.budget_bytes_max() / BYTES_PER_WORKER;
        let pool = Arc::new(Self {
            command: config.command,
            cores,
            spill_dir,
            monitor,
            cluster: Arc::new(Cluster::new(peers)),
            shuffle_above_rows: config.shuffle_above_rows,
            always_spills: config.always_spills,
            dedicated: FairSemaphore::new(affordable.min(4 * cores).max(2)),
            shared: FairSemaphore::new((cores + 1).min(SHARED_WORKERS_MAX).min(affordable).max(2)),
            idle: Mutex::default(),
            busy: Mutex::default(),
        });
        tokio::spawn(retire_idle_workers(Arc::downgrade(&pool)));
        pool
    }

    /// Takes the advertised addresses of this node and of the other query nodes.
    pub fn set_peers(&self, own: &str, others: &[String]) {
        *self.cluster.nodes.lock() = [&[own.to_owned()], others].concat();
    }

    /// Takes the worker whose process is `preferred`, when that is free. If there is none, or it
    /// has died, waits its turn for any.
    pub(crate) async fn lease(
        &self,
        statement: &Statement,
        preferred: Option<u32>,
    ) -> Result<Lease> {
        if let Some(lease) = self.when_released(preferred).await {
            return Ok(lease);
        }
        let _permit = self
            .shared
            .acquire(statement.query.tenant.as_str(), &statement.person)
            .await;
        let kept = {
            let mut idle = self.idle.lock();
            idle.retain(|(worker, _)| worker.process.is_alive());
            let at = idle
                .iter()
                .position(|(worker, _)| Some(worker.process.pid) == preferred);
            at.map(|at| idle.remove(at)).or_else(|| idle.pop())
        };
        let worker = match kept {
            Some((worker, _)) => worker,
            None => {
                Worker::start(
                    &self.command,
                    SHARED_LIMIT_BYTES + stack_bytes(0),
                    None,
                    &self.monitor,
                )
                .await?
            }
        };
        let (queue, returning) = mpsc::unbounded_channel();
        let mut busy = self.busy.lock();
        busy.retain(|_, queue| !queue.is_closed());
        busy.insert(worker.process.pid, queue);
        Ok(Lease {
            worker,
            returning,
            _permit,
        })
    }

    /// `None` unless the worker is busy, and outlives the steps that are ahead.
    async fn when_released(&self, process: Option<u32>) -> Option<Lease> {
        let (sender, lease) = oneshot::channel();
        self.busy.lock().get(&process?)?.send(sender).ok()?;
        lease.await.ok()
    }

    /// Statements that the worker has planned go first, since any other would plan them again.
    pub(crate) fn release(&self, mut lease: Lease) {
        if lease.worker.process.bytes() > KEPT_BYTES_MAX {
            return;
        }
        while let Ok(next) = lease.returning.try_recv() {
            match next.send(lease) {
                Ok(()) => return,
                Err(unwanted) => lease = unwanted,
            }
        }
        self.idle.lock().push((lease.worker, Instant::now()));
    }
}

/// Leaves an idle node one worker, so that it is small and yet answers at once.
async fn retire_idle_workers(pool: Weak<Pool>) {
    loop {
        tokio::time::sleep(IDLE_TIME_MAX).await;
        let Some(pool) = pool.upgrade() else { return };
        let mut idle = pool.idle.lock();
        let stale = idle
            .iter()
            .take_while(|(_, since)| since.elapsed() > IDLE_TIME_MAX)
            .count();
        let retired = stale.min(idle.len().saturating_sub(1));
        idle.drain(..retired);
    }
}
