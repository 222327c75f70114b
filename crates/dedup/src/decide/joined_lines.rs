//! Which lines of the logs of a text are stored, where each line has a name and an earlier try may have joined others.
//!
//! A try gives each line that it stores an id, and the request one that does not depend on the joining. Release 0.4
//! named only the last line of each log, and gave the request another id. So where that of the request is missing, a
//! stored name also stands for the lines before it:
//!
//! 1. for those of its own log, from the first that is no older than the stored row;
//! 2. for those from the first log since the last stored name that has the time and the level of the stored row. A record
//!    is rejected only for those, so such a log was accepted, and it has no name because it went on;
//! 3. for a log of one line anywhere, if it alone has the stored row's time, and that is finer than a millisecond.

use ahash::AHashMap;
use itertools::Itertools;

use super::{Entry, Pass};
use crate::{Receipt, Shape, evidence::MILLISECOND};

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
        let (mut open, mut unnamed, mut stored_times) = (0, Vec::new(), AHashMap::new());
        for (at, entry) in entries.iter().enumerate() {
            let names = entry.parts.iter().filter(|it| it.shape == Shape::Named);
            let receipts = names
                .map(|it| self.view.get(it.kind, it.id)?.1)
                .collect_vec();
            let Some(&first) = receipts.iter().flatten().next() else {
                unnamed.extend((receipts.len() == 1).then_some(at));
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
                let lines = &request.sent_lines.lines[request.sent_lines.of_row(at as u32)];
                let time_of = |line: usize| lines.get(line).and_then(|it| it.time);
                let mut next = 0;
                for (named, receipt) in receipts.iter().enumerate() {
                    let Some(receipt) = *receipt else { continue };
                    let time = receipt.notes.stored_as.time;
                    stored_times.insert(time, receipt);
                    // Lines that all have one time tell nothing, even if the row was read at another.
                    let begin = time_of(named).map(|it| it.min(time));
                    let is_older = |&line: &usize| time_of(line).is_some_and(|it| Some(it) < begin);
                    (next..named)
                        .skip_while(is_older)
                        .for_each(|it| are_stored[it] = true);
                    next = named + 1;
                }
            }
            open = at + 1;
            if are_stored.contains(&false) {
                stored.insert(at, Stored::InPart(are_stored));
            }
        }
        if !stored_times.is_empty() {
            let lines_by_time = (request.sent_lines.lines.iter()).counts_by(|it| it.time);
            for at in unnamed {
                let (time, is_stamped) = (request.rows[at].time, request.rows[at].is_stamped);
                let is_its_own = !is_stamped
                    && time % MILLISECOND != 0
                    && lines_by_time.get(&Some(time)) == Some(&1);
                if let Some(&receipt) = stored_times.get(&time).filter(|_| is_its_own) {
                    stored.insert(at, Stored::Within(receipt));
                }
            }
        }
        stored
    }
}
