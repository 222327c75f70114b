//! Scans shared among processes.

use crate::{
    bed::{Bed, eventually, node},
    records::{now, numbered},
};

const COUNT: &str = "SELECT count(*), count(DISTINCT body) FROM logs WHERE regexp_like(body, '[0-9]') AND time <= now()";

#[tokio::test(flavor = "multi_thread")]
async fn a_scan_uses_the_nodes_that_there_are_and_outlasts_one_paused_and_one_killed() {
    let sharing = |roles| {
        node(roles)
            .flag("fan-out-above", "0")
            .flag("cache-size", "0")
    };
    let mut bed = Bed::start([
        sharing("ingest,query,catalog"),
        sharing("query"),
        sharing("query"),
    ])
    .await;
    for file in 0..40 {
        bed.store(&numbered(
            now() - 1_000_000_000,
            file * 100..(file + 1) * 100,
        ))
        .await;
    }
    let client = bed.client(0).clone();
    let plan = async || {
        client
            .sql(&format!("EXPLAIN ANALYZE {COUNT}"))
            .await
            .unwrap()
            .rows[0][1]
            .to_string()
    };
    let is_shared =
        |plan: &String| plan.contains("nodes_used=3") && plan.contains("tasks_taken_back=0");
    let check = async || {
        let answer = client.sql(COUNT).await.unwrap();
        assert_eq!(
            (&answer.rows[0][0], &answer.rows[0][1]),
            (&4000.into(), &4000.into())
        );
        assert_eq!(answer.stats.files_read, 40);
    };
    eventually("all three nodes share the scan", plan, is_shared).await;
    check().await;

    bed.cluster.nodes[1].pause();
    check().await;
    bed.cluster.nodes[2].kill();
    check().await;

    bed.cluster.nodes[1].resume();
    bed.cluster.nodes[2].start().unwrap();
    eventually("both are back", plan, is_shared).await;
    check().await;
}
