//! The [`Delivery`] of each row of a request.
//!
//! A row needs none if an equal one is the same record for certain: it names itself, and came without a
//! key. Nor does one that was stamped on arrival, whose time no other row has. No times are fine enough to
//! do without: two threads can log one line in the same nanosecond, and send it to two copies of a store.

use std::ops::Range;

use stratum_model::Delivery;

use super::{Identity, IdentityBuilder};
use crate::evidence::Row;

/// A block whose rows need more than the request's key.
#[derive(Clone, Debug)]
pub(crate) struct WeakBlock {
    rows: Range<u32>,
    /// If it has an identity: its hash as it was sent, and as it is sorted if it is known in any order.
    hashes: Option<[u32; 2]>,
}

impl IdentityBuilder {
    /// For the block that has just been given these `rows`, and whose `records` include the refused.
    pub(super) fn note_weakness(
        &mut self,
        rows: Range<u32>,
        records: &[Row],
        hashes: Option<[u128; 2]>,
    ) {
        let needs_any = records.iter().any(|it| !it.names_itself && !it.is_stamped);
        if needs_any && !(hashes.is_some() && self.identity.has_idempotency_key) {
            let hashes = hashes.map(|it| it.map(|it| it as u32));
            self.identity.weak_blocks.push(WeakBlock { rows, hashes });
        }
    }
}

impl Identity {
    /// That of its rows which need no more than its key.
    pub fn delivery_of_key(&self) -> Option<Delivery> {
        self.key_hash.map(Delivery::Key)
    }

    /// The hash of its key, if the row's block has no identity, so that a log there has its request for its delivery.
    pub(super) fn key_beside_delivery(&self, at: usize) -> Option<u64> {
        self.weak_block_of(at).and(self.key_hash)
    }

    /// Those that a stored row may have in its [`Delivery::Block`], if it came in the block of this one.
    pub(crate) fn block_hashes(&self, at: usize) -> impl Iterator<Item = u32> {
        self.weak_block_of(at)
            .and_then(|it| it.hashes)
            .into_iter()
            .flatten()
            .flat_map(|it| self.forms_of(it))
    }

    fn weak_block_of(&self, at: usize) -> Option<&WeakBlock> {
        let next = (self.weak_blocks).partition_point(|it| it.rows.end as usize <= at);
        (self.weak_blocks.get(next)).filter(|it| it.rows.start as usize <= at)
    }

    /// `None` if no row has one. `random` must be drawn anew for each request.
    pub fn deliveries(&self, random: u32) -> Option<impl Iterator<Item = Option<Delivery>>> {
        let of_request = Delivery::Request(self.request.map_or(random, |it| it.hash as u32));
        // A node of release 0.3 seeks only the hash of the block as it was sent.
        let of_block = |[sent, sorted]: [u32; 2]| {
            Delivery::Block(self.stored_bits(if self.has_links { sorted } else { sent }))
        };
        let of_key = self.delivery_of_key();
        let mut blocks = self.weak_blocks.iter().peekable();
        let rows = (0..).zip(&self.rows).map(move |(at, row)| {
            while blocks.next_if(|it| it.rows.end <= at).is_some() {}
            let block = blocks.peek().filter(|it| it.rows.contains(&at));
            match block.filter(|_| !row.names_itself && !row.is_stamped) {
                Some(block) => Some(block.hashes.map_or(of_request, of_block)),
                None => of_key,
            }
        });
        (of_key.is_some() || !self.weak_blocks.is_empty()).then_some(rows)
    }
}
