//! Every path that a node answers. `access::policy` says what each needs.

use std::time::Instant;

use axum::{
    Extension, Router,
    extract::{MatchedPath, Request},
    middleware::{self, Next},
    response::{IntoResponse, Response},
    routing::{get, post},
};
use http::{HeaderMap, StatusCode};
use stratum_model::Signal;
use tower_http::catch_panic::CatchPanicLayer;

use crate::{
    Node,
    access::guard::{self, Guard},
    admin,
    failure::Failure,
    flight, jaeger, otlp, search, sql,
};

pub fn http_routes(node: Node) -> Router {
    let export = |signal: Signal| post(otlp::http::handle).layer(Extension(signal));
    let guard = Guard { gate: node.gate(), refuse: refuse_over_http };
    Router::new()
        .route("/v1/logs", export(Signal::Logs))
        .route("/v1/traces", export(Signal::Spans))
        .route("/api/v1/sql", post(sql::run))
        .route("/api/v1/search", post(search::rows::page))
        .route("/api/v1/search/tail", post(search::rows::tail))
        .route("/api/v1/search/histogram", post(search::counts::histogram))
        .route("/api/v1/search/values", post(search::counts::values))
        .route("/api/v1/search/fields", post(search::samples::fields))
        .route("/api/v1/search/difference", post(search::samples::difference))
        .route("/api/services", get(jaeger::services))
        .route("/api/services/{service}/operations", get(jaeger::operation_names))
        .route("/api/operations", get(jaeger::operations))
        .route("/api/traces", get(jaeger::search))
        .route("/api/traces/{id}", get(jaeger::trace))
        .route("/api/dependencies", get(jaeger::dependencies))
        .route("/api/v3/services", get(jaeger::v3::services))
        .route("/api/v3/operations", get(jaeger::v3::operations))
        .route("/api/v3/traces", get(jaeger::v3::search))
        .route("/api/v3/traces/{id}", get(jaeger::v3::trace))
        .route("/api/v1/status", get(admin::status))
        .route("/api/v1/retention", get(admin::retention).put(admin::set_retention))
        .route("/ready", get(admin::ready))
        .route("/metrics", get(admin::metrics))
        .route_layer(middleware::from_fn_with_state(guard, guard::check))
        .route_layer(middleware::from_fn(measure))
        .fallback(async || Failure::new(StatusCode::NOT_FOUND, "no such path"))
        .layer(CatchPanicLayer::custom(|_| panicked().into_response()))
        .with_state(node)
}

pub fn grpc_routes(node: Node) -> Router {
    let export = |signal: Signal| post(otlp::grpc::call).layer(Extension(signal));
    let guard = Guard { gate: node.gate(), refuse: |failure, _, _| otlp::grpc::refuse(failure) };
    Router::new()
        .route("/opentelemetry.proto.collector.logs.v1.LogsService/Export", export(Signal::Logs))
        .route("/opentelemetry.proto.collector.trace.v1.TraceService/Export", export(Signal::Spans))
        .route("/arrow.flight.protocol.FlightService/{method}", post(flight::call))
        .route_layer(middleware::from_fn_with_state(guard, guard::check))
        .route_layer(middleware::from_fn(measure))
        .fallback(async || otlp::grpc::refuse(Failure::new(StatusCode::NOT_FOUND, "Stratum takes logs and traces")))
        .layer(CatchPanicLayer::custom(|_| otlp::grpc::refuse(panicked())))
        .with_state(node)
}

fn refuse_over_http(failure: Failure, route: &str, headers: &HeaderMap) -> Response {
    if route.starts_with("/v1/") { otlp::http::refuse(failure, headers) } else { failure.into_response() }
}

/// Not a 500: the data may be good, and the client should keep it.
fn panicked() -> Failure {
    Failure::unavailable("this request met a bug in Stratum; the node's log has the details")
}

async fn measure(path: MatchedPath, request: Request, next: Next) -> Response {
    let started = Instant::now();
    let response = next.run(request).await;
    // A gRPC failure travels in a 200, so it leaves its HTTP equivalent here.
    let status = response.extensions().get().copied().unwrap_or(response.status());
    let labels = [("route", path.as_str().to_owned()), ("status", status.as_str().to_owned())];
    metrics::histogram!("stratum_request_seconds", &labels).record(started.elapsed());
    response
}
