//! The loop: plan, start what there is room for, and deal with what fails.

use std::{
    collections::HashMap,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use stratum_catalog::{Catalog, CatalogError};
use stratum_format::Identify;
use stratum_memory::job::Pool;
use stratum_model::Version;
use stratum_store::Store;
use tokio::{
    runtime::Handle,
    task::{self, JoinError, JoinSet},
};
use tokio_util::sync::CancellationToken;

use crate::{
    Config,
    backlog::Backlog,
    debt::{DebtMeter, Queue},
    error::JobError,
    planner::{Planner, Situation},
    policy::Job,
    removal::Remover,
    slots::{self, Lane, Slot},
    threads::Priority,
    watchlist::Watchlist,
    worker::{Progress, Worker},
};

/// Between plans while there is work. Each asks the leader two questions.
const PAUSE: Duration = Duration::from_millis(200);
/// While there is none, and nothing changes. The end of a day makes work by itself, as does a claim
/// that lapses.
const IDLE_PAUSE: Duration = Duration::from_secs(5);
const OUTAGE_PAUSE: Duration = Duration::from_secs(1);
/// For its jobs to take back their setbacks, which is one swap each.
const STOP_TIME_MAX: Duration = Duration::from_secs(2);

pub struct Compactor {
    worker: Worker,
    config: Config,
    identify: Identify,
    planner: Planner,
    /// `None` if its queue is not to hold writers back.
    debt: Option<DebtMeter>,
    has_queries: bool,
    watchlist: Watchlist,
    /// The first that it saw.
    first_version: Option<Version>,
    tasks: JoinSet<Result<(), JobError>>,
    running: HashMap<task::Id, Running>,
}

struct Running {
    job: Job,
    slot: Slot,
    progress: Arc<Progress>,
}

impl Running {
    fn slot(&self) -> Slot {
        let mut slot = self.slot;
        slot.wants_core = self.progress.wants_core.load(Relaxed);
        slot
    }
}

impl Compactor {
    pub fn new(catalog: Catalog, store: Store, config: Config, identify: Identify) -> Self {
        let worker = Worker::new(catalog, store, config);
        Self {
            planner: Planner::new(worker.limits, Backlog::new(config)),
            debt: Some(DebtMeter::new()),
            identify,
            has_queries: false,
            worker,
            config,
            watchlist: Watchlist::default(),
            first_version: None,
            tasks: JoinSet::new(),
            running: HashMap::new(),
        }
    }

    /// Jobs are started by estimates, within the configured memory. This lets them really hold so many
    /// `bytes` before any is stopped.
    pub fn with_peak_memory(mut self, bytes: u64) -> Self {
        self.worker.memory = Pool::new(bytes);
        self
    }

    /// Gives live jobs the priority of this runtime's threads, which decode and encode writes. They then
    /// get a third of a processor that writes would otherwise fill. That also puts them before queries, so
    /// on a node that `has_queries` they get it only while more are waiting.
    pub fn beside_writers(mut self, writers: Option<Handle>, has_queries: bool) -> Self {
        (self.worker.writers, self.has_queries) = (writers, has_queries);
        self
    }

    /// For one that has a fraction of the capacity that writers count on.
    pub(crate) fn holding_no_writer_back(mut self) -> Self {
        self.debt = None;
        self
    }

    /// Merges until cancelled. Merges that are under way then are abandoned, which loses only their
    /// work.
    pub async fn run(mut self, cancel: CancellationToken) {
        let remover = Remover::new(self.worker.clone(), self.config, self.identify);
        let work = futures::future::join(self.work(), Box::pin(remover.run()));
        cancel.run_until_cancelled(work).await;
        self.worker.catalog.report_compactor_load(None);
        self.worker.stopping.cancel();
        let all_ended = async { while self.tasks.join_next().await.is_some() {} };
        let _ = tokio::time::timeout(STOP_TIME_MAX, all_ended).await;
        self.tasks.shutdown().await;
    }

    async fn work(&mut self) {
        let mut changes = self.worker.catalog.changes();
        loop {
            changes.mark_unchanged();
            let mut pause = PAUSE;
            while let Some(ended) = self.tasks.try_join_next_with_id() {
                pause = pause.max(self.conclude(ended));
            }
            if let Err(error) = self.start_merges().await {
                tracing::debug!(%error, "cannot plan merges");
                self.worker.catalog.report_compactor_load(None);
                pause = OUTAGE_PAUSE;
            }
            metrics::gauge!("stratum_compact_merges_running").set(self.running.len() as f64);
            metrics::gauge!("stratum_compact_files_set_aside")
                .set(self.watchlist.files_set_aside() as f64);
            tokio::time::sleep(pause).await;
            if self.running.is_empty() && !self.watchlist.is_waiting() && !self.planner.is_waiting()
            {
                let _ = tokio::time::timeout(IDLE_PAUSE, changes.changed()).await;
            }
        }
    }

    async fn start_merges(&mut self) -> Result<(), CatalogError> {
        let situation = self.situation().await?;
        let first_version = *(self.first_version).get_or_insert(situation.snapshot.version());
        let keep_since = situation.snapshot.dropped_before();
        let mut plan = self.planner.plan(situation).await;
        if let Some(given_up) = plan.given_up {
            self.watchlist.note_given_up(given_up);
        }
        if self.worker.store.is_throttled() {
            // Later merges go one at a time.
            let mut has_room = (self.running.values()).all(|it| it.job.is_awaited_by_queries());
            (plan.jobs).retain(|it| it.is_awaited_by_queries() || std::mem::take(&mut has_room));
        }
        let running = self.running.values().map(Running::slot).collect();
        let (admitted, queue) = slots::admit(plan.jobs, running, self.config, plan.live_since);
        self.report(queue, plan.owed);
        for (job, slot) in admitted {
            self.planner.note_started(&job);
            let priority = match (slot.lane, &self.worker.writers) {
                (Lane::Live, Some(_)) if queue.live_rows > 0 || !self.has_queries => {
                    Priority::OfWrites
                }
                (Lane::Live, _) => Priority::Live,
                (Lane::Late, _) => Priority::Late,
                (Lane::Short | Lane::Long, _) => Priority::Background,
            };
            let progress = Arc::new(Progress {
                priority,
                wants_core: slot.wants_core.into(),
                ..Progress::default()
            });
            let running = Running {
                job: job.clone(),
                slot,
                progress: progress.clone(),
            };
            // This process may have been started because the same job ended the last.
            let is_suspect = job.inputs.iter().any(|input| {
                input.object.began < first_version && !self.watchlist.has_survived(&input.object)
            });
            let worker = self.worker.clone();
            let run = async move { worker.run(&job, keep_since, is_suspect, &progress).await };
            let task = self.tasks.spawn(run);
            self.running.insert(task.id(), running);
        }
        Ok(())
    }

    async fn situation(&mut self) -> Result<Situation, CatalogError> {
        let catalog = &self.worker.catalog;
        // In this order, another compactor's inputs are either claimed or gone.
        let mut claimed = catalog.claimed().await;
        let snapshot = catalog.recent_snapshot().await?;
        let inputs = self.running.values().flat_map(|it| &it.job.inputs);
        claimed.extend(inputs.map(|input| input.object.clone()));
        Ok(Situation {
            snapshot,
            now: catalog.clock()?.now,
            taken: claimed
                .iter()
                .chain(self.watchlist.unreadable())
                .cloned()
                .collect(),
            claimed,
        })
    }

    fn report(&mut self, queue: Queue, owed: Queue) {
        metrics::gauge!("stratum_compact_waiting_rows").set(queue.rows as f64);
        if let Some(debt) = &mut self.debt {
            let mut awaited = self
                .running
                .values()
                .filter(|it| it.job.is_awaited_by_queries());
            let is_computing = awaited.any(|it| it.progress.is_computing.load(Relaxed));
            let load = debt.measure(queue, owed, is_computing, self.config.cores);
            self.worker.catalog.report_compactor_load(Some(load));
        }
    }

    /// Returns how long to pause.
    fn conclude(&mut self, ended: Result<(task::Id, Result<(), JobError>), JoinError>) -> Duration {
        let (id, outcome) = ended.unwrap_or_else(|panic| {
            // It has left no setback.
            let inputs = self
                .running
                .get(&panic.id())
                .into_iter()
                .flat_map(|it| &it.job.inputs);
            inputs.for_each(|input| self.watchlist.set_aside(input.object.clone()));
            (panic.id(), Err(JobError::Bug(panic.to_string())))
        });
        let Some(Running { job, progress, .. }) = self.running.remove(&id) else {
            return PAUSE;
        };
        let Err(error) = outcome else {
            if let (Some(debt), Some(computing)) = (&mut self.debt, progress.computed_in.get())
                && job.is_awaited_by_queries()
            {
                debt.count_job(job.rows(), *computing);
            }
            return PAUSE;
        };
        metrics::counter!("stratum_compact_merges_total", "step" => job.name(), "outcome" => "failed")
            .increment(1);
        if let JobError::Unfetched { objects, .. } = &error {
            objects
                .iter()
                .for_each(|it| self.watchlist.note_unfetched(it));
        } else {
            self.watchlist.note_survived(&job);
        }
        if error.is_passing() {
            tracing::warn!(%error, "a merge failed, and will be tried again");
            return OUTAGE_PAUSE;
        }
        if let Some(culprit) = error.culprit() {
            tracing::error!(%error, "merging goes on without that file, which stays in the catalog");
            let is_undecodable = matches!(error, JobError::Format(_)) && error.damaged().is_some();
            metrics::counter!("stratum_store_lost_reads_total").increment(is_undecodable.into());
            self.watchlist.set_aside(culprit.clone());
        }
        PAUSE
    }
}
