//! deploy/collector-masking.yaml keeps card numbers out of the store, and changes nothing else.

mod random_values;

use serde_json::{Value, json};

use super::Collector;
use crate::bed::{Bed, eventually};
use crate::records::{logs_of, now};

const CARDS: [&str; 9] = [
    "4111111111111111",
    "5555 5555 5555 4444",
    "6011-1111-1111-1117",
    "378282246310005",
    "3714 496353 98431",
    "4222222222222",
    "30569309025904",
    "3056 930902 5904",
    "6205500000000000004",
];
/// A time in microseconds, a UUID of digits, and three numbers with a wrong check digit.
const OTHERS: &str = "1799440000123456 41111111-1111-4111-8111-111111111111 41111111111111110 \
    order_id=2027011003481234 4000-1234-5678-9011";

fn text(text: &str) -> Value {
    json!({ "stringValue": text })
}

fn attribute(key: &str, value: Value) -> Value {
    json!([{ "key": key, "value": value }])
}

async fn start() -> (Bed, Collector) {
    let (bed, mut collector) = (Bed::single().await, Collector::through_script(16 << 20));
    collector.add("deploy/collector-masking.yaml");
    collector.start(&format!("http://{}", bed.cluster.nodes[0].grpc()), &[]);
    collector.receiver().send(&logs_of("", [])).await.unwrap();
    (bed, collector)
}

#[tokio::test]
async fn card_numbers_are_masked_wherever_they_are() {
    let (bed, collector) = start().await;
    let card = attribute("card", text(CARDS[0]));
    let nested = json!({ "kvlistValue": { "values": card } });
    let with_uid =
        |uid| json!({ "body": text("twin"), "attributes": attribute("log.record.uid", text(uid)) });
    let mut logs = [
        json!({ "body": text(&format!("paid by {}.", CARDS.join(", "))) }),
        json!({ "body": nested, "eventName": CARDS[0] }),
        json!({ "body": text("string"), "attributes": card }),
        json!({ "body": text("number"), "attributes": attribute("card", json!({ "intValue": CARDS[0] })) }),
        json!({ "body": text("map"), "attributes": attribute("card", nested.clone()) }),
        json!({ "body": text(OTHERS), "attributes": attribute("card", text(OTHERS)) }),
        with_uid("4000000000000001"),
        with_uid("4000000000000002"),
    ];
    let (time, resource) = (now().to_string(), json!({ "attributes": card }));
    logs.iter_mut()
        .for_each(|it| it["timeUnixNano"] = json!(time));
    let span = json!({
        "traceId": "01".repeat(16), "spanId": "01".repeat(8), "startTimeUnixNano": time, "endTimeUnixNano": time,
        "name": format!("GET /cards/{}", CARDS[0]), "status": { "code": 2, "message": format!("{} declined", CARDS[0]) },
        "attributes": card, "events": [{ "name": format!("charged {}", CARDS[0]), "attributes": card }],
    });
    let requests = [
        (
            "logs",
            json!({ "resourceLogs": [{ "resource": resource, "scopeLogs": [{ "logRecords": logs }] }] }),
        ),
        (
            "traces",
            json!({ "resourceSpans": [{ "resource": resource, "scopeSpans": [{ "spans": [span] }] }] }),
        ),
    ];
    for (path, request) in requests {
        let url = format!("http://{}/v1/{path}", collector.http_address());
        reqwest::Client::new()
            .post(url)
            .json(&request)
            .send()
            .await
            .unwrap();
    }
    let stored = async || (bed.count("logs").await, bed.count("spans").await);
    eventually("all are stored", stored, |it| *it == (8, 1)).await;

    let map = r#"{"card":"[card]"}"#;
    assert_eq!(
        bed.rows("SELECT body, attributes['card'] FROM logs ORDER BY body")
            .await,
        json!([
            [OTHERS, OTHERS],
            ["map", map],
            ["number", "[card]"],
            [
                format!("paid by {}.", ["[card]"; CARDS.len()].join(", ")),
                null
            ],
            ["string", "[card]"],
            ["twin", null],
            ["twin", null],
            [map, "[card]"],
        ])
    );
    let rest = ["* FROM spans", "resource, event_name FROM logs"].map(|it| format!("SELECT {it}"));
    for sql in rest {
        let rows = bed.rows(&sql).await.to_string();
        assert!(
            rows.contains("[card]") && !rows.contains(CARDS[0]),
            "{rows}"
        );
    }
}
