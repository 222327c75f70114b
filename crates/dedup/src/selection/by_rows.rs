//! The rule for rows that equal stored ones, whose ids may have expired or been lost.
//!
//! | where | the rule |
//! |---|---|
//! | The id of a span or a uid has expired | Exactly that of ids: *n* rows with its name stand for its first *n* occurrences |
//! | Release 0.2 has dropped the ids of blocks and pairs | Only what is certain is left out: rows that came in this very block, and a piece with certain times whose rows lie next to each other in one stored block, by their times |
//! | Any id may be lost | All is left out that those ids would have: also a block of which each log has an equal row, any run of such logs that has an identity, and rows that came in this very request |
//!
//! Rows forget their order in their block, so the last rule leaves out more than ids: new logs that equal every third
//! of a stored block look like a piece of that. Their sender is told.
//!
//! One stored row cancels one record of a block, which the `ledger` sees to.

use std::ops::Range;

use ahash::AHashSet;

use crate::{
    Identity, Part,
    equal_rows::EqualRow,
    evidence::{Row, has_certain_times, has_identity, has_many_times, may_match_by_chance},
    ledger::{Fate, Ledger},
};

/// Adds what stored rows show and claim to a `ledger` that has what ids do, among which are the `known_pairs`.
pub(super) fn claim(request: &Identity, known_pairs: &[&Part], ledger: &mut Ledger) {
    let mut equal = vec![None; request.rows.len()];
    (request.equal_rows.iter()).for_each(|it| equal[it.row as usize] = Some(it));
    let mut is_in_block = vec![false; request.rows.len()];
    (request.blocks()).for_each(|it| is_in_block[it.range()].fill(true));
    let mut judge = Judge {
        request,
        equal,
        is_in_block,
        known_pairs: known_pairs.iter().map(|it| it.range()).collect(),
        fates: Vec::new(),
        ledger,
    };
    judge.show_copies();
    judge.purged_records();
    judge.fates = judge.ledger.settle(0..request.rows.len());
    request.blocks().for_each(|it| judge.block(it.range()));
    judge.rest_of_request();
}

struct Judge<'a> {
    request: &'a Identity,
    /// By row.
    equal: Vec<Option<&'a EqualRow>>,
    /// By row: whether its block has an id.
    is_in_block: Vec<bool>,
    /// And halves.
    known_pairs: AHashSet<Range<usize>>,
    /// By row, as ids and names alone would have them.
    fates: Vec<Fate>,
    ledger: &'a mut Ledger,
}

impl Judge<'_> {
    /// Rows with one fingerprint share its stored rows: within their block, or their request if that knew or numbered them.
    /// For a record that names itself, each stored row stands for the id of one occurrence.
    fn show_copies(&mut self) {
        let (request, mut rows) = (self.request, Vec::from_iter(&self.request.equal_rows));
        let is_of_request = Vec::from_iter((0..self.equal.len()).map(|at| {
            self.is_known_only_by_request(at)
                || request.has_idempotency_key && request.rows[at].names_itself
        }));
        let account = |it: &&EqualRow| {
            let at = it.row as usize;
            (it.hash, (!is_of_request[at]).then(|| request.block_of(at)))
        };
        rows.sort_unstable_by_key(|it| (it.hash, it.row));
        for twins in rows.chunk_by(|a, b| account(a) == account(b)) {
            for (before, equal) in (0..).zip(twins) {
                let at = equal.row as usize;
                if !self.is_compared_by_name(at) {
                    self.ledger.join(at, twins[0].row as usize);
                    self.ledger.show(at, equal.stored);
                } else if before < equal.stored {
                    self.ledger.claim_own_copy(at, Fate::Retry);
                }
            }
        }
    }

    /// A named record's row may not show its name. To double it would do less harm than to lose it, but not to
    /// undo a purge.
    fn purged_records(&mut self) {
        let request = self.request;
        for equal in (request.equal_rows.iter()).filter(|it| it.is_purged && it.may_lack_any_id) {
            let at = equal.row as usize;
            if request.rows[at].names_itself && !self.is_compared_by_name(at) {
                let fate = if equal.is_name {
                    Fate::Retry
                } else {
                    Fate::Equal
                };
                self.ledger.claim(at, fate);
            }
        }
    }

    /// The logs of a block that do not name themselves.
    fn block(&mut self, block: Range<usize>) {
        let request = self.request;
        let equal = || self.equal[block.clone()].iter().flatten();
        if equal().all(|it| request.rows[it.row as usize].names_itself && !it.may_lack_any_id) {
            return;
        }
        let may_lack_any_id = equal().any(|it| it.may_lack_any_id);
        let skips_stored_rows = equal().any(|it| it.follows_last == Some(false));
        let rows = &request.rows[block.clone()];
        let as_by_its_id = request.fate_of_match(rows);
        let of_all = match self.equal[block.start] {
            // Its other rows may have been in a file that is lost, or have been stamped on arrival.
            _ if request.has_idempotency_key && may_lack_any_id && !skips_stored_rows => {
                Fate::Retry
            }
            _ if request.requires_certainty && !request.has_idempotency_key => Fate::Kept,
            Some(first) if first.fills_its_times && self.is_certain(rows) => Fate::Retry,
            _ if !(may_lack_any_id && self.is_wholly_stored(block.clone())) => Fate::Kept,
            _ if request.requires_certainty => Fate::Retry,
            _ => Fate::Equal,
        };
        let of_doubt = if may_lack_any_id {
            Fate::Equal
        } else {
            Fate::Kept
        };
        let mut verdicts = vec![of_all; block.len()];
        if !request.requires_certainty {
            self.visit_pieces(block.clone(), |piece, is_certain| {
                let verdict = if is_certain { Fate::Retry } else { of_doubt };
                (piece.iter()).for_each(|at| verdicts[at - block.start] = verdict.max(of_all));
            });
        }
        for (at, verdict) in (block.zip(verdicts)).filter(|it| !request.rows[it.0].names_itself) {
            self.ledger.claim(at, verdict);
            if self.equal[at].is_some_and(|it| it.is_of_same_block) {
                self.ledger.claim(at, as_by_its_id);
            }
        }
    }

    /// For `rows` whose equals have no others between them. Keys get reused, so a key makes only a long run certain.
    fn is_certain(&self, rows: &[Row]) -> bool {
        has_certain_times(rows) || self.request.has_idempotency_key && has_many_times(rows)
    }

    fn rest_of_request(&mut self) {
        let fate = self.request.fate_of_match(&self.request.rows);
        for at in 0..self.equal.len() {
            if self.is_known_only_by_request(at) {
                self.ledger.claim(at, fate);
            }
        }
    }

    /// Whether only the id of its request knew a log. The fingerprint of one in a block without an
    /// identity covers that id. That of one whose row does not show its name covers at most the key.
    fn is_known_only_by_request(&self, at: usize) -> bool {
        match self.request.rows[at].names_itself {
            true => self.request.has_idempotency_key && !self.is_compared_by_name(at),
            false => !self.is_in_block[at],
        }
    }

    /// A row that a parser has made may show a uid, but is not named by it.
    fn is_compared_by_name(&self, at: usize) -> bool {
        self.equal[at].is_some_and(|it| it.is_name)
            && (self.request.rows[at].is_findable || !self.request.requires_certainty)
    }

    /// Whether it is a log without a name, and has an equal row.
    fn is_equal_log(&self, at: usize) -> bool {
        self.equal[at].is_some() && !self.request.rows[at].names_itself
    }

    fn is_wholly_stored(&self, mut block: Range<usize>) -> bool {
        block.all(|at| self.is_equal_log(at) || self.fates[at] != Fate::Kept)
    }

    /// Visits the runs of neighbours that have an identity, and then those parts of them that are certain.
    /// As with ids, the runs that have a known half make one piece together.
    fn visit_pieces(&self, block: Range<usize>, mut visit: impl FnMut(&[usize], bool)) {
        let has_twins = !self.request.twins_in_block_of(block.start).is_empty();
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
            is_known(a..b + 1)
                || a + 1 == b && self.equal[b].is_some_and(|it| it.follows_last == Some(true))
        };
        for part in runs.iter().flat_map(|run| run.chunk_by(were_neighbours)) {
            if self.is_certain(&evidence(part)) {
                visit(part, true);
            }
        }
    }
}
