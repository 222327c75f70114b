//! What alerts need from the node that they run on.

use async_trait::async_trait;
use serde::Deserialize;
use serde_json::Value;
use stratum_model::{Nanos, Signal, Tenant};

#[async_trait]
pub trait Node: Send + Sync {
    /// The cluster's time. `None` until it is known.
    fn now(&self) -> Option<Nanos>;

    /// As other nodes know it.
    fn address(&self) -> &str;

    /// The addresses of the nodes that share the rules. In doubt it names too few, since a rule had
    /// better run twice than not at all.
    async fn evaluators(&self) -> Vec<String>;

    async fn search(&self, question: Question) -> Result<Table, SearchError>;
}

/// A search with `stats`.
#[derive(Clone, Debug)]
pub struct Question {
    pub tenant: Tenant,
    pub signal: Signal,
    pub query: String,
    pub filters: Vec<String>,
    /// The only services to read, if it is for some.
    pub services: Option<Vec<String>>,
    /// The rule's own `services`, beyond which it sees nothing.
    pub limit: Option<Vec<String>>,
    pub from: Nanos,
    /// Not included.
    pub to: Nanos,
}

/// As `/api/v1/search/table` answers.
#[derive(Debug, Deserialize)]
pub struct Table {
    pub columns: Vec<String>,
    pub roles: Vec<String>,
    pub units: Vec<Option<String>>,
    pub rows: Vec<Vec<Value>>,
    /// No step has dropped a group, so one that is not listed has no rows.
    pub all_groups: bool,
    /// For each column that measures a field, how many of its values were no numbers.
    pub skipped: Vec<Option<i64>>,
    pub partial: bool,
    pub stale: bool,
}

#[derive(Clone, Debug)]
pub struct SearchError {
    pub message: String,
    /// The same search may well be answered later, as after an outage. One that ran out of time is not.
    pub is_passing: bool,
}
