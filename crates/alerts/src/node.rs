//! What alerts need from the node that they run on.

use async_trait::async_trait;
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

    /// An answer that may lack records is an error.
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
    /// Asks for the groups that the steps drop too, so that one which is not listed has no rows.
    pub minds_silence: bool,
    pub from: Nanos,
    /// Not included.
    pub to: Nanos,
}

/// The groups that have rows, with their first measure.
#[derive(Debug, Default)]
pub struct Table {
    /// The name of each field by which the search groups.
    pub keys: Vec<String>,
    /// The name of the measure.
    pub measure: String,
    /// Its values are nanoseconds.
    pub is_duration: bool,
    /// It met values, and gave no number in any group.
    pub finds_no_number: bool,
    /// What it is for a group without rows, as a count is 0.
    pub value_without_rows: Option<f64>,
    pub rows: Vec<Row>,
}

/// One group of a [`Table`].
#[derive(Debug)]
pub struct Row {
    /// As [`crate::label_value`] spells them.
    pub keys: Box<[Option<Box<str>>]>,
    pub value: Option<f64>,
    /// By the steps after `stats`.
    pub is_kept: bool,
    /// Those would keep it if it fell silent.
    pub is_kept_without_rows: bool,
}

#[derive(Clone, Debug)]
pub struct SearchError {
    pub message: String,
    /// The same search may well be answered later, as after an outage. One that ran out of time is not.
    pub is_passing: bool,
}
