//! Answers SQL and trace look-ups from one snapshot.
//!
//! DataFusion plans and runs SQL, down to the tables. There `sql` hands filters, projections and
//! "newest first" to our own `scan`, which decides what not to read, and has everything else in
//! flight at once. It hands the first half of each `GROUP BY` to `aggregate`, which reads rollups,
//! or nothing, where it can. A scan that still has much to read is shared with the other query
//! nodes: see `fan_out`.

mod aggregate;
mod aggregate_cache;
mod cpu_scheduler;
mod engine;
mod error;
mod execution;
mod fan_out;
mod footer_cache;
mod interest;
mod prefetch;
mod producer;
mod remote_tasks;
mod repairs;
mod scan;
mod slow_log;
mod sql;
mod table;
#[cfg(test)]
mod tests;
mod traces;

pub use engine::{Answer, Config, Engine, SqlRequest, TIMEOUT_DEFAULT};
pub use error::QueryError;
pub use execution::{Coverage, Stats};
pub use sql::{Batches, Table};
pub use table::schema as table_schema;
pub use traces::{Trace, TraceSearch};
