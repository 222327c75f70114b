//! The copies of a repeated log that are on their way to the store in the same batch.

use ahash::AHashMap;

use crate::{
    Identity, Part,
    ledger::{Fate, Ledger},
};

/// By their hashes, how many copies of some logs a batch has kept so far.
pub(super) struct AddedCopies(AHashMap<u64, u32>);

impl AddedCopies {
    /// It follows only the logs that some block has twice. For any other, one id shows copies enough.
    pub fn of_logs_repeated_in(requests: &[&Identity]) -> Self {
        let hashes = requests.iter().flat_map(|request| {
            (request.twins.iter()).filter_map(|it| request.record_hashes.get(it.0 as usize))
        });
        Self(hashes.map(|&hash| (hash, 0)).collect())
    }

    /// For each block in turn, shows the copies that earlier blocks have added to the stored rows, and then adds
    /// those that it keeps itself. The `ledger` must have all the claims of the `request`.
    pub fn show_and_add(&mut self, request: &Identity, ledger: &mut Ledger) {
        if self.0.is_empty() {
            return;
        }
        let hashes = &request.record_hashes;
        let mut kept = Vec::new();
        let blocks = request.blocks().map(Part::range);
        for block in blocks.take_while(|it| it.end <= hashes.len()) {
            for &(first, _) in request.twins_in_block_of(block.start) {
                let stored = request.stored_copies(first as usize);
                let added = self.0[&hashes[first as usize]];
                ledger.show(first as usize, stored.saturating_add(added));
            }
            let fates = std::iter::zip(&hashes[block.clone()], ledger.settle(block));
            kept.extend(fates.filter(|it| it.1 == Fate::Kept).map(|it| *it.0));
            // The blocks of a request with a key are all meant, so none cancels another.
            if !request.has_idempotency_key {
                self.add(kept.drain(..));
            }
        }
        self.add(kept);
    }

    fn add(&mut self, hashes: impl IntoIterator<Item = u64>) {
        for hash in hashes {
            self.0.entry(hash).and_modify(|copies| *copies += 1);
        }
    }
}
