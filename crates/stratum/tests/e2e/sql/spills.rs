//! Statements that do not fit in memory, and the plan that they then get.

use serde_json::{Value, json};
use stratum_lab::client::Query;

use super::{agree_with_duckdb, agree_with_postgresql};
use crate::bed::{Bed, node};
use crate::records::{log, logs_of, now, numbered};

const ROWS: u64 = 160_000;
/// Some 170 MB, which is more than a statement's operators may hold. With its two conditions it is
/// taken for a small table, which a join reads first.
const WIDE: &str = "(SELECT CAST(body AS BIGINT) AS n, rpad(body, 1100, 'x') AS text FROM logs WHERE length(body) > 0 AND length(body) < 9)";
/// It is 2, and fails in the plan for speed.
const FORCES_FRUGAL: &str = "(SELECT count(*) FROM range(2) WHERE needs_frugal_plan())";

/// With `--shuffle-above 0`, even so few rows are planned as several partitions and slices.
async fn with_rows() -> Bed {
    let roles = ["ingest,query,catalog", "query"];
    let nodes = roles.map(|it| node(it).flag("memory", "512MiB").flag("shuffle-above", 0));
    let bed = Bed::start(nodes).await;
    for start in (0..ROWS).step_by(10_000) {
        bed.store(&numbered(now(), start..start + 10_000)).await;
    }
    bed
}

async fn rows(bed: &Bed, sql: &str) -> Value {
    let query = Query {
        timeout_ms: Some(300_000),
        ..Query::new(sql)
    };
    json!(bed.client(0).query(&query).await.expect(sql).rows)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_join_without_an_equality_counts_each_row_once_when_it_spills() {
    let bed = with_rows().await;
    // Of these four, the last is near to no row.
    let few = "(SELECT CAST(body AS BIGINT) * 10000 AS n FROM logs WHERE CAST(body AS BIGINT) IN (1, 2, 3, 40))";
    for (kind, count) in [
        ("LEFT", ROWS),
        ("INNER", 300),
        ("RIGHT", 301),
        ("FULL", ROWS + 1),
    ] {
        let sql = format!(
            "SELECT count(*), length(max(text)) FROM {WIDE} AS w {kind} JOIN {few} AS f ON w.n BETWEEN f.n AND f.n + 99"
        );
        assert_eq!(rows(&bed, &sql).await, json!([[count, 1100]]), "{kind}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn distinct_counts_and_a_long_offset_spill() {
    let bed = with_rows().await;
    let counts = format!("SELECT count(DISTINCT text), count(DISTINCT n % 7) FROM {WIDE}");
    assert_eq!(rows(&bed, &counts).await, json!([[ROWS, 7]]));
    let last = format!(
        "SELECT n FROM {WIDE} ORDER BY text LIMIT 1 OFFSET {}",
        ROWS - 1
    );
    assert_eq!(rows(&bed, &last).await, json!([[9]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_sort_of_long_rows_spills() {
    let bed = Bed::start([node("ingest,query,catalog").flag("memory", "512MiB")]).await;
    for start in (0..1200).step_by(20) {
        let long = |n| log(now(), &format!("{n:04} ").repeat(40_000));
        bed.store(&logs_of("shop", (start..start + 20).map(long)))
            .await;
    }
    let sorted = "SELECT body, row_number() OVER (ORDER BY body DESC) AS place FROM logs";
    let sql = format!(
        "SELECT sum(place), min(left(body, 4)) FILTER (WHERE place = 1) FROM ({sorted}) AS t"
    );
    assert_eq!(rows(&bed, &sql).await, json!([[600 * 1201, "1199"]]));
}

#[tokio::test]
async fn the_joins_of_the_frugal_plan_are_right() {
    let bed = Bed::single().await;
    bed.store(&numbered(now(), 0..3)).await;
    let full = format!(
        "SELECT count(*) FROM range(3) x FULL JOIN range(3) y ON x.value = y.value AND {FORCES_FRUGAL} = 0"
    );
    assert_eq!(rows(&bed, &full).await, json!([[6]]));
    let on_time = format!(
        "SELECT count(*), {FORCES_FRUGAL} FROM logs a WHERE NOT EXISTS (SELECT 1 FROM logs b WHERE a.time = b.time AND a.body = b.body)"
    );
    assert_eq!(rows(&bed, &on_time).await, json!([[0, 2]]));
}

#[tokio::test]
async fn a_long_subquery_keeps_its_order_under_a_filter() {
    let sorted = "(SELECT value FROM range(60000) ORDER BY 1 DESC LIMIT 50000) AS t";
    let numbered = format!("(SELECT value, row_number() OVER () AS n FROM {sorted}) AS u");
    let expected = Vec::from_iter((10_000..60_000).step_by(2).rev().map(|it| [it]));
    let bed = Bed::single().await;
    for filtered in [
        format!("{sorted} WHERE value"),
        format!("{numbered} WHERE n"),
    ] {
        let sql = format!("SELECT value FROM {filtered} % {FORCES_FRUGAL} = 0");
        assert!(rows(&bed, &sql).await == json!(expected), "{sql}");
    }
}

/// For the scripts: every other query is put to the plan for little memory too.
const SPILLING: &[(&str, &str)] = &[("SPILLS_ARE_FORCED", "1"), ("FRUGAL_EVERY", "2")];

/// Each operator of every statement spills.
async fn always_spilling() -> Bed {
    let node = node("ingest,query,catalog").flag("shuffle-above", 0);
    Bed::start([node.flag("always-spill", true)]).await
}

#[tokio::test(flavor = "multi_thread")]
async fn random_queries_agree_with_duckdb_when_they_spill() {
    let bed = always_spilling().await;
    agree_with_duckdb(&bed, 100, SPILLING);
    let sql = "EXPLAIN ANALYZE SELECT a.body || b.body, count(*) FROM logs a, logs b GROUP BY 1 ORDER BY 2";
    let plan = rows(&bed, sql).await[0][1].as_str().unwrap().to_owned();
    for operator in ["SortExec", "AggregateExec"] {
        let line = plan.lines().find(|it| it.contains(operator)).expect(&plan);
        assert!(
            line.contains("spill_count=") && !line.contains("spill_count=0"),
            "{line}"
        );
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn random_queries_agree_with_postgresql_when_they_spill() {
    agree_with_postgresql(&always_spilling().await, 100, SPILLING);
}
