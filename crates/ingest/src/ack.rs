//! The promise that a request is stored. These constructors are the only ones.

use stratum_catalog::Committed;
use stratum_dedup::{RejectedRows, Selection};
use stratum_model::{Rejection, Rejections};

use crate::{intake::Request, retry_check::Verified};

/// Every record of the request is durable, but for those that [`Ack::rejections`] counts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ack {
    rejections: Rejections,
    known_rows: u32,
    rejected_rows: RejectedRows,
}

/// The rows of a request that were not stored this time.
#[derive(Default)]
pub(crate) struct LeftOut {
    rows: u32,
    /// Of those, the ones that its sender must be told of.
    equal: u32,
    dropped: u32,
    rejected: RejectedRows,
}

impl LeftOut {
    /// Those of the request with that `number` in a `selection`.
    pub fn of(selection: &Selection, number: usize) -> Self {
        let kept = selection.kept_rows[number].iter().flatten();
        Self {
            rows: kept.filter(|it| !**it).count() as u32,
            equal: selection.equal_rows[number],
            dropped: selection.dropped_rows[number],
            rejected: selection.rejected_rows[number].clone(),
        }
    }
}

impl Ack {
    /// The commit was of the batch that `request` is in, and left out those rows of it.
    pub(crate) fn after(_: Committed, request: &Request, left_out: LeftOut) -> Self {
        Self::without(request, left_out)
    }

    /// For a request that has nothing to commit, since earlier tries have stored its rows.
    pub(crate) fn for_retry(_: Verified, request: &Request, left_out: LeftOut) -> Self {
        let rows = request.identity.row_count() as u32;
        assert_eq!(left_out.rows, rows, "a new row needs a commit");
        Self::without(request, left_out)
    }

    /// For a copy of the request that got this, of which at least `equal_rows` are not certain.
    pub(crate) fn for_copy(self, equal_rows: u32) -> Self {
        let told_before = self.rejections.count(Rejection::EqualIsStored);
        let equal_rows = equal_rows.max(told_before);
        Self {
            rejections: (self.rejections).with(Rejection::EqualIsStored, equal_rows),
            ..self
        }
    }

    pub(crate) fn for_nothing_to_store(request: &Request) -> Option<Self> {
        (request.parts.is_empty()).then(|| Self::without(request, LeftOut::default()))
    }

    fn without(request: &Request, left_out: LeftOut) -> Self {
        Self {
            rejections: (request.rejections)
                .with(Rejection::Dropped, left_out.dropped)
                .with(Rejection::EqualIsStored, left_out.equal),
            known_rows: left_out.rows,
            rejected_rows: left_out.rejected,
        }
    }

    /// Why a record that the intake accepted was rejected after all, if it was. Those records are numbered from 0.
    /// This is for a decoder that [keeps what is in doubt](crate::Intake::keep_what_is_in_doubt).
    pub fn rejection_of(&self, row: u32) -> Option<Rejection> {
        let place = self.rejected_rows.binary_search_by_key(&row, |it| it.0);
        Some(self.rejected_rows[place.ok()?].1)
    }

    /// How many records were left out because they were stored before.
    pub fn known_rows(&self) -> u32 {
        self.known_rows
    }

    pub fn rejections(&self) -> Rejections {
        self.rejections
    }
}
