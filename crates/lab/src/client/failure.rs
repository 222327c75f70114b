//! The ways in which a call goes wrong.

use std::time::Duration;

use reqwest::Response;
use reqwest::header::RETRY_AFTER;
use serde::Deserialize;

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum Failure {
    #[error("status {status}: {message}")]
    Refused {
        status: u16,
        message: String,
        retry_after: Option<Duration>,
        /// The body's own word on it; only queries have one.
        retryable: Option<bool>,
    },
    /// No whole answer came, so a write may or may not have been stored.
    #[error("no answer: {0}")]
    NoAnswer(String),
    /// A 200 whose body breaks the interface.
    #[error("malformed answer: {0}")]
    Malformed(String),
}

impl Failure {
    pub fn status(&self) -> Option<u16> {
        if let Self::Refused { status, .. } = self {
            Some(*status)
        } else {
            None
        }
    }

    /// Whether an OTLP client would send the request again.
    pub fn is_retryable(&self) -> bool {
        matches!(
            self,
            Self::NoAnswer(_)
                | Self::Refused {
                    status: 429 | 502..=504,
                    ..
                }
        )
    }

    pub(crate) async fn of(response: Response) -> Self {
        #[derive(Deserialize)]
        struct QueryError {
            error: String,
            retryable: Option<bool>,
        }
        let status = response.status().as_u16();
        let seconds = response
            .headers()
            .get(RETRY_AFTER)
            .and_then(|value| value.to_str().ok()?.parse().ok());
        let body = response.bytes().await.unwrap_or_default();
        let QueryError {
            error: message,
            retryable,
        } = serde_json::from_slice(&body).unwrap_or_else(|_| QueryError {
            error: String::from_utf8_lossy(&body).into_owned(),
            retryable: None,
        });
        Self::Refused {
            status,
            message,
            retry_after: seconds.map(Duration::from_secs),
            retryable,
        }
    }

    pub(super) fn malformed(error: impl ToString) -> Self {
        Self::Malformed(error.to_string())
    }
}

impl From<reqwest::Error> for Failure {
    fn from(error: reqwest::Error) -> Self {
        Self::NoAnswer(format!("{:#}", anyhow::Error::new(error)))
    }
}
