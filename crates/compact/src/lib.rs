//! Merges small files into large ones, and indexes, rolls up and summarizes their rows, while
//! writes and queries go on.
//!
//! `backlog` knows which days have work, `policy` decides on jobs when `planner` asks, `slots` which there is room
//! for, and `debt` what the others amount to. `worker` does one: a `merge` rewrites its inputs, and `derive` only reads them. `compactor` is
//! the loop. Any number of compactors may run: each
//! plans alike from its own snapshot, and claims keep them off each other's work.
//!
//! Invariant: a row leaves the store only by expiring, or on purpose (`removal`). Outputs replace their inputs in one swap,
//! and only when they hold every row that has not expired; an input that cannot be read stays where
//! it is.

mod backlog;
mod cluster_backlog;
mod compactor;
mod config;
mod debt;
mod derive;
mod error;
mod merge;
mod planner;
mod policy;
mod read_back;
mod removal;
mod slots;
mod stand_in;
mod threads;
mod watchlist;
mod worker;

pub use cluster_backlog::ClusterBacklog;
pub use compactor::Compactor;
pub use config::Config;
pub use read_back::check_object;
pub use removal::tombstones_for_recovery;
pub use stand_in::stand_in;

#[cfg(test)]
mod tests;
