//! Why the catalog could not answer.

use stratum_model::SnapshotNumber;

pub type Result<T, E = CatalogError> = std::result::Result<T, E>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CatalogError {
    /// Worth retrying. A commit or swap that ends so may or may not have been applied.
    #[error("the catalog is unavailable: {0}")]
    Unavailable(String),
    #[error(
        "snapshot {0} has expired, or the store has been restored since: leave `snapshot` out to read the current one"
    )]
    Expired(SnapshotNumber),
    #[error("there is no snapshot {0} yet: pass one that an earlier answer gave")]
    UnknownVersion(SnapshotNumber),
    /// The request is wrong, or the store's feature level or limits do not allow it.
    #[error("the catalog refused this: {0}")]
    Invalid(String),
    /// Needs an operator.
    #[error("this store cannot be used: {0}")]
    Unusable(String),
    /// They stand in the way of an upgrade.
    #[error(
        "these nodes are of an earlier release, and would be shut out: {}. Upgrade or stop them first",
        .0.join(", ")
    )]
    OutdatedNodes(Vec<String>),
}

impl CatalogError {
    pub(crate) fn other_shards() -> Self {
        Self::Unusable(
            "it was recovered with another number of id shards than this process has read from \
             cluster/. Start it again. If cluster/ is from before that recovery, stop every node, \
             delete that and catalog/store/, and run `stratum recover`"
                .into(),
        )
    }

    pub fn is_retryable(&self) -> bool {
        matches!(self, Self::Unavailable(_))
    }

    pub(crate) fn unavailable(cause: impl ToString) -> Self {
        Self::Unavailable(stratum_store::without_echo(&cause.to_string()))
    }

    pub(crate) fn undecodable(what: &str, cause: stratum_wire::Error) -> Self {
        match cause {
            stratum_wire::Error::Malformed(_) => Self::damaged(what, cause),
            stratum_wire::Error::TooNew(_) => Self::Unusable(format!("in {what}, {cause}")),
        }
    }

    pub(crate) fn on_a_backup() -> Self {
        Self::unavailable("this is a backup, which only `stratum backup` changes")
    }

    pub(crate) fn no_store() -> Self {
        Self::Unusable("there is no store there: pass the --store that the nodes have".into())
    }

    pub(crate) fn no_catalog(holding: impl std::fmt::Display) -> Self {
        Self::Unusable(format!(
            "it holds {holding} but no catalog. If it is being copied, wait until that is done. \
             Otherwise put back the newest copy of catalog/, run `stratum recover`, or use an empty folder or prefix"
        ))
    }

    pub(crate) fn damaged(what: &str, cause: impl std::fmt::Display) -> Self {
        Self::Unusable(format!(
            "{what} is damaged ({cause}): restore it from a backup"
        ))
    }
}
