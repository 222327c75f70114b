//! What lost ids and purges still cost new records.

use stratum_dedup::{Cutoff, IdHorizon, Ids};
use stratum_model::{SECOND, Value, Version};

use super::*;
use crate::flush::ASK_TIMEOUT;

/// 1,000 row groups have logs without a time, and each read takes 50 ms.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a write without a time would still wait")]
async fn known_issue_writes_without_a_time_wait_until_all_lost_ids_are_restored() {
    let (cluster, tenant) = (Cluster::new().await, Tenant::default());
    let ingester = cluster.ingester(Duration::ZERO);
    for number in 0..1000 {
        let mut log = Log {
            attributes: vec![("log.record.uid".into(), Value::Int(number))],
            ..Log::default()
        };
        let decode = move |intake: &mut Intake| intake.push_log(&Origin::default(), &mut log);
        let memory = ingester.admit(&tenant).unwrap();
        ingester.write(memory, envelope(), decode).await.unwrap();
    }
    let mut horizon = IdHorizon::default();
    horizon.lost = Cutoff::through(Some(Version(1 << 40)), Some(cluster.now + DAY));
    let slow = Fault::DelayRead(Duration::from_millis(50));
    cluster.bucket.fail_under(Some(("", slow)));
    let purged_ids = cluster.flusher().purged_ids;
    let restore = purged_ids.give_back(&tenant, horizon, Duration::from_secs(30));
    restore.await.unwrap();
    assert!(
        !purged_ids.may_be_missed(&tenant, horizon, Instant::now()),
        "a write without a time would still wait"
    );
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "it costs a call to the leader")]
async fn known_issue_a_purge_makes_older_logs_of_any_time_be_sought() {
    let cluster = Cluster::new().await;
    let (catalog, clock) = (&cluster.catalog, || cluster.catalog.clock().unwrap());
    let (purged, _answer) = cluster.member_at(clock(), &[cluster.now]);
    cluster.purge_rows_of(&purged).await;
    catalog.hear_news(ASK_TIMEOUT).await.unwrap();
    let known = catalog.hold(catalog.new_holder(), Arc::<Ids>::default(), ASK_TIMEOUT);
    let (older, _answer) = cluster.member_at(clock(), &[cluster.now - 60 * SECOND]);
    assert!(
        !(known.await.unwrap()).calls_for_a_search(&older.request.identity),
        "it costs a call to the leader"
    );
}
