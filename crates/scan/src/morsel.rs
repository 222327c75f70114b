//! A morsel of neighbouring row groups of one file, or those of a file batch: fetched together,
//! then filtered one by one.
//!
//! A row group that turns out to need more than was fetched is set aside, and all such are fetched
//! together in a further round: for bodies, where templates could not tell, and for the output's
//! columns, if the filter went first.

use std::{hash::Hash, ops::Range, sync::Arc};

use arrow::{
    array::{ArrayRef, AsArray, Int64Array, RecordBatch},
    datatypes::Int64Type,
};
use futures::future::try_join_all;
use itertools::Itertools;
use stratum_format::{Column, Fixed, Footer, GroupReader};
use stratum_model::Extent;
use stratum_store::Reads;
use tokio::sync::mpsc;

use crate::{
    Account, Columns, CpuPermit, QueryError, Reducer, Result, Scan, Selected,
    footer_cache::read_data,
    pruner::{Candidate, rows_of},
    top_k::{First, TopK},
};

/// A morsel stays within an aligned block of this many row groups, so that different queries make
/// the same morsels.
pub(crate) const MORSEL_GROUPS_MAX: usize = 16;

/// The unit of a scan's work: up to a few megabytes of row groups, which one task reads.
pub struct Morsel {
    pub(crate) scan: Scan,
    pub(crate) top_k: Option<Arc<TopK>>,
    pub(crate) candidates: Vec<Candidate>,
    pub(crate) step: Step,
    /// What it fetches, unless templates cannot tell.
    pub(crate) bytes: usize,
    /// Those of its query, unless it is the query's first.
    pub(crate) account: Arc<Account>,
    reads: Reads,
}

/// What is done with a morsel's rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// They are filtered and delivered, after one read.
    Whole,
    /// The same, but the output's columns are fetched only where the filter has left rows.
    FilterFirst,
    /// They are filtered and scored. Those that reach the bar are noted, and not delivered.
    Find,
    /// They were found so, and are delivered if they still reach the bar.
    Reread,
    /// They are filtered, and delivered as [lists](Morsel::list_matches).
    List,
}
stratum_wire::enumeration!(Step { 0 Whole, 1 FilterFirst, 2 Find, 3 Reread, 4 List });

/// A morsel that is being read.
pub(crate) struct Reading<'a> {
    morsel: &'a Morsel,
    output: &'a (dyn Fn(&Candidate) -> &'a [Column] + Sync),
    /// Those whose bytes are here, last first.
    ready: Vec<Pending>,
    /// Those that wait for the next round, with what they lack. In the order of the candidates.
    waiting: Vec<(Pending, Vec<Extent>)>,
    permit: Option<CpuPermit>,
}

/// A row group that is not done with.
struct Pending {
    /// Among the morsel's candidates.
    place: usize,
    rows: Selected,
    is_filtered: bool,
}

impl Morsel {
    pub(crate) fn new(
        scan: &Scan,
        top_k: Option<Arc<TopK>>,
        candidates: Vec<Candidate>,
        step: Step,
        bytes: usize,
    ) -> Self {
        assert!(!candidates.is_empty(), "a morsel has rows");
        Self {
            scan: scan.clone(),
            top_k,
            candidates,
            step,
            bytes,
            account: scan.query.account.clone(),
            reads: scan.query.reads.clone(),
        }
    }

    /// How many row groups it has.
    pub fn group_count(&self) -> usize {
        self.candidates.len()
    }

    pub(crate) fn row_count(&self) -> u64 {
        rows_of(&self.candidates)
    }

    /// The best score that one of its rows could have.
    pub(crate) fn promise(&self) -> Option<i64> {
        let top = self.scan.top?;
        let each = self.candidates.iter().map(|it| top.promise_of_group(it));
        each.max()
    }

    /// Stands for its work: the bytes that it is sure to fetch, and one more for each row, since
    /// some pack to nothing.
    pub fn weight(&self) -> usize {
        let to_filter = |it: &Candidate| it.bytes(&self.scan, Step::Find, &[]);
        let bytes = match self.step {
            Step::FilterFirst => self.candidates.iter().map(to_filter).sum(),
            _ => self.bytes,
        };
        bytes + self.row_count() as usize
    }

    /// Counts it towards what its query will read, unless it is no work.
    ///
    /// A query's first morsel is scheduled as a query of its own. So however large the rest is, and
    /// however busy the node, a progressive answer soon has something to show.
    pub(crate) fn announce(&mut self, output: &impl Reducer) {
        if output.has_cached(self) {
            return;
        }
        let (query, weight) = (&self.scan.query, self.weight());
        query.reads.expect_more(weight as u64);
        if query.take_head_start() {
            self.account = query.account.with_own_priority();
            self.reads = query.reads.with_own_priority();
        }
    }

    pub(crate) fn has_head_start(&self) -> bool {
        !Arc::ptr_eq(&self.account, &self.scan.query.account)
    }

    pub(crate) fn is_opened_here(&self) -> bool {
        self.candidates.iter().all(|it| it.footer().is_some())
    }

    /// It can be read only after this. What was opened elsewhere is all of one file.
    pub(crate) async fn open_here(&mut self) -> Result<()> {
        if !self.is_opened_here() {
            let footer = self.scan.footer_of(&self.candidates[0].file).await?;
            (self.candidates.iter_mut()).try_for_each(|it| it.open_here(&footer))?;
        }
        Ok(())
    }

    /// Reads it on this node.
    pub(crate) async fn deliver<O: Reducer>(
        mut self,
        output: &O,
        results: &mpsc::Sender<O::Item>,
    ) -> Result<()> {
        let outcome = match (self.open_here().await, self.step) {
            (Err(error), _) => Err(error),
            (_, Step::Find) => self.find().await.and_then(|it| self.keep_found(&it)),
            _ => output.deliver(&self, results).await,
        };
        let (query, rows) = (&self.scan.query, self.row_count());
        match (&outcome, self.step) {
            // They were counted when they were found.
            (Ok(()), Step::Reread) => {}
            (Err(_), Step::Reread) => query.count_as_left(rows),
            (Ok(()), _) => query.count_as_searched(rows),
            (Err(_), _) => {}
        }
        outcome.or_else(|error| query.tolerate(error))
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
        &self,
        columns: &[Column],
        results: &mpsc::Sender<T>,
        produce: impl Fn(&Candidate, &mut Selected) -> Result<T>,
    ) -> Result<()> {
        let output = |_: &_| columns;
        let mut reading = self.read(&output);
        // A place in the queue is taken before decoding, which bounds the decoded batches.
        while reading.fetch().await?
            && let Ok(place) = results.reserve().await
        {
            if let Some((candidate, mut rows)) = reading.take_one().await? {
                place.send(produce(&self.candidates[candidate], &mut rows)?);
            }
            reading.permit = None;
        }
        Ok(())
    }

    /// The runs of matching rows that reach the bar. The columns are the place of a run's candidate,
    /// its start, its end, and the best score in that row group.
    pub(crate) async fn find(&self) -> Result<RecordBatch> {
        let (top, mut runs) = (self.scan.top.expect("it was planned for one"), Vec::new());
        let mut reading = self.read(&|_| &[]);
        while let Some((place, mut rows)) = reading.next().await? {
            let best = top.scores(&rows.integers(top.column())?).max();
            let best = best.expect("it has rows");
            let of_group = rows.reader().ranges().into_iter();
            runs.extend(of_group.map(|it| [place as i64, it.start.into(), it.end.into(), best]));
        }
        let column = |(number, name)| {
            let values = runs.iter().map(|run: &[i64; 4]| run[number]);
            (name, Arc::new(Int64Array::from_iter_values(values)) as _)
        };
        let names = ["place", "start", "end", "best"].into_iter().enumerate();
        Ok(RecordBatch::try_from_iter(names.map(column))?)
    }

    /// Takes what [`Self::find`] gave, here or on a peer.
    pub(crate) fn keep_found(&self, runs: &RecordBatch) -> Result<()> {
        let senseless = || QueryError::Internal("a peer found rows that do not exist".to_owned());
        let values = |it: &ArrayRef| Some(it.as_primitive_opt::<Int64Type>()?.values().clone());
        let columns = runs.columns().iter().filter_map(values).collect_array();
        let [places, starts, ends, bests] = columns.ok_or_else(senseless)?;
        let top_k = self.top_k.as_ref().expect("it was planned for one");
        let mut first = 0;
        for same in places.chunk_by(PartialEq::eq) {
            let candidate = self.candidates.get(same[0] as usize);
            let candidate = candidate.ok_or_else(senseless)?;
            let range = |run: usize| starts[run] as u32..ends[run] as u32;
            let rows: Vec<Range<u32>> = (first..first + same.len()).map(range).collect();
            let found = Candidate {
                rows,
                ..candidate.clone()
            };
            if !found.has_rows_before(candidate.rows.last().map_or(0, |it| it.end)) {
                return Err(senseless());
            }
            top_k.keep(found, bests[first]);
            first += same.len();
        }
        Ok(())
    }

    /// Nothing is fetched yet. `output` gives the columns that are wanted of a candidate's rows.
    pub(crate) fn read<'a>(
        &'a self,
        output: &'a (dyn Fn(&Candidate) -> &'a [Column] + Sync),
    ) -> Reading<'a> {
        let Scan {
            query, counters, ..
        } = &self.scan;
        let files = self.candidates.iter().map(|it| &it.file.object).dedup();
        files.for_each(|file| query.count_as_read(file));
        match self.step {
            Step::Reread => counters.row_groups_read_again.add(self.candidates.len()),
            _ => counters.row_groups_read.add(self.candidates.len()),
        }
        let pending = |(place, it): (usize, &Candidate)| {
            let pending = Pending {
                place,
                rows: Selected::new(GroupReader::of_rows(
                    footer_of(it).clone(),
                    it.group,
                    &it.rows,
                )),
                is_filtered: false,
            };
            let first = match self.step {
                Step::FilterFirst => &[],
                _ => output(it),
            };
            (
                pending,
                it.extents(footer_of(it), &self.scan, self.step, first),
            )
        };
        Reading {
            morsel: self,
            output,
            ready: Vec::new(),
            waiting: self.candidates.iter().enumerate().map(pending).collect(),
            permit: None,
        }
    }

    /// One read for all these groups of a file, so that the store can join neighbouring extents.
    async fn supply(&self, groups: &mut [(Pending, Vec<Extent>)]) -> Result<()> {
        let all: Vec<_> = groups.iter().flat_map(|(_, it)| it).copied().collect();
        if all.is_empty() {
            return Ok(());
        }
        let file = &self.candidates[groups[0].0.place].file;
        self.scan
            .counters
            .data_bytes_fetched
            .add(all.iter().map(|extent| extent.length as usize).sum());
        let store = &self.scan.query.resources.store;
        let mut bytes = read_data(store, file, &all, &self.reads).await?.into_iter();
        for (pending, extents) in groups {
            pending.rows.supply(extents.drain(..).zip(&mut bytes));
        }
        Ok(())
    }

    /// Returns false if it cannot tell without the bodies. It may then be asked again.
    fn select(&self, candidate: &Candidate, rows: &mut Selected) -> Result<bool> {
        let (filter, interrupt) = (&self.scan.filter, &self.scan.query.interrupt);
        let keep_leading = |rows: &mut Selected, top_k: &TopK| match (top_k.top, top_k.bar()) {
            (_, i64::MIN) => Ok(()),
            (top, bar) if top.first == First::Slowest => rows.keep_reaching(top, bar),
            (top, bar) => rows.keep_within(candidate.times, &[top.window(bar)]),
        };
        if let Some(top_k) = &self.top_k {
            keep_leading(rows, top_k)?;
        }
        if self.step == Step::Reread {
            return Ok(true);
        }
        rows.keep_within(candidate.times, &candidate.windows)?;
        if candidate.has_other_severities {
            filter.test_severities(rows, interrupt)?;
        }
        let has_templates = footer_of(candidate).has_templates(candidate.group);
        if !filter.test_more(rows, has_templates, interrupt)? {
            return Ok(false);
        }
        if let Some(top_k) = self.top_k.as_ref().filter(|_| rows.len() > 0) {
            let values = rows.integers(top_k.top.column())?;
            top_k.offer(top_k.top.scores(&values));
            keep_leading(rows, top_k)?;
        }
        self.scan.counters.rows_selected.add(rows.len());
        Ok(true)
    }
}

fn footer_of(candidate: &Candidate) -> &Arc<Footer> {
    candidate
        .footer()
        .expect("a morsel is opened before it is read")
}

impl Reading<'_> {
    /// The next row group that has selected rows, and its place among the candidates. From then on
    /// this holds a CPU permit, until it must fetch or is dropped.
    pub async fn next(&mut self) -> Result<Option<(usize, Selected)>> {
        while self.fetch().await? {
            if let Some(found) = self.take_one().await? {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }

    /// Lets others have its CPU permit while it waits.
    pub async fn without_core<T>(&mut self, wait: impl Future<Output = T>) -> T {
        self.permit = None;
        let outcome = wait.await;
        self.permit = Some(self.morsel.account.cpu_permit().await);
        outcome
    }

    /// Makes another row group ready, unless none is left.
    async fn fetch(&mut self) -> Result<bool> {
        if self.ready.is_empty() && !self.waiting.is_empty() {
            self.permit = None;
            let (morsel, mut waiting) = (self.morsel, std::mem::take(&mut self.waiting));
            waiting.sort_by_key(|(pending, _)| pending.place);
            let footer = |it: &(Pending, _)| Arc::as_ptr(footer_of(&morsel.candidates[it.0.place]));
            let files = waiting.chunk_by_mut(|a, b| footer(a) == footer(b));
            try_join_all(files.map(|groups| morsel.supply(groups)).collect_vec()).await?;
            self.ready = waiting.into_iter().map(|(pending, _)| pending).collect();
            // The best rows first, so that they rule out the others.
            if morsel.scan.top.is_none_or(|top| top.first != First::Newest) {
                self.ready.reverse();
            }
        }
        Ok(!self.ready.is_empty())
    }

    /// `None` if the next row group has no selected rows, or must wait for more bytes.
    async fn take_one(&mut self) -> Result<Option<(usize, Selected)>> {
        match &mut self.permit {
            Some(permit) => permit.pause().await,
            None => self.permit = Some(self.morsel.account.cpu_permit().await),
        }
        let mut next = self.ready.pop().expect("it was made ready");
        let candidate = &self.morsel.candidates[next.place];
        next.is_filtered = next.is_filtered || self.morsel.select(candidate, &mut next.rows)?;
        if next.rows.len() == 0 {
            return Ok(None);
        }
        let missing = next.rows.missing(match next.is_filtered {
            true => (self.output)(candidate),
            false => &[Column::Fixed(Fixed::Body)],
        });
        if next.is_filtered && missing.is_empty() {
            return Ok(Some((next.place, next.rows)));
        }
        next.rows.forget_columns();
        self.waiting.push((next, missing));
        Ok(None)
    }
}
