//! Two leaders really write at once, because the bucket ignores conditions just when a deposed
//! leader's write arrives.
//!
//! The catalog then has two histories, which the oracle cannot judge. So these scenarios keep their
//! own record of what was acknowledged. No such request may lose its file, and a later leader must
//! either serve each one once or refuse to lead.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use itertools::Itertools;
use parking_lot::Mutex;
use stratum_dedup::{Id, IdKind, IdSet, Ids, Receipt};
use stratum_model::{Kind, Lineage, Signal, Tenant, TimeRange};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use super::{
    cluster::{Cluster, Role},
    row::Row,
    scenarios::{INGEST, LEADER, STANDBY, check_with, seconds, soon_collected},
    universe::Place,
    workload::Worker,
};
use crate::{CommitOutcome, Result};

#[derive(Default)]
struct Requests {
    sent: BTreeSet<u64>,
    acknowledged: BTreeSet<u64>,
}

/// Sends a request of one row. Returns whether it is acknowledged.
async fn send(worker: &Worker, request: u64) -> Result<bool> {
    let time = worker.catalog.clock()?.now;
    let receipt = Receipt {
        newest_row: time,
        ..Receipt::default()
    };
    let mut ids = Ids::default();
    ids[IdKind::Request] = IdSet::from_iter([(
        Id {
            time: 0,
            hash: request.into(),
        },
        Some(receipt),
    )]);
    let rows = vec![Row::new(request, time)];
    let entry = worker.upload(rows, Lineage::default()).await?;
    let outcome = worker.catalog.commit(entry, Arc::new(ids)).await?;
    Ok(matches!(
        outcome,
        CommitOutcome::Committed(_) | CommitOutcome::AlreadyStored
    ))
}

/// Plays `accident` under load, and kills every node soon after it or long after the grace.
async fn survive(cluster: &Cluster, accident: impl Future<Output = ()>) {
    let (universe, quiet) = (&cluster.universe, CancellationToken::new());
    universe.garbling.set(0.0).unwrap();
    universe.stored.lock().allows_two_writers = true;
    let requests = Arc::new(Mutex::new(Requests::default()));
    for node in [LEADER, STANDBY, INGEST] {
        let requests = requests.clone();
        cluster.member(node).keep_doing(300, &quiet, move |worker| {
            let (requests, request) = (requests.clone(), worker.universe.roll(1 << 32..u64::MAX));
            async move {
                requests.lock().sent.insert(request);
                if send(&worker, request).await? {
                    requests.lock().acknowledged.insert(request);
                }
                Ok(())
            }
        });
    }
    sleep(universe.millis(1000..2000)).await;
    accident.await;
    universe.stored.lock().ignores_conditions_since = None;
    sleep(universe.millis(0..3000)).await;
    quiet.cancel();
    sleep(seconds(if universe.chance(0.5) { 2 } else { 60 })).await;
    for node in cluster.nodes() {
        cluster.member(node).process.kill();
    }

    let worker = cluster.start(STANDBY, Role::All).worker;
    let outcome = worker.catalog.ready_or_unusable().await;
    let Requests { sent, acknowledged } = std::mem::take(&mut *requests.lock());
    if let Err(refusal) = outcome {
        universe.note("stopped");
        assert!(refusal.to_string().contains("two leaders"), "{refusal}");
        assert!(
            universe.seen.lock().contains("overwritten log"),
            "stopped for nothing"
        );
        sleep(seconds(120)).await;
        let oracle = universe.oracle.lock();
        let kept = oracle.objects.values().flatten().map(|row| row.event);
        assert!(
            acknowledged.is_subset(&kept.collect()),
            "deleted an acknowledged request"
        );
        return;
    }
    for &request in sent.difference(&acknowledged) {
        assert_eq!(send(&worker, request).await, Ok(true));
    }
    let snapshot = worker.catalog.fresh_snapshot().await.unwrap();
    let oracle = universe.oracle.lock();
    let files = snapshot.entries(&Tenant::default(), Signal::Logs, Kind::Data, TimeRange::ALL);
    let copies = files
        .flat_map(|file| &oracle.objects[&file.object])
        .counts_by(|row| row.event);
    for request in sent {
        assert_eq!(copies.get(&request), Some(&1), "copies of a request");
    }
}

fn check<F: Future<Output = ()> + Send + 'static>(scenario: fn(Cluster) -> F) {
    let runs = check_with(soon_collected(), 300, scenario);
    let count = |event| runs.iter().filter(|run| run.seen.contains(&event)).count();
    let (overwritten, stopped) = (count("overwritten log"), count("stopped"));
    println!("{overwritten} runs overwrote the log, and {stopped} stopped");
    assert!(overwritten >= runs.len() / 4);
}

/// Returns once the standby leads.
async fn until_succeeded(cluster: &Cluster) {
    while !cluster.leaders().contains(&STANDBY) {
        sleep(Duration::from_millis(10)).await;
    }
}

/// The leader dies with a write on its way, which arrives just as the bucket ignores conditions.
async fn deliver_a_write_late(cluster: &Cluster) {
    let universe = &cluster.universe;
    let (route, delay) = (
        (Place::Node(LEADER), Place::Bucket),
        universe.millis(6000..9000),
    );
    universe.network.lock().delays.insert(route, delay);
    sleep(Duration::from_millis(400)).await;
    cluster.member(LEADER).process.kill();
    universe.network.lock().delays.clear();
    sleep(delay - seconds(1)).await;
    universe.stored.lock().ignores_conditions_since = Some(Instant::now());
    sleep(Duration::from_millis(1500)).await;
}

#[test]
fn a_write_that_was_on_its_way_overwrites_the_successors() {
    check(|cluster| async move { survive(&cluster, deliver_a_write_late(&cluster)).await });
}

/// The simulated metadata DB fails the run.
#[test]
#[should_panic(expected = "a deposed leader overwrote the ledger")]
fn two_leaders_can_write_while_the_bucket_ignores_conditions() {
    check_with(soon_collected(), 20, |cluster| async move {
        let accident = async {
            cluster.universe.stored.lock().allows_two_writers = false;
            deliver_a_write_late(&cluster).await;
        };
        survive(&cluster, accident).await;
    });
}

/// Its clock stood still, so it believes in its lease. Both leaders acknowledge until a probe.
#[test]
fn a_suspended_leader_wakes_and_writes_beside_its_successor() {
    check(|cluster| async move {
        let universe = &cluster.universe;
        let accident = async {
            cluster.member(LEADER).process.pause();
            until_succeeded(&cluster).await;
            sleep(universe.millis(1000..3000)).await;
            universe.stored.lock().ignores_conditions_since = Some(Instant::now());
            cluster.member(LEADER).process.resume(true);
            sleep(universe.millis(200..2000)).await;
        };
        survive(&cluster, accident).await;
    });
}
