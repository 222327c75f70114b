//! Where a file's logs end though its text does not say so.
//!
//! A line and its stack trace are one log, which has the uid of its last line. That uid covers all the text before
//! it, so a reader that joins more lines than an earlier one did finds the log stored. One that ends it later, since
//! the file has grown, would store its first lines again. So whoever sends the log with which a file ends first
//! records a *boundary* there, across which no later reader joins.
//!
//! Invariant: a boundary is saved before the log that ends at it is sent. It is needed only until the next log is
//! stored too.
//!
//! Invariant: the rest of a stack trace is never stored before its start. A reader that lacks the boundary would find
//! the whole trace stored, and leave the start out.

use std::{collections::BTreeSet, io};

use serde::{Deserialize, Serialize};

use super::{known_file::FileId, state::LoadState};

/// Twice as many as the requests that a follower has on their way.
const BOUNDARIES_MAX: usize = 16;

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Boundaries {
    /// So many lines may have been sent by a release that made a log of each. `None` until the file is next seen.
    separate_lines: Option<u64>,
    /// The latest, each as the number of lines before it.
    ends: BTreeSet<u64>,
}

impl Boundaries {
    /// Of a text of which nothing has been sent.
    pub const NONE: Self = Self {
        separate_lines: Some(0),
        ends: BTreeSet::new(),
    };

    /// Of a file that the load state has without any.
    pub(super) fn unknown() -> Self {
        Self {
            separate_lines: None,
            ..Self::NONE
        }
    }

    /// Of a file that has so many `lines` now, of which at most `sent_lines` were sent.
    pub(super) fn settle(&mut self, lines: u64, sent_lines: u64) {
        self.separate_lines.get_or_insert(sent_lines);
        self.ends.retain(|it| *it <= lines);
    }

    /// Whether the line after so many may have been sent as a log of its own.
    pub fn is_separate(&self, lines: u64) -> bool {
        self.separate_lines.is_none_or(|it| lines < it)
    }

    pub fn is_after(&self, lines: u64) -> bool {
        self.ends.contains(&lines)
    }

    pub fn add(&mut self, lines: u64) {
        self.ends.insert(lines);
        if self.ends.len() > BOUNDARIES_MAX {
            self.ends.pop_first();
        }
    }

    pub fn merge(&mut self, other: &Self) {
        other.ends.iter().for_each(|it| self.add(*it));
    }
}

impl LoadState {
    /// Each is after so many lines of its file.
    pub fn save_boundaries(&mut self, boundaries: &[(FileId, u64)]) -> io::Result<()> {
        let mut state = self.begin()?;
        for (id, lines) in boundaries {
            if let Some(mut file) = state.files().get(id).cloned() {
                file.boundaries.add(*lines);
                state.put(file);
            }
        }
        state.commit(false)
    }
}
