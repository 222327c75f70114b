//! A morsel of neighbouring row groups of one file, or those of a file batch: fetched together,
//! then filtered one by one.

use std::{hash::Hash, sync::Arc};

use futures::future::try_join_all;
use stratum_format::{Column, Fixed, GroupReader};
use stratum_model::{Entry, Extent, TimeRange};
use tokio::sync::mpsc;

use crate::{Columns, Reducer, Scan, Selected, pruner::Candidate, top_k::TopK};
use crate::{error::Result, footer_cache::read_data};

/// A morsel stays within an aligned block of this many row groups, so that different queries make
/// the same morsels.
pub(crate) const MORSEL_GROUPS_MAX: usize = 16;

/// The unit of a scan's work: up to a few megabytes of row groups, which one task reads.
pub struct Morsel {
    pub(crate) scan: Scan,
    pub(crate) top_k: Option<Arc<TopK>>,
    pub(crate) candidates: Vec<Candidate>,
    /// Whether to fetch the output's columns only after the filter has left some rows, at the price
    /// of a round trip. Never for a file batch.
    pub(crate) filters_first: bool,
    /// The most that it fetches.
    pub(crate) bytes: usize,
}

/// A morsel whose bytes are here.
pub(crate) struct Fetched {
    morsel: Morsel,
    /// Last first. Each with its place among the candidates, unless it is filtered already.
    groups: Vec<(Selected, Option<usize>)>,
}

/// What must be fetched of a candidate to filter it, and to read `output` as well.
pub(crate) fn extents(scan: &Scan, candidate: &Candidate, output: &[Column]) -> Vec<Extent> {
    let time = (scan.top.is_some() || candidate.is_cut()).then_some(&Column::Fixed(Fixed::Time));
    let severity = candidate
        .has_other_severities
        .then(|| Column::Fixed(Fixed::severity(scan.filter.signal)));
    candidate.footer.extents(
        candidate.group,
        scan.filter
            .columns()
            .chain(time)
            .chain(&severity)
            .chain(output),
    )
}

impl Morsel {
    /// How many row groups it has.
    pub fn group_count(&self) -> usize {
        self.candidates.len()
    }

    pub(crate) fn row_count(&self) -> u64 {
        self.candidates
            .iter()
            .map(|candidate| u64::from(candidate.row_count()))
            .sum()
    }

    /// Counts it towards its query's rank, before its task is placed. Returns false if it is no
    /// work.
    pub(crate) fn announce(&self, output: &impl Reducer) -> bool {
        let is_work = !output.has_cached(self);
        self.scan
            .query
            .account
            .expect_rows(if is_work { self.row_count() } else { 0 });
        is_work
    }

    /// Reads it on this node.
    pub(crate) async fn deliver<O: Reducer>(
        self,
        output: &O,
        results: &mpsc::Sender<O::Item>,
    ) -> Result<()> {
        let (query, rows) = (self.scan.query.clone(), self.row_count());
        let delivered = output.deliver(self, results).await;
        delivered
            .map(|()| query.count_as_searched(rows))
            .or_else(|error| query.tolerate(error))
    }

    /// Stands for exactly this morsel's rows, unless time bounds cut through them, as no other
    /// query's would do alike.
    pub(crate) fn identity(&self) -> Option<impl Hash> {
        let rows = self
            .candidates
            .iter()
            .map(|candidate| (&candidate.file.object, candidate.group, &candidate.rows));
        (!self.candidates.iter().any(Candidate::is_cut)).then(|| rows.collect::<Vec<_>>())
    }

    /// Sends `produce` of each row group that has selected rows.
    pub(crate) async fn send_each<T>(
        self,
        columns: &[Column],
        results: &mpsc::Sender<T>,
        produce: impl Fn(&mut Selected) -> Result<T>,
    ) -> Result<()> {
        let mut fetched = self.fetch(columns).await?;
        // A place in the queue is taken before decoding, which bounds the decoded batches.
        while !fetched.groups.is_empty()
            && let Ok(place) = results.reserve().await
        {
            let _permit = fetched.morsel.scan.query.cpu_permit().await;
            if let Some(mut rows) = fetched.take_one()? {
                place.send(produce(&mut rows)?);
            }
        }
        Ok(())
    }

    pub(crate) async fn fetch(self, columns: &[Column]) -> Result<Fetched> {
        self.files()
            .for_each(|file| self.scan.query.count_as_read(&file[0].file.object));
        self.scan
            .counters
            .row_groups_read
            .add(self.candidates.len());
        let (mut groups, mut wanted) = (Vec::new(), Vec::new());
        for (place, candidate) in self.candidates.iter().enumerate() {
            let reader =
                GroupReader::of_rows(candidate.footer.clone(), candidate.group, &candidate.rows);
            groups.push((Selected::new(reader), Some(place)));
            wanted.push(extents(
                &self.scan,
                candidate,
                if self.filters_first { &[] } else { columns },
            ));
        }
        let (mut unsupplied, mut wanted) = (&mut groups[..], wanted.into_iter());
        let supply = |file: &[Candidate]| {
            let groups = unsupplied
                .split_off_mut(..file.len())
                .expect("there is one for each candidate");
            self.supply(
                file[0].file.clone(),
                groups,
                wanted.by_ref().take(file.len()).collect(),
            )
        };
        try_join_all(self.files().map(supply).collect::<Vec<_>>()).await?;
        // The best rows first, so that they rule out the others.
        if self.scan.top.is_none_or(|top| !top.newest) {
            groups.reverse();
        }

        let mut fetched = Fetched {
            morsel: self,
            groups,
        };
        if fetched.morsel.filters_first {
            let mut left = Vec::new();
            while !fetched.groups.is_empty() {
                let _permit = fetched.morsel.scan.query.cpu_permit().await;
                if let Some(mut rows) = fetched.take_one()? {
                    rows.forget_columns();
                    left.push((rows, None));
                }
            }
            let wanted = left
                .iter_mut()
                .map(|(rows, _)| rows.reader().missing(columns))
                .collect();
            fetched
                .morsel
                .supply(fetched.morsel.candidates[0].file.clone(), &mut left, wanted)
                .await?;
            fetched.groups = left;
        }
        Ok(fetched)
    }

    /// The candidates of each file.
    fn files(&self) -> impl Iterator<Item = &[Candidate]> {
        self.candidates
            .chunk_by(|a, b| Arc::ptr_eq(&a.footer, &b.footer))
    }

    /// One read for all the groups of a file, so that the store can join neighbouring extents.
    async fn supply(
        &self,
        file: Arc<Entry>,
        groups: &mut [(Selected, Option<usize>)],
        wanted: Vec<Vec<Extent>>,
    ) -> Result<()> {
        let (all, query) = (wanted.concat(), &self.scan.query);
        if all.is_empty() {
            return Ok(());
        }
        self.scan
            .counters
            .data_bytes_fetched
            .add(all.iter().map(|extent| extent.length as usize).sum());
        let mut bytes = read_data(&query.resources.store, &file, &all, &query.reads)
            .await?
            .into_iter();
        for ((rows, _), extents) in groups.iter_mut().zip(wanted) {
            rows.reader().supply(extents.into_iter().zip(&mut bytes));
        }
        Ok(())
    }

    fn select(&self, candidate: &Candidate, rows: &mut Selected) -> Result<()> {
        let can_lead = self
            .top_k
            .as_ref()
            .map_or(TimeRange::ALL, |top_k| top_k.window());
        let windows: Vec<_> = candidate
            .windows
            .iter()
            .map(|window| window.intersection(can_lead))
            .collect();
        rows.keep_within(candidate.times, &windows)?;
        let interrupt = &self.scan.query.interrupt;
        if candidate.has_other_severities {
            self.scan.filter.test_severities(rows, interrupt)?;
        }
        self.scan.filter.test_more(rows, interrupt)?;
        if let Some(top_k) = self.top_k.as_ref().filter(|_| rows.len() > 0) {
            top_k.offer(&rows.times()?);
            rows.keep_within(candidate.times, &[top_k.window()])?;
        }
        self.scan.counters.rows_selected.add(rows.len());
        Ok(())
    }
}

impl Fetched {
    /// The next row group that has selected rows.
    pub fn next(&mut self) -> Result<Option<Selected>> {
        while !self.groups.is_empty() {
            if let Some(rows) = self.take_one()? {
                return Ok(Some(rows));
            }
        }
        Ok(None)
    }

    /// `None` if the next row group has no selected rows.
    fn take_one(&mut self) -> Result<Option<Selected>> {
        let Some((mut rows, unfiltered)) = self.groups.pop() else {
            return Ok(None);
        };
        if let Some(place) = unfiltered {
            self.morsel
                .select(&self.morsel.candidates[place], &mut rows)?;
        }
        Ok((rows.len() > 0).then_some(rows))
    }
}
