//! Gathers each crate's routes, and puts them behind the layers that enforce their policies.
//!
//! Both ports have all of them, so a client that is given the wrong one loses nothing. But on the port
//! for gRPC only a key opens those of operators.
//!
//! Invariant: a failure travels in a 200 only to a gRPC call over HTTP/2, whose client looks further.
//! Tested by `nothing_looks_like_success_unless_it_is`.

use std::sync::Arc;

use axum::{
    Extension, Router,
    extract::{MatchedPath, Request},
    middleware::{self, Next},
    response::{IntoResponse, Response},
};
use http::{Method, StatusCode, Version, header::CONTENT_TYPE};
use stratum_http::{
    Node,
    access::{Principal, guard, me, policy, sign_on},
    audit,
    failure::Failure,
    grpc,
    openapi::{DescribedRouter, Routes},
    outcome,
};
use stratum_query_api::{flight, mcp, search, sql};
use stratum_query_http::{QueryNode, body_budget, progressive};
use stratum_telemetry::TRACEPARENT;
use tower_http::catch_panic::CatchPanicLayer;
use tracing::{Instrument, Span};

use crate::{admin, alerts, forwarding, saved, state::AppState};

/// `pages` need no key.
pub fn routes(node: AppState, pages: Router) -> Router {
    let Routes {
        http,
        grpc,
        policies,
    } = declared(&node);
    http_layers(http, node.clone())
        .merge(grpc_layers(grpc, node))
        .merge(pages)
        .fallback(no_such_path)
        .layer(middleware::from_fn(outcome::record))
        .layer(middleware::map_request_with_state(
            Arc::new(policies),
            policy::attach,
        ))
}

/// For a port that may be open to clients who are not to administer the node.
pub fn without_keyless_admin(routes: Router) -> Router {
    routes.layer(Extension(guard::AdminNeedsKey))
}

pub(crate) fn declared(node: &AppState) -> Routes<AppState> {
    let mut of_any_node = me::routes(stratum_inputs::routes(DescribedRouter::default()));
    if node.gate().sign_on.is_some() {
        of_any_node = audit::fingerprints::routes(sign_on::routes::routes(of_any_node));
    }
    let of_queries = [
        search::routes,
        sql::routes,
        flight::routes,
        stratum_jaeger::routes,
        stratum_loki::routes,
        mcp::routes,
    ];
    let router = of_any_node.with_state(Node::clone(node));
    let router = of_queries
        .into_iter()
        .fold(router, |router, add| add(router));
    let router = router.with_state(QueryNode::clone(node));
    admin::routes(alerts::routes(saved::routes(router))).finish()
}

fn http_layers(routes: Router<AppState>, node: AppState) -> Router {
    routes
        .route_layer(middleware::from_fn_with_state(
            Node::clone(&node),
            audit::write_ahead::record_change_first,
        ))
        .route_layer(middleware::from_fn(progressive::answer_in_lines))
        .route_layer(middleware::from_fn_with_state(
            node.clone(),
            forwarding::pass_on_if_outdone,
        ))
        .route_layer(middleware::from_fn_with_state(
            QueryNode::clone(&node),
            body_budget::charge,
        ))
        .route_layer(middleware::from_fn(trace))
        .route_layer(middleware::from_fn_with_state(
            Node::clone(&node),
            guard::check,
        ))
        .route_layer(CatchPanicLayer::custom(|_| panicked().into_response()))
        .with_state(node)
}

fn grpc_layers(routes: Router<AppState>, node: AppState) -> Router {
    routes
        .route_layer(middleware::from_fn_with_state(
            QueryNode::clone(&node),
            body_budget::charge,
        ))
        .route_layer(middleware::from_fn(trace))
        .route_layer(middleware::from_fn_with_state(
            Node::clone(&node),
            guard::check,
        ))
        .route_layer(CatchPanicLayer::custom(|_| grpc::refuse(panicked())))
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
        grpc::refuse(not_found("Stratum takes logs and traces"))
    } else if request.method() == Method::POST {
        not_found("no such path. OTLP/HTTP goes to /v1/logs and /v1/traces").into_response()
    } else {
        not_found("no such path").into_response()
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
    let is_traced = [Method::GET, Method::POST, Method::PUT, Method::DELETE].contains(method)
        && request.extensions().get::<Principal>().is_some()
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
