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
use stratum_model::{Entry, MINUTE, Nanos, SECOND, TimeRange};
use stratum_plan::{ScanRequest, Sources};
use stratum_summary::Resolution;
use tokio::task::JoinSet;

use super::{
    ask::Answer,
    plan::{Job, WindowPlan},
    priority::is_small,
};
use crate::{
    Result, Scan,
    top_k::{First, Top, TopK},
};

type Batches = BoxStream<'static, Result<RecordBatch>>;

/// "The last minute" begins within this, even if its query is a little late.
pub(super) const RECENT: Nanos = 63 * SECOND;
/// Summaries may lag by this much. Older rows that have none are of a backlog.
const LAG_MAX: Nanos = 3 * MINUTE;
/// Each costs a request some microseconds, however few rows it has.
const STAND_INS_MAX: usize = 8192;
/// A few services have a row group in each flushed file, and in about so many merged ones.
const SCANNED_STAND_INS_MAX: usize = 32;

impl Scan {
    /// Its partial results, if stand-ins are worth asking for some of its times.
    pub(crate) fn with_stand_ins(&self, sources: &Sources) -> Option<Batches> {
        let [start, end] = self.times_for_stand_ins(sources)?;
        let middle = self.within(
            self.filter.window.without(start)[usize::from(!start.is_empty())].without(end)[0],
        );
        if self.top.is_some_and(|top| top.first == First::Newest) {
            let (whole, recent) = (self.clone(), self.within(end));
            return Some(self.later(async move {
                let found = recent.find_by_stand_ins(Some(middle)).await?;
                Ok(found.unwrap_or_else(|| whole.read_snapshot()))
            }));
        }
        let recent = [start, end].into_iter().filter(|it| !it.is_empty());
        let recent = recent.map(|times| {
            let scan = self.within(times);
            self.later(async move {
                let batches = match scan.top {
                    Some(_) => scan.find_by_stand_ins(None).await?,
                    None => scan.aggregate_stand_ins().await?,
                };
                Ok(batches.unwrap_or_else(|| scan.read_snapshot()))
            })
        });
        let middle = (!middle.filter.window.is_empty()).then(|| middle.read_snapshot());
        Some(stream::select_all(recent.chain(middle)).boxed())
    }

    fn later(&self, plan: impl Future<Output = Result<Batches>> + Send + 'static) -> Batches {
        let account = self.query.account.clone();
        async move { account.run(plan).await }
            .try_flatten_stream()
            .boxed()
    }

    /// At the start of its times, and at their end. One may be empty, and for rows the first is.
    fn times_for_stand_ins(&self, sources: &Sources) -> Option<[TimeRange; 2]> {
        let (window, times) = (&self.query.resources.window, self.filter.window);
        let now = window.catalog.clock().ok()?.now;
        if times.max < now - LAG_MAX
            || !self.may_use_window()
            || self.filter.names_ids() && !self.filter.seeks_plain_words()
        {
            return None;
        }
        let counted = match (WindowPlan::of(self)?.job, sources) {
            (Job::Prune, _) => return None,
            // The rows of a few services, or those that the index finds, lie closer together once merged.
            (Job::Find, _) if self.filter.services().is_some() || self.filter.is_for_index() => {
                return None;
            }
            (
                _,
                Sources {
                    rollups: Some(plan),
                    ..
                },
            ) => Some(plan.counted),
            (_, Sources { summaries, .. }) => summaries.as_ref().map(|plan| plan.counted),
        };
        let if_recent =
            |it: TimeRange| match !it.is_empty() && it.min >= now - RECENT && self.is_dense(it) {
                true => it,
                false => TimeRange::EMPTY,
            };
        let [start, mut end] = match counted {
            Some(counted) => times.without(counted).map(if_recent),
            None => [TimeRange::EMPTY, if_recent(times)],
        };
        if sources.rollups.is_none()
            && self.top.is_none_or(|top| top.first != First::Oldest)
            && let Some(first) = self.start_of_unsummarized(TimeRange::since(now - LAG_MAX))
        {
            end = end.hull(times.intersection(TimeRange::since(first)));
        }
        match [start, end] {
            _ if start.is_empty() && end.is_empty() => None,
            _ if !start.is_empty() && end.min <= start.max + 1 => Some([TimeRange::EMPTY, times]),
            both => Some(both),
        }
    }

    /// Whether the files that have any of these times have many rows.
    fn is_dense(&self, times: TimeRange) -> bool {
        let query = &self.query;
        let rows = (query.snapshot).rows_in(&query.tenant, self.request.signal, times);
        rows >= 2 * query.resources.window.rows_min
    }

    /// The start of the period from which merged files have many wanted rows that summaries lack.
    fn start_of_unsummarized(&self, within: TimeRange) -> Option<Nanos> {
        let (query, times) = (&self.query, self.filter.window.intersection(within));
        let files = (query.snapshot).unsummarized(&query.tenant, self.request.signal, times);
        let (mut rows, mut hull) = (0.0, TimeRange::EMPTY);
        for file in files.filter(|it| it.covered && !is_small(it)) {
            (rows, hull) = (rows + file.rows_in(times), hull.hull(file.times.hull()));
        }
        let first = TimeRange::window(hull.min.max(times.min), Resolution::TenSeconds.length()).min;
        (rows > 2.0 * query.resources.window.rows_min as f64).then_some(first)
    }

    /// The snapshot's flushed files, in the order of their commits.
    fn flushed_files(&self) -> Vec<Arc<Entry>> {
        let query = &self.query;
        (query
            .snapshot
            .uncovered(&query.tenant, self.request.signal, self.filter.bounds()))
        .collect()
    }

    /// For its merged files. `None` if those are better read themselves.
    async fn ask_stand_ins(&self) -> Result<Option<Answer>> {
        let (query, times) = (&self.query, self.filter.bounds());
        let catalog = &query.resources.window.catalog;
        let files =
            catalog.before_merges(&query.snapshot, &query.tenant, self.request.signal, times);
        let rows = |files: &[Arc<Entry>]| files.iter().map(|it| it.rows_in(times)).sum::<f64>();
        let (all_rows, services) = (rows(&files), self.filter.services());
        // Rows that were dated ahead may have been merged long ago.
        let (mut merged, flushed): (Vec<_>, Vec<_>) = files.into_iter().partition(|it| it.covered);
        if flushed.len() > STAND_INS_MAX || rows(&merged) > all_rows / 4.0 {
            return Ok(None);
        }
        let mut answer = self.ask_homes(flushed, true).await?;
        let is_too_much = match &services {
            Some(_) => answer.left.len() > SCANNED_STAND_INS_MAX,
            None => rows(&answer.left) > all_rows / 2.0,
        };
        if let Some(names) = services {
            merged.retain(|file| names.iter().any(|it| file.services.may_contain(it)));
        }
        answer.left.append(&mut merged);
        Ok((!is_too_much).then_some(answer))
    }

    async fn aggregate_stand_ins(&self) -> Result<Option<Batches>> {
        let flushed = self.ask_homes(self.flushed_files(), false);
        let (flushed, Some(replaced)) = try_join(flushed, self.ask_stand_ins()).await? else {
            return Ok(None);
        };
        let (mut states, mut left) = (Vec::new(), Vec::new());
        for mut answer in [flushed, replaced] {
            self.count(&answer);
            states.append(&mut answer.states);
            left.append(&mut answer.left);
        }
        Ok(Some(
            stream::iter(states)
                .map(Ok)
                .chain(self.read_files(left, None))
                .boxed(),
        ))
    }

    /// If the newest rows are wanted, and too few are found, the rest come from the `earlier` scan.
    async fn find_by_stand_ins(&self, earlier: Option<Self>) -> Result<Option<Batches>> {
        let top_k = Arc::new(TopK::new(
            self.top.expect("it was planned for the first rows"),
        ));
        // The last files may still be on their way to their homes, and nothing else waits for them.
        let mut flushed = self.flushed_files();
        let (scan, last) = (
            self.clone(),
            flushed.split_off(flushed.len() - flushed.len() / 4),
        );
        let mut of_last = JoinSet::new();
        (self.query.account).spawn(
            &mut of_last,
            async move { scan.ask_homes(last, false).await },
        );

        let (asked, flushed) = (flushed.len(), self.ask_homes(flushed, false).await?);
        if flushed.left.len() > asked / 2 {
            return Ok(None);
        }
        top_k.offer(flushed.scores());
        let Some(replaced) = self
            .within(top_k.top.window(top_k.bar()))
            .ask_stand_ins()
            .await?
        else {
            return Ok(None);
        };
        top_k.offer(replaced.scores());

        let missing = top_k.top.rows - top_k.len();
        let earlier = earlier.filter(|it| missing > 0 && !it.filter.window.is_empty());
        let scan = self.clone();
        let own = self.later(async move {
            let last = of_last.join_next().await.expect("it was spawned")??;
            top_k.offer(last.scores());
            let answers = [flushed, replaced, last];
            answers.iter().for_each(|it| scan.count(it));
            scan.keep_found_rows(&answers, &top_k).await?;
            let left = answers.into_iter().flat_map(|it| it.left).collect();
            Ok(scan.read_files(left, Some(top_k)))
        });
        let earlier = earlier.map(|it| it.limited_to(missing).read_snapshot());
        Ok(Some(
            stream::select_all([own].into_iter().chain(earlier)).boxed(),
        ))
    }

    fn limited_to(self, rows: usize) -> Self {
        let request = ScanRequest::clone(&self.request).limited_to(rows);
        Self {
            top: Top::of(&request),
            request: request.into(),
            ..self
        }
    }

    /// Counts the rows of an answer whose files no pruner has listed.
    fn count(&self, answer: &Answer) {
        let left: u64 = answer.left.iter().map(|it| it.rows).sum();
        self.query
            .count_as_left(left + answer.answered().map(|it| it.rows).sum::<u64>());
        self.count_as_answered(answer);
    }
}
