//! Keys and their scopes.

use reqwest::Method;
use serde_json::json;

use super::{KeyFile, client, status};
use crate::bed::{Bed, eventually, status_of};
use crate::records::{now, numbered};

const GRPC_CALLS: [&str; 3] = [
    "/opentelemetry.proto.collector.logs.v1.LogsService/Export",
    "/opentelemetry.proto.collector.trace.v1.TraceService/Export",
    "/arrow.flight.protocol.FlightService/method",
];

fn is_for_writers(path: &str) -> bool {
    let starts = [
        "/v1/",
        "/api/v1/lines",
        "/loki/api/v1/push",
        "/lenient/loki/api/v1/push",
        "/otlp/",
        "/elasticsearch",
        "/_",
        "/index/_bulk",
        "/trace/_bulk",
    ];
    starts.iter().any(|it| path.starts_with(it))
}

async fn export(bed: &Bed, node: usize, key: &str) -> u16 {
    let request = bed.client(node).post("/v1/logs");
    status(request.bearer_auth(key).json(&json!({}))).await
}

#[tokio::test]
async fn every_route_needs_a_key_with_its_scope() {
    let keys = KeyFile::new();
    let [write, read, edit, admin, metrics] =
        ["write", "read", "edit", "admin", "metrics"].map(|scope| keys.add("acme", scope));
    let bed = Bed::start([keys.node("all")]).await;
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let ask = async |method: &Method, path: &str, key: &str| {
        let request = http.request(method.clone(), format!("{}{path}", bed.client(0).url()));
        status(if key.is_empty() {
            request
        } else {
            request.bearer_auth(key)
        })
        .await
    };

    // The description has every route, wherever it is declared.
    let description = http.get(format!("{}/api/v1/openapi.json", bed.client(0).url()));
    let description = description.bearer_auth(&read).send().await.unwrap();
    let description: serde_json::Value = description.json().await.unwrap();
    let described = description["paths"].as_object().unwrap().keys();
    let paths = Vec::from_iter(described.map(|path| path.replace(['{', '}'], "")));
    assert!(paths.len() >= 19, "{paths:?}");
    for path in paths.iter().filter(|path| *path != "/ready") {
        for method in [
            Method::GET,
            Method::HEAD,
            Method::POST,
            Method::PUT,
            Method::DELETE,
        ] {
            assert_eq!(ask(&method, path, "").await, 401, "{method} {path}");
            assert_eq!(ask(&method, path, &read[1..]).await, 401, "{method} {path}");
            assert_eq!(
                ask(&method, path, &write).await != 403,
                is_for_writers(path),
                "{method} {path}"
            );
        }
    }
    for (method, path, allowed) in [
        (Method::POST, "/v1/logs", &[&write][..]),
        (Method::POST, "/api/v1/sql", &[&read]),
        (Method::POST, "/api/v1/search/fields", &[&read]),
        (Method::GET, "/api/services", &[&read]),
        (Method::GET, "/api/v1/status", &[&read, &admin]),
        (Method::PUT, "/api/v1/retention", &[&admin]),
        (Method::GET, "/api/v1/masking", &[&admin]),
        (Method::PUT, "/api/v1/masking", &[&admin]),
        (Method::GET, "/api/v1/saved/searches", &[&read, &edit]),
        (Method::PUT, "/api/v1/saved/alerts/a", &[&edit]),
        (Method::DELETE, "/api/v1/saved/dashboards/a", &[&edit]),
        (Method::GET, "/api/v1/alerts", &[&read]),
        (Method::GET, "/metrics", &[&metrics, &admin]),
    ] {
        for key in [&write, &read, &edit, &admin, &metrics] {
            assert_eq!(
                ask(&method, path, key).await != 403,
                allowed.contains(&key),
                "{method} {path}"
            );
        }
    }

    let grpc = reqwest::Client::builder()
        .no_proxy()
        .http2_prior_knowledge()
        .build()
        .unwrap();
    for path in GRPC_CALLS {
        let (right, wrong) = if path.ends_with("/Export") {
            (&write, &read)
        } else {
            (&read, &write)
        };
        let code = async |key: &str| {
            let call = grpc
                .post(format!("http://{}{path}", bed.cluster.nodes[0].grpc()))
                .bearer_auth(key);
            let reply = call
                .header("content-type", "application/grpc")
                .body(vec![0; 5])
                .send()
                .await
                .unwrap();
            tonic::Status::from_header_map(reply.headers())
                .map_or(tonic::Code::Ok, |status| status.code())
        };
        assert_eq!(code("guess").await, tonic::Code::Unauthenticated, "{path}");
        assert_eq!(code(wrong).await, tonic::Code::PermissionDenied, "{path}");
        assert!(
            [tonic::Code::Ok, tonic::Code::Unimplemented].contains(&code(right).await),
            "{path}"
        );
    }

    // Too large for the sockets' buffers, so the refusal arrives only if the node reads the request
    // to its end.
    assert_eq!(
        status_of(bed.client(0).send(&numbered(now(), 0..500_000)).await),
        401
    );
    assert_eq!(
        json!(
            client(&bed, 0, &read)
                .sql("SELECT count(*) FROM logs")
                .await
                .unwrap()
                .rows
        ),
        json!([[0]])
    );
}

#[tokio::test]
async fn keys_are_added_and_revoked_without_a_restart() {
    let keys = KeyFile::new();
    let first = keys.add("acme", "read,admin");
    let bed = Bed::start([keys.node("all")]).await;
    let ask = async |key: &str| status_of(client(&bed, 0, key).sql("SELECT 1").await);
    let only_first = std::fs::read(keys.path()).unwrap();

    let second = keys.add("acme", "read");
    eventually(
        "the new key works",
        async || ask(&second).await,
        |status| *status == 200,
    )
    .await;

    keys.append("not TOML");
    let metrics = async || client(&bed, 0, &first).metrics().await.unwrap();
    eventually("the mistake shows", metrics, |text| {
        text.contains("stratum_reload_failing{flag=\"--keys\"} 1")
    })
    .await;
    assert_eq!((ask(&second).await, ask("").await), (200, 401));

    std::fs::write(keys.path(), only_first).unwrap();
    eventually(
        "the key is revoked",
        async || ask(&second).await,
        |status| *status == 401,
    )
    .await;
    assert_eq!(ask(&first).await, 200);

    std::fs::write(keys.path(), "").unwrap();
    eventually(
        "no keys let nobody in",
        async || ask(&first).await,
        |status| *status == 401,
    )
    .await;
    assert_eq!(status_of(bed.client(0).sql("SELECT 1").await), 401);
}

/// As `program > keys.toml` leaves it, until the program has written it.
#[tokio::test]
async fn an_export_is_told_to_retry_while_the_file_of_keys_is_empty() {
    let keys = KeyFile::new();
    let key = keys.add("acme", "write");
    let bed = Bed::start([keys.node("all")]).await;
    let export = async |key: &str| export(&bed, 0, key).await;
    let whole = std::fs::read(keys.path()).unwrap();
    std::fs::write(keys.path(), "").unwrap();
    let own = async || export(&key).await;
    assert_eq!(eventually("it is refused", own, |it| *it != 200).await, 503);
    std::fs::write(keys.path(), whole).unwrap();
    assert_eq!(eventually("it is back", own, |it| *it != 503).await, 200);
    assert_eq!(export("another").await, 401);
}

#[tokio::test]
async fn an_export_is_told_to_retry_until_its_key_has_reached_the_node() {
    let (ahead, behind) = (KeyFile::new(), KeyFile::new());
    let old = behind.add("acme", "write");
    std::fs::copy(behind.path(), ahead.path()).unwrap();
    let new = ahead.add("acme", "write");
    let bed = Bed::start([ahead.node("all"), behind.node("ingest")]).await;
    let ask = async || export(&bed, 1, &new).await;
    assert_eq!(
        eventually("a peer knows it", ask, |it| *it != 401).await,
        503
    );
    assert_eq!(export(&bed, 1, "another").await, 401);

    // The peer that still has a key does not outvote its revocation.
    behind.append("revoked = true");
    let ask = async || export(&bed, 1, &old).await;
    assert_eq!(eventually("it is revoked", ask, |it| *it != 200).await, 401);

    // A key can be used as soon as it is made, however soon after another unknown one.
    for _ in 0..3 {
        let newest = ahead.add("acme", "write");
        assert_ne!(export(&bed, 0, &newest).await, 401);
    }
}

#[tokio::test]
async fn an_export_is_told_to_retry_while_its_scope_is_on_its_way_or_a_peer_is_silent() {
    let (ahead, behind) = (KeyFile::new(), KeyFile::new());
    let promoted = behind.add("acme", "read");
    let listed = std::fs::read_to_string(behind.path()).unwrap();
    std::fs::write(ahead.path(), listed.replace("read", "write")).unwrap();
    let (new, reader) = (ahead.add("acme", "write"), behind.add("acme", "read"));
    let bed = Bed::start([behind.node("all"), ahead.node("ingest")]).await;
    for (key, expected) in [(&promoted, 503), (&reader, 403)] {
        let ask = async || export(&bed, 0, key).await;
        eventually("the peer has answered", ask, |it| *it == expected).await;
    }
    bed.cluster.nodes[1].pause();
    // Until the last poll is too old to go by.
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    assert_eq!(export(&bed, 0, &new).await, 503);
}

#[tokio::test]
async fn an_export_is_told_to_retry_while_a_mistake_keeps_its_key_from_being_loaded() {
    let (keys, edited) = (KeyFile::new(), KeyFile::new());
    keys.add("acme", "write");
    let bed = Bed::start([keys.node("all")]).await;
    let new = edited.add("acme", "write");
    edited.append("[limits.acme]\nconcurent_queries = 5");
    std::fs::rename(edited.path(), keys.path()).unwrap();
    assert_eq!(export(&bed, 0, &new).await, 503);
}

#[tokio::test]
async fn a_key_is_known_by_its_sha256() {
    let keys = KeyFile::new();
    let abc = "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad";
    std::fs::write(
        keys.path(),
        format!("[[key]]\nsha256 = '{abc}'\ntenant = 'acme'\nscopes = ['read']"),
    )
    .unwrap();
    let bed = Bed::start([keys.node("all")]).await;
    assert_eq!(status_of(client(&bed, 0, "abc").sql("SELECT 1").await), 200);
    assert_eq!(status_of(client(&bed, 0, abc).sql("SELECT 1").await), 401);
}

#[tokio::test]
async fn an_export_is_told_to_retry_while_its_service_is_on_its_way() {
    let (ahead, behind) = (KeyFile::new(), KeyFile::new());
    let [widened, unchanged] =
        ["cart", "web"].map(|it| behind.add_with("acme", "write", &["--services", it]));
    let listed = std::fs::read_to_string(behind.path()).unwrap();
    std::fs::write(ahead.path(), listed.replace("cart", "*")).unwrap();
    let bed = Bed::start([behind.node("all"), ahead.node("ingest")]).await;
    let write = async |key: &str| {
        let write = bed.client(0).post("/api/v1/lines?service=pay").body("paid");
        (
            status(write.bearer_auth(key)).await,
            status_of(client(&bed, 0, key).send(&numbered(now(), 0..1)).await),
        )
    };
    let ask = async || write(&unchanged).await;
    eventually("the peer has answered", ask, |it| *it == (403, 403)).await;
    assert_eq!(write(&widened).await, (503, 503));
}

#[tokio::test]
async fn the_warning_about_a_refused_export_quotes_nothing_of_it() {
    const CARD: u64 = 4111111111111111;
    for (path, body) in [
        ("/v1/logs", json!({ "resourceLogs": CARD.to_string() })),
        ("/loki/api/v1/push", json!({ "streams": CARD })),
    ] {
        let bed = Bed::single().await;
        assert_eq!(status(bed.client(0).post(path).json(&body)).await, 400);
        let log = eventually(
            "it is logged",
            async || bed.log(0),
            |it| it.contains("malformed: not"),
        )
        .await;
        assert!(!log.contains(&CARD.to_string()), "{log}");
    }
}
