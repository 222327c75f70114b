//! Keeps SlateDB's compactor running.
//!
//! Each flush adds a table to level 0, which holds 64, and only the compactor makes room there.
//! Once it is full, flushes wait; once 128 MiB of the log are unflushed, so do writes, and so does
//! the replay of that log when the database is next opened. Hence:
//!
//! - the compactor starts as soon as a replay stalls, and otherwise just after the opening, which
//!   would be six round trips longer if it waited for the compactor's;
//! - it is started again when it fails, and when it leaves level 0 alone, as it does for good
//!   if one of its requests is never answered.

use std::{
    collections::VecDeque,
    sync::{Arc, OnceLock},
    time::Duration,
};

use object_store::{ObjectStore, path::Path};
use slatedb::{
    CompactionFilterSupplier, CompactorBuilder, Db, VersionedManifest,
    admin::Admin,
    compactor::Compactor,
    config::{CompactionWorkerOptions, CompactorOptions},
    manifest::SsTableView,
};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::{
    damage::{CURE, Damage},
    replay::Replay,
    slate::STORE_RETRIES_MAX,
    slate_clock::SlateClock,
};
use crate::env::Permit;

/// Since the last read of the log, by when the first commits are through. Also between restarts.
const PAUSE: Duration = Duration::from_secs(2);
const LOOK_PERIOD: Duration = Duration::from_secs(5);
/// Four call for a compaction, which begins within ten seconds.
const TABLES_OVERDUE: usize = 8;
/// Under half the time in which level 0 fills up. A job that is cut short keeps what it has done.
const STALL_MAX: Duration = Duration::from_secs(90);
/// In a row. Fewer may have met bytes that were damaged on their way.
const DAMAGED_RUNS_MAX: u32 = 3;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

pub struct SlateCompactor {
    pub path: Path,
    pub objects: Arc<dyn ObjectStore>,
    pub clock: Arc<SlateClock>,
    pub filter: Arc<dyn CompactionFilterSupplier>,
    pub permit: Arc<dyn Permit>,
    /// Set once it is open.
    pub db: Arc<OnceLock<Db>>,
    pub damage: Arc<Damage>,
}

impl SlateCompactor {
    /// Until `closing`, or until this node no longer leads.
    pub async fn keep_running(self, replay: Arc<Replay>, closing: CancellationToken) {
        let restarts = async {
            replay.until_stalled(PAUSE).await;
            let mut damaged_runs = 0;
            while self.permit.wait().await.is_ok() {
                self.pass_stored_times().await;
                let compactor = StopOnDrop(self.build());
                let error = tokio::select! {
                    biased;
                    ended = compactor.0.run() => {
                        let is_damaged = ended.as_ref().is_err_and(Damage::is_shown_by);
                        damaged_runs = if is_damaged { damaged_runs + 1 } else { 0 };
                        ended.err().map(|error| self.damage.note(error).to_string())
                    }
                    () = self.until_stalled() => Some("it has made no progress".to_owned()),
                };
                tracing::warn!(
                    error,
                    "the catalog's compactor has stopped; starting it again"
                );
                if damaged_runs >= DAMAGED_RUNS_MAX {
                    tracing::error!(
                        "an object under catalog/ is damaged or missing, so the catalog is not \
                         compacted, and will soon take no more writes. {CURE}"
                    );
                }
                drop(compactor);
                sleep(PAUSE).await;
            }
        };
        let report = async {
            loop {
                let manifest = self.db.get().map(Db::manifest);
                let tables = manifest.iter().flat_map(levels_0).map(VecDeque::len).max();
                metrics::gauge!("stratum_catalog_unmerged_tables").set(tables.unwrap_or(0) as f64);
                sleep(LOOK_PERIOD).await;
            }
        };
        tokio::select! {
            biased;
            () = closing.cancelled() => {}
            () = restarts => {}
            never = report => never,
        }
    }

    fn build(&self) -> Compactor {
        CompactorBuilder::new(self.path.clone(), self.objects.clone())
            .with_options(options())
            .with_system_clock(self.clock.clone())
            .with_compaction_filter_supplier(self.filter.clone())
            .build()
    }

    /// If they cannot be read, the compactor fails too, and this is tried again.
    async fn pass_stored_times(&self) {
        let admin = Admin::builder(self.path.clone(), self.objects.clone()).build();
        if let Ok(Ok(Some(jobs))) = timeout(REQUEST_TIMEOUT, admin.read_compactions(None)).await {
            (self.clock).pass_jobs(&jobs, options().worker_heartbeat_timeout);
        }
    }

    /// Returns once the replay, or the oldest table of a level 0 that is overdue, has waited for
    /// too long.
    async fn until_stalled(&self) {
        let (mut oldest, mut since) = (None, Instant::now());
        while since.elapsed() < STALL_MAX {
            sleep(LOOK_PERIOD).await;
            let Some(manifest) = self.db.get().map(Db::manifest) else {
                continue;
            };
            let overdue = levels_0(&manifest).filter(|tables| tables.len() >= TABLES_OVERDUE);
            let now = overdue.flatten().map(|table| table.id).min();
            if now.is_none() || now != oldest {
                (oldest, since) = (now, Instant::now());
            }
        }
    }
}

/// Each family of rows has its own.
pub fn levels_0(manifest: &VersionedManifest) -> impl Iterator<Item = &VecDeque<SsTableView>> {
    manifest.segments().iter().map(|segment| segment.l0())
}

/// A compactor's tasks outlive it unless they are stopped.
struct StopOnDrop(Compactor);

impl Drop for StopOnDrop {
    fn drop(&mut self) {
        let compactor = self.0.clone();
        if let Ok(runtime) = tokio::runtime::Handle::try_current() {
            runtime.spawn(async move { compactor.stop().await.ok() });
        }
    }
}

fn options() -> CompactorOptions {
    // A look-up of a late request fetches a whole table's filter, so tables stay small.
    let worker = CompactionWorkerOptions {
        max_sst_size: 32 << 20,
        max_subcompactions: 2,
        ..Default::default()
    };
    CompactorOptions {
        worker: Some(worker),
        object_store_max_retries: STORE_RETRIES_MAX,
        ..Default::default()
    }
}
