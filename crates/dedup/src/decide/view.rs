//! What a decision sees of the store: its ids, the floors of its retention rules, and what the batch has added so far.

use ahash::AHashMap;
use stratum_model::{Expiry, Nanos};

use super::Fate;
use crate::{
    Cutoff, Id, IdKind, Identity, Ids, Item, Known, Part, Receipt, Shape, StoredAs, evidence::Row,
};

/// What a receipt shows of the row that it stands for. Of two receipts, the greater counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum StoredCopy {
    /// It lies below a floor.
    Dropped,
    /// It may, since the receipt does not tell its time, its level or its service.
    Unknown,
    /// It lies above all floors, though it may have been purged.
    Live,
}

pub(crate) struct View<'a> {
    known: &'a Known,
    /// What rules have dropped for good.
    floors: &'a [Expiry],
    /// The ids that the batch adds or revises. Most have no receipt, and take no room for one.
    added: AHashMap<(IdKind, Id), Option<Box<Receipt>>>,
    /// By their hashes, how many copies of each log the batch adds.
    copies: AHashMap<u64, u32>,
}

impl<'a> View<'a> {
    pub fn new(known: &'a Known, floors: &'a [Expiry]) -> Self {
        Self {
            known,
            floors,
            added: AHashMap::new(),
            copies: AHashMap::new(),
        }
    }

    /// Those for the batch's commit.
    pub fn into_ids(self) -> Ids {
        Ids::from_fn(|kind| {
            let of_kind = self.added.iter().filter(|it| it.0.0 == kind);
            (of_kind.map(|(key, receipt)| (key.1, receipt.as_deref().copied()))).collect()
        })
    }

    pub(super) fn get(&self, kind: IdKind, id: Id) -> Option<Item> {
        match self.added.get(&(kind, id)) {
            Some(receipt) => Some((id, receipt.as_deref().copied())),
            None => self.known.stored[kind].get(id),
        }
    }

    pub(super) fn has_added(&self, part: &Part) -> bool {
        self.added.contains_key(&(part.kind, part.id))
    }

    pub(super) fn has_any(&self) -> bool {
        !self.known.stored.is_empty()
    }

    pub(super) fn added_copies(&self, request: &Identity, at: usize) -> u32 {
        let hash = request.record_hashes.get(at);
        hash.and_then(|it| self.copies.get(it))
            .copied()
            .unwrap_or(0)
    }

    pub(super) fn may_lack_any_id(&self, row: &Row) -> bool {
        row.time < self.known.horizon.lost.before
    }

    /// Whether the ids of its pairs may be gone though its row has no link.
    pub(super) fn may_lack_pairs(&self, row: &Row) -> bool {
        self.may_lack_any_id(row) || row.time < self.known.horizon.expired_pairs().before
    }

    pub(super) fn may_be_purged(&self, row: &Row) -> bool {
        row.may_equal_a_tombstone(self.known.horizon)
    }

    /// Whether a name that has a receipt can be missing only because it has expired with its row. The id of its
    /// request or block lasts for the youngest row, and then stands for it no longer.
    pub(super) fn would_have_name(&self, request: &Identity, at: usize, is_shared: bool) -> bool {
        let horizon = self.known.horizon;
        // Release 0.2 gave one id to all the copies of a name under a key.
        horizon.dropped_before > 0
            && horizon.lost == Cutoff::default()
            && !is_shared
            && !self.has_former_id(request, at)
    }

    pub(super) fn has_former_id(&self, request: &Identity, at: usize) -> bool {
        request.former_id_among(at, &self.known.stored).is_some()
    }

    /// A log that states no time is sought at that of its former id's receipt.
    pub(super) fn time_to_seek(&self, request: &Identity, at: usize) -> Nanos {
        let receipt = request
            .former_id_among(at, &self.known.stored)
            .and_then(|it| it.1);
        receipt.map_or(request.rows[at].time, |it| it.newest_row)
    }

    pub(super) fn is_under_a_floor(&self, request: &Identity, at: usize) -> bool {
        request.is_under_a_floor(at, self.floors)
    }

    /// What a `receipt` of the record at that row shows. Only one that tells the row's time and level proves a drop.
    pub(super) fn copy(&self, request: &Identity, at: usize, receipt: Receipt) -> StoredCopy {
        let (row, service) = (&request.rows[at], request.service_of(at));
        let stored_as @ StoredAs { time, class } = receipt.notes.stored_as;
        let (mut floors, dropped_before) = (self.floors.iter(), self.known.horizon.dropped_before);
        if class.is_known() && class.is_of(service) {
            return match time < dropped_before
                || floors.any(|it| it.covers(service, class.level(), time))
            {
                true => StoredCopy::Dropped,
                false => StoredCopy::Live,
            };
        }
        // After a recovery, the times of a receipt that tells nothing may be those of a try that stored nothing.
        let since = if stored_as.is_known() {
            time
        } else {
            Nanos::MIN
        };
        let may_cover = |floor: &Expiry| match request.classes.get(at) {
            _ if row.may_change_service => since < floor.before,
            Some(own) if !row.names_itself => floor.covers(service, own.level(), since),
            _ => floor.covers_a_level(service, since),
        };
        match since.max(receipt.times().min) < dropped_before || floors.any(may_cover) {
            true => StoredCopy::Unknown,
            false => StoredCopy::Live,
        }
    }

    /// Adds the `parts` that begin with a row. If that is left out, its new ids pass on the receipt of its `copy`.
    /// Its ties count the equal logs beside it only if its group `keeps_arrivals`, all of them.
    pub(super) fn add_row(
        &mut self,
        request: &Identity,
        (at, fate): (usize, Fate),
        parts: &[&Part],
        copy: Option<Receipt>,
        keeps_arrivals: bool,
    ) {
        let is_kept = fate == Fate::Kept;
        if let Some(&hash) = request.record_hashes.get(at).filter(|_| is_kept) {
            *self.copies.entry(hash).or_default() += 1;
        }
        for part in parts {
            let (own, stored) = (request.item(part).1, self.get(part.kind, part.id));
            let receipt = match stored {
                // Its revision lets only one of two tries store the record again.
                _ if is_kept
                    && (part.shape == Shape::Mark
                        || part.is_of_one_record() && stored.is_some()) =>
                {
                    let Some(own) = own else { continue };
                    let revision = self.known.stored[part.kind]
                        .get(part.id)
                        .and_then(|it| it.1);
                    Some(own.after(stored.and_then(|it| it.1), revision))
                }
                Some(_) => continue,
                None if !part.is_written() => continue,
                // Without a receipt, it could not tell that its row may be gone.
                None if fate == Fate::Dropped && part.is_of_one_record() && own.is_none() => {
                    continue;
                }
                None if !is_kept && (part.is_of_one_record() || part.is_tie()) => own.map(|own| {
                    copy.map_or(
                        own.stored_as(StoredAs::at(own.newest_row)),
                        Receipt::passed_on,
                    )
                }),
                None if part.is_tie() && !keeps_arrivals => own.map(Receipt::passed_on),
                None => own,
            };
            self.added
                .insert((part.kind, part.id), receipt.map(Box::new));
        }
    }

    /// Adds the id of the request, whose receipt repeats to later tries how many `equal_rows` this one is told of.
    pub(super) fn add_request(&mut self, request: &Identity, equal_rows: u32) {
        if let Some(id) = (request.request).filter(|&id| self.get(IdKind::Request, id).is_none()) {
            let mut receipt = request.receipt();
            receipt.notes.equal_rows = equal_rows;
            self.added
                .insert((IdKind::Request, id), Some(Box::new(receipt)));
        }
    }
}
