//! The other query nodes, which of them to leave alone for now, and calls to them.

use std::{collections::HashMap, sync::Arc, time::Duration};

use datafusion::execution::memory_pool::MemoryReservation;
use parking_lot::Mutex;
use stratum_net::Peers;
use stratum_scan::Execution;
use stratum_store::Wait;
use tokio::{sync::Semaphore, time::Instant};

use crate::{
    HERE, Homes,
    wire::{PATH, Refusal, Task, TaskReply},
};

/// Each is a connection.
const CALLS_MAX: usize = 1024;

/// This node's view of the others, which all of its scans share.
pub struct QueryPeers {
    /// For small queries, and for large ones. A connection is served by the threads that opened it.
    lanes: [Lane; 2],
    /// A scan stays on this node until it has this much to read.
    pub(crate) above_bytes: usize,
    /// The least that a peer is waited for.
    pub(crate) timeout: Duration,
    members: Mutex<Members>,
}

struct Lane {
    peers: Peers,
    calls: Semaphore,
}

#[derive(Default)]
struct Members {
    homes: Homes,
    resting_until: HashMap<Arc<str>, Instant>,
}

/// Why a task came back undone.
#[derive(Debug)]
pub(crate) enum TaskFailure {
    Refused(Refusal),
    /// No reply came, or not all of one.
    Lost(String),
    /// The asking node would wait no longer.
    Overdue,
    /// The asking node has no memory for the reply.
    NoRoom,
}

impl TaskFailure {
    pub fn name(&self) -> &'static str {
        match self {
            Self::Refused(Refusal::Busy) => "busy",
            Self::Refused(Refusal::Bulky) => "bulky",
            Self::Refused(Refusal::Failed(_)) => "failed",
            Self::Lost(_) => "lost",
            Self::Overdue => "overdue",
            Self::NoRoom => "no_room",
        }
    }
}

impl QueryPeers {
    /// It knows of no other node until it is [`Self::set`].
    pub fn new(peers: &Peers, above_bytes: usize, timeout: Duration) -> Self {
        let lane = |()| Lane {
            peers: peers.with_own_connections(),
            calls: Semaphore::new(CALLS_MAX),
        };
        Self {
            lanes: [(); 2].map(lane),
            above_bytes,
            timeout,
            members: Mutex::default(),
        }
    }

    /// Takes the advertised addresses of this node and of the others.
    pub fn set(&self, own: &str, others: &[String]) {
        let mut members = self.members.lock();
        members
            .resting_until
            .retain(|_, until| Instant::now() < *until);
        members.homes = Homes::new(own, others);
    }

    /// The query nodes, as this one knows them now.
    pub fn homes(&self) -> Homes {
        self.members.lock().homes.clone()
    }

    /// `None` if no other node is worth asking now.
    pub(crate) fn helpers(&self) -> Option<Homes> {
        let homes = self.homes();
        (HERE + 1..homes.count())
            .any(|peer| !self.is_resting(homes.address(peer)))
            .then_some(homes)
    }

    /// Spares every query on this node from finding out the same thing.
    pub(crate) fn rest(&self, peer: &Arc<str>, time: Duration) {
        self.members
            .lock()
            .resting_until
            .insert(peer.clone(), Instant::now() + time);
    }

    pub(crate) fn is_resting(&self, peer: &str) -> bool {
        self.members
            .lock()
            .resting_until
            .get(peer)
            .is_some_and(|until| Instant::now() < *until)
    }

    /// Charges the wait, and what the peer spent, to the `query`. Dropping the future closes the
    /// connection, which stops the peer's work.
    pub(crate) async fn call(
        &self,
        peer: &str,
        task: &Task,
        query: &Execution,
        memory: &MemoryReservation,
    ) -> Result<TaskReply, TaskFailure> {
        let _waiting = query.account.waits.begin(Wait::Peers);
        let lane = &self.lanes[usize::from(query.account.is_large())];
        let reply = lane.exchange(peer, task, memory).await?;
        query.reads.add(reply.requests, reply.bytes_read);
        if let Some(spent) = &reply.spent {
            query.on_peers.lock().add(spent);
        }
        Ok(reply)
    }
}

impl Lane {
    async fn exchange(
        &self,
        peer: &str,
        task: &Task,
        memory: &MemoryReservation,
    ) -> Result<TaskReply, TaskFailure> {
        let _call = self.calls.acquire().await;
        let lost = |error: &dyn std::error::Error| TaskFailure::Lost(error.to_string());
        let request = stratum_wire::encode(task);
        let response = self.peers.post(peer, PATH).body(request).send().await;
        let response = response
            .and_then(|response| response.error_for_status())
            .map_err(|error| lost(&error))?;
        // Once as it came, and once decoded.
        memory
            .try_grow(2 * response.content_length().unwrap_or(0) as usize)
            .map_err(|_| TaskFailure::NoRoom)?;
        // The outcome comes last and states its length, so a reply that ends early does not parse.
        stratum_wire::decode(&response.bytes().await.map_err(|error| lost(&error))?)
            .map_err(|error| lost(&error))
    }
}
