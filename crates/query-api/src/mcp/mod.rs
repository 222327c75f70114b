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
    body::{Body, Bytes, to_bytes},
    extract::{Request, State},
    response::{IntoResponse, Response},
};
use http::{
    HeaderValue, Method, StatusCode,
    header::{ACCEPT, CONTENT_TYPE, HOST},
};
use rmcp::transport::streamable_http_server::{
    StreamableHttpServerConfig, StreamableHttpService, session::never::NeverSessionManager,
};
use serde_json::{Map, Value, json};
use stratum_http::{
    access::{
        Principal,
        browser::check_origin,
        policy::{Delivery, Kind, Policy},
    },
    audit,
    body::{parse_json, read_bytes},
    failure::Failure,
};
use stratum_query_http::{DescribedRouter, QueryNode};

use self::tools::Tools;

type Message = Map<String, Value>;

/// A batch is one event of the audit trail, which must have all that it asks.
const BATCH_BYTES_MAX: usize = audit::TEXT_BYTES_MAX;
/// They are answered in turn, in one place among the tenant's concurrent queries.
const BATCH_MESSAGES_MAX: usize = 32;

/// Adds the one.
pub fn routes(router: DescribedRouter) -> DescribedRouter {
    let policy = Policy::json(Kind::Query(Delivery::Whole));
    router.route(Method::POST, audit::MCP_PATH, policy, call, |it| {
        it.summary("The Model Context Protocol, over streamable HTTP")
            .takes::<Message>(json!({ "jsonrpc": "2.0", "id": 1, "method": "tools/list" }))
            .gives::<Message>();
    })
}

async fn call(
    State(node): State<QueryNode>,
    principal: Principal,
    request: Request,
) -> Result<Response, Failure> {
    // A reply repeats its call's id, so it can be as large as a request, and the client may never read it.
    let reply = reply_to(node.clone(), principal.clone(), request).await?;
    let (head, body) = reply.into_parts();
    let body = to_bytes(body, usize::MAX).await;
    let body = body.map_err(|error| Failure::new(StatusCode::INTERNAL_SERVER_ERROR, error))?;
    let body = node.charge_reply(&principal, &body)?;
    Ok(Response::from_parts(head, body.into()))
}

async fn reply_to(
    node: QueryNode,
    principal: Principal,
    request: Request,
) -> Result<Response, Failure> {
    let (mut head, body) = request.into_parts();
    // Held to the same limits as any query's body.
    let body = read_bytes(body).await?;
    check_origin(&head.headers, "MCP does not answer")?;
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
    let answer =
        |message: Bytes| server.handle(Request::from_parts(head.clone(), Body::from(message)));
    if !body.trim_ascii_start().starts_with(b"[") {
        parse_json::<Message>(&body)?;
        return Ok(answer(body).await.into_response());
    }

    // The revision 2025-03-26 lets a client send several messages as one batch.
    let batch: Vec<Message> = parse_json(&body)?;
    if !(1..=BATCH_MESSAGES_MAX).contains(&batch.len()) || body.len() > BATCH_BYTES_MAX {
        return Err(Failure::invalid(format!(
            "a batch has 1 to {BATCH_MESSAGES_MAX} messages, and up to {BATCH_BYTES_MAX} bytes: send them singly"
        )));
    }
    let mut answers = Vec::new();
    for message in batch {
        let reply = answer(Value::Object(message).to_string().into())
            .await
            .into_response();
        match reply.status() {
            StatusCode::OK => answers.push(read_bytes(reply.into_body()).await?),
            StatusCode::ACCEPTED => {}
            _ => return Ok(reply),
        }
    }
    if answers.is_empty() {
        return Ok(StatusCode::ACCEPTED.into_response());
    }
    let list = [b"[", &answers.join(&b',')[..], b"]"].concat();
    Ok(([(CONTENT_TYPE, "application/json")], list).into_response())
}

#[cfg(test)]
mod tests {
    use stratum_api::testing::node_that_queries_on;
    use stratum_catalog::Catalog;
    use stratum_store::Store;
    use tokio::runtime::Handle;

    use super::*;

    #[tokio::test]
    async fn unread_replies_are_bounded_until_they_are_dropped() {
        let store = Store::in_memory();
        let catalog = Catalog::for_tests(store.clone()).await;
        let node = node_that_queries_on(Handle::current(), catalog, store);
        let id = "x".repeat(1_900_000);
        let message = json!({ "jsonrpc": "2.0", "id": id, "method": "ping" }).to_string();
        let ask = || {
            let request = Request::post(audit::MCP_PATH).header(CONTENT_TYPE, "application/json");
            let request = request.body(Body::from(message.clone())).unwrap();
            call(
                State(QueryNode::clone(&node)),
                Principal::default(),
                request,
            )
        };
        let mut unread = Vec::new();
        let refusal = loop {
            match ask().await {
                Ok(reply) => unread.push(reply),
                Err(failure) => break failure,
            }
            assert!(unread.len() < 300, "none is refused");
        };
        assert_eq!(refusal.status, StatusCode::TOO_MANY_REQUESTS);
        drop(unread);
        assert_eq!(ask().await.unwrap().status(), StatusCode::OK);
    }
}
