//! The way in for every query: admits it, fixes its snapshot and deadline, and accounts for it.
//!
//! A query is a [`stratum_plan::ScanRequest`], a call of Jaeger's API (`traces`), or SQL. The last
//! two become requests in their turn, and a `session` runs each of those as a scan, or tops up
//! a `standing` result. While they run, `progress` can tell the answer so far.

mod admission;
mod engine;
mod interest;
mod mutes;
mod newest;
mod prefetch;
mod present;
mod progress;
mod session;
mod slow_log;
mod standing;
#[cfg(test)]
mod tests;
mod traces;
mod visible;

pub use engine::purge::{Matches, SampledRow};
pub use engine::{
    Answer, Budgets, Config, Engine, LARGE_QUERY_CPU, NodeEngine, QueryOptions, SCAN_ALLOWANCE,
    STANDING_BYTES, SqlRequest, TIMEOUT_DEFAULT,
};
pub use progress::{Progress, Watch};
pub use session::{SCAN_ADVICE, Scanner, Table};
pub use stratum_plan::table::schema as table_schema;
pub use stratum_scan::{
    Batches, Coverage, FairPool, FairSemaphore, Holding, Interrupt, Owner, Pick, QueryError,
    SUM_OVERFLOW, Stats, bytes_of, equal_rows_at_end, evaluate_alone, passing, row_digest,
};
pub use stratum_sql::ROLES_KEY;
pub use traces::{
    Calls, CallsByServices, JoinedSpans, SpanCounts, SpanJoin, Trace, TraceSearch, TraceSummary,
    service_of, shorten_largest, shown_service,
};
