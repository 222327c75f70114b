//! Why a query has no answer.

use std::fmt::Display;

use stratum_extract::RegexError;

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Asked during long work. It fails once nobody wants the result.
pub type Check<'a> = &'a dyn Fn() -> Result<()>;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The query must be changed.
    #[error("{0}")]
    Invalid(String),
    #[error("the query was stopped")]
    Interrupted,
}

impl Error {
    pub fn invalid(message: impl ToString) -> Self {
        Self::Invalid(message.to_string())
    }
}

/// The refusal of a form that Loki has.
pub fn unsupported(form: impl Display) -> Error {
    Error::Invalid(format!("{form} is not supported"))
}

impl From<RegexError> for Error {
    fn from(error: RegexError) -> Self {
        Self::Invalid(format!("a regular expression cannot be used: {error}"))
    }
}

/// The bytes that the stages may still read again or write, for one row.
pub(crate) struct Allowance(usize);

impl Allowance {
    /// Sixteen times the longest line.
    pub const fn of_row() -> Self {
        Self(16 << 20)
    }

    pub fn spend(&mut self, bytes: usize) -> Result<()> {
        self.0 = self.0.checked_sub(bytes).ok_or_else(|| {
            Error::invalid("the pipeline makes over 16 MiB of labels and text from one line")
        })?;
        Ok(())
    }
}
