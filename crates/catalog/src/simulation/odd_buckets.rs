//! A bucket that loses nothing, but is slow or hides an object for a moment.

use tokio::time::sleep;

use super::{
    accidents::LEASE,
    scenarios::{INGEST, STANDBY, check, seconds},
    universe::Universe,
};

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
