//! Unchanged retries without a key, whose times only the parser reads.

use super::*;

/// How many rows two tries make of 20 records, whose times are a `step` apart.
async fn rows_of_two_tries(route: &str, step: Nanos, record: impl Fn(Nanos) -> String) -> Json {
    let node = ready_node().await;
    let time = now(&node) - HOUR;
    let body = String::from_iter((1..=20).map(|it| record(time + it * step)));
    for _ in 0..2 {
        assert_eq!(send(&node, route, &[], body.clone()).await.status, 200);
    }
    count(&node).await
}

#[tokio::test]
async fn lines_are_stored_once_only_if_their_times_are_certain() {
    let line = |time| format!("{} INFO paid\n", stamp(time));
    for (step, expected) in [(11_111, 20), (7000, 20), (1_000_000, 40)] {
        let stored = rows_of_two_tries("POST /api/v1/lines", step, line).await;
        assert_eq!(stored, expected, "{step}");
    }
    let on_a_tick = |time| line(time).repeat(2);
    let stored = rows_of_two_tries("POST /api/v1/lines", 4_000_013, on_a_tick).await;
    assert_eq!(stored, 80);
}

#[tokio::test]
async fn documents_are_stored_once_in_whichever_form_they_state_certain_times() {
    for (member, form) in [
        ("@timestamp", "%FT%T%.6f"),
        ("@timestamp", "%FT%T%.6f%z"),
        ("time", "%F %T%.6f"),
        ("message", "%FT%T%.6fZ INFO paid"),
    ] {
        let document = |time| {
            let written = DateTime::from_timestamp_nanos(time)
                .format(form)
                .to_string();
            ndjson(&[json!({ "create": {} }), json!({ member: written })])
        };
        for (step, expected) in [(7000, 20), (1_000_000, 40)] {
            let stored = rows_of_two_tries("POST /_bulk", step, document).await;
            assert_eq!(stored, expected, "{form} {step}");
        }
    }
}

#[tokio::test]
async fn a_line_and_its_stack_trace_are_one_log_and_are_stored_once() {
    let node = ready_node().await;
    let log = "ERROR failed\njava.io.IOException: reset\n\tat shop.Cart.pay(Cart.java:7)";
    for _ in 0..2 {
        let reply = send(
            &node,
            "POST /api/v1/lines",
            &[KEY],
            format!("INFO up\n{log}"),
        )
        .await;
        assert_eq!(reply.json()["stored"], 2);
    }
    assert_eq!(
        logs(&node, "level, body").await,
        json!([["INFO", "INFO up"], ["ERROR", log]])
    );
}

/// Only a forwarder's record is cut, so the first try is as at a node that cuts none.
#[tokio::test]
async fn a_large_record_is_rejected_where_to_cut_it_would_change_the_ids_of_other_logs() {
    let node = ready_node().await;
    let bodies = (1..).zip(["a".into(), "x".repeat(1_100_000), "b".into()]);
    let records = bodies.map(|(place, body): (Nanos, String)| {
        json!({ "timeUnixNano": now(&node) + place * 1111, "body": { "stringValue": body } })
    });
    let request = otlp(json!([]), records.collect());
    for headers in [&[JSON][..], &[JSON, ("stratum-acknowledged", "true")]] {
        let reply = send(&node, "POST /v1/logs", headers, request.clone()).await;
        assert_eq!(count(&node).await, 2);
        let said = reply.json()["partialSuccess"]["errorMessage"].to_string();
        assert!(said.contains("1 over 1 MiB"), "{said}");
    }
}
