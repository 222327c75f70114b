//! Keeps purged logs from returning in a piece of a retry that nothing else would recognise.
//!
//! Elsewhere doubt keeps a record, since a double does less harm than a loss. But to store a purged log again
//! does more harm than to refuse a new one of the very same time and content.
//!
//! Invariant: a log that equals a tombstone is left out unless its neighbours show that it is new, whichever ids
//! are gone and however small its block is. Its sender is told, so this spares those that cannot be.
//!
//! Only the tombstones of logs that came in a block with an identity, under the same key or none, equal any.

use ahash::AHashMap;
use stratum_model::Delivery;

use crate::{
    Identity, Known, Shape,
    ledger::{Fate, Ledger},
};

/// A row of a request that equals some tombstones.
#[derive(Clone, Copy, Debug)]
pub(crate) struct PurgedLog {
    pub row: u32,
    /// Enough of its fingerprint to tell the rows of one request apart.
    pub hash: u64,
    pub tombstones: u32,
}

impl Identity {
    /// The logs to seek among tombstones, in order. Any stored rows must have been compared first.
    pub fn logs_that_may_be_purged(&self, known: &Known) -> Vec<u32> {
        let (rows, before) = (&self.rows, known.horizon.purged_before);
        if self.requires_certainty
            || self.equal_rows.is_empty() && rows.iter().all(|it| it.time >= before)
            || known.receipt(self).is_some()
        {
            return Vec::new();
        }
        let mut is_shown_new = vec![false; rows.len()];
        for block in self.blocks().filter(|it| it.rows.len() > 1) {
            is_shown_new[block.range()].fill(true);
        }
        let pairs = self.parts.iter().filter(|it| it.shape == Shape::Pair);
        for pair in pairs.filter(|it| known.stored[it.kind].contains(it.id)) {
            is_shown_new[pair.range()].fill(false);
        }
        let mut equal = vec![None; rows.len()];
        (self.equal_rows.iter()).for_each(|it| equal[it.row as usize] = Some(it));
        // The ids of their pairs may be gone.
        for at in self.equal_rows.iter().map(|it| it.row as usize) {
            let may_be_stored = |other: usize| {
                (other < rows.len() && self.block_of(other) == self.block_of(at))
                    && (equal[other].is_some()
                        || rows[other].is_stamped
                        || rows[other].names_itself)
            };
            is_shown_new[at] &= ![at.wrapping_sub(1), at + 1].into_iter().any(may_be_stored);
        }
        // The pairs on either side of a refused record are not those of a try that accepted it.
        for next in self.refused.iter().map(|&it| it as usize) {
            is_shown_new[next.saturating_sub(1)..rows.len().min(next + 1)].fill(false);
        }
        let logs = (0..rows.len()).filter(|&at| {
            !(is_shown_new[at] || rows[at].names_itself || rows[at].is_stamped)
                && (rows[at].time < before || equal[at].is_some_and(|it| it.is_purged))
        });
        logs.map(|at| at as u32).collect()
    }

    /// With which their fingerprints must be taken, whatever their own block is like.
    pub fn delivery_of_purged_logs(&self) -> Option<Delivery> {
        self.key_hash.map(Delivery::Key)
    }

    /// How many tombstones have been found to equal the row.
    pub(crate) fn tombstones_of(&self, row: usize) -> u32 {
        let place = (self.purged_logs).binary_search_by_key(&row, |it| it.row as usize);
        place.map_or(0, |at| self.purged_logs[at].tombstones)
    }

    /// One tombstone cancels one log of a block. Under a key, all the blocks without an identity count as one.
    pub(crate) fn claim_purged_logs(&self, ledger: &mut Ledger) {
        if self.purged_logs.is_empty() {
            return;
        }
        let mut is_apart = vec![!self.has_idempotency_key; self.rows.len()];
        (self.blocks()).for_each(|it| is_apart[it.range()].fill(true));
        let mut first_rows = AHashMap::new();
        for log in &self.purged_logs {
            let at = log.row as usize;
            let first = first_rows.entry((log.hash, is_apart[at].then(|| self.block_of(at))));
            ledger.join(at, *first.or_insert(at));
            ledger.show(at, log.tombstones);
            ledger.claim(at, Fate::Equal);
        }
    }
}
