//! Relays the connections between the workers of one shuffle.
//!
//! ```text
//! worker ── Unix socket ──▶ its node ══ TLS ══▶ another node ── Unix socket ──▶ its worker
//! ```
//!
//! A worker says only which of the invited nodes it wants. Its node adds the shuffle's id, so it
//! can reach no other statement's worker, and nothing else on a peer.

use std::{io, path::Path, sync::Arc};

use stratum_net::Tunnel;
use tokio::{
    io::{AsyncReadExt, copy_bidirectional_with_sizes},
    net::{UnixListener, UnixStream},
    runtime::Handle,
    task::JoinSet,
};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use super::{Cluster, Invitation, TUNNEL_PATH};
use crate::protocol::{NODE_SOCKET, WORKER_SOCKET};

const BUFFER_BYTES: usize = 128 << 10;

/// While it lives, one worker can reach the others of its shuffle, and they can reach it.
pub(super) struct Tunnels {
    cluster: Arc<Cluster>,
    shuffle: u64,
    _outgoing: AbortOnDropHandle<()>,
}

impl Tunnels {
    /// `dir` is the worker's folder. It fails if this node has a part in the shuffle already, as when
    /// two advertised addresses lead to it: tunnels could reach only one of its workers.
    pub fn open(
        cluster: &Arc<Cluster>,
        invitation: &Invitation,
        dir: &Path,
        runtime: Handle,
    ) -> io::Result<Self> {
        let listener = UnixListener::bind(dir.join(NODE_SOCKET))?;
        let (shuffle, nodes) = (invitation.shuffle, invitation.nodes.clone());
        let peers = cluster.peers.clone();
        let accept = async move {
            let mut open = JoinSet::new();
            while let Ok((mut socket, _)) = listener.accept().await {
                let (peers, nodes) = (peers.clone(), nodes.clone());
                open.spawn(async move {
                    let address = nodes.get(socket.read_u64_le().await.ok()? as usize)?;
                    let path = format!("{TUNNEL_PATH}/{shuffle}");
                    relay(socket, peers.tunnel(address, &path).await.ok()?).await
                });
            }
        };
        let mut shuffles = cluster.shuffles.lock();
        if shuffles.contains_key(&shuffle) {
            return Err(io::ErrorKind::AlreadyExists.into());
        }
        shuffles.insert(shuffle, (dir.join(WORKER_SOCKET), CancellationToken::new()));
        Ok(Self {
            cluster: cluster.clone(),
            shuffle,
            _outgoing: AbortOnDropHandle::new(runtime.spawn(accept)),
        })
    }
}

impl Drop for Tunnels {
    fn drop(&mut self) {
        if let Some((_, ended)) = self.cluster.shuffles.lock().remove(&self.shuffle) {
            ended.cancel();
        }
    }
}

/// Connects another node's tunnel to this node's worker of that shuffle.
pub(super) async fn to_worker(cluster: &Cluster, shuffle: u64, tunnel: Tunnel) -> Option<()> {
    let (socket, ended) = cluster.shuffles.lock().get(&shuffle)?.clone();
    // The other node may be cut off, and never close its end.
    let work = async { relay(UnixStream::connect(socket).await.ok()?, tunnel).await };
    ended.run_until_cancelled(work).await?
}

/// Until both ends have closed, or one has failed.
async fn relay(mut socket: UnixStream, mut tunnel: Tunnel) -> Option<()> {
    let copy = copy_bidirectional_with_sizes(&mut socket, &mut tunnel, BUFFER_BYTES, BUFFER_BYTES);
    copy.await.ok().map(drop)
}
