//! The ids that releases up to commit c796b1d gave to records whose keys were not sent in order.
//!
//! They are looked up, so that a retry of what such a release stored is known. And they are stored, so
//! that it knows a retry of ours while both run. Only records that it may have stored get them.

use std::collections::HashSet;

use stratum_model::{Log, Nanos, Origin, Span, Value};

use super::{
    Block, IdentityBuilder, OriginHashes, PARTS_MAX, Part, Record, Shape, TooManyIds,
    capacity_bytes, id,
};
use crate::{
    IdKind,
    digest::{KeyOrder, Tag},
    legacy::LegacyIds,
};

#[derive(Default)]
pub(super) struct FormerIds {
    /// No record from this time on has former ids. `None` if none has.
    before: Option<Nanos>,
    pub origin: OriginHashes,
    /// The records of the open block whose hashes differ, each after its place.
    records: Vec<(usize, Record)>,
    /// The same of the blocks that have ended.
    block_hashes: Vec<(usize, u128)>,
}

impl FormerIds {
    /// With room for the ids that the open block will get.
    pub fn memory_bytes(&self) -> usize {
        capacity_bytes(&self.records)
            + capacity_bytes(&self.block_hashes)
            + self.records.len() * size_of::<Part>()
    }
}

impl IdentityBuilder {
    /// Gives former ids to the records `before` that time, and to those that state none.
    #[must_use]
    pub fn with_former_ids(mut self, before: Option<Nanos>) -> Self {
        self.former.before = before;
        self
    }

    /// For the log that has just been added.
    pub(super) fn add_former_log(&mut self, origin: &Origin, log: &Log, uid: Option<&Value>) {
        let at = self.block.records.len() - 1;
        let (record, time) = (self.block.records[at], self.block.rows[at].time);
        if (self.former.before).is_none_or(|before| record.has_time && time >= before) {
            return;
        }
        self.hasher.order = KeyOrder::AsSent;
        let (hash, neighbourhood) = self.former.origin.log(&mut self.hasher, origin, log, uid);
        self.hasher.order = KeyOrder::Sorted;
        if hash != { record.hash } {
            let record = Record {
                hash,
                neighbourhood,
                ..record
            };
            self.former.records.push((at, record));
        }
    }

    /// For the span that has just been added, whose `service` has this hash. Nothing else that its id
    /// covers can be a map.
    pub(super) fn add_former_span(&mut self, origin: &Origin, span: &Span, service: u128) {
        let at = self.block.records.len() - 1;
        if (self.former.before).is_none_or(|before| self.block.rows[at].time >= before) {
            return;
        }
        self.hasher.order = KeyOrder::AsSent;
        let former = self.former.origin.service(&mut self.hasher, origin);
        self.hasher.order = KeyOrder::Sorted;
        if former != service {
            let record = Record {
                hash: self.hasher.span(former, span),
                ..self.block.records[at]
            };
            self.former.records.push((at, record));
        }
    }

    /// Before `block` itself is added.
    pub(super) fn add_former_block(&mut self, block: &Block) -> Result<(), TooManyIds> {
        self.former.origin = OriginHashes::default();
        if self.former.records.is_empty() {
            return Ok(());
        }
        let mut former = Block {
            rows: block.rows.clone(),
            records: block.records.clone(),
            ..Block::default()
        };
        for (at, record) in self.former.records.drain(..) {
            former.records[at] = record;
        }
        let has_key = self.identity.has_idempotency_key;
        let mut builder = Self::of(self.hasher.clone(), LegacyIds::default(), has_key);
        builder.add_block(&mut former)?;
        let hash = (self.block_hashes.len(), builder.block_hashes[0]);
        self.former.block_hashes.push(hash);
        let first_row = self.identity.rows.len() as u32;
        if !builder.identity.ranks.is_empty() {
            self.identity.former_ranks.resize(first_row as usize, 0);
            self.identity.former_ranks.extend(&builder.identity.ranks);
        }
        let is_half = |part: &Part| part.shape == Shape::Pair && part.rows.len() == 1;
        let parts = builder.identity.parts.into_iter().filter(|it| !is_half(it));
        self.identity.former_parts.extend(parts.map(|part| Part {
            group: if has_key { 0 } else { first_row },
            rows: first_row + part.rows.start..first_row + part.rows.end,
            ..part
        }));
        Ok(())
    }

    /// For a request that has an id. Those of records give way if a commit has no room for them.
    pub(super) fn finish_former(&mut self) {
        if self.former.block_hashes.is_empty() {
            return;
        }
        let mut hashes = self.block_hashes.clone();
        for &(at, hash) in &self.former.block_hashes {
            hashes[at] = hash;
        }
        let hash = self.hasher.combine(Tag::Request, hashes);
        let identity = &mut self.identity;
        let own: HashSet<_, ahash::RandomState> = identity.parts.iter().map(|it| it.id).collect();
        identity.former_parts.retain(|it| !own.contains(&it.id));
        (identity.former_parts).truncate(PARTS_MAX.saturating_sub(identity.parts.len()));
        identity.former_parts.push(Part {
            kind: IdKind::Request,
            id: id(IdKind::Request, self.newest, hash as u64, hash),
            shape: Shape::Block { refused_before: 0 },
            group: 0,
            rows: 0..identity.rows.len() as u32,
        });
    }
}
