//! A page from elsewhere can neither read nor write a node without keys.

use super::status;
use crate::bed::{Bed, node};

const LOG: &str = r#"{"resourceLogs": [{"scopeLogs": [{"logRecords": [{}]}]}]}"#;

#[tokio::test]
async fn only_the_nodes_own_page_is_answered() {
    let bed = Bed::start([node("all"), node("all").env("STRATUM_NO_AUTH", "true")]).await;
    let check = async |node: usize, headers: &[(&str, &str)], expected: u16| {
        let client = bed.client(node);
        for request in [
            client.post("/api/v1/sql").body(r#"{"sql": "SELECT 1"}"#),
            client
                .post("/v1/logs")
                .header("content-type", "application/json")
                .body(LOG),
            client.get("/api/services"),
        ] {
            let request = headers.iter().fold(request, |request, (name, value)| {
                request.header(*name, *value)
            });
            assert_eq!(status(request).await, expected, "{headers:?}");
        }
    };
    for node in 0..2 {
        check(node, &[("origin", "https://evil.example")], 403).await;
        check(node, &[("origin", "http://127.0.0.1:1")], 403).await;
        check(node, &[("origin", "null")], 403).await;
        check(node, &[("sec-fetch-site", "cross-site")], 403).await;
        check(node, &[("sec-fetch-site", "same-site")], 403).await;
    }
    // The page's own name now points at 127.0.0.1.
    for host in [
        "evil.example:4318",
        "localhost.evil.example",
        "127.0.0.1.evil.example",
        "evillocalhost",
    ] {
        check(0, &[("host", host), ("sec-fetch-site", "same-origin")], 403).await;
    }
    // A proxy on this machine passes on anyone's requests.
    for header in [
        ("x-forwarded-for", "192.0.2.1"),
        ("forwarded", "for=192.0.2.1"),
        ("via", "1.1 gateway"),
    ] {
        check(0, &[header], 403).await;
    }
    // A form or a `no-cors` fetch can reach the gRPC port too.
    let export = "opentelemetry.proto.collector.logs.v1.LogsService/Export";
    let call = reqwest::Client::builder()
        .no_proxy()
        .build()
        .unwrap()
        .post(format!("http://{}/{export}", bed.cluster.nodes[0].grpc()));
    let call = call
        .header("origin", "https://evil.example")
        .body(vec![0; 5]);
    let as_form = call.try_clone().unwrap().send().await.unwrap();
    assert_eq!(as_form.status(), 415);
    let as_grpc = call.header("content-type", "application/grpc");
    let reply = as_grpc.send().await.unwrap();
    assert_eq!(reply.headers()["grpc-status"], "7");
    assert_eq!(bed.count("logs").await, 0);

    check(0, &[("origin", bed.client(0).url())], 200).await;
    check(
        0,
        &[
            ("host", "localhost:4318"),
            ("origin", "http://localhost:4318"),
        ],
        200,
    )
    .await;
    check(
        0,
        &[("host", "[::1]:4318"), ("sec-fetch-site", "same-origin")],
        200,
    )
    .await;
    check(
        1,
        &[
            ("host", "stratum.internal"),
            ("x-forwarded-for", "192.0.2.1"),
        ],
        200,
    )
    .await;
    assert_eq!(bed.count("logs").await, 4);
}

#[tokio::test]
async fn mcp_takes_a_batch_and_no_call_from_another_origin() {
    let keys = super::KeyFile::new();
    let key = keys.add("shop", "read");
    let bed = Bed::start([keys.node("all")]).await;
    let call = || super::client(&bed, 0, &key).post("/mcp");
    let batch = serde_json::json!([
        { "jsonrpc": "2.0", "id": 1, "method": "ping" },
        { "jsonrpc": "2.0", "method": "notifications/initialized" },
        { "jsonrpc": "2.0", "id": 2, "method": "tools/list" },
    ]);
    let foreign = call().header("origin", "https://other.example");
    assert_eq!(super::status(foreign.json(&batch[0])).await, 403);
    let reply = call().json(&batch).send().await.unwrap();
    let answers: [serde_json::Value; 2] = reply.json().await.unwrap();
    assert_eq!(answers.each_ref().map(|it| &it["id"]), [1, 2]);
    assert!(answers[1]["result"]["tools"].is_array());
}
