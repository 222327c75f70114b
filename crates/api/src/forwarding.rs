//! A node that is worse off than its peers passes its queries to one of them.
//!
//! A load balancer takes seconds to notice that a node is not ready, and some clients have none. So
//! each query is raced against the catalog's verdict on this node's health. If that names a better
//! peer, at once or while the query is stuck here, the request goes there whole, with what its key
//! was granted, and the reply is streamed back. A query changes nothing, so it may start twice.
//!
//! A peer never passes it on again. If the peer fails to answer, or falls silent, the query goes to another
//! that is better off, or runs here after all. A reply that has begun can only break off.
//! Wherever it starts again, the time that it has spent is taken off its timeout.

use std::{io, time::Duration};

use axum::{
    Extension, Router,
    body::{Body, Bytes},
    extract::{Request, State},
    middleware::Next,
    response::{IntoResponse, Response},
    routing::post,
};
use futures::stream;
use http::{
    StatusCode,
    header::{ACCEPT, CONNECTION, CONTENT_TYPE, TRANSFER_ENCODING},
    request::Parts,
};
use serde::Deserialize;
use stratum_catalog::Catalog;
use stratum_http::{
    access::{
        Forwarded, Principal, Scope, Scopes,
        policy::{Delivery, Kind, Policy},
    },
    body::read_bytes,
};
use stratum_model::Tenant;
use stratum_query_http::{
    SPENT,
    tail::{TailFromNow, tail_wait},
};
use stratum_wire::message;
use tokio::time::{Instant, timeout};
use tower::ServiceExt;

use crate::AppState;

const PATH: &str = "/peer/forward/v1";
/// For a principal who is limited to some services, which may be none.
const FILTERED_PATH: &str = "/peer/forward/v2";
const SILENCE_MAX: Duration = Duration::from_secs(5);
/// A query that so many peers could not answer stays here.
const PEERS_TRIED_MAX: usize = 3;
/// The largest body of a query, and then some.
const REQUEST_BYTES_MAX: usize = 4 << 20;

/// For a peer's own answer that the time is up, which is worded for its route.
const PEER_GRACE: Duration = Duration::from_millis(500);

/// What the body of any query may say of its time.
#[derive(Default, Deserialize)]
struct Timing {
    timeout_ms: Option<u64>,
    wait_ms: Option<u64>,
}

/// The time that a query with this body has in all.
fn time_allowed(node: &AppState, body: &[u8], is_tail: bool) -> Duration {
    let timing: Timing = serde_json::from_slice(body).unwrap_or_default();
    let wait = match is_tail {
        true => tail_wait(timing.wait_ms),
        false => Duration::ZERO,
    };
    node.timeout_beside(wait, timing.timeout_ms)
        .unwrap_or_default()
}

/// A query, as it travels between nodes.
struct Envelope {
    method: String,
    uri: String,
    headers: Vec<(String, Bytes)>,
    body: Bytes,
    tenant: Tenant,
    person: String,
    has_key: bool,
    is_background: bool,
    spent: Duration,
    /// They count only at [`FILTERED_PATH`].
    services: Vec<String>,
}
// 6 is retired.
message!(Envelope { 1 method, 2 uri, 3 headers, 4 body, 5 tenant, 7 has_key, 8 person, 9 spent, 10 services, 11 is_background });

pub async fn pass_on_if_outdone(
    State(node): State<AppState>,
    Extension(policy): Extension<Policy>,
    request: Request,
    next: Next,
) -> Response {
    let is_own = request.extensions().get::<Forwarded>().is_none();
    let is_query = matches!(policy.kind, Kind::Query(_));
    let (true, Ok(catalog)) = (
        is_own && is_query && node.own_queries().is_some(),
        node.catalog(),
    ) else {
        return next.run(request).await;
    };
    let (head, body) = request.into_parts();
    let body = match read_bytes(body).await {
        Ok(body) => body,
        Err(failure) => return failure.into_response(),
    };
    let here = |body: Bytes| {
        next.clone()
            .run(Request::from_parts(head.clone(), body.into()))
    };
    let (is_tail, started) = (policy.kind == Kind::Query(Delivery::Tail), Instant::now());
    let from_now = is_tail.then(|| TailFromNow::of(&body)).flatten();
    // Until the leader confirms a tail's start, it is the newest version that this node has heard of.
    let heard = from_now.as_ref().zip(catalog.newest_heard());
    let mut with_start = heard.map_or(body.clone(), |(tail, version)| tail.after(version));
    let mut has_run = false;
    let answer_here = async {
        has_run = true;
        if let Some(tail) = &from_now
            && let Ok(current) = catalog.snapshot(None).await
        {
            with_start = tail.after(current.number());
        }
        here(with_start.clone()).await
    };
    // A tail is slow because it waits for rows.
    let mut tried = Vec::new();
    let mut peer = tokio::select! {
        biased;
        peer = better_peer(catalog, !is_tail, &tried) => peer,
        response = answer_here => return response,
    };
    let time = time_allowed(&node, &body, is_tail);
    // A peer that gets a tail at once knows better than a sick node which version is now.
    let mut body = if has_run { with_start.clone() } else { body };
    let peers = catalog.peers();
    loop {
        metrics::counter!("stratum_queries_forwarded_total").increment(1);
        let spent = started.elapsed();
        let there = async {
            tokio::select! {
                biased;
                response = forward(catalog, &peer, &head, body, spent) => response,
                () = peers.until_silent(&peer, SILENCE_MAX) => None,
            }
        };
        if let Ok(Some(response)) = timeout(time.saturating_sub(spent) + PEER_GRACE, there).await {
            return response;
        }
        tried.push(peer);
        body = with_start.clone();
        let may_go_on = tried.len() < PEERS_TRIED_MAX && started.elapsed() < time;
        let answer_here = SPENT.scope(started.elapsed(), async { here(body.clone()).await });
        peer = tokio::select! {
            biased;
            peer = better_peer(catalog, !is_tail, &tried), if may_go_on => peer,
            response = answer_here => return response,
        };
    }
}

/// The address of a query node that is better off than this one, and has not been `tried`.
async fn better_peer(catalog: &Catalog, is_timed: bool, tried: &[String]) -> String {
    let peer = catalog.until_peer_is_healthier(is_timed, |peer| {
        peer.roles.iter().any(|role| role == "query") && !tried.contains(&peer.address)
    });
    peer.await.address
}

/// `None` if the peer did not answer, or is unavailable itself.
async fn forward(
    catalog: &Catalog,
    peer: &str,
    head: &Parts,
    body: Bytes,
    spent: Duration,
) -> Option<Response> {
    let principal: &Principal = head.extensions.get()?;
    let headers = head.headers.iter().filter(|(name, _)| {
        [ACCEPT, CONTENT_TYPE].contains(name)
            || name.as_str().starts_with("mcp-")
            || *name == stratum_loki::ENCODING_FLAGS
    });
    let envelope = Envelope {
        method: head.method.to_string(),
        uri: head.uri.path_and_query()?.to_string(),
        headers: headers
            .map(|(name, value)| (name.to_string(), Bytes::copy_from_slice(value.as_bytes())))
            .collect(),
        body,
        tenant: principal.tenant.clone(),
        person: principal.person.to_string(),
        has_key: principal.subject.is_some(),
        is_background: principal.is_background,
        spent,
        services: principal.services.patterns().unwrap_or_default().to_vec(),
    };
    let is_filtered = principal.services.is_limited();
    let post = catalog
        .peers()
        .post(peer, if is_filtered { FILTERED_PATH } else { PATH })
        .body(stratum_wire::encode(&envelope));
    let post = post.timeout(2 * catalog.settings().query_timeout_max);
    let reply = post
        .send()
        .await
        .ok()
        .filter(|it| it.status() != StatusCode::SERVICE_UNAVAILABLE)?;
    let (status, mut headers) = (reply.status(), reply.headers().clone());
    // Only a peer that lacks Loki's routes answers them so.
    if status == StatusCode::NOT_FOUND && head.uri.path().starts_with(stratum_loki::PATH_PREFIX) {
        return None;
    }
    for of_this_hop in [CONNECTION, TRANSFER_ENCODING] {
        headers.remove(of_this_hop);
    }
    let source = (reply, catalog.peers(), peer.to_owned());
    let chunks = stream::try_unfold(source, async |(mut reply, peers, peer)| {
        let chunk = tokio::select! {
            biased;
            chunk = reply.chunk() => chunk.map_err(io::Error::other)?,
            () = peers.until_silent(&peer, SILENCE_MAX) => return Err(io::Error::other("the peer has fallen silent")),
        };
        Ok(chunk.map(|chunk| (chunk, (reply, peers, peer))))
    });
    Some((status, headers, Body::from_stream(chunks)).into_response())
}

/// Answers the queries that peers pass on, by this node's `routes` for clients.
pub fn peer_routes(routes: Router) -> Router {
    let answer = async move |body: Body, is_filtered| {
        let bytes = axum::body::to_bytes(body, REQUEST_BYTES_MAX).await.ok();
        let envelope = bytes.and_then(|bytes| stratum_wire::decode::<Envelope>(&bytes).ok());
        let opened = envelope.and_then(|it| Some((it.spent, open(it, is_filtered)?)));
        let (spent, request) = opened.ok_or(StatusCode::SERVICE_UNAVAILABLE)?;
        Ok::<_, StatusCode>(SPENT.scope(spent, routes.oneshot(request)).await)
    };
    let answer_filtered = answer.clone();
    let filtered = async move |body| answer_filtered(body, true).await;
    Router::new()
        .route(PATH, post(async move |body| answer(body, false).await))
        .route(FILTERED_PATH, post(filtered))
}

fn open(envelope: Envelope, is_filtered: bool) -> Option<Request> {
    let services = is_filtered.then_some(envelope.services).into();
    let principal = Principal {
        tenant: envelope.tenant,
        // The node that let it in knows who it is.
        subject: envelope.has_key.then(|| "peer".into()),
        scopes: Scopes::reaching([Scope::Read], &services),
        services,
        person: envelope.person.into(),
        is_background: envelope.is_background,
        // With no quota, since the node that let it in is counting it.
        ..Principal::default()
    };
    let mut request = Request::builder()
        .method(&*envelope.method)
        .uri(envelope.uri);
    for (name, value) in envelope.headers {
        request = request.header(name, &*value);
    }
    request
        .extension(Forwarded(principal))
        .body(envelope.body.into())
        .ok()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        routes,
        testing::{PROTOBUF, ready_node, send, two_spans},
    };

    fn of_sql(sql: &str) -> Envelope {
        let body = serde_json::json!({ "sql": sql, "timeout_ms": 200_000 });
        Envelope {
            method: "POST".to_owned(),
            uri: "/api/v1/sql".to_owned(),
            headers: Vec::new(),
            body: body.to_string().into(),
            tenant: Tenant::default(),
            person: String::new(),
            has_key: false,
            is_background: false,
            services: Vec::new(),
            spent: Duration::ZERO,
        }
    }

    #[tokio::test]
    async fn a_peer_is_awaited_for_a_tails_own_wait_and_timeout() {
        let (node, body) = (
            ready_node().await,
            br#"{"timeout_ms": 2000, "wait_ms": 500}"#,
        );
        assert_eq!(time_allowed(&node, body, true), Duration::from_millis(2500));
    }

    #[tokio::test]
    async fn a_query_that_is_passed_on_keeps_to_its_services() {
        let node = ready_node().await;
        send(&node, "POST /v1/traces", &[PROTOBUF], two_spans(&node)).await;
        let routes = peer_routes(routes(node, Router::new()));
        for (services, count) in [(&["unknown_*"][..], 1), (&["cart"], 0), (&[], 0)] {
            let envelope = Envelope {
                services: services.iter().map(ToString::to_string).collect(),
                ..of_sql("SELECT count(*) FROM spans")
            };
            let request =
                Request::post(FILTERED_PATH).body(Body::from(stratum_wire::encode(&envelope)));
            let reply = routes.clone().oneshot(request.unwrap()).await.unwrap();
            let answer: serde_json::Value = stratum_http::body::read_json(reply.into_body())
                .await
                .unwrap();
            assert_eq!(answer["rows"][0][0], count, "{services:?}");
        }
    }

    #[tokio::test]
    async fn a_peer_gives_a_query_only_the_time_that_it_has_left() {
        let routes = peer_routes(routes(ready_node().await, Router::new()));
        for (spent_seconds, status) in [(0, 200), (200, 504)] {
            let envelope = Envelope {
                spent: Duration::from_secs(spent_seconds),
                ..of_sql("SELECT count(*) FROM range(20000000) WHERE value % 7 = 0")
            };
            let request = Request::post(PATH).body(Body::from(stratum_wire::encode(&envelope)));
            let reply = routes.clone().oneshot(request.unwrap()).await.unwrap();
            assert_eq!(reply.status(), status);
        }
    }
}
