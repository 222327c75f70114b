//! The memory for the bodies of queries and changes, from their first byte until their replies begin.
//!
//! A body is charged as it arrives, so one that is announced and never sent costs nothing.

use std::sync::Arc;

use axum::{
    Extension,
    body::Body,
    extract::{Request, State},
    middleware::Next,
    response::Response,
};
use futures::StreamExt;
use http::{HeaderMap, StatusCode};
use parking_lot::Mutex;
use stratum_http::{
    access::{
        Principal,
        policy::{Kind, Policy},
    },
    failure::Failure,
};

use crate::QueryNode;

/// It stands behind the guard, which has said whose the request is.
pub async fn charge(
    State(node): State<QueryNode>,
    Extension(policy): Extension<Policy>,
    request: Request,
    next: Next,
) -> Response {
    let (Kind::Query(_) | Kind::Control(_), Some(principal)) =
        (policy.kind, request.extensions().get::<Principal>())
    else {
        return next.run(request).await;
    };
    // `None` once it has been refused.
    let holding = Arc::new(Mutex::new(Some(node.bodies().open(principal.owner()))));
    let charged = holding.clone();
    let charge = move |chunk: Result<bytes::Bytes, axum::Error>| {
        let (chunk, mut holding) = (chunk?, charged.lock());
        holding.take_if(|it| !it.try_grow(chunk.len()));
        let refused = || axum::Error::new("there is no room for it");
        holding.as_ref().map(|_| chunk).ok_or_else(refused)
    };
    let request = request.map(|body| Body::from_stream(body.into_data_stream().map(charge)));
    let response = next.run(request).await;
    if holding.lock().is_some() {
        return response;
    }
    let message = "too many large requests are being received: try again";
    let failure = Failure::new(StatusCode::TOO_MANY_REQUESTS, message);
    (policy.refuse)(failure, &HeaderMap::new())
}
