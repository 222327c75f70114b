//! Calls between nodes: postcard over HTTP, with the store's secret as the bearer token.

use std::{sync::Arc, time::Duration};

use axum::{
    Router, body,
    http::{StatusCode, header::AUTHORIZATION},
    routing::post,
};

use crate::{
    error::{CatalogError, Result},
    leader::rows::encode,
    node::Link,
    protocol::{Reply, Request},
};

/// Changes with the protocol, so that releases which would misread each other fail plainly.
const PATH: &str = "/peer/catalog/v1";
/// A swap of a hundred thousand entries fits.
const REQUEST_BYTES_MAX: usize = 32 << 20;

pub fn routes(link: Arc<Link>, secret: &str) -> Router {
    // Hashes compare in constant time.
    let expected = blake3::hash(format!("Bearer {secret}").as_bytes());
    let answer = async move |request: axum::extract::Request| {
        if request.headers().get(AUTHORIZATION).is_none_or(|given| blake3::hash(given.as_bytes()) != expected) {
            return Err(StatusCode::UNAUTHORIZED);
        }
        let bytes = body::to_bytes(request.into_body(), REQUEST_BYTES_MAX).await.or(Err(StatusCode::BAD_REQUEST))?;
        let request = postcard::from_bytes(&bytes).or(Err(StatusCode::BAD_REQUEST))?;
        Ok(encode(&link.answer(request).await))
    };
    Router::new().route(PATH, post(answer))
}

pub struct Peers {
    client: reqwest::Client,
    secret: String,
}

impl Peers {
    pub fn new(secret: &str) -> Result<Self> {
        let client = reqwest::Client::builder()
            .no_proxy()
            .tls_certs_only([])
            .connect_timeout(Duration::from_secs(2))
            .pool_idle_timeout(Duration::from_secs(20))
            .build();
        Ok(Self { client: client.map_err(CatalogError::unavailable)?, secret: secret.to_owned() })
    }

    pub async fn call(&self, address: &str, request: &Request) -> Result<Reply> {
        let post = self.client.post(format!("http://{address}{PATH}")).bearer_auth(&self.secret).body(encode(request));
        let exchange = async { post.send().await?.error_for_status()?.bytes().await };
        let failed = |error| CatalogError::Unavailable(format!("the leader at {address} did not answer: {error}"));
        let bytes = exchange.await.map_err(|error| failed(error.without_url()))?;
        postcard::from_bytes(&bytes).map_err(|_| Link::misunderstood())
    }
}
