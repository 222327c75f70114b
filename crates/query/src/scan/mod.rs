//! Reads the rows of one signal that pass a filter.
//!
//! 1. The id index says in which services and seconds the filter's ids occur (`look_up`, `places`).
//! 2. Files are ruled out by their catalog entries, and rows by their files' directories and bloom filters (`survey`).
//! 3. What is left is fetched in runs of neighbouring row groups, many at once (`driver`). If that is much, the other
//!    query nodes take their share (`spread`, `pieces`). Tiny files are read many to a run (`sheaves`).
//! 4. Each row group is filtered column by column before anything wide is decoded (`run`).
//!
//! Invariant: pruning only skips what cannot match, and a row group that cannot be read fails the scan or marks the
//! answer partial. Tested by `pruned_answers_equal_full_scans`.

mod condition;
mod driver;
mod filter;
mod formula;
mod look_up;
mod pieces;
mod places;
mod projection;
mod rough_traces;
mod run;
mod selected;
mod sheaves;
mod sieve;
mod spread;
mod steps;
mod survey;
mod top;

use std::{fmt, hash::Hash, sync::Arc};

use arrow::array::RecordBatch;
use stratum_format::{Column, Group};
use stratum_model::{Entry, Kind, TimeRange};
use tokio::sync::mpsc;
use xxhash_rust::xxh3::Xxh3;

pub(crate) use self::{
    filter::Filter,
    formula::{Columns, Formula},
    projection::Projection,
    rough_traces::RoughTraces,
    run::Run,
    selected::Selected,
    steps::Steps,
    top::Top,
};
use crate::{error::Result, execution::Execution};

/// What a scan makes of the rows that it selects.
pub(crate) trait Output: Send + Sync + 'static {
    type Item: Send;

    fn columns(&self) -> &[Column];

    /// Sends what becomes of a run's rows. A closed queue means that nobody wants them.
    fn deliver(&self, run: Run, results: &mpsc::Sender<Self::Item>) -> impl Future<Output = Result<()>> + Send;

    /// Whether it knows already what the run yields.
    fn remembers(&self, _: &Run) -> bool {
        false
    }

    /// Whether a peer could spare this node some work by reading the run.
    fn is_worth_sending(&self, _: &Run) -> bool {
        false
    }

    /// What to send for a run of which a peer has delivered these.
    fn adopt(&self, _: &Run, _: Vec<RecordBatch>) -> Result<Vec<Self::Item>> {
        unreachable!("no run of this output is worth sending")
    }
}

#[derive(Clone)]
pub(crate) struct Scan {
    pub query: Arc<Execution>,
    pub filter: Arc<Filter>,
    pub steps: Arc<Steps>,
    /// The same on any node that makes the same scan of the same SQL. `None` if the plan was built in code.
    pub name: Option<u128>,
    pub top: Option<Top>,
    share: Share,
    sieve: Option<Arc<Scan>>,
}

/// Which rows a scan is responsible for, when rollups answer for others.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Share {
    All,
    /// All but the rows of covered files in these times.
    Besides(TimeRange),
    /// Exactly those.
    Instead(TimeRange),
}

impl Scan {
    pub fn new(query: Arc<Execution>, filter: Filter, top: Option<Top>) -> Self {
        let filter = Arc::new(filter.since(query.snapshot.expired_before()));
        Self { query, filter, steps: Arc::default(), name: None, top, share: Share::All, sieve: None }
    }

    /// Adds to what its name stands for.
    pub fn named(&self, description: impl Hash) -> Self {
        let mut hasher = Xxh3::new();
        (self.name, description).hash(&mut hasher);
        Self { name: self.query.statement.get().map(|_| hasher.digest128()), ..self.clone() }
    }

    pub fn charged_to(&self, query: Arc<Execution>) -> Self {
        Self { query, steps: Arc::default(), ..self.clone() }
    }

    pub fn with_share(&self, share: Share) -> Self {
        Self { share, ..self.clone() }
    }

    /// The entries of one kind that overlap the filter's times.
    pub fn entries(&self, kind: Kind) -> impl Iterator<Item = Arc<Entry>> {
        self.query.snapshot.entries(&self.query.tenant, self.filter.signal, kind, self.filter.bounds())
    }

    /// The times that are wanted of a file that is covered, or is not. Either may be empty.
    fn windows(&self, is_covered: bool) -> [TimeRange; 2] {
        let window = self.filter.window;
        match (self.share, is_covered) {
            (Share::All, _) | (Share::Besides(_), false) => [window, TimeRange::EMPTY],
            (Share::Besides(counted), true) => window.without(counted),
            (Share::Instead(counted), true) => [window.intersection(counted), TimeRange::EMPTY],
            (Share::Instead(_), false) => [TimeRange::EMPTY; 2],
        }
    }

    /// A guess, good for comparing two scans.
    pub fn rows_expected(&self) -> u64 {
        if self.filter.names_ids() {
            return Group::ROWS_MAX as u64 / 16;
        }
        let rows: u64 = self.entries(Kind::Data).map(|entry| entry.rows).sum();
        let rows = (rows as f64 * self.filter.selectivity()).ceil() as u64;
        self.top.map_or(rows, |top| rows.min(top.rows as u64))
    }
}

impl fmt::Display for Scan {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}", self.filter)?;
        self.top.map_or(Ok(()), |top| write!(formatter, ", {top}"))
    }
}
