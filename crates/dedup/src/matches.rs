//! Under which times the rows must be stored that a request's stored ids stand for.
//!
//! An id does not name a file, since merges move its rows. But they keep their times. A retry mostly
//! states those again, and otherwise the id's receipt has them.
//!
//! Most ids also cover the service of their row. A record whose id does not is first sought under its own service
//! (`equal_rows`). If it is not there, it may be under any.

use std::ops::Range;

use stratum_model::TimeRange;

use crate::{Id, IdKind, Identity, Known, Receipt, Shape};

/// A row of a request that may be left out, for a stored one of these `times`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Match {
    pub row: usize,
    pub times: TimeRange,
    /// Otherwise the stored row has the service of this one.
    pub may_differ_in_service: bool,
}

impl Known {
    /// Whether any id of the request is stored, or may have been.
    pub fn may_repeat_rows(&self, identity: &Identity) -> bool {
        let mut has_match = false;
        self.visit_matches(identity, |_| has_match = true);
        has_match || self.calls_for_a_search(identity)
    }

    /// Whether stored rows or tombstones must be read before the request can be judged.
    pub fn calls_for_a_search(&self, identity: &Identity) -> bool {
        !(identity.rows_to_find(self).is_empty()
            && identity.logs_that_may_be_purged(self).is_empty())
    }

    /// Visits every row that is under a stored id or has an equal, perhaps several times.
    pub fn visit_matches(&self, identity: &Identity, mut visit: impl FnMut(Match)) {
        let receipt_of = |kind, id: Id| Some(self.stored[kind].get(id)?.1);
        if let Some(receipt) = (identity.request).and_then(|id| receipt_of(IdKind::Request, id)) {
            visit_rows(identity, 0..identity.rows.len(), receipt, &mut visit);
        }
        for row in identity.equal_rows.iter().map(|it| it.row as usize) {
            visit_rows(identity, row..row + 1, None, &mut visit);
        }
        for part in &identity.parts {
            let Some(receipt) = receipt_of(part.kind, part.id) else {
                continue;
            };
            let (row, id) = (part.rows.start as usize, part.id);
            // A line of a file is known whatever time and service an earlier load gave it.
            let elsewhere = match receipt {
                _ if part.shape != Shape::Named || identity.stored_copies(row) > 0 => None,
                Some(receipt) => Some(receipt.times()),
                None => Some(id.coarse_times()).filter(|it| !it.contains(identity.rows[row].time)),
            };
            match elsewhere {
                Some(times) => visit(Match {
                    row,
                    times,
                    may_differ_in_service: identity.rows[row].may_change_service,
                }),
                None => visit_rows(identity, part.range(), receipt, &mut visit),
            }
        }
    }
}

/// A row that was stamped on arrival has another time in each try. If only a pair knows it, the time of
/// its neighbour has to do.
fn visit_rows(
    identity: &Identity,
    rows: Range<usize>,
    receipt: Option<Receipt>,
    visit: &mut impl FnMut(Match),
) {
    for row in rows {
        let times = match identity.rows[row].is_stamped {
            true => receipt.map(Receipt::times),
            false => Some(TimeRange::at(identity.rows[row].time)),
        };
        if let Some(times) = times {
            visit(Match {
                row,
                times,
                may_differ_in_service: identity.rows[row].may_change_service
                    && identity.stored_copies(row) == 0,
            });
        }
    }
}
