//! Blocks: the rows of new data files, indexed in memory, so that a query's cost follows its matches
//! and not the rows that have no summary yet.
//!
//! A [`Block`] has a few neighbouring row groups of one file, with their rows sorted by time. So a
//! query's bounds, a histogram's buckets, the late rows and the newest rows are all ranges of rows.
//! It is made of [`Part`]s, which are those that queries name:
//!
//! | part | holds | bytes a row |
//! |---|---|--:|
//! | [`Order`] | each row's time, and its place in the file | 10 |
//! | a [`Field`] | codes into a [`Dictionary`] that many blocks share | 2 |
//! | [`Words`] | an inverted index of the bodies, with positions | 10 to 60 |
//! | [`Durations`] | those of spans, exact and in buckets | 10 |
//! | id filters | a flushed file's bloom filters | 3 |
//!
//! There is no I/O here, and nothing of requests. journal/window.md has the reasons and the numbers.
//!
//! Invariant: a block depends only on its file, which never changes, so it never goes stale.

#![warn(missing_docs)]

mod block;
mod dictionary;
mod field;
mod lists;
mod order;
mod postings;
mod selection;
mod usage;
mod words;

pub use self::{
    block::{Block, BuiltPart, Durations, Part, PartBuilder},
    dictionary::{Dictionaries, Dictionary},
    field::{CodeSet, Field},
    order::Order,
    selection::Selection,
    usage::{Charge, Usage},
    words::Words,
};
