//! Why a write was not acknowledged, in terms of what its sender should do.

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WriteError {
    /// Send it again shortly, to any node.
    #[error("overloaded: {0}; send the request again")]
    Overloaded(&'static str),
    /// Send it again, to any node. It may or may not be stored already.
    #[error("unavailable: {0}; send the request again")]
    Unavailable(String),
    /// Nothing of it was stored.
    #[error("the request is too large: {0}; send smaller batches")]
    TooLarge(String),
    /// Nothing of it was stored.
    #[error("the request is malformed: {0}")]
    Malformed(String),
    /// Nothing of it was stored.
    #[error("this key may not write for the service {0:?}")]
    ForbiddenService(String),
}

impl WriteError {
    pub fn unavailable(cause: impl ToString) -> Self {
        Self::Unavailable(cause.to_string())
    }
}
