//! One merge: claim, get, rewrite, put, swap.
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
use stratum_format::{
    EncodedFile, FormatError, MergeOptions, merge_files, merge_indexes, merge_rollups, sample_times,
};
use stratum_model::{DAY, Entry, Kind, Nanos, ObjectName, SECOND, TimeRange};
use stratum_store::{Store, StoreError};
use stratum_summary::{is_worth_summarizing, merge_and_summarize, merge_summaries};
use tokio::sync::Semaphore;

use crate::policy::{Cuts, Job, Limits, Step, should_cut};

/// Enough to fetch a first merge in a round trip or two, and few enough to leave the network to
/// queries.
const TRANSFERS_IN_FLIGHT_MAX: usize = 64;
const TRANSFER_BYTES_IN_FLIGHT_MAX: u64 = 64 << 20;
const TIMES_SAMPLED: u64 = 1_000;

#[derive(Debug, thiserror::Error)]
pub(crate) enum MergeError {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Catalog(#[from] CatalogError),
    #[error(transparent)]
    Format(#[from] FormatError),
    #[error("{0}, which is a bug in Stratum")]
    Bug(String),
    #[error("could not start a thread: {0}")]
    Thread(#[from] std::io::Error),
}

impl MergeError {
    /// The input that cannot be read, if that is the trouble.
    pub fn culprit(&self) -> Option<&ObjectName> {
        match self {
            Self::Store(StoreError::Missing(object) | StoreError::Damaged(object))
            | Self::Format(
                FormatError::Damaged { object, .. }
                | FormatError::TooNew { object, .. }
                | FormatError::TooOld { object, .. },
            ) => Some(object),
            _ => None,
        }
    }

    /// Whether it comes from an outage, and not from these inputs.
    pub fn is_passing(&self) -> bool {
        matches!(self, Self::Store(_) | Self::Catalog(_) | Self::Thread(_))
            && self.culprit().is_none()
    }
}

#[derive(Clone)]
pub(crate) struct Merger {
    pub catalog: Catalog,
    pub store: Store,
    pub limits: Limits,
    pub cores: Arc<Semaphore>,
}

impl Merger {
    /// Losing the job to another compactor is no error. Nor is a damaged index or rollup, which can
    /// be made again.
    ///
    /// `wants_core` is set when its inputs are here, and cleared when its outputs are made.
    pub async fn merge(
        &self,
        job: &Job,
        keep_since: Nanos,
        wants_core: &AtomicBool,
    ) -> Result<(), MergeError> {
        let outcome = self.rewrite_and_swap(job, keep_since, wants_core).await;
        let culprit = outcome.as_ref().err().filter(|error| {
            !matches!(
                error,
                MergeError::Format(FormatError::TooNew { .. } | FormatError::TooOld { .. })
            )
        });
        let culprit = culprit.and_then(MergeError::culprit);
        match job
            .inputs
            .iter()
            .find(|input| job.step == Step::Derived && Some(&input.object) == culprit)
        {
            Some(damaged) => Ok(self.catalog.uncover(damaged).await?),
            None => outcome,
        }
    }

    async fn rewrite_and_swap(
        &self,
        job: &Job,
        keep_since: Nanos,
        wants_core: &AtomicBool,
    ) -> Result<(), MergeError> {
        let Some(_claim) = self.catalog.claim(job.inputs.clone()).await else {
            return Ok(());
        };
        let inputs = self.get(job).await?;
        let rate = self.rows_per_second(job).await?;
        let (limits, owned_job) = (self.limits, job.clone());
        wants_core.store(true, Relaxed);
        let core = self.cores.acquire().await;
        let (outputs, summarizes) = in_background(job.step, move || {
            let job = &owned_job;
            let summarizes =
                job.must_summarize() || job.may_summarize() && is_worth_summarizing(&inputs, rate)?;
            let outputs = rewrite(job, &inputs, keep_since, summarizes.then_some(rate), limits)?;
            Ok::<_, FormatError>((outputs, summarizes))
        })
        .await??;
        drop(core);
        wants_core.store(false, Relaxed);
        let outputs = self.put(job, outputs, summarizes).await?;
        if job.step != Step::Derived {
            check_rows(job, &outputs, keep_since)?;
        }

        let (files, bytes) = (
            outputs.len(),
            outputs.iter().map(|output| output.bytes).sum(),
        );
        let kept = outputs
            .iter()
            .filter(|output| output.object.kind == Kind::Data);
        let dropped = job
            .rows()
            .saturating_sub(kept.map(|output| output.rows).sum());
        if job.step != Step::Derived && dropped > 0 {
            tracing::info!(
                rows = dropped,
                "a merge leaves out rows that expired a grace ago"
            );
        }
        let outcome = match self.catalog.swap(job.inputs.clone(), outputs).await? {
            SwapOutcome::Swapped => "swapped",
            SwapOutcome::InputsGone | SwapOutcome::BelowFloor => "overtaken",
        };
        let step = job.step.name();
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

    /// How fast the store has taken rows on the days of a job that may summarize. A job of late rows
    /// could not tell from its own how dense their neighbours are.
    async fn rows_per_second(&self, job: &Job) -> Result<f64, CatalogError> {
        if !job.may_summarize() && !job.must_summarize() {
            return Ok(0.0);
        }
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

    async fn put(
        &self,
        job: &Job,
        outputs: Vec<EncodedFile>,
        summarizes: bool,
    ) -> Result<Vec<Entry>, MergeError> {
        let tenant = &job.inputs[0].object.tenant;
        let merges = job
            .inputs
            .iter()
            .map(|input| input.merges)
            .max()
            .unwrap_or(0)
            .saturating_add(1);
        // The policy knows the outputs of one merge by their common `began`.
        let began = self.catalog.new_object(tenant, Kind::Data)?.began;
        let put = |output: EncodedFile| async move {
            let object = ObjectName {
                began,
                ..self.catalog.new_object(tenant, output.kind)?
            };
            self.store.put(&object, output.bytes.clone()).await?;
            Ok(Entry {
                merges,
                covered: output.kind == Kind::Data,
                summarized: output.kind == Kind::Data && summarizes,
                ..output.entry(object)
            })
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

fn rewrite(
    job: &Job,
    inputs: &[(Arc<Entry>, Bytes)],
    keep_since: Nanos,
    summarize_at_rate: Option<f64>,
    limits: Limits,
) -> Result<Vec<EncodedFile>, FormatError> {
    match job.inputs[0].object.kind {
        Kind::Index => return merge_indexes(inputs, should_cut(job, limits)),
        Kind::Rollup => return merge_rollups(inputs, should_cut(job, limits)),
        Kind::Summary => return merge_summaries(inputs, should_cut(job, limits)),
        Kind::Data => {}
    }
    let cuts = Cuts::new(job, sample_times(inputs, TIMES_SAMPLED)?, limits);
    let window_of = &|time| cuts.window_of(time);
    let options = &MergeOptions {
        keep_since,
        window_of,
        file_bytes_max: cuts.file_bytes_max,
    };
    match summarize_at_rate {
        Some(rows_per_second) => merge_and_summarize(inputs, options, rows_per_second),
        None => merge_files(inputs, options),
    }
}

/// The last defence against a merge that loses or repeats rows.
fn check_rows(job: &Job, outputs: &[Entry], keep_since: Nanos) -> Result<(), MergeError> {
    let unexpired = job
        .inputs
        .iter()
        .filter(|input| input.times.hull().min >= keep_since);
    let written = outputs
        .iter()
        .filter(|output| output.object.kind == Kind::Data)
        .map(|output| output.rows)
        .sum();
    if (unexpired.map(|input| input.rows).sum()..=job.rows()).contains(&written) {
        return Ok(());
    }
    Err(MergeError::Bug(format!(
        "a merge of {} rows wrote {written}",
        job.rows()
    )))
}

/// Runs `work` on a new thread of lower priority than queries and writes.
///
/// Not on Tokio's blocking pool: a thread cannot get its priority back, and shutdown would wait for
/// a long merge.
async fn in_background<T: Send + 'static>(
    step: Step,
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, MergeError> {
    let (sender, receiver) = tokio::sync::oneshot::channel();
    std::thread::Builder::new()
        .name("merge".into())
        .spawn(move || {
            // Starving first merges would slow the very queries that starve them, so their priority
            // is only a little lower.
            lower_priority(if step == Step::First { 2 } else { 8 });
            let _ = sender.send(work());
        })?;
    receiver
        .await
        .map_err(|_| MergeError::Bug("a merge panicked".into()))
}

/// Only Linux keeps a niceness for each thread.
#[expect(unsafe_code, reason = "nix has no wrapper for nice")]
fn lower_priority(niceness: i32) {
    if cfg!(target_os = "linux") {
        // SAFETY: it takes an integer and touches no memory.
        unsafe { nix::libc::nice(niceness) };
    }
}

#[cfg(test)]
mod tests {
    use stratum_model::TimeRange;

    use super::*;
    use crate::policy::made_up_file;

    #[test]
    fn a_merge_may_lose_rows_only_of_inputs_that_have_begun_to_expire_and_gain_none() {
        let file = |rows, min| Entry {
            rows,
            times: TimeRange { min, max: 200 }.into(),
            ..made_up_file(0, 0)
        };
        let job = Job {
            step: Step::First,
            inputs: vec![file(10, 100).into(), file(5, 150).into()],
        };
        let mut index = file(1000, 100);
        index.object.kind = Kind::Index;
        let allowed = |keep_since| {
            let passes = |&rows: &u64| {
                check_rows(
                    &job,
                    &[file(1, 100), file(rows - 1, 100), index.clone()],
                    keep_since,
                )
                .is_ok()
            };
            (1..20).filter(passes).collect::<Vec<_>>()
        };
        assert_eq!(allowed(100), [15]);
        assert_eq!(allowed(101), Vec::from_iter(5..=15));
    }
}
