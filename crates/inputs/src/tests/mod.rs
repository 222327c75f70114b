//! The inputs through the routes of a whole node in memory. Real clients use them in the end-to-end tests.

mod envelopes;
mod forwarded;
mod retries;
mod syslog;
mod traces;

use chrono::{DateTime, SecondsFormat};
use futures::TryStreamExt;
use prost::encoding::{bytes, uint64};
use serde_json::{Value as Json, json};
use stratum_api::{
    AppState,
    testing::{JSON, PROTOBUF, Reply, ready_node, rows, send},
};
use stratum_fuzz::{IndexedRandom, Rng, mutate};
use stratum_model::{DAY, HOUR, Nanos, SECOND};
use tower::ServiceExt;

const LOKI: &str = "POST /loki/api/v1/push";
const PROMTAIL: (&str, &str) = ("user-agent", "promtail/3.5");
const KEY: (&str, &str) = ("idempotency-key", "a");

fn now(node: &AppState) -> Nanos {
    node.catalog().unwrap().clock().unwrap().now / SECOND * SECOND
}

fn stamp(time: Nanos) -> String {
    DateTime::from_timestamp_nanos(time).to_rfc3339_opts(SecondsFormat::Nanos, true)
}

async fn logs(node: &AppState, columns: &str) -> Json {
    rows(
        node,
        &format!("SELECT {columns} FROM logs ORDER BY time, level"),
    )
    .await
}

async fn count(node: &AppState) -> Json {
    rows(node, "SELECT count(*) FROM logs").await[0][0].take()
}

fn ndjson(lines: &[Json]) -> String {
    lines.iter().map(|it| format!("{it}\n")).collect()
}

fn statuses(reply: &Reply) -> Vec<u64> {
    let status = |item: &Json| item.as_object()?.values().next()?["status"].as_u64();
    let items = reply.json()["items"].take();
    items
        .as_array()
        .unwrap()
        .iter()
        .map(|it| status(it).unwrap())
        .collect()
}

/// One stream, before snappy.
fn loki_protobuf(labels: &str, entries: &[(Nanos, &str)]) -> Vec<u8> {
    let field = |number, value: &[u8]| {
        let mut field = Vec::new();
        bytes::encode(number, &value.to_vec(), &mut field);
        field
    };
    let mut stream = field(1, labels.as_bytes());
    for (time, line) in entries {
        let mut stamp = Vec::new();
        uint64::encode(1, &((time / SECOND) as u64), &mut stamp);
        uint64::encode(2, &((time % SECOND) as u64), &mut stamp);
        let pair = [field(1, b"user"), field(2, b"ann")].concat();
        let entry = [field(1, &stamp), field(2, line.as_bytes()), field(3, &pair)];
        stream.extend(field(2, &entry.concat()));
    }
    field(1, &stream)
}

fn snappy(bytes: &[u8]) -> Vec<u8> {
    snap::raw::Encoder::new().compress_vec(bytes).unwrap()
}

fn otlp(resource: Json, records: Json) -> String {
    let group =
        json!({ "resource": { "attributes": resource }, "scopeLogs": [{ "logRecords": records }] });
    json!({ "resourceLogs": [group] }).to_string()
}

#[tokio::test]
async fn an_otlp_log_without_a_level_is_parsed_and_its_retry_is_known_without_the_parser() {
    let node = ready_node().await;
    let resource = json!([{ "key": "k8s.deployment.name", "value": { "stringValue": "cart" } }]);
    let object = json!({ "level": "warn", "shard": 4, "trace_id": "ab".repeat(16) }).to_string();
    let records = [
        (json!({ "stringValue": "ERROR no bank shard=3" }), ""),
        (json!({ "stringValue": object }), ""),
        (json!({ "stringValue": "ERROR count shard=5" }), "info"),
        (json!({ "bytesValue": "V0FSTiBzaGFyZD02" }), ""),
    ];
    let records = (records.iter().zip(1..)).map(|((body, level), place)| {
        json!({ "timeUnixNano": now(&node) + place * 1_111_111, "body": body, "severityText": level })
    });
    let request = otlp(resource, records.collect());
    for headers in [&[JSON][..], &[JSON, ("stratum-parse", "off")]] {
        assert_eq!(
            send(&node, "POST /v1/logs", headers, request.clone())
                .await
                .json(),
            json!({})
        );
    }
    assert_eq!(
        logs(
            &node,
            "service, level, severity_text, attributes['shard'], trace_id IS NULL, body"
        )
        .await,
        json!([
            ["cart", "ERROR", null, "3", true, "ERROR no bank shard=3"],
            ["cart", "WARN", null, "4", false, object],
            ["cart", "INFO", "info", null, true, "ERROR count shard=5"],
            ["cart", "WARN", null, "6", true, "WARN shard=6"],
        ])
    );
}

#[tokio::test]
async fn a_sender_can_have_its_logs_left_unparsed() {
    let node = ready_node().await;
    let request = otlp(
        json!([]),
        json!([{ "body": { "stringValue": "ERROR shard=3" } }]),
    );
    send(
        &node,
        "POST /v1/logs",
        &[JSON, ("stratum-parse", "off")],
        request,
    )
    .await;
    assert_eq!(
        logs(&node, "level, attributes['shard']").await,
        json!([[null, null]])
    );
}

#[tokio::test]
async fn returns_arrays_and_no_break_spaces_give_the_logs_of_clean_lines() {
    for text in [
        "WARN slow\rERROR down",
        "WARN\u{a0}slow\nERROR\u{a0}down\n",
        r#"[{"level":"warn","msg":"slow"},{"level":"error","msg":"down"}]"#,
    ] {
        let node = ready_node().await;
        for _ in 0..2 {
            let reply = send(&node, "POST /api/v1/lines", &[KEY], text).await;
            assert_eq!(reply.json()["stored"], 2);
        }
        let expected = json!([["ERROR", "down"], ["WARN", "slow"]]);
        let sql = "SELECT level, right(body, 4) FROM logs ORDER BY 2";
        assert_eq!(rows(&node, sql).await, expected);
    }
}

#[tokio::test]
async fn lines_are_parsed_and_are_new_unless_they_come_under_one_key() {
    let (node, route) = (
        ready_node().await,
        "POST /api/v1/lines?service=shop&zone=+02:00",
    );
    let time = now(&node) - HOUR;
    let first = format!("{} ERROR no bank shard=3", &stamp(time + 2 * HOUR)[..19]);
    let object = json!({ "time": stamp(time + SECOND), "level": "info", "msg": "paid", "service": "pay", "shard": 4 });
    let old = json!({ "time": stamp(time - 900 * DAY), "level": "info" });
    let text = format!("{first}\r\n\tat a\n\n{object}\n{old}");
    for _ in 0..2 {
        let reply = send(&node, route, &[KEY], text.clone()).await.json();
        assert_eq!(
            (&reply["stored"], &reply["rejected"]),
            (&json!(3), &json!(1)),
            "{reply}"
        );
    }
    assert_eq!(
        logs(&node, "time, service, level, attributes['shard'], body").await,
        json!([
            [stamp(time), "shop", "ERROR", "3", first],
            [stamp(time), "shop", null, null, "\tat a"],
            [stamp(time + SECOND), "pay", "INFO", "4", "paid"],
        ])
    );
    for (headers, expected) in [(&[][..], 6), (&[], 9), (&[("idempotency-key", "b")], 12)] {
        send(&node, route, headers, text.clone()).await;
        assert_eq!(count(&node).await, expected);
    }
    for mistake in ["servce=a", "zone=Mars"] {
        let reply = send(&node, &format!("POST /api/v1/lines?{mistake}"), &[], "up").await;
        assert_eq!(reply.status, 400);
    }
}

#[tokio::test]
async fn lines_of_one_time_keep_their_order_across_requests() {
    let node = ready_node().await;
    let time = stamp(now(&node) - HOUR);
    let lines = ["a", "b", "c", "d", "e", "f"].map(|it| format!("{time} INFO {it}"));
    for request in lines.chunks(3) {
        send(&node, "POST /api/v1/lines", &[], request.join("\n")).await;
    }
    let search = json!({ "from": "now-3h", "order": "oldest" }).to_string();
    let found = send(&node, "POST /api/v1/search", &[JSON], search)
        .await
        .json();
    let bodies = found["rows"]
        .as_array()
        .unwrap()
        .iter()
        .map(|it| &it["body"]);
    assert_eq!(json!(Vec::from_iter(bodies)), json!(lines));
}

#[tokio::test]
async fn no_text_is_lost_of_a_long_line_or_of_many() {
    let node = ready_node().await;
    let text = "订".repeat(400_000) + &"\nup".repeat(30_000);
    let reply = send(&node, "POST /api/v1/lines", &[], text).await;
    assert_eq!(reply.json()["stored"], 30_005);
    assert_eq!(
        rows(&node, "SELECT sum(length(body)) FROM logs").await,
        json!([[460_000]])
    );
}

#[tokio::test]
async fn a_bad_document_fails_alone() {
    let node = ready_node().await;
    let (time, create) = (now(&node), json!({ "create": {} }));
    let body = ndjson(&[
        json!({ "index": { "_index": "bank-2027.01.08" } }),
        json!({ "@timestamp": stamp(time), "message": "WARN slow shard=3" }),
        create.clone(),
        json!(7),
        json!({ "delete": { "_id": "1" } }),
        json!({ "update": { "_id": "1" } }),
        json!({ "doc": {} }),
        create.clone(),
        json!({ "@timestamp": stamp(time - 900 * DAY) }),
        create.clone(),
        json!({ "message": "x".repeat(1 << 20) }),
        create,
        json!({ "@timestamp": stamp(time + 1), "log": { "level": "error" }, "service": { "name": "pay" }, "message": "no" }),
    ]);
    let reply = send(&node, "PUT /shop/_bulk", &[], body).await;
    assert_eq!(statuses(&reply), [201, 400, 400, 400, 400, 400, 201]);
    assert_eq!(reply.json()["errors"], true);
    assert_eq!(
        logs(&node, "time, service, level, attributes['shard'], body").await,
        json!([
            [stamp(time), "bank", "WARN", "3", "WARN slow shard=3"],
            [stamp(time + 1), "pay", "ERROR", null, "no"]
        ])
    );
    let reply = send(
        &node,
        "POST /_bulk",
        &[],
        "{\"create\":{}}\n{}\n{\"message\":1}\n{}\n",
    )
    .await;
    assert_eq!((reply.status, count(&node).await), (400, json!(2)));
}

async fn create(node: &AppState, document: serde_json::Value) {
    let body = ndjson(&[json!({ "create": {} }), document]);
    send(node, "POST /_bulk", &[], body).await;
}

#[tokio::test]
async fn a_time_of_iso_8601_may_lack_its_seconds() {
    let node = ready_node().await;
    let time = (now(&node) - DAY) / HOUR * HOUR;
    for (offset, zone) in [(0, "Z"), (2 * HOUR, "+02:00"), (0, "")] {
        let document =
            json!({ "@timestamp": format!("{:.16}{zone}", stamp(time + offset)), "message": "up" });
        create(&node, document).await;
    }
    assert_eq!(logs(&node, "time").await, json!(vec![[stamp(time)]; 3]));
}

#[tokio::test]
async fn a_short_trace_id_in_metadata_does_not_displace_the_lines_whole_one() {
    let (node, whole) = (ready_node().await, "4bf92f3577b34da6a3ce929d0e0e4736");
    let (time, line) = (now(&node).to_string(), format!("paid trace_id={whole}"));
    let push = json!({ "streams": [{ "values": [[time, line, { "traceID": whole[16..] }]] }] });
    send(&node, LOKI, &[JSON], push.to_string()).await;
    assert_eq!(logs(&node, "trace_id").await, json!([[whole]]));
}

#[tokio::test]
async fn a_documents_zone_may_be_an_abbreviation() {
    let node = ready_node().await;
    let time = (now(&node) - DAY) / HOUR * HOUR;
    let local = &stamp(time - 8 * HOUR)[..19];
    let document = json!({ "@timestamp": local, "event": { "timezone": "PST" }, "message": "up" });
    create(&node, document).await;
    assert_eq!(logs(&node, "time").await, json!([[stamp(time)]]));
}

#[tokio::test]
async fn an_index_may_follow_the_address_for_shippers_that_ask_for_the_version() {
    let node = ready_node().await;
    let body = ndjson(&[json!({ "create": {} }), json!({ "message": "up" })]);
    send(&node, "POST /elasticsearch/trace/_bulk", &[], body).await;
    assert_eq!(logs(&node, "service").await, json!([["trace"]]));
}

#[tokio::test]
async fn an_escape_counts_as_the_bytes_that_it_stands_for() {
    let node = ready_node().await;
    for (escape, bytes) in [(r"\u044f", 2), (r"\ud83d\ude00", 4), (r#"\""#, 1)] {
        for (size, stored) in [(1_000_000, 2), (1_050_000, 0)] {
            let (text, before) = (escape.repeat(size / bytes), count(&node).await);
            let values = format!(r#"[["{}","{text}"]]"#, now(&node));
            let push = format!(r#"{{"streams":[{{"values":{values}}}]}}"#);
            send(&node, LOKI, &[JSON], push).await;
            let bulk = format!("{{\"create\":{{}}}}\n{{\"message\":\"{text}\"}}\n");
            send(&node, "POST /_bulk", &[], bulk).await;
            let expected = before.as_u64().unwrap() + stored;
            assert_eq!(count(&node).await, expected, "{size} bytes of {escape}");
        }
    }
}

#[tokio::test]
async fn a_document_is_left_out_only_if_it_is_certain_to_be_a_retry() {
    let node = ready_node().await;
    let time = now(&node);
    let timed = |step: Nanos| {
        let document = |it| json!({ "@timestamp": stamp(time + it * step), "message": "beat" });
        ndjson(&Vec::from_iter(
            (1..=20).flat_map(|it| [json!({ "create": {} }), document(it)]),
        ))
    };
    let named = |message| {
        ndjson(&[
            json!({ "index": { "_id": 7 } }),
            json!({ "message": message }),
        ])
    };
    let plain = ndjson(&[json!({ "create": {} }), json!({ "message": "beat" })]);
    let mut total = 0;
    for (body, headers, added) in [
        (timed(1_000_000), &[][..], [20, 20]),
        (timed(11_111), &[], [20, 0]),
        (named("first"), &[], [1, 0]),
        (named("second").repeat(2), &[], [1, 0]),
        (plain.clone(), &[], [1, 1]),
        (named("third") + &plain, &[], [2, 1]),
        (named("fourth") + &timed(22_223), &[], [21, 0]),
        (named("fifth") + &plain, &[KEY], [2, 0]),
        (plain, &[KEY], [1, 0]),
    ] {
        for added in added {
            let reply = send(&node, "POST /_bulk", headers, body.clone()).await;
            total += added;
            assert_eq!(
                (&reply.json()["errors"], count(&node).await),
                (&json!(false), json!(total)),
                "{body}"
            );
        }
    }
}

#[tokio::test]
async fn each_input_is_refused_in_the_way_that_its_clients_retry() {
    let node = ready_node().await;
    node.ingester().unwrap().drain().await;
    let reply = send(&node, "POST /_bulk", &[JSON], "").await;
    assert!(serde_json::from_slice::<Json>(&reply.body).is_err());
    for (route, status) in [
        ("POST /_bulk", 429),
        (LOKI, 503),
        ("POST /api/v1/lines", 503),
    ] {
        let reply = send(&node, route, &[JSON], "").await;
        assert!(
            reply.status == status && reply.headers.contains_key("retry-after"),
            "{route}"
        );
    }
}

/// These are Filebeat's requests. It sends nothing unless both are answered.
#[tokio::test]
async fn a_shipper_can_ask_for_the_version_and_the_licence() {
    let node = ready_node().await;
    let cluster = send(&node, "GET /elasticsearch", &[], "").await;
    let licence = send(&node, "GET /elasticsearch/_license?human=false", &[], "").await;
    assert_eq!((cluster.status, licence.status), (200, 200));
    assert!(cluster.json()["version"]["number"].is_string());
    assert_eq!(licence.json()["license"]["status"], "active");
}

#[tokio::test]
async fn a_loki_push_is_the_same_in_either_encoding() {
    let node = ready_node().await;
    let time = now(&node);
    let entries = [
        (time + 1111, "ERROR no bank shard=3"),
        (
            time + 2222,
            r#"{"level":"warn","msg":"slow","service":"other"}"#,
        ),
        (time + 3333, "up"),
    ];
    let labels = json!({ "service_name": "shop", "level": "info", "path": "C:\\a \"b\", c=d" });
    let values = entries.map(|(time, line)| json!([time.to_string(), line, { "user": "ann" }]));
    let push = json!({ "streams": [{ "stream": labels, "values": values }] });
    let labels = r#"{level="info", path="C:\\a \"b\", c=d", service_name="shop"}"#;
    let protobuf = snappy(&loki_protobuf(labels, &entries));
    assert_eq!(send(&node, LOKI, &[PROTOBUF], protobuf).await.status, 204);
    assert_eq!(
        send(&node, LOKI, &[JSON], push.to_string()).await.status,
        204
    );
    assert_eq!(
        logs(
            &node,
            "time, service, level, attributes['shard'], attributes['service'], body"
        )
        .await,
        json!([
            [
                stamp(time + 1111),
                "shop",
                "ERROR",
                "3",
                null,
                "ERROR no bank shard=3"
            ],
            [stamp(time + 2222), "shop", "WARN", null, "other", "slow"],
            [stamp(time + 3333), "shop", "INFO", null, null, "up"],
        ])
    );
    let others = rows(
        &node,
        "SELECT DISTINCT resource['path'], attributes['user'] FROM logs",
    )
    .await;
    assert_eq!(others, json!([["C:\\a \"b\", c=d", "ann"]]));
}

#[tokio::test]
async fn loki_is_told_of_an_entry_that_is_not_stored() {
    let node = ready_node().await;
    let values = json!([["soon", "a"], ["5", "b"], [now(&node), "c"]]);
    let push = json!({ "streams": [{ "stream": { "job": "cron" }, "values": values }] });
    let reply = send(&node, LOKI, &[JSON, PROMTAIL], push.to_string()).await;
    let said = String::from_utf8_lossy(&reply.body);
    assert!(
        reply.status == 400 && said.contains("1 older") && said.contains("1 with a value"),
        "{said}"
    );
    assert_eq!(logs(&node, "service, body").await, json!([["cron", "c"]]));
    for other in [
        json!({}),
        json!({ "streams": [{ "labels": "{}", "entries": [] }] }),
        json!({ "streams": [{ "values": [["5", "expired"]] }] }),
    ] {
        assert_eq!(
            send(&node, LOKI, &[JSON], other.to_string()).await.status,
            400
        );
    }
}

/// With no header that could tell one client from another.
async fn push_an_expired_entry_and_another(route: &str) -> Reply {
    let node = ready_node().await;
    let push = json!({ "streams": [{ "values": [["5", "a"], [now(&node), "b"]] }] });
    let reply = send(&node, route, &[JSON], push.to_string()).await;
    assert_eq!(logs(&node, "body").await, json!([["b"]]));
    reply
}

#[tokio::test]
async fn a_bare_client_gets_a_400_that_counts_a_rejected_entry() {
    let reply = push_an_expired_entry_and_another(LOKI).await;
    let said = String::from_utf8_lossy(&reply.body);
    assert!(reply.status == 400 && said.contains("1 older"), "{said}");
    assert!(!reply.headers.contains_key("stratum-ack"));
}

#[tokio::test]
async fn a_client_that_resends_after_a_400_is_told_in_a_header() {
    let reply = push_an_expired_entry_and_another("POST /lenient/loki/api/v1/push").await;
    let said = reply.headers["stratum-rejected"].to_str().unwrap();
    assert!(reply.status == 204 && said.contains("1 older"), "{said}");
}

#[tokio::test]
async fn the_text_of_a_document_does_not_choose_its_service() {
    let node = ready_node().await;
    for log in [
        "ERROR failed kubernetes.deployment.name=billing",
        r#"{"kubernetes":{"labels":{"app":"billing"}}}"#,
    ] {
        let document = json!({ "log": log, "kubernetes": { "container_name": "deployer" } });
        let body = ndjson(&[json!({ "create": {} }), document]);
        assert_eq!(
            statuses(&send(&node, "POST /_bulk", &[], body).await),
            [201]
        );
    }
    assert_eq!(
        logs(&node, "service").await,
        json!([["deployer"], ["deployer"]])
    );
}

#[tokio::test]
async fn fluent_bit_is_not_made_to_resend_a_batch_of_which_some_is_stored() {
    let node = ready_node().await;
    let [stored, ahead] = [0, 2].map(|it| json!({ "@timestamp": stamp(now(&node) + it * DAY) }));
    let create = json!({ "create": {} });
    let body = ndjson(&[create.clone(), stored, create, ahead]);
    let reply = send(&node, "POST /_bulk", &[("user-agent", "Fluent-Bit")], body).await;
    assert_eq!(statuses(&reply), [201, 400]);
    assert_eq!(reply.json()["errors"], false);
}

#[tokio::test]
async fn fluent_bit_is_not_made_to_resend_a_document_that_can_never_be_stored() {
    let node = ready_node().await;
    for (agent, days, errors) in [
        ("Fluent-Bit", -999, false),
        ("Fluent-Bit", 2, true),
        ("vector", -999, true),
    ] {
        let document = json!({ "@timestamp": stamp(now(&node) + days * DAY) });
        let body = ndjson(&[json!({ "create": {} }), document]);
        let reply = send(&node, "POST /_bulk", &[("user-agent", agent)], body).await;
        assert_eq!(
            (statuses(&reply), &reply.json()["errors"]),
            (vec![400], &json!(errors))
        );
    }
}

#[tokio::test]
async fn an_entry_with_endless_metadata_fails_alone() {
    let node = ready_node().await;
    let entries = [1024, 1025, 50_000].map(|pairs| {
        let metadata = Json::from_iter((0..pairs).map(|it| (format!("k{it}"), "")));
        json!([now(&node).to_string(), pairs.to_string(), metadata])
    });
    let push = json!({ "streams": [{ "values": entries }] }).to_string();
    let reply = send(&node, LOKI, &[JSON, PROMTAIL], push).await;
    let said = String::from_utf8_lossy(&reply.body);
    let counted = format!("2 {}", stratum_model::Rejection::TooLarge.reason());
    assert!(reply.status == 400 && said.contains(&counted), "{said}");
    assert_eq!(logs(&node, "body").await, json!([["1024"]]));
}

#[tokio::test]
async fn dotted_labels_and_the_ids_of_metadata_beat_the_line_and_nothing_is_lost() {
    let node = ready_node().await;
    let [stated, own] = ["ab", "cd"].map(|it| it.repeat(16));
    let labels = json!({ "service.name": "shop", "job": "pods", "host": "a", "host.name": "b" });
    let line = json!({ "msg": "paid", "service": "bank", "trace_id": own }).to_string();
    let values = json!([[now(&node), line, { "trace_id": stated }]]);
    let push = json!({ "streams": [{ "stream": labels, "values": values }] });
    send(&node, LOKI, &[JSON], push.to_string()).await;
    let columns = "service, attributes['service'], host, resource['host.name_2'], trace_id, attributes['trace_id_2']";
    assert_eq!(
        logs(&node, columns).await,
        json!([["shop", "bank", "a", "b", stated, own]])
    );
}

#[tokio::test]
async fn a_uid_in_one_of_lokis_streams_hides_no_entry_of_another() {
    let node = ready_node().await;
    let values = json!([[now(&node), "started", { "log.record.uid": "1" }]]);
    for app in ["cart", "shop"] {
        let push = json!({ "streams": [{ "stream": { "app": app }, "values": values }] });
        let reply = send(&node, LOKI, &[JSON], push.to_string()).await;
        assert_eq!(reply.status, 204);
    }
    assert_eq!(count(&node).await, 2);
}

#[tokio::test]
async fn lines_in_utf_16_are_refused() {
    let node = ready_node().await;
    for text in [&b"\xff\xfeu\0p\0\n\0"[..], b"u\0p\0\n\0", b"\0u\0p\0\n"] {
        let reply = send(&node, "POST /api/v1/lines", &[], text).await;
        assert_eq!((reply.status, count(&node).await), (400, json!(0)));
    }
}

/// A damaged request may be stored or refused, but must not meet a bug.
#[test]
fn fuzz_inputs() {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    let runtime = runtime.enable_all().build().unwrap();
    let node = runtime.block_on(ready_node());
    let (time, stamp) = (now(&node), stamp(now(&node)));
    let object =
        json!({ "@timestamp": stamp, "log": "E0101 04:00:00.1 a=\"é\\n\"", "a": { "b": [1] } });
    let lines = [
        object.to_string(),
        format!("{stamp} stdout P [main] WARN x=(y=1)"),
        format!("{stamp} stdout F 订"),
    ];
    stratum_fuzz::run(400, 128 << 20, |random| {
        let mut line = lines.choose(random).unwrap().clone().into_bytes();
        mutate(&mut line, random);
        let line = String::from_utf8_lossy(&line);
        let values = json!([[time.to_string(), line, { "a": "b" }]]);
        let (route, header, mut body) = match random.random_range(0..5) {
            0 => (
                "POST /api/v1/lines",
                KEY,
                format!("{line}\n{}", lines.join("\n")).into(),
            ),
            1 => (
                "POST /_bulk",
                JSON,
                format!("{{\"index\":{{\"_id\":\"1\"}}}}\n{line}\n").into(),
            ),
            2 => (
                LOKI,
                JSON,
                json!({ "streams": [{ "stream": { "a": "b" }, "values": values }] })
                    .to_string()
                    .into(),
            ),
            3 => (
                LOKI,
                PROTOBUF,
                loki_protobuf(r#"{a="b"}"#, &[(time, &line)]),
            ),
            _ => (
                "POST /v1/logs",
                JSON,
                otlp(json!([]), json!([{ "body": { "stringValue": line } }])).into(),
            ),
        };
        if random.random_ratio(1, 2) {
            mutate(&mut body, random);
        }
        if header == PROTOBUF {
            body = snappy(&body);
            if random.random_ratio(1, 4) {
                mutate(&mut body, random);
            }
        }
        let reply = runtime.block_on(send(&node, route, &[header], body));
        assert!(
            [200, 204, 400, 413].contains(&reply.status),
            "{route}: {:?}",
            reply.body
        );
        reply.status < 300
    });
}

/// The reply to so many deletions, which nobody has read yet.
async fn unread_bulk_reply(node: &AppState, actions: usize) -> axum::response::Response {
    let body = axum::body::Body::from("{\"delete\":{}}\n".repeat(actions));
    let request = http::Request::post("/_bulk").body(body).unwrap();
    let routes = stratum_api::routes(node.clone(), axum::Router::new());
    routes.oneshot(request).await.unwrap()
}

#[tokio::test]
async fn a_long_bulk_reply_is_never_held_whole() {
    let node = ready_node().await;
    for count in [0, 5000, 5001, 20_000] {
        let chunks = unread_bulk_reply(&node, count)
            .await
            .into_body()
            .into_data_stream();
        let chunks: Vec<_> = chunks.try_collect().await.unwrap();
        assert!(chunks.iter().all(|it| it.len() < 1 << 20));
        let reply: Json = serde_json::from_slice(&chunks.concat()).unwrap();
        assert_eq!(reply["errors"], count > 0);
        assert_eq!(reply["items"].as_array().unwrap().len(), count);
    }
}

/// These would hold more than the node has for writes.
#[tokio::test]
async fn unread_bulk_replies_stay_charged() {
    let (node, mut replies) = (ready_node().await, Vec::new());
    while replies
        .last()
        .is_none_or(|it: &axum::response::Response| it.status() == 200)
    {
        assert!(replies.len() < 500, "none was refused");
        replies.push(unread_bulk_reply(&node, 5001).await);
    }
    assert_eq!(replies.pop().unwrap().status(), 429);
    drop(replies);
    assert_eq!(unread_bulk_reply(&node, 5001).await.status(), 200);
}
