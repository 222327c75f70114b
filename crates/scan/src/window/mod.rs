//! The window: the newest files, which the query nodes hold between them as indexed blocks in memory
//! (`stratum_window`).
//!
//! Rows get their summaries after half a minute. Until then every query would scan them, and since
//! each flush carries a few late rows, so would every query about the last hour.
//!
//! 1. A scan sets aside those of its files that have no summary or hold the last minute, if blocks can
//!    answer its request (`plan`).
//! 2. It sends the request to those files' homes, in one call to each (`ask`).
//! 3. A home builds what its blocks lack, once for all who wait (`cache`). Mostly they lack nothing,
//!    since what queries have needed lately is built as files arrive (`follow`).
//! 4. It selects the matching rows (`selector`), and answers with their partial states, with the numbers
//!    of the first few, or with the files that may have an id (`read`).
//!
//! Invariant: blocks stand for files of the query's own snapshot, and a home answers for all of a file
//! or leaves all of it. What is left, for whatever reason, is scanned. So a home's state costs only
//! time. Tested in `query/src/tests/window.rs`.

mod ask;
mod cache;
mod follow;
mod gathered;
mod plan;
mod priority;
mod read;
mod selector;

pub(crate) use self::{ask::WindowShare, gathered::Gathered};
pub use self::{
    cache::Window,
    read::{FoundRow, WindowFile, WindowRead},
};
use self::{follow::Newest, priority::Priority};
