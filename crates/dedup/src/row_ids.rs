//! Ids that follow from stored rows alone, for the times at which a recovery has lost the others.
//!
//! The ids of requests, blocks and pairs cannot be worked out again, since a merged file does not say
//! which rows came together. So that recovery gives each live row an id of its own, and says for which
//! times it has. A request with rows of those times asks for their ids too. No commit stores any.
//!
//! Such an id shows that an equal row is live. Whether that makes a retry is judged block by block, by
//! the same rule as for other ids (`evidence`).

use ahash::AHashMap;
use stratum_model::{Nanos, Signal, Tenant, TimeRange};

use crate::{
    Id, IdKind, Identity,
    digest::{Hasher, Tag},
    record_ids::PARTS_MAX,
};

/// Gives ids to rows, one after another.
pub struct RowIds {
    hasher: Hasher,
    /// A row that occurs again gets another id, so that a stored one cancels only one.
    occurrences: AHashMap<u128, u32>,
}

impl RowIds {
    pub fn new(tenant: &Tenant, signal: Signal) -> Self {
        Self {
            hasher: Hasher::new(tenant, signal, None),
            occurrences: AHashMap::new(),
        }
    }

    /// Says that no row from now on equals an earlier one.
    pub(crate) fn forget_rows(&mut self) {
        self.occurrences.clear();
        self.occurrences.shrink_to(16);
    }

    /// `write` adds the row's bytes to those that it is given.
    pub(crate) fn next(&mut self, time: Nanos, write: impl FnOnce(&mut Vec<u8>)) -> Id {
        let hash = self.hasher.row(write);
        Id::new(IdKind::Record, time, self.next_occurrence(hash))
    }

    pub(crate) fn next_occurrence(&mut self, hash: u128) -> u128 {
        let before = self.occurrences.entry(hash).or_default();
        match std::mem::replace(before, *before + 1) {
            0 => hash,
            before => self.hasher.combine(Tag::Occurrence, [hash, before.into()]),
        }
    }

    /// For the rows of a `request` within `times` that could be retries. `writers` has one for each row.
    pub fn give_to(
        mut self,
        request: &mut Identity,
        times: TimeRange,
        writers: impl Iterator<Item = impl FnOnce(&mut Vec<u8>)>,
    ) {
        if request.request.is_none() {
            return;
        }
        let rows = (0..).zip(&request.rows).zip(writers);
        let rows = rows.filter(|((_, row), _)| {
            let has_its_own = row.names_itself && !request.has_idempotency_key;
            times.contains(row.time) && !row.is_stamped && !has_its_own
        });
        let ids = rows.map(|((at, row), write)| (at, self.next(row.time, write)));
        request.row_ids = ids.take(PARTS_MAX).collect();
    }
}
