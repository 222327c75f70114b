//! A busy node passes a rounded search, or a count, to its *home*.
//!
//! In an incident many people watch the same panels, and a load balancer spreads them over all the
//! nodes. At one node they share their runs (`Engine::shared_scan`) and its caches.
//!
//! Invariant: only a complete, fresh answer is taken from a home. After any other, or a short
//! silence, the search runs here as if it had never left.

use std::time::Duration;

use axum::{
    Extension,
    body::to_bytes,
    extract::{Request, State},
    middleware::Next,
    response::{IntoResponse, Response},
};
use http::StatusCode;
use serde::Deserialize;
use serde_json::{Map, Value};
use stratum_http::{
    access::policy::{Delivery, Kind, Policy},
    body::read_bytes,
};
use stratum_query_http::{SPENT, progressive::accepts_lines, time_spent};
use tokio::time::{Instant, timeout};

use super::{Forwarded, forward, time_allowed, until_silent};
use crate::AppState;

/// As long as a scan waits for a silent peer.
const SILENCE_MAX: Duration = Duration::from_millis(750);
/// A reply is held whole, outside the budget for replies, until it is seen to be fresh.
const REPLY_BYTES_MAX: usize = 2 << 20;
/// With exact bounds these share no run, but they share the matches in the periods that their bounds cut.
const COUNTING_PATHS: [&str; 2] = ["/api/v1/search/histogram", "/api/v1/search/values"];

#[derive(Deserialize)]
struct Marks {
    partial: bool,
    stale: bool,
}

pub async fn pass_to_home_if_busy(
    State(node): State<AppState>,
    Extension(policy): Extension<Policy>,
    request: Request,
    next: Next,
) -> Response {
    let may_go = policy.kind == Kind::Query(Delivery::Progressive)
        && request.extensions().get::<Forwarded>().is_none()
        && !accepts_lines(request.headers());
    let (true, Ok(catalog), Some(queries)) = (may_go, node.catalog(), node.own_queries()) else {
        return next.run(request).await;
    };
    let (head, body) = request.into_parts();
    let body = match read_bytes(body).await {
        Ok(body) => body,
        Err(failure) => return failure.into_response(),
    };
    let here = async || {
        next.run(Request::from_parts(head.clone(), body.clone().into()))
            .await
    };
    let Some(key) = key_of(head.uri.path(), &body) else {
        return here().await;
    };
    let place = queries.kept_searches.try_acquire();
    let Some(home) = queries.engine.home_of(&key).filter(|_| place.is_err()) else {
        return here().await;
    };

    let (started, spent, peers) = (Instant::now(), time_spent(), catalog.peers());
    let answer = async {
        let reply = forward(catalog, &home, &head, body.clone(), spent).await;
        let (head, reply) = reply
            .filter(|it| it.status() == StatusCode::OK)?
            .into_parts();
        let reply = to_bytes(reply, REPLY_BYTES_MAX).await.ok()?;
        let Marks { partial, stale } = serde_json::from_slice(&reply).ok()?;
        (!partial && !stale).then(|| Response::from_parts(head, reply.into()))
    };
    let answer = tokio::select! {
        biased;
        answer = timeout(time_allowed(&node, &body, false) / 2, answer) => answer.ok().flatten(),
        () = until_silent(&peers, &home, SILENCE_MAX) => None,
    };
    let outcome = answer.as_ref().map_or("taken_back", |_| "answered");
    metrics::counter!("stratum_searches_sent_home_total", "outcome" => outcome).increment(1);
    match answer {
        Some(answer) => answer,
        None => SPENT.scope(spent + started.elapsed(), here()).await,
    }
}

/// What stays the same whenever such a search of the newest snapshot is asked. `None` for any other request.
fn key_of(path: &str, body: &[u8]) -> Option<Vec<u8>> {
    let mut fields: Map<String, Value> = serde_json::from_slice(body).ok()?;
    fields
        .retain(|name, value| !value.is_null() && !["from", "to", "timeout_ms"].contains(&&**name));
    fields.sort_keys();
    let is_pinned = fields.contains_key("snapshot") || fields.contains_key("cursor");
    let gains = COUNTING_PATHS.contains(&path) || fields.get("round")? == true;
    (gains && !is_pinned).then(|| Value::Object(fields).to_string().into())
}
