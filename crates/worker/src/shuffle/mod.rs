//! The nodes' part in a shuffle: they start a worker each, and carry the bytes between those.
//!
//! 1. The worker of the node that was asked, the *coordinator*, finds that its plan can be shuffled.
//! 2. Its node invites the other query nodes (`coordinator`). Each one that has a place for a large
//!    statement, and the snapshot, starts a dedicated worker and accepts (`participant`).
//! 3. The workers send each other plans and batches (`stratum_sql::Shuffler`). They do not know the
//!    cluster's secret, so their nodes relay each connection over TLS (`tunnels`). A worker's scans
//!    are run by its own node, for the tenant and the snapshot of the invitation.
//! 4. At the end each participant confirms that nothing went wrong, and says what it read.
//!
//! Invariants:
//!
//! - The answer ends well only after every participant has confirmed.
//! - A participant's worker is killed when the invitation's connection closes, or at the deadline.
//! - Whatever goes wrong, the statement starts again if none of its rows has been passed on, in the
//!   end on the coordinator alone (`dedicated`).

mod coordinator;
mod participant;
mod tunnels;

use std::{collections::HashMap, io, path::PathBuf, time::Duration};

use parking_lot::Mutex;
use stratum_model::{ObjectName, SnapshotNumber, Tenant};
use stratum_net::Peers;
use stratum_wire::{Message, message, oneof};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio_util::sync::CancellationToken;

pub(crate) use self::coordinator::Participants;
use crate::protocol::frame;

const INVITE_PATH: &str = "/sql/invite";
const TUNNEL_PATH: &str = "/sql/tunnel";
/// A list of a million files fits.
const MESSAGE_BYTES_MAX: u64 = 64 << 20;

/// What a node knows of the others.
pub(crate) struct Cluster {
    peers: Peers,
    /// The addresses of the query nodes, this one's first.
    pub nodes: Mutex<Vec<String>>,
    /// For each shuffle that has a worker here, that worker's socket, and what tells of its end.
    shuffles: Mutex<HashMap<u64, (PathBuf, CancellationToken)>>,
}

impl Cluster {
    pub fn new(peers: &Peers) -> Self {
        Self {
            peers: peers.with_own_connections(),
            nodes: Mutex::default(),
            shuffles: Mutex::default(),
        }
    }
}

/// Asks a node to take part in a statement's shuffles.
#[derive(Clone)]
pub struct Invitation {
    /// Random, and different for each attempt.
    shuffle: u64,
    /// All must hash a key to the same partition, and read each other's plans.
    build: String,
    /// Whose rows its scans read.
    pub tenant: Tenant,
    /// Who asked, within the tenant.
    person: String,
    /// Which rows its scans read.
    pub snapshot: SnapshotNumber,
    /// Until the statement's deadline.
    pub time_left: Duration,
    /// All that were invited, after the coordinator. Workers know them by their places here.
    nodes: Vec<String>,
    is_frugal: bool,
}
message!(Invitation {
    1 shuffle, 2 build, 3 tenant, 4 person, 5 snapshot, 6 time_left, 7 nodes, 8 is_frugal,
});

/// From a participant. Any other outcome closes the connection.
enum Response {
    Accepted,
    OutOfMemory,
    /// After the coordinator has sent one more byte, to say that it has the whole answer.
    Confirmed {
        requests: u64,
        bytes_read: u64,
        files_read: Vec<ObjectName>,
    },
}
oneof!(Response {
    1 Accepted,
    2 OutOfMemory,
    3 Confirmed { 1 requests, 2 bytes_read, 3 files_read },
});

fn build() -> String {
    let (ours, engine) = (env!("CARGO_PKG_VERSION"), datafusion::DATAFUSION_VERSION);
    let states = stratum_scan::STATES_VERSION;
    format!("{ours}-{states} {engine} {}", std::env::consts::ARCH)
}

async fn send(to: &mut (impl AsyncWrite + Unpin), message: &impl Message) -> io::Result<()> {
    to.write_all(&frame(message)).await?;
    to.flush().await
}

async fn receive<M: Message>(from: &mut (impl AsyncRead + Unpin)) -> io::Result<M> {
    let mut bytes = vec![0; from.read_u64_le().await?.min(MESSAGE_BYTES_MAX) as usize];
    from.read_exact(&mut bytes).await?;
    stratum_wire::decode(&bytes).map_err(io::Error::other)
}
