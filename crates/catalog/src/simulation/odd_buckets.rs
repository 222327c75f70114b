//! A bucket that loses nothing, but is slow or hides an object for a moment.

use stratum_model::DAY;
use tokio::time::sleep;

use super::{
    accidents::LEASE,
    oracle::Row,
    scenarios::{INGEST, LEADER, STANDBY, check, check_with, seconds},
    universe::Universe,
};
use crate::Settings;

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
        let file = worker.upload(vec![Row { event, time }], Default::default());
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
