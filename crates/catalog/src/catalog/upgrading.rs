//! Raising the store's feature [`Level`].
//!
//! 1. Ask the leader who is in the cluster, and refuse if any of them is of an earlier release.
//!    That is a courtesy: a node that is paused or cut off is not listed, and is shut out all the same.
//! 2. Raise the format in the cluster manifest, so that no such node starts again.
//! 3. Commit the level.
//!
//! Hence the manifest's format covers whatever is in the store. An attempt that is cut short after
//! step 2 leaves a cluster that works at its old level, and the next attempt finishes.

use std::time::Duration;

use itertools::Itertools;

use super::handle::{ATTEMPT_TIMEOUT, Catalog};
use crate::{
    error::{CatalogError, Result},
    node::Link,
    protocol::{Change, Reply, Request},
    state::Level,
    system::{ClusterManifest, is_any_other_alive},
};

/// After a takeover, running nodes find the new leader well within it.
const ROLL_CALL: Duration = Duration::from_secs(2);
/// Long enough for a takeover, and for the leader to forget a node that has just been stopped.
const ROLL_CALL_TIMEOUT: Duration = Duration::from_secs(10);

impl Catalog {
    /// The store's, as this node last heard. It may be behind, which only delays a feature.
    pub fn level(&self) -> Level {
        self.link.level()
    }

    /// The lowest at which anything in the store may have been written.
    pub fn first_level(&self) -> Level {
        self.first_level
    }

    /// Raises the store to [`Level::NEWEST`], for good. Returns the level that it had.
    pub async fn upgrade(&self) -> Result<Level> {
        let before = self.heard_afresh(ROLL_CALL_TIMEOUT).await?.heartbeat.level;
        if before < Level::NEWEST {
            self.check_all_nodes_are_new().await?;
            self.check_none_is_overlooked().await?;
        }
        ClusterManifest::raise_format_in(&*self.link.context.bucket, Level::NEWEST).await?;
        if before < Level::NEWEST {
            self.change_setting(Change::RaiseLevel(Level::NEWEST))
                .await?;
        }
        Ok(before)
    }

    async fn check_all_nodes_are_new(&self) -> Result<()> {
        let host = &self.link.context.host;
        let (began, mut all_new_since) = (host.now(), None);
        loop {
            match self.term_if_all_nodes_are_new().await {
                Ok(term) => {
                    all_new_since.take_if(|(earlier, _)| *earlier != term);
                    let (_, since) = all_new_since.get_or_insert((term, host.now()));
                    if host.since(*since) >= ROLL_CALL {
                        return Ok(());
                    }
                }
                Err(error) if host.since(began) >= ROLL_CALL_TIMEOUT => return Err(error),
                Err(_) => all_new_since = None,
            }
            self.link.pause().await;
        }
    }

    /// No node can reach a command that leads, so its list of nodes says nothing.
    async fn check_none_is_overlooked(&self) -> Result<()> {
        let (context, peers) = (&self.link.context, self.peers());
        let is_blind = context.config.is_visitor && self.link.leads();
        if is_blind && is_any_other_alive(peers.keys(), &*context.bucket).await? {
            return Err(CatalogError::Unusable(
                "nodes are running without a leader, so their release cannot be told. Start a \
                 node with the role `catalog`, or stop them all"
                    .into(),
            ));
        }
        Ok(())
    }

    async fn term_if_all_nodes_are_new(&self) -> Result<u64> {
        let request = Request::Status {
            with_backlog: false,
        };
        let Reply::Status {
            heartbeat,
            leader,
            nodes,
            ..
        } = self.link.call(&request, ATTEMPT_TIMEOUT).await?
        else {
            return Err(Link::misunderstood());
        };
        // A leader that has just begun may not list itself yet.
        let outdated = (nodes.into_iter().map(|node| (node.address, node.level_max)))
            .chain([(leader, heartbeat.level_max)])
            .filter(|(_, level_max)| !Level::NEWEST.admits(*level_max))
            .map(|(address, _)| address)
            .unique()
            .collect_vec();
        match outdated.is_empty() {
            true => Ok(heartbeat.term),
            false => Err(CatalogError::OutdatedNodes(outdated)),
        }
    }
}
