//! One job: claim, get, compute, put, swap.
//!
//! It may stop at any point. Until the swap its outputs are orphans, which the catalog's collector
//! deletes.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use stratum_catalog::{Catalog, CatalogError, SwapOutcome};
use stratum_format::FormatError;
use stratum_model::{DAY, Entry, Kind, Nanos, SECOND, TimeRange};
use stratum_store::{Store, StoreError};
use tokio::{sync::Semaphore, time::Instant};

use crate::{
    RetentionRule,
    derive::{derive, described_anew},
    error::JobError,
    merge::{Output, check_rows, merge},
    policy::{Job, Limits, Step},
};

/// Enough to fetch a first merge in a round trip or two, and few enough to leave the network to
/// queries.
const TRANSFERS_IN_FLIGHT_MAX: usize = 64;
const TRANSFER_BYTES_IN_FLIGHT_MAX: u64 = 64 << 20;

#[derive(Clone)]
pub(crate) struct Worker {
    pub catalog: Catalog,
    pub store: Store,
    pub limits: Limits,
    pub cores: Arc<Semaphore>,
    pub rules: Arc<[RetentionRule]>,
}

impl Worker {
    /// Losing the job to another compactor is no error. Nor is a damaged index, rollup or summary,
    /// which can be made again.
    ///
    /// `wants_core` is set when its inputs are here, and cleared when its outputs are made.
    pub async fn run(
        &self,
        job: &Job,
        keep_since: Nanos,
        wants_core: &AtomicBool,
    ) -> Result<(), JobError> {
        let outcome = self.compute_and_swap(job, keep_since, wants_core).await;
        let damaged = outcome.as_ref().err().and_then(JobError::damaged);
        let mut derived = job.inputs.iter().filter(|_| job.step == Step::Derived);
        match derived.find(|input| Some(&input.object) == damaged) {
            Some(damaged) => Ok(self.catalog.rederive(damaged).await?),
            None => outcome,
        }
    }

    async fn compute_and_swap(
        &self,
        job: &Job,
        keep_since: Nanos,
        wants_core: &AtomicBool,
    ) -> Result<(), JobError> {
        let Some(_claim) = self.catalog.claim(job.inputs.clone()).await else {
            return Ok(());
        };
        let outputs = match job.step {
            Step::Replace => Vec::new(),
            _ => self.compute(job, keep_since, wants_core).await?,
        };
        let mut entries = self.put(job, outputs).await?;
        let (files, bytes) = (entries.len(), entries.iter().map(|it| it.bytes).sum());
        match job.step {
            Step::First | Step::Grow | Step::Settle => check_rows(job, &entries, keep_since)?,
            Step::Summarize | Step::Rederive | Step::Replace => entries.extend(described_anew(job)),
            Step::Derived => {}
        }
        let outcome = match self.catalog.swap(job.inputs.clone(), entries).await? {
            SwapOutcome::Swapped => "swapped",
            SwapOutcome::InputsGone | SwapOutcome::BelowFloor => "overtaken",
        };
        let step = job.name();
        tracing::debug!(
            step,
            outcome,
            inputs = job.inputs.len(),
            outputs = files,
            bytes,
            "merged"
        );
        metrics::counter!("stratum_compact_merges_total", "step" => step, "outcome" => outcome)
            .increment(1);
        metrics::counter!("stratum_compact_rows_total", "step" => step).increment(job.rows());
        metrics::counter!("stratum_compact_written_bytes_total", "step" => step).increment(bytes);
        Ok(())
    }

    async fn compute(
        &self,
        job: &Job,
        keep_since: Nanos,
        wants_core: &AtomicBool,
    ) -> Result<Vec<Output>, JobError> {
        let inputs = self.get(job).await?;
        let rate = match job.step {
            Step::Summarize | Step::Rederive => Some(self.rows_per_second(job).await?),
            _ => None,
        };
        let (limits, rules, job) = (self.limits, self.rules.clone(), job.clone());
        wants_core.store(true, Relaxed);
        let _core = self.cores.acquire().await;
        let (step, started) = (job.name(), Instant::now());
        let outputs = in_background(job.step, move || -> Result<_, FormatError> {
            match rate {
                Some(rows_per_second) => derive(&job, &inputs, keep_since, rows_per_second),
                None => merge(&job, &inputs, keep_since, &rules, limits),
            }
        });
        let outputs = outputs.await??;
        wants_core.store(false, Relaxed);
        metrics::histogram!("stratum_compact_job_seconds", "step" => step)
            .record(started.elapsed());
        Ok(outputs)
    }

    /// How fast the store has taken rows on the job's day. A job of late rows could not tell from its
    /// own how dense their neighbours are.
    async fn rows_per_second(&self, job: &Job) -> Result<f64, CatalogError> {
        let (first, snapshot) = (&job.inputs[0], self.catalog.snapshot(None).await?);
        let day = TimeRange::window(first.times.hull().min, DAY);
        let (mut rows, mut times) = (0, TimeRange::EMPTY);
        for file in snapshot.entries(&first.object.tenant, first.signal, Kind::Data, day) {
            (rows, times) = (rows + file.rows, times.hull(file.times.hull()));
        }
        Ok(rows as f64 / (times.max.abs_diff(times.min) as f64 / SECOND as f64).max(1.0))
    }

    async fn get(&self, job: &Job) -> Result<Vec<(Arc<Entry>, Bytes)>, StoreError> {
        let get = |input: Arc<Entry>| async move {
            let bytes = self.store.get(&input.object, input.bytes).await?;
            Ok((input, bytes))
        };
        let in_flight = transfers_in_flight(job.bytes() / job.inputs.len() as u64);
        stream::iter(job.inputs.clone())
            .map(get)
            .buffer_unordered(in_flight)
            .try_collect()
            .await
    }

    async fn put(&self, job: &Job, outputs: Vec<Output>) -> Result<Vec<Entry>, JobError> {
        let tenant = &job.inputs[0].object.tenant;
        let put = |output: Output| async move {
            let object = self.catalog.new_object(tenant, output.file.kind)?;
            self.store.put(&object, output.file.bytes.clone()).await?;
            Ok(output.entry(object))
        };
        let in_flight = transfers_in_flight(job.bytes() / outputs.len().max(1) as u64);
        stream::iter(outputs)
            .map(put)
            .buffer_unordered(in_flight)
            .try_collect()
            .await
    }
}

fn transfers_in_flight(bytes_each: u64) -> usize {
    ((TRANSFER_BYTES_IN_FLIGHT_MAX / bytes_each.max(1)) as usize).clamp(2, TRANSFERS_IN_FLIGHT_MAX)
}

/// Runs `work` on a new thread of lower priority than queries and writes.
///
/// Not on Tokio's blocking pool: a thread cannot get its priority back, and shutdown would wait for
/// a long merge.
async fn in_background<T: Send + 'static>(
    step: Step,
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, JobError> {
    let (sender, receiver) = tokio::sync::oneshot::channel();
    std::thread::Builder::new()
        .name("merge".into())
        .spawn(move || {
            // Starving first merges or summaries would slow the very queries that starve them, so
            // their priority is only a little lower.
            lower_priority(if step <= Step::Summarize { 2 } else { 8 });
            let _ = sender.send(work());
        })?;
    receiver
        .await
        .map_err(|_| JobError::Bug("a merge panicked".into()))
}

/// Only Linux keeps a niceness for each thread.
#[expect(unsafe_code, reason = "nix has no wrapper for nice")]
fn lower_priority(niceness: i32) {
    if cfg!(target_os = "linux") {
        // SAFETY: it takes an integer and touches no memory.
        unsafe { nix::libc::nice(niceness) };
    }
}
