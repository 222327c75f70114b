//! Ids are lost twice, and those of the second loss are no newer than those of the first.

use opentelemetry_proto::tonic::logs::v1::LogRecord;
use stratum_lab::client::Export;

use super::histories::{UNMERGING, going_on, only, settle, store_all};
use super::salvage::recover;
use super::{Objects, copy_of, lose_all, node_with_grace, put_all, stop};
use crate::bed::Bed;
use crate::records::{attributes, log, logs_of};
use crate::removal::{SECRETS, purge_the_secret, until_purge_is};

const IDS: [&str; 2] = ["ids/", "id-copies/"];

/// 50 logs without a time. The uids begin alike, so a look-up of either batch meets the segments of both.
fn batch(name: &str) -> Export {
    let line = |number| LogRecord {
        attributes: attributes(&[("log.record.uid", &format!("same-start-{name}-{number}"))]),
        ..log(0, if number < 5 { SECRETS[0] } else { name })
    };
    logs_of("shop", (0..50).map(line))
}

#[derive(Clone, Copy, PartialEq)]
enum Between {
    Restart,
    /// The ingester goes on, and remembers the first loss.
    RestartOfTheCatalog,
    Recovery,
}

/// Five logs of the older batch are purged. The ids of the newer batch are lost first.
async fn check(between: Between) {
    let exports = [batch("older"), batch("newer")];
    let older = going_on(&Objects::new(), "all", async |bed: &Bed| {
        bed.store(&exports[0]).await;
        until_purge_is(bed, &purge_the_secret(bed).await, "erased").await;
        settle(bed).await;
    })
    .await;
    let mut store = going_on(&older, "all", async |bed: &Bed| {
        bed.store(&exports[1]).await;
        settle(bed).await;
    })
    .await;
    let (mut older_ids, all_ids) = (only(&older, &IDS), only(&store, &IDS));
    assert!(!older_ids.is_empty() && all_ids.len() > older_ids.len());
    store.retain(|path, _| older_ids.contains_key(path) || !all_ids.contains_key(path));
    store.remove("cluster/lease");

    let ingester = node_with_grace("ingest", "1s");
    let mut bed = match between {
        Between::RestartOfTheCatalog => {
            Bed::stopped([node_with_grace("query,catalog", "1s"), ingester])
        }
        _ => Bed::stopped([node_with_grace(UNMERGING, "1s")]),
    };
    put_all(&bed, &store).await;
    if between == Between::Recovery {
        assert!(recover(&bed).await.contains("lack ids"));
        older_ids = only(&copy_of(&bed, "").await, &IDS);
    }
    let resend = async |bed: &mut Bed| {
        bed.cluster.start_stopped().await.unwrap();
        store_all(bed, &exports).await;
        let purged = format!("logs WHERE body = '{}'", SECRETS[0]);
        [bed.count("logs").await, bed.count(&purged).await]
    };
    assert_eq!(resend(&mut bed).await, [95, 5], "after the first loss");

    match between {
        Between::RestartOfTheCatalog => bed.cluster.nodes[0].terminate().await.map(drop).unwrap(),
        _ => stop(&mut bed).await,
    }
    for path in older_ids.keys() {
        lose_all(&bed, path).await;
    }
    assert_eq!(resend(&mut bed).await, [95, 5], "after the second");
}

#[tokio::test]
async fn it_doubles_no_log_without_a_time_and_undoes_no_purge() {
    check(Between::Restart).await;
}

#[tokio::test]
async fn nor_does_it_at_an_ingester_that_has_met_the_first() {
    check(Between::RestartOfTheCatalog).await;
}

#[tokio::test]
async fn nor_after_a_recovery_from_the_first() {
    check(Between::Recovery).await;
}
