//! Reads the rows of one signal that pass a filter.
//!
//! 1. The id index says in which services and seconds the filter's ids occur (`look_up`,
//!    `postings`).
//! 2. Files are ruled out by their catalog entries, and rows by their files' footers and bloom
//!    filters (`pruner`).
//! 3. What is left is fetched in morsels of neighbouring row groups, many at once (`driver`). If
//!    that is much, the other query nodes take their share (`scatter`, `splits`). Tiny files are
//!    read many to a morsel (`small_files`).
//! 4. Each row group is filtered column by column before anything wide is decoded (`morsel`).
//!
//! Invariant: pruning only skips what cannot match, and a row group that cannot be read fails the
//! scan or marks the answer partial. Tested by `pruned_answers_equal_full_scans`.

mod condition;
mod driver;
mod filter;
mod formula;
mod look_up;
mod morsel;
mod postings;
mod projection;
mod pruner;
mod runtime_filter;
mod scatter;
mod selected;
mod small_files;
mod splits;
mod steps;
mod subject;
mod top_k;
mod trace_bloom;

pub(crate) use self::{
    filter::Filter,
    formula::{Columns, Formula},
    morsel::{Morsel, Output},
    projection::Projection,
    selected::Selected,
    steps::Steps,
    subject::{Scan, Share},
    top_k::Top,
    trace_bloom::TraceBloom,
};
