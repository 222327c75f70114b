//! Rows whose stored copies a retention rule has dropped.
//!
//! Ids last for the longest retention. The retry of a record that a shorter one has dropped is mostly
//! refused as too old. But one that states no time is young again in each try, and must be stored again.
//!
//! 1. [`Known::stored_times`] tells from the receipts by when such rows were stored.
//! 2. The caller, who knows the rules, notes which of those are gone. A name covers no level, so it first seeks
//!    the stored row of a record that has one.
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

    /// The rows whose names are stored, in order, each with the latest time that its stored row can have.
    pub fn stored_names(&self, identity: &Identity) -> Vec<(u32, Nanos)> {
        let named = identity.parts.iter().filter(|it| it.shape == Shape::Named);
        let stored = named.filter_map(|part| {
            let (_, receipt) = self.stored[part.kind].get(part.id)?;
            let own_time = identity.rows[part.range().start].time;
            Some((
                part.rows.start,
                receipt.map_or(own_time, |it| it.newest_row),
            ))
        });
        Vec::from_iter(std::collections::BTreeMap::from_iter(stored))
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

#[cfg(test)]
mod tests {
    use stratum_model::{Log, Origin, Signal, Tenant};

    use super::*;
    use crate::{IdentityBuilder, Ids, Selection};

    #[test]
    #[should_panic(expected = "only the first was stored again")]
    fn known_issue_a_resend_moves_the_stored_times_of_all_its_logs() {
        let mut known = Known::default();
        let mut send = |stamp, dropped| {
            let mut builder = IdentityBuilder::new(&Tenant::default(), Signal::Logs, Some(b"k"));
            (0..2)
                .for_each(|_| builder.add_log(&Origin::default(), &Log::default(), stamp, Ok(())));
            let mut request = builder.finish().unwrap();
            request.set_dropped_rows(dropped);
            known.stored = Ids::clone(&Selection::of(&[&request], &known.stored).ids);
            known.stored_times(&request)
        };
        assert_eq!(send(10, vec![]), [Some(10); 2]);
        assert_eq!(
            send(20, vec![0]),
            [Some(20), Some(10)],
            "only the first was stored again"
        );
    }
}
