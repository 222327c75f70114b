//! One odd record in a batch that a program sends to the recommended Collector. Where that costs the
//! batch, docs/collector.md states the limit.

use std::time::Duration;

use serde_json::{Value, json};

use super::Collector;
use crate::bed::{Bed, eventually};
use crate::records::{HOUR, attributes, log, logs_of, now, rfc3339, span, spans_of};

pub(super) struct Rig {
    pub collector: Collector,
    pub bed: Bed,
}

impl Rig {
    pub async fn start() -> Self {
        Self::before(Bed::single().await).await
    }

    pub async fn before(bed: Bed) -> Self {
        let mut collector = Collector::new("otlp_grpc");
        collector.start(&format!("http://{}", bed.cluster.nodes[0].grpc()), &[]);
        collector.receiver().send(&logs_of("", [])).await.unwrap();
        Self { collector, bed }
    }

    /// Sends a plain record and one with the `odd` fields, as JSON. Gives how many of them are stored.
    pub async fn stored(&self, table: &str, odd: Value) -> u64 {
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

pub(super) fn with(value: &Value) -> Value {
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
async fn a_deep_value_of_a_link_costs_its_batch() {
    let odd = json!({ "links": [with(&deep_values()[0])] });
    let stored = Rig::start().await.stored("spans", odd).await;
    assert_eq!(stored, 0);
}

/// So Node's SDK writes a NaN.
#[tokio::test]
async fn a_value_of_the_wrong_type_costs_its_batch() {
    let odd = with(&json!({ "doubleValue": null }));
    let stored = Rig::start().await.stored("logs", odd).await;
    assert_eq!(stored, 0);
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

#[tokio::test]
async fn a_service_that_the_key_may_not_write_costs_no_other() {
    let keys = crate::access::KeyFile::new();
    let writer = keys.add_with("shop", "write", &["--services", "shop"]);
    let reader = keys.add("shop", "read");
    let (bed, mut collector) = (
        Bed::start([keys.node("all")]).await,
        Collector::new("otlp_grpc"),
    );
    let url = format!("http://{}", bed.cluster.nodes[0].grpc());
    collector.start(&url, &[("STRATUM_KEY", &writer)]);
    let logs = ["cron", "shop"].map(|it| logs_of(it, [log(now(), "paid")]));
    let spans =
        [(1, "cron"), (2, "shop")].map(|(id, it)| spans_of(it, [span(1, id, "pay", now())]));
    for [mut both, second] in [logs, spans] {
        both.body = [both.body, second.body].concat().into();
        collector.receiver().send(&both).await.unwrap();
    }
    let reader = bed.client(0).clone().with_key(&reader);
    let sql = "SELECT service FROM logs UNION ALL SELECT service FROM spans";
    let rows = async || reader.sql(sql).await.unwrap().rows;
    let rows = eventually("the others are stored", rows, |it| it.len() >= 2).await;
    assert_eq!(json!(rows), json!([["shop"], ["shop"]]));
}
