//! What alerts need from the node that they run on.

use std::collections::{BTreeMap, HashMap};

use async_trait::async_trait;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use stratum_model::{Expiry, Nanos, Signal, Tenant, TimeRange};
use stratum_search::Trend;

use crate::{loss::Purged, sharing::SharedAnswer, state::Stamp};

#[async_trait]
pub trait Node: Send + Sync {
    /// The cluster's time. `None` until it is known.
    fn now(&self) -> Option<Nanos>;

    /// As other nodes know it.
    fn address(&self) -> &str;

    /// The addresses of the nodes that share the rules, with this one's. In doubt it names too few, since a rule had
    /// better run twice than not at all.
    async fn evaluators(&self) -> Vec<String>;

    /// An answer that may lack records is an error.
    async fn search(&self, question: Question) -> Result<Table, SearchError>;

    /// The [`crate::Control::share`] of another node. `None` if that does not reply soon.
    async fn ask_peer(&self, address: &str, question: &Question) -> Option<SharedAnswer>;

    /// What has been stored `after` a snapshot, or nothing without one. A search that begins later sees all of it.
    /// `None` while this node has not got that far.
    fn arrivals(&self, after: Option<u64>) -> Option<Arrivals>;

    /// The rows that are gone, by each retention that applies.
    fn expired(&self, tenant: &Tenant, signal: Signal) -> Vec<Expiry>;

    /// These cover the rows that purges have removed.
    fn purged(&self, tenant: &Tenant, signal: Signal) -> Vec<Purged>;

    /// The [`crate::Control::copies`] of the other nodes that answer.
    async fn copies(&self, wanted: &Stamps) -> Vec<StateCopy>;

    /// Keeps a state that the bucket does not take for this node's next run, if it can, or with `None` drops it.
    async fn keep_on_disk(&self, path: &str, copy: Option<StateCopy>);

    async fn kept_on_disk(&self) -> Vec<StateCopy>;
}

/// The rows that were stored between two snapshots.
pub struct Arrivals {
    /// The later one.
    pub snapshot: u64,
    /// These cover their times. `None` if the catalog no longer knows.
    pub times: Option<HashMap<(Tenant, Signal), Vec<TimeRange>>>,
}

/// The paths of some states, each with the stamp of the copy that the asker has.
pub type Stamps = BTreeMap<String, Option<Stamp>>;

/// A state as a node holds it, which may be newer than the bucket's.
#[derive(Clone, Serialize, Deserialize)]
pub struct StateCopy {
    pub(crate) path: String,
    pub(crate) stamp: Stamp,
    pub(crate) state: Box<RawValue>,
}

/// A search with `stats`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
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
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Table {
    /// The one that was read.
    pub snapshot: u64,
    /// The name of each field by which the search groups.
    pub keys: Vec<String>,
    /// The name of the measure.
    pub measure: String,
    /// Its values are nanoseconds.
    pub is_duration: bool,
    /// It met values, and gave no number in any group.
    pub finds_no_number: bool,
    /// What it is for a group without rows, as a count is 0.
    #[serde(with = "as_bits")]
    pub value_without_rows: Option<f64>,
    pub trend: Trend,
    pub rows: Vec<Row>,
}

/// One group of a [`Table`].
#[derive(Debug, Serialize, Deserialize)]
pub struct Row {
    /// As [`crate::label_value`] spells them.
    pub keys: Box<[Option<Box<str>>]>,
    #[serde(with = "as_bits")]
    pub value: Option<f64>,
    /// By the steps after `stats`.
    pub is_kept: bool,
    /// Those would keep it if it fell silent.
    pub is_kept_without_rows: bool,
}

#[derive(Clone, Debug)]
pub enum SearchError {
    /// The same search may well be answered later, as after an outage.
    Unavailable(String),
    TimedOut(String),
    /// As for too many groups.
    Refused(String),
}

impl SearchError {
    pub fn is_passing(&self) -> bool {
        matches!(self, Self::Unavailable(_))
    }

    pub fn message(&self) -> &str {
        let (Self::Unavailable(message) | Self::TimedOut(message) | Self::Refused(message)) = self;
        message
    }
}

/// JSON has no infinity, and may not give the last digit back.
mod as_bits {
    use serde::{Deserialize, Deserializer, Serialize, Serializer};

    pub fn serialize<S: Serializer>(value: &Option<f64>, to: S) -> Result<S::Ok, S::Error> {
        value.map(f64::to_bits).serialize(to)
    }

    pub fn deserialize<'d, D: Deserializer<'d>>(from: D) -> Result<Option<f64>, D::Error> {
        Ok(Option::deserialize(from)?.map(f64::from_bits))
    }
}
