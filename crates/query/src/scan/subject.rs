//! What a scan is to read: for which query, through which filter, and which share of the rows.

use std::{fmt, hash::Hash, sync::Arc};

use stratum_format::Group;
use stratum_model::{Entry, Kind, TimeRange};
use xxhash_rust::xxh3::Xxh3;

use super::{Filter, Steps, Top};
use crate::execution::Execution;

#[derive(Clone)]
pub(crate) struct Scan {
    pub query: Arc<Execution>,
    pub filter: Arc<Filter>,
    pub steps: Arc<Steps>,
    /// The same on any node that makes the same scan of the same SQL. `None` if the plan was built
    /// in code.
    pub name: Option<u128>,
    pub top: Option<Top>,
    pub(super) share: Share,
    pub(super) runtime_filter: Option<Arc<Scan>>,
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
        Self {
            query,
            filter,
            steps: Arc::default(),
            name: None,
            top,
            share: Share::All,
            runtime_filter: None,
        }
    }

    /// Adds to what its name stands for.
    pub fn named(&self, description: impl Hash) -> Self {
        let mut hasher = Xxh3::new();
        (self.name, description).hash(&mut hasher);
        Self {
            name: self.query.statement.get().map(|_| hasher.digest128()),
            ..self.clone()
        }
    }

    pub fn charged_to(&self, query: Arc<Execution>) -> Self {
        Self {
            query,
            steps: Arc::default(),
            ..self.clone()
        }
    }

    pub fn with_share(&self, share: Share) -> Self {
        Self {
            share,
            ..self.clone()
        }
    }

    /// The entries of one kind that overlap the filter's times.
    pub fn entries(&self, kind: Kind) -> impl Iterator<Item = Arc<Entry>> {
        self.query.snapshot.entries(
            &self.query.tenant,
            self.filter.signal,
            kind,
            self.filter.bounds(),
        )
    }

    /// The times that are wanted of a file that is covered, or is not. Either may be empty.
    pub(super) fn windows(&self, is_covered: bool) -> [TimeRange; 2] {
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
