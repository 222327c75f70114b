//! What a node asks of the leader, and what it hears back. Every request may safely be sent twice.

use std::{sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use stratum_model::{Entry, Nanos, ObjectName, Receipt, Tenant, Version};

use crate::state::{Cursor, Page, Totals};

/// The longest that the leader holds a [`Request::Follow`], and so how often an idle node is heard
/// from.
pub const FOLLOW_HOLD: Duration = Duration::from_secs(1);
/// How long a claim outlives its last renewal.
pub const CLAIM_LIFETIME: Duration = Duration::from_secs(8);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    Apply(Arc<Operation>),
    Heartbeat,
    /// The heartbeat of every node, and the change feed of those that pass a cursor. If the node is
    /// `in_touch`, having got its last answer, the leader waits for news before it gives the next.
    Follow {
        node: Node,
        cursor: Option<Cursor>,
        in_touch: bool,
    },
    Status {
        with_backlog: bool,
    },
    /// Takes a claim, or renews it.
    Claim {
        id: u64,
        entries: Vec<Arc<Entry>>,
    },
    Release {
        id: u64,
    },
    Claimed,
    Totals(Tenant),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    Outcome(Outcome),
    Heartbeat(Heartbeat, Option<Page>),
    Status {
        heartbeat: Heartbeat,
        leader: String,
        nodes: Vec<Node>,
        backlog: Option<usize>,
        /// Objects that compactors are working on.
        claimed: usize,
    },
    Done(bool),
    Claimed(Vec<ObjectName>),
    /// Ask again later.
    Overloaded,
    /// Ask whoever leads now. An operation may have been applied all the same.
    NotLeader,
    Totals(Totals),
}

/// A member of the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    pub address: String,
    pub roles: Vec<String>,
    pub merge_memory_bytes: Option<u64>,
}

pub(crate) fn least_merge_memory(nodes: &[Node]) -> Option<u64> {
    nodes
        .iter()
        .filter_map(|node| node.merge_memory_bytes)
        .min()
}

/// What was true on the leader at some moment between a request and its reply.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    pub version: Version,
    pub uptime: Duration,
    /// By the bucket's clock.
    pub now: Nanos,
    pub retention: Duration,
    pub expired_before: Nanos,
    pub totals: Totals,
    pub is_backlogged: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Operation {
    pub id: OperationId,
    pub change: Change,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OperationId {
    /// The outcome is kept until the commit floor passes this version.
    pub began: Version,
    pub unique: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Change {
    Commit {
        entry: Arc<Entry>,
        requests: Vec<Receipt>,
    },
    Swap {
        remove: Vec<Arc<Entry>>,
        add: Vec<Arc<Entry>>,
    },
    SetRetention(Duration),
}

/// Stored in the ledger: add variants only at the end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Applied(Version),
    AlreadyStored(Vec<Receipt>),
    InputsGone,
    BelowFloor,
    Backlogged,
    /// The operation is too old to be applied now, and if it was applied earlier, nothing
    /// remembers.
    Forgotten,
}
