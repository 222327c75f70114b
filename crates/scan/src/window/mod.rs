//! The window: the newest rows, which the query nodes hold as indexed blocks in memory (`stratum_window`).
//!
//! Rows get their summaries after some tens of seconds. Until then every query would scan them, and since
//! each flush carries a few late rows, so would every query about the last hour.
//!
//! 1. A scan sets aside its flushed files, and the small ones that have no summary, if blocks can answer
//!    its request (`plan`). For the merged files of the last minute it takes the flushed ones that they
//!    were made of (`recent`, `first_rows`).
//! 2. Late rows are few, and every node holds them all. For the others the request goes to each file's
//!    home, in one call to each (`ask`).
//! 3. A node takes the blocks that it holds (`held`, `cache`). No query builds any: the follower does, as
//!    files arrive (`follow`, `build`), with the parts that queries have lately named (`table`).
//! 4. It selects the matching rows (`selector`), and answers with their partial states, with the numbers
//!    of the first few, or with the files that may have an id (`read`).
//!
//! Invariant: the asking node names the files, and a node answers for all of a file or leaves all of it.
//! What is left, for whatever reason, is scanned. So what a node holds costs only time. Tested in
//! `query/src/tests/window.rs`.

mod ask;
mod build;
mod cache;
mod first_rows;
mod follow;
mod gathered;
mod held;
mod plan;
mod read;
mod recent;
mod scope;
mod selector;
mod slots;
mod table;

pub(crate) use self::{ask::WindowShare, gathered::Gathered};
pub use self::{
    cache::Window,
    read::{FoundRow, WindowFile, WindowRead},
};
