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
//! A window that is new or full lacks its oldest files. The stand-ins then answer from the second on at which
//! they are held, and only the times before that are read from the snapshot.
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
use itertools::Itertools;
use stratum_model::{Entry, MINUTE, Nanos, SECOND, TimeRange};
use stratum_plan::{Sources, assert_tiled};
use stratum_summary::Resolution;

use super::{
    ask::Answer,
    plan::{Job, WindowPlan},
    scope::is_small,
};
use crate::{Result, Scan, Threshold};

pub(super) type Batches = BoxStream<'static, Result<RecordBatch>>;

/// Flushed files are held for this long: a minute, and the time that a query about it may have waited.
pub(super) const RECENT: Nanos = 70 * SECOND;
/// Summaries may lag by this much. Older rows that have none are of a backlog.
const LAG_MAX: Nanos = 3 * MINUTE;
/// Each costs a request some microseconds, however few rows it has.
const STAND_INS_MAX: Threshold = Threshold::new(8192);
/// A few services have a row group in each flushed file, and in about so many merged ones.
const SCANNED_STAND_INS_MAX: Threshold = Threshold::new(32);
/// About what a row costs, in nanoseconds: to scan in a flushed file, to scan in a merged one, which has templates,
/// to count by timelines, and to search in blocks.
const FLUSHED_ROW_COST: f64 = 400.0;
const MERGED_ROW_COST: f64 = 100.0;
const SUMMARIZED_ROW_COST: f64 = 16.0;
const HELD_ROW_COST: f64 = 4.0;
const CUTS_TRIED_MAX: usize = 64;

/// What the stand-ins made of a scan's times.
pub(super) enum StandIns {
    Answered(Answer),
    /// They are worth asking only about these times, which are its last, and may be none.
    OnlyFor(TimeRange),
}

impl Scan {
    /// Its partial results, if stand-ins are worth asking for some of its times.
    pub(crate) fn with_stand_ins(&self, sources: &Sources) -> Option<Batches> {
        let now = self.query.resources.window.catalog.clock().ok()?.now;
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
        if start.is_empty() && end.is_empty() {
            return None;
        }
        if start.hull(end).without(start)[1].without(end)[0].is_empty() {
            (start, end) = (TimeRange::EMPTY, start.hull(end));
        }
        Some(self.aggregate_with([start, end]))
    }

    /// From stand-ins for the `recent` times, which are in order and apart, and from the snapshot for the others.
    fn aggregate_with<const N: usize>(&self, recent: [TimeRange; N]) -> Batches {
        let recent = Vec::from_iter(recent.into_iter().filter(|it| !it.is_empty()));
        let mut others = vec![self.filter.window];
        for &times in &recent {
            others = Vec::from_iter(others.into_iter().flat_map(|it| it.without(times)));
            others.retain(|it| !it.is_empty());
        }
        assert_tiled(self.filter.window, recent.iter().chain(&others).copied());
        let ask = |times| self.later(self.within(times).aggregate_stand_ins());
        let read = |times| self.within(times).read_snapshot();
        stream::select_all((recent.into_iter().map(ask)).chain(others.into_iter().map(read)))
            .boxed()
    }

    async fn aggregate_stand_ins(self) -> Result<Batches> {
        let answer = match self.ask_stand_ins(self.flushed_files()).await? {
            StandIns::Answered(answer) => answer,
            StandIns::OnlyFor(times) => return Ok(self.aggregate_with([times])),
        };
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

    /// Those of `times` of which blocks are kept, if they are most of them and have many rows. Otherwise none.
    pub(super) fn if_recent(&self, times: TimeRange, now: Nanos) -> TimeRange {
        let (query, mut rows) = (&self.query, 0);
        let first = TimeRange::window(now - RECENT, SECOND).max + 1;
        let is_most =
            first.saturating_sub(times.min) <= times.max.min(now).saturating_sub(first).max(0);
        let times = times.intersection(TimeRange::since(first));
        let partitions = (query.snapshot).partitions(&query.tenant, self.request.signal, times);
        let are_many = |file: &Arc<Entry>| {
            rows += file.rows;
            rows > query.resources.window.rows_min
        };
        let is_recent = is_most && !times.is_empty();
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

    /// About its merged files, and about some `flushed` ones of the snapshot.
    pub(super) async fn ask_stand_ins(&self, flushed: Vec<Arc<Entry>>) -> Result<StandIns> {
        let (query, times, counters) = (&self.query, self.filter.bounds(), &self.counters);
        let (window, signal) = (&query.resources.window, self.request.signal);
        let all = (window.catalog).before_merges(&query.snapshot, &query.tenant, signal, times);
        // Rows that were dated ahead may have been merged long ago.
        let (mut merged, stand_ins): (Vec<_>, Vec<_>) =
            all.iter().cloned().partition(|it| it.covered);
        let too_many = (stand_ins.len() > STAND_INS_MAX.get()).then_some(TimeRange::EMPTY);
        if let Some(times) = too_many.or_else(|| self.cut(&all, &merged)) {
            counters.window_cuts_for_merges.add(1);
            return Ok(StandIns::OnlyFor(times));
        }
        if let Some(times) = self.cut(&all, &window.beyond_horizon(stand_ins.clone())) {
            counters.window_cuts_at_horizon.add(1);
            return Ok(StandIns::OnlyFor(times));
        }
        let (mut answer, replaced) = try_join(self.ask(flushed), self.ask_homes(stand_ins)).await?;
        if let Some(times) = self.cut(&all, &replaced.left) {
            counters.window_cuts_for_unbuilt.add(1);
            return Ok(StandIns::OnlyFor(times));
        }
        if let Some(names) = self.filter.services() {
            merged.retain(|file| names.iter().any(|it| file.services.may_contain(it)));
        }
        answer.append(replaced);
        answer.left.append(&mut merged);
        Ok(StandIns::Answered(answer))
    }

    /// The times for which `all` its stand-ins are worth asking, if those that are `left` would be scanned.
    /// `None` if that is all its times.
    fn cut(&self, all: &[Arc<Entry>], left: &[Arc<Entry>]) -> Option<TimeRange> {
        let times = (!left.is_empty()).then_some(self.filter.window)?;
        let costs_by_file = self.filter.services().is_some() && left.iter().all(|it| !it.covered);
        let rows =
            |files: &[Arc<Entry>], times| files.iter().map(|it| it.rows_in(times)).sum::<f64>();
        let (query, signal) = (&self.query, self.request.signal);
        let of_snapshot = |times: TimeRange| {
            let files = query.snapshot.unsummarized(&query.tenant, signal, times);
            let unsummarized = files.filter(|it| it.covered).map(|it| it.rows_in(times));
            SUMMARIZED_ROW_COST * rows(all, times) + MERGED_ROW_COST * unsummarized.sum::<f64>()
        };
        let cost = |held: TimeRange| match costs_by_file {
            true => {
                let scanned = left.iter().filter(|it| it.times.overlaps(held));
                (scanned.count() + usize::from(held != times) * SCANNED_STAND_INS_MAX.get()) as f64
            }
            false if held == times => FLUSHED_ROW_COST * rows(left, held),
            false => {
                FLUSHED_ROW_COST * rows(left, held)
                    + HELD_ROW_COST * rows(all, held)
                    + of_snapshot(times.without(held)[0])
            }
        };
        // Those of its timely rows.
        let end = |file: &Arc<Entry>| {
            (file.late.as_ref())
                .map_or(file.times.hull(), |it| it.others)
                .max
        };
        let ends = left.iter().map(|it| TimeRange::window(end(it), SECOND).max);
        let ends = ends
            .filter(|&it| it >= times.min)
            .sorted_unstable()
            .dedup()
            .collect_vec();
        let tried = ends.iter().rev().step_by(1 + ends.len() / CUTS_TRIED_MAX);
        let cuts = tried.map(|&max| times.without(TimeRange::until(max))[1]);
        let costs = [times].into_iter().chain(cuts).map(|it| (it, cost(it)));
        let (best, _) = costs.min_by(|a, b| a.1.total_cmp(&b.1))?;
        (best != times).then_some(best)
    }

    /// Counts the rows of an answer whose files no pruner has listed.
    pub(super) fn count_as_listed(&self, answer: &Answer) {
        let left: u64 = answer.left.iter().map(|it| it.rows).sum();
        self.query.count_as_left(left + answer.rows);
        self.count_as_answered(answer);
    }
}
