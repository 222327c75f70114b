//! Which lines of the logs of a text are stored, where each line has a name and an earlier try may have joined others.
//!
//! A try gives each line that it stores an id, and the request one that does not depend on the joining. Release 0.4
//! named only the last line of each log, and gave the request another id. So where that of the request is missing, a
//! stored name also stands for the lines before it:
//!
//! 1. for those of its own log;
//! 2. for those from the first log since the last stored name that has the time and the level of the stored row. A record
//!    is rejected only for those, so such a log was accepted, and it has no name because it went on.

use ahash::AHashMap;
use itertools::Itertools;

use super::{Entry, Pass};
use crate::{Receipt, Shape};

/// For the rows whose names do not tell it one by one.
pub(super) type JoinedLines = AHashMap<usize, Stored>;

pub(super) enum Stored {
    /// All the lines of the log are in the row of this receipt.
    Within(Receipt),
    /// Some are. This says so of each.
    InPart(Vec<bool>),
}

impl Pass<'_, '_> {
    pub(super) fn joined_lines(&self, entries: &[Entry]) -> JoinedLines {
        let (request, mut stored) = (self.request, JoinedLines::new());
        // Only a text has lines that may continue others.
        if !request.sent_lines.lines.iter().any(|it| it.may_continue) {
            return stored;
        }
        let mut open = 0;
        for (at, entry) in entries.iter().enumerate() {
            let names = entry.parts.iter().filter(|it| it.shape == Shape::Named);
            let receipts = names
                .map(|it| self.view.get(it.kind, it.id)?.1)
                .collect_vec();
            let Some(&first) = receipts.iter().flatten().next() else {
                continue;
            };
            let mut are_stored = receipts.iter().map(Option::is_some).collect_vec();
            if self.whole.is_none() {
                let stored_as = first.notes.stored_as;
                let begins_it = |&log: &usize| {
                    let row = &request.rows[log];
                    (row.is_stamped || row.time == stored_as.time)
                        && request.classes.get(log) == Some(&{ stored_as.class })
                };
                let logs = (open..at).skip_while(|it| !begins_it(it));
                stored.extend(logs.map(|it| (it, Stored::Within(first))));
                let last = are_stored.iter().rposition(|it| *it).expect("one is");
                are_stored[..last].fill(true);
            }
            open = at + 1;
            if are_stored.contains(&false) {
                stored.insert(at, Stored::InPart(are_stored));
            }
        }
        stored
    }
}
