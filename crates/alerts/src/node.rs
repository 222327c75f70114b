//! What alerts need from the node that they run on.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use async_trait::async_trait;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use stratum_model::{Expiry, Nanos, Signal, Tenant, TimeRange};

use crate::eval::{
    loss::Purged,
    state::Stamp,
    table::{Question, Table},
};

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

    /// The [`crate::Control::deposit`] of another node, if that answers.
    async fn deposit_at(&self, address: &str, deposit: &Deposit);
}

/// The rows that were stored between two snapshots.
pub struct Arrivals {
    /// The later one.
    pub snapshot: u64,
    /// These cover their times. `None` if the catalog no longer knows.
    pub times: Option<HashMap<(Tenant, Signal), Vec<TimeRange>>>,
}

/// What a coordinator has of a search.
#[derive(Clone, Serialize, Deserialize)]
pub enum SharedAnswer {
    Pending,
    /// A [`crate::Table`].
    Done(Arc<RawValue>),
    /// It has failed, or there is no budget for its answer.
    Unavailable,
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

/// A state that a node cannot write, for a peer to keep in case that node is lost with its disk.
#[derive(Clone, Serialize, Deserialize)]
pub struct Deposit {
    pub(crate) path: String,
    /// The [`Stamp::writer`] of the node's state.
    pub(crate) writer: u64,
    /// `None` once the bucket has it.
    pub(crate) copy: Option<StateCopy>,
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
