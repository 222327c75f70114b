//! The search language, and the questions that are asked in it, as `ScanRequest`s.
//!
//! A search has no engine of its own: it gets the scans that SQL gets, and can be shown as SQL to
//! whoever typed it. Nothing here does I/O or reads a clock.

mod compile;
mod cursor;
mod field;

mod mistake;
mod parser;
mod quantity;
mod search;
mod syntax;
mod tally;
#[cfg(test)]
mod tests;
mod time;

pub use cursor::{Cursor, Order, TailCursor};
pub use field::Source;
pub use mistake::Mistake;
pub use search::Search;
pub use tally::{Difference, FieldSummary, Tally, ValueCount};
pub use time::{Steps, format_time, parse_time};
