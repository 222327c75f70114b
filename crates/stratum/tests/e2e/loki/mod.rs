//! Loki's query API: its answers, and its clients.

mod access;
mod series;
mod stored;

use std::{collections::BTreeMap, path::Path, process::Command};

use serde_json::{Value, json};
use stratum_lab::{client::Client, process::on_path};

use crate::{
    bed::{Bed, eventually, node},
    python::python_with,
    real_data,
    records::{HOUR, SECOND, now},
    removal::call,
};

const MINUTE: u64 = 60 * SECOND;

/// A full minute, about an hour ago.
fn earlier() -> u64 {
    (now() - HOUR) / MINUTE * MINUTE
}

/// Each of the `values` is a time, a line and perhaps its metadata.
async fn push(client: &Client, labels: Value, mut values: Value) {
    for entry in values.as_array_mut().unwrap() {
        entry[0] = entry[0].to_string().into();
    }
    let push = json!({ "streams": [{ "stream": labels, "values": values }] });
    let send = async || {
        let reply = client.post("/loki/api/v1/push").json(&push).send().await;
        reply.unwrap().status().as_u16()
    };
    assert_eq!(eventually("it is stored", send, |it| *it != 503).await, 204);
}

fn request(client: &Client, route: &str, parameters: &[(&str, &str)]) -> reqwest::RequestBuilder {
    (client.get(&format!("/loki/api/v1/{route}"))).query(parameters)
}

/// The `data` of an answer about the last two hours.
async fn data(client: &Client, route: &str, query: &str) -> Value {
    let parameters = [("query", query), ("since", "2h"), ("direction", "forward")];
    let (status, mut reply) = call(request(client, route, &parameters)).await;
    assert_eq!(status, 200, "{query}: {reply}");
    reply["data"].take()
}

/// Those of a log query, stream by stream.
async fn lines(client: &Client, query: &str) -> Vec<String> {
    let data = data(client, "query_range", query).await;
    let streams = data["result"].as_array().unwrap().iter();
    let values = streams.flat_map(|it| it["values"].as_array().unwrap());
    values
        .map(|it| it[1].as_str().unwrap().to_owned())
        .collect()
}

/// The labels and the value of each series of an instant query.
async fn vector(client: &Client, query: &str) -> Value {
    let data = data(client, "query", query).await;
    let series = data["result"].as_array().unwrap().iter();
    series
        .map(|it| json!([it["metric"], it["value"][1]]))
        .collect()
}

fn tally_of(script: &str, arguments: &[&str]) -> BTreeMap<String, f64> {
    let report = python_with(&[("PYTHONDONTWRITEBYTECODE", "1")], script, arguments);
    println!("{report}");
    serde_json::from_str(report.lines().last().unwrap()).unwrap()
}

fn compare_with_the_evaluator(bed: &Bed, seed: u64) {
    let seed = std::env::var("STRATUM_FUZZ_SEED").unwrap_or(seed.to_string());
    let requests = std::env::var("STRATUM_FUZZ_QUERIES").unwrap_or("600".into());
    let tally = tally_of("logql_fuzz.py", &[bed.client(0).url(), &seed, &requests]);
    assert_eq!((tally["wrong"], tally["refused"]), (0.0, 0.0));
    // Or the comparison would say little.
    assert!(tally["not_empty"] * 2.0 > tally["requests"]);
}

#[tokio::test]
async fn answers_equal_those_of_the_reference_evaluator() {
    compare_with_the_evaluator(&Bed::single().await, 0);
}

#[tokio::test]
async fn so_they_do_when_peers_share_the_scans() {
    let nodes = ["all", "query", "query"].map(|it| node(it).flag("fan-out-above", "0"));
    compare_with_the_evaluator(&Bed::start(nodes).await, 1);
}

#[tokio::test]
async fn nearly_all_public_queries_are_answered() {
    let Some(folder) = real_data::path("logql") else {
        return;
    };
    let bed = Bed::single().await;
    let tally = tally_of(
        "logql_public.py",
        &[bed.client(0).url(), folder.to_str().unwrap()],
    );
    assert!(tally["share"] >= 0.95);
    assert_eq!(tally["accepted_invalid"], 0.0);
}

#[tokio::test]
async fn the_clients_of_perses_and_myunisoft_work() {
    let bed = Bed::start([node("all"), node("ingest,query")]).await;
    let script = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/e2e/loki/clients.mjs");
    let mut command = Command::new(on_path("node"));
    // No proxy of the caller's may reach it.
    let output = command
        .env_clear()
        .arg(script)
        .arg(bed.client(1).url())
        .output();
    let output = output.unwrap();
    assert!(
        output.status.success(),
        "{}",
        String::from_utf8_lossy(&output.stderr)
    );
}

#[tokio::test]
async fn what_grafana_sends_by_itself_is_answered() {
    let (bed, time) = (Bed::single().await, earlier());
    let client = bed.client(0);
    let line = r#"{"level":"error","msg":"no bank"}"#;
    let values = json!([[time + 1, line, { "trace_id": "ab".repeat(16) }], [time + MINUTE, "up"]]);
    push(client, json!({ "app": "shop" }), values).await;
    assert_eq!(
        vector(client, "vector(1)+vector(1)").await,
        json!([[{}, "2"]])
    );

    let [start, end] = [time, time + 2 * MINUTE].map(|it| it.to_string());
    let ask = async |query: &str| {
        let parameters = [
            ("query", query),
            ("start", &start),
            ("end", &end),
            ("step", "60000ms"),
        ];
        let request = request(client, "query_range", &parameters);
        let request = request.header("X-Loki-Response-Encoding-Flags", "categorize-labels");
        call(request).await.1["data"].take()
    };
    let volume = r#"sum by (level, detected_level) (count_over_time({app="shop", __stream_shard__=""} |= `` | json | drop __error__ [1m]))"#;
    let point = json!([[(time + MINUTE) / SECOND, "1"]]);
    assert_eq!(
        ask(volume).await["result"],
        json!([
            { "metric": { "detected_level": "error", "level": "error" }, "values": point },
            { "metric": { "detected_level": "unknown" }, "values": point },
        ])
    );

    let of_trace = format!(
        r#"{{service_name="shop"}} | trace_id="{}" | json msg"#,
        "ab".repeat(16)
    );
    let data = ask(&of_trace).await;
    let fields = Vec::from_iter(data.as_object().unwrap().keys());
    assert_eq!(fields, ["resultType", "encodingFlags", "result", "stats"]);
    let labels = json!({
        "structuredMetadata": { "detected_level": "error", "trace_id": "ab".repeat(16) },
        "parsed": { "msg": "no bank" },
    });
    let values = json!([[(time + 1).to_string(), line, labels]]);
    assert_eq!(
        data["result"],
        json!([{ "stream": { "app": "shop", "service_name": "shop" }, "values": values }])
    );
}

#[tokio::test]
async fn the_largest_queries_are_answered_and_larger_ones_refused() {
    let nodes = ["all", "query"].map(|it| node(it).flag("fan-out-above", "0"));
    let bed = Bed::start(nodes).await;
    push(
        bed.client(0),
        json!({ "a": "b" }),
        json!([[earlier(), "x=1"]]),
    )
    .await;
    let nested = |before: &str, depth| {
        let filter = format!(
            r#"{}a="b"{}"#,
            r#"(a="c" or a="b" and "#.repeat(depth),
            ")".repeat(depth)
        );
        format!(r#"{{a="b"}} {before} | {filter}"#)
    };
    let ranges = |count| vec![r#"sum(rate({a="b"}[2h]))"#; count].join("+");
    let doubling = |count| {
        format!(
            r#"{{a="b"}}{}"#,
            r#"|line_format "{{__line__}}{{__line__}}""#.repeat(count)
        )
    };
    let template = |depth| {
        format!(
            r#"{{a="b"}} | line_format `{{{{{}.a{}}}}}`"#,
            "(".repeat(depth),
            ")".repeat(depth)
        )
    };
    for (largest, larger, complaint) in [
        (nested("", 20), nested("", 21), "nest over 20"),
        (nested("| logfmt", 20), "(".repeat(1999), "nest over 20"),
        (ranges(32), ranges(33), "over 32 ranges"),
        (
            ["2"; 128].join("^"),
            ["2"; 129].join("^"),
            "over 128 operands",
        ),
        (doubling(18), doubling(60), "over 16 MiB"),
        (template(32), template(50_000), "nests over 32"),
        (
            r#"{a="b"}"#.to_owned() + &"|json".repeat(990),
            "1 ".repeat(2001),
            "over 2000 tokens",
        ),
        (
            format!(r#"{{a="{}"}}"#, "b".repeat(131_000)),
            " ".repeat(200_000),
            "over 128 KiB",
        ),
    ] {
        for (query, expected) in [(largest, 200), (larger, 400)] {
            let form = url::form_urlencoded::Serializer::new(String::new())
                .extend_pairs([("query", &*query), ("since", "2h")])
                .finish();
            let request = bed.client(0).post("/loki/api/v1/query_range").body(form);
            let (status, reply) =
                call(request.header("content-type", "application/x-www-form-urlencoded")).await;
            let message = reply["message"].as_str().unwrap_or(complaint);
            assert!(
                status == expected && message.contains(complaint),
                "{query:.80}: {status} {message}"
            );
        }
    }
}
