//! The copies of a repeated log that are on their way to the store in the same batch.

use ahash::AHashMap;
use itertools::Itertools;

use super::count_of;
use crate::{
    Identity, Part, Receipt,
    ledger::{Fate, Ledger},
};

/// By their hashes, how many copies of some logs a batch has kept so far.
pub(super) struct AddedCopies(AHashMap<u64, u32>);

impl AddedCopies {
    /// It follows only the logs that some block, or some request with a key, has twice. For any other, one id shows copies enough.
    pub fn of_logs_repeated_in(requests: &[&Identity]) -> Self {
        let hashes = requests.iter().flat_map(|request| {
            let twins =
                (request.twins.iter()).filter_map(|it| request.record_hashes.get(it.0 as usize));
            twins.chain(request.repeated_logs().map(|it| &it[0].0))
        });
        Self(hashes.map(|&hash| (hash, 0)).collect())
    }

    /// The fates of the rows of a `request`, whose claims must all be in the `ledger`. For each block in turn, it
    /// shows the copies that earlier ones have added to the stored rows. `earlier` is the request's own receipt, and
    /// `counts` are the copies that stored ids give for some rows.
    pub fn settle(
        &mut self,
        request: &Identity,
        mut ledger: Ledger,
        earlier: Option<Receipt>,
        counts: &[(u32, u32)],
    ) -> Vec<Fate> {
        let (hashes, all) = (&request.record_hashes, 0..request.rows.len());
        if self.0.is_empty() {
            return ledger.settle(all);
        }
        let blocks = || (request.blocks().map(Part::range)).take_while(|it| it.end <= hashes.len());
        for block in blocks() {
            for &(first, _) in request.twins_in_block_of(block.start) {
                ledger.show(first as usize, self.copies(request, first as usize));
            }
            // The blocks of a request with a key are all meant, so none cancels another.
            if !request.has_idempotency_key {
                let fates = std::iter::zip(&hashes[block.clone()], ledger.settle(block));
                self.add(fates.filter(|it| it.1 == Fate::Kept).map(|it| *it.0));
            }
        }
        let mut fates = ledger.settle(all);
        if request.has_idempotency_key {
            self.share_between_blocks(request, &mut fates, earlier, counts);
            let kept = blocks().flatten().filter(|&at| fates[at] == Fate::Kept);
            self.add(kept.map(|at| hashes[at]));
        }
        fates
    }

    /// Each block has left out no more copies of a log than are stored. This keeps those that are too many together.
    fn share_between_blocks(
        &self,
        request: &Identity,
        fates: &mut [Fate],
        earlier: Option<Receipt>,
        counts: &[(u32, u32)],
    ) {
        for of_log in request.repeated_logs() {
            let first = of_log[0].1 as usize;
            if earlier.is_some_and(|it| it.covers(&request.rows[first])) {
                continue;
            }
            let rows = of_log.iter().map(|it| it.1 as usize);
            let left_out = rows.filter(|&at| fates[at] != Fate::Kept).collect_vec();
            let blocks = left_out.chunk_by(|&a, &b| request.block_of(a) == request.block_of(b));
            let counted = (of_log.iter())
                .map(|it| count_of(counts, it.1).max(request.tombstones_of(it.1 as usize)));
            let stored = blocks
                .map(<[_]>::len)
                .chain(counted.map(|it| it as usize))
                .fold(self.copies(request, first) as usize, Ord::max);
            (left_out.into_iter().skip(stored)).for_each(|at| fates[at] = Fate::Kept);
        }
    }

    /// Those that have been counted in the store, and those that are on their way.
    fn copies(&self, request: &Identity, row: usize) -> u32 {
        (request.stored_copies(row)).saturating_add(self.0[&request.record_hashes[row]])
    }

    fn add(&mut self, hashes: impl IntoIterator<Item = u64>) {
        for hash in hashes {
            self.0.entry(hash).and_modify(|copies| *copies += 1);
        }
    }
}
