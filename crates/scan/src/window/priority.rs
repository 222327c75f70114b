//! Which files' blocks come first, for memory and for the processor.

use std::time::Duration;

use stratum_format::Group;
use stratum_model::Entry;

/// The first is the highest.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Priority {
    /// Flushed files, and the small ones into which their first merge puts the late rows. Nearly every
    /// query needs these.
    Late,
    /// The other files that have no summary. Only queries that reach the last seconds need them.
    Merged,
    /// Only queries with an edge in them need these.
    Summarized,
}

impl Priority {
    pub const COUNT: usize = 3;

    pub fn of(file: &Entry) -> Self {
        if file.summarized {
            Self::Summarized
        } else if file.covered && file.rows > Group::ROWS_MAX as u64 {
            Self::Merged
        } else {
            Self::Late
        }
    }

    /// Up to how much of the window's memory its blocks are built.
    pub fn share_of(self, bytes: usize) -> usize {
        bytes / 16 * [16, 15, 13][self as usize]
    }

    /// Its builds rank with the queries that need this much CPU time. A merge brings seconds of building
    /// at once, which must not hold up the small queries that do not need it.
    pub fn ranks_as(self) -> Duration {
        Duration::from_millis([0, 160, 600][self as usize])
    }
}
