//! Which rows of a batch go into its file, and which ids into its commit.
//!
//! Invariant: once a batch is committed, every row under one of its ids is stored, in that file or
//! an earlier one.
//!
//! A row is left out if it is under an id that is already stored, or came in an earlier block of the
//! same batch, and that id proves enough (`Shape`). Equal records of one block never cancel each
//! other, nor do those of one request that has a key.

use std::{ops::Range, sync::Arc};

use ahash::{AHashMap, AHashSet};
use itertools::{Either, Itertools};
use stratum_wire::message;

use crate::{
    Id, IdKind, IdSet, Identity, Ids, Item, Part, Receipt, Shape,
    evidence::{Row, are_a_retry, has_identity, may_match_by_chance, runs_of, spare_surplus},
};

/// What the leader knows of the ids that an ingester is about to store.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Known {
    /// Their rows are durable.
    pub stored: Ids,
    /// Another batch has asked for these lately, and will probably store them.
    pub held: Ids,
}
message!(Known { 1 stored, 2 held });

impl Known {
    pub fn is_empty(&self) -> bool {
        self.stored.is_empty() && self.held.is_empty()
    }

    /// The receipt of the request, if earlier tries of it have stored every row of this one.
    pub fn receipt(&self, identity: &Identity) -> Option<Receipt> {
        let (_, receipt) = self.stored[IdKind::Request].get(identity.request?)?;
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
    /// For each request, whether to keep each of its rows. `None` keeps them all.
    pub kept_rows: Vec<Option<Vec<bool>>>,
    /// For each request, how many rows are left out on evidence that is not certain. The sender must
    /// be told that these were not stored.
    pub equal_rows: Vec<u32>,
}

impl Selection {
    /// `stored` is the leader's answer to [`Selection::question`], or nothing.
    pub fn of(requests: &[&Identity], stored: &Ids) -> Self {
        Self::whole(requests, stored).unwrap_or_else(|| Self::in_turn(requests, stored))
    }

    /// Every row, if no id of `requests` is stored or comes twice. What is `stored` is mostly of
    /// retries that have been answered and taken out. In an overload few batches have none, and
    /// taking requests in turn costs several times more.
    fn whole(requests: &[&Identity], stored: &Ids) -> Option<Self> {
        let all = Self {
            ids: Arc::new(distinct_ids(requests)?),
            kept_rows: vec![None; requests.len()],
            equal_rows: vec![0; requests.len()],
        };
        let is_affected = || {
            let asked = all.question(requests);
            let meets = |kind| asked[kind].intersects(&stored[kind]);
            IdKind::ALL.into_iter().any(meets)
        };
        (stored.is_empty() || !is_affected()).then_some(all)
    }

    fn in_turn(requests: &[&Identity], stored: &Ids) -> Self {
        let mut batch = Batch {
            stored,
            seen: AHashMap::new(),
        };
        let (kept_rows, equal_rows) = (requests.iter().enumerate())
            .map(|(number, request)| batch.add(number, request))
            .unzip();
        Self {
            ids: Arc::new(batch.into_ids()),
            kept_rows,
            equal_rows,
        }
    }

    /// The ids to ask the leader about, if this is the selection of `requests` with nothing stored.
    pub fn question(&self, requests: &[&Identity]) -> Ids {
        let mut ids = Ids::clone(&self.ids);
        let of_rows = IdSet::from_ids(requests.iter().flat_map(|it| &it.row_ids).map(|it| it.1));
        if !of_rows.is_empty() {
            ids[IdKind::Record] = ids[IdKind::Record].merged(&of_rows);
        }
        ids
    }
}

/// All the ids of `requests`, unless any comes twice.
fn distinct_ids(requests: &[&Identity]) -> Option<Ids> {
    let mut are_distinct = true;
    let ids = Ids::from_fn(|kind| {
        let parts = requests.iter().flat_map(|request| {
            let parts = request.parts.iter().filter(move |part| part.kind == kind);
            parts.map(|part| part.item(&request.rows))
        });
        let own = |request: &&Identity| Some((request.request?, Some(Receipt::of(&request.rows))));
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

/// What becomes of a row. Of two matches, the stronger counts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Fate {
    Kept,
    /// Left out, on evidence that chance could explain.
    Equal,
    /// Left out for certain.
    Retry,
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

/// Judges the rows that lie in pieces of stored blocks. Such a piece is a run of `known` pairs. Where
/// logs of very different ages take turns, only halves of pairs may be known. Then the runs of a block
/// that have one make a piece together.
fn leave_out_pieces(request: &Identity, mut known: Vec<&Part>, fates: &mut [Fate]) {
    if known.is_empty() {
        return;
    }
    let rows = &request.rows;
    known.sort_by_key(|pair| (pair.rows.start, pair.rows.end));
    let pairs = Vec::from_iter(known.iter().map(|it| it.range()));
    known.retain(|part| part.rows.len() == 1);
    let group_of_halves = |run: &Range<usize>| {
        let first = known.get(known.partition_point(|it| it.range().start < run.start))?;
        run.contains(&first.range().start).then_some(first.group)
    };
    let runs = Vec::from_iter(runs_of(pairs.clone(), &request.scattered_pairs));
    let go_together =
        |a: &_, b: &_| group_of_halves(a).is_some_and(|it| group_of_halves(b) == Some(it));
    let mut verdicts = vec![Fate::Kept; rows.len()];
    let blocks = (request.parts.iter()).filter(|it| matches!(it.shape, Shape::Block { .. }));
    let block_ends = Vec::from_iter(blocks.map(|it| it.range().end));
    let block_of = |row: usize| block_ends.partition_point(|&end| end <= row);
    let with_twins = AHashSet::from_iter(request.twins.iter().map(|it| block_of(it.1 as usize)));
    for runs in runs.chunk_by(|a, b| block_of(a.start) == block_of(b.start)) {
        let pieces = runs.chunk_by(go_together);
        let has_twins = with_twins.contains(&block_of(runs[0].start));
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
    spare_surplus(&mut is_matched, &pairs, &request.twins);
    for at in (0..rows.len()).filter(|&at| is_matched[at]) {
        fates[at] = fates[at].max(verdicts[at]);
    }
}

/// Judges the rows that equal live ones, whose other ids a recovery has lost (`row_ids`). As with those ids,
/// only a whole block or a run of neighbours can be a retry. A row that is left out already is part of such a
/// run, unless it was stored after the recovery: its neighbours then are known. One that came under the same key
/// needs no others.
fn leave_out_equal_rows(request: &Identity, stored: &IdSet, fates: &mut [Fate]) {
    let (found, absent): (Vec<_>, Vec<_>) =
        request
            .row_ids
            .iter()
            .partition_map(|&(at, id)| match stored.contains(id) {
                true => Either::Left(at as usize),
                false => Either::Right(at as usize),
            });
    // A live row that has cancelled one of several equal logs by another id cancels no second.
    let mut surplus = AHashSet::new();
    for of_line in request.twins.chunk_by(|a, b| a.0 == b.0) {
        let rows = of_line.iter().map(|it| it.1 as usize);
        let live = rows.clone().filter(|it| found.binary_search(it).is_ok());
        let (kept, left_out): (Vec<_>, Vec<_>) =
            rows.clone().partition(|&at| fates[at] == Fate::Kept);
        if let live @ 1.. = live.count() {
            surplus.extend(kept.into_iter().skip(live.saturating_sub(left_out.len())));
        }
    }
    let mut found = found
        .into_iter()
        .filter(|it| !surplus.contains(it))
        .peekable();
    let (rows, blocks) = (&request.rows, request.parts.iter());
    let blocks = blocks.filter(|it| matches!(it.shape, Shape::Block { .. }));
    let with_twins = AHashSet::from_iter(request.twins.iter().map(|it| it.1 as usize));
    let fate_of_request = found.peek().map(|_| request.fate_of_match(rows));
    for block in blocks.map(Part::range).chain(Some(rows.len()..rows.len())) {
        // Outside such blocks, the id covers the request, or the key of a record that names itself.
        while let Some(at) = found.next_if(|&at| at < block.start) {
            fates[at] = fates[at].max(fate_of_request.expect("a row was found"));
        }
        let mut new = Vec::new();
        while let Some(at) = found.next_if(|&at| at < block.end) {
            match rows[at].names_itself || request.has_idempotency_key {
                true => fates[at] = Fate::Retry,
                false => new.push(at),
            }
        }
        if new.is_empty() {
            continue;
        }
        let is_equal = |at: &usize| {
            new.binary_search(at).is_ok()
                || fates[*at] != Fate::Kept && absent.binary_search(at).is_err()
        };
        let places = Vec::from_iter(block.clone().filter(is_equal));
        let pieces = places.chunk_by(|a, b| a + 1 == *b).count();
        let has_twins = block.clone().any(|at| with_twins.contains(&at));
        // Only a row that is known to differ from every live one ends a run.
        let may_be_live =
            |at: usize| surplus.contains(&at) || rows[at].is_stamped && !rows[at].names_itself;
        for run in places.chunk_by(|a, b| (a + 1..*b).all(may_be_live)) {
            let mut evidence = Vec::from_iter(run.iter().map(|&at| rows[at]));
            if evidence.len() < block.len() {
                // A stored record with a name says nothing of a line that merely travels with it now.
                evidence.retain(|row| !row.names_itself);
            }
            if !are_a_retry(&evidence, block.len()) {
                continue;
            }
            if evidence.len() < block.len() && may_match_by_chance(pieces, has_twins) {
                evidence.clear();
            }
            let fate = request.fate_of_match(&evidence);
            for &at in run.iter().filter(|it| new.binary_search(it).is_ok()) {
                fates[at] = fates[at].max(fate);
            }
        }
    }
}

/// A batch in which some ids are stored, or come twice. Its requests are taken in turn.
struct Batch<'a> {
    stored: &'a Ids,
    seen: AHashMap<(IdKind, Id), Seen>,
}

/// The number of a request in its batch, and a group in that.
type Place = (usize, u32);

/// An id of the batch.
struct Seen {
    /// Where it came last.
    place: Place,
    /// What was known of it before that place.
    before: Option<Item>,
    /// Its receipt once that place is stored too.
    receipt: Option<Receipt>,
}

impl Batch<'_> {
    /// Returns the request's entries for [`Selection::kept_rows`] and [`Selection::equal_rows`].
    fn add(&mut self, number: usize, request: &Identity) -> (Option<Vec<bool>>, u32) {
        let rows = &request.rows;
        let mut fates = vec![Fate::Kept; rows.len()];
        let mut leave_out = |range: Range<usize>, receipt: Option<Receipt>| {
            let fate = request.fate_of_match(&rows[range.clone()]);
            for at in range.filter(|&at| receipt.is_none_or(|it| it.covers(&rows[at]))) {
                fates[at] = fates[at].max(fate);
            }
        };
        let widen = |receipt: Receipt, rows: &[Row]| receipt.with(rows, &request.accepted);

        let earlier = request.request.and_then(|id| {
            let item = (id, Some(Receipt::of(rows)));
            self.meet(IdKind::Request, item, (number, 0), |it| widen(it, rows))?
                .1
        });
        if earlier.is_some() {
            leave_out(0..rows.len(), earlier);
        }
        let mut known_pairs = Vec::new();
        let mut told_before = earlier.map_or(0, |receipt| receipt.notes.equal_rows);
        for part in &request.parts {
            let widen = |receipt| match part.shape {
                Shape::Block { .. } | Shape::Sorted => widen(receipt, &rows[part.range()]),
                Shape::Named | Shape::Pair => receipt,
            };
            let known = self.meet(part.kind, part.item(rows), (number, part.group), widen);
            match (known, part.shape) {
                (None, _) => {}
                (Some(_), Shape::Named) => leave_out(part.range(), None),
                (Some(_), Shape::Pair) => known_pairs.push(part),
                (Some((_, receipt)), Shape::Block { .. } | Shape::Sorted) => {
                    told_before = told_before.max(receipt.map_or(0, |it| it.notes.equal_rows));
                    leave_out(part.range(), receipt)
                }
            }
        }
        leave_out_pieces(request, known_pairs, &mut fates);
        if !request.row_ids.is_empty() {
            leave_out_equal_rows(request, &self.stored[IdKind::Record], &mut fates);
        }

        let count = |fate| fates.iter().filter(|it| **it == fate).count() as u32;
        let left_out = rows.len() as u32 - count(Fate::Kept);
        let equal_rows = count(Fate::Equal).max(told_before.min(left_out));
        let own = request.request.map(|id| (IdKind::Request, id));
        if let Some(receipt) = own.and_then(|own| self.seen.get_mut(&own)?.receipt.as_mut())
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
            Some(seen) if seen.place == place => return seen.before,
            Some(seen) => Some((id, seen.receipt)),
            None => self.stored[kind].get(id),
        };
        let receipt = before.map_or(own, |(_, receipt)| receipt.map(widen));
        let seen = Seen {
            place,
            before,
            receipt,
        };
        self.seen.insert((kind, id), seen);
        before
    }

    /// The ids that are new, and the next revision of those whose receipts have changed.
    fn into_ids(self) -> Ids {
        Ids::from_fn(|wanted| {
            let of_kind = self.seen.iter().filter(|((kind, _), _)| *kind == wanted);
            let changed = of_kind.filter_map(|(&(_, id), seen)| {
                let Some((_, stored)) = self.stored[wanted].get(id) else {
                    return Some((id, seen.receipt));
                };
                let (stored, mut receipt) = stored.zip(seen.receipt).filter(|it| it.0 != it.1)?;
                receipt.notes.revision = stored.notes.revision + 1;
                Some((id, Some(receipt)))
            });
            changed.collect()
        })
    }
}

#[cfg(test)]
mod tests;
