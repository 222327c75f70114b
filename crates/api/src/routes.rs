//! Every path that a node answers. `access::policy` says what each needs.

use std::time::Instant;

use axum::{
    Extension, Router,
    extract::{MatchedPath, Request},
    handler::Handler,
    middleware::{self, Next},
    response::{IntoResponse, Response},
    routing::post,
};
use http::{HeaderMap, StatusCode};
use stratum_model::Signal;
use stratum_telemetry::TRACEPARENT;
use tower_http::catch_panic::CatchPanicLayer;
use tracing::{Instrument, Span};

use crate::{
    Node,
    access::guard::{self, Guard},
    admin, body_budget,
    failure::Failure,
    flight, forwarding, jaeger,
    openapi::DescribedRouter,
    otlp, progressive, search, sql,
};

pub fn http_routes(node: Node) -> Router {
    let export = |signal: Signal| otlp::http::handle.layer(Extension(signal));
    let guard = Guard {
        gate: node.gate(),
        refuse: refuse_over_http,
    };
    search::routes(DescribedRouter::default())
        .post("/v1/logs", export(Signal::Logs), otlp::http::about_logs)
        .post("/v1/traces", export(Signal::Spans), otlp::http::about_spans)
        .post("/api/v1/sql", sql::run, sql::about)
        .get("/api/services", jaeger::services, jaeger::about::services)
        .get(
            "/api/services/{service}/operations",
            jaeger::operation_names,
            jaeger::about::operation_names,
        )
        .get(
            "/api/operations",
            jaeger::operations,
            jaeger::about::operations,
        )
        .get("/api/traces", jaeger::search, jaeger::about::search)
        .get("/api/traces/{id}", jaeger::trace, jaeger::about::trace)
        .get(
            "/api/dependencies",
            jaeger::dependencies,
            jaeger::about::dependencies,
        )
        .get(
            "/api/v3/services",
            jaeger::v3::services,
            jaeger::about::services_v3,
        )
        .get(
            "/api/v3/operations",
            jaeger::v3::operations,
            jaeger::about::operations_v3,
        )
        .get(
            "/api/v3/traces",
            jaeger::v3::search,
            jaeger::about::search_v3,
        )
        .get(
            "/api/v3/trace-summaries",
            jaeger::summaries,
            jaeger::about::summaries,
        )
        .get(
            "/api/v3/traces/{id}",
            jaeger::v3::trace,
            jaeger::about::trace_v3,
        )
        .get("/api/v1/status", admin::status, admin::about_status)
        .get(
            "/api/v1/retention",
            admin::retention,
            admin::about_retention,
        )
        .put(
            "/api/v1/retention",
            admin::set_retention,
            admin::about_set_retention,
        )
        .get("/ready", admin::ready, admin::about_ready)
        .get("/metrics", admin::metrics, admin::about_metrics)
        .finish()
        .route_layer(middleware::from_fn(progressive::answer_in_lines))
        .route_layer(middleware::from_fn_with_state(
            node.clone(),
            forwarding::pass_on_if_outdone,
        ))
        .route_layer(middleware::from_fn_with_state(
            (node.clone(), guard.refuse),
            body_budget::charge,
        ))
        .route_layer(middleware::from_fn_with_state(guard, guard::check))
        .route_layer(middleware::from_fn(measure))
        .fallback(async || Failure::new(StatusCode::NOT_FOUND, "no such path"))
        .layer(CatchPanicLayer::custom(|_| panicked().into_response()))
        .with_state(node)
}

pub fn grpc_routes(node: Node) -> Router {
    let export = |signal: Signal| post(otlp::grpc::call).layer(Extension(signal));
    let guard = Guard {
        gate: node.gate(),
        refuse: |failure, _, _| otlp::grpc::refuse(failure),
    };
    Router::new()
        .route(
            "/opentelemetry.proto.collector.logs.v1.LogsService/Export",
            export(Signal::Logs),
        )
        .route(
            "/opentelemetry.proto.collector.trace.v1.TraceService/Export",
            export(Signal::Spans),
        )
        .route(
            "/arrow.flight.protocol.FlightService/{method}",
            post(flight::call),
        )
        .route_layer(middleware::from_fn_with_state(
            (node.clone(), guard.refuse),
            body_budget::charge,
        ))
        .route_layer(middleware::from_fn_with_state(guard, guard::check))
        .route_layer(middleware::from_fn(measure))
        .fallback(async || {
            otlp::grpc::refuse(Failure::new(
                StatusCode::NOT_FOUND,
                "Stratum takes logs and traces",
            ))
        })
        .layer(CatchPanicLayer::custom(|_| otlp::grpc::refuse(panicked())))
        .with_state(node)
}

fn refuse_over_http(failure: Failure, route: &str, headers: &HeaderMap) -> Response {
    if route.starts_with("/v1/") {
        otlp::http::refuse(failure, headers)
    } else {
        failure.into_response()
    }
}

/// Not a 500: the data may be good, and the client should keep it.
fn panicked() -> Failure {
    Failure::unavailable("this request met a bug in Stratum; the node's log has the details")
}

async fn measure(path: MatchedPath, request: Request, next: Next) -> Response {
    let started = Instant::now();
    let traceparent = request
        .headers()
        .get(TRACEPARENT)
        .and_then(|it| it.to_str().ok());
    let span = match path.as_str() {
        "/ready" | "/metrics" => Span::none(),
        route => {
            stratum_telemetry::request(|| format!("{} {route}", request.method()), traceparent)
        }
    };
    let mut response = next.run(request).instrument(span.clone()).await;
    if let Some(Ok(value)) = stratum_telemetry::traceparent(&span).map(TryInto::try_into) {
        response.headers_mut().insert("traceresponse", value);
    }
    // A gRPC failure travels in a 200, so it leaves its HTTP equivalent here.
    let status = response
        .extensions()
        .get()
        .copied()
        .unwrap_or(response.status());
    if !status.is_success() {
        stratum_telemetry::fail(&span, status);
    }
    let labels = [
        ("route", path.as_str().to_owned()),
        ("status", status.as_str().to_owned()),
    ];
    metrics::histogram!("stratum_request_seconds", &labels).record(started.elapsed());
    response
}
