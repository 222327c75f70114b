//! Timelines: each row's codes in order of time, so that a moment of all services can be counted
//! without opening a data file.
//!
//! Summaries count by ten seconds, and data files are sorted by service. So a bound that cuts a period
//! would have a query read a row group of every service. A timeline is made of *sections*, each of
//! which has the rows that one thread of a summary's job counted:
//!
//! ```text
//! services   cart, checkout, …        each numbers its own templates, attribute sets and streams
//! postings   " timed" → template 17 at word 3, …        route=/pay → attribute sets 4, 9, …
//! pages      a quarter of a second each: runs of one service and severity, and for each row its
//!            microsecond, its template or duration bucket, its attribute set and its stream
//! ```
//!
//! 1. `draft` makes a section from rows, and `footer` lays sections out as an object.
//! 2. For a query, `classes` reads the `postings` of its words and fields, and sorts the codes by what it
//!    can tell apart. `pages` then counts rows by class.
//! 3. `merge` copies sections into fewer objects, and makes few sections of the many that late rows leave.
//!
//! Invariant: a timeline has only summarized rows, and no two have the same row. Nothing promises that
//! they have all. A query learns that by comparing their rows with the summaries' totals.

mod classes;
mod draft;
mod footer;
mod merge;
mod packed;
mod pages;
mod postings;
#[cfg(test)]
mod tests;

pub use classes::{Classes, Question};
pub(crate) use draft::{EncodedSection, Row, SectionDraft};
pub(crate) use footer::write;
pub use footer::{Section, TimelineFooter};
pub use merge::{SPARSE_ROWS_MAX, is_sparse, merge_timelines};
pub use pages::{Cell, Page, PageCounter};
pub(crate) use postings::{Poster, for_each_word};
use stratum_model::Nanos;

/// Times are kept to this.
pub const MICROSECOND: Nanos = 1_000;

/// A row has a code in each. These are their numbers.
pub(crate) const DIMENSIONS: usize = 3;
/// A log's template, or a span's duration bucket.
pub(crate) const CONTENTS: usize = 0;
pub(crate) const ATTRIBUTES: usize = 1;
pub(crate) const STREAMS: usize = 2;
