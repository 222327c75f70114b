//! Why a query failed, sorted by what the caller should do.

use arrow::error::ArrowError;
use datafusion::{
    common::{SchemaError, human_readable_size},
    error::DataFusionError,
    sql::sqlparser::parser::ParserError::{ParserError, TokenizerError},
};
use stratum_catalog::CatalogError;
use stratum_format::FormatError;
use stratum_kernels::InvalidQuery;
use stratum_memory::Stopped;
use stratum_plan::RegexError;
use stratum_store::StoreError;

use crate::memory_pool::{SPILL_BYTES_MAX, TOO_LARGE_ALONE};

/// How the message starts of a sum that does not fit its type, on whichever node it was added up.
pub const SUM_OVERFLOW: &str = "overflow: a sum is too large";

pub type Result<T, E = QueryError> = std::result::Result<T, E>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum QueryError {
    #[error("{0}")]
    Invalid(String),
    #[error("{0}")]
    TooLarge(String),
    #[error("{0}")]
    SnapshotGone(String),
    #[error("{0}")]
    Overloaded(String),
    /// What is free depends on the node and the moment, so this says nothing final of the query.
    #[error(
        "the query needs to spill over half of what is free in this node's --cache-dir: try again, narrow it, or give that folder more room"
    )]
    NoRoomToSpill,
    #[error("{0}")]
    Unavailable(String),
    /// A data file is lost or unreadable. The text names it.
    #[error("{0}; set allow_partial to query without it")]
    Damaged(String),
    #[error("the query ran out of time: narrow it, or raise timeout_ms")]
    Deadline,
    #[error("a bug in Stratum stopped the query: {0}")]
    Internal(String),
}

impl QueryError {
    pub fn is_retryable(&self) -> bool {
        matches!(
            self,
            Self::Overloaded(_) | Self::NoRoomToSpill | Self::Unavailable(_) | Self::Deadline
        )
    }

    /// The node ran short of memory while other work held some.
    pub fn crowded() -> Self {
        let message =
            "the query needs more memory than this node has free: narrow it, or try again";
        Self::Overloaded(message.to_owned())
    }

    /// For a failed read of an index, a rollup or a summary: `Ok` if rows are to answer in its
    /// place. They do so only for one that is damaged. One that is out of reach just now stays an
    /// error, since a scan would ask far more of a bucket that is already failing.
    pub(crate) fn excuse_damage(self) -> Result<()> {
        match self {
            Self::Damaged(_) => Ok(()),
            error => Err(error),
        }
    }
}

impl From<StoreError> for QueryError {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::Missing(_) | StoreError::Damaged(_) => Self::Damaged(error.to_string()),
            StoreError::Unavailable(_) | StoreError::SlowDown(_) | StoreError::Config(_) => {
                Self::Unavailable(error.to_string())
            }
        }
    }
}

impl From<FormatError> for QueryError {
    fn from(error: FormatError) -> Self {
        match error {
            // It needs no repair, and a node that has been upgraded can answer.
            FormatError::TooNew { .. } | FormatError::TooOld { .. } => {
                Self::Unavailable(error.to_string())
            }
            FormatError::Damaged { .. } | FormatError::Encode(_) => {
                // Its checksums were right, so the store has reported nothing.
                metrics::counter!("stratum_store_lost_reads_total").increment(1);
                tracing::error!(%error, "an object cannot be decoded");
                Self::Damaged(error.to_string())
            }
        }
    }
}

impl From<CatalogError> for QueryError {
    fn from(error: CatalogError) -> Self {
        match error {
            CatalogError::Expired(_) => Self::SnapshotGone(error.to_string()),
            CatalogError::UnknownVersion(_) | CatalogError::Invalid(_) => {
                Self::Invalid(error.to_string())
            }
            _ => Self::Unavailable(error.to_string()),
        }
    }
}

impl From<stratum_plan::InvalidRequest> for QueryError {
    fn from(error: stratum_plan::InvalidRequest) -> Self {
        Self::Invalid(error.to_string())
    }
}

impl From<RegexError> for QueryError {
    fn from(error: RegexError) -> Self {
        match error {
            RegexError::Invalid(reason) => {
                Self::Invalid(format!("this regular expression cannot be used: {reason}"))
            }
            RegexError::OverBudget => Self::TooLarge(error.to_string()),
        }
    }
}

impl From<stratum_logql::Error> for QueryError {
    fn from(error: stratum_logql::Error) -> Self {
        match error {
            stratum_logql::Error::Invalid(reason) => Self::Invalid(reason),
            stratum_logql::Error::Interrupted => Self::Deadline,
        }
    }
}

impl From<Stopped> for QueryError {
    fn from(reason: Stopped) -> Self {
        match reason {
            Stopped::TooLarge => Self::TooLarge(
                "the query needs more memory than this node has for one: narrow it, ask for fewer rows or groups, or raise --memory"
                    .to_owned(),
            ),
            Stopped::Crowded => Self::crowded(),
            Stopped::Abandoned => Self::Deadline,
        }
    }
}

impl From<ArrowError> for QueryError {
    fn from(error: ArrowError) -> Self {
        DataFusionError::from(error).into()
    }
}

impl From<tokio::task::JoinError> for QueryError {
    fn from(error: tokio::task::JoinError) -> Self {
        Self::Internal(error.to_string())
    }
}

impl From<QueryError> for DataFusionError {
    fn from(error: QueryError) -> Self {
        Self::External(Box::new(error))
    }
}

impl From<DataFusionError> for QueryError {
    fn from(error: DataFusionError) -> Self {
        let root = error.find_root();
        match root {
            DataFusionError::External(ours) if let Some(ours) = ours.downcast_ref::<Self>() => {
                ours.clone()
            }
            DataFusionError::External(ours) if ours.is::<InvalidQuery>() => {
                Self::Invalid(ours.to_string())
            }
            DataFusionError::ResourcesExhausted(why) if why.contains(TOO_LARGE_ALONE) => {
                Stopped::TooLarge.into()
            }
            DataFusionError::ResourcesExhausted(_) => Stopped::Crowded.into(),
            DataFusionError::ArrowError(error, _)
                if let ArrowError::ArithmeticOverflow(what) = &**error =>
            {
                let what = what.trim_start_matches("Overflow happened on: ");
                Self::Invalid(format!(
                    "overflow: {what} is too large for its type. Cast an operand to BIGINT, DECIMAL(38) or DOUBLE"
                ))
            }
            DataFusionError::SchemaError(error, _)
                if let SchemaError::DuplicateQualifiedField { qualifier, name } = &**error =>
            {
                Self::Invalid(format!(
                    "one column twice in CUBE or ROLLUP, or one name for two tables, is not supported: there are two of {qualifier}.{name}. Leave one out, or give it an alias"
                ))
            }
            // DataFusion knows an expression by its text, from which it leaves casts out.
            DataFusionError::SchemaError(error, _)
                if let SchemaError::DuplicateUnqualifiedField { name } = &**error =>
            {
                Self::Invalid(format!(
                    "a name for two expressions is not supported: both are called {name}. Give them aliases, or if they differ only in a cast, make that in a subquery"
                ))
            }
            DataFusionError::SQL(error, _)
                if let ParserError(why) | TokenizerError(why) = &**error =>
            {
                Self::Invalid(format!("SQL error: {why}"))
            }
            DataFusionError::ExecutionJoin(_) => Self::Internal(root.to_string()),
            _ if is_of_the_disk(root) => of_a_spill(&root.to_string()),
            _ if is_of_a_huge_array(root) => Self::TooLarge(format!(
                "the query makes too large a value: simplify it ({})",
                root.strip_backtrace()
            )),
            _ if let Some(mistake) = of_a_regex(&root.to_string()) => mistake.into(),
            _ => Self::Invalid(root.strip_backtrace()),
        }
    }
}

/// Arrow and DataFusion pass on only the text of a regular expression's error, at times as a bug of their own.
fn of_a_regex(failure: &str) -> Option<RegexError> {
    let (_, told) = (failure.split_once("regex parse error:\n    "))
        .or_else(|| failure.split_once("regex parse error:\n"))
        .or_else(|| failure.split_once("Regular expression did not compile: "))?;
    let reason = told.lines().find_map(|it| it.strip_prefix("error: "));
    let first_line = told.lines().next()?;
    let unplaced = || RegexError::Invalid(format!("{:.200}", reason.unwrap_or(first_line)));
    Some(mistake_in(first_line).unwrap_or_else(unplaced))
}

/// With its place. `None` if the pattern's syntax is right.
pub(crate) fn mistake_in(pattern: &str) -> Option<RegexError> {
    // The dialect puts this before a pattern.
    let pattern = pattern.strip_prefix("(?s)").unwrap_or(pattern);
    let (reason, at) = match regex_syntax::parse(pattern).err()? {
        regex_syntax::Error::Parse(it) => (it.kind().to_string(), it.span().start.column),
        regex_syntax::Error::Translate(it) => (it.kind().to_string(), it.span().start.column),
        _ => return None,
    };
    Some(RegexError::Invalid(format!(
        "{reason}, in '{pattern:.200}' at character {at}"
    )))
}

/// DataFusion says which limit a spill passed only in its text.
fn of_a_spill(failure: &str) -> QueryError {
    if !failure.contains("max_temp_directory_size") {
        QueryError::Unavailable(format!("could not spill to --cache-dir: {failure}"))
    } else if failure.contains(&human_readable_size(SPILL_BYTES_MAX as usize)) {
        let gibibytes = SPILL_BYTES_MAX >> 30;
        QueryError::TooLarge(format!("the query spills over {gibibytes} GiB: narrow it"))
    } else {
        QueryError::NoRoomToSpill
    }
}

/// An array would pass Arrow's 2 GiB, or a range could not be allocated.
fn is_of_a_huge_array(error: &DataFusionError) -> bool {
    match error {
        DataFusionError::ArrowError(error, _) => {
            matches!(**error, ArrowError::OffsetOverflowError(_))
        }
        DataFusionError::Execution(message) => message.starts_with("Range too large"),
        _ => false,
    }
}

/// Arrow's writer wraps the failures of the file that it is given.
fn is_of_the_disk(error: &DataFusionError) -> bool {
    match error {
        DataFusionError::ArrowError(error, _) => matches!(**error, ArrowError::IoError(..)),
        error => matches!(error, DataFusionError::IoError(_)),
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Error, ErrorKind};

    use datafusion::execution::disk_manager::DiskManagerBuilder;

    use super::*;

    #[test]
    fn a_full_disk_is_not_the_fault_of_the_query() {
        let full = || DataFusionError::from(Error::from(ErrorKind::StorageFull));
        let while_writing = ArrowError::from(Error::from(full()));
        for error in [QueryError::from(full()), while_writing.into()] {
            assert!(matches!(error, QueryError::Unavailable(_)), "{error}");
        }
    }

    #[test]
    fn only_the_fixed_limit_on_spills_is_not_worth_a_retry() {
        let disk = DiskManagerBuilder::default().with_max_temp_directory_size(1);
        let disk = std::sync::Arc::new(disk.build().unwrap());
        let file = disk.create_tmp_file("a test").unwrap();
        let refusal = file.open_writer().unwrap().write_all(b"ab").unwrap_err();
        let at_the_most = refusal.to_string().replace(
            &human_readable_size(1),
            &human_readable_size(SPILL_BYTES_MAX as usize),
        );
        let error = QueryError::from(ArrowError::from(refusal));
        assert!(error.is_retryable(), "{error}");
        let error = QueryError::from(ArrowError::from(Error::other(at_the_most)));
        assert!(matches!(error, QueryError::TooLarge(_)), "{error}");
    }
}
