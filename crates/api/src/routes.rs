//! Every path that a node answers. `access::policy` says what each needs.
//!
//! Both ports have all of them, so a client that is given the wrong one loses nothing. But on the port
//! for gRPC only a key opens those of operators.
//!
//! Invariant: a failure travels in a 200 only to a gRPC call over HTTP/2, whose client looks further.
//! Tested by `nothing_looks_like_success_unless_it_is`.

use axum::{
    Extension, Router,
    extract::{MatchedPath, Request},
    handler::Handler,
    middleware::{self, Next},
    response::{IntoResponse, Response},
    routing::post,
};
use http::{HeaderMap, Method, StatusCode, Version, header::CONTENT_TYPE};
use stratum_model::Signal;
use stratum_telemetry::TRACEPARENT;
use tower_http::catch_panic::CatchPanicLayer;
use tracing::{Instrument, Span};

use crate::{
    Node,
    access::{
        Grant,
        guard::{self, Guard},
    },
    admin, body_budget,
    failure::Failure,
    flight, forwarding, jaeger,
    openapi::DescribedRouter,
    otlp, outcome, progressive, search, sql,
};

/// `pages` need no key.
pub fn routes(node: Node, pages: Router) -> Router {
    http_routes(node.clone())
        .merge(grpc_routes(node))
        .merge(pages)
        .fallback(no_such_path)
        .layer(middleware::from_fn(outcome::record))
}

/// For a port that may be open to clients who are not to administer the node.
pub fn without_keyless_admin(routes: Router) -> Router {
    routes.layer(Extension(guard::AdminNeedsKey))
}

pub(crate) fn http_routes(node: Node) -> Router {
    let export = |signal: Signal| otlp::http::handle.layer(Extension(signal));
    let guard = Guard {
        gate: node.gate(),
        refuse: refuse_over_http,
    };
    search::routes(DescribedRouter::default())
        .post("/v1/logs", export(Signal::Logs), otlp::http::about_logs)
        .post(
            otlp::http::LINES_PATH,
            export(Signal::Logs),
            otlp::http::about_lines,
        )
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
        .route_layer(middleware::from_fn(trace))
        .route_layer(middleware::from_fn_with_state(guard, guard::check))
        .route_layer(CatchPanicLayer::custom(|_| panicked().into_response()))
        .with_state(node)
}

fn grpc_routes(node: Node) -> Router {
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
        .route_layer(middleware::from_fn(trace))
        .route_layer(middleware::from_fn_with_state(guard, guard::check))
        .route_layer(CatchPanicLayer::custom(|_| otlp::grpc::refuse(panicked())))
        .route_layer(middleware::from_fn(only_grpc))
        .with_state(node)
}

fn is_grpc(request: &Request) -> bool {
    let content_type = request.headers().get(CONTENT_TYPE);
    let rest = content_type.and_then(|it| it.as_bytes().strip_prefix(b"application/grpc"));
    request.method() == Method::POST && matches!(rest, Some([] | [b'+' | b';', ..]))
}

async fn only_grpc(request: Request, next: Next) -> Response {
    if !is_grpc(&request) {
        let message = "this path is for gRPC. OTLP/HTTP goes to /v1/logs and /v1/traces";
        return Failure::new(StatusCode::UNSUPPORTED_MEDIA_TYPE, message).into_response();
    }
    let is_http2 = request.version() == Version::HTTP_2;
    let mut response = next.run(request).await;
    if !is_http2 && let Some(status) = outcome::grpc_status(response.headers()) {
        *response.status_mut() = status.try_into().unwrap_or(StatusCode::BAD_REQUEST);
    }
    response
}

async fn no_such_path(request: Request) -> Response {
    let not_found = |message| Failure::new(StatusCode::NOT_FOUND, message);
    // A service's name has its package before it.
    let service = request.uri().path().split('/').nth(1).unwrap_or_default();
    if is_grpc(&request) && request.version() == Version::HTTP_2 && service.contains('.') {
        otlp::grpc::refuse(not_found("Stratum takes logs and traces"))
    } else if request.method() == Method::POST {
        not_found("no such path. OTLP/HTTP goes to /v1/logs and /v1/traces").into_response()
    } else {
        not_found("no such path").into_response()
    }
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

/// It stands behind the guard, since a span is stored, with ids that its client has chosen.
async fn trace(route: MatchedPath, request: Request, next: Next) -> Response {
    let traceparent = request
        .headers()
        .get(TRACEPARENT)
        .and_then(|it| it.to_str().ok());
    let (method, route) = (request.method(), route.as_str());
    // Any other method is its client's own text, and no route takes it.
    let is_traced = [Method::GET, Method::POST, Method::PUT].contains(method)
        && request.extensions().get::<Grant>().is_some()
        && route != "/metrics";
    let span = match is_traced {
        true => stratum_telemetry::request(|| format!("{method} {route}"), traceparent),
        false => Span::none(),
    };
    let mut response = next.run(request).instrument(span.clone()).await;
    if let Some(Ok(value)) = stratum_telemetry::traceparent(&span).map(TryInto::try_into) {
        response.headers_mut().insert("traceresponse", value);
    }
    let failure = response.extensions().get::<Failure>();
    let status = failure.map_or(response.status(), |it| it.status);
    if !status.is_success() {
        stratum_telemetry::fail(&span, status);
    }
    response
}
