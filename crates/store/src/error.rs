//! What can go wrong, sorted by what the caller should do about it.

use stratum_model::ObjectName;

pub(crate) const NO_CONDITIONS: &str = "does not honour conditional PUTs";

pub type Result<T, E = StoreError> = std::result::Result<T, E>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StoreError {
    /// Try again later.
    #[error("the object store is unavailable: {0}")]
    Unavailable(String),
    /// Try again later, and ask for less.
    #[error("the object store is limiting the rate of requests: {0}")]
    SlowDown(String),
    #[error("{0} is missing from the object store")]
    Missing(ObjectName),
    #[error("{0} is damaged: the object store returns other bytes than were written")]
    Damaged(ObjectName),
    /// The operator has to change something; the text says what.
    #[error("{0}")]
    Config(String),
}

impl StoreError {
    pub fn is_retryable(&self) -> bool {
        matches!(self, Self::Unavailable(_) | Self::SlowDown(_))
    }

    /// Whether the store must not be used even to read.
    pub fn is_unsafe(&self) -> bool {
        matches!(self, Self::Config(text) if text.contains(NO_CONDITIONS))
    }

    /// For a request that named one object, which may turn out not to exist.
    pub(crate) fn reading(object: &ObjectName, error: object_store::Error) -> Self {
        match error {
            object_store::Error::NotFound { .. } => Self::Missing(object.clone()),
            error => error.into(),
        }
    }
}

impl From<object_store::Error> for StoreError {
    fn from(error: object_store::Error) -> Self {
        use object_store::Error::{NotFound, PermissionDenied, Unauthenticated};
        let cause = without_echo(&error.to_string());
        match error {
            _ if matches!(error, NotFound { .. }) || says_no_bucket(&cause) => {
                Self::Config(format!(
                    "the bucket does not exist: create it, or correct --store and the endpoint ({cause})"
                ))
            }
            PermissionDenied { .. } | Unauthenticated { .. } => Self::Config(format!(
                "the object store denied access: check AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY \
                 (GOOGLE_* for gs://, AZURE_* for az://), and that they \
                 may get, put, list and delete under the prefix ({cause})"
            )),
            _ if says_slow_down(&cause) => Self::SlowDown(cause),
            _ => Self::Unavailable(cause),
        }
    }
}

pub(crate) fn says_no_bucket(reply: &str) -> bool {
    reply.contains("<Code>NoSuchBucket<") || reply.contains("<Code>ContainerNotFound<")
}

/// The client gives a reply's status and code only as text. A 503 with another code is an outage.
pub(crate) fn says_slow_down(cause: &str) -> bool {
    [
        "status code: 429",
        "<Code>SlowDown",
        // Of one key of a deletion.
        "(code: SlowDown)",
        "<Code>ServerBusy",
        "<Code>OperationTimedOut",
        "ThrottlingException</Code>",
    ]
    .iter()
    .any(|sign| cause.contains(sign))
}

/// After the message, an error from S3 may quote the request, session token and all.
pub fn without_echo(error: &str) -> String {
    error
        .split_inclusive("</Message>")
        .next()
        .unwrap_or_default()
        .to_owned()
}
