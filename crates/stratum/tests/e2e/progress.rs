//! Answers in lines, from a bucket so slow that any query which reads it has several.

use serde_json::{Value, json};
use stratum_lab::s3::{Conditions, Latency};

use crate::{
    bed::{Bed, eventually, node},
    records::{HOUR, now, numbered},
};

/// Nothing merges its files or opens them ahead, so each query reads those that are new to it.
pub async fn bed() -> Bed {
    Bed::start([node("ingest,query,catalog").flag("slow-query", "0s")]).await
}

/// Stores the `batch`th hundred of numbered logs, and from then on has each read take `read_ms`.
pub async fn store_then_slow(bed: &Bed, batch: u64, read_ms: f64) {
    bed.store(&numbered(now() - HOUR / 2, batch * 100..(batch + 1) * 100))
        .await;
    let read_latency = Latency {
        p50_ms: read_ms,
        p99_ms: read_ms,
    };
    let conditions = Conditions {
        read_latency,
        ..Conditions::default()
    };
    bed.bucket.set_conditions(&conditions).await.unwrap();
}

async fn start(bed: &Bed, route: &str, request: &Value) -> reqwest::Response {
    let request = bed.client(0).post(route).json(request);
    request
        .header("accept", "application/x-ndjson")
        .send()
        .await
        .unwrap()
}

async fn lines(bed: &Bed, route: &str, request: &Value) -> Vec<Value> {
    let response = start(bed, route, request).await;
    assert_eq!(response.headers()["content-type"], "application/x-ndjson");
    let text = response.text().await.unwrap();
    assert!(text.ends_with('\n'), "{text}");
    text.lines()
        .map(|line| serde_json::from_str(line).unwrap())
        .collect()
}

/// `count` says how many rows a line stands for.
async fn check(route: &str, request: Value, count: fn(&Value) -> Option<u64>) {
    let (bed, mut batches) = (bed().await, 0);
    // The files of the attempts before are cached, so a preview has them, and not the newest.
    let attempt = async || {
        store_then_slow(&bed, batches, 1500.0).await;
        batches += 1;
        let lines = lines(&bed, route, &request).await;
        let (last, previews) = lines.split_last().unwrap();
        assert_eq!(
            (count(last), &last["partial"], &last["progress"]),
            (Some(batches * 100), &json!(false), &json!(1.0)),
            "{last}"
        );
        assert!(lines.is_sorted_by_key(|line| line["progress"].as_f64().unwrap()));
        for line in previews {
            assert!(
                line["partial"] == true && line["progress"].as_f64().unwrap() < 1.0,
                "{line}"
            );
            assert_eq!(
                (&line["snapshot"], &line["from"]),
                (&last["snapshot"], &last["from"])
            );
            assert!(line["next"].is_null() && count(line) <= count(last));
        }
        batches > 1
            && previews
                .iter()
                .any(|line| count(line) == Some((batches - 1) * 100))
    };
    eventually("a line has the rows so far", attempt, |has| *has).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn each_line_is_the_answer_so_far_and_the_last_is_exact() {
    let sql = "SELECT count(body) FROM logs WHERE time > now() - INTERVAL '1 hour'";
    let values = |line: &Value| {
        line["values"]
            .as_array()?
            .iter()
            .map(|it| it["count"].as_u64())
            .sum()
    };
    tokio::join!(
        check("/api/v1/sql", json!({ "sql": sql }), |line| line["rows"][0]
            [0]
        .as_u64()),
        check(
            "/api/v1/search/histogram",
            json!({ "query": "/[0-9]/" }),
            |line| line["total"].as_u64()
        ),
        check(
            "/api/v1/search/values",
            json!({ "query": "/[0-9]/", "field": "service" }),
            values
        ),
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_failure_has_its_status_or_else_is_the_last_line() {
    let (bed, mut batches) = (bed().await, 0..);
    let mistaken = start(&bed, "/api/v1/search", &json!({ "query": "(" })).await;
    assert_eq!(mistaken.status(), 400);

    let request = json!({ "query": "/[0-9]/", "timeout_ms": 2000 });
    let attempt = async || {
        store_then_slow(&bed, batches.next().unwrap(), 4000.0).await;
        let response = start(&bed, "/api/v1/search", &request).await;
        (response.status(), response.text().await.unwrap())
    };
    let (_, text) = eventually("it fails after a line", attempt, |(status, _)| {
        *status == 200
    })
    .await;
    let last: Value = serde_json::from_str(text.lines().last().unwrap()).unwrap();
    assert_eq!(
        (&last["status"], &last["retryable"]),
        (&json!(504), &json!(true)),
        "{text}"
    );
    assert!(last["error"].is_string());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_query_stops_when_its_reader_hangs_up() {
    let (bed, mut batches) = (bed().await, 0..);
    let attempt = async || {
        store_then_slow(&bed, batches.next().unwrap(), 4000.0).await;
        let mut response = start(
            &bed,
            "/api/v1/search/histogram",
            &json!({ "query": "/[0-9]/" }),
        )
        .await;
        response.chunk().await.unwrap();
        drop(response);
        // Were it left to run, it would be logged as answered.
        bed.log(0).contains("abandoned")
    };
    eventually("the node gives it up", attempt, |has| *has).await;
}
