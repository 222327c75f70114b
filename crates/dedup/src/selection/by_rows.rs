//! The rule for rows that equal stored ones, whose ids may have expired or been lost.
//!
//! It leaves out all that those ids would have:
//!
//! | the id of | is stood in for by |
//! |---|---|
//! | a record that names itself | a row with its name and key |
//! | a block | rows that came in that very block, or else an equal row for each of its logs |
//! | a pair | an equal row for each of the two, within a run that has an identity by itself |
//! | a request | rows that came in that very request |
//!
//! Rows forget their order in their block, so it leaves out somewhat more: new logs that equal every third
//! of a stored block look like a piece of that. So a piece is certain only if its rows lie next to each
//! other in the stored block by their times. The sender is told of any other. A row that came under a
//! key does not tell its block, and keys get reused, so no piece of such is certain.
//!
//! One stored row cancels one record of a block.

use std::ops::Range;

use ahash::{AHashMap, AHashSet};
use itertools::Itertools;

use super::Fate;
use crate::{
    Identity, Part, Shape,
    equal_rows::EqualRow,
    evidence::{has_certain_times, has_identity, may_match_by_chance, runs_of, stored_copies},
};

/// By their fingerprints, how many rows a batch has kept so far beside equal ones that are stored.
pub(super) type Added = AHashMap<u128, u32>;

/// `fates` are as the ids that were found have left them, among which are the `known_pairs`.
pub(super) fn leave_out(
    request: &Identity,
    known_pairs: &[&Part],
    added: &mut Added,
    fates: &mut [Fate],
) {
    let mut equal = vec![None; request.rows.len()];
    (request.equal_rows.iter()).for_each(|it| equal[it.row as usize] = Some(it));
    let pairs = known_pairs.iter().map(|it| it.range());
    let pairs = Vec::from_iter(pairs.sorted_by_key(|it| (it.start, it.end)));
    let mut is_under_a_pair = vec![false; request.rows.len()];
    runs_of(pairs.clone(), &request.scattered_pairs).for_each(|it| is_under_a_pair[it].fill(true));
    let (mut twins, mut copies_by_pairs) = (AHashMap::new(), AHashMap::new());
    for of_line in request.twins.chunk_by(|a, b| a.0 == b.0) {
        let (first, rows) = (
            of_line[0].0 as usize,
            of_line.iter().map(|it| it.1 as usize),
        );
        twins.extend(rows.clone().map(|at| (at, first)));
        let paired = Vec::from_iter(rows.filter(|&at| is_under_a_pair[at]));
        copies_by_pairs.insert(first, stored_copies(&paired, &pairs) as u32);
    }
    let mut judge = Judge {
        request,
        equal,
        known_pairs: pairs.into_iter().collect(),
        is_under_a_pair,
        twins,
        copies_by_pairs,
        added,
        fates,
    };
    judge.named_records();
    let mut is_in_block = vec![false; request.rows.len()];
    let blocks = (request.parts.iter()).filter(|it| matches!(it.shape, Shape::Block { .. }));
    for block in blocks.map(Part::range) {
        is_in_block[block.clone()].fill(true);
        judge.block(block.clone());
        if !request.has_idempotency_key {
            judge.count_added(block);
        }
    }
    // Its blocks are all meant, so none cancels another.
    if request.has_idempotency_key {
        judge.count_added(0..request.rows.len());
    }
    judge.rest_of_request(&is_in_block);
}

/// What the equal records of a block have in common, by which they share the stored copies.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Line {
    /// Their fingerprint, if rows show the copies.
    InRows(u128),
    /// Their first row, if only pairs do.
    InPairs(usize),
}

struct Judge<'a> {
    request: &'a Identity,
    /// By row.
    equal: Vec<Option<&'a EqualRow>>,
    /// And halves.
    known_pairs: AHashSet<Range<usize>>,
    /// By row: whether those show that an equal one is stored, be that too young to have been read.
    is_under_a_pair: Vec<bool>,
    /// For each log that occurs several times in its block, the first row that equals it.
    twins: AHashMap<usize, usize>,
    /// By that first row: how many equal ones are stored, as far as pairs show.
    copies_by_pairs: AHashMap<usize, u32>,
    added: &'a mut Added,
    fates: &'a mut [Fate],
}

impl Judge<'_> {
    /// Each occurrence of a record in its block has an id of its own, and needs a row of its own.
    fn named_records(&mut self) {
        let (mut occurrences, mut numbers) = (AHashMap::new(), AHashMap::new());
        let mut is_judged = vec![false; self.equal.len()];
        for part in (self.request.parts.iter()).filter(|it| it.shape == Shape::Named) {
            let at = part.range().start;
            let Some(equal) = self.equal[at].filter(|_| self.is_compared_by_name(at)) else {
                continue;
            };
            // A line of a file has the id of its program's uid first, and then its own.
            if std::mem::replace(&mut is_judged[at], true) {
                continue;
            }
            let number = *numbers.entry(part.id).or_insert_with(|| {
                let count = occurrences.entry(equal.fingerprint.hash).or_insert(0);
                *count += 1;
                *count
            });
            if number <= equal.stored {
                self.fates[at] = Fate::Retry;
            }
        }
    }

    /// The logs of a block that do not name themselves.
    fn block(&mut self, block: Range<usize>) {
        let request = self.request;
        let mut equal = self.equal[block.clone()].iter().flatten();
        let may_lack_any_id = equal.any(|it| it.may_lack_any_id);
        let as_by_its_id = request.fate_of_match(&request.rows[block.clone()]);
        let of_all = match self.equal[block.start] {
            // Its other rows may have been in a file that is lost, or have been stamped on arrival.
            _ if request.has_idempotency_key && may_lack_any_id => Fate::Retry,
            _ if request.requires_certainty => Fate::Kept,
            Some(first) if first.fills_its_times => as_by_its_id,
            _ if self.is_wholly_stored(block.clone(), may_lack_any_id) => Fate::Equal,
            _ => Fate::Kept,
        };
        let mut verdicts = vec![of_all; block.len()];
        if !request.requires_certainty {
            self.visit_pieces(block.clone(), |piece, is_certain| {
                let verdict = if is_certain { Fate::Retry } else { Fate::Equal };
                (piece.iter()).for_each(|at| verdicts[at - block.start] = verdict.max(of_all));
            });
        }
        let logs = (block.zip(verdicts)).filter(|(at, _)| !request.rows[*at].names_itself);
        let verdicts = Vec::from_iter(logs.map(|(at, verdict)| match self.equal[at] {
            Some(equal) if equal.is_of_same_block() => (at, verdict.max(as_by_its_id)),
            _ => (at, verdict),
        }));
        self.apply(&verdicts);
    }

    /// The logs that only the id of their request knew. The fingerprint of one in a block without an
    /// identity covers that id. That of one whose row does not show its name covers at most the key.
    fn rest_of_request(&mut self, is_in_block: &[bool]) {
        let request = self.request;
        let rest = (0..request.rows.len()).filter(|&at| match request.rows[at].names_itself {
            true => request.has_idempotency_key && !self.is_compared_by_name(at),
            false => !is_in_block[at],
        });
        let fate = request.fate_of_match(&request.rows);
        self.apply(&Vec::from_iter(rest.map(|at| (at, fate))));
    }

    /// A row that a parser has made may show a uid, but is not named by it.
    fn is_compared_by_name(&self, at: usize) -> bool {
        self.equal[at].is_some_and(|it| it.fingerprint.is_name) && !self.request.requires_certainty
    }

    /// Whether it is a log without a name, and has an equal row.
    fn is_equal_log(&self, at: usize) -> bool {
        self.equal[at].is_some() && !self.request.rows[at].names_itself
    }

    fn is_wholly_stored(&self, mut block: Range<usize>, may_lack_any_id: bool) -> bool {
        let has_key = self.request.has_idempotency_key;
        // Threads that log one line do get the same nanosecond. So a lone log needs a row of its own
        // block, unless its first try may have left none such.
        let may_stand_alone = has_key || may_lack_any_id || !self.request.refused.is_empty();
        (block.len() > 1 || may_stand_alone)
            && block.all(|at| self.is_equal_log(at) || self.fates[at] != Fate::Kept)
    }

    /// Visits the runs of neighbours that have an identity, and then those parts of them that are certain.
    /// As with ids, the runs that have a known half make one piece together.
    fn visit_pieces(&self, block: Range<usize>, mut visit: impl FnMut(&[usize], bool)) {
        let has_twins = block.clone().any(|at| self.twins.contains_key(&at));
        let (rows, is_known) = (&self.request.rows, |it| self.known_pairs.contains(&it));
        let is_paired = |at: usize| is_known(at..at + 2) || (at > 0 && is_known(at - 1..at + 1));
        let has_half = |at: &usize| is_known(*at..at + 1);
        let matched = block.filter(|&at| self.is_equal_log(at) || is_paired(at) || has_half(&at));
        let matched = Vec::from_iter(matched);
        // Only a row that is known to be new ends a run. But one with a name is no evidence for the
        // lines that merely travel with it now.
        let may_be_stored = |at: usize| {
            rows[at].is_stamped || (rows[at].names_itself && self.fates[at] != Fate::Kept)
        };
        let are_neighbours = |&a: &usize, &b: &usize| {
            is_known(a..b + 1)
                || (self.is_equal_log(a) && self.is_equal_log(b) && (a + 1..b).all(may_be_stored))
        };
        let runs = matched.chunk_by(are_neighbours);
        let with_halves = runs.clone().filter(|run| run.iter().any(has_half));
        let with_halves = Vec::from_iter(with_halves.flatten().copied());
        let evidence = |piece: &[usize]| Vec::from_iter(piece.iter().map(|&at| rows[at]));
        let runs = Vec::from_iter(runs.filter(|run| run.len() > 1));
        for piece in runs.iter().chain([&&with_halves[..]]) {
            if has_identity(&evidence(piece)) {
                visit(piece, false);
            }
        }
        if may_match_by_chance(runs.len(), has_twins) {
            return;
        }
        let were_neighbours = |&a: &usize, &b: &usize| {
            is_known(a..b + 1) || self.equal[b].is_some_and(|it| it.follows_neighbour)
        };
        for part in runs.iter().flat_map(|run| run.chunk_by(were_neighbours)) {
            if has_certain_times(&evidence(part)) {
                visit(part, true);
            }
        }
    }

    fn count_added(&mut self, rows: Range<usize>) {
        let kept = rows.filter(|&at| self.fates[at] == Fate::Kept);
        for equal in kept.filter_map(|at| self.equal[at]) {
            *self.added.entry(equal.fingerprint.hash).or_default() += 1;
        }
    }

    /// A row's line, and how many copies of that are stored if any is.
    fn stored_copies(&self, at: usize) -> (Line, u32) {
        if let Some(equal) = self.equal[at] {
            let hash = equal.fingerprint.hash;
            return (
                Line::InRows(hash),
                equal.stored + self.added.get(&hash).unwrap_or(&0),
            );
        }
        match self.twins.get(&at) {
            Some(first) => (Line::InPairs(*first), self.copies_by_pairs[first]),
            None => (Line::InPairs(at), 1),
        }
    }

    /// Gives each of some rows its verdict, as far as there are stored copies to cancel them. One that
    /// has cancelled any of these by an id cancels no second.
    ///
    /// Copies are counted, and given out only here. One that went to a row before its verdict was known could
    /// be lacking for a twin.
    fn apply(&mut self, verdicts: &[(usize, Fate)]) {
        let mut spare = AHashMap::new();
        for &(at, _) in verdicts.iter().filter(|it| self.fates[it.0] != Fate::Kept) {
            let (line, copies) = self.stored_copies(at);
            let spare = spare.entry(line).or_insert(copies);
            *spare = spare.saturating_sub(1);
        }
        for &(at, verdict) in verdicts {
            if verdict == Fate::Kept || (self.equal[at].is_none() && !self.is_under_a_pair[at]) {
                continue;
            }
            if self.fates[at] == Fate::Kept {
                let (line, copies) = self.stored_copies(at);
                match spare.entry(line).or_insert(copies) {
                    0 => continue,
                    spare => *spare -= 1,
                }
            }
            self.fates[at] = self.fates[at].max(verdict);
        }
    }
}
