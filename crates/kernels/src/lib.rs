//! What the scan and the SQL dialect must compute alike.
//!
//! It depends on no other crate of ours, so that a change to the catalog or the scan does not rebuild
//! `stratum-dialect`, which is slow to compile.

mod alphabet;
mod float_total;

pub use self::{
    alphabet::{Alphabet, copies},
    float_total::FloatTotal,
};

/// A fault of the statement, in words for its author. It travels inside DataFusion's errors.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct InvalidQuery(pub String);

/// Whether a regular expression has a `.` that is not escaped.
pub fn has_wildcard(regex: &str) -> bool {
    let mut is_escaped = false;
    regex.chars().any(|letter| {
        let is_plain = !is_escaped;
        is_escaped = is_plain && letter == '\\';
        is_plain && letter == '.'
    })
}
