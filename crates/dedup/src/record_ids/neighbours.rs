//! The records beside a log as it was sent, and the *link* by which its row remembers them.
//!
//! A link has 32 bits of the hash of each neighbour, or 0 for none. It says what the ids of the log's two pairs do, so
//! those may expire. A log that equals a stored one has its link by chance once in 4 billion times.
//!
//! A block without an identity has no pairs. If it came under a key, the link of each of its logs is the hash of that key,
//! since their [`Delivery`] shows only their request. A purge needs it for [their tombstones](tombstone_delivery).

use stratum_model::Delivery;

use super::Identity;
use crate::evidence::Row;

/// Where a neighbour lies.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Side {
    Before,
    After,
}

impl Side {
    pub(crate) const BOTH: [Self; 2] = [Self::Before, Self::After];

    pub(crate) fn opposite(self) -> Self {
        Self::BOTH[1 - self as usize]
    }

    fn shift(self) -> u32 {
        32 * self as u32
    }

    pub(crate) fn half_of(self, link: u64) -> HalfLink {
        (self, (link >> self.shift()) as u32)
    }
}

/// What a link says of the neighbour on one side.
pub(crate) type HalfLink = (Side, u32);

#[derive(Clone, Copy, Debug)]
pub(crate) struct Neighbour {
    pub hash: u64,
    pub record: Row,
    /// `None` if it is rejected.
    pub row: Option<usize>,
}

impl Neighbour {
    fn bits(&self) -> u32 {
        (self.hash as u32).max(1)
    }
}

impl Identity {
    /// A row had the `neighbour` on that `side` if its link has one of these.
    pub(crate) fn halves_that_show(
        &self,
        neighbour: &Neighbour,
        side: Side,
    ) -> impl Iterator<Item = HalfLink> {
        (self.forms_of(neighbour.bits()).into_iter()).map(move |bits| (side, bits))
    }

    /// The record on that `side` of a log that has pairs. If that is rejected, then also the next row of its block.
    pub(crate) fn neighbours(&self, at: usize, side: Side) -> impl Iterator<Item = Neighbour> {
        let has_pairs =
            !self.requires_certainty && self.record_hashes.get(at).is_some_and(|it| *it != 0);
        let rejected =
            (self.rejected_neighbours).binary_search_by_key(&(at as u32, side), |it| (it.0, it.1));
        let (other, second) = match side {
            Side::Before => (at.wrapping_sub(1), at),
            Side::After => (at + 1, at + 1),
        };
        let is_in_block = || second > 0 && self.block_ends.binary_search(&(second as u32)).is_err();
        let accepted = (has_pairs && is_in_block()).then(|| Neighbour {
            hash: self.record_hashes[other],
            record: self.rows[other],
            row: Some(other),
        });
        (rejected
            .ok()
            .map(|it| self.rejected_neighbours[it].2)
            .into_iter())
        .chain(accepted)
    }

    /// The hashes of a row and its `neighbour`, in their order.
    pub(crate) fn pair_with(&self, at: usize, side: Side, neighbour: &Neighbour) -> [u64; 2] {
        match side {
            Side::Before => [neighbour.hash, self.record_hashes[at]],
            Side::After => [self.record_hashes[at], neighbour.hash],
        }
    }

    /// The link of each row, if any has one. Only a log with a time and no name has, in a block with an identity or
    /// under a key.
    pub fn links(&self) -> Option<impl Iterator<Item = Option<u64>>> {
        let has_pairs = !self.requires_certainty && !self.record_hashes.is_empty();
        let link = move |at| {
            let half = |side: Side| {
                (self.neighbours(at, side).next()).map_or(0, |it| {
                    u64::from(self.stored_bits(it.bits())) << side.shift()
                })
            };
            let has_hash = has_pairs && self.record_hashes.get(at).is_some_and(|it| *it != 0);
            match self.key_beside_delivery(at) {
                _ if !self.is_timed_log(at) => None,
                Some(key) => Some(key),
                None => has_hash.then(|| half(Side::Before) | half(Side::After)),
            }
        };
        let has_any = has_pairs || self.has_idempotency_key && !self.weak_blocks.is_empty();
        (self.has_links && has_any).then(|| (0..self.rows.len()).map(link))
    }
}

/// The delivery under which a row that has this `delivery` and `link` is purged. It is its key if the row shows one, so
/// that the tombstone stops the log in any request under that key.
pub fn tombstone_delivery(delivery: Option<Delivery>, link: Option<u64>) -> Option<Delivery> {
    match (delivery, link) {
        (Some(Delivery::Request(_)), Some(key)) => Some(Delivery::Key(key)),
        _ => delivery,
    }
}
