//! The asking node's side: choosing the files for the window, and taking in what their homes say.

use std::{ops::Range, sync::Arc};

use arrow::array::RecordBatch;
use futures::{StreamExt, future::try_join_all};
use itertools::Itertools;
use stratum_model::Entry;
use tokio::{
    sync::mpsc,
    time::{Instant, sleep_until},
};

use super::{FoundRow, Newest, Priority, WindowFile, plan::WindowPlan};
use crate::{QueryError, Result, Scan, pruner::Candidate, top_k::TopK};

/// Tells the files that a scan puts to the window.
pub(crate) struct WindowShare {
    newest: Newest,
    plan: WindowPlan,
}

impl WindowShare {
    pub fn has(&self, file: &Entry) -> bool {
        self.newest.has(file) && self.plan.suits(file)
    }
}

impl Scan {
    /// Its share for the window, and the files of that share. `None` if those that `may_match` are
    /// better scanned.
    pub(crate) fn window_share(
        &self,
        may_match: impl Fn(&Entry) -> bool,
    ) -> Option<(WindowShare, Vec<Arc<Entry>>)> {
        let (query, window) = (&self.query, &self.query.resources.window);
        // Homes are not sent a join's traces.
        let plan = WindowPlan::of(self).filter(|_| self.request.joined_to.is_none())?;
        let of_summarized = self.share.windows_of_covered(self.filter.window, true);
        let newest = window.newest(&query.snapshot)?.wanting(of_summarized);
        let (signal, times) = (self.request.signal, self.filter.bounds());
        let files = newest.files(&query.snapshot, &query.tenant, signal, times);
        let (files, mut rows) = (files.filter(|it| plan.suits(it)).collect_vec(), 0);
        let rows_min = window.rows_min(&(query.tenant.clone(), signal));
        let is_worth_it = files.iter().filter(|it| may_match(it)).any(|file| {
            rows += file.rows;
            rows >= rows_min
        });
        is_worth_it.then_some((WindowShare { newest, plan }, files))
    }

    /// Whether this is a file with late rows that reaches beyond the scan's times.
    pub(crate) fn wants_only_late_rows(&self, file: &Entry) -> bool {
        Priority::of(file) == Priority::Late && file.times.hull().max > self.filter.window.max
    }

    /// Sends the partial states of `files` to `states`, or offers their first rows to `top_k`. Returns
    /// those that must be scanned after all.
    pub(crate) async fn ask_window(
        &self,
        files: Vec<Arc<Entry>>,
        states: Option<&mpsc::Sender<RecordBatch>>,
        top_k: Option<&TopK>,
    ) -> Result<Vec<Arc<Entry>>> {
        if files.is_empty() {
            return Ok(files);
        }
        let query = &self.query;
        let asked = Vec::from_iter(files.iter().map(|file| WindowFile {
            file: file.clone(),
            windows: Vec::from_iter(self.windows(file).into_iter().filter(|it| !it.is_empty())),
        }));
        // A partial answer needs time to learn which files the bucket does not deliver.
        let (now, end) = (Instant::now(), query.deadline);
        let give_up = query.partial_at.map_or(end, |_| now + (end - now) / 4);
        let answers = (query.resources.cluster.clone()).ask_homes(self.clone(), asked);
        let mut answers = std::pin::pin!(answers.take_until(sleep_until(give_up)));

        let (mut is_left, mut found) = (vec![true; files.len()], Vec::new());
        while let Some((places, read)) = answers.next().await {
            let place = |file: usize| places.get(file).copied().ok_or_else(senseless);
            places.iter().for_each(|&file| is_left[file] = false);
            for file in read.left {
                is_left[place(file)?] = true;
            }
            for row in read.found {
                let file = place(row.file)?;
                found.push(FoundRow { file, ..row });
            }
            for batch in read.states {
                let _ = states.ok_or_else(senseless)?.send(batch).await;
            }
        }
        if !found.is_empty() {
            (self.keep_found_rows(&files, found, top_k.ok_or_else(senseless)?)).await?;
        }
        let (mut is_left, mut left) = (is_left.into_iter(), files);
        for answered in left.extract_if(.., |_| is_left.next() == Some(false)) {
            self.counters.files_in_window.add(1);
            query.count_as_searched(answered.rows);
        }
        Ok(left)
    }

    /// Leaves those that reach the bar with `top_k`, to be read whole.
    async fn keep_found_rows(
        &self,
        files: &[Arc<Entry>],
        mut found: Vec<FoundRow>,
        top_k: &TopK,
    ) -> Result<()> {
        top_k.offer(found.iter().map(|row| row.score));
        let bar = top_k.bar();
        found.retain(|row| row.score >= bar);
        found.sort_unstable_by_key(|it| (it.file, it.group, it.row));
        let by_file = found.chunk_by(|a, b| a.file == b.file);
        let each = by_file.map(|rows| self.keep_rows_of(&files[rows[0].file], rows, top_k));
        try_join_all(each.collect_vec()).await.map(drop)
    }

    async fn keep_rows_of(
        &self,
        file: &Arc<Entry>,
        found: &[FoundRow],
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
            let range = |run: &[FoundRow]| Range {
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
