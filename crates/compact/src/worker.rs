//! One job: claim, get, compute, put, swap.
//!
//! It may stop at any point. Until the swap its outputs are orphans, which the catalog's collector
//! deletes. One that outgrows its memory or fails on its inputs leaves a setback in their entries, so
//! that the next is smaller.

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicBool, Ordering::Relaxed},
};

use bytes::Bytes;
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use parking_lot::Mutex;
use stratum_catalog::{Catalog, CatalogError, Level, SwapOutcome};
use stratum_format::FormatError;
use stratum_memory::job::{Account, Pool};
use stratum_model::{DAY, Entry, Kind, Nanos, ObjectName, Setback, TimeRange};
use stratum_store::{Store, StoreError};
use stratum_summary::SummaryOptions;
use tokio::{
    sync::Semaphore,
    time::{Duration, Instant},
};
use tokio_util::sync::CancellationToken;

use crate::{
    Config, check_object,
    derive::{derive, described_anew},
    error::JobError,
    merge::{Output, check_rows, merge},
    policy::{Job, Limits, Setbacks, Step, wants_timeline},
    threads::{Priority, side_by_side},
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
    /// For other jobs and for live ones, which outrank those and so need not wait for them.
    pub cores: Arc<[Semaphore; 2]>,
    /// What its jobs really hold.
    pub memory: Arc<Pool>,
    /// Whose threads have the priority of writes, on a node that takes any.
    pub writers: Option<tokio::runtime::Handle>,
    /// Ends its jobs, which then take back the setbacks that they recorded in case.
    pub stopping: CancellationToken,
}

/// What a running job and its compactor tell each other.
#[derive(Default)]
pub(crate) struct Progress {
    pub priority: Priority,
    /// Set when its inputs are here at the latest, and cleared when its outputs are made.
    pub wants_core: AtomicBool,
    pub is_computing: AtomicBool,
    /// On all its threads together.
    pub computed_in: OnceLock<Duration>,
}

impl Worker {
    pub fn new(catalog: Catalog, store: Store, config: Config) -> Self {
        Self {
            catalog,
            store,
            limits: Limits::within(config.memory_bytes),
            cores: Arc::new([config.cores; 2].map(Semaphore::new)),
            memory: Pool::new(config.memory_bytes),
            writers: None,
            stopping: CancellationToken::new(),
        }
    }

    /// Losing the job to another compactor is no error. Nor is a damaged index, rollup or summary,
    /// which can be made again.
    ///
    /// A job `is_suspect` if it may have killed a compactor.
    pub async fn run(
        &self,
        planned: &Job,
        keep_since: Nanos,
        is_suspect: bool,
        progress: &Progress,
    ) -> Result<(), JobError> {
        let Some(_claim) = self.catalog.claim(planned.inputs.clone()).await else {
            return Ok(());
        };
        let setbacks = Setbacks::new(self.limits, self.catalog.clock()?.now);
        let mut job = planned.clone();
        let in_case = is_suspect.then(|| setbacks.after(planned, false));
        let outcome = self.compute_and_swap(&mut job, keep_since, in_case, progress);
        let outcome = self.stopping.run_until_cancelled(outcome).await;
        let error = match outcome {
            Some(Ok(())) => return Ok(()),
            Some(Err(error)) => error,
            None => return Ok(self.acquit(&mut job, planned).await?),
        };
        if error.is_setback() {
            let setback = setbacks.after(planned, true);
            self.set_back(&mut job, |_| setback).await?;
            let (step, inputs, first) = (job.name(), job.inputs.len(), &job.inputs[0].object);
            tracing::warn!(step, inputs, %first, %error, "a job failed, and will not be tried again as it was");
        } else {
            self.acquit(&mut job, planned).await?;
        }
        let mut derived = job.inputs.iter().filter(|_| job.step == Step::Derived);
        match derived.find(|input| Some(&input.object) == error.damaged()) {
            Some(damaged) => Ok(self.catalog.rederive(damaged).await?),
            None => Err(error),
        }
    }

    /// Takes back the setback of a job that has killed nothing.
    async fn acquit(&self, job: &mut Job, planned: &Job) -> Result<(), CatalogError> {
        if job.inputs != planned.inputs {
            // A flushed file keeps some setback, or a tail would take it for new.
            let before = |place: usize| planned.inputs[place].setback.unwrap_or_default();
            self.set_back(job, before).await?;
        }
        Ok(())
    }

    /// Gives the input at each place its `setback`. False if another compactor has taken them.
    async fn set_back(
        &self,
        job: &mut Job,
        setback: impl Fn(usize) -> Setback,
    ) -> Result<bool, CatalogError> {
        let marked = job.inputs.iter().enumerate().map(|(place, input)| Entry {
            setback: Some(setback(place)),
            ..Entry::clone(input)
        });
        let marked = Vec::from_iter(marked);
        // Before the swap, which may be applied though its reply is never awaited.
        let inputs = marked.iter().cloned().map(Arc::new).collect();
        let before = std::mem::replace(&mut job.inputs, inputs);
        let outcome = self.catalog.swap(before, marked).await?;
        Ok(matches!(outcome, SwapOutcome::Swapped))
    }

    /// The setback `in_case` is recorded before the inputs are decoded, and goes with their entries.
    async fn compute_and_swap(
        &self,
        job: &mut Job,
        keep_since: Nanos,
        in_case: Option<Setback>,
        progress: &Progress,
    ) -> Result<(), JobError> {
        let (memory, mut outputs) = (self.memory.open(job.memory_bytes()), Vec::new());
        if job.step != Step::Replace {
            memory.charge(job.bytes())?;
            let Some(inputs) = self.get(job).await? else {
                return Ok(());
            };
            if let Some(setback) = in_case
                && !self.set_back(job, |_| setback).await?
            {
                return Ok(());
            }
            let computing = self.compute(job, inputs, keep_since, memory.clone(), progress);
            outputs = computing.or_else(|error| self.confirm(error)).await?;
        }
        let Some(mut entries) = self.put(job, outputs).await? else {
            return Ok(());
        };
        let (files, bytes) = (entries.len(), entries.iter().map(|it| it.bytes).sum());
        match job.step {
            Step::First | Step::Grow | Step::Settle => {
                check_rows(job, &entries, keep_since)?;
                self.catalog.hand_on_age(&job.inputs, &mut entries);
            }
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
        inputs: Vec<(Arc<Entry>, Bytes)>,
        keep_since: Nanos,
        memory: Arc<Account>,
        progress: &Progress,
    ) -> Result<Vec<Output>, JobError> {
        let rate = match job.step {
            Step::Summarize | Step::Rederive => Some(self.rows_per_second(job).await?),
            _ => None,
        };
        let with_timeline = self.writes_timeline(job).await?;
        // Classes that are out of date only cost a rewrite later.
        let (snapshot, first) = (self.catalog.local_snapshot(), &job.inputs[0]);
        let classes = snapshot.map_or_else(Vec::new, |it| {
            it.classes(&first.object.tenant, first.signal)
        });
        let (limits, job) = (self.limits, job.clone());
        let keeps_longest = self.catalog.level() >= Level::LONGEST_SPANS;
        progress.wants_core.store(true, Relaxed);
        let cores = &self.cores[usize::from(progress.priority.is_live())];
        let _core = cores.acquire().await;
        let threads = match progress.priority.is_live() {
            true => job.threads_max().min(1 + cores.available_permits()),
            false => 1,
        };
        progress.is_computing.store(true, Relaxed);
        let (step, started) = (job.name(), Instant::now());
        let group_bytes = Limits::group_bytes(self.memory.bytes_max());
        let (account, helped) = (memory.clone(), Arc::<Mutex<Duration>>::default());
        let helping = helped.clone();
        let work = move || {
            let outputs = match rate {
                Some(rows_per_second) => {
                    let options = SummaryOptions {
                        keep_since,
                        keeps_longest,
                        rows_per_second,
                        with_timeline,
                        memory_bytes: job.summary_memory_bytes(),
                        threads,
                        run: &|tasks| side_by_side(tasks, &account, &helping),
                    };
                    derive(&job, &inputs, &options)
                }
                None => merge(&job, &inputs, keep_since, &classes, limits, group_bytes),
            };
            let outputs = outputs.map_err(|error| with_reply(error, &inputs))?;
            drop(inputs);
            outputs
                .iter()
                .try_for_each(|output| read_back(&job, output))?;
            Ok::<_, JobError>(outputs)
        };
        let (priority, writers) = (progress.priority, self.writers.clone());
        let outputs = priority.run(writers, move || memory.run(work)).await;
        progress.wants_core.store(false, Relaxed);
        progress.is_computing.store(false, Relaxed);
        let outputs = outputs???;
        progress
            .computed_in
            .get_or_init(|| started.elapsed() + *helped.lock());
        metrics::histogram!("stratum_compact_job_seconds", "step" => step)
            .record(started.elapsed());
        Ok(outputs)
    }

    /// Always fails, but blames an input only once the bucket has confirmed its damage.
    pub async fn confirm<T>(&self, error: JobError) -> Result<T, JobError> {
        let JobError::Unconfirmed {
            error,
            input,
            reply,
        } = error
        else {
            return Err(error);
        };
        let object = input.object.clone();
        let damage =
            (object.kind == Kind::Data).then(|| stratum_format::damaged_extent(&input, &reply));
        if self.store.confirms_damage(&object, reply).await? {
            if let Some(damage) = damage.flatten() {
                self.store.report_damage(&object, damage);
            }
            return Err(JobError::Format(*error));
        }
        let error = StoreError::Unavailable(format!("a reply for {object} was damaged on its way"));
        let objects = vec![object];
        Err(JobError::Unfetched { objects, error })
    }

    /// How fast the store has taken rows on the job's day.
    async fn rows_per_second(&self, job: &Job) -> Result<f64, CatalogError> {
        let (first, snapshot) = (&job.inputs[0], self.catalog.recent_snapshot().await?);
        let day = TimeRange::window(first.times.hull().min, DAY);
        let files = snapshot.entries(&first.object.tenant, first.signal, Kind::Data, day);
        Ok(crate::policy::rows_per_second(files))
    }

    /// Only the first summary of a row comes with a timeline, so that no two timelines have it.
    async fn writes_timeline(&self, job: &Job) -> Result<bool, CatalogError> {
        if job.step != Step::Summarize || self.catalog.level() < Level::TIMELINES {
            return Ok(false);
        }
        let (first, snapshot) = (&job.inputs[0], self.catalog.recent_snapshot().await?);
        let entries =
            |kind, times| snapshot.entries(&first.object.tenant, first.signal, kind, times);
        Ok(wants_timeline(job, self.catalog.clock()?.now, entries))
    }

    /// Whether a job could still be planned with it.
    async fn is_listed(&self, input: &Entry) -> Result<bool, CatalogError> {
        let (snapshot, tenant) = (self.catalog.snapshot(None).await?, &input.object.tenant);
        let day = TimeRange::window(input.times.hull().min, DAY);
        let listed = snapshot.of_day(tenant, input.signal, day);
        let mut listed = listed.chain(snapshot.uncovered(tenant, input.signal, TimeRange::ALL));
        Ok(listed.any(|it| it.object == input.object))
    }

    /// `None` if an input has been replaced and deleted since the job was planned, as during a pause.
    pub(crate) async fn get(
        &self,
        job: &Job,
    ) -> Result<Option<Vec<(Arc<Entry>, Bytes)>>, JobError> {
        let get = |input: Arc<Entry>| async move {
            let bytes = self.store.get(&input.object, input.bytes).await;
            (input, bytes)
        };
        let in_flight = transfers_in_flight(job.bytes() / job.inputs.len() as u64);
        let mut gets = stream::iter(job.inputs.clone())
            .map(get)
            .buffer_unordered(in_flight);
        let (mut inputs, mut objects, mut cause) = (Vec::new(), Vec::new(), None::<StoreError>);
        // It goes on after a failure, to learn of all such inputs at once. But not through an outage.
        while objects.len() < in_flight
            && let Some((input, bytes)) = gets.next().await
        {
            match bytes {
                Ok(bytes) => inputs.push((input, bytes)),
                Err(error @ StoreError::Missing(_)) => {
                    if !self.is_listed(&input).await? {
                        return Ok(None);
                    }
                    self.store.report_loss(&error);
                    return Err(error.into());
                }
                Err(error @ StoreError::Damaged(_)) => return Err(error.into()),
                Err(error) => {
                    objects.push(input.object.clone());
                    cause = Some(error);
                }
            }
        }
        cause.map_or(Ok(Some(inputs)), |error| {
            Err(JobError::Unfetched { objects, error })
        })
    }

    /// As a job may whose claim has lapsed. Asked after its outputs are named, this ensures that none with
    /// purged rows is named after their purge is unlisted, and would escape its erasure.
    async fn has_lost_inputs_to_a_purge(&self, job: &Job) -> Result<bool, CatalogError> {
        let snapshot = self.catalog.snapshot_since_naming().await?;
        let has_purges = snapshot
            .purges(&job.inputs[0].object.tenant)
            .next()
            .is_some();
        Ok(has_purges && !job.inputs.iter().all(|it| snapshot.lists(it)))
    }

    /// `None` if they must not be uploaded.
    async fn put(&self, job: &Job, outputs: Vec<Output>) -> Result<Option<Vec<Entry>>, JobError> {
        let tenant = &job.inputs[0].object.tenant;
        let name = |it: &Output| self.catalog.new_object(tenant, it.file.kind);
        let names = outputs.iter().map(name).collect::<Result<Vec<_>, _>>()?;
        if self.has_lost_inputs_to_a_purge(job).await? {
            return Ok(None);
        }
        let put = |(object, output): (ObjectName, Output)| async move {
            self.catalog.check_name(&object).await?;
            self.store.put(&object, output.file.bytes.clone()).await?;
            Ok(output.entry(object))
        };
        let in_flight = transfers_in_flight(job.bytes() / outputs.len().max(1) as u64);
        stream::iter(names.into_iter().zip(outputs))
            .map(put)
            .buffer_unordered(in_flight)
            .try_collect()
            .map_ok(Some)
            .await
    }
}

/// Keeps the bytes of the input that an `error` calls damaged, to compare them with the bucket's.
pub(crate) fn with_reply(error: FormatError, inputs: &[(Arc<Entry>, Bytes)]) -> JobError {
    let is_blamed = |input: &Entry| matches!(&error, FormatError::Damaged { object, .. } if *object == input.object);
    match inputs.iter().find(|(input, _)| is_blamed(input)) {
        Some((input, reply)) => JobError::Unconfirmed {
            error: error.into(),
            input: input.clone(),
            reply: reply.clone(),
        },
        None => error.into(),
    }
}

/// Nothing that a reader would refuse may replace what it accepts. The writer of data files checks
/// their pages and footers against the readers' limits, which saves decoding every row again.
fn read_back(job: &Job, output: &Output) -> Result<(), JobError> {
    let kind = output.file.kind;
    if kind == Kind::Data {
        return Ok(());
    }
    let entry = output.entry(ObjectName {
        kind,
        ..job.inputs[0].object.clone()
    });
    check_object(&entry, &output.file.bytes).map_err(|error| {
        let reason = match error {
            FormatError::Damaged { reason, .. } => reason,
            other => other.to_string(),
        };
        JobError::Bug(format!("a new {} cannot be read ({reason})", kind.folder()))
    })
}

fn transfers_in_flight(bytes_each: u64) -> usize {
    ((TRANSFER_BYTES_IN_FLIGHT_MAX / bytes_each.max(1)) as usize).clamp(2, TRANSFERS_IN_FLIGHT_MAX)
}
