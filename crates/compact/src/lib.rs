//! Merges small files into large ones, and indexes and rolls up their rows, while writes and queries go on.
//!
//! `backlog` knows which days have work, `policy` decides what to merge,
//! `slots` what there is room for, `merge` does one job, and `compactor` is the loop.
//! Any number of compactors may run: each plans alike from its own snapshot, and claims keep them off each other's work.
//!
//! Invariant: a row leaves the store only by expiring. Outputs replace their inputs in one swap, and only when they
//! hold every row that has not expired; an input that cannot be read stays where it is.

mod backlog;
mod compactor;
mod merge;
mod policy;
mod slots;
mod watchlist;

use backlog::Backlog;
pub use backlog::ClusterBacklog;
pub use compactor::Compactor;

#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// For all running merges together. Files reach their full size from about 2 GiB, and are smaller with less.
    pub memory_bytes: u64,
    /// How many merges compute at once, while others wait for the bucket. At least two, or a long one holds up the rest.
    pub cores: usize,
}

#[cfg(test)]
mod tests;
