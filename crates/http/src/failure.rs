//! Every way in which a request can fail, as an HTTP status.
//!
//! Invariant: what a retry could cure is a 429, a 503 or a 504. For an export it is always a 503, the
//! one status on which no OTLP client drops its data.

use std::ops::Range;

use axum::{
    Json,
    response::{IntoResponse, Response},
};
use http::{HeaderValue, StatusCode, header::RETRY_AFTER};
use schemars::JsonSchema;
use serde::Serialize;
use stratum_catalog::CatalogError;
use stratum_ingest::WriteError;
use stratum_net::RETRY_AFTER_SECONDS;
use stratum_query::QueryError;
use stratum_saved::{Error as SavedError, Invalid};
use stratum_search::Mistake;

/// A message may quote its request, and is held until its client reads it.
const MESSAGE_BYTES_MAX: usize = 6 << 10;

/// A reply that tells of one has it among its extensions.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Failure {
    pub status: StatusCode,
    pub message: String,
    pub retryable: bool,
    /// The node or the tenant is at a limit, and nothing is out of order.
    pub is_overload: bool,
    /// Where a search's `query` has its mistake, in code points.
    pub at: Option<Range<usize>>,
}

#[derive(Serialize, JsonSchema)]
#[schemars(rename = "Failure")]
pub struct FailureBody {
    /// What went wrong, and what to do.
    error: String,
    /// Whether the same request could succeed later, or on another node.
    retryable: bool,
    /// Where a search's `query` has its mistake, in code points.
    #[serde(skip_serializing_if = "Option::is_none")]
    at: Option<Range<usize>>,
}

impl Failure {
    pub fn new(status: StatusCode, message: impl ToString) -> Self {
        Self {
            status,
            message: shortened(message.to_string()),
            retryable: matches!(status.as_u16(), 429 | 503 | 504),
            is_overload: status == StatusCode::TOO_MANY_REQUESTS,
            at: None,
        }
    }

    /// The same failure, as an export is told of it. Python's SDK before 1.45 does not retry a 429.
    pub fn for_export(mut self) -> Self {
        if self.retryable {
            self.status = StatusCode::SERVICE_UNAVAILABLE;
        }
        self
    }

    pub fn invalid(message: impl ToString) -> Self {
        Self::new(StatusCode::BAD_REQUEST, message)
    }

    pub fn unavailable(message: impl ToString) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, message)
    }

    pub fn body(&self) -> FailureBody {
        FailureBody {
            error: self.message.clone(),
            retryable: self.retryable,
            at: self.at.clone(),
        }
    }

    /// The status and headers, around a body in whichever form the client expects.
    pub fn respond_with(&self, body: impl IntoResponse) -> Response {
        let mut response = (self.status, body).into_response();
        if self.retryable {
            response
                .headers_mut()
                .insert(RETRY_AFTER, HeaderValue::from(RETRY_AFTER_SECONDS));
        }
        response.extensions_mut().insert(self.clone());
        response
    }
}

/// Cuts out the middle, since the advice comes last.
fn shortened(message: String) -> String {
    if message.len() <= MESSAGE_BYTES_MAX {
        return message;
    }
    let start = message.floor_char_boundary(MESSAGE_BYTES_MAX / 2);
    let end = message.floor_char_boundary(message.len() - MESSAGE_BYTES_MAX / 4);
    format!("{}…{}", &message[..start], &message[end..])
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        self.respond_with(Json(self.body()))
    }
}

/// For queries. OTLP has codes of its own, chosen for what its clients retry.
impl From<Failure> for tonic::Status {
    fn from(failure: Failure) -> Self {
        let code = match failure.status {
            StatusCode::TOO_MANY_REQUESTS => tonic::Code::ResourceExhausted,
            StatusCode::GATEWAY_TIMEOUT => tonic::Code::DeadlineExceeded,
            StatusCode::SERVICE_UNAVAILABLE if failure.retryable => tonic::Code::Unavailable,
            StatusCode::SERVICE_UNAVAILABLE => tonic::Code::DataLoss,
            status if status.is_client_error() => tonic::Code::InvalidArgument,
            _ => tonic::Code::Internal,
        };
        Self::new(code, failure.message)
    }
}

impl From<Mistake> for Failure {
    fn from(mistake: Mistake) -> Self {
        Self {
            at: Some(mistake.at),
            ..Self::invalid(mistake.message)
        }
    }
}

impl From<WriteError> for Failure {
    fn from(error: WriteError) -> Self {
        let status = match error {
            WriteError::Overloaded(_) => StatusCode::TOO_MANY_REQUESTS,
            WriteError::Unavailable(_) => StatusCode::SERVICE_UNAVAILABLE,
            WriteError::TooLarge(_) => StatusCode::PAYLOAD_TOO_LARGE,
            WriteError::ForbiddenService(_) => StatusCode::FORBIDDEN,
            WriteError::Malformed(_) => StatusCode::BAD_REQUEST,
        };
        Self::new(status, error)
    }
}

impl From<QueryError> for Failure {
    fn from(error: QueryError) -> Self {
        let status = match error {
            QueryError::Invalid(_) | QueryError::TooLarge(_) => StatusCode::BAD_REQUEST,
            QueryError::SnapshotGone(_) => StatusCode::GONE,
            QueryError::Overloaded(_) | QueryError::NoRoomToSpill => StatusCode::TOO_MANY_REQUESTS,
            QueryError::Unavailable(_) | QueryError::Damaged(_) => StatusCode::SERVICE_UNAVAILABLE,
            QueryError::Deadline => StatusCode::GATEWAY_TIMEOUT,
            QueryError::Internal(_) => StatusCode::INTERNAL_SERVER_ERROR,
        };
        Self {
            retryable: error.is_retryable(),
            ..Self::new(status, error)
        }
    }
}

impl From<CatalogError> for Failure {
    fn from(error: CatalogError) -> Self {
        match error {
            CatalogError::Invalid(_) => Self::invalid(error),
            _ => Self::unavailable(error),
        }
    }
}

impl From<Invalid> for Failure {
    fn from(mistake: Invalid) -> Self {
        Self {
            at: mistake.at.clone(),
            ..Self::invalid(mistake)
        }
    }
}

impl From<SavedError> for Failure {
    fn from(error: SavedError) -> Self {
        match error {
            SavedError::Invalid(mistake) => mistake.into(),
            SavedError::Changed => Self::new(StatusCode::PRECONDITION_FAILED, error),
            SavedError::Damaged(_) => Self {
                retryable: false,
                ..Self::unavailable(error)
            },
            SavedError::Unreadable(..) | SavedError::IgnoresConditions | SavedError::Bucket(_) => {
                Self::unavailable(error)
            }
        }
    }
}
