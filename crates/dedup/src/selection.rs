//! Which rows of a batch go into its file, and which ids into its commit.
//!
//! Invariant: once a batch is committed, every row under one of its ids is stored, in that file or
//! an earlier one.
//!
//! A row is left out if it is under an id that is already stored, or came in an earlier block of the
//! same batch, and that id proves enough (`Shape`). It also takes a stored copy from the `ledger`. Equal
//! records of one block never cancel each other, nor do those of one request that has a key.

use std::{cmp::Reverse, ops::Range, sync::Arc};

use ahash::{AHashMap, AHashSet};
use stratum_wire::message;

use crate::{
    Id, IdHorizon, IdKind, IdSet, Identity, Ids, Item, Part, Receipt, Shape,
    evidence::{Row, has_identity, may_match_by_chance, runs_of, spare_surplus},
    ledger::{Fate, Ledger},
};

mod added;
mod by_rows;
mod restoring;

use added::AddedCopies;

/// What the leader knows of the ids that an ingester is about to store.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Known {
    /// Their rows are durable.
    pub stored: Ids,
    /// Another batch has asked for these lately, and will probably store them.
    pub held: Ids,
    /// Within this, an id may be missing from `stored` though its rows are durable.
    pub horizon: IdHorizon,
}
message!(Known { 1 stored, 2 held, 67 horizon });

impl Known {
    pub fn is_empty(&self) -> bool {
        self.stored.is_empty() && self.held.is_empty()
    }

    /// The receipt of the request, if earlier tries of it have stored every row of this one.
    pub fn receipt(&self, identity: &Identity) -> Option<Receipt> {
        let (_, receipt) = self.stored[IdKind::Request].get(identity.request?)?;
        let receipt = receipt.filter(|_| identity.dropped_rows.is_empty());
        receipt.filter(|receipt| identity.rows.iter().all(|row| receipt.covers(row)))
    }

    /// Whether another batch holds any id of the request.
    pub fn is_held(&self, identity: &Identity) -> bool {
        identity
            .request
            .is_some_and(|id| self.held[IdKind::Request].contains(id))
            || identity
                .parts
                .iter()
                .any(|part| self.held[part.kind].contains(part.id))
    }
}

/// What is new in a batch.
#[derive(Debug)]
pub struct Selection {
    pub ids: Arc<Ids>,
    /// The other ids of its requests whose receipts say how their rows are stored.
    pub found: Ids,
    /// For each request, whether to keep each of its rows. `None` keeps them all.
    pub kept_rows: Vec<Option<Vec<bool>>>,
    /// For each request, how many rows are left out on evidence that is not certain. The sender must
    /// be told that these were not stored.
    pub equal_rows: Vec<u32>,
}

impl Selection {
    /// With nothing `stored`, its ids are those to ask the leader about.
    pub fn of(requests: &[&Identity], stored: &Ids) -> Self {
        Self::whole(requests, stored).unwrap_or_else(|| Self::in_turn(requests, stored))
    }

    /// Every row, if no id of `requests` is stored or comes twice. What is `stored` is mostly of
    /// retries that have been answered and taken out. In an overload few batches have none, and
    /// taking requests in turn costs several times more.
    fn whole(requests: &[&Identity], stored: &Ids) -> Option<Self> {
        if requests
            .iter()
            .any(|it| !(it.counted_rows.is_empty() && it.purged_logs.is_empty()))
        {
            return None;
        }
        let all = Self {
            ids: with_families(distinct_ids(requests)?, requests),
            found: Ids::default(),
            kept_rows: vec![None; requests.len()],
            equal_rows: vec![0; requests.len()],
        };
        let meets = |kind| all.ids[kind].intersects(&stored[kind]);
        (!IdKind::ALL.into_iter().any(meets)).then_some(all)
    }

    fn in_turn(requests: &[&Identity], stored: &Ids) -> Self {
        let mut batch = Batch {
            requests,
            stored,
            seen: AHashMap::new(),
            restored: AHashMap::new(),
            added: AddedCopies::of_logs_repeated_in(requests),
        };
        let (kept_rows, equal_rows) = (requests.iter().enumerate())
            .map(|(number, request)| batch.add(number, request))
            .unzip();
        Self {
            found: batch.found(),
            ids: with_families(batch.into_ids(), requests),
            kept_rows,
            equal_rows,
        }
    }
}

/// Says which of the `ids` of `requests` are lasting. If most are, then all are, so that the list of them
/// never makes a commit too large.
fn with_families(mut ids: Ids, requests: &[&Identity]) -> Arc<Ids> {
    let parts = requests.iter().flat_map(|it| &it.parts);
    let marks = requests.iter().flat_map(|it| &it.marks).map(|it| it.id);
    let marks = marks.filter(|&id| ids[IdKind::Block].contains(id));
    let lasting = parts.clone().filter(|it| !it.is_short_lived);
    let lasting = lasting.map(|it| it.id).chain(marks);
    let are_few = 2 * lasting.clone().count() < parts.count();
    ids.lasting = are_few.then(|| IdSet::from_ids(lasting));
    Arc::new(ids)
}

/// All the ids of `requests`, unless any comes twice.
fn distinct_ids(requests: &[&Identity]) -> Option<Ids> {
    let mut are_distinct = true;
    let ids = Ids::from_fn(|kind| {
        let parts = requests.iter().flat_map(|request| {
            let parts = request.parts.iter().filter(move |part| part.kind == kind);
            parts.map(|part| request.item(part))
        });
        let own = |request: &&Identity| Some((request.request?, Some(request.receipt())));
        let mut count = 0;
        let set = match kind {
            IdKind::Request => (requests.iter().filter_map(own))
                .inspect(|_| count += 1)
                .collect(),
            IdKind::Block => parts.inspect(|_| count += 1).collect(),
            IdKind::Record => IdSet::from_ids(parts.map(|(id, _)| id).inspect(|_| count += 1)),
        };
        are_distinct &= set.len() == count;
        set
    });
    are_distinct.then_some(ids)
}

impl Identity {
    fn fate_of_match(&self, evidence: &[Row]) -> Fate {
        if self.is_certain(evidence) {
            Fate::Retry
        } else {
            Fate::Equal
        }
    }
}

/// Claims the rows that lie in pieces of stored blocks. Such a piece is a run of `known` pairs. Where
/// logs of very different ages take turns, only halves of pairs may be known. Then the runs of a block
/// that have one make a piece together. `counts` are the copies that stored ids give for some rows, in order.
fn claim_pieces(request: &Identity, known: &[&Part], counts: &[(u32, u32)], ledger: &mut Ledger) {
    if known.is_empty() {
        return;
    }
    let (rows, mut known) = (&request.rows, known.to_vec());
    known.sort_by_key(|pair| (pair.rows.start, pair.rows.end));
    let pairs = Vec::from_iter(known.iter().map(|it| it.range()));
    ledger.show_pairs(&pairs, |row| rows[row].names_itself);
    known.retain(|part| part.rows.len() == 1);
    let group_of_halves = |run: &Range<usize>| {
        let first = known.get(known.partition_point(|it| it.range().start < run.start))?;
        run.contains(&first.range().start).then_some(first.group)
    };
    // Which occurrence of a pair is the stored one does not matter if every copy of its logs has come in a piece.
    let of_logs = request.twins.chunk_by(|a, b| a.0 == b.0);
    let whole =
        of_logs.filter(|it| count_of(&request.copies_in_pieces, it[0].0) as usize >= it.len());
    let whole = AHashSet::from_iter(whole.flatten().map(|it| it.1));
    let mut scattered = request.scattered_pairs.clone();
    scattered.retain(|it| !(whole.contains(&it.0) && whole.contains(&(it.0 + 1))));
    let runs = Vec::from_iter(runs_of(pairs.clone(), &scattered));
    let go_together =
        |a: &_, b: &_| group_of_halves(a).is_some_and(|it| group_of_halves(b) == Some(it));
    let mut verdicts = vec![Fate::Kept; rows.len()];
    let block_of = |row| request.block_of(row);
    for runs in runs.chunk_by(|a, b| block_of(a.start) == block_of(b.start)) {
        let pieces = runs.chunk_by(go_together);
        let has_twins = !request.twins_in_block_of(runs[0].start).is_empty();
        let may_be_chance = may_match_by_chance(pieces.clone().count(), has_twins);
        for piece in pieces {
            let places = piece.iter().cloned().flatten();
            let mut evidence = Vec::from_iter(places.clone().map(|at| rows[at]));
            if !has_identity(&evidence) {
                continue;
            }
            evidence.retain(|row| row.names_itself || !may_be_chance);
            let fate = request.fate_of_match(&evidence);
            places.for_each(|at| verdicts[at] = fate);
        }
    }
    let mut is_matched = Vec::from_iter(verdicts.iter().map(|it| *it != Fate::Kept));
    let in_pieces = request.twins.chunk_by(|a, b| a.0 == b.0).map(|twins| {
        let by_rows = count_of(&request.copies_in_pieces, twins[0].0);
        let by_ids = twins.iter().map(|it| count_of(counts, it.1));
        (twins[0].0, by_ids.fold(by_rows, Ord::max))
    });
    let in_pieces = Vec::from_iter(in_pieces);
    spare_surplus(&mut is_matched, &pairs, &request.twins, &in_pieces);
    for at in (0..rows.len()).filter(|&at| is_matched[at]) {
        ledger.claim(at, verdicts[at]);
    }
}

/// `counts` has some rows, in order, each with a number.
fn count_of(counts: &[(u32, u32)], row: u32) -> u32 {
    (counts.binary_search_by_key(&row, |it| it.0)).map_or(0, |at| counts[at].1)
}

/// Release 0.2 numbered named records within their blocks, so under a key it stored more rows than ids.
fn claim_counted_names(request: &Identity, ledger: &mut Ledger) {
    for of_record in request.repeated_records() {
        let first = of_record[0].1 as usize;
        if request.rows[first].names_itself && request.rows[first].is_findable {
            for &(_, row) in of_record.iter().take(request.stored_copies(first) as usize) {
                ledger.claim_own_copy(row as usize, Fate::Retry);
            }
        }
    }
}

/// A batch in which some ids are stored, or come twice. Its requests are taken in turn.
struct Batch<'a> {
    requests: &'a [&'a Identity],
    stored: &'a Ids,
    seen: AHashMap<(IdKind, Id), Seen>,
    /// The own ids and the marks of the dropped rows that it stores again, and where.
    restored: AHashMap<(IdKind, Id), Place>,
    added: AddedCopies,
}

/// The number of a request in its batch, and a group in that.
type Place = (usize, u32);

/// An id of the batch.
struct Seen {
    /// Where it came last.
    place: Place,
    /// Whether it was known before that place.
    was_known: bool,
    /// Its receipt before that place, and once that is stored too. Most ids have none, and take no room for it.
    receipts: Option<Box<(Option<Receipt>, Receipt)>>,
}

impl Seen {
    fn receipt(&self) -> Option<Receipt> {
        self.receipts.as_ref().map(|it| it.1)
    }

    /// With the next revision, if it differs from what is `stored`.
    fn next_receipt(&self, stored: Option<Item>) -> Option<Receipt> {
        let mut receipt = self.receipt()?;
        if let Some(stored) = stored.and_then(|it| it.1).filter(|it| *it != receipt) {
            receipt.notes.revision = stored.notes.revision + 1;
        }
        Some(receipt)
    }

    fn receipt_mut(&mut self) -> Option<&mut Receipt> {
        self.receipts.as_mut().map(|it| &mut it.1)
    }
}

impl Batch<'_> {
    /// Returns the request's entries for [`Selection::kept_rows`] and [`Selection::equal_rows`].
    fn add(&mut self, number: usize, request: &Identity) -> (Option<Vec<bool>>, u32) {
        let rows = &request.rows;
        let mut ledger = Ledger::new(rows.len(), &request.twins);
        let before = self.before(request);
        // Equal blocks have one id, which cannot tell whose copy of such a record is stored. Its own id does.
        let repeats = request.repeats.iter().map(|it| it.1 as usize);
        let repeated_names = AHashSet::from_iter(repeats.filter(|&at| rows[at].names_itself));
        let mut claim = |range: Range<usize>, receipt: Option<Receipt>, is_block: bool| {
            let fate = request.fate_of_match(&rows[range.clone()]);
            let range = range.filter(|at| !(is_block && repeated_names.contains(at)));
            for at in range.filter(|&at| receipt.is_none_or(|it| it.covers(&rows[at]))) {
                ledger.claim_own_copy(at, fate);
            }
        };

        let earlier = request.request.and_then(|id| {
            let item = (id, Some(request.receipt()));
            let widen = |it| request.revise(it, 0..rows.len(), true);
            self.meet(IdKind::Request, item, (number, 0), widen)?.1
        });
        if earlier.is_some() {
            claim(0..rows.len(), earlier, false);
        }
        let (mut known_pairs, mut known_places, mut counts) = (Vec::new(), Vec::new(), Vec::new());
        let mut told_before = earlier.map_or(0, |receipt| receipt.notes.equal_rows);
        for part in &request.parts {
            let widen = |receipt| request.revise(receipt, part.range(), part.is_block());
            let known = self.meet(part.kind, request.item(part), (number, part.group), widen);
            match (known, part.shape) {
                (None, _) => {}
                (Some(_), Shape::Named) => claim(part.range(), None, false),
                (Some(_), Shape::Pair) => known_pairs.push(part),
                (Some(_), Shape::Place { is_certain }) => known_places.push((part, is_certain)),
                (Some((_, receipt)), Shape::Count { .. }) => {
                    counts.extend(receipt.map(|it| (part.rows.start, it.notes.equal_rows)))
                }
                (Some((_, receipt)), Shape::Block { .. } | Shape::Sorted) => {
                    told_before = told_before.max(receipt.map_or(0, |it| it.notes.equal_rows));
                    claim(part.range(), receipt, true)
                }
            }
        }
        for (part, is_certain) in known_places {
            let fate = if is_certain { Fate::Retry } else { Fate::Equal };
            ledger.claim_own_copy(part.range().start, fate);
        }
        counts.sort_unstable_by_key(|it| (it.0, Reverse(it.1)));
        counts.dedup_by_key(|it| it.0);
        (counts.iter()).for_each(|&(row, copies)| ledger.show(row as usize, copies));
        claim_pieces(request, &known_pairs, &counts, &mut ledger);
        claim_counted_names(request, &mut ledger);
        request.claim_by_former_ids(&mut ledger);
        if !request.equal_rows.is_empty() {
            by_rows::claim(request, &known_pairs, &mut ledger);
        }
        request.claim_purged_logs(&mut ledger);
        self.claim_marked_places(request, &mut ledger);
        self.revoke_dropped_rows((number, request), &before, &mut ledger);
        let fates = self.added.settle(request, ledger, earlier, &counts);
        self.describe(request, &before, &fates);
        self.add_marks((number, request), &before, &fates);

        let count = |fate| fates.iter().filter(|it| **it == fate).count() as u32;
        let left_out = rows.len() as u32 - count(Fate::Kept);
        let equal_rows = count(Fate::Equal).max(told_before.min(left_out));
        let own = request.request.map(|id| (IdKind::Request, id));
        if let Some(receipt) = own.and_then(|own| self.seen.get_mut(&own)?.receipt_mut())
            && earlier.is_none()
        {
            receipt.notes.equal_rows = equal_rows;
        }
        let kept = || fates.iter().map(|fate| *fate == Fate::Kept).collect();
        ((left_out > 0).then(kept), equal_rows)
    }

    /// Notes that `item` comes at `place`, and returns what was known of its id before. If that has a
    /// receipt, `widen` adds the rows of this place to it.
    fn meet(
        &mut self,
        kind: IdKind,
        (id, own): Item,
        place: Place,
        widen: impl FnOnce(Receipt) -> Receipt,
    ) -> Option<Item> {
        let before = match self.seen.get(&(kind, id)) {
            Some(seen) if seen.place == place => {
                let before = seen.receipts.as_ref().and_then(|it| it.0);
                return seen.was_known.then_some((id, before));
            }
            Some(seen) => Some((id, seen.receipt())),
            None => self.stored[kind].get(id),
        };
        let receipt = before.map_or(own, |(_, receipt)| receipt.map(widen));
        let seen = Seen {
            place,
            was_known: before.is_some(),
            receipts: receipt.map(|it| Box::new((before.and_then(|it| it.1), it))),
        };
        self.seen.insert((kind, id), seen);
        before
    }

    /// The ids that are new, and the next revision of those whose receipts have changed.
    fn into_ids(self) -> Ids {
        Ids::from_fn(|wanted| {
            let of_kind = self.seen.iter().filter(|((kind, _), _)| *kind == wanted);
            let changed = of_kind.filter_map(|(&(_, id), seen)| {
                let stored = self.stored[wanted].get(id);
                let next = (id, seen.next_receipt(stored));
                (stored != Some(next)).then_some(next)
            });
            changed.collect()
        })
    }
}

#[cfg(test)]
mod tests;
