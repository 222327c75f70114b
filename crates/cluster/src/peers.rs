//! The other query nodes, which of them to leave alone for now, and calls to them.
//!
//! A late reply does not show that a peer is lost: a scan's task may get no processor there for seconds.
//! So a call waits for as long as the peer answers probes, which queue for nothing. Only one that falls
//! silent, or breaks off a small query's call, is left alone by all queries. A large query's call may
//! break because its own threads are starved.

use std::{collections::HashMap, sync::Arc, time::Duration};

use datafusion::execution::memory_pool::MemoryReservation;
use parking_lot::Mutex;
use stratum_model::ObjectName;
use stratum_net::Peers;
use stratum_scan::{Execution, Scan};
use tokio::{
    sync::Semaphore,
    time::{Instant, timeout},
};
use tokio_util::task::AbortOnDropHandle;

use crate::{
    HERE, Homes,
    wire::{Done, PATH, Refusal, Task, TaskReply},
};

/// Each is a connection.
const CALLS_MAX: usize = 1024;
/// By then the catalog has struck a dead or paused node off its list.
pub(crate) const REST_WHEN_SILENT: Duration = Duration::from_secs(5);

/// This node's view of the others, which all of its scans share.
pub struct QueryPeers {
    /// For small queries, and for large ones. A connection is served by the threads that opened it.
    lanes: [Lane; 2],
    /// A scan stays on this node while its files have no more bytes and rows than this.
    pub(crate) above_bytes: usize,
    /// The least that a peer is waited for.
    pub(crate) timeout: Duration,
    /// A home makes calls of its own for each of these, so they must never take all of a lane's.
    pub(crate) whole_scans: Semaphore,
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
            whole_scans: Semaphore::new(CALLS_MAX / 2),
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

    /// The first home of `key`, unless that is this node or is resting.
    pub fn home_of(&self, key: &[u8]) -> Option<Arc<str>> {
        let homes = self.homes();
        let home = homes.first(xxhash_rust::xxh3::xxh3_64(key));
        Some(homes.address(home).clone()).filter(|it| home != HERE && !self.is_resting(it))
    }

    /// The first of an object's homes that is not resting, unless that is this node.
    pub(crate) fn living_home_of(&self, object: &ObjectName) -> Option<Arc<str>> {
        let homes = self.homes();
        let mut peers = homes.of(object).into_iter().take_while(|&it| it != HERE);
        let home = peers.find(|&it| !self.is_resting(homes.address(it)))?;
        Some(homes.address(home).clone())
    }

    /// Whether any other node is worth asking now.
    pub(crate) fn has_helpers(&self) -> bool {
        let homes = self.homes();
        (HERE + 1..homes.count()).any(|peer| !self.is_resting(homes.address(peer)))
    }

    pub(crate) fn is_resting(&self, peer: &str) -> bool {
        self.members
            .lock()
            .resting_until
            .get(peer)
            .is_some_and(|until| Instant::now() < *until)
    }

    /// One call, for a task that the asking node can also do itself. It waits for the `patience` at most.
    pub(crate) async fn ask(
        &self,
        peer: &str,
        task: &Task,
        scan: &Scan,
        patience: Duration,
    ) -> Result<Done, TaskFailure> {
        let memory = scan.query.reserve("reply");
        let reply = timeout(patience, self.call(peer, task, &scan.query, &memory)).await;
        let reply = reply.unwrap_or(Err(TaskFailure::Overdue));
        let outcome = reply.and_then(|it| it.outcome.map_err(TaskFailure::Refused));
        let name = outcome.as_ref().map_or_else(TaskFailure::name, |_| "done");
        metrics::counter!("stratum_query_tasks_total", "outcome" => name).increment(1);
        outcome.inspect(|done| scan.counters.add(&done.counters))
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
        let lane = &self.lanes[usize::from(query.account.is_large())];
        let rest = || {
            let until = Instant::now() + REST_WHEN_SILENT;
            self.members.lock().resting_until.insert(peer.into(), until);
        };
        let exchange = async {
            tokio::select! {
                biased;
                reply = lane.exchange(peer, task, memory) => {
                    if matches!(reply, Err(TaskFailure::Lost(_))) && !query.account.is_large() {
                        rest();
                    }
                    reply
                }
                () = lane.peers.until_silent(peer, self.timeout / 2) => {
                    rest();
                    Err(TaskFailure::Lost("it does not answer a probe".to_owned()))
                }
            }
        };
        let rounds = |reply: &Result<TaskReply, _>| {
            let spent = reply.as_ref().ok().and_then(|it| it.spent.as_ref());
            spent.map_or(0, |it| it.rounds)
        };
        let reply = query.account.waits.time_call(exchange, rounds).await?;
        query.reads.add(reply.requests, reply.bytes_read);
        if let Some(spent) = &reply.spent {
            query.account.charge_for_peer(spent.cpu);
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
        let response = apart(self.peers.post(peer, PATH).body(request).send()).await;
        let response = (response.map_err(|error| lost(&error))?)
            .and_then(|response| response.error_for_status())
            .map_err(|error| lost(&error))?;
        self.peers.note_reply(peer);
        // Once as it came, and once decoded.
        memory
            .try_grow(2 * response.content_length().unwrap_or(0) as usize)
            .map_err(|_| TaskFailure::NoRoom)?;
        // The outcome comes last and states its length, so a reply that ends early does not parse.
        stratum_wire::decode(&response.bytes().await.map_err(|error| lost(&error))?)
            .map_err(|error| lost(&error))
    }
}

/// Outside the query's own task, whose turn may come too seldom to make a connection in time.
fn apart<T: Send + 'static>(
    request: impl Future<Output = T> + Send + 'static,
) -> AbortOnDropHandle<T> {
    AbortOnDropHandle::new(tokio::spawn(request))
}
