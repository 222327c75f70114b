//! Groups log messages into patterns that a person can read, with no settings and no state.
//!
//! 1. [`mask`] replaces the words of one message that look like values by `<*>`. It needs nothing
//!    but that message, so a scan can count rows by their masked text on any node.
//! 2. [`group`] takes all the masked texts of one search. Where a few differ in only one word, such
//!    as a user's name, it merges them and writes `<_>` there.
//!
//! ```text
//! user alice logged in from 10.0.0.7 ─▶ user alice logged in from <*> ─┐
//! user bob logged in from 10.0.3.21  ─▶ user bob logged in from <*>   ─┼▶ user <_> logged in from <*>
//! user carol logged in from ::1      ─▶ user carol logged in from <*> ─┘
//! ```
//!
//! A pattern is also a test of a masked text, by [`regex_of`]. That is how a search finds exactly
//! the rows that were counted for it. Where the texts are too many to group, a sample is grouped, and
//! all rows are counted by a [`PatternList`].

mod dumps;
mod group;
mod list;
mod mask;

pub use group::{ANY_WORD, Group, group, regex_of};
pub use list::{PatternList, overlap};
pub use mask::{LINE_BREAK, VALUE, mask, of_template};
