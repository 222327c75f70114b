//! Reads the JSON body of a request, within a bound.

use std::time::Duration;

use axum::body::{Body, Bytes};
use serde::de::DeserializeOwned;

use crate::failure::Failure;

/// Room for a query that lists tens of thousands of ids.
const REQUEST_BYTES_MAX: usize = 2 << 20;
const REQUEST_TIME_MAX: Duration = Duration::from_secs(30);

/// Asks for no `Content-Type`, so that a bare `curl -d` works.
pub async fn read_json<T: DeserializeOwned>(body: Body) -> Result<T, Failure> {
    serde_json::from_slice(&read_bytes(body).await?)
        .map_err(|error| Failure::invalid(format!("the body is not the JSON expected: {error}")))
}

pub async fn read_bytes(body: Body) -> Result<Bytes, Failure> {
    let bytes = tokio::time::timeout(
        REQUEST_TIME_MAX,
        axum::body::to_bytes(body, REQUEST_BYTES_MAX),
    )
    .await;
    let bytes = bytes.map_err(|_| Failure::invalid("the body did not arrive in time"))?;
    bytes.map_err(|error| {
        Failure::invalid(format!("cannot read the body, of at most 2 MiB: {error}"))
    })
}
