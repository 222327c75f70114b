//! A record of a service that its key may not write fails alone, since no shipper divides a batch after a 403.

use serde_json::{Value, json};
use stratum_lab::client::Client;

use super::{KeyFile, client};
use crate::bed::Bed;
use crate::records::{now, rfc3339};

const ROUTES: [&str; 5] = [
    "/_bulk",
    "/loki/api/v1/push",
    "/api/v1/lines",
    "/v1/logs",
    "/v1/traces",
];
const COUNTED: &str = "of a service that the key may not write";

/// Twenty records of each service, whose host is the route. Their times are `step` apart.
fn body_for(route: &str, services: &[&str], start: u64, step: u64) -> String {
    let times = || (0..20).map(|it| start + it * step);
    let text = |it: &str| json!({ "stringValue": it });
    let line = |service, time| json!({ "@timestamp": rfc3339(time), "service.name": service, "host": route, "message": "up" });
    let lines = services
        .iter()
        .flat_map(|it| times().map(move |time| line(it, time)));
    let otlp = |[blocks, scopes, items]: [&str; 3]| {
        let block = |(place, service): (usize, &&str)| {
            let names = [("service.name", *service), ("host.name", route)]
                .map(|it| json!({ "key": it.0, "value": text(it.1) }));
            let record = |(number, time): (usize, u64)| match items {
                "spans" => json!({
                    "traceId": format!("{start:032x}"), "spanId": format!("{:016x}", 100 * place + number + 1),
                    "startTimeUnixNano": time.to_string(), "endTimeUnixNano": time.to_string(),
                }),
                _ => json!({ "timeUnixNano": time.to_string(), "body": text("up") }),
            };
            let records = Vec::from_iter(times().enumerate().map(record));
            json!({ "resource": { "attributes": names }, scopes: [{ items: records }] })
        };
        json!({ blocks: Vec::from_iter(services.iter().enumerate().map(block)) }).to_string()
    };
    match route {
        "/_bulk" => lines
            .map(|it| format!("{{\"create\":{{}}}}\n{it}\n"))
            .collect(),
        "/api/v1/lines" => lines.map(|it| format!("{it}\n")).collect(),
        "/loki/api/v1/push" => {
            let values = Vec::from_iter(times().map(|it| json!([it.to_string(), "up"])));
            let stream =
                |it| json!({ "stream": { "service_name": it, "host": route }, "values": values });
            json!({ "streams": Vec::from_iter(services.iter().map(stream)) }).to_string()
        }
        "/v1/traces" => otlp(["resourceSpans", "scopeSpans", "spans"]),
        _ => otlp(["resourceLogs", "scopeLogs", "logRecords"]),
    }
}

async fn post(client: &Client, route: &str, body: String, key: &str) -> (u16, String) {
    let request = client
        .post(route)
        .header("content-type", "application/json");
    let reply = request
        .header("idempotency-key", key)
        .body(body)
        .send()
        .await
        .unwrap();
    (reply.status().as_u16(), reply.text().await.unwrap())
}

/// Of a route's records since a time.
async fn counts(reader: &Client, route: &str, since: u64) -> Value {
    let (table, since) = (
        if route == "/v1/traces" {
            "spans"
        } else {
            "logs"
        },
        rfc3339(since),
    );
    let sql = format!(
        "SELECT service, count(*) FROM {table} WHERE host = '{route}' AND time >= '{since}' GROUP BY 1 ORDER BY 1"
    );
    json!(reader.sql(&sql).await.unwrap().rows)
}

async fn start() -> (KeyFile, Bed, [Client; 2]) {
    let keys = KeyFile::new();
    let narrow = keys.add_with("default", "write", &["--services", "shop"]);
    let wide = keys.add("default", "read,write");
    let bed = Bed::start([keys.node("all")]).await;
    let clients = [narrow, wide].map(|it| client(&bed, 0, &it));
    (keys, bed, clients)
}

#[tokio::test]
async fn it_is_counted_and_a_retry_under_a_wider_key_stores_only_it() {
    let (_keys, _bed, [narrow, wide]) = start().await;
    // Each is known by its key, or else by its certain times.
    for (round, (key, step)) in [("k", 0), ("k", 1_000_000), ("", 1237)]
        .into_iter()
        .enumerate()
    {
        let start =
            now() / 1_000_000 * 1_000_000 - (3 - round as u64) * 60_000_000_000 + step % 1000 * 100;
        for route in ROUTES {
            let body = body_for(route, &["cron", "shop", "mail"], start, step);
            for _ in 0..2 {
                let (status, reply) = post(&narrow, route, body.clone(), key).await;
                let is_counted = match route {
                    "/_bulk" => reply.matches(r#""status":403"#).count() == 40,
                    _ => reply.contains(&format!("40 {COUNTED}")),
                };
                let expected = if route.starts_with("/loki") { 400 } else { 200 };
                assert!(
                    status == expected && is_counted,
                    "{route} {step}: {status} {reply}"
                );
                assert_eq!(
                    counts(&wide, route, start).await,
                    json!([["shop", 20]]),
                    "{route} {step}"
                );
            }
            for sender in [&wide, &narrow, &wide] {
                post(sender, route, body.clone(), key).await;
                let all = json!([["cron", 20], ["mail", 20], ["shop", 20]]);
                assert_eq!(counts(&wide, route, start).await, all, "{route} {step}");
            }
        }
    }
}

#[tokio::test]
async fn a_request_is_refused_whole_if_nothing_is_left_or_the_loader_can_divide_it() {
    let (_keys, _bed, [narrow, wide]) = start().await;
    let only_foreign = ROUTES.map(|it| (it, &["cron"][..]));
    for (route, services) in only_foreign
        .into_iter()
        .chain([("/v1/lines", &["shop", "cron"][..])])
    {
        let (status, reply) = post(&narrow, route, body_for(route, services, now(), 1), "").await;
        assert!(
            status == 403 && reply.contains("cron"),
            "{route}: {status} {reply}"
        );
        assert_eq!(counts(&wide, route, 0).await, json!([]));
    }
}

#[tokio::test]
async fn none_is_given_up_while_the_key_may_be_about_to_allow_more() {
    let (keys, _bed, [narrow, wide]) = start().await;
    std::fs::write(keys.path(), "[[key").unwrap();
    for route in ROUTES {
        let body = body_for(route, &["cron", "shop"], now(), 1);
        let expected = if route == "/_bulk" { 429 } else { 503 };
        assert_eq!(post(&narrow, route, body, "").await.0, expected, "{route}");
        assert_eq!(counts(&wide, route, 0).await, json!([]));
    }
}
