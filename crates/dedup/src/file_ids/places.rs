//! The place of each row of a flushed request under each of its ids, and which rows some known ids match.
//!
//! Under the id of a request or a block, places count the refused records too, since two tries of
//! it may have had different ones refused. Under the id of a sorted block, a row's place is its rank.

use std::{collections::HashMap, ops::Range};

use itertools::Itertools;

use super::RequestIds;
use crate::{
    Id, IdKind, Part, Shape,
    evidence::{has_identity, runs_of, spare_surplus},
    ledger::{Fate, Ledger},
};

impl RequestIds {
    /// Each row of `part`, with its place under the part's id.
    pub(super) fn places<'a>(
        &'a self,
        part: &'a Part,
        twins: &mut Twins,
    ) -> impl Iterator<Item = (usize, usize)> + use<'a> {
        let (Range { start, end }, shape) = (part.range(), part.shape);
        let first = twins.first_place(part);
        let refused_up_to = |row| self.refused.partition_point(|&it| it as usize <= row);
        (start..end).map(move |row| {
            let refused = match shape {
                Shape::Sorted => return (row, self.ranks_under(part)[row] as usize),
                Shape::Block { .. } if part.kind == IdKind::Request => refused_up_to(row),
                Shape::Block { refused_before } => {
                    // No more than the request has, whatever a damaged file says.
                    (refused_before as usize).min(self.refused.len()) + refused_up_to(row)
                        - refused_up_to(start)
                }
                _ => 0,
            };
            (row, first + row - start + refused)
        })
    }

    /// The rows of each pair that `is_known`, in order.
    fn pairs(&self, is_known: impl Fn(&Part) -> bool) -> Vec<Range<usize>> {
        let pairs = self
            .strong_ids()
            .filter(|it| it.shape == Shape::Pair && is_known(it));
        pairs
            .map(Part::range)
            .sorted_by_key(|it| (it.start, it.end))
            .collect()
    }

    /// Claims each row of each part that `is_known`, if it `is_held` at its place there. A pair counts only within a run
    /// that has an identity, and not for a record that names itself.
    pub(super) fn claim_matches(
        &self,
        is_known: impl Fn(&Part) -> bool,
        mut is_held: impl FnMut(&Part, usize, usize) -> bool,
    ) -> Ledger {
        let (details, mut is_in_piece) = (&self.details.0, vec![false; self.rows as usize]);
        let pairs = self.pairs(&is_known);
        let runs = runs_of(pairs.clone(), &self.scattered_pairs);
        for piece in runs.filter(|run| has_identity(&details[run.clone()])) {
            is_in_piece[piece].fill(true);
        }
        let mut ledger = Ledger::new(self.rows as usize, &self.twins);
        let (mut twins, mut is_paired) = (Twins::default(), vec![false; self.rows as usize]);
        for part in self.strong_ids().filter(|it| is_known(it)) {
            for (row, place) in self.places(part, &mut twins) {
                if part.shape == Shape::Pair {
                    is_paired[row] |=
                        is_in_piece[row] && !details[row].names_itself && is_held(part, row, place);
                } else if is_held(part, row, place) {
                    ledger.claim_own_copy(row, Fate::Retry);
                }
            }
        }
        spare_surplus(&mut is_paired, &pairs, &self.twins);
        for row in is_paired.into_iter().positions(|it| it) {
            ledger.claim(row, Fate::Retry);
        }
        ledger
    }
}

/// A legacy file gives the same id to equal records of one block, which are all meant. So the places of
/// each follow those of the one before it in its request, and a row of another file cancels only one.
#[derive(Default)]
pub(super) struct Twins(HashMap<Id, usize>);

impl Twins {
    fn first_place(&mut self, part: &Part) -> usize {
        if part.shape != Shape::Named {
            return 0;
        }
        let next = self.0.entry(part.id).or_default();
        std::mem::replace(next, *next + part.rows.len())
    }
}
