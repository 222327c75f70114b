//! Refusals, in the forms that the shippers retry.

use std::{io, time::Duration};

use axum::{Json, body::Body, response::Response};
use futures::{StreamExt, stream};
use http::{
    HeaderMap, StatusCode,
    header::{AUTHORIZATION, CONTENT_LENGTH, USER_AGENT},
};
use serde_json::json;
use stratum_http::failure::Failure;

use super::PRODUCT;
use crate::export::header;

/// For the start of a reply to leave, before its connection is broken off.
const FLUSH_TIME: Duration = Duration::from_millis(10);

/// Whatever a retry could cure is a 429 in plain text, since the Collector's exporter drops a batch
/// on a 503.
pub fn refuse(mut failure: Failure, request: &HeaderMap) -> Response {
    if failure.retryable {
        failure.status = StatusCode::TOO_MANY_REQUESTS;
    }
    // A key may be renewed. A request without one may only ask how to give it.
    let is_key_refused =
        failure.status == StatusCode::UNAUTHORIZED && request.contains_key(AUTHORIZATION);
    let text = failure.message.clone();
    if (failure.retryable || is_key_refused) && is_from_rsyslog(request) {
        let length = [(CONTENT_LENGTH, text.len() + 1)];
        return failure.respond_with((PRODUCT, length, broken_off_after(text)));
    }
    if failure.retryable {
        return failure.respond_with((PRODUCT, text));
    }
    let kind = match failure.status {
        StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN => "security_exception",
        _ => "illegal_argument_exception",
    };
    let error = json!({ "type": kind, "reason": failure.message });
    let body = json!({ "error": error, "status": failure.status.as_u16() });
    failure.respond_with((PRODUCT, Json(body)))
}

/// rsyslog 8.2302 never looks at a status. It gives lines up after any whole reply, and keeps them
/// only if the transfer fails. It sends no name, and cannot be made to send a header.
fn is_from_rsyslog(request: &HeaderMap) -> bool {
    !request.contains_key(USER_AGENT)
        && header(request, "accept") == "*/*"
        && header(request, "content-type") == "application/json; charset=utf-8"
}

/// A proxy passes such a failure on. For no reply at all it would make up a whole one.
fn broken_off_after(text: String) -> Body {
    let failure = async {
        tokio::time::sleep(FLUSH_TIME).await;
        Err(io::Error::from(io::ErrorKind::ConnectionAborted))
    };
    Body::from_stream(stream::iter([Ok(text)]).chain(stream::once(failure)))
}
