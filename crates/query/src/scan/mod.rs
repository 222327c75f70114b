//! Reads the rows of one signal that pass a filter.
//!
//! Files are ruled out by their catalog entries, and row groups by their files' directories. What is left is fetched in
//! runs of neighbouring row groups, many at once, and each is filtered column by column before anything wide is decoded.
//!
//! Invariant: pruning only skips what cannot match, and a row group that cannot be read fails the scan or marks the
//! answer partial. Tested by `pruned_answers_equal_full_scans`.

mod condition;
mod driver;
mod filter;
mod formula;
mod projection;
mod run;
mod selected;
mod top;

use std::{fmt, sync::Arc};

use datafusion::physical_plan::metrics::{Count, ExecutionPlanMetricsSet, MetricBuilder, MetricsSet};
use stratum_format::Column;
use stratum_model::{Entry, Kind};

pub(crate) use self::{filter::Filter, projection::Projection, selected::Selected, top::Top};
use crate::{error::Result, execution::Execution};

/// What a scan makes of the rows that it selects from each row group.
pub(crate) trait Output: Send + Sync + 'static {
    type Item: Send;

    fn columns(&self) -> &[Column];

    fn produce(&self, rows: &mut Selected) -> Result<Self::Item>;
}

pub(crate) struct Scan<O> {
    query: Arc<Execution>,
    filter: Filter,
    top: Option<Top>,
    output: O,
    files: Vec<Arc<Entry>>,
    counts: Counts,
}

impl<O: Output> Scan<O> {
    pub fn new(query: Arc<Execution>, filter: Filter, top: Option<Top>, output: O) -> Self {
        let filter = filter.since(query.snapshot.expired_before());
        let in_window = query.snapshot.entries(&query.tenant, filter.signal, Kind::Data, filter.bounds());
        let files: Vec<_> = in_window.filter(|entry| filter.may_match_file(entry)).collect();
        let counts = Counts::new();
        counts.files_in_range.add(files.len());
        Self { query, filter, top, output, files, counts }
    }

    pub fn output(&self) -> &O {
        &self.output
    }

    pub fn rows_max(&self) -> u64 {
        let rows = self.files.iter().map(|entry| entry.rows).sum();
        self.top.map_or(rows, |top| rows.min(top.rows as u64))
    }

    /// A guess, good for comparing two scans.
    pub fn rows_expected(&self) -> u64 {
        (self.rows_max() as f64 * self.filter.selectivity()).ceil() as u64
    }

    pub fn metrics(&self) -> MetricsSet {
        self.counts.all.clone_inner()
    }
}

impl<O> fmt::Display for Scan<O> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}", self.filter)?;
        self.top.map_or(Ok(()), |top| write!(formatter, ", {top}"))
    }
}

/// What `EXPLAIN ANALYZE` shows.
struct Counts {
    all: ExecutionPlanMetricsSet,
    files_in_range: Count,
    files_opened: Count,
    groups_skipped: Count,
    groups_read: Count,
    bytes_fetched: Count,
    rows_selected: Count,
}

impl Counts {
    fn new() -> Self {
        let all = ExecutionPlanMetricsSet::new();
        let count = |name| MetricBuilder::new(&all).global_counter(name);
        Self {
            files_in_range: count("files_in_range"),
            files_opened: count("files_opened"),
            groups_skipped: count("row_groups_skipped"),
            groups_read: count("row_groups_read"),
            bytes_fetched: count("bytes_fetched"),
            rows_selected: count("rows_selected"),
            all,
        }
    }
}
