//! Merges small files into large ones, and indexes and rolls up their rows, while writes and
//! queries go on.
//!
//! `backlog` knows which days have work, `policy` decides what to merge, `slots` what there is room
//! for, `merge` does one job, and `compactor` is the loop. Any number of compactors may run: each
//! plans alike from its own snapshot, and claims keep them off each other's work.
//!
//! Invariant: a row leaves the store only by expiring. Outputs replace their inputs in one swap,
//! and only when they hold every row that has not expired; an input that cannot be read stays where
//! it is.

mod backlog;
mod compactor;
mod config;
mod merge;
mod policy;
mod slots;
mod watchlist;

pub use backlog::ClusterBacklog;
pub use compactor::Compactor;
pub use config::Config;

#[cfg(test)]
mod tests;
