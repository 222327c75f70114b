//! The clients: they write and read without regard to faults, and record every exchange.

mod analysts;
mod export;
mod flight;
mod flood;
mod followers;
mod lines;
mod outsiders;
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
use super::caller::Caller;
use super::history::{Event, Moment, Recorder, Settings, Status};
use crate::client::{self, Holdings};
pub use target::Target;

/// Writes, or rounds of questions, under way at once. Beyond it the load waits, as a client's full queue would.
const UNDER_WAY_MAX: usize = 256;
const ROUNDS_PER_SECOND: f64 = 6.0;
/// Of the owner's rates, the share that the neighbour adds.
const NEIGHBOUR_SHARE: f64 = 0.125;

pub struct Load {
    pub recorder: Recorder,
    pub settings: Settings,
    targets: Vec<Target>,
    ledger: Mutex<Ledger>,
    /// The clients of a second tenant, who stop with these.
    neighbour: Option<Arc<Load>>,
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
        let (stop, tasks) = (CancellationToken::new(), TaskTracker::new());
        let tenant = |recorder, targets: Vec<_>, settings: Settings, neighbour| {
            let (last_served, retention_s) = (vec![[f64::MIN; 2]; targets.len()], settings.retention_s);
            let ledger = Mutex::new(Ledger { batches: Vec::new(), acked_records: 0, retention_s, last_served });
            Arc::new(Self { recorder, settings, targets, ledger, neighbour, stop: stop.clone(), tasks: tasks.clone() })
        };
        if !settings.has_tenants {
            return tenant(recorder, targets, settings, None);
        }
        let targets_of = |caller| targets.iter().map(|target| target.as_caller(caller)).collect();
        let unlike = Settings { seed: !settings.seed, ..settings };
        let neighbour = tenant(recorder.for_neighbour(), targets_of(Caller::Neighbour), unlike, None);
        tenant(recorder, targets_of(Caller::Owner), settings, Some(neighbour))
    }

    /// Each kind of client has a random stream of its own, so that a new one leaves the others' choices as they were.
    pub fn start(self: &Arc<Self>, records_per_second: f64) {
        let writes_per_second = records_per_second / writers::RECORDS_MEAN;
        self.repeat(writes_per_second, 1, Self::write_something);
        self.repeat(ROUNDS_PER_SECOND, 2, Self::read_something);
        let Some(neighbour) = &self.neighbour else { return };
        self.repeat(0.25, 3, Self::follow_tail);
        self.repeat(0.5, 4, Self::turn_pages);
        self.repeat(1.0, 5, Self::join_something);
        self.repeat(1.5, 6, Self::read_otherwise);
        self.repeat(0.5, 7, Self::join_widely);
        self.repeat(0.5, 8, Self::ask_as_others);
        self.repeat(0.5, 9, Self::write_wrongly);
        self.repeat(0.5, 10, Self::copy_to_neighbour);
        self.repeat(1.5, 11, Self::look_back_from_now);
        neighbour.repeat(writes_per_second * NEIGHBOUR_SHARE, 1, Self::write_something);
        neighbour.repeat(ROUNDS_PER_SECOND * NEIGHBOUR_SHARE, 2, Self::read_something);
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
        let longer = self.ledger.lock().retention_s;
        let seconds = (longer * 0.75).max(SHORTEST_S).min(longer).floor();
        self.tenants().for_each(|tenant| tenant.ledger.lock().retention_s = seconds);
        self.recorder.record(Event::Retention { at: self.recorder.now(), seconds });
        Duration::from_secs_f64(seconds)
    }

    /// Counts the owner's data alone.
    pub async fn status(&self) -> Option<Status> {
        self.status_of(|_| None).await
    }

    pub async fn status_of_all_tenants(&self) -> Option<Status> {
        self.status_of(|status| status.all_tenants).await
    }

    /// From the first node to answer that knows of a leader: one that is starting reports zeros.
    async fn status_of(&self, wider: fn(&client::Status) -> Option<Holdings>) -> Option<Status> {
        let statuses = futures::future::select_ok(self.targets.iter().map(|target| {
            Box::pin(async { target.client.status().await.ok().filter(|status| status.leader.is_some()).ok_or(()) })
        }));
        let status = tokio::time::timeout(Duration::from_secs(2), statuses).await.ok()?.ok()?.0;
        let own = Holdings { files: status.files, bytes: status.bytes, rows: status.rows };
        let Holdings { files, bytes, rows } = wider(&status).unwrap_or(own);
        let client::Status { snapshot, compaction_backlog, leader, .. } = status;
        Some(Status { snapshot, files, bytes, rows, compaction_backlog, leader })
    }

    fn tenants(&self) -> impl Iterator<Item = &Self> {
        std::iter::once(self).chain(self.neighbour.as_deref())
    }

    fn any_node(&self, rng: &mut SmallRng) -> usize {
        rng.random_range(0..self.targets.len())
    }
}

pub async fn sleep(seconds: f64) {
    tokio::time::sleep(Duration::from_secs_f64(seconds)).await;
}
