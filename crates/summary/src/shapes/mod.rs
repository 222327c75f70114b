//! One service's rows, counted by shape.
//!
//! A row's *shape* has three dimensions beside its time: its content (a log's template, or a span's
//! duration bucket), its attributes with its severity, and its stream. A [`Segment`] has the shapes
//! of one service within one hour:
//!
//! ```text
//! header        attribute sets, streams, and where the blocks are
//! templates     0 "call to <*> timed out"   1 "charged <*>"   …
//! base          (stream, content, attributes, 10 s) → rows
//! projections   (content, 5 min) → rows     (stream, content, hour) → rows     …
//! ```
//!
//! The base can answer anything, but has nearly a cell for each row. A *projection* is the base added
//! up over some dimensions or over longer periods. Which are small depends on the data, so each
//! segment keeps those that turn out to be (`projection`). A query judges each template and label
//! once, and then adds up the smallest projection that tells apart what it must (`choice`, `reading`).
//!
//! Spans are also counted across services, by duration alone, so that the latency of thousands of
//! services is not thousands of reads ([`SegmentName::of_all`]).
//!
//! Numbers are a segment's own, so a merge rewrites the segments of an hour and copies the rest.

mod block;
mod cell;
mod choice;
mod cube;
mod dictionary;
mod judge;
mod labels;
mod merge;
mod projection;
mod reading;
mod segment;
#[cfg(test)]
mod tests;

pub(crate) use cell::Cell;
pub use cell::TICKS_PER_HOUR;
pub(crate) use cube::{
    CELLS_MAX, Cube, NO_BODY_TEMPLATE, TEMPLATE, UNKNOWN_TEMPLATE, has_too_many,
};
pub use judge::TemplateJudge;
pub(crate) use labels::LabelsBuilder;
pub use labels::{DistinctLabels, Label};
pub(crate) use merge::merge_segments;
pub use reading::{Classes, Reading, Series, UNWANTED};
pub(crate) use segment::EncodedSegment;
pub use segment::{LARGE_SEGMENT_BYTES_MIN, Segment, SegmentEntry, SegmentName};
