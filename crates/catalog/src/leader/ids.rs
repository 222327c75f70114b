//! The leader's side of the registrars: it appoints them, feeds them the id log, and asks them for the nodes
//! that send it their ids.

use std::{sync::Arc, time::Duration};

use futures::TryStreamExt;
use itertools::Itertools;
use stratum_dedup::{Ids, Manifest, Shard};
use stratum_model::{Tenant, Version};
use tokio::{
    sync::Notify,
    time::{sleep, timeout},
};

use super::{
    context::Context,
    id_log::{IdLog, NextEntry},
    pings::{self, Pings},
    placement::Placement,
    rows,
};
use crate::{
    env::{Horizon, MetadataDb},
    error::{CatalogError, Result},
    protocol::{Change, FOLLOW_HOLD, NodeInfo, Operation, Reply},
    registrar::{
        Admitted, Assignment, Feed, Grant, IdRoom, LogEntry, Owner, Poll,
        client::{Asking, Failure},
    },
    state::Head,
    watched::Watched,
};

/// It mostly takes a poll, an upload and a write of the metadata DB.
const HURRY_TIMEOUT: Duration = Duration::from_secs(30);
const PLACEMENT_PERIOD: Duration = Duration::from_millis(250);

pub struct StoredIds {
    context: Context,
    log: Watched<IdLog>,
    in_flight: IdRoom,
    needs_step: Notify,
}

/// What became of the claims on an operation's ids.
pub enum Claimed {
    Granted(Arc<Operation>),
    /// With whether any shard may have granted its part nonetheless.
    Stored {
        is_partly_granted: bool,
    },
    Unanswered,
}

/// The manifest of each of so many `shards`, and the entries of the id log that any of them lacks.
pub async fn read_id_log(
    metadata_db: &dyn MetadataDb,
    shards: usize,
) -> Result<(Vec<Manifest>, Vec<LogEntry>)> {
    let first = metadata_db.get(&rows::ID_MANIFEST_KEY).await?;
    let first: Manifest = rows::decode(&first.unwrap_or_default())?;
    let mut manifests = Vec::new();
    for shard in Shard::all(shards) {
        manifests.push(
            match metadata_db.get(&rows::id_manifest_key(shard)).await? {
                Some(row) => rows::decode(&row)?,
                None => first.of_shard(shard),
            },
        );
    }
    let archived = manifests.iter().map(|it| it.archived_through).min();
    let first = Version(archived.unwrap_or_default().0.saturating_add(1));
    let (mut rows, mut entries) = (
        metadata_db.scan(rows::id_pack_key(first)).await?,
        Vec::new(),
    );
    while let Some(row) = rows.try_next().await? {
        let entry: LogEntry = rows::decode(&row)?;
        entries.extend(Some(entry).filter(|it| !it.is_archived_in(&manifests)));
        // The lease is renewed on these threads.
        tokio::task::yield_now().await;
    }
    Ok((manifests, entries))
}

impl StoredIds {
    pub fn new(context: &Context) -> Self {
        Self {
            context: context.clone(),
            log: Watched::default(),
            in_flight: IdRoom::beside(context.config.id_memory_bytes),
            needs_step: Notify::new(),
        }
    }

    pub async fn recover(&self, metadata_db: &dyn MetadataDb) -> Result<()> {
        let (manifests, entries) =
            read_id_log(metadata_db, self.context.settings.id_shards()).await?;
        let mut log = IdLog::new(manifests, entries);
        for (number, shard) in log.shards.iter_mut().enumerate() {
            shard.successor = Some(self.new_owner(number, None));
        }
        self.log.update(|it| *it = log);
        Ok(())
    }

    fn new_owner(&self, shard: usize, address: Option<String>) -> Owner {
        let epoch = self.context.host.random();
        let grant = Grant { shard, epoch };
        Owner { grant, address }
    }

    /// Gives every shard a registrar that works, for as long as the term lasts.
    pub async fn keep_placing(&self, members: impl Fn() -> Vec<NodeInfo>) {
        let Context { config, host, .. } = &self.context;
        let own = &config.advertise;
        let mut placement = Placement::new(config.spread_ids_above, host.now());
        loop {
            let is_fit = |it: &NodeInfo| it.may_register && !it.is_unhealthy && it.address != *own;
            let nodes = members().into_iter().filter(is_fit).map(|it| it.address);
            let now = host.now();
            let moves = self.log.read(|log| {
                placement.note_progress(log.records, now);
                let is_settled = log.shards.iter().all(|it| it.successor.is_none());
                is_settled.then(|| placement.moves(&log.shards, nodes.collect(), now))
            });
            for (shard, address) in moves.into_iter().flatten() {
                let node = address.as_ref().unwrap_or(own);
                tracing::info!(shard, node, "appointing a registrar");
                metrics::counter!("stratum_catalog_registrar_changes_total").increment(1);
                let owner = self.new_owner(shard, address);
                self.log
                    .update(|it| it.shards[shard].successor = Some(owner));
                self.needs_step.notify_one();
            }
            sleep(PLACEMENT_PERIOD).await;
            // After a stall of its own, it must first hear the polls that have waited.
            if host.since(now) > 4 * PLACEMENT_PERIOD {
                sleep(2 * FOLLOW_HOLD).await;
            }
        }
    }

    /// Marks the registrars whose nodes are slow to reach, for as long as the term lasts.
    pub async fn keep_pinging(&self, members: impl Fn() -> Vec<NodeInfo>) {
        let mut pings = Pings::default();
        loop {
            sleep(pings::PERIOD).await;
            let owners = self.assignment().owners.into_iter();
            let mut nodes = Vec::from_iter(owners.filter_map(|it| it.address).unique());
            if !nodes.is_empty() {
                let (own, members) = (&self.context.config.advertise, members().into_iter());
                let others = members.filter(|it| !it.is_unhealthy).map(|it| it.address);
                let others = others.filter(|it| it != own && !nodes.contains(it));
                nodes.extend(others.take(pings::OTHERS_MAX).collect_vec());
            }
            pings.play_round(&self.context, nodes).await;
            if !pings.has_slow_node() {
                continue;
            }
            self.log.update(|log| {
                for session in log.shards.iter_mut().flat_map(|it| &mut it.session) {
                    session.is_far |=
                        (session.owner.address.as_ref()).is_some_and(|it| pings.is_slow(it));
                }
            });
        }
    }

    pub fn assignment(&self) -> Assignment {
        self.log.read(IdLog::assignment)
    }

    /// Waits for news, but not for long. `None` if the sender of the `poll` is no registrar.
    pub async fn feed(
        &self,
        poll: &Poll,
        uptime: impl Fn() -> Duration,
        term: u64,
    ) -> Option<Feed> {
        let now = self.context.host.now();
        self.log.update(|it| it.hear(poll, now)).then_some(())?;
        if poll.is_urgent && poll.proposal.is_some() {
            self.needs_step.notify_one();
        }
        let news = self.log.wait(|it| it.has_news_for(poll).then_some(()));
        timeout(FOLLOW_HOLD, news).await.ok();
        self.log.update(|it| it.feed(poll, uptime(), term))
    }

    /// Lets a call with `ids` wait here, unless too many do.
    pub fn admit(&self, tenant: &Tenant, ids: &Ids) -> Option<Admitted> {
        self.in_flight
            .admit_ids(tenant, ids, self.context.host.now())
    }

    pub async fn hold(&self, holder: u64, tenant: &Tenant, ids: &Arc<Ids>) -> Reply {
        let Some(_admitted) = self.admit(tenant, ids) else {
            return Reply::Overloaded;
        };
        let (context, assignment) = (&self.context, &self.assignment());
        let asking = Asking {
            context,
            assignment,
            tenant,
            ids,
        };
        let version = context.replica.version().unwrap_or_default();
        let known = self.noting_failure(asking.hold(holder, version).await);
        known.map_or(Reply::Overloaded, |it| Reply::Known(Box::new(it)))
    }

    /// Claims the ids of a commit, unless its sender has.
    pub async fn claim(&self, operation: &Arc<Operation>) -> Claimed {
        let ids = match &operation.change {
            Change::Commit { ids, grants, .. } if grants.is_empty() && !ids.is_empty() => ids,
            _ => return Claimed::Granted(operation.clone()),
        };
        let (context, assignment) = (&self.context, &self.assignment());
        let tenant = &operation.change.tenant();
        let asking = Asking {
            context,
            assignment,
            tenant,
            ids,
        };
        match self.noting_failure(asking.claim(operation.id).await) {
            Some(Some(grants)) => {
                let mut operation = Operation::clone(operation);
                let ids_max = match operation.file {
                    // Whoever reads its version may not find it in the bucket.
                    Some(_) => usize::MAX,
                    None => context.config.logged_ids_max,
                };
                operation.change.grant(grants, ids_max);
                Claimed::Granted(Arc::new(operation))
            }
            Some(None) => Claimed::Stored {
                is_partly_granted: assignment.owners.len() > 1,
            },
            None => Claimed::Unanswered,
        }
    }

    fn noting_failure<T>(&self, answer: std::result::Result<T, Failure>) -> Option<T> {
        if let Err(failure @ (Failure::Gone(grant) | Failure::Silent(grant))) = answer {
            let now = self.context.host.now();
            self.log.update(|log| {
                let remote = log.session(grant).filter(|it| it.owner.address.is_some());
                remote.into_iter().for_each(|session| match failure {
                    Failure::Gone(_) => session.has_failed = true,
                    _ => session.note_timeout(now),
                });
            });
        }
        answer.ok()
    }

    /// Has the ids up to `through` archived, since the files that name them are about to be deleted.
    pub async fn archive_through(&self, through: Version) -> Result<()> {
        self.log.update(|it| it.hurry_through = through);
        let archived = self.log.wait_until(|it| it.archived_through() >= through);
        timeout(HURRY_TIMEOUT, archived).await.map_err(|_| {
            CatalogError::unavailable("the ids of their records are not under ids/ yet")
        })
    }

    /// That of all shards together.
    pub fn manifest(&self) -> Manifest {
        (self.log).read(|log| Manifest::of_all(log.shards.iter().map(|it| &*it.manifest)))
    }

    /// Ends when a manifest or a change of owner must not wait for the next commit.
    pub async fn needs_step(&self) {
        self.needs_step.notified().await;
    }

    pub fn begin(&self, version: Version) -> NextEntry {
        (self.log).update(|it| it.begin(version, self.context.host.now()))
    }

    /// Feeds the registrars what is durable with `head`, and says which rows of the metadata DB are
    /// obsolete by then.
    pub fn publish(&self, next: NextEntry, head: &Arc<Head>) -> Horizon {
        self.log.update(|log| {
            log.publish(next, head.clone());
            Horizon {
                ids_archived_through: log.archived_through(),
                commit_floor: head.timeline.commit_floor,
            }
        })
    }
}
