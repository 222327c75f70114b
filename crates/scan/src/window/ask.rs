//! The asking node's side: choosing the files for the window, and taking in what their homes say.

use std::{ops::Range, sync::Arc};

use arrow::array::RecordBatch;
use futures::{
    Stream, StreamExt,
    future::{ready, try_join, try_join_all},
    stream,
};
use itertools::Itertools;
use stratum_model::{Entry, Nanos};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep_until},
};

use super::{
    FoundRow, WindowFile, WindowRead,
    plan::WindowPlan,
    priority::{few_rows, is_small},
    recent::RECENT,
};
use crate::{QueryError, Result, Scan, pruner::Candidate, top_k::TopK};

/// Tells the files of its snapshot that a scan puts to the window.
pub(crate) struct WindowShare {
    plan: WindowPlan,
    /// A large merged file that ends before this is of a backlog. Later ones have stand-ins (`recent`), and
    /// a scan that meets them wants few of their rows.
    backlog_end: Nanos,
}

/// What the window made of some files.
pub(super) struct Answer {
    /// Each with whether it was answered for.
    files: Vec<(Arc<Entry>, bool)>,
    pub states: Vec<RecordBatch>,
    /// In the order of the files, and of their rows.
    found: Vec<FoundRow>,
    /// Those that must be scanned after all.
    pub left: Vec<Arc<Entry>>,
}

impl WindowShare {
    pub fn has(&self, file: &Entry) -> bool {
        !file.summarized
            && (!file.covered || is_small(file) || file.times.hull().max < self.backlog_end)
            && self.plan.suits(file)
    }
}

impl Answer {
    pub fn answered(&self) -> impl Iterator<Item = &Entry> {
        self.files.iter().filter(|it| it.1).map(|it| &*it.0)
    }

    pub fn scores(&self) -> impl Iterator<Item = i64> {
        self.found.iter().map(|row| row.score)
    }
}

impl Scan {
    pub(super) fn may_use_window(&self) -> bool {
        // Homes are not sent a join's traces.
        self.request.joined_to.is_none() && self.query.resources.window.serves(&self.query.snapshot)
    }

    /// Its share for the window, and the files of that share. `None` if those that `may_match` are
    /// better scanned.
    pub(crate) fn window_share(
        &self,
        may_match: impl Fn(&Entry) -> bool,
    ) -> Option<(WindowShare, Vec<Arc<Entry>>)> {
        let (query, window) = (&self.query, &self.query.resources.window);
        let share = WindowShare {
            plan: self.may_use_window().then(|| WindowPlan::of(self))??,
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
        mut files: Vec<Arc<Entry>>,
        states: Option<&mpsc::Sender<RecordBatch>>,
        top_k: Option<&TopK>,
    ) -> Result<Vec<Arc<Entry>>> {
        let table = (self.query.tenant.clone(), self.request.signal);
        let are_here = !self.query.resources.window.has_many_late_rows(&table);
        let late = Vec::from_iter(files.extract_if(.., |it| are_here && self.wants_few_rows(it)));
        let mut answers: [_; 2] = try_join(self.ask_here(late), self.ask_homes(files, false))
            .await?
            .into();
        for answer in &mut answers {
            self.count_as_answered(answer);
            for batch in answer.states.drain(..) {
                let _ = states.ok_or_else(senseless)?.send(batch).await;
            }
        }
        if let Some(top_k) = top_k {
            top_k.offer(answers.iter().flat_map(Answer::scores));
            self.keep_found_rows(&answers, top_k).await?;
        }
        Ok(answers.into_iter().flat_map(|it| it.left).collect())
    }

    pub(super) fn count_as_answered(&self, answer: &Answer) {
        self.counters.files_in_window.add(answer.answered().count());
        (self.query).count_as_searched(answer.answered().map(|it| it.rows).sum());
    }

    async fn ask_here(&self, files: Vec<Arc<Entry>>) -> Result<Answer> {
        let ask = |asked: Vec<_>| {
            let places = Vec::from_iter(0..asked.len());
            let read = stream::once(self.read_window(asked));
            read.filter_map(move |read| ready(read.ok().map(|it| (places.clone(), it))))
        };
        self.ask(files, false, ask).await
    }

    /// The files `are_replaced` if they stand in for the snapshot's.
    pub(super) async fn ask_homes(
        &self,
        files: Vec<Arc<Entry>>,
        are_replaced: bool,
    ) -> Result<Answer> {
        let cluster = self.query.resources.cluster.clone();
        (self.ask(files, are_replaced, |asked| {
            cluster.ask_homes(self.clone(), asked)
        }))
        .await
    }

    async fn ask<S: Stream<Item = (Vec<usize>, WindowRead)>>(
        &self,
        files: Vec<Arc<Entry>>,
        is_replaced: bool,
        ask: impl FnOnce(Vec<WindowFile>) -> S,
    ) -> Result<Answer> {
        let asked = Vec::from_iter(files.iter().map(|file| WindowFile {
            file: file.clone(),
            windows: Vec::from_iter(self.windows(file).into_iter().filter(|it| !it.is_empty())),
            is_replaced,
        }));
        let mut files = Vec::from_iter(files.into_iter().map(|file| (file, false)));
        // A partial answer needs time to learn which files the bucket does not deliver.
        let (now, end) = (Instant::now(), self.query.deadline);
        let give_up = self.query.partial_at.map_or(end, |_| now + (end - now) / 4);
        let reads = stream::iter((!asked.is_empty()).then(|| ask(asked))).flatten();
        let mut reads = Box::pin(reads.take_until(sleep_until(give_up)));

        let (mut states, mut found) = (Vec::new(), Vec::new());
        while let Some((places, mut read)) = reads.next().await {
            let place = |file: usize| places.get(file).copied().ok_or_else(senseless);
            places.iter().for_each(|&file| files[file].1 = true);
            for file in read.left {
                files[place(file)?].1 = false;
            }
            for row in read.found {
                let file = place(row.file)?;
                found.push(FoundRow { file, ..row });
            }
            states.append(&mut read.states);
        }
        found.sort_unstable_by_key(|it| (it.file, it.group, it.row));
        let left = files
            .iter()
            .filter(|it| !it.1)
            .map(|it| it.0.clone())
            .collect();
        Ok(Answer {
            files,
            states,
            found,
            left,
        })
    }

    /// Leaves those that reach the bar with `top_k`, to be read whole. It has been offered their scores.
    pub(super) async fn keep_found_rows(&self, answers: &[Answer], top_k: &TopK) -> Result<()> {
        let (bar, mut each) = (top_k.bar(), Vec::new());
        for answer in answers {
            for rows in answer.found.chunk_by(|a, b| a.file == b.file) {
                let leading = Vec::from_iter(rows.iter().filter(|row| row.score >= bar));
                if !leading.is_empty() {
                    each.push(self.keep_rows_of(&answer.files[rows[0].file].0, leading, top_k));
                }
            }
        }
        try_join_all(each).await.map(drop)
    }

    async fn keep_rows_of(
        &self,
        file: &Arc<Entry>,
        found: Vec<&FoundRow>,
        top_k: &TopK,
    ) -> Result<()> {
        let query = &self.query;
        let footer = match query.resources.footers.data(file, &query.reads).await {
            Ok(footer) => footer,
            Err(error) => return query.tolerate(error),
        };
        for rows in found.chunk_by(|a, b| a.group == b.group) {
            let (group, last) = (rows[0].group, rows[rows.len() - 1].row);
            let stored = footer.groups().get(group).filter(|it| last < it.rows);
            let times = stored.ok_or_else(senseless)?.times.hull();
            let runs = rows.chunk_by(|a, b| a.row + 1 == b.row);
            let range = |run: &[&FoundRow]| Range {
                start: run[0].row,
                end: run[0].row + run.len() as u32,
            };
            let candidate = Candidate {
                file: file.clone(),
                footer: footer.clone(),
                group,
                rows: runs.map(range).collect(),
                times,
                windows: vec![times],
                has_other_severities: false,
            };
            top_k.keep(
                candidate,
                rows.iter().map(|it| it.score).fold(i64::MIN, i64::max),
            );
        }
        Ok(())
    }
}

fn senseless() -> QueryError {
    QueryError::Internal("a home's answer does not fit its question".to_owned())
}
