//! Why a rebuild cannot be sure of having every acknowledged record once.

use stratum_model::{ObjectName, Version};

/// A reason why a recovered store may lack records, or hold some twice.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub enum RecoveryWarning {
    #[error("{0} is damaged")]
    Damaged(ObjectName),
    #[error("{0} was committed, but is not in the bucket")]
    Missing(ObjectName),
    #[error("{output} is in no checkpoint, and was merged from {input}, which is gone or damaged")]
    InputLost {
        output: ObjectName,
        input: ObjectName,
    },
    #[error(
        "{0} is of another copy of the store, or was put back after a recovery: only equal rows can tell which of its records the store has"
    )]
    Foreign(ObjectName),
    #[error("{0} holds a sound file that had another name")]
    Misplaced(ObjectName),
    #[error("{0} is gone or damaged, so a second upload of its requests cannot be recognised")]
    Incomparable(ObjectName),
    #[error(
        "{0} is from before an upgrade, so a second upload of its requests may not be recognised"
    )]
    Legacy(ObjectName),
    /// Ingesters do ask first.
    #[error("{0} was written without asking which of its requests were stored")]
    Unasked(ObjectName),
    #[error("the store had {expected} records, and its files have only {found}: some file is gone")]
    Shortfall { expected: u64, found: u64 },
    /// Commit e3ae1b8 wrote none.
    #[error("commits/ is gone, damaged or old, so nothing says which data files there must be")]
    CommitsLost,
    #[error("the checkpoint of snapshot {0} is gone or damaged, in checkpoints/ and in spare/")]
    CheckpointLost(Version),
    #[error("the last recovery had doubts, and this one starts from its outcome")]
    Inherited,
}
