//! No reply makes a client lose more than it must.

use super::*;

fn json_logs(groups: &[(&str, &[&str])]) -> String {
    let group = |(resource, records): &(&str, &[&str])| {
        let records = records.join(",");
        format!(r#"{{"scopeLogs":[{{"logRecords":[{records}]}}],"resource":{resource}}}"#)
    };
    let groups = Vec::from_iter(groups.iter().map(group)).join(",");
    format!(r#"{{"resourceLogs":[{groups}]}}"#)
}

#[tokio::test]
async fn a_number_that_does_not_fit_its_field_is_kept() {
    for (value, expected) in [
        (
            r#"{"intValue":10000000000000000000}"#,
            "10000000000000000000",
        ),
        (
            r#"{"intValue":"18446744073709551617"}"#,
            "18446744073709551617",
        ),
        (r#"{"intValue":1.5}"#, "1.5"),
        (r#"{"stringValue":30}"#, "30"),
        (
            r#"{"intValue":1e+21}"#,
            &stratum_model::Value::Double(1e21).to_text(),
        ),
        (r#"{"doubleValue":null}"#, "NaN"),
        (r#"{"stringValue":"set","doubleValue":null}"#, "set"),
    ] {
        let node = ready_node().await;
        let log = format!(r#"{{"attributes":[{{"key":"n","value":{value}}}]}}"#);
        let reply = send(
            &node,
            "POST /v1/logs",
            &[JSON],
            json_logs(&[("{}", &[&log])]),
        )
        .await;
        assert_eq!((reply.status, reply.json()), (200, json!({})), "{value}");
        let stored = rows(&node, "SELECT attributes['n'] FROM logs").await;
        assert_eq!(stored, json!([[expected]]));
    }
}

#[tokio::test]
async fn a_bad_value_costs_only_its_record() {
    let good = r#"{"body":{"stringValue":"good ?"}}"#;
    let (open, close) = (r#"{"arrayValue":{"values":["#, "]}}");
    let deep = format!(r#"{{"body":{}{}}}"#, open.repeat(500), close.repeat(500));
    let bad = [
        r#"{"timeUnixNano":"noon"}"#,
        r#"{"timeUnixNano":-1}"#,
        r#"{"traceId":"not hex"}"#,
        r#"{"body":"bare"}"#,
        r#"{"body":{"stringValue":[1]}}"#,
        r#"{"body":{"doubleValue":1e999}}"#,
        r#"{"attributes":7}"#,
        &deep,
    ];
    let mixed = [&[good], &bad[..], &["null", good]].concat();
    let request = json_logs(&[("{}", &mixed), (r#"{"attributes":1}"#, &[good, good])]);
    let not_utf8 = |byte| if byte == b'?' { 0xff } else { byte };
    let request = Vec::from_iter(request.bytes().map(not_utf8));

    let node = ready_node().await;
    let reply = send(&node, "POST /v1/logs", &[JSON], request).await.json();
    assert_eq!(
        reply["partialSuccess"]["rejectedLogRecords"], "10",
        "{reply}"
    );
    assert!(reply.to_string().contains("noon"), "{reply}");
    let stored = rows(&node, "SELECT body, count(*) FROM logs GROUP BY 1").await;
    assert_eq!(stored, json!([["good \u{fffd}", 2]]));

    for hopeless in [json_logs(&[("{}", &bad)]), json_logs(&[("7", &[good])])] {
        let reply = send(&node, "POST /v1/logs", &[JSON], hopeless).await;
        assert_eq!(reply.status, 400);
    }
}

#[tokio::test]
async fn a_refusal_quotes_little_of_its_request() {
    let request = json!({ "sql": "SELECT 1", "timeout_ms": "\x7f".repeat(1_000_000) });
    let (status, answer) = bounds::post(&ready_node().await, "sql", request).await;
    let message = answer["error"].as_str().unwrap();
    assert!(status == 400 && message.len() < 8000 && message.contains("expected u64"));
}

#[tokio::test]
async fn a_body_of_too_many_values_is_refused_before_it_is_parsed() {
    let node = ready_node().await;
    let request = json!({ "wait_ms": 0, "x": vec![json!({ "": {} }); 100_000] });
    let (status, answer) = bounds::post(&node, "search/tail", request).await;
    assert!(status == 400 && answer.to_string().contains("JSON values"));
    let sql = format!("SELECT 1 -- {}", r#"\",[{"#.repeat(50_000));
    assert_eq!(rows(&node, &sql).await, json!([[1]]));
}

#[tokio::test]
async fn jaegers_api_finds_a_trace_by_what_it_shows_of_it() {
    let (node, service) = (ready_node().await, "s".repeat(300));
    let span = json!({
        "traceId": "01".repeat(16),
        "spanId": "02".repeat(8),
        "startTimeUnixNano": node.catalog().unwrap().clock().unwrap().now - 1_000_000_000,
        "attributes": [{ "key": "wei", "value": { "doubleValue": 1e21 } }],
    });
    let name = json!({ "key": "service.name", "value": { "stringValue": service } });
    let group =
        json!({ "resource": { "attributes": [name] }, "scopeSpans": [{ "spans": [span] }] });
    let export = json!({ "resourceSpans": [group] }).to_string();
    send(&node, "POST /v1/traces", &[JSON], export).await;
    for (query, found) in [
        (format!("service={service}"), 1),
        (format!("service={service}s"), 0),
        (format!("service={}&tag=wei:1e%2B21", &service[..255]), 1),
    ] {
        let reply = send(&node, &format!("GET /api/traces?{query}"), &[], "").await;
        assert_eq!(
            reply.json()["data"].as_array().unwrap().len(),
            found,
            "{query}"
        );
    }
}
