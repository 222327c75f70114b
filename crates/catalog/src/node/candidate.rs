//! Finds the leader whenever this node is out of touch, and takes the lead if it is free.
//!
//! A node that is in touch does not watch the lease, so the size of the cluster puts little load on it.
//!
//! A node that has lost its leader pings it again, itself and through a few peers, as in SWIM. If
//! none of them gets an answer it takes the lease at once. If one does, or no peer can be asked,
//! the fault may be its own, and it waits for the lease to stop changing. So it does in an
//! overload, which makes every ping late and which a takeover would only make worse.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, future::join, stream::FuturesUnordered};
use tokio::{
    sync::oneshot,
    time::{Instant, sleep, timeout},
};
use tokio_util::sync::CancellationToken;

use super::{
    health::Health,
    link::{Link, PING_TIMEOUT, Target},
};
use crate::{
    backup::restore::{Restorer, restore},
    election::{self, Claim, Elector, Found},
    error::Result,
    leader::{self, Context, Leadership, room},
    protocol::{NodeInfo, Reply, Request},
};

const CANDIDATE_LOOK_PERIOD: Duration = Duration::from_millis(150);
/// For nodes that cannot lead, which may be hundreds, and for all once the search has lasted.
const LOOK_PERIOD: Duration = Duration::from_millis(500);
/// Longer than an ordinary takeover.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(6);
/// How long a node that failed as leader leaves the lead to others.
const REST_AFTER_FAILURE: Duration = Duration::from_millis(700);
const REST_AFTER_COMPLAINT: Duration = Duration::from_secs(3);
/// A node gives up the lead for each reason at most this often, so that neither load nor a partition
/// between two nodes can send it round in circles.
const RESIGNATION_PERIOD: Duration = Duration::from_mins(5);
const READ_ONLY_TIMEOUT: Duration = Duration::from_secs(10);
const WITNESSES_MAX: usize = 3;
const WITNESS_TIMEOUT: Duration = PING_TIMEOUT.saturating_add(Duration::from_millis(150));
const PING_LIFETIME: Duration = Duration::from_secs(1);
const GAUGE_PERIOD: Duration = Duration::from_millis(500);
/// Opening a catalog writes to it, which would get in the way of whoever is restoring it.
const REST_AFTER_UNUSABLE_CATALOG: Duration = Duration::from_mins(1);
/// Longer than any takeover, and too short for anyone to restore a store in.
const FOLLOWED_WITHIN: Duration = Duration::from_secs(20);
/// For leaving the lead and closing the metadata DB, neither of which is needed for safety.
const HANDOVER_TIMEOUT: Duration = Duration::from_millis(1200);

/// When this node last gave up the lead of its own accord.
#[derive(Default)]
struct Resignations {
    unreachable: Option<Instant>,
    has_healthier_peer: Option<Instant>,
}

/// Runs until `cancel`, and hands over first if it leads then.
pub async fn stand_by(link: Arc<Link>, cancel: CancellationToken) {
    let context = &link.context;
    let mut elector = election::elector(context);
    let (mut rest, mut resigned) = (Duration::ZERO, Resignations::default());
    while let Some(leadership) = cancel
        .run_until_cancelled(win(&link, &mut *elector, rest))
        .await
    {
        rest = hold(
            &link,
            &mut *elector,
            Arc::new(leadership),
            &mut resigned,
            &cancel,
        )
        .await;
    }
}

async fn win(link: &Link, elector: &mut dyn Elector, rest: Duration) -> Leadership {
    let (host, may_lead) = (&*link.context.host, link.context.config.may_lead);
    let may_complain = may_lead && !link.context.config.is_visitor;
    let rested = host.now() + rest;
    let (mut search_began, mut complained) = (host.now(), host.now());
    let (mut found, mut read_only_since) = (None, None);
    loop {
        if !link.needs_leader() {
            link.until_it_needs_leader().await;
            (search_began, found, read_only_since) = (host.now(), None, None);
        }
        let has_lasted = host.since(search_began) > SEARCH_TIMEOUT;
        let defers = !has_lasted && link.health.read(Health::knows_better_leader);
        let last = link
            .contact
            .read(|it| it.latest.map(|heard| heard.heartbeat.holder));
        let claim = match last.filter(|last| found.is_none_or(|found| found == *last)) {
            _ if !may_lead || defers || host.now() < rested => Claim::Nothing,
            Some(holder) if may_depose(link, elector).await => Claim::HeldBy(holder),
            Some(holder) if can_write_instead(link, &mut read_only_since).await => {
                Claim::HeldBy(holder)
            }
            _ => Claim::Free,
        };
        if matches!(claim, Claim::HeldBy(_)) {
            link.renewals_seen.update(|it| it.1 = 0);
        }
        match elector.look(claim).await {
            Ok(Found::Won(leadership)) => return *leadership,
            Ok(Found::Holder {
                address,
                holder,
                has_changed,
            }) => {
                let is_same = found.replace(holder) == Some(holder);
                link.renewals_seen.update(|(of, count)| {
                    *count = match is_same && *of == address {
                        true => count.saturating_add(has_changed.into()),
                        false => 0,
                    };
                    of.clone_from(&address);
                });
                link.holder_seen.update(|it| *it = Some(holder));
                link.point_at(Target::Peer(address));
                if has_changed {
                    link.lease_changed.update(|it| *it = Some(host.now()));
                }
                let is_due = host.since(complained) > election::COMPLAINT_PERIOD;
                if may_complain && has_lasted && is_due {
                    complained = host.now();
                    election::complain(host, &*link.context.bucket).await;
                }
            }
            Ok(Found::Nobody) => {}
            Err(error) if error.is_retryable() => {
                tracing::debug!(%error, "could not look for the catalog's leader")
            }
            Err(error) => link.obstruct(error),
        }
        sleep(host.about(if may_lead && !has_lasted {
            CANDIDATE_LOOK_PERIOD
        } else {
            LOOK_PERIOD
        }))
        .await;
    }
}

/// When the bucket returns from an outage, so does the leader, and what was heard before is void.
async fn may_depose(link: &Link, elector: &mut dyn Elector) -> bool {
    let asked = link.context.host.now();
    if link.is_overloaded() {
        return false;
    }
    let (is_lost, is_prepared) = join(is_leader_lost(link), elector.prepare()).await;
    is_lost && is_prepared && link.context.host.age(asked) < PING_LIFETIME
}

/// Whether the leader goes on saying that it cannot write, though this node can. `since` is when it
/// was first heard to, or this node last failed to.
async fn can_write_instead(link: &Link, since: &mut Option<Instant>) -> bool {
    let (context, now) = (&link.context, link.context.host.now());
    if !link.is_refused() {
        *since = None;
        return false;
    }
    if now < *since.get_or_insert(now) + READ_ONLY_TIMEOUT {
        return false;
    }
    if !matches!(
        timeout(room::PROBE_PERIOD, room::probe(context)).await,
        Ok(Ok(()))
    ) {
        *since = Some(now);
        return false;
    }
    // If room has just been made for all, the leader finds out by itself.
    sleep(2 * room::PROBE_PERIOD).await;
    link.is_refused()
}

/// Whether the leader that this node last heard answers neither it nor its peers.
async fn is_leader_lost(link: &Link) -> bool {
    let Some(leader) = link
        .leader_address()
        .filter(|_| link.context.bucket.folder().is_none())
    else {
        return false;
    };
    let witnesses = link.some_peers(WITNESSES_MAX, |peer| peer.address != leader);
    let ask = |peer| link.ask(peer, Request::PingLeader, WITNESS_TIMEOUT);
    let agree = async {
        let mut replies: FuturesUnordered<_> = witnesses.iter().map(ask).collect();
        let mut agree = witnesses.is_empty();
        while let Some(reply) = replies.next().await {
            match reply {
                Some(Reply::Done(true)) => return false,
                Some(Reply::Done(false)) => agree = true,
                _ => {}
            }
        }
        agree
    };
    let (own, agree) = futures::join!(link.heartbeat(PING_TIMEOUT), agree);
    own.is_err() && agree
}

/// Leads for as long as it can. Returns how long to rest before standing again.
async fn hold(
    link: &Arc<Link>,
    elector: &mut dyn Elector,
    leadership: Arc<Leadership>,
    resigned: &mut Resignations,
    cancel: &CancellationToken,
) -> Duration {
    let host = &link.context.host;
    link.point_at(Target::Opening);
    // In a task of its own, so that a long recovery cannot delay the renewals.
    let (closing, closed) = oneshot::channel();
    let term = run_term(link.clone(), leadership.clone());
    link.context.host.spawn(Box::pin(async move {
        term.await;
        closing.send(()).ok();
    }));
    let until_it_may_resign = |last: Option<Instant>| {
        let since = last.map_or(RESIGNATION_PERIOD, |last| host.since(last));
        sleep(RESIGNATION_PERIOD.saturating_sub(since))
    };
    let unreachable = async {
        until_it_may_resign(resigned.unreachable).await;
        match link.local_leader().await {
            Some(leader) => election::hear_complaint(&*link.context.bucket, &leader).await,
            None => std::future::pending().await,
        }
        resigned.unreachable = Some(host.now());
    };
    let has_healthier_peer = async {
        until_it_may_resign(resigned.has_healthier_peer).await;
        link.health.wait_until(Health::should_hand_over).await;
        // Without the bucket it loses the lease anyway, so that is no choice that it could repeat.
        if !link.health.read(Health::has_lost_bucket) {
            resigned.has_healthier_peer = Some(host.now());
        }
    };
    let leaving = async {
        link.is_leaving.wait_until(|it| *it).await;
        link.is_leaving.update(|it| *it = false);
        let could_lead = |peer: &NodeInfo| peer.may_lead && !peer.is_unhealthy;
        if link.some_peers(1, could_lead).is_empty() {
            std::future::pending::<()>().await;
        }
    };
    // One that has lost the bucket cannot find out that it is deposed.
    let report = async {
        loop {
            let leads = link.leader().is_some() && leadership.is_valid();
            metrics::gauge!("stratum_catalog_leader").set(u8::from(leads));
            sleep(GAUGE_PERIOD).await;
        }
    };
    let mut obstacle = None;
    let kept = async {
        tokio::select! {
            biased;
            kept = elector.keep(&leadership) => kept,
            error = election::until_conditions_are_ignored(&link.context) => Err(error),
        }
    };
    let (reason, mut rest) = tokio::select! {
        biased;
        () = cancel.cancelled() => ("this node is stopping", Duration::ZERO),
        () = leadership.ended.cancelled() => ("the catalog could not be read or written", REST_AFTER_FAILURE),
        kept = kept => {
            obstacle = kept.err();
            if obstacle.is_none() {
                link.lease_changed.update(|it| *it = Some(host.now()));
            }
            ("this node no longer has the lease", Duration::ZERO)
        }
        () = unreachable => ("other nodes cannot reach this one: check --advertise", REST_AFTER_COMPLAINT),
        () = has_healthier_peer => ("another node reaches the bucket much sooner", REST_AFTER_COMPLAINT),
        () = leaving => ("this node is about to stop", REST_AFTER_COMPLAINT),
        never = report => never,
    };
    leadership.ended.cancel();
    tracing::info!(reason, "no longer leading the catalog");
    metrics::gauge!("stratum_catalog_leader").set(0);
    timeout(HANDOVER_TIMEOUT, join(elector.leave(), closed))
        .await
        .ok();
    if let Some(error) = leadership.obstacle.get() {
        (obstacle, rest) = (Some(error.clone()), REST_AFTER_UNUSABLE_CATALOG);
    }
    link.point_at(Target::Unknown);
    obstacle.into_iter().for_each(|error| link.obstruct(error));
    rest
}

async fn run_term(link: Arc<Link>, leadership: Arc<Leadership>) {
    let began = link.context.host.now();
    let confirmed = link.contact.read(|contact| contact.confirmed);
    let was_following = confirmed.is_some_and(|heard| began < heard.asked + FOLLOWED_WITHIN);
    let announce = |leader| {
        link.point_at(Target::Local(leader));
        tracing::info!(opening_took = ?link.context.host.since(began), "leading the catalog");
        metrics::gauge!("stratum_catalog_leader").set(1);
        metrics::counter!("stratum_catalog_terms_total").increment(1);
    };
    let term = async {
        restore_if_cold(&link.context, &leadership).await?;
        leader::lead(
            link.context.clone(),
            leadership.clone(),
            was_following,
            announce,
        )
        .await
    };
    leadership.end_with(term.await);
}

/// Only a node that has seen no catalog can have been started on a backup. A failure ends the leadership.
async fn restore_if_cold(context: &Context, leadership: &Arc<Leadership>) -> Result<()> {
    if context.is_new_store || context.replica.get().is_some() {
        return Ok(());
    }
    let restore = restore(context, leadership, Restorer::Node);
    let restored = leadership.ended.run_until_cancelled(restore).await;
    let restored = restored.unwrap_or(Ok(()));
    restored.inspect_err(|_| leadership.ended.cancel())
}
