//! Under which times the rows must be stored that a request's stored ids stand for.
//!
//! An id does not name a file, since merges move its rows. But they keep their times. A retry mostly
//! states those again, and otherwise the id's receipt has them.
//!
//! Most ids also cover the service of their row. A record whose id does not is first sought under its own service
//! (`equal_rows`). If it is not there, it may be under any.

use std::ops::Range;

use stratum_model::TimeRange;

use crate::{Depth, Findings, Id, IdKind, Identity, Known, Receipt, Search, Shape};

/// A row of a request that may be left out, for a stored one of these `times`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Match {
    pub row: usize,
    pub times: TimeRange,
    /// Otherwise the stored row has the service of this one.
    pub may_differ_in_service: bool,
}

impl Identity {
    /// Whether any of its rows may be stored under another service.
    pub fn may_change_services(&self) -> bool {
        self.rows.iter().any(|it| it.may_change_service)
    }
}

impl Known {
    /// Whether any id of the request is stored, or stored rows must be read before it can be decided.
    pub fn may_repeat_rows(&self, identity: &Identity) -> bool {
        let mut has_match = false;
        self.visit_matches(identity, &Findings::default(), |_| has_match = true);
        has_match
            || (identity.unwritten_ids()).any(|(kind, id)| self.stored[kind].contains(id))
            || self.calls_for_a_search(identity)
    }

    /// Whether stored rows or tombstones must be read, even if no id of the request is stored.
    pub fn calls_for_a_search(&self, identity: &Identity) -> bool {
        !(identity.first_search(&Findings::default(), self, &[])).is_empty()
    }

    /// For the records that are stored, but perhaps under another service.
    pub fn search_for_services(&self, identity: &Identity) -> Search {
        let mut search = Search::default();
        for part in identity.parts.iter().filter(|it| it.shape == Shape::Named) {
            let (at, row) = (part.range().start, &identity.rows[part.range().start]);
            if row.may_change_service && !row.is_stamped && self.stored[part.kind].contains(part.id)
            {
                search.add(at, row.time, Depth::AllRows);
            }
        }
        search.sorted()
    }

    /// Visits every row that is under a stored id or has an equal, perhaps several times.
    pub fn visit_matches(
        &self,
        identity: &Identity,
        findings: &Findings,
        mut visit: impl FnMut(Match),
    ) {
        let receipt_of = |kind, id: Id| Some(self.stored[kind].get(id)?.1);
        if let Some(receipt) = (identity.request).and_then(|id| receipt_of(IdKind::Request, id)) {
            visit_rows(
                (identity, findings),
                0..identity.rows.len(),
                receipt,
                &mut visit,
            );
        }
        for row in (0..findings.rows.len()).filter(|&at| findings.of(at).copies > 0) {
            visit_rows((identity, findings), row..row + 1, None, &mut visit);
        }
        for part in &identity.parts {
            let Some(receipt) = receipt_of(part.kind, part.id) else {
                continue;
            };
            let (row, id) = (part.rows.start as usize, part.id);
            // A line of a file is known whatever time and service an earlier load gave it.
            let elsewhere = match receipt {
                _ if part.shape != Shape::Named || findings.of(row).copies > 0 => None,
                Some(receipt) => Some(receipt.times()),
                None => Some(id.coarse_times()).filter(|it| !it.contains(identity.rows[row].time)),
            };
            match elsewhere {
                Some(times) => visit(Match {
                    row,
                    times,
                    may_differ_in_service: identity.rows[row].may_change_service,
                }),
                None => visit_rows((identity, findings), part.range(), receipt, &mut visit),
            }
        }
    }
}

/// A row that was stamped on arrival has another time in each try. If only a pair knows it, the time of
/// its neighbour has to do.
fn visit_rows(
    (identity, findings): (&Identity, &Findings),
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
                    && findings.of(row).copies == 0,
            });
        }
    }
}
