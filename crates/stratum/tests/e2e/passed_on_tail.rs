//! A tail on a node that falls sick while it waits.

use serde_json::json;

use crate::balancer::Balancer;
use crate::bed::{Bed, eventually, node};
use crate::records::{log, logs_of, now};
use crate::search::{ask, cells, post};

#[tokio::test]
async fn a_tail_from_now_keeps_its_start_when_it_is_passed_on() {
    let mut bed = Bed::start([node("ingest,query,catalog")]).await;
    let bucket = bed
        .endpoint()
        .trim_start_matches("http://")
        .parse()
        .unwrap();
    let link = Balancer::start(vec![bucket]).await;
    let behind_link = node("query").env("AWS_ENDPOINT_URL", format!("http://{}", link.address));
    bed.cluster.add(behind_link).unwrap();
    bed.cluster.start_stopped().await.unwrap();
    bed.store(&logs_of("shop", [log(now(), "before")])).await;

    let fall_sick = async {
        let metrics = async || {
            bed.client(1).metrics().await.unwrap() + &bed.client(0).metrics().await.unwrap()
        };
        let has_looked = |metrics: &String| metrics.contains("stratum_query_seconds_count");
        eventually("the tail has begun", metrics, has_looked).await;
        link.lose_replies();
        bed.store(&logs_of("shop", [log(now(), "meanwhile")])).await;
        // Any other query makes the node find out that it is sick.
        bed.client(1)
            .sql("SELECT max(body) FROM logs")
            .await
            .unwrap();
    };
    let tail = post(&bed, 1, "/tail", json!({ "wait_ms": 30_000 }));
    let ((status, first), ()) = tokio::join!(tail, fall_sick);
    assert_eq!(status, 200, "{first}");
    let rest = ask(
        &bed,
        "/tail",
        json!({ "cursor": first["next"], "wait_ms": 0 }),
    )
    .await;
    assert_eq!(
        [cells(&first, "/body"), cells(&rest, "/body")].concat(),
        ["meanwhile"]
    );
}
