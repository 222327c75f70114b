//! Which rows of a flushed file lie under which ids, and from that, which rows two files share.
//!
//! The file keeps this. If the catalog is lost, nothing else says whether two uploads hold the same
//! request, or which of their rows are its.
//!
//! A commit goes by ids alone: an id that is stored stands for all its rows, wherever they are.
//! That is too little here. A file may have an id and lack some of its rows, which an earlier
//! commit had stored, and nobody knows any longer which commit was earlier. So a row is called a
//! repeat only if another file really holds the row at the same place under the same id. As in a
//! commit, a pair counts only within a run of pairs that has an identity.
//!
//! Under the id of a request or a block, places count the refused records too, since two tries of
//! it may have had different ones refused. Under the id of a sorted block, a row's place is its rank.
//!
//! Files of format 3 have other ids for the same records. So earlier releases of format 4 wrote those
//! beside their own, and such a file holds its rows under them too. *Former* ids prove as much as its
//! own. *Legacy* ids are weak, and only ever make repeats of a legacy file's rows.

use std::{
    collections::{HashMap, HashSet},
    iter::repeat,
    num::NonZeroU32,
    ops::{Range, RangeInclusive},
};

use bytes::Bytes;
use itertools::{Itertools, izip};
use stratum_model::{Nanos, Version};
use stratum_wire::{Error, convert, message};

use crate::{
    Id, IdKind, IdSet, Identity, Ids, Part, Receipt, Selection, Shape,
    evidence::{Row, has_certain_times, has_identity, may_match_by_chance, runs_of},
    ledger::{Fate, Ledger},
    set::{join_hashes, split_hashes, steps, sums},
};

mod stamps;

pub use stamps::LatestStamps;

/// The requests of a flushed file, in the order in which their rows were given to it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FileIds {
    /// The leader was asked about them after this version, and what it had was left out. `None` if
    /// it did not answer.
    pub asked_after: Option<Version>,
    requests: Vec<RequestIds>,
    /// The receipts that its commit revises. They cover rows of earlier files too.
    revised: Ids,
    /// Whether its rows have their deliveries. Those of early files do not.
    pub has_deliveries: bool,
    /// The `unique` of the name under which it was uploaded. Those files do not say.
    pub uploaded_as: Option<u64>,
    /// As in [`Ids::lasting`].
    lasting: Option<IdSet>,
    /// What its commit adds, unless that is all the ids of its requests.
    added: Option<Ids>,
}
message!(FileIds { 1 asked_after, 2 requests, 3 revised, 4 has_deliveries, 5 uploaded_as, 67 lasting, 68 added });

#[derive(Clone, Debug, PartialEq, Eq)]
struct RequestIds {
    receipt: Receipt,
    rows: u32,
    /// Whether the file has each row. Empty if it has them all.
    kept: Vec<bool>,
    ids: Parts,
    /// As in [`Identity::refused`].
    refused: Vec<u32>,
    /// Of every row, unless no part needs them and no stamped row can expire before the others.
    details: Rows,
    /// The first and last of [`Identity::accepted`], if any record was refused. Legacy files lack it.
    accepted: Option<(Nanos, Nanos)>,
    /// What `ids` would be in a legacy file. Only read, and no commit stored them.
    legacy_ids: Parts,
    /// As in [`Identity::ranks`].
    ranks: Vec<u32>,
    /// As in [`Identity::scattered_pairs`].
    scattered_pairs: Vec<(u32, u32)>,
    /// As in [`Identity::twins`].
    twins: Vec<(u32, u32)>,
    /// Those of `twins` that lie in a pair which was stored already, in order. If the file has such a
    /// row, it is one more than the stored one, and must not pass for that.
    surplus: Vec<u32>,
    /// The ids that the records have with their keys in the order in which they were sent. Only read.
    former_ids: Parts,
    /// The `ranks` under those.
    former_ranks: Vec<u32>,
    /// Whether it is known to have come under an idempotency key.
    has_key: bool,
}
message!(RequestIds { 1 receipt, 2 rows, 3 kept, 4 ids, 5 refused, 6 details, 7 accepted, 8 legacy_ids, 9 ranks, 10 scattered_pairs, 11 twins, 12 surplus, 13 former_ids, 14 former_ranks, 15 has_key });

/// A request's parts, after its own id as if that were a block's. Their groups and families are not kept.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Parts(Vec<Part>);
convert!(Parts as PartColumns, Parts::to_columns, Parts::from_columns);

/// There may be an id for every row. All but the hashes compress to nothing, if they lie apart from
/// those.
struct PartColumns {
    kinds: Vec<IdKind>,
    /// For each id, the steps from the one before to its time, first row and end.
    steps: Vec<i64>,
    upper_hashes: Bytes,
    lower_hashes: Bytes,
    /// 0 for a named record, 1 for a pair, and for a block 2 more than its `refused_before`. Legacy
    /// files have none: each of their ids stood by itself, as that of a named record does.
    shapes: Vec<u32>,
    /// The id of each [`Shape::Sorted`], after the position of its block in the columns above. It is
    /// not in those, since earlier releases would take its rows to be in order.
    sorted: Vec<(usize, Id)>,
}
message!(PartColumns { 1 kinds, 2 steps, 3 upper_hashes, 4 lower_hashes, 5 shapes, 6 sorted });

impl Parts {
    fn to_columns(&self) -> PartColumns {
        let (mut steps, mut before) = (Vec::with_capacity(3 * self.0.len()), [0; 3]);
        let (mut shapes, mut sorted) = (Vec::with_capacity(self.0.len()), Vec::new());
        for Part {
            id, rows, shape, ..
        } in &self.0
        {
            shapes.push(match shape {
                Shape::Named => 0,
                Shape::Pair => 1,
                Shape::Block { refused_before } => 2 + refused_before,
                Shape::Sorted => {
                    sorted.push((shapes.len() - 1, *id));
                    continue;
                }
            });
            let numbers = [id.time, rows.start.into(), rows.end.into()];
            for (number, before) in numbers.into_iter().zip(before) {
                steps.push(number.wrapping_sub(before));
            }
            before = numbers;
        }
        let parts = self.0.iter().filter(|part| part.shape != Shape::Sorted);
        let [upper_hashes, lower_hashes] = split_hashes(parts.clone().map(|part| part.id.hash));
        PartColumns {
            kinds: parts.map(|part| part.kind).collect(),
            steps,
            upper_hashes,
            lower_hashes,
            shapes,
            sorted,
        }
    }

    fn from_columns(columns: PartColumns) -> Result<Self, Error> {
        let count = columns.kinds.len();
        if columns.steps.len() != 3 * count || columns.upper_hashes.len() != 8 * count {
            return Err(Error::Malformed("the parts of some ids are missing"));
        }
        let hashes = join_hashes(&columns.upper_hashes, &columns.lower_hashes);
        let shapes = columns.shapes.into_iter().chain(repeat(0));
        let (mut parts, mut numbers) = (Vec::new(), [0i64; 3]);
        let mut sorted = columns.sorted.into_iter().peekable();
        for (position, kind, steps, hash, shape) in
            izip!(0.., columns.kinds, columns.steps.chunks(3), hashes, shapes)
        {
            numbers = [0, 1, 2].map(|at| numbers[at].wrapping_add(steps[at]));
            let [time, start, end] = numbers;
            let shape = match shape {
                0 if kind != IdKind::Request => Shape::Named,
                1 => Shape::Pair,
                _ => Shape::Block {
                    refused_before: shape.saturating_sub(2),
                },
            };
            let part = |id, shape| Part {
                kind,
                id,
                shape,
                group: 0,
                rows: start as u32..end as u32,
                is_short_lived: false,
            };
            parts.push(part(Id { time, hash }, shape));
            let sorted = sorted.next_if(|it| it.0 == position);
            parts.extend(sorted.map(|(_, id)| part(id, Shape::Sorted)));
        }
        Ok(Self(parts))
    }
}

/// Stored as the steps between their clocks, how far each one's time is from its clock, and their
/// flags.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Rows(Vec<Row>);
convert!(
    Rows as (Vec<i64>, Vec<i64>, Bytes),
    Rows::to_columns,
    Rows::from_columns
);

impl Rows {
    fn to_columns(&self) -> (Vec<i64>, Vec<i64>, Bytes) {
        let flags = |row: &Row| {
            u8::from(row.is_stamped)
                | u8::from(row.names_itself) << 1
                | u8::from(row.names_instance) << 2
                | u8::from(row.equals_previous) << 3
                | u8::from(row.is_on_a_tick) << 4
                | u8::from(row.is_findable) << 5
        };
        let rows = self.0.iter();
        (
            steps(rows.clone().map(|row| row.clock)),
            (rows.clone().map(|row| row.time.wrapping_sub(row.clock))).collect(),
            rows.map(flags).collect(),
        )
    }

    fn from_columns((steps, offsets, flags): (Vec<i64>, Vec<i64>, Bytes)) -> Result<Self, Error> {
        let row = |(clock, offset, flags): (Nanos, i64, u8)| Row {
            time: clock.wrapping_add(offset),
            clock,
            is_stamped: flags & 1 != 0,
            names_itself: flags & 1 << 1 != 0,
            names_instance: flags & 1 << 2 != 0,
            equals_previous: flags & 1 << 3 != 0,
            is_on_a_tick: flags & 1 << 4 != 0,
            is_findable: flags & 1 << 5 != 0,
        };
        Ok(Self(izip!(sums(&steps), offsets, flags).map(row).collect()))
    }
}

impl FileIds {
    /// For the file of the rows that `selection` keeps of `requests`.
    pub fn of(requests: &[&Identity], selection: &Selection, asked_after: Option<Version>) -> Self {
        let of_request = |(request, kept, equal_rows): (&&Identity, &Option<Vec<bool>>, &u32)| {
            let rows = request.rows.len() as u32;
            let whole = |id| Part {
                kind: IdKind::Request,
                id,
                shape: Shape::Block { refused_before: 0 },
                group: 0,
                rows: 0..rows,
                is_short_lived: false,
            };
            let ungrouped = |part: &Part| Part {
                group: 0,
                is_short_lived: false,
                ..part.clone()
            };
            let parts = request.parts.iter().map(ungrouped);
            let mut receipt = Receipt::of(&request.rows);
            receipt.notes.equal_rows = *equal_rows;
            let has_both_times = !request.rows.iter().map(|row| row.is_stamped).all_equal();
            let has_details = request.parts.iter().any(needs_details)
                || (request.request.is_some() && has_both_times);
            let details = has_details.then(|| request.rows.clone());
            RequestIds {
                receipt,
                rows,
                kept: kept.clone().unwrap_or_default(),
                ids: Parts(
                    request
                        .request
                        .into_iter()
                        .map(whole)
                        .chain(parts)
                        .collect(),
                ),
                refused: request.refused.clone(),
                details: Rows(details.unwrap_or_default()),
                accepted: (!request.refused.is_empty())
                    .then(|| request.accepted.clone().into_inner()),
                legacy_ids: Parts(Vec::new()),
                ranks: request.ranks.clone(),
                scattered_pairs: request.scattered_pairs.clone(),
                twins: request.twins.clone(),
                surplus: twins_in_stored_pairs(request, &selection.ids),
                former_ids: Parts(Vec::new()),
                former_ranks: Vec::new(),
                has_key: request.has_idempotency_key,
            }
        };
        let count: usize = requests
            .iter()
            .map(|it| it.parts.len() + usize::from(it.request.is_some()))
            .sum();
        let revised = Ids::from_fn(|kind| {
            let items = selection.ids[kind].iter();
            let items = items.map_while(|(id, receipt)| Some((id, receipt?)));
            let revised = items.filter(|(_, receipt)| receipt.notes.revision > 0);
            revised.map(|(id, receipt)| (id, Some(receipt))).collect()
        });
        let adds_all = selection.ids.len() == count && revised.is_empty();
        let requests = izip!(requests, &selection.kept_rows, &selection.equal_rows);
        Self {
            added: (!adds_all).then(|| Ids::clone(&selection.ids)),
            asked_after,
            has_deliveries: true,
            uploaded_as: None,
            lasting: selection.ids.lasting.clone(),
            requests: requests.map(of_request).collect(),
            revised,
        }
    }

    /// Exactly the ids of the file's commit. Only a file of a store with registrars is sure to tell.
    pub fn into_added(mut self) -> Ids {
        self.added.take().unwrap_or_else(|| self.to_ids())
    }

    /// All that the file's commit stored, or found to be stored.
    pub fn to_ids(&self) -> Ids {
        self.to_ids_beside(&Ids::default())
    }

    /// The same, for a file that is kept beside another try of its requests, which it did not know of.
    /// Its receipts also cover what those that are `stored` do.
    pub fn to_ids_beside(&self, stored: &Ids) -> Ids {
        let mut ids = Ids::from_fn(|wanted| {
            let parts = self.requests.iter().flat_map(|request| {
                let parts = request.strong_ids().filter(move |part| part.kind == wanted);
                parts.map(move |part| (request, part))
            });
            // The file may have several tries itself. Each widens the receipt, as in its commit.
            let mut receipts = HashMap::new();
            let items = parts.map(|(request, part)| {
                let (id, own) = match part.kind {
                    IdKind::Request => (part.id, Some(request.receipt)),
                    IdKind::Block | IdKind::Record => part.item(&request.details.0),
                };
                let widen = |own| {
                    let before = receipts.get(&id).copied();
                    let before = before.or_else(|| stored[wanted].get(id)?.1);
                    let united = before.map_or(own, |it| it.united(own, &request.accepted()));
                    receipts.insert(id, united);
                    united
                };
                (id, own.map(widen))
            });
            items.chain(self.revised[wanted].iter()).collect()
        });
        ids.lasting.clone_from(&self.lasting);
        ids
    }

    /// Forgets the ids that also stand for rows of earlier files, which may be lost.
    pub fn forget_shared(&mut self) {
        self.revised = Ids::default();
        for request in &mut self.requests {
            let kept = &request.kept;
            for ids in [&mut request.ids, &mut request.former_ids] {
                (ids.0).retain(|part| kept.is_empty() || !kept[part.range()].contains(&false));
            }
        }
    }

    /// Forgets each request that has a row for which `is_left_out` holds, by its place among the file's
    /// rows. Such a request does not count as stored.
    pub fn forget_requests(&mut self, is_left_out: impl Fn(usize) -> bool) {
        let (count, mut end) = (self.requests.len(), 0);
        self.requests.retain(|request| {
            let rows = (0..request.rows as usize).filter(|&row| request.is_kept(row));
            let start = end;
            end += rows.count();
            !(start..end).any(&is_left_out)
        });
        if self.requests.len() < count {
            self.revised = Ids::default();
        }
    }

    /// Becomes that of the file without its rows that lie under `stored` ids, as if its requests had come
    /// after those. It must have all their rows. Returns, for each, whether it is left out.
    pub fn leave_out(&mut self, stored: &Ids) -> Vec<bool> {
        let all = self.to_ids();
        let new = |kind| {
            all[kind]
                .iter()
                .filter(|it| !stored[kind].contains(it.0))
                .collect()
        };
        self.added = Some(Ids::from_fn(new));
        let mut repeats = Vec::new();
        for request in &mut self.requests {
            let left_out = request.rows_left_out_by(stored);
            if left_out.contains(&true) {
                request.kept = left_out.iter().map(|it| !it).collect();
            }
            repeats.extend(left_out);
        }
        repeats
    }

    /// For each of the file's rows, whether it lies under no id at all.
    pub fn rows_without_ids(&self) -> impl Iterator<Item = bool> {
        self.rows_in(|_, _| true).into_iter().map(|has_id| !has_id)
    }

    /// For each of the file's rows, whether it is under one of the `stored` ids: its own, or that of a
    /// request or a block whose receipt takes in all that this try had of it.
    pub fn rows_under(&self, stored: &Ids) -> Vec<bool> {
        let mut all = Vec::new();
        for request in &self.requests {
            let mut rows = vec![false; request.rows as usize];
            for part in request.strong_ids().filter(|it| it.shape != Shape::Pair) {
                let Some((_, receipt)) = stored[part.kind].get(part.id) else {
                    continue;
                };
                let own = match part.kind {
                    IdKind::Request => Some(request.receipt),
                    IdKind::Block | IdKind::Record => part.item(&request.details.0).1,
                };
                if receipt
                    .zip(own)
                    .is_none_or(|(stored, own)| stored.takes_in(&own))
                {
                    rows[part.range()].fill(true);
                }
            }
            let rows = rows.into_iter().enumerate();
            all.extend(rows.filter(|it| request.is_kept(it.0)).map(|it| it.1));
        }
        all
    }

    /// For each of the file's rows, whether it is a record that is stored elsewhere, given which of them
    /// are `equal` to such a row, with their deliveries. In a block, that takes all its logs or a certain piece.
    pub fn same_records(&self, equal: &[bool]) -> Vec<bool> {
        let equal = if self.has_deliveries { equal } else { &[] };
        let (mut all, mut equal) = (Vec::new(), equal.iter());
        for request in &self.requests {
            let is_equal = |row| request.is_kept(row) && equal.next() == Some(&true);
            let mut rows = Vec::from_iter((0..request.rows as usize).map(is_equal));
            let (details, parts) = (&request.details.0, request.ids.0.iter());
            let is_block = |it: &&Part| matches!(it.shape, Shape::Block { .. });
            for block in parts.filter(is_block).filter(|it| it.kind == IdKind::Block) {
                let unnamed = block.range().filter(|&at| !details[at].names_itself);
                let places = Vec::from_iter(unnamed.clone().filter(|&at| rows[at]));
                let evidence = Vec::from_iter(places.iter().map(|&at| details[at]));
                let pieces = places.chunk_by(|a, b| a + 1 == *b).count();
                let is_piece = has_certain_times(&evidence)
                    && !may_match_by_chance(pieces, !request.twins.is_empty());
                if places.len() < unnamed.count() && !is_piece {
                    places.into_iter().for_each(|at| rows[at] = false);
                }
            }
            let rows = rows.into_iter().enumerate();
            all.extend(rows.filter(|it| request.is_kept(it.0)).map(|it| it.1));
        }
        all
    }

    /// For each of the file's rows, whether it names itself by one of the `named` ids, at whatever time.
    pub fn rows_named_in(&self, named: &Ids) -> Vec<bool> {
        self.rows_in(|_, part| part.shape == Shape::Named && named[part.kind].contains(part.id))
    }

    /// Whether any record that names itself could be stored under another time.
    pub fn has_timeless_names(&self) -> bool {
        let mut parts = self.requests.iter().flat_map(RequestIds::strong_ids);
        parts.any(|it| it.shape == Shape::Named && it.id.is_timeless())
    }

    /// Whether a commit of it can neither double a row, however that is sent again, nor vouch for one
    /// that it lacks: it has all rows of its requests, and each has a key, or an id of its own or of its block.
    pub fn stands_alone(&self) -> bool {
        let is_known = |request: &RequestIds, it: &Part| {
            (request.has_key || it.kind != IdKind::Request) && it.shape != Shape::Pair
        };
        !self.requests.is_empty()
            && self.revised.is_empty()
            && self.requests.iter().all(|it| it.kept.is_empty())
            && !self.rows_in(is_known).contains(&false)
    }

    fn rows_in(&self, counts: impl Fn(&RequestIds, &Part) -> bool) -> Vec<bool> {
        let mut all = Vec::new();
        for request in &self.requests {
            let mut rows = vec![false; request.rows as usize];
            for part in request.strong_ids().filter(|it| counts(request, it)) {
                rows[part.range()].fill(true);
            }
            let rows = rows.into_iter().enumerate();
            all.extend(rows.filter(|it| request.is_kept(it.0)).map(|it| it.1));
        }
        all
    }

    /// Whether no row has an id.
    pub fn is_empty(&self) -> bool {
        self.requests.iter().all(|request| request.ids.0.is_empty())
    }

    /// Whether it can be that of a file of so many `rows`. Check this of what was decoded.
    pub fn fits(&self, rows: u64) -> bool {
        let count = |request: &RequestIds| {
            let has_details = request.details.0.len() == request.rows as usize;
            let is_sound = |part: &Part| {
                part.rows.start <= part.rows.end
                    && part.rows.end <= request.rows
                    && (part.shape != Shape::Pair || !part.rows.is_empty())
                    && (has_details || !needs_details(part))
                    && (part.shape != Shape::Sorted
                        || part.range().end <= request.ranks_under(part).len())
            };
            let records = request.rows as usize + request.refused.len();
            let mut ranks = request.ranks.iter().chain(&request.former_ranks);
            let is_sound = [0, request.rows as usize].contains(&request.kept.len())
                && ranks.all(|&rank| (rank as usize) < records)
                && request.twins.iter().all(|it| it.0.max(it.1) < request.rows)
                && request.all_ids().all(is_sound);
            let left_out = request.kept.iter().filter(|is_kept| !**is_kept).count();
            is_sound.then(|| u64::from(request.rows) - left_out as u64)
        };
        self.requests.is_empty()
            || self.requests.iter().map(count).sum::<Option<u64>>() == Some(rows)
    }
}

/// `new` are the ids that the commit of `request` adds.
fn twins_in_stored_pairs(request: &Identity, new: &Ids) -> Vec<u32> {
    if request.twins.is_empty() {
        return Vec::new();
    }
    let twins = request.twins.iter().map(|it| it.1).sorted().collect_vec();
    let pairs = request.parts.iter().filter(|it| it.shape == Shape::Pair);
    let stored = pairs.filter(|it| !new[it.kind].contains(it.id));
    let rows = stored.flat_map(|it| it.rows.clone()).sorted().dedup();
    rows.filter(|row| twins.binary_search(row).is_ok())
        .collect()
}

/// For its receipt, or for the rule on runs.
fn needs_details(part: &Part) -> bool {
    part.kind == IdKind::Block || part.shape == Shape::Pair
}

impl RequestIds {
    /// Those by which its rows can be repeats.
    fn strong_ids(&self) -> impl Iterator<Item = &Part> + Clone {
        self.ids.0.iter().chain(&self.former_ids.0)
    }

    fn all_ids(&self) -> impl Iterator<Item = &Part> {
        self.strong_ids().chain(&self.legacy_ids.0)
    }

    /// No record of these times was refused.
    fn accepted(&self) -> RangeInclusive<Nanos> {
        match self.accepted {
            Some((first, last)) => first..=last,
            None if self.refused.is_empty() => Nanos::MIN..=Nanos::MAX,
            None => self.receipt.oldest_row..=self.receipt.newest_row,
        }
    }

    fn is_kept(&self, row: usize) -> bool {
        self.kept.get(row).is_none_or(|&is_kept| is_kept)
    }

    /// `part` must be one of this request's own, and no copy.
    fn ranks_under(&self, part: &Part) -> &[u32] {
        let former = self.former_ids.0.as_ptr_range();
        match former.contains(&std::ptr::from_ref(part)) {
            true => &self.former_ranks,
            false => &self.ranks,
        }
    }

    /// The time that the row was given on its arrival, if it stated none.
    fn stamp(&self, row: usize) -> Option<Nanos> {
        match self.details.0.get(row) {
            Some(row) => row.is_stamped.then_some(row.time),
            None => (self.ids.0.first()?.id.is_timeless()).then_some(self.receipt.newest_row),
        }
    }

    /// Each row of `part`, with its place under the part's id.
    fn places<'a>(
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
                Shape::Named | Shape::Pair => 0,
                Shape::Block { .. } if part.kind == IdKind::Request => refused_up_to(row),
                Shape::Block { refused_before } => {
                    // No more than the request has, whatever a damaged file says.
                    (refused_before as usize).min(self.refused.len()) + refused_up_to(row)
                        - refused_up_to(start)
                }
            };
            (row, first + row - start + refused)
        })
    }
}

/// A legacy file gives the same id to equal records of one block, which are all meant. So the places of
/// each follow those of the one before it in its request, and a row of another file cancels only one.
#[derive(Default)]
struct Twins(HashMap<Id, usize>);

impl Twins {
    fn first_place(&mut self, part: &Part) -> usize {
        if part.shape != Shape::Named {
            return 0;
        }
        let next = self.0.entry(part.id).or_default();
        std::mem::replace(next, *next + part.rows.len())
    }
}

/// Tells the rows of the files that were added from each other. If two got the same number, they would
/// count as one copy, and a repeat would be kept.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct RowNumber(NonZeroU32);

impl RowNumber {
    fn new(number: u64) -> Self {
        Self(NonZeroU32::new(number as u32).unwrap_or(NonZeroU32::MAX))
    }
}

/// For each of some ids: which row the files that were added hold at each of its places.
pub struct HeldRows {
    dropped_before: Nanos,
    by_id: HashMap<(IdKind, Id), Vec<Option<RowNumber>>>,
    rows_added: u64,
}

impl HeldRows {
    /// It follows only the ids of `files`, so others take no memory when they are added. Rows before
    /// `dropped_before` count as not held.
    pub fn of_ids_in(files: &[FileIds], dropped_before: Nanos) -> Self {
        let requests = files.iter().flat_map(|file| &file.requests);
        let parts = requests.flat_map(RequestIds::strong_ids);
        Self {
            dropped_before,
            by_id: parts.map(|it| ((it.kind, it.id), Vec::new())).collect(),
            rows_added: 0,
        }
    }

    /// Adds a file. Returns, for each of its rows, whether a file that was added before holds it.
    pub fn add(&mut self, file: &FileIds) -> Vec<bool> {
        self.add_yielding(file, &LatestStamps::default())
    }

    /// The same, but a row that has a later stamp among the `latest` is a repeat too, and cancels none.
    pub fn add_yielding(&mut self, file: &FileIds, latest: &LatestStamps) -> Vec<bool> {
        let held: Vec<_> = file
            .requests
            .iter()
            .map(|request| self.held_of(request))
            .collect();
        let mut repeats = Vec::new();
        for (request, held) in file.requests.iter().zip(held) {
            let (yields, first_number) = (latest.outdated_rows(request), self.rows_added);
            self.rows_added += u64::from(request.rows);
            repeats.extend(
                (0..held.len())
                    .filter(|&row| request.is_kept(row))
                    .map(|row| held[row].is_some() || yields[row]),
            );
            if request.receipt.newest_row < self.dropped_before {
                continue;
            }
            // A retry is stamped anew, so its row may be the only one that has not expired.
            let is_gone = |row| {
                let row: Option<&Row> = request.details.0.get(row);
                row.is_some_and(|row| row.time < self.dropped_before)
            };
            let mut twins = Twins::default();
            for part in request.all_ids() {
                let Some(of_id) = self.by_id.get_mut(&(part.kind, part.id)) else {
                    continue;
                };
                for (row, place) in request.places(part, &mut twins) {
                    let is_surplus = part.shape == Shape::Pair
                        && request.surplus.binary_search(&(row as u32)).is_ok();
                    let is_here =
                        request.is_kept(row) && !is_gone(row) && !is_surplus && !yields[row];
                    let own = is_here.then(|| RowNumber::new(first_number + row as u64));
                    of_id.resize(of_id.len().max(place + 1), None);
                    of_id[place] = of_id[place].or(held[row]).or(own);
                }
            }
        }
        repeats
    }

    /// For each row of the request, a row of an added file that it repeats.
    fn held_of(&self, request: &RequestIds) -> Vec<Option<RowNumber>> {
        let of_id = |part: &Part| {
            self.by_id
                .get(&(part.kind, part.id))
                .map_or(&[][..], |it| it)
        };
        let (mut ledger, mut held) = (request.ledger(), vec![None; request.rows as usize]);
        let first_twins = HashMap::<_, _>::from_iter(request.twins.iter().map(|it| (it.1, it.0)));
        let mut copies = HashMap::<_, HashSet<_>>::new();
        let is_known = |part: &Part| !of_id(part).is_empty();
        request.visit_matches(is_known, |part, row, place| {
            let Some(&Some(number)) = of_id(part).get(place) else {
                return;
            };
            claim(&mut ledger, part, row);
            held[row].get_or_insert(number);
            let count = first_twins.get(&(row as u32)).map_or(1, |first| {
                let copies = copies.entry(first).or_default();
                copies.insert(number);
                copies.len()
            });
            ledger.show(row, count as u32);
        });
        let fates = std::iter::zip(ledger.settle(0..held.len()), held);
        fates
            .map(|(fate, held)| held.filter(|_| fate != Fate::Kept))
            .collect()
    }
}

fn claim(ledger: &mut Ledger, part: &Part, row: usize) {
    match part.shape {
        Shape::Pair => ledger.claim(row, Fate::Retry),
        _ => ledger.claim_own_copy(row, Fate::Retry),
    }
}

impl RequestIds {
    /// For each row, whether it is a repeat as far as the `stored` ids alone show.
    fn rows_left_out_by(&self, stored: &Ids) -> Vec<bool> {
        let is_known = |part: &Part| stored[part.kind].contains(part.id);
        let mut ledger = self.ledger();
        ledger.show_pairs(&self.pairs(is_known), |row| {
            self.details.0[row].names_itself
        });
        self.visit_matches(is_known, |part, row, _| claim(&mut ledger, part, row));
        let fates = ledger.settle(0..self.rows as usize);
        fates.into_iter().map(|it| it != Fate::Kept).collect()
    }

    fn ledger(&self) -> Ledger {
        Ledger::new(self.rows as usize, &self.twins)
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

    /// Visits each row of each part that `is_known`, with its place there. A pair counts only within a run that
    /// has an identity, and not for a record that names itself.
    fn visit_matches(
        &self,
        is_known: impl Fn(&Part) -> bool,
        mut visit: impl FnMut(&Part, usize, usize),
    ) {
        let (details, mut is_in_piece) = (&self.details.0, vec![false; self.rows as usize]);
        let runs = runs_of(self.pairs(&is_known), &self.scattered_pairs);
        for piece in runs.filter(|run| has_identity(&details[run.clone()])) {
            is_in_piece[piece].fill(true);
        }
        let mut twins = Twins::default();
        for part in self.strong_ids().filter(|it| is_known(it)) {
            for (row, place) in self.places(part, &mut twins) {
                if part.shape != Shape::Pair || (is_in_piece[row] && !details[row].names_itself) {
                    visit(part, row, place);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests;
