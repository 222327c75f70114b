//! Gives the calls that a driver makes for one statement a single deadline.
//!
//! A driver prepares the statement, asks for its ticket and then reads it. Each call passes on the time
//! that has been spent so far, in a comment after the SQL, which a node of an earlier release skips.
//! A client that changes it gains nothing that a new statement would not give it.

use std::time::Duration;

use stratum_model::{Nanos, SECOND};

const MARK: &str = "\n-- spent ms, as of: ";
/// A handle that is used later than this is for a new execution, which has the whole limit again.
const PAUSE_MAX: Nanos = 20 * SECOND;

#[derive(Debug, PartialEq, Eq)]
pub struct Handle {
    pub sql: String,
    /// By the earlier calls of this execution.
    pub spent: Duration,
}

impl Handle {
    pub fn new(sql: String) -> Self {
        let spent = Duration::ZERO;
        Self { sql, spent }
    }

    /// `now` is the cluster's time, since the next call may go to another node.
    pub fn encode(&self, now: Nanos) -> String {
        format!("{}{MARK}{} {now}", self.sql, self.spent.as_millis())
    }

    pub fn decode(text: &str, now: Nanos) -> Self {
        let marked = text.rsplit_once(MARK).and_then(|(sql, note)| {
            let (millis, issued) = note.split_once(' ')?;
            let is_recent = now.abs_diff(issued.parse().ok()?) <= PAUSE_MAX as u64;
            Some(Self {
                sql: sql.to_owned(),
                spent: Duration::from_millis(if is_recent { millis.parse().ok()? } else { 0 }),
            })
        });
        marked.unwrap_or_else(|| Self::new(text.to_owned()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_call_that_follows_soon_is_charged_for_the_earlier_ones() {
        for sql in ["SELECT 1; -- one", &format!("SELECT '{MARK}1 0'")] {
            let fresh = Handle::new(sql.to_owned());
            let used = Handle {
                sql: sql.to_owned(),
                spent: Duration::from_secs(4),
            };
            assert_eq!(Handle::decode(&used.encode(0), SECOND), used);
            assert_eq!(Handle::decode(&used.encode(0), 60 * SECOND), fresh);
            assert_eq!(Handle::decode(sql, 0), fresh);
        }
    }
}
