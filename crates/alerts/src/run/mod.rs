//! The tasks that evaluate rules: a `scheduler` for each node, and a `runner` for each search.

pub mod arrivals;
pub mod deposits;
pub mod late;
pub mod many_groups;
pub mod review;
pub mod runner;
pub mod scheduler;
pub mod searcher;
pub mod sharing;
