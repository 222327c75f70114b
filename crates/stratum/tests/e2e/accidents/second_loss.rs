//! Ids are lost twice, and those of the second loss are no newer than those of the first.

use opentelemetry_proto::tonic::logs::v1::LogRecord;
use stratum_lab::client::Export;

use super::histories::{UNMERGING, going_on, only, settle, store_all};
use super::resending::{IDS, merged, without_the_file_of};
use super::salvage::{holding, recover_in_doubt};
use super::{Objects, lose_all, node_with_grace, put_all, stop};
use crate::bed::Bed;
use crate::records::{DAY, attributes, log, logs_of, now, numbered, span, spans_of};
use crate::removal::{SECRETS, purge_the_secret, until_purge_is};

/// 50 logs that state no time. The uids begin alike, so a look-up of either batch meets the segments of both.
fn batch(name: &str, observed_time_unix_nano: u64) -> Export {
    let line = |number| LogRecord {
        attributes: attributes(&[("log.record.uid", &format!("same-start-{name}-{number}"))]),
        observed_time_unix_nano,
        ..log(0, if number < 5 { SECRETS[0] } else { name })
    };
    logs_of("shop", (0..50).map(line))
}

#[derive(Clone, Copy)]
enum Between {
    Restart,
    /// The ingester goes on, and remembers the first loss.
    RestartOfTheCatalog,
}

/// Five logs of the older batch are purged. The ids of the newer batch are lost first.
async fn check(between: Between) {
    let exports = [batch("older", 0), batch("newer", 0)];
    let older = going_on(&Objects::new(), "all", async |bed: &Bed| {
        bed.store(&exports[0]).await;
        until_purge_is(bed, &purge_the_secret(bed).await, "erased").await;
        settle(bed).await;
    })
    .await;
    let mut store = merged(&older, &exports[1..]).await;
    let (older_ids, all_ids) = (only(&older, &IDS), only(&store, &IDS));
    assert!(!older_ids.is_empty() && all_ids.len() > older_ids.len());
    store.retain(|path, _| older_ids.contains_key(path) || !all_ids.contains_key(path));
    store.remove("cluster/lease");

    let ingester = node_with_grace("ingest", "1s");
    let mut bed = match between {
        Between::RestartOfTheCatalog => {
            Bed::stopped([node_with_grace("query,catalog", "1s"), ingester])
        }
        Between::Restart => Bed::stopped([node_with_grace(UNMERGING, "1s")]),
    };
    put_all(&bed, &store).await;
    let resend = async |bed: &mut Bed| {
        bed.cluster.start_stopped().await.unwrap();
        store_all(bed, &exports).await;
        let purged = format!("logs WHERE body = '{}'", SECRETS[0]);
        [bed.count("logs").await, bed.count(&purged).await]
    };
    assert_eq!(resend(&mut bed).await, [95, 5], "after the first loss");

    match between {
        Between::RestartOfTheCatalog => bed.cluster.nodes[0].terminate().await.map(drop).unwrap(),
        Between::Restart => stop(&mut bed).await,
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

/// The recovery gives up a file of spans. It reads only the logs of that time, and keeps the older segments.
#[tokio::test]
async fn nor_does_the_loss_of_ids_that_a_recovery_has_kept() {
    let older = merged(&Objects::new(), &[batch("older", now() - 3 * DAY)]).await;
    let spans = spans_of("shop", [span(1, 1, "pay", now())]);
    let store = merged(&older, &[numbered(now(), 0..50), spans]).await;
    let mut bed = holding(&without_the_file_of(1, &store)).await;
    recover_in_doubt(&bed, "is not in the bucket").await;
    for path in only(&older, &IDS).keys() {
        lose_all(&bed, path).await;
    }
    bed.cluster.start_stopped().await.unwrap();
    // With another observed time, no row can be found for it.
    bed.store(&batch("older", now())).await;
    assert_eq!(bed.count("logs").await, 100);
}
