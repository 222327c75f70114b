//! Reads the body of a query, within a bound.

use std::time::Duration;

use axum::body::{Body, Bytes};
use futures::{StreamExt, stream};
use serde::de::DeserializeOwned;
use tokio::time::{Instant, timeout_at};

use crate::failure::Failure;

/// Room for a query that lists tens of thousands of ids.
const REQUEST_BYTES_MAX: usize = 2 << 20;
pub const REQUEST_TIME_MAX: Duration = Duration::from_secs(30);
/// No OTLP client waits longer for a whole attempt. A stalled one must not hold memory for ever.
pub const EXPORT_TIME_MAX: Duration = Duration::from_secs(60);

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

/// For a reader that takes the body piece by piece: the same body, which fails if it does not end in
/// time.
pub fn with_deadline(body: Body) -> Body {
    let deadline = Instant::now() + REQUEST_TIME_MAX;
    let chunks = stream::try_unfold(body.into_data_stream(), move |mut body| async move {
        let late = |_| tonic::Status::invalid_argument("the body did not arrive in time");
        let chunk = timeout_at(deadline, body.next()).await.map_err(late)?;
        Ok::<_, axum::BoxError>(chunk.transpose()?.map(|chunk| (chunk, body)))
    });
    Body::from_stream(chunks.fuse())
}
