//! What every route that queries shares: its deadline, its memory, its previews and its reruns.

pub mod body_budget;
pub mod lazy;
mod node;
pub mod progressive;
pub mod reply_budget;
mod reruns;
pub mod tail;
pub mod trace_sample;

pub use node::{Muted, Queries, QueryNode, SPENT, on_own_thread, time_spent};

/// The routes so far, of which the next ones query.
pub type DescribedRouter = stratum_http::openapi::DescribedRouter<QueryNode>;
