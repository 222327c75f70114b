//! A refusal in gRPC's terms, chosen for what OTLP's clients retry.

use std::time::Duration;

use axum::response::Response;
use http::StatusCode;
use stratum_net::RETRY_AFTER_SECONDS;
use tonic_types::{ErrorDetails, StatusExt};

use crate::failure::Failure;

pub fn refuse(failure: Failure) -> Response {
    let mut details = ErrorDetails::new();
    if failure.retryable {
        details.set_retry_info(Some(Duration::from_secs(RETRY_AFTER_SECONDS.into())));
    }
    let mut response =
        tonic::Status::with_error_details(code(&failure), &failure.message, details).into_http();
    response.extensions_mut().insert(failure);
    response
}

/// The gRPC code, which OTLP/HTTP also puts into the body of a failure.
pub fn code(failure: &Failure) -> tonic::Code {
    match failure.status {
        // The one code that every client retries.
        _ if failure.retryable => tonic::Code::Unavailable,
        // Without `RetryInfo`, which tells a client not to try again.
        StatusCode::PAYLOAD_TOO_LARGE => tonic::Code::ResourceExhausted,
        StatusCode::UNAUTHORIZED => tonic::Code::Unauthenticated,
        StatusCode::FORBIDDEN => tonic::Code::PermissionDenied,
        StatusCode::NOT_FOUND | StatusCode::UNSUPPORTED_MEDIA_TYPE => tonic::Code::Unimplemented,
        _ => tonic::Code::InvalidArgument,
    }
}
