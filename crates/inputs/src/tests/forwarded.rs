//! Retries of a forwarder's records that the node moves back in time, or cuts to fit.

use std::time::Duration;

use stratum_model::DAY;

use super::*;

const FORWARDED: [(&str, &str); 2] = [JSON, ("stratum-acknowledged", "true")];

fn pair(key: &str, text: &str) -> Json {
    json!({ "key": key, "value": { "stringValue": text } })
}

fn log_with_a_uid(time: Nanos, body: &str) -> Json {
    json!({ "timeUnixNano": time, "body": { "stringValue": body }, "attributes": [pair("log.record.uid", "u")] })
}

async fn forward(node: &AppState, route: &str, request: &str) {
    let reply = send(node, route, &FORWARDED, request.to_owned()).await;
    assert_eq!(reply.status, 200, "{}", reply.json());
}

/// The retry comes once the first two times are no longer moved, or by a day less.
#[tokio::test]
async fn a_retry_from_a_clock_that_is_ahead_is_stored_once() {
    let node = ready_node().await;
    let began = std::time::UNIX_EPOCH.elapsed().unwrap().as_nanos() as Nanos;
    let aheads = [DAY, DAY + DAY / 2, 3 * DAY, 4000 * DAY];
    let mut requests = Vec::new();
    for (number, time) in aheads
        .map(|it| (began + it + 3 * SECOND) | 1)
        .into_iter()
        .enumerate()
    {
        let resource = json!([pair("service.name", &number.to_string())]);
        let unnamed = (0..20)
            .map(|it| json!({ "timeUnixNano": time + it * 12_347, "body": { "intValue": it } }));
        let span = json!({
            "traceId": "1".repeat(32), "spanId": "2".repeat(16), "startTimeUnixNano": time, "endTimeUnixNano": time + 5,
        });
        let spans =
            json!({ "resource": { "attributes": resource }, "scopeSpans": [{ "spans": [span] }] });
        requests.extend([
            (
                "POST /v1/logs",
                otlp(resource.clone(), json!([log_with_a_uid(time, "paid")])),
            ),
            ("POST /v1/logs", otlp(resource, unnamed.collect())),
            (
                "POST /v1/traces",
                json!({ "resourceSpans": [spans] }).to_string(),
            ),
        ]);
    }
    for pause in [5, 0] {
        for (route, request) in &requests {
            forward(&node, route, request).await;
        }
        assert_eq!(count(&node).await, 4 * 21);
        assert_eq!(
            rows(&node, "SELECT count(*) FROM spans").await,
            json!([[4]])
        );
        tokio::time::sleep(Duration::from_secs(pause)).await;
    }
}

#[tokio::test]
async fn events_that_differ_only_in_a_time_that_is_set_aside_are_all_stored() {
    let node = ready_node().await;
    let time = now(&node) + 3 * DAY;
    for second in [0, 1, 2, 1] {
        let logs = json!([log_with_a_uid(time + second * SECOND, "tick")]);
        forward(&node, "POST /v1/logs", &otlp(json!([]), logs)).await;
    }
    assert_eq!(count(&node).await, 3);
}

/// The smaller one fits until its resource grows.
#[tokio::test]
async fn a_large_log_with_a_uid_is_stored_once_however_it_is_cut() {
    let node = ready_node().await;
    let time = now(&node);
    for (stored, bytes) in [(1, 1_200_000), (2, 1_000_000)] {
        for pod in [0, 30, 100_000].map(|it| "p".repeat(it)) {
            let resource = json!([pair("service.name", "shop"), pair("k8s.pod.name", &pod)]);
            let logs = json!([log_with_a_uid(time + stored, &"x".repeat(bytes))]);
            forward(&node, "POST /v1/logs", &otlp(resource, logs)).await;
            assert_eq!(count(&node).await, stored);
        }
    }
}
