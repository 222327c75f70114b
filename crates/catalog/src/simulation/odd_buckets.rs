//! A bucket that loses nothing, but is slow or hides an object for a moment.

use std::{sync::Arc, time::Duration};

use stratum_model::DAY;
use tokio::time::sleep;

use super::{
    accidents::{self, LEASE},
    faults,
    row::Row,
    scenarios::{INGEST, LEADER, STANDBY, check, check_with, seconds},
    universe::{Place, Universe},
};
use crate::Settings;

/// The longest that the bucket's client waits for a reply to begin.
const SILENCE: Duration = Duration::from_secs(30);

/// The random faults, and beside them each oddity a few times. A dead connection is a fault until its
/// request ends, so only a story that kills none shows how soon the others are overcome.
pub async fn story(universe: Arc<Universe>, kills_connections: bool) {
    let (cluster, quiet) = faults::begin(universe.clone(), accidents::GRACE);
    let spells = async |oddity: u64| {
        for _ in 0..3 {
            sleep(universe.millis(0..12_000)).await;
            let node = Place::Node(universe.pick(&cluster.leaders()).unwrap_or_default());
            match oddity {
                0 => {
                    universe.note("deleted lease");
                    hide_the_lease(&universe).await;
                }
                1 => narrow_the_link(&universe).await,
                2 => answer_as_a_gateway(&universe).await,
                _ => kill_connections(&universe, node).await,
            }
        }
    };
    futures::join!(
        spells(0),
        spells(1),
        spells(2),
        async {
            if kills_connections {
                spells(3).await;
                sleep(SILENCE).await;
            }
        },
        accidents::jump_the_clock(&universe),
        faults::strike_all(&cluster, &quiet),
    );
    faults::end(&cluster, &quiet, accidents::GRACE).await;
}

async fn narrow_the_link(universe: &Universe) {
    universe.stored.lock().slow_writes = Some(0..universe.roll(200..4000));
    sleep(universe.millis(100..6000)).await;
    universe.stored.lock().slow_writes = None;
}

/// The bucket's client makes an outage of a gateway's 404 or page. Unlike a cut it comes at once.
async fn answer_as_a_gateway(universe: &Universe) {
    universe.network.lock().gateway_share = universe.pick(&[0.05, 0.3, 1.0]).unwrap_or_default();
    sleep(universe.millis(1..3000)).await;
    universe.network.lock().gateway_share = 0.0;
}

/// What is sent for a moment gets no reply for as long as the bucket's client would wait.
async fn kill_connections(universe: &Universe, node: Place) {
    let route = universe.pick(&[(node, Place::Bucket), (Place::Bucket, node)]);
    let route = route.expect("there are two");
    (universe.network.lock().delays).insert(route, SILENCE);
    sleep(universe.millis(1..750)).await;
    universe.network.lock().delays.remove(&route);
}

/// Puts it back, unless a node has written another.
async fn hide_the_lease(universe: &Universe) {
    let lease = universe.stored.lock().control.remove(LEASE);
    sleep(universe.millis(1..120)).await;
    if let Some(lease) = lease {
        let stored = &mut *universe.stored.lock();
        stored.control.entry(LEASE.into()).or_insert(lease);
    }
}

#[test]
fn a_lone_leader_goes_on_after_a_read_has_missed_its_lease() {
    check(50, |cluster| async move {
        cluster.member(STANDBY).process.kill();
        for _ in 0..20 {
            hide_the_lease(&cluster.universe).await;
            sleep(cluster.universe.millis(100..1500)).await;
        }
        sleep(seconds(10)).await;
        let catalog = cluster.member(INGEST).worker.catalog;
        assert_eq!(catalog.check_writable(), Ok(()));
        cluster.expect_service(INGEST, seconds(5)).await;
    });
}

#[test]
fn writes_are_taken_while_each_put_outlasts_a_renewals_timeout() {
    check(10, |cluster| async move {
        let worker = cluster.member(INGEST).worker;
        cluster.universe.stored.lock().slow_writes = Some(1800..1801);
        sleep(seconds(10)).await;
        for _ in 0..5 {
            assert_eq!(worker.catalog.check_writable(), Ok(()));
            worker.ingest().await.unwrap();
        }
    });
}

/// Each read of the lease is then overtaken by a write, so only the writes confirm it.
#[test]
fn reads_that_are_slower_than_writes_make_no_answer_stale() {
    check(30, |cluster| async move {
        let universe = &cluster.universe;
        universe.stored.lock().slow_reads = Some(universe.millis(600..2000));
        universe.stored.lock().slow_writes = Some(0..200);
        // The lease in force was written for a quick bucket, and may lapse once.
        sleep(seconds(3)).await;
        for _ in 0..40 {
            assert_eq!(cluster.member(LEADER).worker.query().await, Ok(false));
            sleep(universe.millis(0..1000)).await;
        }
    });
}

/// The retention cannot be raised meanwhile, so that time must not count.
#[test]
fn the_grace_stands_still_while_the_bucket_is_full() {
    let settings = Settings {
        grace: seconds(100),
        ..Settings::default()
    };
    check_with(settings, 5, |cluster| async move {
        let (universe, worker) = (&cluster.universe, cluster.member(LEADER).worker);
        let (event, time) = (u64::MAX, universe.true_time() - 10 * DAY);
        let file = worker.upload(vec![Row::new(event, time)], Default::default());
        let commit = worker
            .catalog
            .commit(file.await.unwrap(), Default::default());
        commit.await.unwrap();
        worker.catalog.set_retention(seconds(86_400)).await.unwrap();
        universe.stored.lock().is_full = Some(universe.chance(0.5));
        sleep(seconds(400)).await;
        universe.stored.lock().is_full = None;
        sleep(seconds(20)).await;
        let raise = worker.catalog.set_retention(seconds(30 * 86_400));
        raise.await.unwrap();
        let snapshot = worker.catalog.fresh_snapshot().await.unwrap();
        assert!(snapshot.expired_before() < time);
    });
}
