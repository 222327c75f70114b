//! Merges small files into large ones, and indexes and rolls up their rows, while writes and queries go on.
//!
//! `policy` decides what to merge, `slots` what there is room for, `merge` does one job, and `compactor` is the loop.
//! Any number of compactors may run: each plans alike from its own snapshot, and claims keep them off each other's work.
//!
//! Invariant: a row leaves the store only by expiring. Outputs replace their inputs in one swap, and only when they
//! hold every row that has not expired; an input that cannot be read stays where it is.

mod compactor;
mod merge;
mod policy;
mod slots;
mod watchlist;

use std::sync::Arc;

pub use compactor::Compactor;
use stratum_catalog::Snapshot;
use stratum_model::{Entry, Kind, Nanos, Signal, TimeRange};

use crate::policy::Limits;

#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// For all running merges together. Files reach their full size from about 2 GiB, and are smaller with less.
    pub memory_bytes: u64,
    /// Merges at once, each on a thread of its own. At least two run, so that a long one never holds up the rest.
    pub jobs_max: usize,
}

impl Config {
    /// How many files a compactor like this is merging or has yet to merge, if nothing more is written.
    ///
    /// It looks at every file. Those that cannot be read stay in the count.
    pub fn backlog(&self, snapshot: &Snapshot, now: Nanos) -> usize {
        streams(snapshot).map(|files| policy::backlog(&files, now, Limits::within(self.memory_bytes))).sum()
    }
}

/// The objects of each tenant and signal.
fn streams(snapshot: &Snapshot) -> impl Iterator<Item = Vec<Arc<Entry>>> {
    snapshot.tenants().flat_map(move |tenant| {
        Signal::ALL.map(|signal| {
            Kind::ALL.into_iter().flat_map(|kind| snapshot.entries(tenant, signal, kind, TimeRange::ALL)).collect()
        })
    })
}

#[cfg(test)]
mod tests;
