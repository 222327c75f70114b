//! The loop: plan, start what there is room for, and deal with what fails.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use stratum_catalog::{Catalog, CatalogError};
use stratum_memory::job::Pool;
use stratum_model::Version;
use stratum_store::Store;
use tokio::{
    task::{self, JoinError, JoinSet},
    time::Instant,
};
use tokio_util::sync::CancellationToken;

use crate::{
    Config, RetentionRule,
    backlog::Backlog,
    error::JobError,
    policy::{self, Job},
    slots::{self, Slot},
    watchlist::Watchlist,
    worker::Worker,
};

/// Between plans while there is work. Each asks the leader two questions.
const PAUSE: Duration = Duration::from_millis(200);
/// While there is none, and nothing changes. The end of a day makes work by itself, as does a claim
/// that lapses.
const IDLE_PAUSE: Duration = Duration::from_secs(5);
const OUTAGE_PAUSE: Duration = Duration::from_secs(1);

pub struct Compactor {
    worker: Worker,
    config: Config,
    backlog: Arc<Backlog>,
    watchlist: Watchlist,
    /// The first that it saw.
    first_version: Option<Version>,
    tasks: JoinSet<Result<(), JobError>>,
    running: HashMap<task::Id, Running>,
}

struct Running {
    job: Job,
    slot: Slot,
    wants_core: Arc<AtomicBool>,
}

impl Running {
    fn slot(&self) -> Slot {
        let mut slot = self.slot;
        slot.wants_core = self.wants_core.load(Relaxed);
        slot
    }
}

impl Compactor {
    pub fn new(catalog: Catalog, store: Store, config: Config) -> Self {
        let worker = Worker::new(catalog, store, config);
        let backlog = Arc::new(Backlog::new(config));
        Self {
            worker,
            config,
            backlog,
            watchlist: Watchlist::default(),
            first_version: None,
            tasks: JoinSet::new(),
            running: HashMap::new(),
        }
    }

    /// Has first merges sort rows into retention classes. Rows that are merged already keep theirs.
    pub fn with_retention_rules(mut self, rules: Vec<RetentionRule>) -> Self {
        self.worker.rules = rules.into();
        self
    }

    /// Jobs are started by estimates, within the configured memory. This lets them really hold so many
    /// `bytes` before any is stopped.
    pub fn with_peak_memory(mut self, bytes: u64) -> Self {
        self.worker.memory = Pool::new(bytes);
        self
    }

    /// Merges until cancelled. Merges that are under way then are abandoned, which loses only their
    /// work.
    pub async fn run(mut self, cancel: CancellationToken) {
        cancel.run_until_cancelled(self.work()).await;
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
            match self.start_merges().await {
                // With very many files, planning must not take a core of its own.
                Ok(planning) => pause = pause.max(planning * 4),
                Err(error) => {
                    tracing::debug!(%error, "cannot plan merges");
                    pause = OUTAGE_PAUSE;
                }
            }
            metrics::gauge!("stratum_compact_merges_running").set(self.running.len() as f64);
            metrics::gauge!("stratum_compact_files_set_aside")
                .set(self.watchlist.files_set_aside() as f64);
            tokio::time::sleep(pause).await;
            if self.running.is_empty() && !self.watchlist.is_waiting() {
                let _ = tokio::time::timeout(IDLE_PAUSE, changes.changed()).await;
            }
        }
    }

    /// Returns how long the policy took.
    async fn start_merges(&mut self) -> Result<Duration, CatalogError> {
        let catalog = &self.worker.catalog;
        // In this order, another compactor's inputs are either claimed or gone.
        let mut claimed = catalog.claimed().await;
        let snapshot = catalog.recent_snapshot().await?;
        let (now, keep_since, limits) = (
            catalog.clock()?.now,
            snapshot.dropped_before(),
            self.worker.limits,
        );
        let first_version = *self.first_version.get_or_insert(snapshot.version());
        claimed.extend(
            self.running
                .values()
                .flat_map(|merge| &merge.job.inputs)
                .map(|input| input.object.clone()),
        );

        let started = Instant::now();
        let (backlog, mut watchlist) = (self.backlog.clone(), std::mem::take(&mut self.watchlist));
        let planning = task::spawn_blocking(move || {
            let mut observer = watchlist.observe(&claimed);
            let streams = backlog.unsettled(&snapshot, now, &observer);
            let jobs = streams
                .iter()
                .flat_map(|files| policy::plan(files, now, limits, &mut observer))
                .collect();
            drop(observer);
            // One that is claimed is having its last try.
            watchlist.note_given_up(&backlog.set_aside(&streams, now) - &claimed);
            (watchlist, jobs)
        });
        let jobs;
        (self.watchlist, jobs) = planning.await.unwrap_or_default();

        for (job, slot) in slots::admit(
            jobs,
            self.running.values().map(Running::slot).collect(),
            self.config,
        ) {
            let wants_core = Arc::new(AtomicBool::new(slot.wants_core));
            let running = Running {
                job: job.clone(),
                slot,
                wants_core: wants_core.clone(),
            };
            // This process may have been started because the same job ended the last.
            let is_suspect = job.inputs.iter().any(|input| {
                input.object.began < first_version && !self.watchlist.has_survived(&input.object)
            });
            let worker = self.worker.clone();
            let run = async move { worker.run(&job, keep_since, is_suspect, &wants_core).await };
            let task = self.tasks.spawn(run);
            self.running.insert(task.id(), running);
        }
        Ok(started.elapsed())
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
        let (Some(Running { job, .. }), Err(error)) = (self.running.remove(&id), outcome) else {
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
