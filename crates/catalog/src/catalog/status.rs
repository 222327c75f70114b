//! The cluster at a glance, from any node.

use std::time::Duration;

use stratum_model::{SnapshotNumber, Tenant, Version};
use tokio::time::timeout;

use super::handle::Catalog;
use crate::{
    env::within,
    error::{CatalogError, Result},
    leader::NODE_SILENCE_MAX,
    node::Link,
    protocol::{NodeInfo, Reply, Request, least_merge_memory},
    senders::Sent,
    state::Totals,
    strain::{CompactionDebt, CompactorLoad, ServiceNote, StrainReport},
};

const TIMEOUT: Duration = Duration::from_secs(1);

/// If the leader cannot be asked, it and the other nodes are left out, and the numbers are the last
/// that were heard.
#[derive(Clone, Debug, Default)]
pub struct Status {
    /// Its advertised address.
    pub leader: Option<String>,
    pub nodes: Vec<NodeInfo>,
    pub version: Version,
    pub snapshot: SnapshotNumber,
    pub totals: Totals,
    /// See [`Config::backlog`](crate::Config::backlog).
    pub backlog: usize,
    /// Copies under `damaged/`, as of the leader's last sweep.
    pub damaged_files: usize,
    /// Of all tenants, in order.
    pub services: Vec<ServiceNote>,
    /// The heaviest of each tenant, the heaviest first.
    pub senders: Vec<Sent>,
}

impl Catalog {
    /// How long ago this node last knew itself to be current. About a second while all is well.
    pub fn snapshot_age(&self) -> Option<Duration> {
        let link = &self.link;
        let heard = link.contact.read(|contact| {
            if link.holds_files() {
                contact.confirmed
            } else {
                contact.latest
            }
        })?;
        Some(link.context.host.since(heard.answered))
    }

    /// How many data files are still as they were flushed, if this node holds the list.
    pub fn flushed_files(&self) -> u64 {
        let state = self.link.context.replica.get();
        state.map_or(0, |state| state.file_index().uncompacted)
    }

    /// As of the last heartbeat.
    pub fn compaction_debt(&self) -> CompactionDebt {
        (self.latest()).map_or_else(|_| Default::default(), |it| it.heartbeat.compaction_debt)
    }

    /// For this node's heartbeats from now on.
    pub fn report_compactor_load(&self, load: Option<CompactorLoad>) {
        self.link.strain.update(|it| it.compactor = load);
    }

    /// Has every node's status name a service, for a minute.
    pub fn note_service(&self, note: ServiceNote) {
        let now = self.link.context.host.now();
        self.link.strain.update(|it| it.note(note, now));
    }

    /// Counts the bytes that services have `sent` to this node.
    pub fn count_sent(&self, tenant: &Tenant, sent: Vec<(String, u64)>) {
        let now = self.link.context.host.now();
        (self.link.strain).update(|it| it.senders.count(tenant, sent, now));
    }

    /// The one that has sent most to this node in the last minute.
    pub fn heaviest_service(&self, tenant: &Tenant) -> Option<String> {
        let now = self.link.context.host.now();
        (self.link.strain).update(|it| it.senders.heaviest_of(tenant, now))
    }

    /// What this node's next heartbeat would say.
    pub fn own_strain(&self) -> StrainReport {
        let now = self.link.context.host.now();
        (self.link.strain.update(|it| it.report(now))).unwrap_or_default()
    }

    pub async fn totals_of(&self, tenant: &Tenant) -> Result<Totals> {
        if self.link.holds_files() {
            // Whoever asks for the status wants to hear of trouble, not to wait it out.
            return Ok(
                within(2 * TIMEOUT, "asking the leader", self.snapshot(None))
                    .await?
                    .totals(tenant),
            );
        }
        match self
            .link
            .call(&Request::Totals(tenant.clone()), TIMEOUT)
            .await?
        {
            Reply::Totals(totals) => Ok(totals),
            _ => Err(Link::misunderstood()),
        }
    }

    /// Those that the leader has heard from in the last few seconds.
    pub async fn nodes(&self) -> Result<Vec<NodeInfo>> {
        match self
            .link
            .call(
                &Request::Status {
                    with_backlog: false,
                },
                TIMEOUT,
            )
            .await?
        {
            Reply::Status { nodes, .. } => Ok(nodes),
            _ => Err(Link::misunderstood()),
        }
    }

    /// The same, but it fails just after a takeover, when some have yet to find the new leader.
    pub async fn all_nodes(&self) -> Result<Vec<NodeInfo>> {
        let asked = self.link.context.host.now();
        let nodes = self.nodes().await?;
        match self.link.contact.read(|it| it.takeover) {
            Some(takeover) if asked < takeover + NODE_SILENCE_MAX => {
                Err(CatalogError::unavailable("the leader is new"))
            }
            _ => Ok(nodes),
        }
    }

    pub async fn status(&self) -> Status {
        let (link, context) = (&self.link, &self.link.context);
        let mut status = Status {
            nodes: vec![link.node()],
            ..Status::default()
        };
        let asked = context.host.now();
        let reply = link
            .call(
                &Request::Status {
                    with_backlog: !link.holds_files(),
                },
                TIMEOUT,
            )
            .await;
        if let Ok(Reply::Status {
            heartbeat,
            leader,
            nodes,
            backlog,
            claimed,
            damaged_files,
            services,
            senders,
        }) = reply
        {
            link.hear(heartbeat, asked);
            (status.damaged_files, status.services, status.senders) =
                (damaged_files, services, senders);
            // A merge may be under way that the policy would no longer start.
            (status.leader, status.nodes, status.backlog) =
                (Some(leader), nodes, backlog.unwrap_or(0).max(claimed));
        }
        let (Ok(heard), Ok(clock)) = (self.latest(), self.clock()) else {
            return status;
        };
        (status.version, status.totals) = (heard.heartbeat.version, heard.heartbeat.totals);
        status.snapshot = heard.heartbeat.number();
        if link.holds_files() {
            let caught_up = timeout(TIMEOUT, context.replica.reached(status.version)).await;
            if let Some(state) = caught_up.ok().or_else(|| context.replica.get()) {
                let memory_bytes = least_merge_memory(&status.nodes);
                let planned = (context.config.backlog)(state.snapshot(), clock.now, memory_bytes);
                status.backlog = status.backlog.max(planned.await);
            }
        }
        status
    }
}
