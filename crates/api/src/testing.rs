//! For tests, here and in the crates whose routes this one gathers: a whole node in memory.

use std::time::Duration;

use axum::{Router, body::Body};
use bytes::Bytes;
use http::{HeaderMap, Request, Version};
use http_body_util::BodyExt;
use opentelemetry_proto::tonic::trace::v1::{ResourceSpans, ScopeSpans, Span, TracesData};
use prost::Message;
use serde_json::{Value as Json, json};
use stratum_catalog::Catalog;
use stratum_http::{Parts, access::Gate};
use stratum_ingest::Ingester;
use stratum_query::NodeEngine;
use stratum_query_http::Queries;
use stratum_store::Store;
use tower::ServiceExt;

use crate::{routes::routes, state::AppState};

pub const GRPC_SPANS: &str = "POST /opentelemetry.proto.collector.trace.v1.TraceService/Export";
pub const GRPC: (&str, &str) = ("content-type", "application/grpc");
pub const PROTOBUF: (&str, &str) = ("content-type", "application/x-protobuf");
pub const JSON: (&str, &str) = ("content-type", "application/json; charset=utf-8");

pub async fn ready_node() -> AppState {
    ready_node_on(Store::in_memory()).await
}

pub async fn ready_node_on(store: Store) -> AppState {
    node_with(Catalog::for_tests(store.clone()).await, store)
}

pub fn node_with(catalog: Catalog, store: Store) -> AppState {
    node_that_queries_on(tokio::runtime::Handle::current(), catalog, store)
}

pub fn node_that_queries_on(
    runtime: tokio::runtime::Handle,
    catalog: Catalog,
    store: Store,
) -> AppState {
    node_of([256 << 20; 2], runtime, catalog, store)
}

pub fn node_of(
    [query_bytes, reply_bytes]: [usize; 2],
    runtime: tokio::runtime::Handle,
    catalog: Catalog,
    store: Store,
) -> AppState {
    let governor = stratum_memory::Governor::unlimited();
    governed_node(
        [query_bytes, reply_bytes],
        runtime,
        catalog,
        store,
        governor,
        None,
    )
}

pub fn governed_node(
    [query_bytes, reply_bytes]: [usize; 2],
    runtime: tokio::runtime::Handle,
    catalog: Catalog,
    store: Store,
    governor: std::sync::Arc<stratum_memory::Governor>,
    workers: Option<stratum_worker::Config>,
) -> AppState {
    let (node, memory_bytes) = (
        AppState::new(Gate::for_this_machine(), String::new),
        256 << 20,
    );
    let ingest = stratum_ingest::Config {
        flush_interval: Duration::ZERO,
        memory_bytes,
        peak_memory_bytes: 0,
        cores: 2,
    };
    let query = stratum_query::Config {
        governor,
        memory: stratum_query::Budgets::of(query_bytes),
        cores: 4,
        large_queries: None,
        standing_bytes: stratum_query::STANDING_BYTES,
        large_query_cpu: stratum_query::LARGE_QUERY_CPU,
        scan_allowance: stratum_query::SCAN_ALLOWANCE,
        cache_bytes: 0,
        window_bytes: 0,
        window_above_rows: 0,
        spill_dir: std::env::temp_dir(),
        fan_out_above_bytes: 0,
        peer_timeout: Default::default(),
        kept_footer_bytes: 0,
        workers,
        slow_query: Duration::MAX,
    };
    let engine = NodeEngine::start(catalog.clone(), store.clone(), query);
    node.open(
        Parts {
            library: stratum_saved::Library::new(Store::in_memory().raw()).into(),
            ingester: Some(Ingester::new(catalog.clone(), store, ingest)),
            catalog,
        },
        Some(Queries::new(engine, runtime, reply_bytes)),
    );
    node
}

pub struct Reply {
    pub status: u16,
    /// With the trailers.
    pub headers: HeaderMap,
    pub body: Bytes,
}

impl Reply {
    pub fn json(&self) -> Json {
        serde_json::from_slice(&self.body).unwrap()
    }
}

pub async fn send(
    node: &AppState,
    line: &str,
    headers: &[(&str, &str)],
    body: impl Into<Body>,
) -> Reply {
    let (method, path) = line.split_once(' ').unwrap();
    let request = Request::builder().method(method).uri(path);
    let request = match line == GRPC_SPANS || line.contains("FlightService/") {
        true => (request.version(Version::HTTP_2)).header(GRPC.0, GRPC.1),
        false => request,
    };
    let request = headers.iter().fold(request, |request, (name, value)| {
        request.header(*name, *value)
    });
    exchange(node, request.body(body.into()).unwrap()).await
}

pub async fn exchange(node: &AppState, request: Request<Body>) -> Reply {
    let (mut head, body) = routes(node.clone(), Router::new())
        .oneshot(request)
        .await
        .unwrap()
        .into_parts();
    let body = body.collect().await.unwrap();
    head.headers
        .extend(body.trailers().cloned().unwrap_or_default());
    Reply {
        status: head.status.as_u16(),
        headers: head.headers,
        body: body.to_bytes(),
    }
}

pub async fn rows(node: &AppState, sql: &str) -> Json {
    send(
        node,
        "POST /api/v1/sql",
        &[],
        json!({ "sql": sql }).to_string(),
    )
    .await
    .json()["rows"]
        .take()
}

/// One valid span, of the trace `1`, and one without ids.
pub fn two_spans(node: &AppState) -> Vec<u8> {
    let start_time_unix_nano = node.catalog().unwrap().clock().unwrap().now as u64;
    let valid = Span {
        trace_id: 1u128.to_be_bytes().into(),
        span_id: vec![2; 8],
        start_time_unix_nano,
        ..Span::default()
    };
    let scope_spans = vec![ScopeSpans {
        spans: vec![valid, Span::default()],
        ..ScopeSpans::default()
    }];
    TracesData {
        resource_spans: vec![ResourceSpans {
            scope_spans,
            ..ResourceSpans::default()
        }],
    }
    .encode_to_vec()
}

pub fn framed(compressed: bool, message: &[u8]) -> Vec<u8> {
    [
        &[compressed.into()][..],
        &(message.len() as u32).to_be_bytes(),
        message,
    ]
    .concat()
}
