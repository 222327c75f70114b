//! Why a command failed, sorted by what a script should do about it.

use std::{io, process::ExitCode};

pub type Result<T> = std::result::Result<T, Failure>;

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("{0}")]
    NothingFound(String),
    /// In the query or the flags.
    #[error("{0}")]
    Mistake(String),
    /// The same command may work later.
    #[error("{0}")]
    Unavailable(String),
    #[error("{0}; pass --key or set STRATUM_KEY, or run `stratum login`")]
    Denied(String),
    #[error("{0}")]
    Other(String),
    #[error("cannot write the answer: {0}")]
    Output(#[from] io::Error),
}

impl Failure {
    /// 1 is as in grep, and 2 is also what a wrong flag gives.
    pub fn report(self) -> ExitCode {
        let code = match &self {
            // `head` has all that it wants.
            Self::Output(error) if error.kind() == io::ErrorKind::BrokenPipe => {
                return ExitCode::SUCCESS;
            }
            Self::NothingFound(_) => 1,
            Self::Mistake(_) => 2,
            Self::Unavailable(_) => 3,
            Self::Denied(_) => 4,
            Self::Other(_) | Self::Output(_) => 5,
        };
        say!("stratum: {self}");
        ExitCode::from(code)
    }
}
