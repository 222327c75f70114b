//! Lines of a file that are stored as one row, such as a line and its stack trace.
//!
//! Two readers of a growing file may end such a log at different lines. So each line is a record with an id of its own,
//! and is decided alone. The lines of a log that are kept then become one row, which has all their ids.
//!
//! Invariant: how a sender groups lines has no bearing on which lines are stored.

use ahash::AHashMap;
use stratum_wire::convert;

use super::{Identity, IdentityBuilder};
use crate::{IdKind, Ids, Item, StoredAs};

/// A line that would take a row's body and ids beyond this begins another. `stratum ingest` ends its logs sooner.
const ROW_BYTES_MAX: usize = 640 << 10;
/// What a line's id takes in the column `_name`.
const NAME_BYTES: usize = 32;

/// A line that continues the log of the line before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Join {
    /// Its number among the accepted records of its request.
    pub row: u32,
    /// How many of them come before its text in the joined body.
    pub line_feeds: u32,
    /// The length of that text.
    pub bytes: u32,
}
convert!(
    Join as (u32, u32, u32),
    |it| (it.row, it.line_feeds, it.bytes),
    |(row, line_feeds, bytes)| Ok(Join {
        row,
        line_feeds,
        bytes
    })
);

/// The log that the next line of a block may continue.
#[derive(Clone, Copy)]
pub(super) struct OpenLog {
    /// How many records the block had with its last line.
    records: usize,
    bytes: usize,
}

impl IdentityBuilder {
    /// For an accepted line with a text of so many `bytes`, before it is added. It has `line_feeds` if it asks to be joined.
    pub(super) fn note_line(&mut self, bytes: usize, line_feeds: Option<usize>) {
        let records = self.block.records.len();
        let open = self.block.open_log.filter(|it| it.records == records);
        let mut log_bytes = NAME_BYTES + bytes;
        // Without `_name`, a row could not give back the ids of its further lines.
        if let Some((open, line_feeds)) = open.zip(line_feeds).filter(|_| self.identity.has_links)
            && open.bytes + line_feeds + log_bytes <= ROW_BYTES_MAX
        {
            log_bytes += open.bytes + line_feeds;
            self.identity.joins.push(Join {
                row: self.accepted_records,
                line_feeds: line_feeds as u32,
                bytes: bytes as u32,
            });
        }
        self.block.open_log = Some(OpenLog {
            records: records + 1,
            bytes: log_bytes,
        });
    }
}

impl IdentityBuilder {
    /// Says of the last accepted log that masking has left its text with so many `bytes`.
    pub fn note_masked_text(&mut self, bytes: usize) {
        let last = self.identity.joins.last_mut();
        if let Some(join) = last.filter(|it| it.row + 1 == self.accepted_records) {
            join.bytes = bytes as u32;
        }
    }
}

impl Identity {
    /// Each log of which several lines are `kept`: the row of the first of those, and the others. `None` keeps all.
    pub fn joined_logs(&self, kept: Option<&[bool]>) -> impl Iterator<Item = (u32, Vec<Join>)> {
        let is_kept = move |row: u32| kept.is_none_or(|it| it[row as usize]);
        let logs = self.joins.chunk_by(|a, b| a.row + 1 == b.row);
        logs.filter_map(move |all| {
            let mut further = all.iter().copied().filter(|it| is_kept(it.row));
            let first = Some(all[0].row - 1).filter(|it| is_kept(*it));
            let first = first.or_else(|| Some(further.next()?.row))?;
            Some((first, Vec::from_iter(further))).filter(|it| !it.1.is_empty())
        })
    }

    pub(crate) fn is_joined(&self, row: u32) -> bool {
        self.joins.binary_search_by_key(&row, |it| it.row).is_ok()
    }
}

/// Has the receipt of each joined line describe the row that holds it, so that retention and purges treat the two alike.
pub(crate) fn describe_rows(
    ids: &mut Ids,
    requests: &[&Identity],
    kept_rows: &[Option<Vec<bool>>],
) {
    let mut rows = AHashMap::new();
    for (request, kept) in std::iter::zip(requests, kept_rows) {
        let mut of_lines = AHashMap::new();
        for (first, further) in request.joined_logs(kept.as_deref()) {
            let time = request.rows[first as usize].time;
            let class = request.classes.get(first as usize);
            let class = class.copied().unwrap_or_default();
            of_lines.extend(further.iter().map(|it| (it.row, StoredAs { time, class })));
        }
        let names = request.timeless_names();
        let names = names.take_while(|_| !of_lines.is_empty());
        rows.extend(names.filter_map(|(row, id)| Some((id, *of_lines.get(&row)?))));
    }
    let describe = |(id, mut receipt): Item| {
        if let Some((receipt, &row)) = receipt.as_mut().zip(rows.get(&id)) {
            *receipt = receipt.moved_to(row);
        }
        (id, receipt)
    };
    if !rows.is_empty() {
        ids[IdKind::Block] = ids[IdKind::Block].iter().map(describe).collect();
    }
}
