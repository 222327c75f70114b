//! The catalog's calls between nodes, as Protocol Buffers.

use std::sync::Arc;

use axum::{
    Router,
    body::{self, Body},
    http::StatusCode,
    routing::post,
};
use stratum_net::Peers;

use crate::{
    error::{CatalogError, Result},
    leader::rows::encode,
    node::Link,
    protocol::{Call, Reply},
};

/// Changes only if releases would misread each other, so that they fail plainly instead.
const PATH: &str = "/peer/catalog/v3";
/// A swap of a hundred thousand entries fits, and so do the ids of the largest batch.
const REQUEST_BYTES_MAX: usize = 96 << 20;

pub fn routes(link: Arc<Link>) -> Router {
    let answer = async move |request: Body| {
        let bytes = body::to_bytes(request, REQUEST_BYTES_MAX)
            .await
            .or(Err(StatusCode::BAD_REQUEST))?;
        let request = stratum_wire::decode(&bytes).or(Err(StatusCode::BAD_REQUEST))?;
        Ok::<_, StatusCode>(encode(&link.answer(request).await))
    };
    Router::new().route(PATH, post(answer))
}

pub async fn call(peers: &Peers, address: &str, call: &Call) -> Result<Reply> {
    let post = peers.post(address, PATH).body(encode(call));
    let exchange = async { post.send().await?.error_for_status()?.bytes().await };
    let failed = |error| {
        CatalogError::Unavailable(format!("the leader at {address} did not answer: {error}"))
    };
    let bytes = exchange
        .await
        .map_err(|error| failed(error.without_url()))?;
    stratum_wire::decode(&bytes).map_err(|_| Link::misunderstood())
}
