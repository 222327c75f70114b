//! How much of a file is held, and what that costs.

use stratum_format::Group;
use stratum_model::{Entry, TimeRange};

/// A flushed file of so few rows is no more work than the late rows of a large one.
const FEW_FLUSHED_ROWS: u64 = 2048;
/// Fetching the filters of so many rows costs about as much as building one row.
const FILTERED_PER_BUILT_ROW: u64 = 64;

/// A file may be held in several.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Scope {
    /// The late rows of a flushed file.
    Late,
    /// Only the bloom filters of its traces and ids.
    Ids,
    /// All its rows.
    All,
}

impl Scope {
    /// The one that has a file's rows of these times, if those are few. Nearly every query needs those.
    pub fn light(file: &Entry, windows: &[TimeRange]) -> Option<Self> {
        few_rows(file, windows).map(|_| {
            if is_small(file) {
                Self::All
            } else {
                Self::Late
            }
        })
    }

    /// Whether it is [light](Self::light). Only the queries that reach the newest seconds need the others.
    pub fn is_light(self, file: &Entry) -> bool {
        self == Self::Late || is_small(file)
    }

    /// The work of building it, in rows.
    pub fn cost(self, file: &Entry) -> u64 {
        match (self, &file.late) {
            (Self::Late, Some(late)) => late.rows,
            (Self::Ids, _) => file.rows / FILTERED_PER_BUILT_ROW,
            _ => file.rows,
        }
    }
}

/// How many rows of a file must be held to answer for these times, if those are its late rows or it is small.
pub(super) fn few_rows(file: &Entry, windows: &[TimeRange]) -> Option<u64> {
    let late =
        (file.late.as_ref()).filter(|late| !windows.iter().any(|it| it.overlaps(late.others)));
    match is_small(file) {
        true => Some(file.rows),
        false => late.map(|late| late.rows),
    }
}

/// As are most of the files into which first merges put late rows.
pub(super) fn is_small(file: &Entry) -> bool {
    file.rows <= FEW_FLUSHED_ROWS || file.covered && file.rows <= Group::ROWS_MAX as u64
}
