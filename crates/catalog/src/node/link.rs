//! This node's way to the leader, wherever that is, and what it last heard from there.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use stratum_model::Tenant;
use stratum_net::Peers;
use tokio::time::{Instant, sleep, timeout};

use super::{
    congestion::Window,
    contact::{Contact, Heard},
    date_readings::Dates,
    direct_reading::Leaderless,
    health::{LastTrial, timer::Timer, verdict::Health},
    store_instance::{Standing, StoreInstance},
};
use crate::{
    error::{CatalogError, Result},
    in_use::InUse,
    leader::{Context, Leader},
    naming::{Names, Ticket},
    protocol::{Call, FOLLOW_HOLD, Heartbeat, NodeInfo, Reply, Request},
    state::{Level, Revision},
    strain::Strain,
    watched::Watched,
};

/// A leader that says nothing for this long may be paused or cut off.
const SILENCE_MAX: Duration = FOLLOW_HOLD.saturating_add(Duration::from_millis(300));
/// Longer than any lull within an overload.
const OVERLOAD_LIFETIME: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(250);
/// For one attempt to ask whether a cursor is of the leader's history.
const HISTORY_TIMEOUT: Duration = Duration::from_secs(3);
/// With the silence before it, how long a leader must have stalled to be replaced.
pub(super) const PING_TIMEOUT: Duration = Duration::from_millis(600);

#[derive(Clone, Default)]
pub enum Target {
    #[default]
    Unknown,
    Peer(String),
    /// This node has the lead, and is not yet ready to answer.
    Opening,
    Local(Arc<Leader>),
}

impl Target {
    fn is_own(&self) -> bool {
        matches!(self, Self::Opening | Self::Local(_))
    }
}

pub struct Link {
    pub context: Context,
    /// With the number of times that it has changed.
    target: Watched<(Target, u64)>,
    pub store_instance: StoreInstance,
    pub contact: Watched<Contact>,
    /// Why this node found that it must neither lead nor write, until it next hears from a leader.
    pub obstacle: Watched<Option<CatalogError>>,
    /// Some of the other nodes, as the leader last told of them.
    pub(super) peers: Watched<Vec<NodeInfo>>,
    /// Whom the lease named at the last look.
    pub(super) holder_seen: Watched<Option<u64>>,
    /// When the lease was last seen to have been renewed by another node.
    pub(super) lease_changed: Watched<Option<Instant>>,
    /// The holder's address, and how often it has renewed since the first look of this search. The count
    /// starts afresh when a takeover begins.
    pub(super) renewals_seen: Watched<(String, u32)>,
    pub health: Watched<Health>,
    /// When this node last refused a write for want of processor.
    pub overloaded: Watched<Option<Instant>>,
    /// When this node was last asked whether it is fit for work.
    pub readiness_asked: Watched<Option<Instant>>,
    /// Set to have this node give up the lead once, if it has it and another could take it.
    pub is_leaving: Watched<bool>,
    pub strain: Watched<Strain>,
    /// Those that this node's reads have met.
    pub losses: Arc<Watched<crate::losses::Losses>>,
    /// As the leader last told of them. Their floors may be out of date.
    pub rules: Watched<crate::state::RuleHistory>,
    /// Likewise.
    pub write_rules: Watched<crate::state::WriteRules>,
    /// See [`NodeInfo::erased_through`].
    pub erased_through: Watched<Option<stratum_model::Version>>,
    pub bucket_size: Watched<crate::catalog::bucket_size::BucketSize>,
    /// When this node last failed to reach a registrar, with the digest of that assignment.
    pub(super) detour: Watched<Option<(u64, Instant)>>,
    pub(super) id_windows: InUse<Tenant, Window>,
    pub timer: Timer,
    pub(super) last_cpu_trial: LastTrial,
    pub names: Names,
    pub(super) leaderless: Leaderless,
    pub(super) dates: Dates,
}

impl Link {
    pub fn new(context: Context, peers: Peers) -> Self {
        Self {
            store_instance: StoreInstance::new(&*context.host, peers),
            context,
            target: Watched::default(),
            contact: Watched::default(),
            obstacle: Watched::default(),
            peers: Watched::default(),
            holder_seen: Watched::default(),
            lease_changed: Watched::default(),
            renewals_seen: Watched::default(),
            health: Watched::default(),
            overloaded: Watched::default(),
            readiness_asked: Watched::default(),
            is_leaving: Watched::default(),
            names: Names::default(),
            strain: Watched::default(),
            losses: Arc::default(),
            rules: Watched::default(),
            write_rules: Watched::default(),
            erased_through: Watched::default(),
            bucket_size: Watched::default(),
            detour: Watched::default(),
            id_windows: InUse::default(),
            timer: Timer::default(),
            last_cpu_trial: LastTrial::default(),
            leaderless: Leaderless::default(),
            dates: Dates::default(),
        }
    }

    pub fn node(&self) -> NodeInfo {
        let config = &self.context.config;
        NodeInfo {
            address: config.advertise.clone(),
            roles: config.roles.clone(),
            merge_memory_bytes: config.merge_memory_bytes,
            may_lead: config.may_lead,
            holds_files: self.holds_files(),
            erased_through: self.erased_through.read(|it| *it),
            may_register: config.may_lead && !config.is_visitor,
            level_max: Level::NEWEST.number(),
            is_unhealthy: self.health.read(Health::is_unhealthy)
                || self.store_instance.standing().is_observer,
        }
    }

    /// Asks the leader, and keeps its answer.
    pub async fn fetch_rules(&self, timeout: Duration) -> Result<crate::state::RuleHistory> {
        let Reply::RetentionRules(rules) = self.call(&Request::RetentionRules, timeout).await?
        else {
            return Err(Self::misunderstood());
        };
        self.rules.update(|known| known.clone_from(&rules));
        Ok(rules)
    }

    /// Likewise.
    pub async fn fetch_write_rules(&self, timeout: Duration) -> Result<()> {
        let Reply::WriteRules(rules) = self.call(&Request::WriteRules, timeout).await? else {
            return Err(Self::misunderstood());
        };
        self.write_rules.update(|known| *known = rules);
        Ok(())
    }

    pub fn holds_files(&self) -> bool {
        self.context.config.holds_files || self.context.config.may_lead
    }

    /// The highest that this node has seen the store at.
    pub fn level(&self) -> Level {
        let heard = self.contact.read(Contact::newest);
        let heard = heard.map(|it| it.heartbeat.level);
        heard.max(self.context.replica.level()).unwrap_or_default()
    }

    /// Whether this node answers from a backup, and has heard of no leader that restored it.
    pub fn is_on_backup(&self) -> bool {
        self.leaderless.has_read_backup.load(Relaxed) && self.contact.read(|it| it.latest.is_none())
    }

    pub fn leads(&self) -> bool {
        self.target.read(|(target, _)| target.is_own())
    }

    pub fn leader(&self) -> Option<Arc<Leader>> {
        self.target.read(|(target, _)| match target {
            Target::Local(leader) => Some(leader.clone()),
            _ => None,
        })
    }

    pub fn leader_address(&self) -> Option<String> {
        self.target.read(|(target, _)| match target {
            Target::Peer(address) => Some(address.clone()),
            _ => None,
        })
    }

    pub(super) fn is_overloaded(&self) -> bool {
        let refused = self.overloaded.read(|it| *it);
        refused.is_some_and(|at| self.context.host.since(at) < OVERLOAD_LIFETIME)
    }

    /// Up to `count` of those that `fit`, from a random one on.
    pub(super) fn some_peers(
        &self,
        count: usize,
        fit: impl Fn(&NodeInfo) -> bool,
    ) -> Vec<NodeInfo> {
        let mut peers = self.peers.read(Clone::clone);
        peers.retain(|peer| peer.address != self.context.config.advertise && fit(peer));
        if peers.len() > count {
            let first = self.context.host.random() as usize % peers.len();
            peers.rotate_left(first);
            peers.truncate(count);
        }
        peers
    }

    pub(super) async fn ask(
        &self,
        peer: &NodeInfo,
        request: Request,
        limit: Duration,
    ) -> Option<Reply> {
        let call = self.envelop(self.store_instance.standing(), request);
        timeout(limit, self.context.host.call(&peer.address, &call))
            .await
            .ok()?
            .ok()
    }

    pub fn envelop(&self, standing: Standing, request: Request) -> Call {
        let heard = self.contact.read(|contact| contact.latest);
        let heard = heard.map(|Heard { heartbeat, .. }| Revision {
            version: heartbeat.version,
            epoch: heartbeat.epoch,
        });
        let uploads = match &request {
            Request::Apply(it) if self.context.config.checks_uploads && it.file.is_none() => {
                it.change.uploads()
            }
            _ => Vec::new(),
        };
        Call {
            instance_token: standing.token,
            uploads,
            holder: self.holder_seen.read(|it| *it),
            level_max: Level::NEWEST.number(),
            known: heard
                .into_iter()
                .chain(self.context.replica.revision())
                .collect(),
            request,
        }
    }

    /// Unless this node has begun to lead since.
    pub(super) fn adopt(&self, standing: Standing) {
        self.target.update(|(target, changes)| {
            if !target.is_own() && self.store_instance.adopt(standing) {
                *changes += 1;
            }
        });
    }

    /// Drops all that this node knows of the catalog, unless it has begun to lead.
    pub(super) fn forget_history(&self) {
        // The old state is dropped outside the lock.
        let _old = self.target.read(|(target, _)| {
            (!target.is_own()).then(|| {
                self.contact.update(std::mem::take);
                self.context.replica.take()
            })
        });
    }

    pub(super) fn point_at(&self, new: Target) {
        self.target.update(|(target, changes)| {
            if new.is_own() {
                self.store_instance.prepare_to_lead(&*self.context.host);
            }
            if !matches!((&*target, &new), (Target::Peer(old), Target::Peer(new)) if old == new) {
                (*target, *changes) = (new, *changes + 1);
            }
        });
    }

    pub(super) async fn local_leader(&self) -> Option<Arc<Leader>> {
        let settled = |(target, _): &mut (Target, u64)| match target {
            Target::Opening => None,
            Target::Local(leader) => Some(Some(leader.clone())),
            Target::Unknown | Target::Peer(_) => Some(None),
        };
        self.target.wait(settled).await
    }

    pub(super) fn obstruct(&self, error: CatalogError) {
        if self
            .obstacle
            .update(|obstacle| obstacle.replace(error.clone()))
            != Some(error.clone())
        {
            tracing::error!(%error, "cannot lead");
        }
    }

    /// The error is retryable: another node, or a later attempt, may find the store mended.
    pub fn check_unobstructed(&self) -> Result<()> {
        let obstacle = self.obstacle.read(Clone::clone);
        obstacle.map_or(Ok(()), |error| Err(CatalogError::unavailable(error)))
    }

    /// One attempt, given up as soon as another node is known to lead.
    pub async fn call(&self, request: &Request, timeout: Duration) -> Result<Reply> {
        match self.try_call(request, timeout).await? {
            Reply::AnotherHistory => Err(Self::another_history()),
            reply => Ok(reply),
        }
    }

    pub fn another_history() -> CatalogError {
        CatalogError::unavailable(
            "the store has been restored or recovered, and this node is loading it again",
        )
    }

    /// As [`Link::call`], for the one caller that deals with [`Reply::AnotherHistory`].
    pub(super) async fn try_call(&self, request: &Request, timeout: Duration) -> Result<Reply> {
        self.call_knowing(&[], request, timeout).await
    }

    /// Whether the leader's history has the `revisions`, and all that this node knows.
    pub(super) async fn is_in_history(&self, revisions: &[Revision]) -> Result<bool> {
        let reply = self.call_knowing(revisions, &Request::Heartbeat, HISTORY_TIMEOUT);
        Ok(!matches!(reply.await?, Reply::AnotherHistory))
    }

    /// The call builds on `known`, besides this node's own versions.
    pub async fn call_knowing(
        &self,
        known: &[Revision],
        request: &Request,
        timeout: Duration,
    ) -> Result<Reply> {
        let (target, changes) = self.target.read(Clone::clone);
        let standing = self.store_instance.standing();
        let mut call = self.envelop(standing, request.clone());
        call.known.extend(known);
        let changes_store = matches!(
            request,
            Request::Apply(_) | Request::Hold { .. } | Request::Claim { .. }
        );
        if let Target::Peer(address) = &target
            && changes_store
            && standing.is_observer
        {
            self.store_instance.question(address, standing.token);
            return Err(CatalogError::unavailable(
                "the bucket refuses this node's writes, as it would at its quota",
            ));
        }
        let send = async {
            match target {
                Target::Unknown => Err(CatalogError::unavailable("no leader is known")),
                Target::Opening => Ok(Reply::NotLeader),
                Target::Peer(address) => match self.context.host.call(&address, &call).await? {
                    Reply::Elsewhere(token) => {
                        self.store_instance.question(&address, token);
                        Err(CatalogError::Unavailable(format!(
                            "the leader at {address} has not been shown to use this copy of the store"
                        )))
                    }
                    reply => Ok(reply),
                },
                Target::Local(leader) => {
                    Ok(leader.answer(known, call.request, async { None }).await)
                }
            }
        };
        let result = tokio::select! {
            biased;
            reply = send => reply,
            () = self.target.wait_until(|target| target.1 != changes) => Ok(Reply::NotLeader),
            () = sleep(timeout) => Err(CatalogError::unavailable("the leader does not answer")),
        };
        let error = match result {
            Ok(Reply::Overloaded) => {
                return Err(CatalogError::unavailable("the leader is overloaded"));
            }
            Ok(Reply::NotLeader) => {
                CatalogError::unavailable("the leader is changing, or cannot reach the bucket")
            }
            Ok(Reply::Outdated) => CatalogError::unavailable(
                "the store's feature level is above this node's: upgrade Stratum",
            ),
            Ok(reply) => return Ok(reply),
            Err(error) => error,
        };
        self.contact
            .update(|contact| *contact.failing_since.get_or_insert(self.context.host.now()));
        self.check_unobstructed().and(Err(error))
    }

    /// Waits before another attempt, but not once the leader has changed.
    pub async fn pause(&self) {
        let changes = self.target.read(|target| target.1);
        let pause = self.context.host.about(RETRY_PAUSE);
        timeout(pause, self.target.wait_until(|target| target.1 != changes))
            .await
            .ok();
    }

    pub async fn heartbeat(&self, timeout: Duration) -> Result<Heard> {
        self.ask_for_heartbeat(&Request::Heartbeat, timeout).await
    }

    /// A heartbeat whose time rests on no clock of this node or of the leader: the leader has read its
    /// lease for it, and so the bucket's date. It makes one attempt.
    pub async fn heard_afresh(&self, timeout: Duration) -> Result<Heard> {
        self.ask_for_heartbeat(&Request::Confirm, timeout).await
    }

    pub(super) async fn ask_for_heartbeat(
        &self,
        request: &Request,
        timeout: Duration,
    ) -> Result<Heard> {
        let asked = self.context.host.now();
        match self.call(request, timeout).await? {
            Reply::Heartbeat(heartbeat, _) => Ok(self.hear(heartbeat, asked)),
            _ => Err(Self::misunderstood()),
        }
    }

    pub fn hear(&self, heartbeat: Heartbeat, asked: Instant) -> Heard {
        let heard = Heard {
            heartbeat,
            asked,
            answered: self.context.host.now(),
        };
        let company = self.leader().map_or(heard.answered, |it| it.last_company());
        self.contact.update(|contact| {
            (contact.failing_since, contact.company) = (None, Some(company));
            if contact
                .latest
                .is_none_or(|latest| latest.heartbeat.version <= heartbeat.version)
            {
                contact.ticket = Ticket::of(&heartbeat).or(contact.ticket);
                let before = contact.latest.replace(heard);
                if before.is_some_and(|it| it.heartbeat.holder != heartbeat.holder) {
                    contact.takeover = Some(heard.answered);
                }
            }
        });
        (self.obstacle).update(|it| *it = heartbeat.check_level().err());
        self.confirm(heard);
        heard
    }

    /// Notes that the replica was current when `heard` was asked for, if it has caught up with
    /// that.
    pub(super) fn confirm(&self, heard: Heard) {
        if self.context.replica.version() >= Some(heard.heartbeat.version) {
            let date = (heard.heartbeat.date != 0 && !self.leads())
                .then(|| self.dates.by_own_server(&heard));
            self.contact.update(|contact| {
                if contact.confirmed.is_none_or(|it| it.asked <= heard.asked) {
                    contact.confirmed = Some(heard);
                    if let Some(date) = date {
                        self.context.host.freezes().measure_from(date, heard.asked);
                    }
                }
            });
        }
    }

    pub fn is_out_of_touch(&self) -> bool {
        let Contact {
            latest,
            failing_since,
            ..
        } = self.contact.read(|contact| *contact);
        failing_since.is_some()
            || latest.is_none_or(|latest| self.context.host.since(latest.answered) >= SILENCE_MAX)
    }

    /// Whether the leader answers, but cannot write.
    pub fn is_read_only(&self) -> bool {
        let latest = self.contact.read(|contact| contact.latest);
        latest.is_some_and(|heard| heard.heartbeat.is_read_only) && !self.is_out_of_touch()
    }

    /// As [`Link::is_read_only`], unless the leader's writes are only slow.
    pub fn is_refused(&self) -> bool {
        let latest = self.contact.read(|contact| contact.latest);
        self.is_read_only() && latest.is_some_and(|heard| !heard.heartbeat.is_merely_slow)
    }

    /// A node that may lead also tries to do better than a leader that cannot write.
    pub(super) fn needs_leader(&self) -> bool {
        self.is_out_of_touch() || self.context.config.may_lead && self.is_read_only()
    }

    pub(super) async fn until_it_needs_leader(&self) {
        while !self.needs_leader() {
            let silence = self.contact.read(|contact| {
                contact
                    .latest
                    .map(|it| self.context.host.since(it.answered))
            });
            let left =
                SILENCE_MAX.saturating_sub(silence.unwrap_or_default()) + Duration::from_millis(1);
            timeout(
                left,
                self.contact
                    .wait_until(|contact| contact.failing_since.is_some()),
            )
            .await
            .ok();
        }
    }

    pub fn misunderstood() -> CatalogError {
        CatalogError::unavailable(
            "the leader's reply does not fit the request: does it run another release?",
        )
    }
}
