//! What the stages of a LogQL pipeline make of one stored log.
//!
//! 1. [`stored`] says which line and which labels a row has.
//! 2. A [`Task`] names the stages, and the one text that is wanted of each row that passes them. It travels
//!    in a scan's request, as a scalar.
//! 3. A [`Program`] is a task that is ready to run over columns.
//!
//! Invariant: a row gives what it would in Loki, or the query is refused. The work on a row, and the text
//! that it gives, have a bound.
//!
//! The language is parsed in `stratum-loki`, where these stages are also tested.

mod captures;
mod entry;
mod error;
mod json;
mod logfmt;
mod pipeline;
mod program;
pub mod re2;
pub mod stored;
mod syntax;
mod task;
mod template;
pub mod values;

pub use entry::{Category, ERROR, ERROR_DETAILS, Entry, Labels};
pub use error::{Check, Error, Result, unsupported};
pub use program::Program;
pub use syntax::{
    Assignment, Comparison, Filter, Grouping, Item, LineFilter, Matcher, Stage, Unit,
};
pub use task::{Needs, Task, Wanted};
