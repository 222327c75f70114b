//! One odd record in a batch that a program sends to the recommended Collector. Where that costs the
//! batch, docs/collector.md states the limit.

use std::time::Duration;

use rand::{Rng, SeedableRng, rngs::SmallRng};
use serde_json::{Value, json};

use super::Collector;
use crate::bed::{Bed, eventually, metric};
use crate::records::{HOUR, attributes, log, logs_of, now, rfc3339, span, spans_of};

const CUT: &str = "logs WHERE attributes['stratum.truncated'] IS NOT NULL";

struct Rig {
    collector: Collector,
    bed: Bed,
}

impl Rig {
    async fn start() -> Self {
        let (bed, mut collector) = (Bed::single().await, Collector::new("otlp_grpc"));
        collector.start(&format!("http://{}", bed.cluster.nodes[0].grpc()), &[]);
        collector.receiver().send(&logs_of("", [])).await.unwrap();
        Self { collector, bed }
    }

    /// Sends a plain record and one with the `odd` fields, as JSON. Gives how many of them are stored.
    async fn stored(&self, table: &str, odd: Value) -> u64 {
        let before = self.bed.count(table).await;
        self.send(table, &[json!({}), odd]).await;
        // A queue corrects its size only when a request leaves it.
        self.send(table, &[json!({})]).await;
        let queued = async || self.collector.queued().await;
        eventually("the queue is empty", queued, |it| *it == Some(0)).await;
        self.bed.count(table).await - before - 1
    }

    async fn send(&self, table: &str, records: &[Value]) {
        let records = Vec::from_iter(records.iter().cloned().map(|mut it| {
            it["traceId"] = json!(hex::encode(rand::random::<[u8; 16]>()));
            it["spanId"] = json!("01".repeat(8));
            for time in ["timeUnixNano", "startTimeUnixNano", "endTimeUnixNano"] {
                it[time] = json!(now().to_string());
            }
            it
        }));
        let (path, request) = match table {
            "logs" => (
                "logs",
                json!({ "resourceLogs": [{ "scopeLogs": [{ "logRecords": records }] }] }),
            ),
            _ => (
                "traces",
                json!({ "resourceSpans": [{ "scopeSpans": [{ "spans": records }] }] }),
            ),
        };
        let url = format!("http://{}/v1/{path}", self.collector.http_address());
        let request = reqwest::Client::new().post(url).json(&request);
        request.send().await.unwrap();
    }
}

/// Maps and lists, each nested deeper than the Collector reads protobuf.
fn deep_values() -> [Value; 2] {
    let map = |it| json!({ "kvlistValue": { "values": [{ "key": "k", "value": it }] } });
    let list = |it| json!({ "arrayValue": { "values": [it] } });
    [(map as fn(Value) -> Value, 34), (list, 50)]
        .map(|(wrap, depth)| (0..depth).fold(json!({ "kvlistValue": {} }), |it, _| wrap(it)))
}

fn with(value: &Value) -> Value {
    json!({ "attributes": [{ "key": "odd", "value": value }] })
}

#[tokio::test]
async fn a_value_that_is_nested_deep_costs_no_record() {
    let rig = Rig::start().await;
    for deep in deep_values() {
        for (table, odd) in [
            ("logs", with(&deep)),
            ("logs", json!({ "body": deep })),
            ("spans", with(&deep)),
            ("spans", json!({ "events": [with(&deep)] })),
        ] {
            assert_eq!(rig.stored(table, odd).await, 2, "{table}");
        }
    }
    let whole = r#"logs WHERE body LIKE '{"k":{"k":%{}}%' OR attributes['odd'] LIKE '[[[%{}]%'"#;
    assert_eq!(rig.bed.count(whole).await, 2);
}

/// The Collector has no JSON for a value with a NaN.
#[tokio::test]
async fn a_deep_value_with_a_nan_keeps_its_content() {
    let rig = Rig::start().await;
    let bottom = json!({ "arrayValue": { "values": [{ "stringValue": "lastword" }, { "doubleValue": "NaN" }] } });
    let map = |it| json!({ "kvlistValue": { "values": [{ "key": "k", "value": it }] } });
    let deep = (0..34).fold(bottom, |it, _| map(it));
    let two = ["a", "b"].map(|key| json!({ "key": key, "value": deep }));
    for (table, odd) in [
        ("logs", with(&deep)),
        ("logs", json!({ "body": deep, "severityNumber": 9 })),
        ("logs", json!({ "attributes": two })),
        ("spans", with(&deep)),
        ("spans", json!({ "events": [with(&deep)] })),
    ] {
        assert_eq!(rig.stored(table, odd).await, 2, "{table}");
    }
    for (table, expected) in [("logs", 4), ("spans", 2)] {
        let rows = rig.bed.rows(&format!("SELECT * FROM {table}")).await;
        assert_eq!(
            rows.to_string().matches("lastword").count(),
            expected,
            "{rows}"
        );
        let under_its_key = format!("{table} WHERE attributes['odd'] LIKE '%lastword%'");
        assert_eq!(rig.bed.count(&under_its_key).await, 1);
    }
}

/// To flatten it takes minutes, and an SDK waits ten seconds.
#[tokio::test]
async fn a_long_list_holds_no_batch_up() {
    let rig = Rig::start().await;
    let long = json!({ "arrayValue": { "values": vec![json!({ "boolValue": true }); 200_000] } });
    for (table, odd) in [
        ("logs", json!({ "body": long })),
        ("spans", with(&long)),
        ("spans", json!({ "events": [with(&long)] })),
    ] {
        let stored = tokio::time::timeout(Duration::from_secs(60), rig.stored(table, odd)).await;
        assert_eq!(stored, Ok(2), "{table}");
    }
}

#[tokio::test]
#[should_panic(expected = "the batch is lost")]
async fn known_issue_a_deep_value_of_a_link_costs_its_batch() {
    let odd = json!({ "links": [with(&deep_values()[0])] });
    let stored = Rig::start().await.stored("spans", odd).await;
    assert_ne!(stored, 0, "the batch is lost");
}

/// So Node's SDK writes a NaN.
#[tokio::test]
#[should_panic(expected = "the batch is lost")]
async fn known_issue_a_value_of_the_wrong_type_costs_its_batch() {
    let odd = with(&json!({ "doubleValue": null }));
    let stored = Rig::start().await.stored("logs", odd).await;
    assert_ne!(stored, 0, "the batch is lost");
}

/// Posts one log so many times in one body. A node answers either case with a 400.
async fn stored_of_acknowledged(path: &str, times: usize) -> u64 {
    let rig = Rig::start().await;
    let logs = json!({ "resourceLogs": [{ "scopeLogs": [{ "logRecords": [{}] }] }] });
    let url = format!("http://{}{path}", rig.collector.http_address());
    let request = reqwest::Client::new().post(url);
    let request = request.header("content-type", "application/json");
    let reply = request.body(format!("{logs}\n").repeat(times)).send().await;
    assert!(reply.unwrap().status().is_success());
    rig.stored("logs", json!({})).await;
    rig.bed.count("logs WHERE trace_id IS NULL").await
}

#[tokio::test]
async fn a_second_json_document_is_acknowledged_and_dropped() {
    assert_eq!(stored_of_acknowledged("/v1/logs", 2).await, 1);
}

#[tokio::test]
async fn json_logs_on_the_route_for_spans_are_acknowledged_and_dropped() {
    assert_eq!(stored_of_acknowledged("/v1/traces", 1).await, 0);
}

/// nginx refuses a request of over 1 MiB by default, and the Collector then drops it.
#[tokio::test]
async fn requests_are_cut_to_the_largest_record_that_a_node_takes() {
    let Rig { collector, bed } = Rig::start().await;
    let bodies = [600_000, 600_001, (1 << 20) - 200, 2 << 20, 600_002].map(|it| "x".repeat(it));
    let request = logs_of("shop", bodies.iter().map(|it| log(now(), it)));
    collector.receiver().send(&request).await.unwrap();
    let stored = async || bed.count("logs").await;
    eventually("all are stored", stored, |it| *it == 5).await;
    let whole = "logs WHERE attributes['stratum.truncated'] IS NULL";
    assert_eq!(bed.count(whole).await, 4);
    let route = "/opentelemetry.proto.collector.logs.v1.LogsService/Export";
    let name = format!(r#"stratum_request_seconds_count{{route="{route}",status="200"}}"#);
    let requests = async || metric(&bed, &name).await;
    eventually("each came alone", requests, |it| *it >= 5).await;
}

/// The program has had its ack, so nobody could be told of a rejection.
#[tokio::test]
async fn a_log_that_is_too_large_or_too_early_is_stored_and_marked() {
    let rig = Rig::start().await;
    let (long, ahead) = ("订".repeat(400_000), now() + 25 * HOUR);
    let mut wide = log(now(), "wide");
    wide.attributes = attributes(&[("dump", &long)]);
    let mut quoted = log(now(), "fits");
    quoted.attributes = attributes(&[("dump", &r#""a":"b","#.repeat(100_000))]);
    let logs = logs_of(
        "shop",
        [log(now(), &long), quoted, wide, log(ahead, "early")],
    );
    rig.collector.receiver().send(&logs).await.unwrap();
    rig.stored("logs", json!({})).await;
    let sql = "SELECT left(body, 5), attributes['stratum.truncated'], attributes['stratum.stated_time'] \
        FROM logs WHERE service = 'shop' AND time < now() + INTERVAL '1 hour' ORDER BY 1";
    assert_eq!(
        rig.bed.rows(sql).await,
        json!([
            ["early", null, rfc3339(ahead)],
            ["fits", null, null],
            ["wide", "true", null],
            ["订".repeat(5), "true", null]
        ])
    );
}

/// Stores twelve logs with so many bytes or control characters. Gives how many of them are cut.
async fn cut_of_twelve(length: usize) -> u64 {
    let rig = Rig::start().await;
    let map = |it| json!({ "kvlistValue": { "values": [{ "key": "k", "value": it }] } });
    let bytes = json!({ "bytesValue": "/+7d".repeat(length / 3) });
    let controls = json!({ "stringValue": "\x1b[m<a>\"\\\n.".repeat(length / 10) });
    for value in [bytes.clone(), controls.clone(), map(bytes), map(controls)] {
        let mut with_body = with(&value);
        with_body["body"] = json!({ "stringValue": "x".repeat(2000) });
        for odd in [with(&value), with_body, json!({ "body": value })] {
            assert_eq!(rig.stored("logs", odd).await, 2);
        }
    }
    rig.bed.count(CUT).await
}

#[tokio::test]
async fn too_many_bytes_or_control_characters_are_cut() {
    assert_eq!(cut_of_twelve(1_080_000).await, 12);
}

#[tokio::test]
async fn bytes_or_control_characters_that_fit_are_not_cut() {
    assert_eq!(cut_of_twelve(1_020_000).await, 0);
}

/// It takes 938,000 bytes.
#[tokio::test]
#[should_panic(expected = "a record that fits is cut")]
async fn known_issue_thousands_of_values_that_just_fit_are_cut() {
    let rig = Rig::start().await;
    let values = vec![json!({ "bytesValue": "/+7d".repeat(43) }); 7000];
    let odd = json!({ "body": { "arrayValue": { "values": values } } });
    assert_eq!(rig.stored("logs", odd).await, 2);
    assert_eq!(rig.bed.count(CUT).await, 0, "a record that fits is cut");
}

/// Each takes four bytes as protobuf.
fn with_small_integers(count: usize) -> Value {
    with(&json!({ "arrayValue": { "values": vec![json!({ "intValue": "42" }); count] } }))
}

#[tokio::test]
async fn a_body_is_not_cut_for_small_integers_beside_it() {
    let rig = Rig::start().await;
    let mut odd = with_small_integers(65_000);
    odd["body"] = json!({ "stringValue": "a".repeat(200_000) });
    assert_eq!(rig.stored("logs", odd).await, 2);
    assert_eq!(rig.bed.count("logs WHERE length(body) = 200000").await, 1);
}

#[tokio::test]
async fn events_with_many_small_integers_are_not_cut_if_they_fit() {
    let rig = Rig::start().await;
    let odd = json!({ "events": vec![with_small_integers(700); 128] });
    assert_eq!(rig.stored("spans", odd).await, 2);
    let cut = "spans WHERE CAST(events AS VARCHAR) LIKE '%stratum.truncated%'";
    assert_eq!(rig.bed.count(cut).await, 0, "a span that fits is cut");
    let events = rig.bed.rows("SELECT events FROM spans").await.to_string();
    assert_eq!(events.matches("42,").count(), 128 * 699);
}

#[tokio::test]
async fn a_span_that_just_fits_is_not_cut_for_a_small_event() {
    let rig = Rig::start().await;
    let mut odd = with(&json!({ "stringValue": "y".repeat(1_035_000) }));
    odd["events"] = json!([{ "name": "retry" }]);
    assert_eq!(rig.stored("spans", odd).await, 2);
    let whole =
        "spans WHERE length(attributes['odd']) = 1035000 AND attributes['stratum.sizes'] IS NULL";
    assert_eq!(rig.bed.count(whole).await, 1);
}

#[tokio::test]
#[should_panic(expected = "its events are left out")]
async fn known_issue_tens_of_thousands_of_events_that_just_fit_are_left_out() {
    let rig = Rig::start().await;
    let event = json!({ "name": "message", "timeUnixNano": now().to_string() });
    let odd = json!({ "events": vec![event; 43_000] });
    assert_eq!(rig.stored("spans", odd).await, 2);
    let kept = "spans WHERE CAST(events AS VARCHAR) LIKE '%message%'";
    assert_eq!(rig.bed.count(kept).await, 1, "its events are left out");
}

#[tokio::test]
async fn a_span_is_cut_and_marked_whatever_its_events_and_its_names() {
    let rig = Rig::start().await;
    let event = |name: usize, value: usize| {
        let mut event = with(&json!({ "stringValue": "v".repeat(value) }));
        event["name"] = json!("订".repeat(name / 3));
        event
    };
    let cases = [
        json!({ "events": vec![event(9, 60); 20_000] }),
        json!({ "events": vec![event(10_000, 10); 128] }),
        json!({ "events": [event(1_100_000, 10), event(9, 10)] }),
        json!({ "events": vec![json!({ "name": "x".repeat(20) }); 60_000] }),
        json!({ "status": { "code": 2, "message": "m".repeat(1_100_000) } }),
        json!({ "name": "n".repeat(1_100_000) }),
    ];
    for (case, odd) in cases.iter().enumerate() {
        assert_eq!(rig.stored("spans", odd.clone()).await, 2, "case {case}");
    }
    let marked = "spans WHERE attributes['stratum.truncated'] IS NOT NULL";
    assert_eq!(rig.bed.count(marked).await, cases.len() as u64);
    let noted = "spans WHERE attributes['stratum.sizes'] IS NOT NULL";
    assert_eq!(rig.bed.count(noted).await, 0);
}

/// A value of some kind that takes about so many bytes as protobuf.
fn random_value(random: &mut SmallRng, bytes: usize) -> Value {
    let text = |it: &str| json!({ "stringValue": it.repeat(bytes / it.len()) });
    let list = |it, count| json!({ "arrayValue": { "values": vec![it; count] } });
    let map = |a, b| json!({ "kvlistValue": { "values": [{ "key": "a", "value": a }, { "key": "b", "value": b }] } });
    match random.random_range(0..8) {
        0 => text("订"),
        1 => map(text("\x1b[m<a>\"\\\n."), json!({})),
        2 => json!({ "bytesValue": "/+7d".repeat(bytes / 3) }),
        3 => map(text("x"), json!({ "doubleValue": "NaN" })),
        4 => list(json!({ "doubleValue": 1.0 }), bytes / 11),
        5 => list(json!({ "intValue": "-1" }), bytes / 13),
        6 => list(
            map(
                json!({ "intValue": "7" }),
                json!({ "stringValue": "b".repeat(140) }),
            ),
            bytes / 168,
        ),
        _ => list(
            json!({ "stringValue": r"C:\Users\app\data\in\f00000.txt" }),
            bytes / 35,
        ),
    }
}

/// Each takes from 1 to 1.2 MiB, in its body, its attributes and its events.
#[tokio::test]
async fn no_record_is_dropped_for_its_size_whatever_its_shape() {
    let (rig, mut random) = (Rig::start().await, SmallRng::seed_from_u64(1));
    for case in 0..30 {
        let bytes = random.random_range(1 << 20..1_260_000);
        let in_attributes = [0, bytes / 3, bytes][case % 3];
        let count = [1, 3, 1500][random.random_range(0..3)];
        let value = random_value(&mut random, in_attributes / count);
        // Flattening so many beside a NaN would take minutes.
        let has_a_nan = value.to_string().contains("NaN");
        let count = if has_a_nan { count.min(3) } else { count };
        let attributes = (0..count).map(|it| json!({ "key": format!("k{it}"), "value": value }));
        let mut odd = json!({ "attributes": Vec::from_iter(attributes) });
        let table = ["logs", "spans"][case % 2];
        let parts = if table == "logs" {
            1
        } else {
            [2, 128][case / 2 % 2]
        };
        let rest = match has_a_nan {
            true => json!({ "stringValue": "x".repeat((bytes - in_attributes) / parts) }),
            false => random_value(&mut random, (bytes - in_attributes) / parts),
        };
        match table {
            "logs" => odd["body"] = rest,
            _ => odd["events"] = json!(vec![with(&rest); parts]),
        }
        assert_eq!(rig.stored(table, odd).await, 2, "case {case}");
    }
}

#[tokio::test]
async fn a_log_that_is_larger_as_protobuf_than_its_text_is_cut_and_not_dropped() {
    let rig = Rig::start().await;
    let text = |it: String| json!({ "stringValue": it });
    let list = |it: Vec<Value>| json!({ "body": { "arrayValue": { "values": it } } });
    let paths = (0..31_000).map(|it| text(format!(r"C:\Users\app\data\in\f{it}.txt")));
    let lines = (0..41_000).map(|it| text(format!("\tat line {it} of it\r\n")));
    let doubles =
        (0..200).map(|it| json!({ "key": format!("k{it}"), "value": { "doubleValue": 1.0 } }));
    let beside_a_nan = json!([
        { "key": "a", "value": text(r"C:\x\y".repeat(190_000)) },
        { "key": "n", "value": { "doubleValue": "NaN" } },
    ]);
    let mut stored = Vec::new();
    for odd in [
        list(paths.collect()),
        list(lines.collect()),
        list(vec![json!({ "bytesValue": "/+7d".repeat(43) }); 7900]),
        json!({ "attributes": beside_a_nan }),
        json!({ "body": text("a".repeat(2 << 20)), "attributes": Vec::from_iter(doubles) }),
    ] {
        stored.push(rig.stored("logs", odd).await);
    }
    assert_eq!(stored, [2; 5]);
    assert_eq!(rig.bed.count(CUT).await, 5);
}

#[tokio::test]
async fn a_large_map_with_a_nan_is_stored() {
    let values = json!([
        { "key": "a", "value": { "stringValue": "x".repeat(1_100_000) } },
        { "key": "n", "value": { "doubleValue": "NaN" } },
    ]);
    let odd = json!({ "body": { "kvlistValue": { "values": values } } });
    let stored = Rig::start().await.stored("logs", odd).await;
    assert_eq!(stored, 2, "an acknowledged log is missing");
}

#[tokio::test]
async fn a_deep_value_of_a_resource_or_a_scope_costs_no_record() {
    let rig = Rig::start().await;
    let url = format!("http://{}/v1/logs", rig.collector.http_address());
    for deep in deep_values() {
        for (resource, scope) in [(with(&deep), json!({})), (json!({}), with(&deep))] {
            let scopes = json!([{ "scope": scope, "logRecords": [{}] }]);
            let logs = json!({ "resourceLogs": [{ "resource": resource, "scopeLogs": scopes }] });
            reqwest::Client::new()
                .post(&url)
                .json(&logs)
                .send()
                .await
                .unwrap();
        }
    }
    rig.stored("spans", json!({})).await;
    rig.stored("logs", json!({})).await;
    assert_eq!(rig.bed.count("logs WHERE trace_id IS NULL").await, 4);
}

#[tokio::test]
async fn a_span_from_the_future_is_moved_back_by_whole_days_and_stored_once() {
    let (rig, time) = (Rig::start().await, now() + HOUR);
    let spans = spans_of("shop", [span(1, 1, "pay", time + 48 * HOUR)]);
    for _ in 0..2 {
        rig.collector.receiver().send(&spans).await.unwrap();
        rig.stored("spans", json!({})).await;
    }
    let sql = "SELECT time, attributes['stratum.stated_time'] FROM spans WHERE service = 'shop'";
    assert_eq!(
        rig.bed.rows(sql).await,
        json!([[rfc3339(time), rfc3339(time + 48 * HOUR)]])
    );
}

#[tokio::test]
async fn a_span_whose_events_are_too_large_together_is_stored() {
    let event = with(&json!({ "stringValue": "x".repeat(600_000) }));
    let stored = Rig::start()
        .await
        .stored("spans", json!({ "events": [event, event] }))
        .await;
    assert_eq!(stored, 2, "an acknowledged span is missing");
}

/// No statement can reach a link.
#[tokio::test]
#[should_panic(expected = "an acknowledged span is missing")]
async fn known_issue_a_span_whose_link_is_too_large_is_dropped_after_its_ack() {
    let link = with(&json!({ "stringValue": "x".repeat(1_100_000) }));
    let stored = Rig::start()
        .await
        .stored("spans", json!({ "links": [link] }))
        .await;
    assert_eq!(stored, 2, "an acknowledged span is missing");
}

#[tokio::test]
async fn records_wait_in_the_queue_until_the_key_is_mended() {
    let keys = crate::access::KeyFile::new();
    let (reader, writer) = (keys.add("shop", "read"), keys.add("shop", "write"));
    let admin = keys.add("shop", "admin");
    let bed = Bed::start([keys.node("all")]).await;
    let mut collector = Collector::through_script(1 << 20);
    let url = format!("http://{}", bed.cluster.nodes[0].grpc());
    let refusals = async || {
        let admin = bed.client(0).clone().with_key(&admin);
        let metrics = admin.metrics().await.unwrap();
        let name = r#"stratum_exports_refused_total{cause="key"} "#;
        (metrics.lines())
            .find_map(|it| it.strip_prefix(name)?.parse::<u64>().ok())
            .unwrap()
    };
    for key in ["wrong", &reader] {
        let before = refusals().await;
        collector.start(&url, &[("STRATUM_KEY", key)]);
        let logs = logs_of("shop", [log(now(), "paid")]);
        collector.receiver().send(&logs).await.unwrap();
        eventually("it is refused", refusals, |it| *it > before + 2).await;
        collector.kill();
    }
    collector.start(&url, &[("STRATUM_KEY", &writer)]);
    let reader = bed.client(0).clone().with_key(&reader);
    let stored = async || {
        reader
            .sql("SELECT body FROM logs")
            .await
            .unwrap()
            .rows
            .len()
    };
    eventually("both are stored", stored, |it| *it == 2).await;
}
