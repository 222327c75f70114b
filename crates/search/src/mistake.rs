//! What is wrong with a query, and where.

use std::ops::Range;

pub(crate) type Result<T> = std::result::Result<T, Mistake>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct Mistake {
    pub message: String,
    /// In characters of the query. Empty where something is missing.
    pub at: Range<usize>,
}

impl Mistake {
    pub(crate) fn new(at: Range<usize>, message: impl Into<String>) -> Self {
        Self {
            message: message.into(),
            at,
        }
    }
}
