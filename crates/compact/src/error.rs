//! Why a job failed, and whose fault it was.

use std::sync::Arc;

use bytes::Bytes;
use stratum_catalog::CatalogError;
use stratum_format::FormatError;
use stratum_memory::job::Exceeded;
use stratum_model::{Entry, ObjectName};
use stratum_store::StoreError;

#[derive(Debug, thiserror::Error)]
pub(crate) enum JobError {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Catalog(#[from] CatalogError),
    #[error(transparent)]
    Format(#[from] FormatError),
    /// An input seems damaged, but that may be only this `reply` of the bucket.
    #[error("{error}")]
    Unconfirmed {
        error: Box<FormatError>,
        input: Arc<Entry>,
        reply: Bytes,
    },
    /// The bucket may be out, or may fail for these objects alone.
    #[error("could not read {} of its inputs: {error}", objects.len())]
    Unfetched {
        objects: Vec<ObjectName>,
        error: StoreError,
    },
    #[error(transparent)]
    Memory(#[from] Exceeded),
    #[error("{0}, which is a bug in Stratum")]
    Bug(String),
    #[error("could not start a thread: {0}")]
    Thread(#[from] std::io::Error),
}

impl JobError {
    /// The input that is missing or damaged, if that is the trouble.
    pub fn damaged(&self) -> Option<&ObjectName> {
        match self {
            Self::Store(StoreError::Missing(object) | StoreError::Damaged(object))
            | Self::Format(FormatError::Damaged { object, .. }) => Some(object),
            _ => None,
        }
    }

    /// The input that cannot be read, for that reason or for its format.
    pub fn culprit(&self) -> Option<&ObjectName> {
        match self {
            Self::Format(
                FormatError::TooNew { object, .. } | FormatError::TooOld { object, .. },
            ) => Some(object),
            _ => self.damaged(),
        }
    }

    /// Whether it comes from an outage, and not from these inputs.
    pub fn is_passing(&self) -> bool {
        matches!(
            self,
            Self::Store(_) | Self::Catalog(_) | Self::Thread(_) | Self::Unfetched { .. }
        ) && self.culprit().is_none()
    }

    /// Whether the same job would fail again, though its inputs are sound.
    pub fn is_setback(&self) -> bool {
        matches!(
            self,
            Self::Memory(_) | Self::Bug(_) | Self::Format(FormatError::Encode(_))
        )
    }
}
