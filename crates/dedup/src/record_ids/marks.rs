//! The ids that say when a record was last stored, where it has no receipt to itself.
//!
//! | the record | its marks go by |
//! |---|---|
//! | A log with a uid and a time | Its id |
//! | A log without a name that is stamped on arrival | Its place in its block or request. So that a piece knows it, also the nearest record on either side that chance cannot repeat |
//!
//! A mark's receipt says when the row was stored, and its revision lets only one of two tries do
//! that. Marks are asked about only for a retry that may need them, so other requests pay nothing.

use std::ops::Range;

use ahash::AHashMap;
use itertools::Either;
use stratum_model::{Signal, Tenant};

use super::{Identity, PARTS_MAX, Part, Shape, id, sent_time};
use crate::{
    Id, IdKind, Ids, Receipt, Suspect,
    digest::{Hasher, Tag},
};

#[derive(Clone, Copy, Debug)]
pub(crate) struct Mark {
    pub row: u32,
    /// Of the kind [`IdKind::Block`].
    pub id: Id,
}

impl Identity {
    /// Takes its marks, if any of its `suspects` has some, or if the `stored` receipts that its arrivals share may
    /// not tell of them all. Returns whether it must be asked about again.
    pub fn heed_marks(&mut self, suspects: &[Suspect], stored: &Ids) -> bool {
        let has_arrivals = |mut rows: Range<usize>| rows.any(|at| self.is_arrival(at));
        let extends_a_piece = || {
            let mut pairs = self.parts.iter().filter(|it| it.shape == Shape::Pair);
            self.blocks().any(|it| !stored[it.kind].contains(it.id))
                && pairs.any(|it| !self.is_tie(it) && stored[it.kind].contains(it.id))
        };
        // Release 0.2 forgets its stamp, and this try may be about to move its times.
        let has_a_weak_receipt = || {
            let blocks = self.parts.iter().filter(|it| it.is_block());
            let blocks = blocks.map(|it| (it.kind, it.id, it.range()));
            let own = (self.request).map(|id| (IdKind::Request, id, 0..self.rows.len()));
            blocks.chain(own).any(|(kind, id, rows)| {
                let receipt = stored[kind].get(id).and_then(|it| it.1);
                receipt.is_some_and(|it| {
                    let covers_all = self.rows[rows.clone()].iter().all(|row| it.covers(row));
                    !(it.notes.has_holes || covers_all && it.notes.stored_as.is_known())
                }) && has_arrivals(rows)
            })
        };
        if !self.marks.is_empty()
            || !(suspects
                .iter()
                .any(|it| self.rows[it.row as usize].is_findable)
                || self.is_described()
                    && has_arrivals(0..self.rows.len())
                    && (!suspects.is_empty() || extends_a_piece() || has_a_weak_receipt()))
        {
            return false;
        }
        self.marks = self.all_marks();
        self.marks
            .truncate(PARTS_MAX.saturating_sub(self.parts.len()));
        !self.marks.is_empty()
    }

    /// What to ask about beside the ids of these `requests`, if anything.
    pub fn marks_of(requests: &[&Self]) -> Option<Ids> {
        let (mut ids, marks) = (Ids::default(), requests.iter().flat_map(|it| &it.marks));
        ids[IdKind::Block] = marks.map(|it| (it.id, Some(Receipt::default()))).collect();
        (!ids.is_empty()).then_some(ids)
    }

    fn all_marks(&self) -> Vec<Mark> {
        // What it hashes is keyed already.
        let mut hasher = Hasher::new(&Tenant::default(), Signal::Logs, None);
        // Each with its row and its neighbourhood.
        let mut hashes = Vec::new();
        for part in self
            .parts
            .iter()
            .filter(|it| it.shape == Shape::Named && it.kind == IdKind::Record)
        {
            hashes.push((
                hasher.combine(Tag::Mark, [part.id.hash]),
                part.range().start,
                0,
            ));
        }
        self.visit_places(|row, (within, place), _, _| {
            if self.is_arrival(row) {
                let hash = hasher.combine(Tag::Mark, [within.hash, place as u128]);
                hashes.push((hash, row, within.hash as u64));
            }
        });
        let has_pairs =
            |it: &&Part| !self.requires_certainty && it.range().any(|at| self.is_arrival(at));
        for block in self.blocks().filter(has_pairs) {
            let sides = [
                Either::Left(block.range()),
                Either::Right(block.range().rev()),
            ];
            for (side, rows) in (0..).zip(sides) {
                let mut chain = None;
                for at in rows {
                    let (row, own) = (&self.rows[at], self.record_hashes[at]);
                    if row.names_itself || row.clock % 1000 != 0 {
                        chain = Some((own, u128::from(own)));
                    } else if let Some((anchor, hash)) =
                        chain.as_mut().filter(|_| self.is_arrival(at))
                    {
                        *hash = hasher.combine(Tag::Mark, [*hash, own.into(), side]);
                        hashes.push((*hash, at, *anchor));
                    }
                }
            }
        }
        let mut occurrences = AHashMap::new();
        let marks = hashes.into_iter().map(|(hash, at, neighbourhood)| {
            let count = occurrences.entry((hash.to_le_bytes(), self.group_of(at)));
            let hash = hasher.occurrence(hash, count.or_default());
            Mark {
                row: at as u32,
                id: id(
                    IdKind::Block,
                    sent_time(&self.rows[at]),
                    neighbourhood,
                    hash,
                ),
            }
        });
        marks.collect()
    }
}
