//! Nothing of one tenant shows in an answer to another.

use opentelemetry_proto::tonic::logs::v1::LogRecord;
use serde_json::{Value, json};
use stratum_lab::client::{Client, Query};

use super::{KeyFile, client};
use crate::bed::{Bed, eventually, status_of};
use crate::records::{attributes, log, logs_of, now, numbered, span, spans_of, trace_id};

/// All that the routes will tell, as one text.
async fn everything(client: &Client) -> String {
    let mut requests = Vec::new();
    for sql in [
        "SELECT * FROM logs",
        "SELECT * FROM spans",
        "SELECT service, count(*) FROM logs GROUP BY 1",
    ] {
        requests.push(client.post("/api/v1/sql").json(&json!({ "sql": sql })));
    }
    for (path, signal) in [
        ("", "logs"),
        ("", "spans"),
        ("/fields", "logs"),
        ("/histogram", "logs"),
    ] {
        requests.push(
            client
                .post(&format!("/api/v1/search{path}"))
                .json(&json!({ "signal": signal })),
        );
    }
    requests.push(
        client
            .post("/api/v1/search/values")
            .json(&json!({ "field": "service" })),
    );
    for path in [
        "/api/services",
        "/api/traces",
        "/api/traces/1",
        "/api/v3/traces/1",
        "/api/v1/status",
    ] {
        requests.push(client.get(path));
    }
    let mut text = String::new();
    for request in requests {
        text += &request
            .send()
            .await
            .unwrap()
            .error_for_status()
            .unwrap()
            .text()
            .await
            .unwrap();
    }
    text
}

#[tokio::test]
async fn a_tenant_sees_only_its_own_rows_names_and_counts() {
    let keys = KeyFile::new();
    let tenants = [("acme", 30, "globex"), ("globex", 50, "acme")];
    let secrets = tenants.map(|(tenant, ..)| keys.add(tenant, "read,write"));
    let (stranger, operator) = (keys.add("initech", "read"), keys.add("initech", "admin"));
    let bed = Bed::start([keys.node("all"), keys.node("ingest")]).await;
    for ((tenant, logs, _), key) in tenants.iter().zip(&secrets) {
        let line = LogRecord {
            attributes: attributes(&[(tenant, "x")]),
            ..log(now() - 1_000_000_000, tenant)
        };
        for batch in 0..10 {
            let export = logs_of(tenant, vec![line.clone(); logs / 10]).with_key(batch.to_string());
            client(&bed, 1, key).send(&export).await.unwrap();
        }
        // Both have a trace with this id.
        client(&bed, 1, key)
            .send(&spans_of(
                tenant,
                [span(1, 1, tenant, now() - 1_000_000_000)],
            ))
            .await
            .unwrap();
    }
    let operator = client(&bed, 0, &operator);
    eventually(
        "files are merged",
        async || operator.status().await.unwrap(),
        |now| now.compaction_backlog == 0,
    )
    .await;

    // The same questions at the same snapshot, twice over, so that whatever is cached gets its
    // chance to leak.
    let snapshot = Some(operator.status().await.unwrap().snapshot);
    let count = Query {
        snapshot,
        ..Query::new("SELECT count(*) FROM logs")
    };
    for ((tenant, logs, other), key) in [tenants.iter().zip(&secrets), tenants.iter().zip(&secrets)]
        .into_iter()
        .flatten()
    {
        let seen = everything(&client(&bed, 0, key)).await;
        assert!(seen.contains(tenant) && !seen.contains(other), "{seen}");
        assert_eq!(
            json!(client(&bed, 0, key).query(&count).await.unwrap().rows),
            json!([[logs]])
        );
        for node in 0..2 {
            assert_eq!(
                client(&bed, node, key).status().await.unwrap().rows,
                *logs as u64 + 1
            );
        }
    }

    let stranger = client(&bed, 0, &stranger);
    let answer = stranger.query(&count).await.unwrap();
    assert_eq!(
        (
            json!(answer.rows),
            answer.stats.files_total,
            answer.stats.bytes_total
        ),
        (json!([[0]]), 0, 0)
    );
    assert_eq!(status_of(stranger.trace(&trace_id(1)).await), 404);
    for (client, all_rows) in [(stranger, json!(null)), (operator, json!(82))] {
        let status: Value = client
            .get("/api/v1/status")
            .send()
            .await
            .unwrap()
            .json()
            .await
            .unwrap();
        let seen = json!([
            status["files"],
            status["bytes"],
            status["rows"],
            status["all_tenants"]["rows"]
        ]);
        assert_eq!(seen, json!([0, 0, 0, all_rows]));
    }
}

#[tokio::test]
async fn the_same_bytes_from_another_tenant_are_no_retry() {
    let keys = KeyFile::new();
    let secrets = ["acme", "globex"].map(|tenant| keys.add(tenant, "read,write"));
    let bed = Bed::start([keys.node("all")]).await;
    let export = numbered(now(), 0..10);
    for client in secrets.map(|key| client(&bed, 0, &key)) {
        client.send(&export).await.unwrap();
        assert_eq!(
            json!(client.sql("SELECT count(*) FROM logs").await.unwrap().rows),
            json!([[10]])
        );
    }
}
