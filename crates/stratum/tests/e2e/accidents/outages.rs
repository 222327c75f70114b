//! What a node that has nothing cached does in an outage of the bucket.

use std::time::Duration;

use stratum_lab::s3::{Faults, Outage};

use super::store_batch;
use crate::bed::{Bed, metric, node, status_of};
use crate::records::{CENSUS, census_of};

async fn check_first_query(after: Duration) {
    let spec = node("ingest,query,catalog").env("STRATUM_CACHE_SIZE", "0");
    let bed = Bed::start([spec.flag("stale-limit", "5min")]).await;
    store_batch(&bed, 0).await;
    assert_eq!(bed.count("logs").await, 10);
    let outage = Faults {
        outage: Some(Outage::Reset),
        ..Faults::default()
    };
    bed.bucket.set_faults(&outage).await.unwrap();
    tokio::time::sleep(after).await;

    let failures = async || metric(&bed, r#"stratum_store_failures_total{operation="GET"}"#).await;
    let before = failures().await;
    assert_eq!(status_of(bed.client(0).sql(CENSUS).await), 503);
    let failed_reads = failures().await - before;
    assert!(
        (1..4).contains(&failed_reads),
        "it made {failed_reads} attempts"
    );
    bed.bucket.set_faults(&Faults::default()).await.unwrap();
    assert_eq!(bed.rows(CENSUS).await, census_of(10));
}

#[tokio::test]
async fn the_first_query_of_a_lasting_outage_does_not_wait_out_its_retries() {
    check_first_query(Duration::from_secs(40)).await;
}

#[tokio::test]
#[should_panic(expected = "attempts")]
async fn known_issue_the_first_query_of_a_new_outage_waits_out_its_retries() {
    check_first_query(Duration::ZERO).await;
}
