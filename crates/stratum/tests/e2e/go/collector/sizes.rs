//! Records of about 1 MiB and more, which the Collector has acknowledged, and which the node therefore cuts.

use opentelemetry_proto::tonic::logs::v1::LogRecord;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use serde_json::{Value, json};

use super::values::{Rig, with};
use crate::bed::{Bed, eventually, node};
use crate::records::{attributes, log, logs_of, now};

const CUT: &str = "logs WHERE attributes['stratum.truncated'] IS NOT NULL";

#[tokio::test]
async fn the_smallest_node_takes_the_largest_requests() {
    let small = node("ingest").flag("memory", "128MiB");
    let rig = Rig::before(Bed::start([small, node("query,compact,catalog")]).await).await;
    // It hardly shrinks.
    let long = hex::encode(Vec::from_iter((0..1 << 19).map(|_| rand::random::<u8>())));
    let keys = Vec::from_iter((0..15).map(|it| it.to_string()));
    let wide = LogRecord {
        attributes: attributes(&Vec::from_iter(keys.iter().map(|it| (&**it, &*long)))),
        ..log(now(), "wide")
    };
    let large = [log(now(), &long.repeat(20)), wide].into_iter();
    let large = large.chain((0..20).map(|it| log(now(), &long[200 + it..])));
    rig.collector
        .receiver()
        .send(&logs_of("shop", large))
        .await
        .unwrap();
    let count = async |sql| {
        let answer = rig
            .bed
            .client(1)
            .sql(&format!("SELECT count(*) FROM {sql}"))
            .await;
        answer.ok().map(|it| json!(it.rows))
    };
    eventually(
        "all are stored",
        async || count("logs").await,
        |it| *it == Some(json!([[22]])),
    )
    .await;
    assert_eq!(count(CUT).await, Some(json!([[2]])));
}

/// A node cuts no record beside a log without a uid, and takes an empty one for none.
#[tokio::test]
async fn a_log_with_an_empty_uid_keeps_out_no_large_record() {
    let rig = Rig::start().await;
    let small = LogRecord {
        attributes: attributes(&[("log.record.uid", "")]),
        ..log(now(), "small")
    };
    let export = logs_of("shop", [small, log(now(), &"x".repeat(1_100_000))]);
    rig.collector.receiver().send(&export).await.unwrap();
    let count = async || rig.bed.count("logs").await;
    assert_eq!(eventually("they arrive", count, |it| *it > 0).await, 2);
}

#[tokio::test]
async fn a_cut_record_that_comes_again_is_stored_once_and_only_a_forwarders_is_cut() {
    let (bed, long) = (
        Bed::single().await,
        json!({ "stringValue": "x".repeat(1_100_000) }),
    );
    let time = now();
    let log = |uid: &str, body: &Value| {
        let attributes = json!([{ "key": "log.record.uid", "value": { "stringValue": uid } }]);
        json!({ "timeUnixNano": time.to_string(), "body": body, "attributes": attributes })
    };
    let group =
        |resource, log| json!({ "resource": resource, "scopeLogs": [{ "logRecords": [log] }] });
    let groups = [
        group(json!({}), log("a", &long)),
        group(with(&long), log("b", &json!({}))),
    ];
    for (is_acknowledged, groups, stored) in [
        (false, &groups[..], 0),
        (true, &groups, 2),
        (true, &groups[1..], 2),
        (true, &groups, 2),
    ] {
        let request = bed
            .client(0)
            .post("/v1/logs")
            .header("stratum-acknowledged", is_acknowledged.to_string());
        let reply = request
            .json(&json!({ "resourceLogs": groups }))
            .send()
            .await
            .unwrap();
        let reply: Value = reply.error_for_status().unwrap().json().await.unwrap();
        assert_eq!(
            reply["partialSuccess"].is_null(),
            is_acknowledged,
            "{reply}"
        );
        assert_eq!([bed.count("logs").await, bed.count(CUT).await], [stored; 2]);
    }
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
async fn thousands_of_values_that_just_fit_are_not_cut() {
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
    let cut = "spans WHERE attributes['stratum.truncated'] IS NOT NULL";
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
    let whole = "spans WHERE length(attributes['odd']) = 1035000";
    assert_eq!(rig.bed.count(whole).await, 1);
}

#[tokio::test]
async fn tens_of_thousands_of_events_that_just_fit_are_kept() {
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
        json!({ "name": "n".repeat(490_000), "links": vec![event(0, 90); 6000] }),
    ];
    for (case, odd) in cases.iter().enumerate() {
        assert_eq!(rig.stored("spans", odd.clone()).await, 2, "case {case}");
    }
    let marked = "spans WHERE attributes['stratum.truncated'] IS NOT NULL";
    assert_eq!(rig.bed.count(marked).await, cases.len() as u64);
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
async fn a_span_whose_events_are_too_large_together_is_stored() {
    let event = with(&json!({ "stringValue": "x".repeat(600_000) }));
    let stored = Rig::start()
        .await
        .stored("spans", json!({ "events": [event, event] }))
        .await;
    assert_eq!(stored, 2, "an acknowledged span is missing");
}

#[tokio::test]
async fn a_span_whose_link_is_too_large_is_stored() {
    let link = with(&json!({ "stringValue": "x".repeat(1_100_000) }));
    let stored = Rig::start()
        .await
        .stored("spans", json!({ "links": [link] }))
        .await;
    assert_eq!(stored, 2, "an acknowledged span is missing");
}
