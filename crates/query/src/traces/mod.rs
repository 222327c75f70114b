//! What Jaeger's API asks: searches for traces, their spans or summaries, the names to search by, and
//! which services call which (`calls`).
//!
//! A search first finds the ids of its traces (`search`). A second scan then reads either their spans
//! (`fetch`) or a few columns of them (`summaries`). No one trace fails a search by its size.

mod calls;
mod fetch;
mod names;
mod search;
mod summaries;

pub(crate) use self::{
    calls::join,
    fetch::{Oversized, fetch},
    names::{operations, services},
    search::search_and,
    summaries::summaries,
};
pub use self::{
    calls::{Calls, CallsByServices, JoinedSpans, SpanJoin},
    fetch::{Trace, shorten_largest},
    names::{service_of, shown_service},
    search::TraceSearch,
    summaries::{SpanCounts, TraceSummary},
};
