//! Jaeger itself is fed the same spans as Stratum, and both are asked the same.

mod corpus;
mod unordered;

use serde_json::{Value, json};
use stratum_lab::client::{Client, Export};
use stratum_lab::cluster::Port;
use tempfile::TempDir;

use self::corpus::{Corpus, LONG_ID};
use self::unordered::{differences, normalise};
use super::{Daemon, tool};
use crate::bed::{Bed, eventually, node};
use crate::records::{DAY, SECOND, now, trace_id};
use crate::trainticket;

struct Pair {
    bed: Bed,
    jaeger: Client,
    _jaeger: (Daemon, TempDir, [Port; 3]),
}

impl Pair {
    async fn fed(exports: impl IntoIterator<Item = Export>) -> Self {
        let (folder, ports) = (
            TempDir::new().unwrap(),
            [(); 3].map(|()| Port::reserve().unwrap()),
        );
        let [otlp, http, grpc] = ports
            .each_ref()
            .map(|port| json!({ "endpoint": port.address() }));
        // With no batching, so that what Jaeger has acknowledged is there.
        let pipeline = json!({ "receivers": ["otlp"], "exporters": ["jaeger_storage_exporter"] });
        let config = json!({
            "receivers": { "otlp": { "protocols": { "http": otlp } } },
            "exporters": { "jaeger_storage_exporter": { "trace_storage": "memory" } },
            "extensions": {
                "jaeger_storage": { "backends": { "memory": { "memory": { "max_traces": 100_000 } } } },
                "jaeger_query": { "storage": { "traces": "memory" }, "http": http, "grpc": grpc },
            },
            "service": {
                "extensions": ["jaeger_storage", "jaeger_query"],
                "pipelines": { "traces": pipeline },
                "telemetry": { "metrics": { "level": "none" }, "logs": { "level": "warn" } },
            },
        });
        let (mut command, path) = (tool("jaeger"), folder.path().join("config.yaml"));
        std::fs::write(&path, config.to_string()).unwrap();
        // Or it would send traces of itself to whatever has OTLP's usual port.
        command
            .arg("--config")
            .arg(path)
            .env("OTEL_TRACES_SAMPLER", "always_off");
        let mut daemon = Daemon::start(command, folder.path());
        let [receiver, jaeger, _] = ports
            .each_ref()
            .map(|port| Client::new(&format!("http://{}", port.address())));
        let listens = async || {
            daemon.assert_running();
            receiver.get("/").send().await.is_ok()
        };
        eventually("Jaeger listens", listens, |listens| *listens).await;

        let bed = Bed::start([node("all").flag("retention", "36500d")]).await;
        for export in exports {
            receiver.send(&export).await.unwrap();
            bed.store(&export).await;
        }
        Self {
            bed,
            jaeger,
            _jaeger: (daemon, folder, ports),
        }
    }

    /// Ours, then Jaeger's.
    async fn answers(&self, path: &str) -> [Value; 2] {
        let ask = async |client: &Client| {
            let response = client.get(path).send().await.unwrap();
            let status = response.status().as_u16();
            json!({ "status": status, "body": normalise(response.json().await.unwrap_or_default()) })
        };
        [ask(self.bed.client(0)).await, ask(&self.jaeger).await]
    }

    async fn assert_same(&self, paths: impl IntoIterator<Item = String>) {
        let mut found = Vec::new();
        for path in paths {
            let [ours, theirs] = self.answers(&path).await;
            assert_eq!(theirs["status"], 200, "{path}: {theirs}");
            found.extend(differences(&path, &ours, &theirs));
        }
        assert!(
            found.is_empty(),
            "{} differences:\n{}",
            found.len(),
            found[..found.len().min(60)].join("\n")
        );
    }
}

fn corpus() -> Corpus {
    Corpus {
        start: now() / SECOND * SECOND - DAY,
    }
}

#[tokio::test]
async fn traces_and_names_are_the_same() {
    let corpus = corpus();
    let pair = Pair::fed(corpus.agreed()).await;
    let traces = [1, 2, LONG_ID, 4].map(trace_id).into_iter();
    let traces = traces.flat_map(|id| {
        [
            format!("/api/traces/{id}"),
            format!("/api/v3/traces/{id}?raw_traces=true"),
        ]
    });
    let others = [
        "/api/traces/1",
        "/api/traces?traceID=1&traceID=2",
        "/api/traces?traceID=1&traceID=99",
        "/api/services",
        "/api/services/shop/operations",
        "/api/services/the%20bank%2F%C3%A9/operations",
        "/api/operations?service=shop",
        "/api/operations?service=shop&spanKind=server",
        "/api/operations?service=unknown",
        "/api/dependencies?lookback=172800000",
        "/api/dependencies?lookback=172800000&service=the%20bank%2F%C3%A9",
        "/api/dependencies?lookback=1000&endTs=2000",
        "/api/v3/services",
        "/api/v3/operations?service=shop",
        "/api/v3/operations?service=shop&span_kind=server",
        "/api/v3/operations?service=unknown",
    ];
    pair.assert_same(traces.chain(others.map(str::to_owned)))
        .await;
}

#[tokio::test]
async fn searches_are_the_same() {
    let corpus = corpus();
    let pair = Pair::fed(corpus.agreed()).await;
    let micros = |seconds| (corpus.start + seconds * SECOND) / 1000;
    let conditions = [
        "",
        "limit=2",
        "operation=pay",
        "operation=unknown",
        "minDuration=2ms",
        "maxDuration=1us",
        "minDuration=1.5ms&maxDuration=4ms",
        "tag=url:http://a/%C3%A9%3Fb=<c>",
        "tag=zone:b&tag=cents:-1250",
        r#"tags={"ratio":"0.25","flag":"false","whole":"3"}"#,
        "tag=card:visa",
        "tag=event:own",
        &format!("start={}&end={}", micros(2), micros(3) - 1),
        &format!("start={}", micros(50)),
    ];
    let time = |seconds| crate::records::rfc3339(corpus.start + seconds * SECOND);
    let range = format!(
        "query.start_time_min={}&query.start_time_max={}",
        time(0),
        time(500)
    );
    let newer = [
        "query.num_traces=9",
        "query.num_traces=1&query.operation_name=pay&query.duration_max=3ms",
    ]
    .map(|more| {
        format!("/api/v3/traces?query.service_name=shop&query.raw_traces=true&{range}&{more}")
    });
    pair.assert_same(
        conditions
            .map(|more| format!("/api/traces?service=shop&{more}"))
            .into_iter()
            .chain(newer),
    )
    .await;
}

#[tokio::test]
async fn real_traces_are_the_same() {
    let Some((exports, ids)) = trainticket::traces() else {
        return;
    };
    let traces = ids.iter().flat_map(|id| {
        [
            format!("/api/traces/{id}"),
            format!("/api/v3/traces/{id}?raw_traces=true"),
        ]
    });
    let others = ["/api/services", "/api/dependencies?lookback=1000000000000"].map(str::to_owned);
    Pair::fed(exports)
        .await
        .assert_same(traces.chain(others))
        .await;
}

#[tokio::test]
async fn failures_have_the_same_status_and_envelope() {
    let pair = Pair::fed([]).await;
    // Jaeger's own UI has come to need the list.
    let bodies = pair
        .answers("/api/v3/services")
        .await
        .map(|it| it["body"].clone());
    assert_eq!(bodies, [json!({ "services": [] }), json!({})]);
    let range =
        "query.start_time_min=2020-01-01T00:00:00Z&query.start_time_max=2020-01-02T00:00:00Z";
    for path in [
        "/api/traces/99",
        "/api/traces/not-hex",
        "/api/traces?service=a&start=today",
        "/api/traces?service=a&tags=[",
        "/api/traces?service=a&minDuration=2s&maxDuration=1s",
        "/api/operations",
        "/api/v3/traces/99",
        "/api/v3/traces?query.service_name=a",
        &format!("/api/v3/traces?query.service_name=a&query.num_traces=1&{range}"),
    ] {
        let summary = |answer: Value| {
            let body = &answer["body"];
            // Version 3 has another envelope, which is a deliberate difference. So is the wording.
            let envelope = json!([
                body["data"],
                body["total"],
                body["limit"],
                body["offset"],
                body["errors"][0]["code"]
            ]);
            (
                answer["status"].clone(),
                (!path.contains("/v3/")).then_some(envelope),
            )
        };
        let [ours, theirs] = pair.answers(path).await.map(summary);
        assert_eq!(ours, theirs, "{path}");
    }
}

/// Each of these is in docs/jaeger.md.
#[tokio::test]
async fn the_deliberate_differences() {
    let pair = Pair::fed(corpus().disputed()).await;
    let [ours, theirs] = pair.answers("/api/traces?service=odd&tag=why:slow").await;
    for found in [ours, theirs] {
        assert_eq!(found["body"]["data"][0]["spans"][0]["operationName"], "odd");
    }
    let span = |field| format!("/body/data/0/spans/0/{field}");
    let warning = span("warnings/0");
    // The request, a place in the answer, and what each has there. A text need only start so.
    for (path, at, ours, theirs) in [
        (
            "/api/traces/b",
            &*span("tags/0/value"),
            json!(16_909_060),
            json!("1.2.3.4"),
        ),
        (
            "/api/traces/c",
            &span("tags/0/key"),
            json!("telemetry.sdk.name"),
            json!(null),
        ),
        (
            "/api/traces/d",
            &span("tags/0/value"),
            json!(r#"{"b":"","a":"<"}"#),
            json!(r#"{"a":"\u003c","b":""}"#),
        ),
        (
            "/api/traces/e",
            &warning,
            json!(null),
            json!("Negative duration"),
        ),
        (
            "/api/traces/f",
            "/body/data/0/spans/1/warnings/0",
            json!("duplicate span IDs"),
            json!(null),
        ),
        (
            "/api/traces/10",
            &warning,
            json!(null),
            json!("Invalid span reference"),
        ),
        ("/api/traces/11", "/status", json!(200), json!(500)),
        (
            "/api/traces/13",
            "/body/data/0/spans/1/spanID",
            json!("0000000000000001"),
            json!("0000000000000002"),
        ),
        (
            "/api/traces/14",
            &span("processID/serviceName"),
            json!("unknown_service"),
            json!("missing-service-name"),
        ),
        (
            "/api/traces?service=odd&operation=none&servce=other",
            "/status",
            json!(400),
            json!(200),
        ),
        (
            "/api/traces?service=odd&tag=error:true",
            &span("operationName"),
            json!("odd"),
            json!(null),
        ),
        (
            "/api/traces?service=odd&tag=span.kind:client",
            &span("operationName"),
            json!("odd"),
            json!(null),
        ),
        (
            "/api/services/unknown/operations",
            "/body/data",
            json!([]),
            json!(null),
        ),
        ("/api/traces?limit=1", "/status", json!(200), json!(400)),
        (
            "/api/v3/traces/99",
            "/body/error/httpCode",
            json!(null),
            json!(404),
        ),
    ] {
        for (answer, expected) in pair.answers(path).await.iter().zip([ours, theirs]) {
            let found = answer.pointer(at).unwrap_or(&Value::Null);
            let starts_so = found
                .as_str()
                .zip(expected.as_str())
                .is_some_and(|(all, start)| all.starts_with(start));
            assert!(
                starts_so || *found == expected,
                "{path} {at}: {found} in place of {expected}"
            );
        }
    }
}
