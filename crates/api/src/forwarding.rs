//! A node that is worse off than its peers passes its queries to one of them.
//!
//! A load balancer takes seconds to notice that a node is not ready, and some clients have none. So
//! each query is raced against the catalog's verdict on this node's health. If that names a better
//! peer, at once or while the query is stuck here, the request goes there whole, with what its key
//! was granted, and the reply is streamed back. A query changes nothing, so it may start twice.
//!
//! A peer never passes it on again. If the peer fails to answer, the query runs here after all.

use axum::{
    Router,
    body::{Body, Bytes},
    extract::{MatchedPath, Request, State},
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
use stratum_catalog::Catalog;
use stratum_model::Tenant;
use stratum_wire::message;
use tower::ServiceExt;

use crate::{
    Node,
    access::{
        Allowance, Grant,
        person::PERSON,
        policy::{self, Need},
    },
    body::read_bytes,
};

const PATH: &str = "/peer/forward/v1";
/// The largest body of a query, and then some.
const REQUEST_BYTES_MAX: usize = 4 << 20;

/// A query, as it travels between nodes.
struct Envelope {
    method: String,
    uri: String,
    headers: Vec<(String, Bytes)>,
    body: Bytes,
    tenant: Tenant,
    person: String,
    is_admin: bool,
    has_key: bool,
}
message!(Envelope { 1 method, 2 uri, 3 headers, 4 body, 5 tenant, 6 is_admin, 7 has_key, 8 person });

/// Marks a request that a peer has let in. No client can set it.
#[derive(Clone)]
pub struct Forwarded(pub Grant);

pub async fn pass_on_if_outdone(
    State(node): State<Node>,
    route: MatchedPath,
    request: Request,
    next: Next,
) -> Response {
    let is_own = request.extensions().get::<Forwarded>().is_none();
    let is_query = policy::need(request.method(), route.as_str()) == Need::Query;
    let (true, Ok(catalog)) = (is_own && is_query && node.has_queries(), node.catalog()) else {
        return next.run(request).await;
    };
    let (head, body) = request.into_parts();
    let body = match read_bytes(body).await {
        Ok(body) => body,
        Err(failure) => return failure.into_response(),
    };
    let here = || {
        next.clone()
            .run(Request::from_parts(head.clone(), body.clone().into()))
    };
    // A tail is slow because it waits for rows.
    let is_timed = !route.as_str().ends_with("/tail");
    let peer = tokio::select! {
        biased;
        peer = catalog.until_outdone(is_timed, |peer| peer.roles.iter().any(|role| role == "query")) => peer,
        response = async { here().await } => return response,
    };
    metrics::counter!("stratum_queries_forwarded_total").increment(1);
    match forward(catalog, &peer.address, &head, body.clone()).await {
        Some(response) => response,
        None => here().await,
    }
}

/// `None` if the peer did not answer, or is unavailable itself.
async fn forward(catalog: &Catalog, peer: &str, head: &Parts, body: Bytes) -> Option<Response> {
    let grant: &Grant = head.extensions.get()?;
    let headers = head
        .headers
        .iter()
        .filter(|(name, _)| [ACCEPT, CONTENT_TYPE].contains(name));
    let envelope = Envelope {
        method: head.method.to_string(),
        uri: head.uri.path_and_query()?.to_string(),
        headers: headers
            .map(|(name, value)| (name.to_string(), Bytes::copy_from_slice(value.as_bytes())))
            .collect(),
        body,
        tenant: grant.tenant.clone(),
        person: PERSON
            .try_with(|person| person.to_string())
            .unwrap_or_default(),
        is_admin: grant.is_admin,
        has_key: grant.has_key,
    };
    let post = catalog
        .peers()
        .post(peer, PATH)
        .body(stratum_wire::encode(&envelope));
    let post = post.timeout(2 * catalog.settings().query_timeout_max);
    let reply = post
        .send()
        .await
        .ok()
        .filter(|it| it.status() != StatusCode::SERVICE_UNAVAILABLE)?;
    let (status, mut headers) = (reply.status(), reply.headers().clone());
    for of_this_hop in [CONNECTION, TRANSFER_ENCODING] {
        headers.remove(of_this_hop);
    }
    let chunks = stream::unfold(reply, async |mut reply| {
        Some((reply.chunk().await.transpose()?, reply))
    });
    Some((status, headers, Body::from_stream(chunks)).into_response())
}

/// Answers the queries that peers pass on, by this node's `routes` for clients.
pub fn peer_routes(routes: Router) -> Router {
    let answer = async move |body: Body| {
        let bytes = axum::body::to_bytes(body, REQUEST_BYTES_MAX).await.ok();
        let request = bytes.and_then(|bytes| open(stratum_wire::decode(&bytes).ok()?));
        let request = request.ok_or(StatusCode::SERVICE_UNAVAILABLE)?;
        Ok::<_, StatusCode>(routes.oneshot(request).await)
    };
    Router::new().route(PATH, post(answer))
}

fn open(envelope: Envelope) -> Option<Request> {
    let grant = Grant {
        tenant: envelope.tenant,
        is_admin: envelope.is_admin,
        has_key: envelope.has_key,
        // The node that let it in is counting it.
        allowance: Allowance::default(),
    };
    let mut request = Request::builder()
        .method(&*envelope.method)
        .uri(envelope.uri)
        .header("x-forwarded-user", envelope.person);
    for (name, value) in envelope.headers {
        request = request.header(name, &*value);
    }
    request
        .extension(Forwarded(grant))
        .body(envelope.body.into())
        .ok()
}
