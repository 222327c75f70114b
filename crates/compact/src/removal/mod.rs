//! Removes rows from data files on purpose: for a `purge`, or after a change of the retention `rules`.
//!
//! Both go in rounds. Each round takes a snapshot, and [clears](Remover::clear) those of its files that
//! may have such rows and are not known to be clean. Merges go on meanwhile. They move rows only from
//! live files to new ones, which the next round looks at. So once all the files of one snapshot are clean,
//! so are those of every later one.
//!
//! Nothing is stored of the progress but the files themselves. After a crash they are only read again.

mod purge;
mod rules;

use std::{collections::HashSet, sync::Arc, time::Duration};

use futures::{StreamExt, TryFutureExt, future::BoxFuture, stream};
use stratum_catalog::{Rewrite, SwapOutcome};
use stratum_format::{Footer, Identify, Remainder, Removal, Segment, Severities, without_rows};
use stratum_model::{Entry, Kind, Region};
use stratum_store::Reads;
use tokio::{sync::Semaphore, time::sleep};

pub use self::purge::tombstones_for_recovery;
use crate::{
    Config,
    error::JobError,
    policy::{Job, Limits, Step},
    threads::Priority,
    worker::{Worker, with_reply},
};

/// Between two rounds. A file that a merge has claimed is mostly free again, or gone, within a few.
const PAUSE: Duration = Duration::from_millis(200);
/// After rounds that had errors and got no further.
const PAUSE_MAX: Duration = Duration::from_secs(30);
/// Most need only their footers read. Memory and cores bound the others.
const FILES_AT_ONCE_MAX: usize = 16;

/// The rows that are to leave one file.
trait Unwanted: Removal + Send + Sync + 'static {
    const IS_PURGE: bool;

    /// True only if it removes all the segment's rows.
    fn takes_whole(&self, segment: &Segment) -> bool;
}

/// Data files that are known to have none of some rows, by their `unique`.
type Clean = HashSet<u64>;

/// What became of one file.
enum Cleared {
    /// It had none of the rows, or has been replaced by this one.
    Clean(u64),
    /// It had no other rows.
    Gone,
    /// Another job has it, or has replaced it.
    Busy,
}

pub(crate) struct Remover {
    worker: Worker,
    /// In MiB: half of what merges may take. That is not set aside, so these jobs are stopped first.
    memory: Semaphore,
    mebibytes_max: u32,
    identify: Identify,
}

impl Remover {
    pub fn new(worker: Worker, config: Config, identify: Identify) -> Self {
        let mebibytes_max = (config.memory_bytes >> 21).clamp(1, 1 << 24) as u32;
        Self {
            worker,
            memory: Semaphore::new(mebibytes_max as usize),
            mebibytes_max,
            identify,
        }
    }

    /// Runs until it is dropped. While there is nothing to remove, it sends no request.
    pub async fn run(&self) {
        tokio::join!(self.keep_purging(), self.keep_applying_rules());
    }

    /// Runs one round's `jobs`, adds the files that are `clean`, and returns the pause before the next.
    async fn round(
        &self,
        jobs: Vec<BoxFuture<'_, Result<Cleared, JobError>>>,
        clean: &mut Clean,
        last_pause: Duration,
    ) -> Duration {
        let mut outcomes = stream::iter(jobs).buffer_unordered(FILES_AT_ONCE_MAX);
        let (mut has_progressed, mut failure) = (false, None);
        while let Some(outcome) = outcomes.next().await {
            match outcome {
                Ok(Cleared::Clean(file)) => has_progressed |= clean.insert(file),
                Ok(Cleared::Gone) => has_progressed = true,
                Ok(Cleared::Busy) => {}
                Err(error) => failure = Some(error),
            }
        }
        let Some(error) = failure else { return PAUSE };
        tracing::warn!(%error, "could not remove rows from a file, and will try again");
        if has_progressed {
            PAUSE
        } else {
            PAUSE_MAX.min(2 * last_pause)
        }
    }

    /// Replaces a `file` with one that lacks the `unwanted` rows, if it has any.
    async fn clear<U: Unwanted>(&self, file: Arc<Entry>, unwanted: U) -> Result<Cleared, JobError> {
        let Worker { catalog, store, .. } = &self.worker;
        let Some(_claim) = catalog.claim(vec![file.clone()]).await else {
            return Ok(Cleared::Busy);
        };
        let Some(remainder) = self.remainder(&file, unwanted).await? else {
            return Ok(Cleared::Clean(file.object.unique));
        };
        let mut output = None;
        if let Some(rest) = remainder.file {
            let object = catalog.new_object(&file.object.tenant, Kind::Data)?;
            catalog.check_name(&object).await?;
            store.put_remainder(&object, rest.bytes.clone()).await?;
            output = Some(Arc::new(rest.entry(object)));
        }
        let cleared =
            (output.as_ref()).map_or(Cleared::Gone, |it| Cleared::Clean(it.object.unique));
        let rewrite = Rewrite {
            input: file,
            output,
            removed: remainder.removed,
            is_purge: U::IS_PURGE,
        };
        if catalog.rewrite(rewrite).await? != SwapOutcome::Swapped {
            return Ok(Cleared::Busy);
        }
        let cause = if U::IS_PURGE { "purge" } else { "rule" };
        metrics::counter!("stratum_compact_removed_rows_total", "cause" => cause)
            .increment(remainder.removed_rows);
        Ok(cleared)
    }

    /// `None` if the file has none of the rows.
    async fn remainder(
        &self,
        file: &Arc<Entry>,
        unwanted: impl Unwanted,
    ) -> Result<Option<Remainder>, JobError> {
        let Worker {
            store,
            memory,
            cores,
            ..
        } = &self.worker;
        let (extents, reads) = ([file.footer], Reads::default());
        let footer = store.read_uncached(&file.object, &extents, &reads).await?;
        let footer = Footer::decode(file, &footer[0])?;
        let segments = || footer.segments(Severities::of(file.signal)).map(|it| it.1);
        if !segments().any(|it| unwanted.may_touch(&it)) {
            return Ok(None);
        }
        let taken = segments().filter(|it| unwanted.takes_whole(it));
        if taken.map(|it| it.rows.len() as u64).sum::<u64>() == file.rows {
            return Ok(Some(Remainder {
                file: None,
                removed_rows: file.rows,
                removed: Region::covering(segments().map(|it| (it.service, it.times))),
            }));
        }
        drop(footer);

        let estimate = Job::new(Step::Settle, &[file]).memory_bytes() >> 20;
        let mebibytes = estimate.min(self.mebibytes_max.into()) as u32;
        let (_room, account) = (self.memory.acquire_many(mebibytes).await, memory.open(0));
        account.charge(file.bytes)?;
        let input = [(file.clone(), store.get(&file.object, file.bytes).await?)];
        let (_core, group_bytes) = (
            cores[0].acquire().await,
            Limits::group_bytes(memory.bytes_max()),
        );
        let work = move || {
            let remainder = without_rows(&input[0].0, &input[0].1, &unwanted, group_bytes);
            remainder.map_err(|error| with_reply(error, &input))
        };
        let computing = async {
            Priority::Background
                .run(self.worker.writers.clone(), move || account.run(work))
                .await??
        };
        computing.or_else(|error| self.worker.confirm(error)).await
    }

    /// Waits for a `pause`, and then for a snapshot in which `find` finds something.
    async fn next<T>(
        &self,
        pause: Duration,
        find: impl Fn(&stratum_catalog::Snapshot) -> Option<T>,
    ) -> T {
        sleep(pause).await;
        let mut changes = self.worker.catalog.changes();
        loop {
            if let Some(found) = self
                .worker
                .catalog
                .local_snapshot()
                .and_then(|it| find(&it))
            {
                return found;
            }
            sleep(PAUSE).await;
            changes.changed().await.ok();
        }
    }
}
