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
mod subject;
mod survey;
mod top;

pub(crate) use self::{
    filter::Filter,
    formula::{Columns, Formula},
    projection::Projection,
    rough_traces::RoughTraces,
    run::{Output, Run},
    selected::Selected,
    steps::Steps,
    subject::{Scan, Share},
    top::Top,
};
