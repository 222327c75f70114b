//! Rows whose stored copies a retention rule has dropped.
//!
//! Ids last for the longest retention. The retry of a record that a shorter one has dropped is mostly
//! refused as too old. But one that states no time is young again in each try, and must be stored again.
//!
//! 1. [`Known::stored_times`] tells from the receipts by when such rows were stored.
//! 2. The caller, who knows the rules, notes which of those are gone.
//! 3. The selection keeps them, and revises every receipt over them. So of two such tries only one commits.

use std::ops::Range;

use stratum_model::Nanos;

use crate::{IdKind, Identity, Known, Receipt, Shape};

impl Known {
    /// For each row that is stored under another time than it has now, the latest that this can be.
    pub fn stored_times(&self, identity: &Identity) -> Vec<Option<Nanos>> {
        let newest = |kind, id| Some(self.stored[kind].get(id)?.1?.newest_row);
        let of_request = identity.request.and_then(|id| newest(IdKind::Request, id));
        // By the row's own ids, and by those that it shares.
        let mut times = vec![[None, of_request]; identity.rows.len()];
        for part in identity.parts.iter().filter(|it| it.kind.has_receipts()) {
            let is_shared = !matches!(part.shape, Shape::Named | Shape::Place { .. });
            let (time, at) = (newest(part.kind, part.id), usize::from(is_shared));
            (times[part.range()].iter_mut()).for_each(|it| it[at] = it[at].max(time));
        }
        let rows = std::iter::zip(times, &identity.rows);
        rows.map(|([own, shared], row)| own.or(shared.filter(|_| row.is_stamped)))
            .collect()
    }
}

impl Identity {
    /// Has these `rows`, which are in order, stored again whatever their ids say.
    pub fn set_dropped_rows(&mut self, rows: Vec<u32>) {
        self.dropped_rows = rows;
    }

    /// What becomes of a `stored` receipt over these `rows`, once this try is stored too.
    pub(crate) fn revise(&self, stored: Receipt, rows: Range<usize>, is_block: bool) -> Receipt {
        let dropped_before = |row| self.dropped_rows.partition_point(|&it| (it as usize) < row);
        let has_dropped_rows = dropped_before(rows.start) < dropped_before(rows.end);
        let rows = &self.rows[rows];
        if has_dropped_rows || is_block && !rows.iter().all(|row| stored.covers(row)) {
            let own = Receipt::of(rows).with_holes(self.has_holes && is_block);
            return stored.united(own, &self.accepted);
        }
        stored
    }
}
