//! The ids that a try takes where those of its request and blocks do not tell which records are stored.
//!
//! 1. A try has *holes* if it rejects any record, or stamps one that has no name. It gives each row without a name an id
//!    for its *place* in its block, or else in its request. Places count the rejected records too, so they are the same
//!    in every try. Its receipts say that it had holes, and cover none of its rows.
//! 2. A try that meets a receipt which does not cover it takes the ids of its places too, and asks again.
//! 3. A log with a uid and a time that may have been dropped takes a *mark*, and asks again.
//!
//! Invariant: a commit that stores a row with an identity claims a new id or a revision, so that of two racing tries only
//! one commits.

use std::sync::Arc;

use ahash::AHashMap;
use stratum_model::{Expiry, Signal, Tenant};

use super::{Identity, PARTS_MAX, Part, Shape, TooManyIds, id, sent_time};
use crate::{
    Id, IdKind, Ids, Receipt,
    digest::{Hasher, Tag},
};

impl Identity {
    /// What to ask about for some `requests`, whose commit would add these `ids` if none of them were stored.
    pub fn question(requests: &[&Self], ids: &Arc<Ids>) -> Arc<Ids> {
        let further = Ids::from_fn(|kind| {
            let all = requests.iter().flat_map(|it| it.unwritten_ids());
            let of_kind = all.filter(|it| it.0 == kind);
            (of_kind.map(|it| (it.1, kind.has_receipts().then(Receipt::default)))).collect()
        });
        match further.is_empty() {
            true => ids.clone(),
            false => Arc::new(ids.merged(&further)),
        }
    }

    /// Those that are only asked about.
    pub(crate) fn unwritten_ids(&self) -> impl Iterator<Item = (IdKind, Id)> {
        let parts = self.parts.iter().filter(|it| !it.is_written());
        let former = self
            .former_ids
            .iter()
            .flat_map(|it| self.forms_of_former(it));
        let room = PARTS_MAX.saturating_sub(self.parts.len());
        parts.map(|it| (it.kind, it.id)).chain(former.take(room))
    }

    /// Steps 2 and 3, given what is `stored` and all the ids of its `batch`. Returns whether it has gained any, and so must
    /// be asked about again.
    pub fn take_further_ids(
        &mut self,
        stored: &Ids,
        batch: &Ids,
        floors: &[Expiry],
    ) -> Result<bool, TooManyIds> {
        let (count, had_holes) = (self.parts.len(), self.has_holes);
        let blocks = self.parts.iter().filter(|it| it.is_block());
        let blocks = blocks.map(|it| (it.kind, it.id, it.range()));
        let mut all = blocks.chain(
            self.request
                .map(|id| (IdKind::Request, id, 0..self.rows.len())),
        );
        let is_uncovered = |(kind, id, rows): (IdKind, Id, std::ops::Range<usize>)| {
            let receipt =
                (stored[kind].get(id).or_else(|| batch[kind].get(id))).and_then(|it| it.1);
            receipt.is_some_and(|it| !self.rows[rows].iter().all(|row| it.covers(row)))
        };
        if !had_holes && all.any(is_uncovered) {
            self.derive(Self::add_places);
        }
        if !(floors.is_empty()
            || stored.is_empty()
            || self.parts.iter().any(|it| it.shape == Shape::Mark))
            && (self.names_under(floors)).any(|it| stored[it.kind].contains(it.id))
        {
            self.derive(|it| it.add_marks(floors));
        }
        self.ask_about_rowless_pairs(stored);
        match self.parts.len() > PARTS_MAX {
            true => Err(TooManyIds),
            false => Ok(self.parts.len() > count),
        }
    }

    /// Those of its logs with a uid and a time that lie under any of the `floors`.
    fn names_under(&self, floors: &[Expiry]) -> impl Iterator<Item = &Part> {
        let names = self
            .parts
            .iter()
            .filter(|it| it.shape == Shape::Named && it.kind == IdKind::Record);
        names.filter(|it| self.is_under_a_floor(it.range().start, floors))
    }

    fn add_marks(&mut self, floors: &[Expiry]) {
        let mut hasher = unkeyed_hasher();
        let marks = Vec::from_iter(self.names_under(floors).map(|name| {
            let (time, hash) = (
                sent_time(&self.rows[name.range().start]),
                hasher.combine(Tag::Mark, [name.id.hash]),
            );
            Part {
                kind: IdKind::Block,
                id: id(IdKind::Block, time, 0, hash),
                shape: Shape::Mark,
                rows: name.rows.clone(),
                is_short_lived: false,
            }
        }));
        self.parts.extend(marks);
    }

    pub(super) fn add_places(&mut self) {
        // Without it, no block has an id either.
        let Some(request) = self.request else { return };
        let (mut hasher, mut places, mut occurrences) =
            (unkeyed_hasher(), Vec::new(), AHashMap::new());
        let mut needs_id = Vec::from_iter(self.rows.iter().map(|row| !row.names_itself));
        let is_shared = self.shared_rows();
        let mut add = |row: usize, within: Id, place: usize, is_certain| {
            if !std::mem::take(&mut needs_id[row]) {
                return;
            }
            let mut hash = hasher.combine(Tag::Place, [within.hash, place as u128]);
            if is_shared[row] {
                hash = hasher.occurrence(hash, occurrences.entry(hash.to_le_bytes()).or_default());
            }
            let time = sent_time(&self.rows[row]);
            let kind = time.map_or(IdKind::Block, |_| IdKind::Record);
            places.push(Part {
                kind,
                id: id(kind, time, within.hash as u64, hash),
                shape: Shape::Place { is_certain },
                rows: row as u32..row as u32 + 1,
                is_short_lived: false,
            });
        };
        let in_request = |row| row + self.refused.partition_point(|&it| it as usize <= row);
        // Backwards, so that a block which is known in any order counts its places as if it were sorted.
        for part in self.parts.iter().rev().filter(|it| it.is_block()) {
            let (rows, is_certain) = (part.range(), self.is_certain(&self.rows[part.range()]));
            // The place of a shared log in its block would stand for a copy that another block may need.
            for row in rows
                .clone()
                .filter(|&at| !is_shared[at] || self.is_arrival(at))
            {
                let place = match part.shape {
                    Shape::Block { refused_before } => {
                        refused_before as usize + in_request(row) - in_request(rows.start)
                    }
                    _ => self.ranks[row] as usize,
                };
                add(row, part.id, place, is_certain);
            }
        }
        let is_certain = self.is_certain(&self.rows);
        (0..self.rows.len()).for_each(|row| add(row, request, in_request(row), is_certain));
        self.parts.extend(places);
        self.has_holes = true;
    }
}

/// For hashes of ids, which are keyed already.
pub(super) fn unkeyed_hasher() -> Hasher {
    Hasher::new(&Tenant::default(), Signal::Logs, None)
}
