//! One random story: a cluster works through overlapping faults, must serve once they end, and must
//! then clean up.

use std::{sync::Arc, time::Duration};

use futures::{
    FutureExt,
    future::{join_all, select},
};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use super::{
    accidents::{LEASE, is_just_displaced},
    cluster::{Cluster, Member, Role, SPREADING_RATES},
    universe::{Place, Universe},
};
use crate::{
    Settings,
    env::Host,
    protocol::{Reply, Request},
};

const FAULTS_BEGIN_WITHIN_MILLIS: u64 = 40_000;
const FAULT_MILLIS_MAX: u64 = 16_000;
/// Messages that were delayed have arrived, and writers that stalled have woken.
const STRAGGLERS: Duration = Duration::from_secs(45);
pub const RECOVERY: Duration = Duration::from_secs(25);

pub async fn story(universe: Arc<Universe>) {
    let (cluster, quiet) = begin(universe, Duration::from_secs(2));
    strike_all(&cluster, &quiet).await;
    end(&cluster, &quiet, Duration::ZERO).await;
}

/// Starts a cluster, which works until the token is cancelled.
pub fn begin(universe: Arc<Universe>, grace: Duration) -> (Cluster, CancellationToken) {
    // With little, ids are archived and merged every few seconds, and seldom cached.
    begin_with(universe, grace, &[16 << 10, 64 << 10, 1 << 30])
}

/// Its leaders have one of `id_memory_bytes`.
pub fn begin_with(
    universe: Arc<Universe>,
    grace: Duration,
    id_memory_bytes: &[usize],
) -> (Cluster, CancellationToken) {
    let settings = Settings {
        retention: random_retention(&universe),
        grace,
        snapshot_lifetime: universe.millis(500..6000),
        query_timeout_max: universe.millis(500..4000),
        id_shards: universe.pick(&[1, 1, 2, 3]),
        stale_limit: universe.millis(500..5000),
        id_window: universe.id_window.get().copied(),
    };
    universe.network.lock().flakiness =
        universe.pick(&[0.0, 0.002, 0.01, 0.03]).unwrap_or_default();
    universe.oracle.lock().clocks_may_stop = universe.chance(0.2);
    let (mut cluster, quiet) = (
        Cluster::new(universe.clone(), settings),
        CancellationToken::new(),
    );
    cluster.id_memory_bytes = universe.pick(id_memory_bytes).unwrap_or_default();
    // About as many as a batch has.
    cluster.logged_ids_max = 4;
    cluster.spread_ids_above = universe.pick(&SPREADING_RATES).unwrap_or_default();
    let mut roles = vec![Role::All; universe.roll(1..4) as usize];
    roles.extend(
        [Role::Query, Role::Ingest]
            .into_iter()
            .filter(|_| universe.chance(0.6)),
    );
    for (node, role) in roles.into_iter().enumerate() {
        put_to_work(cluster.start(node, role), &quiet);
    }
    (cluster, quiet)
}

pub async fn strike_all(cluster: &Cluster, quiet: &CancellationToken) {
    let faults = join_all((0..cluster.universe.roll(3..12)).map(|_| strike(cluster, quiet)));
    select(faults, Box::pin(watch_the_lease(cluster))).await;
    cluster.universe.network.lock().flakiness = 0.0;
}

/// Expects service, and then a clean bucket. Garbage may have to wait so much `longer`.
pub async fn end(cluster: &Cluster, quiet: &CancellationToken, longer: Duration) {
    let Cluster {
        universe, settings, ..
    } = cluster;
    join_all(
        cluster
            .nodes()
            .into_iter()
            .map(|node| cluster.expect_service(node, RECOVERY)),
    )
    .await;

    quiet.cancel();
    let collection = settings.commit_window().mul_f64(1.5) + settings.sweep_period();
    sleep(STRAGGLERS + collection + longer).await;
    universe.oracle.lock().check_collected(collection);
}

fn random_retention(universe: &Universe) -> Duration {
    if universe.chance(0.5) {
        universe.millis(10_000..40_000)
    } else {
        Duration::from_hours(24)
    }
}

pub fn put_to_work(member: Member, quiet: &CancellationToken) {
    super::removals::put_to_work(&member, quiet);
    for _ in 0..2 {
        member.keep_doing(1500, quiet, |worker| async move {
            worker.ingest().await.map(drop)
        });
    }
    member.keep_doing(100_000, quiet, |worker| async move {
        let retention = random_retention(&worker.universe);
        worker.catalog.set_retention(retention).await?;
        (worker.universe.oracle.lock()).acknowledged_retention(retention);
        Ok(())
    });
    if member.role != Role::Ingest {
        member.keep_doing(1500, quiet, |worker| async move { worker.compact().await });
    }
    // Stories of expiring ids are about writes, and are run for very many seeds.
    if member.role != Role::Ingest && member.worker.universe.id_window.get().is_none() {
        member.keep_doing(800, quiet, |worker| async move {
            worker.query().await.map(drop)
        });
        member.keep_doing(
            1500,
            quiet,
            |worker| async move { worker.query_again().await },
        );
    }
}

/// Two nodes that both answer show as a stale read only with luck, so this looks for the cause.
async fn watch_the_lease(cluster: &Cluster) {
    loop {
        sleep(Duration::from_millis(100)).await;
        let lease = cluster.universe.stored.lock().control.get(LEASE).cloned();
        let Some(lease) = lease.filter(|_| !cluster.universe.oracle.lock().clocks_may_stop) else {
            continue;
        };
        let lease = serde_json::from_slice::<serde_json::Value>(&lease).unwrap();
        let mut answering = cluster.leaders();
        answering.retain(|&node| {
            let link = cluster.member(node).worker.catalog.link;
            matches!(
                link.answer(link.envelop(link.store_instance.standing(), Request::Heartbeat))
                    .now_or_never(),
                Some(Reply::Heartbeat(..))
            )
        });
        assert!(answering.len() <= 1, "nodes {answering:?} all answer");
        // What is written in place of a deleted lease gives nobody the lead.
        let holder = &lease["address"];
        let is_placeholder = lease["was_absent"] == true
            && cluster.universe.seen.lock().contains("deleted lease")
            && !cluster
                .leaders()
                .iter()
                .any(|node| holder.as_str() == Some(&node.to_string()));
        for node in answering.into_iter().filter(|_| !is_placeholder) {
            let (address, stored) = (node.to_string(), cluster.universe.stored.lock());
            assert!(
                holder.as_str() == Some(&address) || is_just_displaced(&stored.displaced, &address),
                "node {node} answers, but {holder} has the lease"
            );
        }
    }
}

/// One fault, from its start to its repair. It prefers a leader.
async fn strike(cluster: &Cluster, quiet: &CancellationToken) {
    let universe = &cluster.universe;
    sleep(universe.millis(0..FAULTS_BEGIN_WITHIN_MILLIS)).await;
    // Some lie in wait for a takeover, and strike in the middle of it.
    let (before, timeout) = (
        cluster.leaders(),
        if universe.chance(0.3) { 200 } else { 0 },
    );
    let mut newcomer = None;
    for _ in 0..timeout {
        sleep(Duration::from_millis(40)).await;
        newcomer = cluster
            .leaders()
            .into_iter()
            .find(|node| !before.contains(node));
        if newcomer.is_some() {
            break;
        }
    }
    let leader = newcomer.or_else(|| {
        universe
            .pick(&cluster.leaders())
            .filter(|_| universe.chance(0.7))
    });
    let node = leader
        .or_else(|| universe.pick(&cluster.nodes()))
        .expect("there are nodes");
    let (victim, place) = (cluster.member(node), Place::Node(node));
    let length = universe.millis(
        1..if universe.chance(0.5) {
            4000
        } else {
            FAULT_MILLIS_MAX
        },
    );
    let restart = |node| put_to_work(cluster.start(node, cluster.member(node).role), quiet);
    let to_bucket = vec![(place, Place::Bucket), (Place::Bucket, place)];
    let some_of = |routes: Vec<_>| {
        routes
            .into_iter()
            .filter(|_| universe.chance(0.5))
            .collect()
    };

    match universe.roll(0..12) {
        0 => {
            victim.process.kill();
            sleep(length).await;
            restart(node);
        }
        1 => {
            cluster
                .nodes()
                .into_iter()
                .for_each(|node| cluster.member(node).process.kill());
            sleep(length).await;
            cluster.nodes().into_iter().for_each(restart);
        }
        2 => {
            let catalog = victim.worker.catalog.clone();
            victim
                .process
                .spawn(Box::pin(async move { catalog.shutdown().await }));
            sleep(length).await;
            restart(node);
        }
        3..=5 => {
            victim.process.pause();
            sleep(length).await;
            let clock_stood_still = universe.oracle.lock().clocks_may_stop;
            if !clock_stood_still && universe.chance(0.4) {
                universe.note("suspension");
                victim.process.wake_from_suspension();
            } else {
                victim.process.resume(clock_stood_still);
            }
        }
        6 => {
            cluster
                .cut_for(cluster.routes_to_nodes(place), length)
                .await
        }
        7 => {
            cluster
                .cut_for(some_of(cluster.routes_to_nodes(place)), length)
                .await
        }
        8 => cluster.cut_for(to_bucket, length).await,
        9 => cluster.cut_for(vec![(Place::Bucket, place)], length).await,
        10 => {
            cluster
                .cut_for(
                    [to_bucket, some_of(cluster.routes_to_nodes(place))].concat(),
                    length,
                )
                .await
        }
        _ => {
            cluster
                .cut_for(cluster.routes_to_nodes(Place::Bucket), length)
                .await
        }
    }
    if cluster.leaders().len() > 1 {
        universe.note("two leaders");
    }
}
