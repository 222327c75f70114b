//! Requests through the routes of a whole node in memory.

mod audit;
mod bounds;
mod clients;
mod mutes;
mod reruns;
mod search;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use axum::body::Body;
use bytes::Bytes;
use futures::TryStreamExt;
use opentelemetry_proto::tonic::{
    collector::trace::v1::ExportTraceServiceResponse,
    trace::v1::{ResourceSpans, ScopeSpans, Span, TracesData},
};
use prost::Message;
use serde_json::{Value as Json, json};
use stratum_catalog::Catalog;
use stratum_http::{Parts, access::Gate};
use stratum_model::Kind;
use stratum_store::{Store, faulty::FaultyStore};
use tonic_types::StatusExt;

use crate::{testing::*, *};

static ANYONE: std::sync::LazyLock<stratum_http::access::Principal> =
    std::sync::LazyLock::new(Default::default);

#[tokio::test]
async fn a_request_is_the_same_over_any_transport_but_not_under_another_key() {
    let node = ready_node().await;
    let request = two_spans(&node);
    let over_http = send(&node, "POST /v1/traces", &[PROTOBUF], request.clone()).await;
    let partial = ExportTraceServiceResponse::decode(&*over_http.body)
        .unwrap()
        .partial_success
        .unwrap();
    assert_eq!(partial.rejected_spans, 1);

    let compressed = framed(true, &zstd::encode_all(&*request, 1).unwrap());
    let over_grpc = send(&node, GRPC_SPANS, &[("grpc-encoding", "zstd")], compressed).await;
    assert_eq!(over_grpc.headers["grpc-status"], "0");
    assert_eq!(over_grpc.body, framed(false, &over_http.body));
    assert_eq!(
        rows(&node, "SELECT count(*) FROM spans").await,
        json!([[1]])
    );

    send(
        &node,
        "POST /v1/traces",
        &[PROTOBUF, ("idempotency-key", "again")],
        request,
    )
    .await;
    assert_eq!(
        rows(&node, "SELECT count(*) FROM spans").await,
        json!([[2]])
    );
}

#[tokio::test]
async fn json_is_answered_in_json() {
    let node = ready_node().await;
    let records = json!([{ "body": { "stringValue": "hello" } }, { "timeUnixNano": "1" }]);
    let request = json!({ "resourceLogs": [{ "scopeLogs": [{ "logRecords": records }] }] });
    let reply = send(&node, "POST /v1/logs", &[JSON], request.to_string()).await;
    assert_eq!(reply.json()["partialSuccess"]["rejectedLogRecords"], "1");
    assert_eq!(
        rows(&node, "SELECT service, body FROM logs").await,
        json!([["unknown_service", "hello"]])
    );
    assert_eq!(
        send(&node, "POST /v1/logs", &[JSON], "{}").await.json(),
        json!({})
    );
    assert_eq!(
        send(&node, "POST /v1/logs", &[JSON], "{").await.json()["code"],
        3
    );
}

#[tokio::test]
async fn every_record_of_a_large_request_keeps_its_resource() {
    let node = ready_node().await;
    let group = |service| {
        let resource = json!({ "attributes": [{ "key": "service.name", "value": { "stringValue": service } }] });
        let records = vec![json!({ "body": { "stringValue": "x".repeat(100_000) } }); 60];
        json!({ "scopeLogs": [{ "logRecords": records }], "resource": resource })
    };
    send(
        &node,
        "POST /v1/logs",
        &[JSON],
        json!({ "resourceLogs": [group("a"), group("b")] }).to_string(),
    )
    .await;
    let counts = rows(
        &node,
        "SELECT service, count(*) FROM logs GROUP BY 1 ORDER BY 1",
    )
    .await;
    assert_eq!(counts, json!([["a", 60], ["b", 60]]));
}

#[tokio::test]
async fn bad_requests_get_their_status_and_store_nothing() {
    let node = ready_node().await;
    let check = async |line, headers: &[_], body: &[u8], status| {
        assert_eq!(
            send(&node, line, headers, body.to_vec()).await.status,
            status,
            "{line} {headers:?}"
        );
    };
    let (good, bomb) = (
        two_spans(&node),
        zstd::encode_all(&vec![0; 65 << 20][..], 1).unwrap(),
    );
    check(
        "POST /v1/traces",
        &[PROTOBUF],
        &[&good[..], b"\xff"].concat(),
        400,
    )
    .await;
    check(
        "POST /v1/traces",
        &[PROTOBUF, ("content-encoding", "gzip")],
        &good,
        400,
    )
    .await;
    check(
        "POST /v1/traces",
        &[PROTOBUF, ("content-encoding", "zstd")],
        &bomb,
        413,
    )
    .await;
    check(
        "POST /v1/traces",
        &[PROTOBUF, ("content-encoding", "br")],
        &good,
        415,
    )
    .await;
    check("POST /v1/traces", &[], &good, 415).await;
    check("POST /api/v1/sql", &[], b"SELECT 1", 400).await;
    check(
        "POST /api/v1/sql",
        &[],
        br#"{"sql": "SELECT nothing FROM logs"}"#,
        400,
    )
    .await;
    check("PUT /api/v1/retention", &[], br#"{"retention": "0s"}"#, 400).await;
    check("GET /api/traces/xyz", &[], b"", 400).await;
    let two_messages = framed(false, &good).repeat(2);
    assert_eq!(
        send(&node, GRPC_SPANS, &[], two_messages).await.headers["grpc-status"],
        "3"
    );
    assert_eq!(
        rows(&node, "SELECT count(*) FROM spans").await,
        json!([[0]])
    );
}

#[tokio::test]
async fn a_forwarder_is_told_to_keep_a_request_that_is_too_large() {
    let node = ready_node().await;
    for (is_acknowledged, code) in [("false", "8"), ("true", "14")] {
        let headers = [("stratum-acknowledged", is_acknowledged)];
        let too_large = framed(false, &vec![0; (64 << 20) + 1]);
        let reply = send(&node, GRPC_SPANS, &headers, too_large).await;
        assert_eq!(reply.headers["grpc-status"], code);
    }
}

#[tokio::test]
async fn a_node_that_cannot_serve_asks_for_a_retry() {
    let roleless = AppState::new(Gate::for_this_machine(), String::new);
    roleless.open(
        Parts {
            library: stratum_saved::Library::new(Store::in_memory().raw()).into(),
            catalog: Catalog::for_tests(Store::in_memory()).await,
            ingester: None,
        },
        None,
    );
    for (node, ready) in [
        (AppState::new(Gate::for_this_machine(), String::new), 503),
        (roleless, 200),
    ] {
        assert_eq!(send(&node, "GET /ready", &[], "").await.status, ready);
        for line in ["POST /v1/logs", "POST /api/v1/sql", "GET /api/services"] {
            let reply = send(&node, line, &[JSON], r#"{"sql": "SELECT 1"}"#).await;
            assert_eq!(
                (reply.status, &reply.headers["retry-after"]),
                (503, &2.into()),
                "{line}"
            );
        }
        let status =
            tonic::Status::from_header_map(&send(&node, GRPC_SPANS, &[], "").await.headers)
                .unwrap();
        assert_eq!(status.code(), tonic::Code::Unavailable);
        assert!(status.get_details_retry_info().is_some());
    }
}

#[tokio::test]
async fn a_trace_is_found_by_every_route() {
    let node = ready_node().await;
    send(&node, "POST /v1/traces", &[PROTOBUF], two_spans(&node)).await;
    let check = async |line, pointer, expected: &str| {
        let reply = send(&node, line, &[], "").await;
        assert_eq!(
            reply.json().pointer(pointer),
            Some(&json!(expected)),
            "{line}"
        );
        assert!(reply.headers.contains_key("stratum-snapshot"));
    };
    let id = "0000000000000001";
    check("GET /api/traces/1", "/data/0/traceID", id).await;
    check("GET /api/traces?traceID=9&traceID=1", "/data/0/traceID", id).await;
    check(
        "GET /api/traces?service=unknown_service",
        "/data/0/traceID",
        id,
    )
    .await;
    check(
        "GET /api/v3/traces/1",
        "/result/resourceSpans/0/scopeSpans/0/spans/0/spanId",
        "0202020202020202",
    )
    .await;
    check("GET /api/services", "/data/0", "unknown_service").await;
    check("GET /api/traces/9", "/errors/0/msg", "trace not found").await;
}

#[tokio::test]
async fn a_node_whose_clock_is_wrong_finds_the_last_minutes_by_every_route() {
    let bucket = FaultyStore::with_clock_behind(Duration::from_hours(7 * 24));
    let node = ready_node_on(Store::from_object_store(Arc::new(bucket))).await;
    send(&node, "POST /v1/traces", &[PROTOBUF], two_spans(&node)).await;
    assert_eq!(
        rows(
            &node,
            "SELECT count(*) FROM spans WHERE time > now() - INTERVAL '5 minutes'"
        )
        .await,
        json!([[1]])
    );
    let ask = async |line, body: Json| send(&node, line, &[], body.to_string()).await.json();
    let traces = ask("GET /api/traces?lookback=5m", json!({})).await;
    assert_eq!(traces["data"].as_array().unwrap().len(), 1);
    let page = ask("POST /api/v1/search", json!({ "signal": "spans" })).await;
    assert_eq!(page["rows"].as_array().unwrap().len(), 1);
    let histogram = ask(
        "POST /api/v1/search/histogram",
        json!({ "signal": "spans", "from": "now-5m" }),
    )
    .await;
    assert_eq!(histogram["total"], 1);
}

#[tokio::test]
async fn a_search_says_when_it_is_partial_or_stale_and_a_tail_never_skips() {
    let store = Store::in_memory();
    let node = ready_node_on(store.clone()).await;
    send(&node, "POST /v1/traces", &[PROTOBUF], two_spans(&node)).await;
    let lost: Vec<_> = store.list(Kind::Data).try_collect().await.unwrap();
    store.delete(&lost).await.unwrap();
    let ask = async |line| {
        let reply = send(
            &node,
            line,
            &[],
            r#"{"signal": "spans", "allow_partial": true, "after": 1, "wait_ms": 0}"#,
        )
        .await;
        json!([reply.status, reply.json()["partial"], reply.json()["stale"]])
    };
    assert_eq!(ask("POST /api/v1/search").await, json!([200, true, false]));
    assert_eq!(
        ask("POST /api/v1/search/tail").await,
        json!([503, null, null])
    );
    node.catalog().unwrap().shutdown().await;
    assert_eq!(ask("POST /api/v1/search").await, json!([200, true, true]));
}

#[tokio::test]
async fn a_search_does_not_trust_the_clock_of_a_node_that_has_found_no_leader_yet() {
    let store = Store::from_object_store(Arc::new(FaultyStore::with_clock_behind(
        Duration::from_hours(7 * 24),
    )));
    let before = ready_node_on(store.clone()).await;
    send(&before, "POST /v1/traces", &[PROTOBUF], two_spans(&before)).await;
    before.catalog().unwrap().shutdown().await;

    let catalog = Catalog::start(store.clone(), Default::default(), Default::default())
        .await
        .unwrap();
    assert!(catalog.clock().is_err());
    let search = json!({ "signal": "spans", "from": "now-1h" }).to_string();
    let page = send(
        &node_with(catalog, store),
        "POST /api/v1/search",
        &[],
        search,
    )
    .await
    .json();
    assert_eq!(page["rows"].as_array().map(Vec::len), Some(1), "{page}");
}

#[tokio::test]
async fn every_route_is_described() {
    let node = ready_node().await;
    let description = send(&node, "GET /api/v1/openapi.json", &[], "")
        .await
        .json();
    let described = description["paths"].as_object().unwrap();
    // A router cannot list its paths, but it prints them. The ones of its fallback are private.
    let printed = format!("{:?}", routes::declared(&node).http);
    let routed = printed
        .split('"')
        .filter(|text| text.starts_with('/') && *text != "/" && !text.contains("__private"));
    assert_eq!(
        BTreeSet::from_iter(routed),
        described.keys().map(String::as_str).collect()
    );

    for (path, operations) in described {
        let refusal = send(&node, &format!("TRACE {path}"), &[], "").await;
        let allowed = refusal.headers["allow"].to_str().unwrap().to_lowercase();
        let allowed: BTreeSet<_> = allowed
            .split(',')
            .filter(|method| *method != "head")
            .collect();
        assert_eq!(
            allowed,
            operations
                .as_object()
                .unwrap()
                .keys()
                .map(String::as_str)
                .collect(),
            "{path}"
        );
    }
}

#[tokio::test]
async fn a_flight_call_whose_body_never_ends_is_refused() {
    let node = ready_node().await;
    tokio::time::pause();
    let endless = Body::from_stream(futures::stream::pending::<std::io::Result<Bytes>>());
    let line = "POST /arrow.flight.protocol.FlightService/GetFlightInfo";
    let call = send(
        &node,
        line,
        &[("content-type", "application/grpc")],
        endless,
    );
    let reply = tokio::time::timeout(Duration::from_secs(31), call).await;
    let status = tonic::Status::from_header_map(&reply.expect("it ends").headers).unwrap();
    assert_eq!(status.code(), tonic::Code::InvalidArgument, "{status}");
}

#[tokio::test]
async fn an_export_that_stalls_or_trickles_is_refused_after_a_minute() {
    let node = ready_node().await;
    tokio::time::pause();
    for pause in [5, 500].map(Duration::from_secs) {
        let bytes = futures::stream::unfold((), move |()| async move {
            tokio::time::sleep(pause).await;
            Some((std::io::Result::Ok(" "), ()))
        });
        let json = [("content-type", "application/json")];
        let call = send(&node, "POST /v1/logs", &json, Body::from_stream(bytes));
        let reply = tokio::time::timeout(Duration::from_secs(61), call).await;
        assert_eq!(reply.expect("it ends").status, 503);
    }
}

#[tokio::test]
async fn dependencies_are_exact_beside_a_burst_that_is_outside_the_range() {
    let node = ready_node().await;
    let now_ms = node.catalog().unwrap().clock().unwrap().now as u64 / 1_000_000;
    let minute_ms = now_ms / 60_000 * 60_000 - 60_000;
    for trace in 1..=11 {
        let (count, start_ms) = match trace {
            11 => (1000, minute_ms + 3000),
            _ => (50_000, minute_ms),
        };
        let span = |id: u64| Span {
            trace_id: vec![trace; 16],
            span_id: id.to_be_bytes().into(),
            parent_span_id: (id - 1).to_be_bytes().into(),
            start_time_unix_nano: start_ms * 1_000_000,
            ..Span::default()
        };
        let scope_spans = vec![ScopeSpans {
            spans: (1..=count).map(span).collect(),
            ..ScopeSpans::default()
        }];
        let resource_spans = vec![ResourceSpans {
            scope_spans,
            ..ResourceSpans::default()
        }];
        let export = TracesData { resource_spans }.encode_to_vec();
        let reply = send(&node, "POST /v1/traces", &[PROTOBUF], export).await;
        assert_eq!(reply.status, 200);
    }
    let end_ms = minute_ms + 4000;
    let line = format!("GET /api/dependencies?endTs={end_ms}&lookback=2000");
    let reply = send(&node, &line, &[], "").await;
    assert_eq!(reply.headers.get("stratum-sampled"), None);
    assert_eq!(reply.json()["data"][0]["callCount"], 999);
}
