//! Which blocks come first, for memory and for the processor.

use std::time::Duration;

use stratum_format::Group;
use stratum_model::{Entry, TimeRange};

use super::WindowFile;

/// A flushed file of so few rows is no more work than the late rows of a large one.
const FEW_FLUSHED_ROWS: u64 = 2048;

/// The first is the highest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Priority {
    /// The late rows of flushed files, the small files into which first merges put those, and any other
    /// small file. Nearly every query needs these.
    Late,
    /// The other rows of the snapshot's flushed files. Only queries that reach the last seconds need them.
    Flushed,
    /// Flushed files that have been merged since, and the merged files of a backlog.
    Older,
}

impl Priority {
    pub fn of(asked: &WindowFile) -> Self {
        if few_rows(&asked.file, &asked.windows).is_some() {
            Self::Late
        } else if asked.file.covered || asked.is_replaced {
            Self::Older
        } else {
            Self::Flushed
        }
    }

    /// Up to how much of the window's memory its blocks are built.
    pub fn share_of(self, bytes: usize) -> usize {
        bytes / 16 * [16, 15, 14][self as usize]
    }

    /// Builds that nobody waits for rank with the queries that need this much CPU time.
    pub fn ranks_as(self) -> Duration {
        Duration::from_millis(if self == Self::Late { 0 } else { 160 })
    }
}

/// How many rows of a file must be held to answer for these times, if those are [`Priority::Late`].
pub(super) fn few_rows(file: &Entry, windows: &[TimeRange]) -> Option<u64> {
    let late =
        (file.late.as_ref()).filter(|late| !windows.iter().any(|it| it.overlaps(late.others)));
    match is_small(file) {
        true => Some(file.rows),
        false => late.map(|late| late.rows),
    }
}

pub(super) fn is_small(file: &Entry) -> bool {
    file.rows <= FEW_FLUSHED_ROWS || file.covered && file.rows <= Group::ROWS_MAX as u64
}
