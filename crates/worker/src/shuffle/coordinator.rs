//! The node that was asked: it invites the others, and hears how they fared.

use std::{io, path::Path, sync::Arc, time::Duration};

use futures::future::join_all;
use stratum_net::Tunnel;
use stratum_scan::{Execution, QueryError};
use tokio::{
    io::{AsyncWriteExt, WriteHalf},
    task::JoinSet,
    time::{Instant, timeout},
};

use super::{Cluster, INVITE_PATH, Invitation, Response, build, receive, send, tunnels::Tunnels};
use crate::{Statement, process::Stopped};

/// Each has a connection to every other, and buffers for each.
const NODES_MAX: usize = 16;
/// For a node to accept, or to confirm. Starting a worker takes some 20 ms.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(2);

/// The nodes that accepted. Dropping it ends their workers.
#[derive(Default)]
pub(crate) struct Participants {
    places: Vec<i64>,
    connections: Vec<WriteHalf<Tunnel>>,
    responses: JoinSet<io::Result<Response>>,
    _tunnels: Option<Tunnels>,
}

impl Participants {
    /// `dir` is the folder of the coordinator's own worker.
    pub async fn invite(
        cluster: &Arc<Cluster>,
        Statement { query, person, .. }: &Statement,
        dir: &Path,
        is_frugal: bool,
    ) -> Self {
        let mut nodes = cluster.nodes.lock().clone();
        if nodes.len() > NODES_MAX {
            rand::seq::SliceRandom::shuffle(&mut nodes[1..], &mut rand::rng());
            nodes.truncate(NODES_MAX);
        }
        let invitation = &Invitation {
            shuffle: rand::random(),
            build: build(),
            tenant: query.tenant.clone(),
            person: person.to_string(),
            snapshot: query.snapshot.number(),
            time_left: query.deadline.saturating_duration_since(Instant::now()),
            nodes,
            is_frugal,
        };
        let Ok(tunnels) = Tunnels::open(cluster, invitation, dir, query.account.runtime()) else {
            return Self::default();
        };
        let invite = async |address: &str| {
            let mut connection = cluster.peers.tunnel(address, INVITE_PATH).await.ok()?;
            send(&mut connection, invitation).await.ok()?;
            let response = receive(&mut connection).await.ok()?;
            matches!(response, Response::Accepted).then_some(connection)
        };
        let mut invited = Vec::new();
        for address in invitation.nodes.iter().skip(1) {
            invited.push(timeout(RESPONSE_TIMEOUT, invite(address)));
        }
        let mut participants = Self {
            _tunnels: Some(tunnels),
            ..Self::default()
        };
        for (place, outcome) in (1..).zip(join_all(invited).await) {
            let Ok(Some(connection)) = outcome else {
                continue;
            };
            let (mut reader, writer) = tokio::io::split(connection);
            participants.places.push(place);
            participants.connections.push(writer);
            let response = async move { receive(&mut reader).await };
            participants.responses.spawn(response);
        }
        participants.places.push(0);
        participants
            .places
            .sort_by_key(|place| &invitation.nodes[*place as usize]);
        participants
    }

    pub fn is_empty(&self) -> bool {
        self.connections.is_empty()
    }

    /// Their places in the invitation's list, and the coordinator's, in the order of their addresses.
    pub fn places(&self) -> &[i64] {
        &self.places
    }

    /// Returns when one of them has failed.
    pub async fn failure(&mut self) -> Stopped {
        match self.responses.join_next().await {
            None => std::future::pending().await,
            Some(Ok(Ok(Response::OutOfMemory))) => Stopped::OutOfMemory,
            Some(_) => lost(),
        }
    }

    /// Has each of them confirm, and charges `query` with what they read.
    pub async fn confirm(&mut self, query: &Execution) -> Result<(), Stopped> {
        let confirm = async {
            for connection in &mut self.connections {
                connection.write_u8(0).await.ok()?;
                connection.flush().await.ok()?;
            }
            while let Some(response) = self.responses.join_next().await {
                let Response::Confirmed {
                    requests,
                    bytes_read,
                    files_read,
                } = response.ok()?.ok()?
                else {
                    return None;
                };
                query.reads.add(requests, bytes_read);
                files_read.iter().for_each(|file| query.count_as_read(file));
            }
            Some(())
        };
        let outcome = timeout(RESPONSE_TIMEOUT, confirm).await;
        outcome.ok().flatten().ok_or_else(lost)
    }
}

fn lost() -> Stopped {
    QueryError::Unavailable("its connection was lost".to_owned()).into()
}
