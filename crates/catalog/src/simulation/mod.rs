//! Runs the real catalog, all but `system`, in a world where every delay and fault is drawn from
//! one seed.
//!
//! SlateDB is not in it: its runs repeat only under compiler flags of its own. `metadata_db` stands in
//! for it, and the two pass one suite in `contract`.
//!
//! `STRATUM_SIMULATION_SEEDS=0..100000` runs more seeds, and `STRATUM_SIMULATION_SEEDS=41..42`
//! replays one.
#![expect(
    clippy::disallowed_methods,
    reason = "Tokio's paused clock is this world's true time"
)]

mod accidents;
mod backups;
mod bucket;
mod cluster;
mod commands;
mod contract;
mod copies;
mod faults;
mod fuzz;
mod holds;
mod late_retries;
mod lost_lists;
mod metadata_db;
mod names;
mod odd_buckets;
mod oracle;
mod process;
mod readiness;
mod rebuilding;
mod rebuilding_ids;
mod recoveries;
mod registrars;
mod removals;
mod row;
mod salvage;
mod scenarios;
mod seeds;
mod senders;
mod sickness;
mod suspension;
mod two_leaders;
mod universe;
mod upgrades;
mod workload;
