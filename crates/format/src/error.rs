//! Why an object cannot be read or written.

use stratum_model::ObjectName;

#[derive(Clone, Debug, thiserror::Error)]
pub enum FormatError {
    #[error("{object} is damaged ({reason}): restore it from the bucket's versions or a backup")]
    Damaged { object: ObjectName, reason: String },
    #[error("{object} cannot be read: {novelty} is newer than this release, so upgrade Stratum")]
    TooNew { object: ObjectName, novelty: String },
    #[error(
        "{object} is in format {version}, which was never released: read it with the build that wrote it"
    )]
    TooOld { object: ObjectName, version: u8 },
    #[error("could not write Parquet, which is a bug in Stratum: {0}")]
    Encode(String),
}

impl From<parquet::errors::ParquetError> for FormatError {
    fn from(error: parquet::errors::ParquetError) -> Self {
        Self::Encode(error.to_string())
    }
}

/// Why stored bytes make no sense, before it is known whose they are.
#[derive(Debug)]
pub enum Damage {
    Real(String),
    /// They are sound, but this part of them is of a later release.
    TooNew(String),
}

impl Damage {
    pub fn new(reason: &str) -> Self {
        Self::Real(reason.to_owned())
    }

    pub fn check(holds: bool, otherwise: &str) -> Result<(), Self> {
        if holds {
            Ok(())
        } else {
            Err(Self::new(otherwise))
        }
    }

    pub fn of(self, object: &ObjectName) -> FormatError {
        let object = object.clone();
        match self {
            Self::Real(reason) => FormatError::Damaged { object, reason },
            Self::TooNew(novelty) => FormatError::TooNew { object, novelty },
        }
    }
}

impl<E: std::error::Error> From<E> for Damage {
    fn from(error: E) -> Self {
        Self::Real(error.to_string())
    }
}
