//! Reads the body of a query, within a bound.

use std::time::Duration;

use axum::body::{Body, Bytes};
use futures::{StreamExt, stream};
use serde::de::DeserializeOwned;
use tokio::time::{Instant, timeout_at};

use crate::failure::Failure;

/// Room for a query that lists tens of thousands of ids.
const REQUEST_BYTES_MAX: usize = 2 << 20;
/// The parser may build a tree of them, at up to 300 bytes each. No route takes a tenth as many.
const VALUES_MAX: usize = 20_000;
pub const REQUEST_TIME_MAX: Duration = Duration::from_secs(30);
/// A stalled export must not hold memory for ever. Only one that waits for a narrow link gets longer.
pub const EXPORT_TIME_MAX: Duration = Duration::from_secs(60);

/// Asks for no `Content-Type`, so that a bare `curl -d` works.
pub async fn read_json<T: DeserializeOwned>(body: Body) -> Result<T, Failure> {
    parse_json(&read_bytes(body).await?)
}

/// The same, of a body that has been read.
pub fn parse_json<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Failure> {
    if count_values(bytes) > VALUES_MAX {
        let message = format!("the body has over {VALUES_MAX} JSON values");
        return Err(Failure::invalid(message));
    }
    serde_json::from_slice(bytes)
        .map_err(|error| Failure::invalid(format!("the body is not the JSON expected: {error}")))
}

/// For a route that changes something. Whoever sends `?dry_run=true` expects less to happen than would.
pub fn refuse_parameters(uri: &http::Uri) -> Result<(), Failure> {
    match uri.query() {
        None | Some("") => Ok(()),
        Some(query) => Err(Failure::invalid(format!(
            "this route takes no parameters: remove `?{query}`"
        ))),
    }
}

/// Those within arrays and objects, where an empty one counts as having one.
fn count_values(json: &[u8]) -> usize {
    let (mut count, mut is_quoted, mut bytes) = (0, false, json.iter());
    while let Some(byte) = bytes.next() {
        match byte {
            b'"' => is_quoted = !is_quoted,
            b'\\' => _ = bytes.next(),
            b'[' | b'{' | b',' if !is_quoted => count += 1,
            _ => {}
        }
    }
    count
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
