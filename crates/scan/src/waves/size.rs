//! How much a wave reads. One that is too small costs a round trip, and one that is too large its bytes.

use crate::{
    driver::OPENS_MAX,
    pruner::{Candidate, Pruner, rows_of},
    top_k::{First, Top},
};

/// How many times larger a wave is than the last, when there is nothing to go by, and at most.
pub(super) const GROWTH: usize = 6;
pub(super) const GROWTH_MAX: usize = 48;

/// A wave has at least so many row groups and so many rows, and opens up to so many more files for them.
#[derive(Clone, Copy)]
pub(super) struct Size {
    pub groups: usize,
    pub rows: usize,
    pub files: usize,
    /// It also has all that reach this score.
    pub horizon: i64,
}

impl Size {
    /// Of a wave that its horizon decides.
    pub const LEAST: Self = Self {
        groups: 8,
        rows: 0,
        files: 32,
        horizon: i64::MAX,
    };

    pub fn first(top: Top, pruner: &Pruner) -> Self {
        let tests_more = pruner.scan.filter.tests_more();
        let is_narrow = tests_more && pruner.names_services() && !pruner.scan.filter.reads_bodies();
        let (groups, rows, files) = match top.first {
            // An id's row groups are few, and each has a hit or two.
            _ if pruner.has_found_ids => (top.rows.clamp(8, 64), 0, OPENS_MAX),
            // Without a filter, each of these has one of the slowest, and no other has.
            First::Slowest if pruner.names_services() => (top.rows.clamp(4, 256), 0, OPENS_MAX),
            // Among many files, it only gives a bar to count above.
            First::Slowest => (top.rows.clamp(4, 256), 0, OPENS_MAX / 2),
            // Narrow columns are so cheap that a small service's day is read at once.
            _ if is_narrow => (48, top.rows * 200, 96),
            // It is a guess how many rows will pass.
            _ if tests_more => (8, top.rows * 200, 32),
            _ => (4, top.rows * 3, 32),
        };
        Self {
            groups,
            rows,
            files,
            ..Self::LEAST
        }
    }

    /// As a `wave` turned out.
    pub fn of(self, wave: &[Candidate]) -> Self {
        Self {
            groups: self.groups.max(wave.len()),
            rows: rows_of(wave) as usize,
            ..self
        }
    }

    /// Large enough for the `missing` rows, with some to spare, if one of this size has `found` so many.
    pub fn next(self, found: usize, missing: usize) -> Self {
        let growth = match (found, missing) {
            (0, _) | (_, 0) => GROWTH,
            _ => (3 * missing).div_ceil(2 * found).clamp(1, GROWTH_MAX),
        };
        Self {
            groups: self.groups.saturating_mul(growth),
            rows: self.rows.saturating_mul(growth),
            files: (self.files * growth.max(GROWTH)).min(16 * OPENS_MAX),
            ..self
        }
    }
}
