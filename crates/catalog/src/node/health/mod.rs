//! Whether this node is worse off than its peers.
//!
//! A slow bucket and a slow link to it look the same from one node, and call for opposite things:
//! work should leave an unhealthy node, but if every node called itself unhealthy there would be nobody left.
//! So a node judges itself only by comparison, in rounds of about a second:
//!
//! 1. It times a read of the bucket (`timer`), and sees whether it gets its cores (`processor`).
//! 2. If the read is slow, the cores are lacking, or the leader is not answering, it asks a few peers to do the same.
//! 3. `verdict` draws the conclusion from this round and those before it.
//!
//! Rounds run only while there is cause: a slow request, a slow lease, a silent leader, lacking
//! cores, or an earlier bad round. A node that is well sends nothing, unless it is being asked whether it is
//! ready: it may have no requests, so it then makes one small read now and then. A wrong verdict only
//! moves work.

mod processor;
pub(super) mod timer;
pub(super) mod verdict;

use std::time::Duration;

use futures::{FutureExt, future::join_all};
use tokio::time::{sleep, timeout};

pub(super) use self::processor::{LastTrial, cores_to_offer};
pub use self::verdict::Health;
use self::{
    timer::READ_TIMEOUT,
    verdict::{GOOD_READ, Peer, Round},
};
use super::link::Link;
use crate::protocol::{NodeInfo, Reply, Request};

const ROUND_PERIOD: Duration = Duration::from_secs(1);
const LOOK_PERIOD: Duration = Duration::from_millis(500);
/// With the read's timeout and two rounds, under the 5 s in which a node must step aside. It costs
/// $0.70 a month for each node at S3's list price.
const IDLE_READ_PERIOD: Duration = Duration::from_millis(1500);
const IDLE_READ_TIMEOUT: Duration = Duration::from_millis(600);
/// Longer than the period of any load balancer's checks.
const WATCHED_FOR: Duration = Duration::from_mins(2);
const PEER_TIMEOUT: Duration = READ_TIMEOUT.saturating_add(Duration::from_millis(250));
const PEERS_ASKED_MAX: usize = 4;
/// Three heartbeats.
const SILENCE_MAX: Duration = Duration::from_millis(1500);
/// A takeover has begun by then, if any node that is not overloaded can make one.
const HOLDER_SILENCE_MAX: Duration = Duration::from_secs(3);
/// Two renewals.
const LEASE_AGE_MAX: Duration = Duration::from_millis(2500);
/// A round waits so long for that silence, and for the look that would show a renewal. The next round could end
/// after the 5 s in which a node must step aside.
const RENEWAL_GRACE: Duration = Duration::from_millis(900);
const SLOW_LEASE: Duration = Duration::from_millis(400);
/// A round that overruns by this much says more of this node's processor than of its network.
const OVERRUN_MAX: Duration = Duration::from_millis(500);

pub async fn watch_health(link: &Link) {
    metrics::gauge!("stratum_node_sick").set(0);
    if link.context.bucket.folder().is_some() {
        return watch_leader(link).await;
    }
    futures::join!(play_rounds(link), keep_reading(link));
}

/// All nodes of a folder reach it alike, so one can only be cut off from the leader.
async fn watch_leader(link: &Link) {
    loop {
        let began = link.context.host.now();
        let is_holder_out_of_reach = is_out_of_reach(link, silent_holder(link).await).await;
        let round = Round {
            read_time: Some(Duration::ZERO),
            reaches_bucket: true,
            has_lost_leader: has_lost_leader(link),
            is_lease_renewed: is_lease_renewed(link),
            is_holder_out_of_reach,
            cores_to_beat: None,
            is_busy: false,
            peers: Vec::new(),
        };
        conclude(link, &round);
        sleep(ROUND_PERIOD.saturating_sub(link.context.host.since(began))).await;
    }
}

/// A leader's renewals do as well.
async fn keep_reading(link: &Link) {
    loop {
        sleep(IDLE_READ_PERIOD).await;
        let asked = link.readiness_asked.read(|it| *it);
        let is_watched = asked.is_some_and(|at| link.context.host.since(at) < WATCHED_FOR);
        let is_throttled = link.context.bucket.is_throttled();
        if is_watched && link.health.read(Health::is_well) && !link.leads() && !is_throttled {
            let read = timeout(IDLE_READ_TIMEOUT, link.timer.read_nothing(&link.context));
            if !matches!(read.await, Ok(Ok(()))) {
                link.timer.raise_doubt(false);
            }
        }
    }
}

async fn play_rounds(link: &Link) {
    let (host, mut is_large) = (&link.context.host, false);
    loop {
        let until_lost = SILENCE_MAX.saturating_sub(silence(link)) + Duration::from_millis(1);
        let doubt = timeout(
            LOOK_PERIOD.min(until_lost),
            link.timer.doubt.wait(Option::take),
        )
        .await
        .ok();
        let is_well = link.health.read(Health::is_well);
        let lease = link
            .leader()
            .and_then(|it| it.leadership.confirmation.read(|it| *it));
        let has_slow_lease = lease.is_some_and(|it| it.round_trip > SLOW_LEASE);
        let began = host.now();
        let cores_to_beat = processor::cores_to_beat(link).await;
        let has_cause = has_slow_lease || has_lost_leader(link) || cores_to_beat.is_some();
        if doubt.is_none() && is_well && !has_cause {
            continue;
        }
        // A narrow link shows only in a large read, even once the load has left it. But queries that
        // wait for the processor are slow on any link.
        is_large = doubt == Some(true) && !is_busy(link) || is_large && !is_well;
        is_large &= cores_to_beat.is_none();
        let played = host.now();
        let round = play_round(link, is_large, cores_to_beat).await;
        let grace = RENEWAL_GRACE * u32::from(round.has_lost_leader && round.is_lease_renewed);
        if host.since(played) < GOOD_READ + PEER_TIMEOUT + OVERRUN_MAX + grace {
            conclude(link, &round);
        }
        if !link.health.read(Health::is_well) {
            link.timer.raise_doubt(false);
        }
        sleep(ROUND_PERIOD.saturating_sub(host.since(began))).await;
    }
}

/// Whether this node's own work fills its processor.
fn is_busy(link: &Link) -> bool {
    link.is_overloaded() || (link.context.host.cpu_supply()).is_some_and(processor::is_full)
}

fn is_lease_renewed(link: &Link) -> bool {
    let changed = link.lease_changed.read(|it| *it);
    changed.is_some_and(|at| link.context.host.since(at) < LEASE_AGE_MAX)
}

fn has_lost_leader(link: &Link) -> bool {
    silence(link) > SILENCE_MAX
}

/// How long since this node heard from the leader. A leader always hears itself, so it goes by its
/// followers, if it has had any of late. It need not be deposed before it begins to count.
fn silence(link: &Link) -> Duration {
    let own_address = &link.context.config.advertise;
    let has_peers = |peers: &Vec<NodeInfo>| peers.iter().any(|it| it.address != *own_address);
    let contact = link.contact.read(|contact| *contact);
    let company = match link.leader() {
        Some(leader) => link.peers.read(has_peers).then(|| leader.last_company()),
        None => contact.company,
    };
    let heard = contact.latest.map(|heard| heard.answered);
    let earliest = heard.into_iter().chain(company).min();
    earliest.map_or(Duration::ZERO, |it| link.context.host.since(it))
}

async fn play_round(link: &Link, is_large: bool, cores_to_beat: Option<f64>) -> Round {
    let (context, timer) = (&link.context, &link.timer);
    // A bucket that says to slow down is within reach, and it is chance which reads it refuses.
    let unless_throttled = |time: Option<_>| {
        context
            .bucket
            .is_throttled()
            .then_some(Duration::ZERO)
            .or(time)
    };
    let own = timer
        .read_time(context, is_large)
        .map(unless_throttled)
        .shared();
    let began = context.host.now();
    let small = async {
        if is_large {
            timer.read_time(context, false).await;
        }
    };
    let ask = async |node| {
        let asks_cores = cores_to_beat.is_some();
        let reply = link.ask(
            &node,
            Request::TimeBucket {
                is_large,
                asks_cores,
            },
            PEER_TIMEOUT,
        );
        match reply.await {
            Some(Reply::Timed {
                read_time,
                is_in_touch,
                cores,
            }) => Some(Peer {
                node,
                read_time,
                is_in_touch,
                cores,
            }),
            _ => None,
        }
    };
    let peers = async {
        let has_cause = has_lost_leader(link) || cores_to_beat.is_some();
        if !has_cause && matches!(timeout(GOOD_READ, own.clone()).await, Ok(Some(_))) {
            return Vec::new();
        }
        // Those that could take over its work, if there are any.
        let roles = &context.config.roles;
        let mut peers = link.some_peers(PEERS_ASKED_MAX - 1, |peer| {
            !peer.is_unhealthy && peer.roles == *roles
        });
        let count = PEERS_ASKED_MAX - peers.len();
        peers.extend(link.some_peers(count, |peer| !peers.contains(peer)));
        join_all(peers.into_iter().map(ask)).await
    };
    let (read_time, (), peers, holder) =
        futures::join!(own.clone(), small, peers, silent_holder(link));
    let is_holder_out_of_reach = is_out_of_reach(link, holder).await;
    Round {
        read_time,
        reaches_bucket: read_time.is_some() || timer.was_answered_since(began),
        has_lost_leader: has_lost_leader(link),
        is_lease_renewed: is_lease_renewed(link),
        is_holder_out_of_reach,
        cores_to_beat,
        is_busy: is_busy(link),
        peers,
    }
}

/// The address of the lease's holder, if this node has lost its leader and that does not answer. One
/// that is only slow to open the catalog does.
async fn silent_holder(link: &Link) -> Option<String> {
    let address = link.leader_address().filter(|_| has_lost_leader(link))?;
    let holder = NodeInfo {
        address,
        ..link.node()
    };
    let request = Request::TimeBucket {
        is_large: false,
        asks_cores: false,
    };
    let reply = link.ask(&holder, request, PEER_TIMEOUT).await;
    reply.is_none().then_some(holder.address)
}

/// Whether a holder that did not answer goes on renewing the lease all the same.
async fn is_out_of_reach(link: &Link, holder: Option<String>) -> bool {
    let Some(holder) = holder.filter(|_| is_lease_renewed(link)) else {
        return false;
    };
    // One renewal may be a dead leader's last.
    let is_alive = |(of, count): &(String, u32)| *of == holder && *count >= 2;
    let is_due = async {
        sleep(HOLDER_SILENCE_MAX.saturating_sub(silence(link))).await;
        link.renewals_seen.wait_until(is_alive).await;
        silence(link) >= HOLDER_SILENCE_MAX
    };
    timeout(RENEWAL_GRACE, is_due).await == Ok(true)
}

fn conclude(link: &Link, round: &Round) {
    let (before, after) = link.health.update(|health| {
        let before = health.ailment();
        health.observe(round);
        (before, health.ailment())
    });
    metrics::gauge!("stratum_node_sick").set(u8::from(after.is_some()));
    match after {
        _ if after == before => {}
        Some(ailment) => {
            tracing::warn!(read_time = ?round.read_time, "not ready: {ailment}")
        }
        None => tracing::info!("ready again: this node is as well off as its peers"),
    }
}
