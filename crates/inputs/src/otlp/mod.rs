//! OTLP. A request passes through `http` or `grpc`, then `inputs` and `decode`, perhaps `json` and `truncation`, and `protobuf`.

mod decode;
pub mod grpc;
pub mod http;
mod json;
mod json_salvage;
pub mod protobuf;
mod schema;
mod skipped;
mod truncation;

#[cfg(test)]
mod tests;

use ::http::Method;
use axum::{
    Extension,
    handler::Handler,
    routing::{MethodRouter, post},
};
use stratum_http::{
    Node,
    access::policy::{Kind, Policy},
    openapi::DescribedRouter,
};
use stratum_model::Signal;

/// Takes an export over HTTP, whose `Signal` and `Principal` are among the request's extensions.
pub fn handler() -> MethodRouter<Node> {
    post(http::handle)
}

/// Adds the exports, over HTTP and gRPC.
pub fn routes(router: DescribedRouter) -> DescribedRouter {
    let over_http = Policy::new(Kind::Write, http::refuse);
    let post = |router: DescribedRouter, path, signal: Signal, about| {
        let handler = http::handle.layer(Extension(signal));
        router.route(Method::POST, path, over_http, handler, about)
    };
    let router = post(router, "/v1/logs", Signal::Logs, http::about_logs);
    // Where Loki takes OTLP.
    let router = post(router, "/otlp/v1/logs", Signal::Logs, http::about_logs);
    let router = post(router, http::LINES_PATH, Signal::Logs, http::about_lines);
    let call = |signal: Signal| grpc::call.layer(Extension(signal));
    post(router, "/v1/traces", Signal::Spans, http::about_spans)
        .grpc(
            "/opentelemetry.proto.collector.logs.v1.LogsService/Export",
            grpc::policy(Kind::Write),
            call(Signal::Logs),
        )
        .grpc(
            "/opentelemetry.proto.collector.trace.v1.TraceService/Export",
            grpc::policy(Kind::Write),
            call(Signal::Spans),
        )
}
