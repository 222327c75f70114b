//! The evidence that a log with a time and no name is a retry, and not a new event that equals a stored one.
//!
//! It came in this very block before, or it lies in a *run* that has an identity. A run is made of logs that have equal
//! rows, and of records that no row could equal. It ends wherever one of them lacks a known pair on the side of the next.
//! Its identity is that of its known pairs, and of the rowless pairs that go on from them.
//!
//! A pair is *known* if its id is stored, or if an equal row has a link to that neighbour. A tombstone has no link, so a
//! pair is also known if one of its logs is purged and the other cannot have a row.

use std::ops::Range;

use ahash::AHashSet;

use super::{Entry, Fate, Pass};
use crate::{
    Shape,
    evidence::{Row, has_certain_times, has_identity, has_many_times, may_match_by_chance},
    findings::Depth,
    record_ids::{Neighbour, Side, rowless::Reach},
};

/// By the hashes of their two records.
type Pairs = AHashSet<[u64; 2]>;

impl Pass<'_, '_> {
    /// For each row of a `block` that has an id, which may be `is_known`.
    pub(super) fn evidence(
        &mut self,
        block: Range<usize>,
        entries: &[Entry],
        is_known: bool,
    ) -> Vec<Fate> {
        let (request, findings) = (self.request, self.findings);
        let logs = Vec::from_iter(block.clone().filter(|&at| request.is_timed_log(at)));
        let as_by_its_id = request.fate_of_match(block.clone());
        let mut evidence = Vec::from_iter(block.clone().map(|at| {
            // Rows that came under a key do not tell their block.
            let is_own =
                findings.of(at).is_of_same_block || is_known && request.has_idempotency_key;
            if is_own { as_by_its_id } else { Fate::Kept }
        }));
        let mut raise = |logs: &[usize], fate: Fate| {
            for at in logs {
                evidence[at - block.start] = fate.max(evidence[at - block.start]);
            }
        };
        let pairs = self.stored_pairs(&entries[block.clone()]);
        let has_rowless_pairs = (entries[block.clone()].iter().flat_map(|it| it.parts)).any(|it| {
            matches!(it.shape, Shape::RowlessPair { .. }) && self.view.get(it.kind, it.id).is_some()
        });
        let may_have_a_run =
            has_rowless_pairs || has_identity(&self.paired(&Vec::from_iter(block.clone()), &pairs));
        if may_have_a_run {
            logs.iter().for_each(|&at| self.want(at, Depth::AllRows));
        }
        let has_row = |at: usize| findings.of(at).copies + self.view.added_copies(request, at) > 0;
        let equal = Vec::from_iter(logs.into_iter().filter(|&at| has_row(at)));
        let is_paired = |at: usize, side| self.known_neighbours(at, side, &pairs).next().is_some();
        let follows = |at: usize| is_paired(at, Side::Before);
        let has_twins = request.has_twins_in(block.clone());
        if may_have_a_run {
            let members = Vec::from_iter(
                block
                    .clone()
                    .filter(|&at| !request.is_timed_log(at) || has_row(at)),
            );
            let runs = members.chunk_by(|&a, &b| is_paired(a, Side::After) && follows(b));
            let runs = runs.map(|run| {
                let mut paired = self.paired(run, &pairs);
                if has_rowless_pairs && !has_identity(&paired) {
                    let sides = itertools::iproduct!(run.iter().copied(), Side::BOTH);
                    let sides = sides.filter(|&(at, side)| is_paired(at, side));
                    paired.extend(
                        sides.flat_map(|(at, side)| self.rowless_beyond(at, side, has_row)),
                    );
                }
                (run, paired)
            });
            let runs = Vec::from_iter(runs.filter(|it| !it.1.is_empty()));
            let may_be_chance = may_match_by_chance(runs.len(), has_twins);
            for (run, mut paired) in runs.into_iter().filter(|it| has_identity(&it.1)) {
                paired.retain(|it| it.names_itself || !may_be_chance);
                raise(run, Fate::of_match(request.is_certain(&paired)));
            }
        }
        // A row that this batch adds has all its ids, whatever its time.
        let is_gone =
            |&at: &usize| findings.of(at).copies > 0 && self.view.may_lack_pairs(&request.rows[at]);
        if equal.iter().any(is_gone) {
            self.without_ids(block.clone(), &equal, follows, &mut raise);
            let is_in_doubt = |at: &usize| is_gone(at) && evidence[at - block.start] != Fate::Retry;
            let wants_gaps = !findings.has_gaps && equal.iter().any(is_in_doubt);
            self.search.wants_gaps |= wants_gaps;
        }
        evidence
    }

    fn stored_pairs(&self, entries: &[Entry]) -> Pairs {
        let (request, parts) = (self.request, entries.iter().flat_map(|it| it.parts));
        let pairs = parts.filter_map(|part| {
            let at = part.range().start;
            let pair = match part.shape {
                Shape::Pair => [at, at + 1].map(|it| request.record_hashes[it]),
                Shape::Half(side) | Shape::RejectedPair { side, .. } => {
                    request.pair_with(at, side, &request.neighbours(at, side).next()?)
                }
                _ => return None,
            };
            self.view.get(part.kind, part.id).map(|_| pair)
        });
        pairs.collect()
    }

    fn known_neighbours(
        &self,
        at: usize,
        side: Side,
        pairs: &Pairs,
    ) -> impl Iterator<Item = Neighbour> {
        let (request, found) = (self.request, self.findings.of(at));
        let is_purged = move |at: usize| request.is_timed_log(at) && self.findings.of(at).is_purged;
        request.neighbours(at, side).filter(move |it| {
            let other = it.row.map(|row| self.findings.of(row));
            let is_linked = found.is_linked_to(side, it.row.is_some())
                || other.is_some_and(|it| it.is_linked_to(side.opposite(), true));
            // A link can match by chance, so it stands in only for an id that may be gone. That of a pair expires only
            // if both its rows were stored.
            let may_be_gone = other.is_none_or(|it| it.copies.min(found.copies) > 0)
                || self.view.may_lack_any_id(&request.rows[at]);
            pairs.contains(&request.pair_with(at, side, it))
                || is_linked && may_be_gone
                || is_purged(at) && it.row.is_none_or(is_purged)
        })
    }

    /// The records of the known pairs that some `logs` lie in. Each lies in up to four, and is not repeated for those.
    fn paired(&self, logs: &[usize], pairs: &Pairs) -> Vec<Row> {
        let (request, mut records, mut first) = (self.request, Vec::new(), None);
        let mut recent = [None; 3];
        for (&at, side) in itertools::iproduct!(logs, Side::BOTH) {
            for other in self.known_neighbours(at, side, pairs) {
                for (hash, row) in [
                    (request.record_hashes[at], request.rows[at]),
                    (other.hash, other.record),
                ] {
                    // The first two show whether it is one record repeated.
                    if records.len() >= 2 && recent.contains(&Some(hash)) {
                        continue;
                    }
                    recent = [recent[1], recent[2], Some(hash)];
                    let equals_previous = hash == *first.get_or_insert(hash);
                    records.push(Row {
                        equals_previous,
                        ..row
                    });
                }
            }
        }
        records
    }

    /// The records without rows that are known to go on from the neighbour on that `side` of a log.
    fn rowless_beyond(&self, at: usize, side: Side, has_row: impl Fn(usize) -> bool) -> Vec<Row> {
        let (request, mut records) = (self.request, Vec::new());
        let mut reach = Reach::of(request.rows[at]);
        for (number, (it, kind, id)) in request.outwards(at, side).enumerate() {
            let is_member = it
                .row
                .is_some_and(|at| !request.is_timed_log(at) || has_row(at));
            if is_member || reach.has_identity() || number > 0 && self.view.get(kind, id).is_none()
            {
                break;
            }
            reach.add(it.record);
            records.extend((number > 0).then_some(it.record));
        }
        records
    }

    /// For a block whose ids may be gone, and which has these `equal` logs. Rows without links forget their order.
    ///
    /// Where release 0.2 has deleted the ids, only a certain match counts: one whose rows lie next to each other in
    /// their stored block (`gaps`). Where ids are lost, any two equal neighbours are taken for a pair.
    fn without_ids(
        &self,
        block: Range<usize>,
        equal: &[usize],
        follows: impl Fn(usize) -> bool,
        raise: &mut impl FnMut(&[usize], Fate),
    ) {
        let (request, found) = (self.request, |at| self.findings.of(at));
        let (rows, has_key) = (&request.rows, request.has_idempotency_key);
        let of = |logs: &[usize]| Vec::from_iter(logs.iter().map(|&at| rows[at]));
        // Keys get reused, so a key makes only a long run certain.
        let is_certain = |rows: &[Row]| has_certain_times(rows) || has_key && has_many_times(rows);
        let is_lost = equal.iter().any(|&at| self.view.may_lack_any_id(&rows[at]));
        let is_stored_name = |at: usize| rows[at].names_itself && self.fates[at] != Fate::Kept;
        let is_whole =
            equal.len() + block.clone().filter(|&at| is_stored_name(at)).count() == block.len();
        let skips_stored_rows = equal
            .iter()
            .any(|&at| found(at).follows_last == Some(false));
        let of_all = match () {
            // Its other rows may have been in a file that is lost, or have been stamped on arrival.
            () if has_key && is_lost && !skips_stored_rows && self.findings.has_gaps => Fate::Retry,
            () if request.requires_certainty && !has_key => Fate::Kept,
            () if found(block.start).fills_its_times && is_certain(&rows[block.clone()]) => {
                Fate::Retry
            }
            () if is_lost && is_whole => {
                Fate::of_match(request.requires_certainty && self.findings.has_gaps)
            }
            () => Fate::Kept,
        };
        raise(equal, of_all);
        if request.requires_certainty {
            return;
        }
        let may_be_stored = |at: usize| rows[at].is_stamped || is_stored_name(at);
        // It has no record that shows it to be new, so it may be a stored block in another order, whatever the links say.
        let may_be_reordered = is_lost
            && equal.len() + block.clone().filter(|&at| may_be_stored(at)).count() == block.len();
        let may_be_neighbours = |&a: &usize, &b: &usize| {
            follows(b)
                || (may_be_reordered || found(a).lacks_link && found(b).lacks_link)
                    && (a + 1..b).all(may_be_stored)
        };
        let runs = Vec::from_iter(equal.chunk_by(may_be_neighbours).filter(|it| it.len() > 1));
        let may_be_chance = may_match_by_chance(runs.len(), request.has_twins_in(block));
        for run in runs {
            if is_lost && has_identity(&of(run)) {
                raise(run, Fate::Equal);
            }
            let were_neighbours = |&a: &usize, &b: &usize| {
                follows(b) || a + 1 == b && found(b).follows_last == Some(true)
            };
            for part in run
                .chunk_by(were_neighbours)
                .filter(|it| !may_be_chance && is_certain(&of(it)))
            {
                raise(part, Fate::Retry);
            }
        }
    }
}
