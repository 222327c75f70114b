//! Loki's query API, for Grafana and the other tools that speak LogQL.
//!
//! 1. `parser` reads a query, and refuses by name what is not supported. `narrowing` tells each range
//!    which labels are needed of it.
//! 2. `reading` compiles a selector and its stages to a predicate, as far as `predicates` can say the same. The
//!    other stages are a task of `stratum-logql`, which scans run as a scalar.
//! 3. `lines` asks for the first rows by time, and `samples` for counts and sums between the edges of windows.
//! 4. `metrics` slides the windows over those, and combines the series.
//!
//! Invariant: an answer is what Loki would give, or a 400 that names the form. Tested end to end against an evaluator
//! that was written apart, by `answers_equal_those_of_the_reference_evaluator`.

mod about;
mod answers;
mod lines;
mod metrics;
mod narrowing;
mod parameters;
mod parser;
mod predicates;
mod query;
mod reading;
mod reply;
mod routes;
mod samples;
#[cfg(test)]
mod tests;

pub use routes::{ENCODING_FLAGS, PATH_PREFIX, routes};
