//! Equal searches go to one node, which keeps their results and tops them up.

use futures::future::join_all;
use serde_json::{Value, json};

use crate::bed::{Bed, eventually, metric, node};
use crate::records::{now, numbered};

const ANSWERED_AT_HOME: &str = r#"stratum_searches_sent_home_total{outcome="answered"}"#;

/// What a burst of equal panels counts, as these nodes answer them.
async fn totals(bed: &Bed, nodes: &[usize], round: bool) -> Vec<u64> {
    let panel = async |&node| {
        let request = bed.client(node).post("/api/v1/search/histogram");
        let body = json!({ "from": "now-1d", "to": "now", "round": round, "timeout_ms": 100_000 });
        let reply = request.json(&body).send().await.unwrap();
        let answer: Value = reply.error_for_status().unwrap().json().await.unwrap();
        (answer["stale"] == false).then(|| answer["total"].as_u64().unwrap())
    };
    let panels = nodes.iter().cycle().take(60).map(panel);
    join_all(panels).await.into_iter().flatten().collect()
}

#[tokio::test]
async fn counts_with_exact_bounds_go_to_their_home_too() {
    let bed = Bed::start([node("ingest,catalog"), node("query"), node("query")]).await;
    bed.store(&numbered(now() - 60_000_000_000, 0..10)).await;
    let count = async || {
        let totals = totals(&bed, &[1, 2], false).await;
        assert!(totals.iter().all(|&it| it == 10), "{totals:?}");
        metric(&bed, ANSWERED_AT_HOME).await
    };
    eventually(ANSWERED_AT_HOME, count, |count| *count > 0).await;
}

#[tokio::test]
async fn shared_answers_have_all_that_was_acked_and_outlast_their_home() {
    let bed = Bed::start([node("ingest,catalog"), node("query"), node("query")]).await;
    let stored = std::cell::Cell::new(0);
    let write_and_count = async |nodes: &[usize]| {
        let first = stored.replace(stored.get() + 10);
        // So that runs of an older snapshot are under way.
        let earlier = totals(&bed, nodes, true);
        let later = async {
            bed.store(&numbered(now() - 60_000_000_000, first..first + 10))
                .await;
            totals(&bed, nodes, true).await
        };
        let (_, totals) = tokio::join!(earlier, later);
        assert!(totals.iter().all(|&it| it == stored.get()), "{totals:?}");
        totals.len()
    };
    for counter in ["stratum_queries_shared_total", ANSWERED_AT_HOME] {
        let count = async || {
            write_and_count(&[1, 2]).await;
            metric(&bed, counter).await
        };
        eventually(counter, count, |count| *count > 0).await;
    }
    for (paused, asked) in [(1, 2), (2, 1)] {
        bed.cluster.nodes[paused].pause();
        let count = async || write_and_count(&[asked]).await;
        eventually("a fresh answer", count, |fresh| *fresh > 0).await;
        bed.cluster.nodes[paused].resume();
    }
}
