//! The random story again, with accidents among its faults: the bucket's clock jumps, the bucket
//! ignores conditions, the lease is deleted, and an unknown object appears. At the end the catalog
//! may be replaced with an older copy, or lose an entry.
//!
//! The oracle judges all this as it does any fault, and the retention keeps changing meanwhile.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use stratum_model::{DAY, Kind, ObjectName, Tenant, Version};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::{
    cluster::Cluster,
    faults::{self, put_to_work},
    universe::{Stored, Universe},
};
use crate::{
    Revision,
    leader::rows,
    provenance::file_unique,
    state::{Head, Record},
};

pub const LEASE: &str = "cluster/lease.json";
/// Longer than any jump of the clock, with the delay of the reading that saw it last.
pub const GRACE: Duration = Duration::from_secs(25);
/// A probe that passed, and the write that relied on it.
const MOMENTS_BEFORE_A_PROBE: Duration = Duration::from_millis(2200);
/// How long a leader counts on its lease, by the slowest clock, and the way of its last renewal.
const LEASE_OUTLASTS: Duration = Duration::from_millis(2450);

pub async fn story(universe: Arc<Universe>) {
    let (cluster, quiet) = faults::begin(universe.clone(), GRACE);
    let older = async {
        sleep(universe.millis(3000..20_000)).await;
        let stored = universe.stored.lock();
        (stored.metadata_db.clone(), stored.control.clone())
    };
    let (older, ..) = futures::join!(
        older,
        ignore_conditions(&universe),
        jump_the_clock(&universe),
        delete_the_lease(&universe),
        plant_an_object(&universe),
        faults::strike_all(&cluster, &quiet),
    );

    let (metadata_db, control) = older;
    let version = metadata_db
        .get(&rows::HEAD_KEY)
        .map(|head| rows::decode::<Head>(head).unwrap().version);
    let newest = universe
        .oracle
        .lock()
        .newest_object()
        .map(|object| object.began);
    match universe.roll(0..5) {
        // Only a file from after the copy can prove that it is older.
        choice @ 0..3 if version.is_some() && newest > version => {
            universe.note("older catalog");
            // The lease alone gives it away, or the replicas, or the files.
            let control = (choice == 0).then_some(control);
            replace_the_catalog(&cluster, &quiet, choice == 1, |stored| {
                stored.metadata_db = metadata_db;
                stored.control = control.unwrap_or(stored.control.clone());
                true
            })
            .await;
        }
        3 => {
            replace_the_catalog(&cluster, &quiet, false, |stored| {
                let is_live = |value| rows::decode::<Record>(value).unwrap().removed.is_none();
                let rows = stored.metadata_db.clone();
                let entry = rows
                    .iter()
                    .find(|(key, value)| key[0] == b'e' && is_live(value));
                universe.note("lost entry");
                entry
                    .map(|(key, _)| stored.metadata_db.remove(key))
                    .is_some()
            })
            .await;
        }
        _ => {}
    }
    faults::end(&cluster, &quiet, GRACE).await;
}

/// Whether this accident is to happen in this run. If so, waits for its time.
async fn befalls(universe: &Universe, event: &'static str) -> bool {
    let befalls = universe.chance(0.5);
    if befalls {
        sleep(universe.millis(0..40_000)).await;
        universe.note(event);
    }
    befalls
}

pub async fn jump_the_clock(universe: &Universe) {
    if befalls(universe, "clock jump").await {
        // 3% of the longest run.
        universe.oracle.lock().drift_unchecked = Duration::from_secs(3);
        let is_ahead = universe.chance(0.6);
        universe.stored.lock().clock_shift = if is_ahead { 40 * DAY } else { -40 * DAY };
        let is_new = universe.stored.lock().metadata_db.is_empty();
        universe.oracle.lock().misdated_through = (is_new && !is_ahead).then_some(Version(0));
        sleep(universe.millis(1000..14_000)).await;
        universe.stored.lock().clock_shift = 0;
    }
}

/// Without conditions only the lease keeps leaders apart, which needs clocks that run and requests
/// that arrive in time.
async fn ignore_conditions(universe: &Universe) {
    let is_calm =
        universe.network.lock().flakiness == 0.0 && !universe.oracle.lock().clocks_may_stop;
    if is_calm && befalls(universe, "ignored conditions").await {
        universe.stored.lock().ignores_conditions_since = Some(Instant::now());
        sleep(universe.millis(1000..25_000)).await;
        universe.stored.lock().ignores_conditions_since = None;
    }
}

/// The bucket is about to replace the lease without checking its condition.
pub fn judge_unchecked_lease(
    universe: &Universe,
    since: Instant,
    displaced: &mut Vec<(String, Instant)>,
    old: Option<&Bytes>,
    new: &Bytes,
) {
    let field = |bytes: &Bytes, name| {
        serde_json::from_slice::<serde_json::Value>(bytes).unwrap()[name].take()
    };
    let address = |bytes| field(bytes, "address").as_str().map(str::to_owned);
    let old = old.filter(|old| field(old, "holder") != field(new, "holder"));
    let (Some(old), Some(taker)) = (old, address(new)) else {
        return;
    };
    if since.elapsed() < MOMENTS_BEFORE_A_PROBE {
        universe.note("takeover before a probe");
        displaced.extend(address(old).map(|address| (address, Instant::now())));
    } else {
        assert!(
            is_just_displaced(displaced, &taker),
            "took the lease, though conditions were ignored"
        );
    }
}

/// Such a node cannot know that a rival has overwritten its lease, and may go on and renew it. That
/// rival must not lead.
pub fn is_just_displaced(displaced: &[(String, Instant)], address: &str) -> bool {
    displaced
        .iter()
        .any(|(it, since)| it == address && since.elapsed() < LEASE_OUTLASTS)
}

async fn delete_the_lease(universe: &Universe) {
    if befalls(universe, "deleted lease").await {
        universe.stored.lock().control.remove(LEASE);
    }
}

async fn plant_an_object(universe: &Universe) {
    if befalls(universe, "unknown object").await {
        // Where there are data files, no catalog is created.
        while universe.stored.lock().metadata_db.is_empty() {
            sleep(Duration::from_secs(1)).await;
        }
        let (tenant, kind, oracle) = (Tenant::default(), Kind::Data, &mut *universe.oracle.lock());
        // As an upload of this history is named, whose writer died.
        let Revision { version, epoch } = oracle.first_revision();
        oracle.appeared(ObjectName {
            tenant: tenant.clone(),
            kind,
            began: version,
            unique: file_unique(epoch, 0),
        });
        oracle.appeared_from_elsewhere(ObjectName {
            tenant,
            kind,
            began: Version(0),
            unique: 0,
        });
    }
}

/// Spoils the catalog for a while, in which nothing may be written to it, and puts it back.
/// `spoil` returns whether it found anything to spoil.
async fn replace_the_catalog(
    cluster: &Cluster,
    quiet: &CancellationToken,
    spare_followers: bool,
    spoil: impl FnOnce(&mut Stored) -> bool,
) {
    let universe = &cluster.universe;
    let kill = |nodes: &[usize]| {
        nodes
            .iter()
            .for_each(|&node| cluster.member(node).process.kill())
    };
    let start = |nodes: &[usize]| {
        for &node in nodes {
            put_to_work(cluster.start(node, cluster.member(node).role), quiet);
        }
    };
    let (all, victims) = (
        cluster.nodes(),
        if spare_followers {
            cluster.leaders()
        } else {
            cluster.nodes()
        },
    );
    kill(&victims);
    all.iter()
        .for_each(|&node| cluster.member(node).process.pause());
    // Requests that were on their way arrive.
    sleep(Duration::from_secs(9)).await;
    let right = universe.stored.lock().metadata_db.clone();
    if !spoil(&mut universe.stored.lock()) {
        return start(&all);
    }
    let spoilt = universe.stored.lock().metadata_db.clone();
    all.iter()
        .for_each(|&node| cluster.member(node).process.resume(false));
    start(&victims);
    sleep(Duration::from_secs(20)).await;
    assert!(
        universe.stored.lock().metadata_db == spoilt,
        "wrote to a catalog that was not the newest"
    );

    kill(&all);
    sleep(Duration::from_secs(1)).await;
    universe.stored.lock().metadata_db = right;
    start(&all);
}
