//! Summaries: exact counts of rows by what people search for and group by, so that the cost of a
//! count follows the variety of the data and not its volume.
//!
//! A summary is of one UTC day, and has two kinds of counts:
//!
//! - **By term.** For each word, phrase and field value: how many rows have it, by service and
//!   severity, at four [`Resolution`]s of time. One look-up answers `"timed out"` for every service.
//!   Each count of spans also says how long the [`Longest`] of them lasts.
//! - **By service.** How many rows have each *shape*: a severity, the fields that have few values,
//!   the stream, and the body's template or the duration. Any filter within a service can be put to
//!   its shapes, which lie in a [`Segment`] for each hour.
//!
//! A *template* is a body with its numbers and ids masked. A *stream* is a resource's attributes:
//! a host, a pod, a version.
//!
//! ```text
//! body       call to 10.2.0.17 timed out, status 503
//! template   call to <*> timed out, status 503
//! terms      call  to  timed  out  status  503  10  2  0  17
//!            "call to"  "timed out, status 503"  "out, status 503"  "status 503"
//! ```
//!
//! `text` makes templates and terms, and `builder` counts rows by them. `table` stores and merges the
//! counts by term, and `read` adds them up for a query. `shapes` does both for segments. A [`timeline`]
//! counts the rows of less than a period. There is no I/O here.
//!
//! Invariants:
//!
//! 1. Every count is a sum over rows, so summaries of different rows merge by adding.
//! 2. A sum is never silently short. Whatever is left out to bound the size leaves a mark: a masked
//!    token, a hidden value, a cut phrase, an unknown template or a [`Gap`]. A query that meets a mark
//!    reads the rows of that service and period.

#![warn(missing_docs)]

mod builder;
mod duration;
mod field;
mod instant;
mod key;
mod read;
mod resolution;
mod shapes;
mod table;
#[cfg(test)]
mod tests;
mod text;
mod tile;
pub mod timeline;
mod truth;

pub use builder::{Summarizer, SummaryOptions, Task, summarize};
pub use duration::{DurationBucket, Longest};
pub use field::{Field, FieldValue};
pub use instant::Roundness;
pub use interner::{Arena, Interner};
pub use key::Lookup;
pub use read::{
    Grouping, Posting, PostingReader, Term, TermCounts, TermLabel, TermReader, TermRows,
};
pub use resolution::Resolution;
pub use shapes::{
    Classes, DistinctLabels, LARGE_SEGMENT_BYTES_MIN, Label, Reading, Segment, SegmentEntry,
    SegmentName, Series, TICKS_PER_HOUR, TemplateJudge, UNWANTED,
};
use stratum_format::interner;
pub use table::{Block, Gap, SummaryFooter, merge_summaries};
pub use text::{Phrase, TemplateRegex};
pub use tile::{Periods, Tile};
pub use truth::Truth;
