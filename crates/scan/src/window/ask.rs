//! The asking node's side: choosing the files for the window, and taking in what their homes say.

use std::{ops::Range, sync::Arc};

use arrow::array::RecordBatch;
use futures::{
    Stream, StreamExt,
    future::{ready, try_join},
    stream,
};
use itertools::Itertools;
use stratum_model::{Entry, Nanos, TimeRange, TimeRanges};
use stratum_plan::Share;
use tokio::{
    sync::mpsc,
    time::{Instant, sleep_until},
};

use super::{
    FoundRow, WindowFile, WindowRead,
    plan::{Job, WindowPlan},
    recent::RECENT,
    scope::{few_rows, is_small},
};
use crate::{QueryError, Result, Scan, pruner::Candidate, top_k::TopK};

/// A long scan has so many times more rows that are summarized than rows that are not.
const LONG_SCAN_FACTOR: f64 = 32.0;

/// Tells the files of its snapshot that a scan puts to the window.
pub(crate) struct WindowShare {
    plan: WindowPlan,
    /// A large merged file that ends before this is of a backlog. Later ones have stand-ins (`recent`), and
    /// a scan that meets them wants few of their rows.
    backlog_end: Nanos,
    /// Its times, if only late rows are worth it.
    only_late: Option<TimeRange>,
}

/// What the window made of some files.
#[derive(Default)]
pub(super) struct Answer {
    /// How many it has answered for, and their rows.
    pub files: usize,
    pub rows: u64,
    pub states: Vec<RecordBatch>,
    pub found: Vec<Found>,
    /// Those that must be scanned after all.
    pub left: Vec<Arc<Entry>>,
}

type Found = (Arc<Entry>, FoundRow);

impl WindowShare {
    pub fn has(&self, file: &Entry) -> bool {
        !file.summarized
            && (!file.covered || is_small(file) || file.times.hull().max < self.backlog_end)
            && self
                .only_late
                .is_none_or(|times| few_rows(file, &[times]).is_some())
            && self.plan.suits(file)
    }
}

impl Answer {
    pub fn append(&mut self, mut other: Self) {
        (self.files, self.rows) = (self.files + other.files, self.rows + other.rows);
        self.states.append(&mut other.states);
        self.found.append(&mut other.found);
        self.left.append(&mut other.left);
    }
}

impl Scan {
    pub(super) fn may_use_window(&self) -> bool {
        // Homes are not sent a join's traces.
        self.request.joined_to.is_none() && self.query.resources.window.bytes_max > 0
    }

    /// Whether, if it has no counts to go by, it reads so many old rows that blocks would save it little.
    /// What it asked for would then be built for every new file in vain.
    pub(super) fn is_long_scan(&self) -> bool {
        let (query, mut rows) = (&self.query, [0.0; 2]);
        let times = self.filter.bounds();
        for partition in (query.snapshot).partitions(&query.tenant, self.request.signal, times) {
            let share = TimeRanges::from(partition.times).share_in(times);
            rows[usize::from(partition.summarized)] += partition.rows as f64 * share;
        }
        rows[1] > LONG_SCAN_FACTOR * rows[0] && !self.filter.is_for_index()
    }

    /// Its share for the window, and the files of that share. `None` if those that `may_match` are
    /// better scanned.
    pub(crate) fn window_share(
        &self,
        may_match: impl Fn(&Entry) -> bool,
    ) -> Option<(WindowShare, Vec<Arc<Entry>>)> {
        let (query, window) = (&self.query, &self.query.resources.window);
        let plan = self.may_use_window().then(|| WindowPlan::of(self))??;
        let reads_all = plan.job == Job::Aggregate && matches!(self.share, Share::All);
        let share = WindowShare {
            plan,
            only_late: (reads_all && self.is_long_scan()).then_some(self.filter.window),
            backlog_end: window.catalog.clock().ok()?.now - RECENT,
        };
        let (signal, times) = (self.request.signal, self.filter.bounds());
        let files = query.snapshot.unsummarized(&query.tenant, signal, times);
        let (files, mut rows) = (files.filter(|it| share.has(it)).collect_vec(), 0);
        let rows_min = window.rows_min(&(query.tenant.clone(), signal));
        let is_worth_it = files.iter().filter(|it| may_match(it)).any(|file| {
            rows += file.rows;
            rows >= rows_min
        });
        is_worth_it.then_some((share, files))
    }

    /// Whether it wants few rows of a file that reaches beyond its times.
    pub(crate) fn wants_only_late_rows(&self, file: &Entry) -> bool {
        self.wants_few_rows(file) && file.times.hull().max > self.filter.window.max
    }

    fn wants_few_rows(&self, file: &Entry) -> bool {
        few_rows(file, &self.windows(file)).is_some()
    }

    /// Sends the partial states of `files` to `states`, or offers their first rows to `top_k`. Returns
    /// those that must be scanned after all.
    pub(crate) async fn ask_window(
        &self,
        files: Vec<Arc<Entry>>,
        states: Option<&mpsc::Sender<RecordBatch>>,
        top_k: Option<&TopK>,
    ) -> Result<Vec<Arc<Entry>>> {
        let answer = self.ask(files).await?;
        self.count_as_answered(&answer);
        for batch in answer.states {
            let _ = states.ok_or_else(senseless)?.send(batch).await;
        }
        if !answer.found.is_empty() {
            (self.offer_found_rows(answer.found, top_k.ok_or_else(senseless)?))?;
        }
        Ok(answer.left)
    }

    pub(super) fn count_as_answered(&self, answer: &Answer) {
        self.counters.files_in_window.add(answer.files);
        self.query.count_as_searched(answer.rows);
    }

    /// About files of its snapshot.
    pub(super) async fn ask(&self, mut files: Vec<Arc<Entry>>) -> Result<Answer> {
        let table = (self.query.tenant.clone(), self.request.signal);
        let are_here = !self.query.resources.window.has_many_late_rows(&table);
        let late = Vec::from_iter(files.extract_if(.., |it| are_here && self.wants_few_rows(it)));
        let here = self.gather(late, |asked| {
            let places = Vec::from_iter(0..asked.len());
            let read = stream::once(self.read_window(asked));
            read.filter_map(move |read| ready(read.ok().map(|it| (places.clone(), it))))
        });
        let (mut answer, of_homes) = try_join(here, self.ask_homes(files)).await?;
        answer.append(of_homes);
        Ok(answer)
    }

    pub(super) async fn ask_homes(&self, files: Vec<Arc<Entry>>) -> Result<Answer> {
        let cluster = self.query.resources.cluster.clone();
        let ask = |asked| cluster.ask_homes(self.clone(), asked);
        self.gather(files, ask).await
    }

    async fn gather<S: Stream<Item = (Vec<usize>, WindowRead)>>(
        &self,
        files: Vec<Arc<Entry>>,
        ask: impl FnOnce(Vec<WindowFile>) -> S,
    ) -> Result<Answer> {
        let (mut answer, mut is_left) = (Answer::default(), vec![true; files.len()]);
        if files.is_empty() {
            return Ok(answer);
        }
        let asked = Vec::from_iter(files.iter().map(|file| WindowFile {
            file: file.clone(),
            windows: Vec::from_iter(self.windows(file).into_iter().filter(|it| !it.is_empty())),
        }));
        // A partial answer needs time to learn which files the bucket does not deliver.
        let (now, end) = (Instant::now(), self.query.deadline);
        let give_up = self.query.partial_at.map_or(end, |_| now + (end - now) / 4);
        let mut reads = Box::pin(ask(asked).take_until(sleep_until(give_up)));
        while let Some((places, mut read)) = reads.next().await {
            let place = |file: usize| places.get(file).copied().ok_or_else(senseless);
            places.iter().for_each(|&file| is_left[file] = false);
            for file in read.left {
                is_left[place(file)?] = true;
            }
            for row in read.found {
                answer.found.push((files[place(row.file)?].clone(), row));
            }
            answer.states.append(&mut read.states);
        }
        for (file, is_left) in files.into_iter().zip(is_left) {
            match is_left {
                true => answer.left.push(file),
                false => (answer.files, answer.rows) = (answer.files + 1, answer.rows + file.rows),
            }
        }
        Ok(answer)
    }

    /// Leaves those that then reach the bar with `top_k`, to be read whole.
    pub(super) fn offer_found_rows(&self, mut found: Vec<Found>, top_k: &TopK) -> Result<()> {
        top_k.offer(found.iter().map(|(_, row)| row.score));
        let bar = top_k.bar();
        found.retain(|(_, row)| row.score >= bar);
        let group_of = |(file, row): &Found| (file.object.unique, row.group);
        found.sort_unstable_by_key(|it| (group_of(it), it.1.row));
        for rows in found.chunk_by(|a, b| group_of(a) == group_of(b)) {
            let runs = rows.chunk_by(|a, b| a.1.row.checked_add(1) == Some(b.1.row));
            let range = |run: &[Found]| Range {
                start: run[0].1.row,
                end: run[0].1.row.saturating_add(run.len() as u32),
            };
            let (file, first) = &rows[0];
            let candidate = Candidate::unopened(file, first.group, runs.map(range).collect());
            let best = rows.iter().map(|it| it.1.score).fold(i64::MIN, i64::max);
            top_k.keep(candidate.ok_or_else(senseless)?, best);
        }
        Ok(())
    }
}

fn senseless() -> QueryError {
    QueryError::Internal("a home's answer does not fit its question".to_owned())
}
