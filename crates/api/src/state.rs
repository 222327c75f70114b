//! The state of a whole node's routes.

use std::{ops::Deref, sync::Arc};

use parking_lot::Mutex;
use stratum_catalog::NodeInfo;
use stratum_http::{Node, Parts, access::Gate};
use stratum_query_http::{Queries, QueryNode, reply_budget::ReplyBudget};
use tokio::sync::Semaphore;

/// Each holds all of a tenant's states. Further ones wait.
const STATE_READS_MAX: usize = 4;
/// For their replies, on a node that has no budget for those of queries.
const REPLY_BYTES_MAX: usize = 64 << 20;

/// What a node keeps for alerts, whatever its roles.
pub struct Alerting {
    /// As a leader last named them.
    pub members: Mutex<Vec<NodeInfo>>,
    pub state_reads: Arc<Semaphore>,
    pub replies: ReplyBudget,
}

impl Default for Alerting {
    fn default() -> Self {
        Self {
            members: Mutex::default(),
            state_reads: Semaphore::new(STATE_READS_MAX).into(),
            replies: ReplyBudget::new(REPLY_BYTES_MAX),
        }
    }
}

/// The routes so far, of which the next ones may use all of a node.
pub type DescribedRouter = stratum_http::openapi::DescribedRouter<AppState>;

/// A [`QueryNode`], with what it keeps for alerts. Clones are the same node.
#[derive(Clone)]
pub struct AppState {
    node: QueryNode,
    alerts: Arc<Alerting>,
}

impl Deref for AppState {
    type Target = QueryNode;

    fn deref(&self) -> &QueryNode {
        &self.node
    }
}

impl AppState {
    pub fn new(gate: Gate, render_metrics: impl Fn() -> String + Send + Sync + 'static) -> Self {
        Self {
            node: QueryNode::new(Node::new(gate, render_metrics)),
            alerts: Arc::default(),
        }
    }

    /// For a node that has reached its bucket. It has `queries` if it has that role.
    pub fn open(&self, parts: Parts, queries: Option<Queries<stratum_query::NodeEngine>>) {
        if let Some(queries) = queries {
            self.set_queries(queries);
        }
        Node::open(self, parts);
    }

    pub(crate) fn alerts(&self) -> &Alerting {
        &self.alerts
    }
}
