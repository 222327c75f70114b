//! The records that a request with a key has in several blocks.
//!
//! Whoever gives a key means all of the request, so one stored record may cancel only one of those. Records that
//! name themselves get an id for each occurrence. Other logs are counted in the stored rows.

use itertools::Itertools;

use super::{Identity, capacity_bytes};
use crate::digest::Hasher;

/// Those of one request that lie under the id of any part.
#[derive(Default)]
pub(super) struct Records {
    /// A hash of each log without a uid, and its row.
    pub logs: Vec<(u64, u32)>,
    /// The hash of each name, and the number of its part.
    names: Vec<([u8; 16], u32)>,
}

impl Records {
    pub fn add_name(&mut self, hash: u128, part: usize) {
        self.names.push((hash.to_le_bytes(), part as u32));
    }

    pub fn memory_bytes(&self) -> usize {
        capacity_bytes(&self.logs) + capacity_bytes(&self.names)
    }

    /// Once the `request` has all its parts.
    pub fn note_repeats(mut self, request: &mut Identity, hasher: &mut Hasher) {
        if request.block_ends.len() < 2 {
            return;
        }
        self.names
            .sort_unstable_by_key(|it| (u128::from_le_bytes(it.0), it.1));
        for of_name in self
            .names
            .chunk_by(|a, b| a.0 == b.0)
            .filter(|it| it.len() > 1)
        {
            let (hash, mut count) = (u128::from_le_bytes(of_name[0].0), 0);
            for &(_, part) in of_name {
                let part = &mut request.parts[part as usize];
                part.id.hash = hasher.occurrence(hash, &mut count);
                self.logs.push((hash as u64, part.rows.start));
            }
        }
        self.logs.sort_unstable();
        let is_in_several = |rows: &&[(u64, u32)]| {
            !rows
                .iter()
                .map(|it| request.block_of(it.1 as usize))
                .all_equal()
        };
        let repeats = self.logs.chunk_by(|a, b| a.0 == b.0).filter(is_in_several);
        request.repeats = repeats.flatten().copied().collect();
    }
}

impl Identity {
    /// For each row, whether it is among the `repeats`. The id of its block cannot tell whose copy of it is stored.
    pub(crate) fn shared_rows(&self) -> Vec<bool> {
        let mut is_shared = vec![false; self.rows.len()];
        self.repeats
            .iter()
            .for_each(|it| is_shared[it.1 as usize] = true);
        is_shared
    }
}
