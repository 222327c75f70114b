//! What the guard says of the SQL that it refuses.

use stratum_scan::QueryError;

pub(super) fn not_a_read() -> QueryError {
    QueryError::Invalid("SQL can only read: use SELECT".to_owned())
}

pub(super) fn too_complex(why: impl std::fmt::Display) -> QueryError {
    QueryError::Invalid(format!("the SQL is too complex: {why}"))
}
