//! Which rows of a flushed file lie under which ids.
//!
//! The file keeps this. If the catalog is lost, nothing else says whether two uploads hold the same
//! request, or which of their rows are its.
//!
//! Files of format 3 have other ids for the same records. So earlier releases of format 4 wrote those
//! beside their own, and such a file holds its rows under them too. *Former* ids prove as much as its
//! own. *Legacy* ids are weak, and only ever make repeats of a legacy file's rows.

use std::{
    collections::{BTreeSet, HashMap, HashSet},
    ops::RangeInclusive,
};

use itertools::{Itertools, izip};
use stratum_model::{Nanos, Version};
use stratum_wire::message;

use crate::{
    Id, IdKind, IdSet, Identity, Ids, Item, Join, Part, Receipt, Selection, Shape, StoredAs,
    stored_as::StoredAsColumns,
};

mod columns;
mod held_rows;
mod joined;
mod places;
mod requests;
mod row_marks;
mod stamps;

use columns::{Parts, Rows};
pub use held_rows::HeldRows;
pub use requests::UploadedRow;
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
message!(FileIds { 1 asked_after, 2 requests, 3 revised, 4 has_deliveries, 5 uploaded_as, 68 added, 69 lasting });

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
    /// The times between those of the records that were too old and too new. Only read.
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
    /// For the receipt of each of `ids`, counted from the request's newest row.
    stored_as: Option<StoredAsColumns>,
    /// The ids that its commit adds and that stand for no row by themselves: ties, and pairs with rejected logs.
    /// If it has holes, also the receipts that it found for itself and its blocks, which may cover more than its own.
    further: Ids,
    /// Each tie's row and id, and its `copies` above the two bits of `has_identity` and `is_certain`.
    ties: Vec<(u32, Id, u32)>,
    /// The kept rows that the file has within the kept row before them (`joined`).
    joins: Vec<Join>,
}
message!(RequestIds { 1 receipt, 2 rows, 3 kept, 4 ids, 5 refused, 6 details, 7 accepted, 8 legacy_ids, 9 ranks, 10 scattered_pairs, 11 twins, 12 surplus, 13 former_ids, 14 former_ranks, 15 has_key, 16 stored_as, 17 further, 18 ties, 19 joins });

impl FileIds {
    /// For the file of the rows that `selection` keeps of `requests`.
    pub fn of(requests: &[&Identity], selection: &Selection, asked_after: Option<Version>) -> Self {
        let of_request = |(request, kept, equal_rows): (&&Identity, &Option<Vec<bool>>, &u32)| {
            let rows = request.rows.len() as u32;
            let whole = |id| Part {
                kind: IdKind::Request,
                id,
                shape: Shape::Block { refused_before: 0 },
                rows: 0..rows,
                is_short_lived: false,
            };
            let as_stored = |part: &Part| Part {
                // Either stands for one row by itself.
                shape: match part.shape {
                    Shape::Place { .. } => Shape::Named,
                    Shape::Half(_) => Shape::Pair,
                    shape => shape,
                },
                is_short_lived: false,
                ..part.clone()
            };
            // Such a row is one more than those under a stored id, and must not pass for them.
            let repeats = request.repeats.iter().map(|it| it.1);
            let surplus = repeats.filter(|&row| kept.as_ref().is_none_or(|it| it[row as usize]));
            let surplus = BTreeSet::from_iter(surplus);
            let is_its_own = |part: &&Part| {
                surplus.range(part.rows.clone()).next().is_none()
                    || selection.ids[part.kind].contains(part.id)
            };
            let parts = parts_with_rows(request).filter(is_its_own).map(as_stored);
            let mut receipt = request.receipt();
            receipt.notes.equal_rows = *equal_rows;
            let has_both_times = !request.rows.iter().map(|row| row.is_stamped).all_equal();
            let has_details = request.parts.iter().any(needs_details)
                || (request.request.is_some() && has_both_times)
                || request.parts.iter().any(|it| it.shape == Shape::Mark);
            let details = has_details.then(|| request.rows.clone());
            let parts = Vec::from_iter(request.request.into_iter().map(whole).chain(parts));
            let is_described = request.timeless_names().next().is_some();
            let stored_as = parts.iter().take_while(|_| is_described).map(|part| {
                let item = (selection.ids[part.kind].get(part.id))
                    .or_else(|| selection.found[part.kind].get(part.id));
                let said = item.and_then(|it| it.1).unwrap_or_default();
                (said.notes.stored_as, receipt.newest_row)
            });
            let blocks = parts.iter().filter(|it| request.has_holes && it.is_block());
            let further = Ids::from_fn(|kind| {
                let added = request
                    .parts
                    .iter()
                    .filter(|it| it.kind == kind && is_further(it));
                let added = added.filter_map(|it| selection.ids[kind].get(it.id));
                let found = blocks
                    .clone()
                    .filter_map(|it| selection.found[kind].get(it.id));
                added.chain(found).collect()
            });
            RequestIds {
                receipt,
                rows,
                kept: kept.clone().unwrap_or_default(),
                stored_as: StoredAsColumns::of(stored_as.collect_vec().into_iter()),
                ids: Parts(parts),
                refused: request.refused.clone(),
                details: Rows(details.unwrap_or_default()),
                accepted: None,
                legacy_ids: Parts(Vec::new()),
                ranks: request.ranks.clone(),
                scattered_pairs: request.scattered_pairs.clone(),
                twins: request.twins.clone(),
                surplus: twins_in_stored_pairs(request, &selection.ids),
                former_ids: Parts(Vec::new()),
                former_ranks: Vec::new(),
                has_key: request.has_idempotency_key,
                further,
                ties: request.parts.iter().filter_map(requests::tie_of).collect(),
                joins: (request.joined_logs(kept.as_deref()).flat_map(|it| it.1)).collect(),
            }
        };
        let count: usize = requests
            .iter()
            .map(|it| parts_with_rows(it).count() + usize::from(it.request.is_some()))
            .sum();
        let revised = Ids::from_fn(|kind| {
            let items = selection.ids[kind].iter();
            let items = items.map_while(|(id, receipt)| Some((id, receipt?)));
            let revised = items.filter(|(_, receipt)| receipt.notes.revision > 0);
            revised.map(|(id, receipt)| (id, Some(receipt))).collect()
        });
        let adds_all = selection.ids.len() == count
            && revised.is_empty()
            && !(requests.iter()).any(|it| it.has_holes);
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
                let parts = std::iter::zip(request.strong_ids(), request.stored_as());
                let is_own =
                    move |it: &Part| it.kind == wanted && !request.further[wanted].contains(it.id);
                let parts = parts.filter(move |it| is_own(it.0));
                parts.map(move |(part, stored_as)| (request, part, stored_as))
            });
            // The file may have several tries itself. Each widens the receipt, as in its commit.
            let mut receipts = HashMap::new();
            let items = parts.map(|(request, part, stored_as)| {
                let (id, mut own) = (part.id, request.receipt_of(part));
                // This try may have left the record out. Its own time would make the receipt look newer than it is.
                if let Some(own) = own
                    .as_mut()
                    .filter(|_| part.is_of_one_record() && stored_as.is_known())
                {
                    (own.oldest_row, own.newest_row) = (stored_as.time, stored_as.time);
                }
                let widen = |own: Receipt| {
                    let before = receipts.get(&id).copied();
                    let before = before.or_else(|| stored[wanted].get(id)?.1);
                    let united = before.map_or(own.stored_as(stored_as), |it: Receipt| {
                        let stored_as = it.notes.stored_as.or_else(stored_as);
                        it.united(own, &request.accepted()).stored_as(stored_as)
                    });
                    receipts.insert(id, united);
                    united
                };
                (id, own.map(widen))
            });
            let further = self
                .requests
                .iter()
                .flat_map(|it| it.further[wanted].iter());
            (items.chain(further).chain(self.revised[wanted].iter())).collect()
        });
        ids.lasting.clone_from(&self.lasting);
        ids
    }

    /// The same, for a file that loses its `repeats`, which has an entry for each of its rows. It has a say in how
    /// a `stored` record is stored only if it keeps that row.
    pub fn into_ids_without(mut self, repeats: &[bool], stored: &Ids) -> Ids {
        let repeats = self.by_record(repeats);
        let (mut repeats, mut kept_times) = (repeats.iter(), HashSet::new());
        let (mut with_rows, mut records) = (HashSet::new(), HashSet::new());
        for request in &self.requests {
            let is_kept = |row| request.is_kept(row) && repeats.next() != Some(&true);
            let kept = (0..request.rows as usize).map(is_kept).collect_vec();
            let rows = std::iter::zip(&request.details.0, &kept);
            kept_times.extend(rows.filter(|it| *it.1).map(|it| it.0.time));
            for part in request.strong_ids().filter(|it| it.kind.has_receipts()) {
                let has_row = kept[part.range()].contains(&true);
                with_rows.extend(has_row.then_some(part.id));
                records.extend(part.is_of_one_record().then_some(part.id));
            }
        }
        let may_change = |kind, id| !stored[kind].contains(id) || with_rows.contains(&id);
        // A mark is no part, but has the time of its row.
        let is_kept_mark = |(id, receipt): &Item| {
            !records.contains(id)
                && receipt.is_some_and(|it| kept_times.contains(&{ it.notes.stored_as.time }))
        };
        self.revised = Ids::from_fn(|kind| {
            self.revised[kind].filtered(|it| may_change(kind, it.0) || is_kept_mark(it))
        });
        let mut ids = self.to_ids_beside(stored);
        ids[IdKind::Block] = ids[IdKind::Block]
            .filtered(|it| may_change(IdKind::Block, it.0) || !records.contains(&it.0));
        ids
    }

    /// Forgets the ids that also stand for rows of earlier files, which may be lost.
    pub fn forget_shared(&mut self) {
        self.revised = Ids::default();
        for request in &mut self.requests {
            let kept = &request.kept;
            if !kept.is_empty() {
                request.further = Ids::default();
            }
            let is_own = |part: &Part| kept.is_empty() || !kept[part.range()].contains(&false);
            let own = std::iter::zip(&request.ids.0, request.stored_as()).filter(|it| is_own(it.0));
            let own = own
                .map(|it| (it.1, request.receipt.newest_row))
                .collect_vec();
            request.stored_as = StoredAsColumns::of(own.into_iter());
            for ids in [&mut request.ids, &mut request.former_ids] {
                ids.0.retain(is_own);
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
            end += rows.count() - request.joins.len();
            !(start..end).any(&is_left_out)
        });
        if self.requests.len() < count {
            self.revised = Ids::default();
        }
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
                && request.ties.iter().all(|it| it.0 < request.rows)
                && request.all_ids().all(is_sound)
                && request.has_sound_joins();
            let left_out = request.kept.iter().filter(|is_kept| !**is_kept).count();
            is_sound.then(|| u64::from(request.rows) - (left_out + request.joins.len()) as u64)
        };
        self.requests.is_empty()
            || self.requests.iter().map(count).sum::<Option<u64>>() == Some(rows)
    }
}

fn is_further(part: &Part) -> bool {
    matches!(
        part.shape,
        Shape::Tie { .. } | Shape::RejectedPair { .. } | Shape::RowlessPair { .. }
    )
}

fn parts_with_rows(request: &Identity) -> impl Iterator<Item = &Part> {
    (request.parts.iter()).filter(|it| !is_further(it) && it.shape != Shape::Mark)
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
    part.kind == IdKind::Block || matches!(part.shape, Shape::Pair | Shape::Half(_))
}

impl RequestIds {
    /// Those by which its rows can be repeats.
    fn strong_ids(&self) -> impl Iterator<Item = &Part> + Clone {
        self.ids.0.iter().chain(&self.former_ids.0)
    }

    /// For each of those, and without an end.
    fn stored_as(&self) -> impl Iterator<Item = StoredAs> {
        let times = std::iter::repeat(self.receipt.newest_row);
        let said = self
            .stored_as
            .iter()
            .flat_map(move |it| it.iter(times.clone()));
        said.chain(std::iter::repeat(StoredAs::default()))
    }

    fn all_ids(&self) -> impl Iterator<Item = &Part> {
        self.strong_ids().chain(&self.legacy_ids.0)
    }

    /// That with which this try alone would store the `part`.
    fn receipt_of(&self, part: &Part) -> Option<Receipt> {
        if part.kind == IdKind::Request {
            return Some(self.receipt);
        }
        let has_holes = self.receipt.notes.has_holes && part.is_block();
        Some(part.item(&self.details.0).1?.with_holes(has_holes))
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
}

#[cfg(test)]
mod tests;
