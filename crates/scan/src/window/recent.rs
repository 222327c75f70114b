//! The last minute, from the blocks of the flushed files in which its rows arrived.
//!
//! Within a minute a row is flushed, merged, and merged again. Blocks of each of those files would cost three
//! builds, and each merge would bring seconds of building at once. So only flushed files are built, and their
//! blocks go on to *stand in* for the merged ones. A request is cut by time:
//!
//! ```text
//!   now - 60 s                                                        now
//!   | start |      whole periods that counts answer      | no summary yet |
//!    blocks            the snapshot's own files                blocks
//! ```
//!
//! The middle is an ordinary scan, to which only late rows are new.
//!
//! Invariant: the stand-ins of a range have exactly the rows of that range that the snapshot's merged files
//! have ([`stratum_catalog::Catalog::before_merges`]). Nothing that they yield is passed on until it is
//! settled that the range is not to be read from the snapshot after all.

use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::{
    StreamExt, TryFutureExt,
    future::try_join,
    stream::{self, BoxStream},
};
use stratum_model::{Entry, MINUTE, Nanos, SECOND, TimeRange, nanos};
use stratum_plan::Sources;
use stratum_summary::Resolution;

use super::{
    ask::Answer,
    cache::LINGER,
    plan::{Job, WindowPlan},
    scope::is_small,
};
use crate::{Result, Scan, Threshold};

pub(super) type Batches = BoxStream<'static, Result<RecordBatch>>;

/// "The last minute" begins within this, even if its query is a little late.
pub(super) const RECENT: Nanos = 63 * SECOND;
/// Summaries may lag by this much. Older rows that have none are of a backlog.
const LAG_MAX: Nanos = 3 * MINUTE;
/// Each costs a request some microseconds, however few rows it has.
const STAND_INS_MAX: Threshold = Threshold::new(8192);
/// A few services have a row group in each flushed file, and in about so many merged ones.
const SCANNED_STAND_INS_MAX: Threshold = Threshold::new(32);

impl Scan {
    /// Its partial results, if stand-ins are worth asking for some of its times.
    pub(crate) fn with_stand_ins(&self, sources: &Sources) -> Option<Batches> {
        // What was recent when it took its snapshot is still held.
        let waited = nanos(self.query.pin.since.elapsed().min(LINGER));
        let now = self.query.resources.window.catalog.clock().ok()?.now - waited;
        let filter = &self.filter;
        if filter.window.max < now - LAG_MAX
            || filter.names_ids() && !filter.seeks_plain_words()
            || !self.may_use_window()
        {
            return None;
        }
        match WindowPlan::of(self)?.job {
            Job::Aggregate => self.aggregate_with_stand_ins(sources, now),
            Job::Find => self.find_with_stand_ins(now),
            Job::Prune => None,
        }
    }

    fn aggregate_with_stand_ins(&self, sources: &Sources, now: Nanos) -> Option<Batches> {
        let times = self.filter.window;
        let counted = (sources.rollups.as_ref().map(|plan| plan.counted))
            .or(sources.summaries.as_ref().map(|plan| plan.counted));
        let edges = counted.map_or([TimeRange::EMPTY, times], |it| times.without(it));
        let [mut start, mut end] = edges.map(|edge| self.if_recent(edge, now));
        if sources.rollups.is_none() && (counted.is_some() || !self.is_long_scan()) {
            end = end.hull(self.unsummarized_end(now));
        }
        let mut middle = times.without(end)[0];
        if !start.is_empty() {
            middle = middle.without(start)[1];
        } else if end.is_empty() {
            return None;
        }
        if middle.is_empty() {
            (start, end) = (TimeRange::EMPTY, times);
        }

        let recent = [start, end].into_iter().filter(|it| !it.is_empty());
        let recent = recent.map(|times| self.later(self.within(times).aggregate_stand_ins()));
        let middle = (!middle.is_empty()).then(|| self.within(middle).read_snapshot());
        Some(stream::select_all(recent.chain(middle)).boxed())
    }

    async fn aggregate_stand_ins(self) -> Result<Batches> {
        let flushed = self.ask(self.flushed_files());
        let (mut answer, Some(replaced)) = try_join(flushed, self.ask_stand_ins()).await? else {
            return Ok(self.read_snapshot());
        };
        answer.append(replaced);
        self.count_as_listed(&answer);
        let left = self.read_files(answer.left, None);
        Ok(stream::iter(answer.states).map(Ok).chain(left).boxed())
    }

    /// The batches of a `plan`, which is made in a task of the query once they are polled.
    pub(super) fn later(
        &self,
        plan: impl Future<Output = Result<Batches>> + Send + 'static,
    ) -> Batches {
        let account = self.query.account.clone();
        async move { account.run(plan).await }
            .try_flatten_stream()
            .boxed()
    }

    /// `times`, if they have many rows and blocks are kept of them all. Otherwise none.
    pub(super) fn if_recent(&self, times: TimeRange, now: Nanos) -> TimeRange {
        let (query, mut rows) = (&self.query, 0);
        let partitions = (query.snapshot).partitions(&query.tenant, self.request.signal, times);
        let are_many = |file: &Arc<Entry>| {
            rows += file.rows;
            rows > query.resources.window.rows_min
        };
        let is_recent = !times.is_empty() && times.min >= now - RECENT;
        match is_recent && partitions.flat_map(|it| it.files_in(times)).any(are_many) {
            true => times,
            false => TimeRange::EMPTY,
        }
    }

    /// Its times from the period on in which merged files lack summaries, if they have many wanted rows.
    pub(super) fn unsummarized_end(&self, now: Nanos) -> TimeRange {
        let (query, window) = (&self.query, self.filter.window);
        let times = window.intersection(TimeRange::since(now - LAG_MAX));
        let files = (query.snapshot).unsummarized(&query.tenant, self.request.signal, times);
        let (mut rows, mut first) = (0.0, Nanos::MAX);
        for file in files.filter(|it| it.covered && !is_small(it)) {
            (rows, first) = (rows + file.rows_in(times), first.min(file.times.hull().min));
        }
        let period = TimeRange::window(first.max(times.min), Resolution::TenSeconds.length());
        // A rounded search may be left with more than `rows_min` of them, and scans those.
        match rows > 2.0 * query.resources.window.rows_min as f64 {
            true => window.intersection(TimeRange::since(period.min)),
            false => TimeRange::EMPTY,
        }
    }

    /// The snapshot's flushed files, in the order of their commits.
    pub(super) fn flushed_files(&self) -> Vec<Arc<Entry>> {
        let (query, times) = (&self.query, self.filter.bounds());
        Vec::from_iter((query.snapshot).uncovered(&query.tenant, self.request.signal, times))
    }

    /// For its merged files. `None` if those are better read themselves.
    pub(super) async fn ask_stand_ins(&self) -> Result<Option<Answer>> {
        let (query, times) = (&self.query, self.filter.bounds());
        let (catalog, signal) = (&query.resources.window.catalog, self.request.signal);
        let files = catalog.before_merges(&query.snapshot, &query.tenant, signal, times);
        let rows = |files: &[Arc<Entry>]| files.iter().map(|it| it.rows_in(times)).sum::<f64>();
        let (all_rows, services) = (rows(&files), self.filter.services());
        // Rows that were dated ahead may have been merged long ago.
        let (mut merged, flushed): (Vec<_>, Vec<_>) = files.into_iter().partition(|it| it.covered);
        if flushed.len() > STAND_INS_MAX.get() || rows(&merged) > all_rows / 4.0 {
            return Ok(None);
        }
        let mut answer = self.ask_homes(flushed).await?;
        let is_too_much = match &services {
            Some(_) => answer.left.len() > SCANNED_STAND_INS_MAX.get(),
            None => rows(&answer.left) > all_rows / 4.0,
        };
        if let Some(names) = services {
            merged.retain(|file| names.iter().any(|it| file.services.may_contain(it)));
        }
        answer.left.append(&mut merged);
        Ok((!is_too_much).then_some(answer))
    }

    /// Counts the rows of an answer whose files no pruner has listed.
    pub(super) fn count_as_listed(&self, answer: &Answer) {
        let left: u64 = answer.left.iter().map(|it| it.rows).sum();
        self.query.count_as_left(left + answer.rows);
        self.count_as_answered(answer);
    }
}
