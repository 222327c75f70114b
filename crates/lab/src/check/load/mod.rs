//! The clients: they write and read without regard to faults, and record every exchange.

mod export;
mod flood;
mod followers;
mod readers;
mod target;
mod writers;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tokio::sync::Semaphore;
use tokio::time::MissedTickBehavior;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use super::batch::Batch;
use super::history::{Event, Moment, Recorder, Settings, Status};
use super::plan::Scenario;
pub use target::Target;

/// Writes, or rounds of questions, under way at once. Beyond it the load waits, as a client's full queue would.
const UNDER_WAY_MAX: usize = 256;
const ROUNDS_PER_SECOND: f64 = 6.0;

pub struct Load {
    pub recorder: Recorder,
    pub settings: Settings,
    targets: Vec<Target>,
    ledger: Mutex<Ledger>,
    stop: CancellationToken,
    tasks: TaskTracker,
}

/// What the clients remember, to choose what to do next. The judge never sees it.
struct Ledger {
    /// By id, each with the moment after which its fate is no longer expected to change.
    batches: Vec<(Batch, Moment)>,
    acked_records: u64,
    retention_s: f64,
    /// For each node, when the last write that it acked began, and the last query that it answered afresh.
    last_served: Vec<[Moment; 2]>,
}

impl Load {
    pub fn new(recorder: Recorder, settings: Settings, targets: Vec<Target>) -> Arc<Self> {
        recorder.record(Event::Began(settings.clone()));
        let last_served = vec![[f64::MIN; 2]; targets.len()];
        let ledger = Ledger { batches: Vec::new(), acked_records: 0, retention_s: settings.retention_s, last_served };
        let (stop, tasks) = (CancellationToken::new(), TaskTracker::new());
        Arc::new(Self { recorder, settings, targets, ledger: Mutex::new(ledger), stop, tasks })
    }

    pub fn start(self: &Arc<Self>, records_per_second: f64) {
        self.repeat(records_per_second / writers::RECORDS_MEAN, 1, Self::write_something);
        self.repeat(ROUNDS_PER_SECOND, 2, Self::read_something);
        // The other scenarios hold times and rates to limits that were set for the load above.
        if self.settings.scenario == Scenario::Mixed {
            self.repeat(0.25, 3, Self::follow_tail);
            self.repeat(0.5, 4, Self::turn_pages);
            self.repeat(1.0, 5, Self::join_something);
        }
    }

    /// Returns once every exchange has ended and been recorded.
    pub async fn stop(&self) {
        self.stop.cancel();
        self.tasks.close();
        self.tasks.wait().await;
    }

    /// Starts work at a steady rate, however slow the last was: a stuck node must not take the load off the others.
    fn repeat<F>(self: &Arc<Self>, per_second: f64, stream: u64, work: fn(Arc<Self>, SmallRng) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let load = self.clone();
        let mut seeds = SmallRng::seed_from_u64(self.settings.seed << 8 | stream);
        let room = Arc::new(Semaphore::new(UNDER_WAY_MAX));
        let mut ticks = tokio::time::interval(Duration::from_secs_f64(1.0 / per_second));
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        self.tasks.spawn(async move {
            while load.stop.run_until_cancelled(ticks.tick()).await.is_some() {
                let Ok(permit) = room.clone().try_acquire_owned() else { continue };
                let work = work(load.clone(), SmallRng::from_rng(&mut seeds));
                load.tasks.spawn(async move { (work.await, permit) });
            }
        });
    }

    pub fn acked_records(&self) -> u64 {
        self.ledger.lock().acked_records
    }

    /// The nodes that have not both acked and answered something begun after `moment`.
    pub fn idle_since(&self, moment: Moment) -> Vec<usize> {
        let last_served = &self.ledger.lock().last_served;
        (0..last_served.len()).filter(|node| last_served[*node].iter().any(|last| *last < moment)).collect()
    }

    /// Announces a retention that the next pocket of late records falls outside of, and returns it.
    pub fn shorten_retention(&self) -> Duration {
        const SHORTEST_S: f64 = 6.0 * 3600.0;
        let mut ledger = self.ledger.lock();
        ledger.retention_s = (ledger.retention_s * 0.75).max(SHORTEST_S).min(ledger.retention_s).floor();
        self.recorder.record(Event::Retention { at: self.recorder.now(), seconds: ledger.retention_s });
        Duration::from_secs_f64(ledger.retention_s)
    }

    /// From the first node to answer that knows of a leader: one that is starting reports zeros.
    pub async fn status(&self) -> Option<Status> {
        let statuses = futures::future::select_ok(self.targets.iter().map(|target| {
            Box::pin(async { target.client.status().await.ok().filter(|status| status.leader.is_some()).ok_or(()) })
        }));
        let status = tokio::time::timeout(Duration::from_secs(2), statuses).await.ok()?.ok()?.0;
        let crate::client::Status { snapshot, files, bytes, rows, compaction_backlog, leader, .. } = status;
        Some(Status { snapshot, files, bytes, rows, compaction_backlog, leader })
    }

    fn any_node(&self, rng: &mut SmallRng) -> usize {
        rng.random_range(0..self.targets.len())
    }
}

pub async fn sleep(seconds: f64) {
    tokio::time::sleep(Duration::from_secs_f64(seconds)).await;
}
