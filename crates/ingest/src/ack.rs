//! The promise that a request is stored. These constructors are the only ones.

use stratum_catalog::Committed;
use stratum_dedup::Known;
use stratum_model::{Rejection, Rejections};

use crate::intake::Request;

/// Every record of the request is durable, but for those that [`Ack::rejections`] counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ack {
    rejections: Rejections,
    known_rows: u32,
}

impl Ack {
    /// The commit was of the batch that `request` is in, and left out its `known_rows`, of which
    /// `equal_rows` are not certain.
    pub(crate) fn after(_: Committed, request: &Request, known_rows: u32, equal_rows: u32) -> Self {
        Self::with(request.rejections, known_rows, equal_rows)
    }

    /// If the leader has said that earlier attempts are durable, with every row of this one.
    pub(crate) fn for_retry(known: &Known, request: &Request) -> Option<Self> {
        let told_before = known.receipt(&request.identity)?.notes.equal_rows;
        let equal_rows = request.identity.equal_rows_of_retry(told_before);
        let rows = request.identity.row_count() as u32;
        Some(Self::with(request.rejections, rows, equal_rows))
    }

    /// For a copy of the request that got this, of which at least `equal_rows` are not certain.
    pub(crate) fn for_copy(self, equal_rows: u32) -> Self {
        let told_before = self.rejections.count(Rejection::EqualIsStored);
        Self::with(
            self.rejections,
            self.known_rows,
            equal_rows.max(told_before),
        )
    }

    pub(crate) fn for_nothing_to_store(request: &Request) -> Option<Self> {
        (request.parts.is_empty()).then(|| Self::with(request.rejections, 0, 0))
    }

    fn with(rejections: Rejections, known_rows: u32, equal_rows: u32) -> Self {
        Self {
            rejections: rejections.with(Rejection::EqualIsStored, equal_rows),
            known_rows,
        }
    }

    /// How many records were left out because they were stored before.
    pub fn known_rows(&self) -> u32 {
        self.known_rows
    }

    pub fn rejections(&self) -> Rejections {
        self.rejections
    }
}
