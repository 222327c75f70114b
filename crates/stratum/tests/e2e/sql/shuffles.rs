//! Joins and groups that run on several nodes.

use futures::future::join_all;
use nix::{
    sys::signal::{Signal, kill},
    unistd::Pid,
};
use serde_json::json;
use stratum_lab::{check::ask_over_flight, client::Query, s3::Family};

use super::{
    agree_with_duckdb, agree_with_postgresql,
    workers::{next_busy_worker_of, workers_of},
};
use crate::bed::{Bed, eventually, metric, node};
use crate::records::{CENSUS, census_of, now, numbered};

/// Too many for DataFusion to send one side of a join to every node.
const ROWS: u64 = 160_000;
const ANSWERED: &str = r#"stratum_sql_shuffles_total{outcome="answered"}"#;
const FAILED: &str = r#"stratum_sql_shuffles_total{outcome="failed"}"#;
/// Each of three nodes computes for some seconds, after the first shuffle and before the second.
const SLOW: &str =
    "SELECT count(*), count(DISTINCT a.body) FROM logs a JOIN logs b ON a.body = b.body
    WHERE levenshtein(rpad(a.body, 180, 'x'), rpad(b.body, 180, 'y')) > 0";

/// Three nodes that shuffle all that they can, once they know of each other.
async fn cluster() -> Bed {
    cluster_of(["ingest,query,catalog", "query", "query"]).await
}

async fn cluster_of<const N: usize>(roles: [&'static str; N]) -> Bed {
    Bed::start(roles.map(|roles| node(roles).flag("shuffle-above", 0))).await
}

async fn with_rows() -> Bed {
    let bed = cluster().await;
    for start in (0..ROWS).step_by(20_000) {
        bed.store(&numbered(now(), start..start + 20_000)).await;
    }
    let explain = "EXPLAIN ANALYZE SELECT count(*) FROM logs a JOIN logs b ON a.body = b.body";
    let plan = async || bed.rows(explain).await.to_string();
    eventually("three nodes share a join", plan, |plan| {
        plan.contains("tasks=3")
    })
    .await;
    bed
}

#[tokio::test(flavor = "multi_thread")]
async fn random_queries_agree_with_duckdb_when_they_are_shuffled() {
    let bed = cluster().await;
    let queries = agree_with_duckdb(&bed, 300, &[]);
    assert!(metric(&bed, ANSWERED).await * 5 > queries);
}

#[tokio::test(flavor = "multi_thread")]
async fn random_queries_agree_with_postgresql_when_they_are_shuffled() {
    agree_with_postgresql(&cluster().await, 100, &[]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_two_addresses_lead_to_takes_one_part() {
    let mut bed = cluster_of(["ingest,query,catalog"]).await;
    let back = crate::balancer::Balancer::start(vec![bed.cluster.nodes[0].peer()]).await;
    let other = node("query").flag("advertise", back.address);
    let other = bed.cluster.add(other).unwrap();
    other.start().unwrap();
    other.wait_ready().await.unwrap();
    for start in (0..10_000).step_by(2000) {
        bed.store(&numbered(now(), start..start + 2000)).await;
    }
    // A node hears of its peers within a second or two.
    for _ in 0..6 {
        let grouped = "SELECT count(*) FROM (SELECT body, count(*) FROM logs GROUP BY 1)";
        let answer = bed.client(0).sql(grouped).await.unwrap();
        assert_eq!(json!(answer.rows), json!([[10_000]]));
        tokio::time::sleep(std::time::Duration::from_millis(500)).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn every_node_reads_a_slice_and_the_answer_says_so() {
    let bed = with_rows().await;
    let before = metric(&bed, ANSWERED).await;
    let grouped = "SELECT count(*), sum(n) FROM (SELECT body, count(*) n FROM logs GROUP BY 1)";
    let answer = bed.client(0).sql(grouped).await.unwrap();
    assert_eq!(json!(answer.rows), json!([[ROWS, ROWS]]));
    assert_eq!(answer.stats.files_read, 8);
    // It is larger than the buffers between the nodes, and is merged from all of them.
    let sorted =
        "SELECT rpad(a.body, 200, 'x') FROM logs a JOIN logs b ON a.body = b.body ORDER BY 1";
    let answer = bed.client(0).sql(sorted).await.unwrap();
    let texts: Vec<_> = answer.rows.iter().map(|row| row[0].as_str()).collect();
    assert!(texts.len() as u64 == ROWS && texts.is_sorted_by(|a, b| a < b));
    assert_eq!(metric(&bed, ANSWERED).await, before + 2);

    let filtered = "SELECT sum(n) FROM (SELECT count(*) FILTER (WHERE body = '7') OVER (PARTITION BY body) n FROM logs)";
    assert_eq!(bed.rows(filtered).await, json!([[1]]));

    // An error is that of one node alone.
    let failure = bed
        .client(0)
        .sql("SELECT count(DISTINCT 1 / (CAST(body AS BIGINT) - 77)) FROM logs")
        .await;
    assert_eq!(failure.unwrap_err().status(), Some(400));
    for node in &bed.cluster.nodes {
        eventually("the workers end", async || workers_of(node), Vec::is_empty).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_answer_is_whole_though_a_worker_or_its_node_dies_or_pauses() {
    let check = async |(signal, is_for_node): (Signal, bool)| {
        let bed = with_rows().await;
        let node = Pid::from_raw(bed.cluster.nodes[1].pid().unwrap() as i32);
        let failed_before = metric(&bed, FAILED).await;
        // On a thread of its own, since a worker with eight cores is soon done.
        let harm = tokio::task::spawn_blocking(move || {
            let worker = next_busy_worker_of(node);
            kill(if is_for_node { node } else { worker }, signal).unwrap();
        });
        // A busy node would pass a statement over HTTP on, and drop the harmed attempt before it failed.
        let answer = ask_over_flight(bed.cluster.nodes[0].grpc(), SLOW);
        let answer = tokio::time::timeout(std::time::Duration::from_secs(120), answer);
        let (answer, harmed) = tokio::join!(answer, harm);
        harmed.unwrap();
        assert_eq!(
            answer.unwrap().unwrap(),
            [format!("{ROWS}|{ROWS}")],
            "{signal}"
        );
        assert_eq!(bed.rows(CENSUS).await, census_of(ROWS));
        if is_for_node {
            kill(node, Signal::SIGCONT).unwrap();
        }
        let has_failed = metric(&bed, FAILED).await > failed_before;
        assert!(has_failed, "{signal} cut nothing short");
    };
    let harms = [
        (Signal::SIGKILL, false),
        (Signal::SIGSTOP, false),
        (Signal::SIGSTOP, true),
    ];
    join_all(harms.map(check)).await;
}

/// Else it would keep an idle shared worker for good, from a statement that came before it knew of
/// its peers.
#[tokio::test]
async fn a_node_that_shuffles_everything_starts_no_shared_worker_while_it_is_alone() {
    let bed = Bed::start([node("ingest,query,catalog").flag("shuffle-above", 0)]).await;
    assert_eq!(bed.rows("SELECT 1").await, json!([[1]]));
    let node = &bed.cluster.nodes[0];
    eventually("the workers end", async || workers_of(node), Vec::is_empty).await;
}

/// Another node would wait for the file, and then fail. Two such attempts use up the statement's time.
#[tokio::test(flavor = "multi_thread")]
async fn a_statement_that_may_be_partial_spends_no_attempt_on_a_shuffle() {
    let roles = ["ingest,query,catalog", "query", "query"];
    let nodes = roles.map(|it| node(it).flag("shuffle-above", 0).flag("cache-size", 0));
    let bed = Bed::start(nodes).await;
    for start in [0, 100] {
        bed.store(&numbered(now(), start..start + 100)).await;
    }
    let grouped = "SELECT count(*) FROM (SELECT upper(body) FROM logs GROUP BY 1)";
    let plan = async || {
        bed.rows(&format!("EXPLAIN ANALYZE {grouped}"))
            .await
            .to_string()
    };
    eventually("three nodes share it", plan, |it| it.contains("tasks=3")).await;
    let shuffles = async || {
        let metrics = bed.client(0).metrics().await.unwrap();
        let lines = metrics.lines().filter(|it| it.contains("shuffles_total{"));
        lines
            .map(str::to_owned)
            .collect::<std::collections::BTreeSet<_>>()
    };
    let before = shuffles().await;
    let lost = &bed.objects(&[Family::Data]).await[0];
    bed.bucket.lose(&lost.path).await.unwrap();

    let query = Query {
        allow_partial: true,
        ..Query::new(grouped)
    };
    let answer = bed.client(0).query(&query).await.unwrap();
    assert_eq!((answer.partial, answer.number()), (true, Some(100)));
    assert_eq!(shuffles().await, before);
}
