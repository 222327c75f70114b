//! Why a job failed, and whose fault it was.

use stratum_catalog::CatalogError;
use stratum_format::FormatError;
use stratum_model::ObjectName;
use stratum_store::StoreError;

#[derive(Debug, thiserror::Error)]
pub(crate) enum JobError {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Catalog(#[from] CatalogError),
    #[error(transparent)]
    Format(#[from] FormatError),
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
        matches!(self, Self::Store(_) | Self::Catalog(_) | Self::Thread(_))
            && self.culprit().is_none()
    }
}
