//! Decides which records of a request are stored. Ids give the evidence, and rows give the count.
//!
//! 1. A record with a name is left out if that name is stored. Where names may have expired, each stored row that
//!    has the name stands for one occurrence.
//! 2. A log with a time and no name is left out only against an equal stored row, one row for each log. It also
//!    needs evidence that it is a retry (`runs`).
//! 3. A log with neither is known by ids of its own: its place in its block or request, and its ties to the nearest
//!    records that have either. Each holds the time of its row, and one stored time cancels one log.
//! 4. A record that equals a tombstone is left out, among any neighbours.
//! 5. A record that a retention rule has dropped is stored again only if that is proved (`view`), it has no tie, and
//!    no tombstone lies at its stored time. In any doubt it is rejected.
//! 6. The id of a block or a request is never revised. It stands for the records that its receipt covers, and each
//!    other has the id of its place.
//!
//! Invariant: once a block is committed, the store has at least as many copies of each of its acknowledged records
//! as the block has, live or purged. That is why a block's id may stand for its rows without a count.
//!
//! `tests::model` holds this and six more. Add no clause without a history that fails there.

mod joined_lines;
mod runs;
mod view;

use std::ops::Range;

use ahash::{AHashMap, AHashSet};
use itertools::Itertools;
use stratum_model::Rejection;

pub(crate) use self::view::View;
use self::{
    joined_lines::{JoinedLines, Stored},
    view::StoredCopy,
};
use crate::{
    Findings, IdKind, Identity, Part, Receipt, Search, Shape, StoredAs,
    evidence::MILLISECOND,
    findings::{Depth, Found},
};

/// What becomes of a row. Of two matches, the greater counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Fate {
    Kept,
    /// Rejected, since a rule may have dropped its stored copy and it cannot safely be stored again.
    Dropped,
    /// Left out, on evidence that chance could explain. The reply counts it.
    Equal,
    /// Left out for certain.
    Retry,
}

pub(crate) struct Decision {
    /// Of each row. They mean nothing unless the `search` is empty.
    pub fates: Vec<Fate>,
    /// What the findings lack.
    pub search: Search,
    /// How many rows the reply counts as equal to stored ones.
    pub equal_rows: u32,
    /// The kept rows of which some lines are stored already, with whether each line is.
    pub partly_stored: Vec<(u32, Vec<bool>)>,
}

/// Adds the request's ids, and the rows that it keeps, to the `view`. The `findings` must have the answers to
/// [`Identity::first_search`].
pub(crate) fn decide(request: &Identity, findings: &Findings, view: &mut View) -> Decision {
    let whole = (request.request).and_then(|id| view.get(IdKind::Request, id)?.1);
    let mut pass = Pass {
        request,
        findings,
        view,
        whole,
        is_whole_certain: whole.is_some() && request.is_certain(&request.rows),
        is_shared: request.shared_rows(),
        fates: vec![Fate::Kept; request.rows.len()],
        search: Search::default(),
        spent_rows: AHashMap::new(),
        spent_times: AHashSet::new(),
        joined_lines: JoinedLines::new(),
        partly_stored: Vec::new(),
    };
    pass.groups();
    let told_before = whole.map_or(0, |it| it.notes.equal_rows);
    if request.seeks_purged_rows(told_before) {
        for at in 0..request.rows.len() {
            if pass.fates[at] == Fate::Retry && pass.is_purged(at) {
                pass.fates[at] = Fate::Equal;
            }
        }
    }
    let (fates, search) = (pass.fates, pass.search.sorted());
    let count = |fate| fates.iter().filter(|it| **it == fate).count() as u32;
    let equal_rows = told_before.clamp(count(Fate::Equal), count(Fate::Equal) + count(Fate::Retry));
    pass.view.add_request(request, equal_rows);
    let mut partly_stored = pass.partly_stored;
    partly_stored.retain(|it| fates[it.0 as usize] == Fate::Kept);
    Decision {
        partly_stored,
        fates,
        search,
        equal_rows,
    }
}

impl Identity {
    /// Whether a retry must find out which rows an earlier try was told of, since its reply may name each. The receipt
    /// has only their number. Where no doubt leaves a row out, they are those that equal tombstones.
    pub(crate) fn seeks_purged_rows(&self, told_before: u32) -> bool {
        self.requires_certainty && told_before > 0
    }

    /// That of some `rows` which were stored together before.
    fn fate_of_match(&self, rows: Range<usize>) -> Fate {
        Fate::of_match(self.is_certain(&self.rows[rows]))
    }
}

impl Fate {
    fn of_match(is_certain: bool) -> Self {
        if is_certain { Self::Retry } else { Self::Equal }
    }

    /// What the sender is told of the row, if anything.
    pub(crate) fn rejection(self) -> Option<Rejection> {
        match self {
            Self::Dropped => Some(Rejection::Dropped),
            Self::Equal => Some(Rejection::EqualIsStored),
            Self::Kept | Self::Retry => None,
        }
    }
}

/// One decision under way.
struct Pass<'a, 'v> {
    request: &'a Identity,
    findings: &'a Findings,
    view: &'a mut View<'v>,
    /// The stored receipt of the request.
    whole: Option<Receipt>,
    /// Whether that match is certain, and so that of a place in any of its blocks.
    is_whole_certain: bool,
    /// See [`Identity::shared_rows`].
    is_shared: Vec<bool>,
    fates: Vec<Fate>,
    search: Search,
    /// By fingerprint and group, how many stored rows have cancelled a record.
    spent_rows: AHashMap<(u64, usize), u32>,
    /// The same by hash and stored time, for logs that were stamped on arrival.
    spent_times: AHashSet<(u64, i64, usize)>,
    joined_lines: JoinedLines,
    partly_stored: Vec<(u32, Vec<bool>)>,
}

/// What the ids that lie over one row say of it. Most rows of a large request have no receipt, and take no room for one.
#[derive(Clone, Default)]
struct Entry<'a> {
    /// The parts that begin with it.
    parts: &'a [&'a Part],
    /// The receipt of a request or a block that stands for it.
    cover: Option<Box<(Receipt, Fate)>>,
    /// The receipt that tells how it is stored, if it is left out.
    copy: Option<Box<Receipt>>,
    /// For a log that is stamped on arrival, the stored tie that counts the most copies of it.
    tie: Option<Box<(Receipt, Fate)>>,
}

const _: () = assert!(size_of::<Entry>() <= 40);

impl Entry<'_> {
    fn cover(&self) -> Option<(Receipt, Fate)> {
        self.cover.as_deref().copied()
    }

    fn copy(&self) -> Option<Receipt> {
        self.copy.as_deref().copied()
    }
}

impl<'a> Pass<'a, '_> {
    /// Records cancel each other only across groups. Each block is one, since a forwarder can join a block to its own
    /// retry. But whoever gives a key means all of the request.
    fn groups(&mut self) {
        let request = self.request;
        let parts = Vec::from_iter(request.parts.iter().sorted_by_key(|it| it.rows.start));
        let mut entries = vec![Entry::default(); request.rows.len()];
        for of_row in parts.chunk_by(|a, b| a.rows.start == b.rows.start) {
            entries[of_row[0].range().start].parts = of_row;
        }
        if let Some(receipt) = self.whole {
            let fate = request.fate_of_match(0..entries.len());
            for (entry, row) in std::iter::zip(&mut entries, &request.rows) {
                entry.cover = receipt.covers(row).then(|| Box::new((receipt, fate)));
            }
        }
        self.joined_lines = self.joined_lines(&entries);
        let blocks = Vec::from_iter(request.block_ranges());
        for group in blocks.chunk_by(|_, _| request.has_idempotency_key) {
            let mut seen_blocks = AHashSet::new();
            for block in group {
                self.block(block.clone(), &mut entries, &mut seen_blocks);
            }
            let rows = group[0].start..group[group.len() - 1].end;
            self.repeated_arrivals(rows.clone(), &mut entries);
            let keeps_arrivals = rows
                .clone()
                .all(|at| !request.is_arrival(at) || self.fates[at] == Fate::Kept);
            for (at, entry) in rows.clone().zip(&entries[rows]) {
                self.view.add_row(
                    request,
                    (at, self.fates[at]),
                    entry.parts,
                    entry.copy(),
                    keeps_arrivals,
                );
            }
        }
    }

    fn block(
        &mut self,
        block: Range<usize>,
        entries: &mut [Entry],
        seen: &mut AHashSet<crate::Id>,
    ) {
        let (request, mut is_known) = (self.request, false);
        let own = entries[block.start].parts.iter().filter(|it| it.is_block());
        for part in own.clone() {
            let is_first = seen.insert(part.id);
            let Some((_, Some(receipt))) = self.view.get(part.kind, part.id) else {
                continue;
            };
            is_known = true;
            let cover = (receipt, request.fate_of_match(block.clone()));
            for at in block
                .clone()
                .filter(|&at| receipt.covers(&request.rows[at]))
            {
                // One stored copy may lie under the ids of several blocks.
                let stands = !self.is_shared[at] || is_first && request.is_arrival(at);
                if stands && entries[at].cover().is_none_or(|it| it.1 < cover.1) {
                    entries[at].cover = Some(Box::new(cover));
                }
            }
        }
        let has_id = own.count() > 0;
        for at in block.clone().filter(|&at| request.rows[at].names_itself) {
            self.fates[at] = self.named(at, &mut entries[at]);
        }
        let run = self.timed_logs(block.clone(), entries, has_id.then_some(is_known));
        for at in block.clone().filter(|&at| request.is_arrival(at)) {
            self.fates[at] = self.arrival(at, &mut entries[at], run);
        }
        for at in block {
            if self.fates[at] == Fate::Kept && self.is_purged(at) {
                self.fates[at] = Fate::Equal;
            }
        }
    }

    /// Rules 1 and 5.
    fn named(&mut self, at: usize, entry: &mut Entry) -> Fate {
        let (request, row) = (self.request, &self.request.rows[at]);
        let names = entry.parts.iter().filter(|it| it.shape == Shape::Named);
        let stored = names.clone().filter_map(|it| self.view.get(it.kind, it.id));
        let mut receipts = Vec::from_iter(stored.map(|it| it.1));
        let mut stored_lines = None;
        match self.joined_lines.remove(&at) {
            Some(Stored::Within(receipt)) => receipts.push(Some(receipt)),
            Some(Stored::InPart(lines)) => stored_lines = Some(lines),
            None => {}
        }
        let has_receipt = names.clone().any(|it| it.kind.has_receipts());
        if let Some((shared, _)) = entry.cover().filter(|_| receipts.is_empty())
            && !(has_receipt && self.view.would_have_name(request, at, self.is_shared[at]))
        {
            receipts.push(has_receipt.then(|| shared.of_any_row()));
        }
        let is_new_in_batch = entry
            .parts
            .iter()
            .any(|it| it.is_of_one_record() && self.view.has_added(it));
        let copies = receipts.iter().map(|&receipt| match receipt {
            Some(receipt) => (self.view.copy(request, at, receipt), Some(receipt)),
            None if row.is_findable
                && !is_new_in_batch
                && self.view.is_under_a_floor(request, at) =>
            {
                (StoredCopy::Dropped, None)
            }
            None => (StoredCopy::Live, None),
        });
        let (copy, receipt) = copies.max_by_key(|it| (it.0, it.1.is_some())).unzip();
        entry.copy = receipt.flatten().map(Box::new);

        // A missing row proves the drop of a log with a uid and a time, and its row may be there after all.
        let needs_count = row.is_findable
            && (copy.is_some_and(|it| it != StoredCopy::Live)
                || self.is_shared[at] && self.view.has_any())
            || self.view.has_former_id(request, at);
        if needs_count {
            self.want(at, Depth::AllRows);
        }
        let found = self.findings.of(at);
        // A row that a parser has made may show a uid, but is not named by it.
        let shows_name = found.is_name && (row.is_findable || !request.requires_certainty);
        // Not all rows of earlier releases can give their names back.
        let is_older_line = request.sent_lines.may_meet_unhashed_rows
            && (found.is_name || row.time % MILLISECOND != 0)
            && !request.sent_lines.of_row(at as u32).is_empty();
        let is_of_lost_request =
            (request.has_idempotency_key || is_older_line) && self.view.may_lack_any_id(row);
        let has_row = (shows_name || is_of_lost_request) && self.spend(at, found, 0, true);
        match copy {
            Some(StoredCopy::Live) if let Some(lines) = stored_lines => {
                self.partly_stored.push((at as u32, lines));
                Fate::Kept
            }
            Some(StoredCopy::Live) => Fate::Retry,
            _ if has_row => {
                entry.copy = None;
                Fate::Retry
            }
            Some(StoredCopy::Unknown) => Fate::Dropped,
            Some(StoredCopy::Dropped) => self.store_again(at, entry.copy()),
            None => Fate::Kept,
        }
    }

    /// Rule 2. `is_known` is `None` for a block without an id. Returns the strongest evidence for any of its logs.
    fn timed_logs(
        &mut self,
        block: Range<usize>,
        entries: &[Entry],
        is_known: Option<bool>,
    ) -> Fate {
        let request = self.request;
        let (mut strongest, mut open) = (Fate::Kept, Vec::new());
        for at in block.clone().filter(|&at| request.is_timed_log(at)) {
            let place = entries[at].parts.iter().find_map(|it| match it.shape {
                Shape::Place { is_certain } => self
                    .view
                    .get(it.kind, it.id)
                    .map(|_| Fate::of_match(is_certain || self.is_whole_certain)),
                _ => None,
            });
            self.fates[at] = (place.max(entries[at].cover().map(|it| it.1))).unwrap_or(Fate::Kept);
            strongest = strongest.max(self.fates[at]);
            open.extend((self.fates[at] == Fate::Kept).then_some(at));
        }
        if open.is_empty() {
            return strongest;
        }
        if is_known.unwrap_or(self.whole.is_some()) {
            open.iter().for_each(|&at| self.want(at, Depth::AllRows));
        }
        let evidence = match is_known {
            Some(is_known) => self.evidence(block.clone(), entries, is_known),
            // The fingerprint of such a row covers the id of its request.
            None => vec![request.fate_of_match(0..request.rows.len()); block.len()],
        };
        for (at, evidence) in
            std::iter::zip(block, evidence).filter(|it| request.is_timed_log(it.0))
        {
            let (found, is_open) = (self.findings.of(at), self.fates[at] == Fate::Kept);
            let added = is_known.map_or(0, |_| self.view.added_copies(request, at));
            if is_open && evidence != Fate::Kept && self.spend(at, found, added, is_known.is_some())
            {
                self.fates[at] = evidence;
                strongest = strongest.max(evidence);
            }
        }
        strongest
    }

    /// Rules 3 and 5. `run` is the strongest evidence for the block's other logs.
    fn arrival(&mut self, at: usize, entry: &mut Entry, run: Fate) -> Fate {
        let (request, has_key) = (self.request, self.request.has_idempotency_key);
        let own = entry.parts.iter().filter_map(|part| {
            let fate = match part.shape {
                Shape::Place { is_certain } => Fate::of_match(is_certain || self.is_whole_certain),
                Shape::Tie {
                    has_identity,
                    is_certain,
                    ..
                } if has_identity || run != Fate::Kept => {
                    Fate::of_match(is_certain || has_key).max(run)
                }
                _ => return None,
            };
            Some((self.view.get(part.kind, part.id)?.1?, fate, part.is_tie()))
        });
        let (hash, group) = (request.record_hashes.get(at), request.group_of(at) as usize);
        // A place was stored with all the others of its block. Under a key, only a whole request shows that of several blocks.
        let place_stands = !self.is_shared[at] || self.whole.is_some();
        let mut is_unspent = |&(receipt, _, is_tie): &(Receipt, _, bool)| {
            let StoredAs { time, class } = receipt.notes.stored_as;
            let is_new = hash.is_none_or(|&hash| {
                !class.is_known() || self.spent_times.insert((hash, time, group))
            });
            is_new || place_stands && !is_tie
        };
        let own = own.sorted_by_key(|it| it.2).collect_vec();
        let tie = (own.iter().map(|it| (it.0, it.1))).max_by_key(|it| it.0.notes.equal_rows);
        entry.tie = tie.map(Box::new);
        let own = own.into_iter().find(&mut is_unspent);
        let shared = entry
            .cover()
            .map(|(receipt, fate)| (receipt.of_any_row(), fate));
        let Some((receipt, fate)) = own.map(|it| (it.0, it.1)).or(shared) else {
            return Fate::Kept;
        };
        entry.copy = Some(Box::new(receipt));
        match self.view.copy(request, at, receipt) {
            StoredCopy::Live => fate,
            // A piece that knows it by another tie would not hear that it is stored again.
            StoredCopy::Dropped if !entry.parts.iter().any(|it| it.is_tie()) => {
                self.store_again(at, entry.copy())
            }
            StoredCopy::Dropped | StoredCopy::Unknown => Fate::Dropped,
        }
    }

    /// The rest of rule 3, for one group. The ties of two equal logs may lead to one stored time, as in the piece `s x s`
    /// of `s x s x`. No row can be found to count them, so a tie tells how many copies were stored together.
    fn repeated_arrivals(&mut self, rows: Range<usize>, entries: &mut [Entry]) {
        let request = self.request;
        let tied = rows
            .filter(|&at| request.is_arrival(at) && entries[at].parts.iter().any(|it| it.is_tie()));
        let (kept, left_out): (Vec<_>, Vec<_>) = tied.partition(|&at| self.fates[at] == Fate::Kept);
        let mut left_out = left_out
            .into_iter()
            .counts_by(|at| request.record_hashes[at]);
        for at in kept {
            let count = left_out.entry(request.record_hashes[at]).or_default();
            if let Some((receipt, fate)) = entries[at]
                .tie
                .as_deref()
                .copied()
                .filter(|it| *count < it.0.notes.equal_rows as usize)
            {
                (*count, entries[at].copy) = (*count + 1, Some(Box::new(receipt)));
                self.fates[at] = match self.view.copy(request, at, receipt) {
                    StoredCopy::Live => fate,
                    StoredCopy::Dropped | StoredCopy::Unknown => Fate::Dropped,
                };
            }
        }
    }

    /// For a record whose copy a rule has dropped, unless it was purged first. A tombstone's hash covers the row's
    /// body, which a name need not, so only its time is compared. After a recovery, a receipt may span two tries.
    fn store_again(&mut self, at: usize, receipt: Option<Receipt>) -> Fate {
        let times = receipt
            .iter()
            .flat_map(|it| [it.oldest_row, it.notes.stored_as.time, it.newest_row]);
        let mut fate = Fate::Kept;
        for time in times.dedup() {
            match self.findings.has_tombstone_at(at, time) {
                Some(false) => {}
                Some(true) => fate = Fate::Dropped,
                None => self.search.add(at, time, Depth::AnyTombstone),
            }
        }
        fate
    }

    /// Rule 4.
    fn is_purged(&mut self, at: usize) -> bool {
        if self.view.may_be_purged(&self.request.rows[at]) {
            self.want(at, Depth::Tombstones);
        }
        let found = self.findings.of(at);
        // The name of such a record has one tombstone for each occurrence, and rule 1 has counted those.
        found.is_purged && !(found.is_name && self.request.rows[at].is_findable)
    }

    fn want(&mut self, at: usize, depth: Depth) {
        if self.findings.of(at).depth < depth {
            let time = self.view.time_to_seek(self.request, at);
            self.search.add(at, time, depth);
        }
    }

    /// Takes a stored copy for the row, if one is left. The logs that only their request knows share theirs.
    fn spend(&mut self, at: usize, found: Found, added: u32, is_of_its_group: bool) -> bool {
        let copies = found.copies + added;
        if copies == 0 {
            return false;
        }
        let hash = match found.copies {
            0 => self.request.record_hashes[at],
            _ => found.hash,
        };
        let group = usize::from(is_of_its_group) * self.request.group_of(at) as usize;
        let spent = self.spent_rows.entry((hash, group)).or_default();
        *spent += 1;
        *spent <= copies
    }
}

#[cfg(test)]
pub(crate) mod tests;
