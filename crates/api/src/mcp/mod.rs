//! `/mcp`: the Model Context Protocol, by which a language model searches as its user.
//!
//! It keeps no sessions, so each call may go to another node, and is admitted like any query. Its
//! `tools` ask what the HTTP routes ask, under the same principal, and `excerpt` cuts their answers to
//! what a model can read. Nothing here changes anything.

mod excerpt;
mod tools;
mod trace_tree;

use std::sync::Arc;

use axum::{
    body::Body,
    extract::{Request, State},
    response::{IntoResponse, Response},
};
use http::{
    HeaderValue, Method,
    header::{ACCEPT, HOST},
};
use rmcp::transport::streamable_http_server::{
    StreamableHttpServerConfig, StreamableHttpService, session::never::NeverSessionManager,
};
use serde_json::{Map, Value, json};

use self::tools::Tools;
use crate::{
    AppState,
    access::{
        Principal,
        policy::{Delivery, Kind, Policy},
    },
    body::{parse_json, read_bytes},
    failure::Failure,
    openapi::DescribedRouter,
};

type Message = Map<String, Value>;

/// Adds the one.
pub fn routes(router: DescribedRouter) -> DescribedRouter {
    let policy = Policy::json(Kind::Query(Delivery::Whole));
    router.route(Method::POST, "/mcp", policy, call, |it| {
        it.summary("The Model Context Protocol, over streamable HTTP")
            .takes::<Message>(json!({ "jsonrpc": "2.0", "id": 1, "method": "tools/list" }))
            .gives::<Message>();
    })
}

async fn call(
    State(node): State<AppState>,
    principal: Principal,
    request: Request,
) -> Result<Response, Failure> {
    let (mut head, body) = request.into_parts();
    // Held to the same limits as any query's body.
    let body = read_bytes(body).await?;
    parse_json::<Message>(&body)?;
    // `rmcp` demands both headers. The guard has judged the host, and every reply is plain JSON.
    let either = HeaderValue::from_static("application/json, text/event-stream");
    head.headers.insert(ACCEPT, either);
    head.headers
        .insert(HOST, HeaderValue::from_static("localhost"));
    let config = StreamableHttpServerConfig::default()
        .with_legacy_session_mode(false)
        .with_json_response(true);
    let failure = head.extensions.get().cloned().unwrap_or_default();
    let tools = Tools {
        node,
        principal,
        failure,
    };
    let sessions = Arc::new(NeverSessionManager::default());
    let server = StreamableHttpService::new(move || Ok(tools.clone()), sessions, config);
    let request = Request::from_parts(head, Body::from(body));
    Ok(server.handle(request).await.into_response())
}
