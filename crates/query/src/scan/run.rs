//! A run of neighbouring row groups: fetched together, then filtered and turned into output one by one.

use std::sync::Arc;

use stratum_format::{Column, Directory, Fixed, GroupReader};
use stratum_model::{Extent, TimeRange};
use tokio::sync::mpsc;

use super::{Output, Scan, Selected, filter::OpenTests, top::Leaders};
use crate::error::Result;

/// A row group that may hold matching rows.
pub(super) struct Candidate {
    pub directory: Arc<Directory>,
    pub group: usize,
    pub tests: OpenTests,
}

impl Candidate {
    pub fn times(&self) -> TimeRange {
        self.directory.groups()[self.group].times.hull()
    }
}

/// One execution of a scan: what its runs share.
pub(super) struct Pass<O: Output> {
    pub scan: Arc<Scan<O>>,
    pub leaders: Option<Leaders>,
    pub results: mpsc::Sender<O::Item>,
}

/// Whether to fetch the output's columns only after the filter has left some rows, at the price of a round trip.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Fetch {
    AllAtOnce,
    FilterFirst,
}

impl<O: Output> Pass<O> {
    /// The times that are still wanted.
    pub fn window(&self) -> TimeRange {
        let window = self.scan.filter.window;
        self.leaders.as_ref().map_or(window, |leaders| window.intersection(leaders.window()))
    }

    pub fn extents(&self, candidate: &Candidate, fetch: Fetch) -> Vec<Extent> {
        let Candidate { directory, group, tests } = candidate;
        let time = self.leaders.as_ref().map(|_| &Column::Fixed(Fixed::Time));
        let output = if fetch == Fetch::AllAtOnce { self.scan.output.columns() } else { &[] };
        let tested = self.scan.filter.columns(tests, &directory.groups()[*group]);
        directory.extents(*group, tested.chain(time).chain(output))
    }

    /// The candidates are of one file.
    pub async fn run(&self, candidates: Vec<Candidate>, fetch: Fetch) -> Result<()> {
        let directory = candidates[0].directory.clone();
        self.scan.query.count_as_read(directory.object());
        self.scan.counts.groups_read.add(candidates.len());
        let select = |candidate: &Candidate| Selected::all(GroupReader::new(directory.clone(), candidate.group));
        let mut groups: Vec<_> = candidates.iter().map(select).collect();
        let wanted = candidates.iter().map(|candidate| self.extents(candidate, fetch)).collect();
        self.supply(&directory, &mut groups, wanted).await?;

        let mut waiting = Vec::new();
        for (candidate, mut rows) in candidates.iter().zip(groups) {
            // A place in the queue is taken before decoding, which bounds both decoded batches and busy threads.
            let Ok(place) = self.results.reserve().await else { return Ok(()) };
            self.select(candidate, &mut rows)?;
            if !rows.is_empty() && fetch == Fetch::AllAtOnce {
                place.send(self.scan.output.produce(&mut rows)?);
            } else if !rows.is_empty() {
                rows.forget_columns();
                waiting.push(rows);
            }
            tokio::task::yield_now().await;
        }

        let wanted = waiting.iter().map(|rows| rows.reader().missing(self.scan.output.columns())).collect();
        self.supply(&directory, &mut waiting, wanted).await?;
        for mut rows in waiting {
            let Ok(place) = self.results.reserve().await else { return Ok(()) };
            place.send(self.scan.output.produce(&mut rows)?);
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    fn select(&self, candidate: &Candidate, rows: &mut Selected) -> Result<()> {
        self.scan.filter.apply(&candidate.tests, self.window(), rows)?;
        if let Some(leaders) = self.leaders.as_ref().filter(|_| !rows.is_empty()) {
            leaders.offer(&rows.times()?);
            rows.keep_within(leaders.window())?;
        }
        self.scan.counts.rows_selected.add(rows.len());
        Ok(())
    }

    /// One read for all the groups, so that the store can join neighbouring extents.
    async fn supply(&self, directory: &Directory, groups: &mut [Selected], wanted: Vec<Vec<Extent>>) -> Result<()> {
        let all = wanted.concat();
        if all.is_empty() {
            return Ok(());
        }
        self.scan.counts.bytes_fetched.add(all.iter().map(|extent| extent.length as usize).sum());
        let query = &self.scan.query;
        let mut bytes = query.resources.store.read(directory.object(), &all, &query.reads).await?.into_iter();
        for (rows, extents) in groups.iter_mut().zip(wanted) {
            rows.reader_mut().supply(extents.into_iter().zip(&mut bytes));
        }
        Ok(())
    }
}
