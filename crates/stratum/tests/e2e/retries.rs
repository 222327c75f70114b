//! Which repeats are retries, and stored once, and which are new events that only look the same.

use serde_json::json;

use crate::bed::Bed;
use crate::records::{SECOND, log, logs_of, now};

const MILLISECOND: u64 = SECOND / 1000;
const BY_SERVICE: &str = "SELECT service, count(*) FROM logs GROUP BY 1 ORDER BY 1";

/// Summed over the nodes.
async fn metric(bed: &Bed, name: &str) -> u64 {
    let mut sum = 0;
    for node in &bed.cluster.nodes {
        let metrics = node.client().metrics().await.unwrap();
        let values = metrics
            .lines()
            .filter_map(|line| line.strip_prefix(name)?.trim().parse::<u64>().ok());
        sum += values.sum::<u64>();
    }
    sum
}

#[tokio::test]
async fn equal_requests_without_an_identity_are_all_kept_and_counted() {
    let bed = Bed::single().await;
    let time = now() / MILLISECOND * MILLISECOND;
    let lines = |count: u64, times: u64| {
        (0..count).map(move |line| log(time + line % times * MILLISECOND, &format!("step {line}")))
    };
    for (export, repeats) in [
        (logs_of("one line in one millisecond", lines(1, 1)), 20),
        (logs_of("replicas of a job", lines(20, 3)), 6),
        (logs_of("retried, with 16 times", lines(16, 16)), 3),
    ] {
        for _ in 0..repeats {
            bed.store(&export).await;
        }
    }
    assert_eq!(
        bed.rows(BY_SERVICE).await,
        json!([
            ["one line in one millisecond", 20],
            ["replicas of a job", 120],
            ["retried, with 16 times", 16]
        ])
    );
    assert_eq!(
        metric(&bed, "stratum_ingest_doubtful_records_total").await,
        140
    );
}
