//! Stores dropped rows again, and has the receipts of a batch say how their rows are stored (`dropped_rows`).

use stratum_model::TimeRange;

use super::{Batch, Seen};
use crate::{
    Id, IdKind, Identity, Ids, Item, Part, Receipt, Shape, StoredAs,
    dropped_rows::StoredCopy,
    ledger::{Fate, Ledger},
};

/// What was known before a request was added.
pub(super) struct Before {
    /// For each row, whether an earlier request of the batch stores it. Empty if none is dropped.
    is_on_its_way: Vec<bool>,
    /// These two are empty if its receipts describe no rows.
    copies: Vec<StoredCopy>,
    /// For each of its [`with_receipts`], whether that was stored.
    were_stored: Vec<bool>,
}

/// The part of each id that has a receipt, or `None` for the request itself.
fn with_receipts(request: &Identity) -> impl Iterator<Item = (IdKind, Id, Option<&Part>)> {
    let parts = request.parts.iter().filter(|it| it.kind.has_receipts());
    let own = request.request.map(|id| (IdKind::Request, id, None));
    (own.into_iter()).chain(parts.map(|it| (it.kind, it.id, Some(it))))
}

impl Batch<'_> {
    fn item(&self, kind: IdKind, id: Id) -> Option<Item> {
        let stored = self.stored[kind].get(id);
        let seen = self.seen.get(&(kind, id));
        seen.map(|it| (id, it.next_receipt(stored))).or(stored)
    }

    pub(super) fn before(&self, request: &Identity) -> Before {
        let ids = with_receipts(request).take_while(|_| request.is_described());
        Before {
            is_on_its_way: self.rows_on_their_way(request),
            copies: match request.is_described() {
                true => request.copies(|kind, id| self.item(kind, id), false),
                false => Vec::new(),
            },
            were_stored: (ids.map(|(kind, id, _)| self.item(kind, id).is_some())).collect(),
        }
    }

    /// A request that has no stored id of such a row takes it for new, and not for dropped.
    fn rows_on_their_way(&self, request: &Identity) -> Vec<bool> {
        if request.dropped_rows.is_empty() {
            return Vec::new();
        }
        let then = request.copies(|kind, id| self.stored[kind].get(id), true);
        let now = request.copies(|kind, id| self.item(kind, id), true);
        let mut rows = Vec::from_iter(std::iter::zip(then, now).map(|copies| match copies {
            (StoredCopy::Expired, now) => now.stored_as().is_some(),
            (then, now) => {
                (then.stored_as().zip(now.stored_as())).is_some_and(|it| it.1.time > it.0.time)
            }
        }));
        for part in request.parts.iter().filter(|it| it.is_of_one_record()) {
            rows[part.range().start] |= self.seen.contains_key(&(part.kind, part.id));
        }
        rows
    }

    /// A try without holes stores a row again under its marks alone, so the id of its place may expire before it.
    pub(super) fn claim_marked_places(&self, request: &Identity, ledger: &mut Ledger) {
        if !request.has_holes || request.marks.is_empty() {
            return;
        }
        let fate = request.fate_of_match(&request.rows);
        for mark in request
            .marks
            .iter()
            .filter(|it| request.is_arrival(it.row as usize))
        {
            if self.item(IdKind::Block, mark.id).is_some() {
                ledger.claim_own_copy(mark.row as usize, fate);
            }
        }
    }

    /// But for those that an earlier try in this batch stores again.
    pub(super) fn revoke_dropped_rows(
        &mut self,
        (number, request): (usize, &Identity),
        before: &Before,
        ledger: &mut Ledger,
    ) {
        self.revoke_unjudged_rows((number, request), before, ledger);
        if request.dropped_rows.is_empty() {
            return;
        }
        let own = request.parts.iter().filter(|it| it.is_of_one_record());
        let own = own.map(|it| (it.rows.start, (it.kind, it.id)));
        let marks = (request.marks.iter()).map(|it| (it.row, (IdKind::Block, it.id)));
        let mut is_on_its_way = before.is_on_its_way.clone();
        for (row, id) in own.chain(marks).filter(|it| request.is_dropped(it.0)) {
            let place = (number, request.group_of(row as usize));
            is_on_its_way[row as usize] |= *self.restored.entry(id).or_insert(place) != place;
        }
        let rows = request.dropped_rows.iter().map(|&it| it as usize);
        rows.filter(|&at| !is_on_its_way[at])
            .for_each(|at| ledger.revoke(at));
    }

    /// An earlier request of the batch may have given an identity to stored pairs, whose stamps nobody has held against
    /// the floors. A stamp that such a request has given is none of theirs, however old it is.
    fn revoke_unjudged_rows(
        &self,
        (number, request): (usize, &Identity),
        before: &Before,
        ledger: &mut Ledger,
    ) {
        let is_stored_tie = |it: &Part| request.is_tie(it) && self.stored[it.kind].contains(it.id);
        if before.copies.is_empty() || !request.parts.iter().any(is_stored_tie) {
            return;
        }
        let then = request.copies(|kind, id| self.stored[kind].get(id), false);
        let earlier = &self.requests[..number];
        for (at, copies) in std::iter::zip(then, &before.copies).enumerate() {
            if let (StoredCopy::Tied(then), StoredCopy::At(now)) = copies
                && let now = now.time
                && now <= then
                && !earlier.iter().any(|it| it.arrivals.contains(&now))
            {
                ledger.revoke(at);
            }
        }
    }

    /// A receipt is described when it is new, and again when it is revised.
    pub(super) fn describe(&mut self, request: &Identity, before: &Before, fates: &[Fate]) {
        let stored = |at: usize| match fates[at] {
            Fate::Kept => request.as_sent(at),
            _ => (before.copies[at].stored_as()).unwrap_or(StoredAs::at(request.rows[at].time)),
        };
        // Backwards, so that of equal parts the first counts, which is the one that is stored.
        let ids = Vec::from_iter(std::iter::zip(with_receipts(request), &before.were_stored));
        for ((kind, id, part), &was_stored) in ids.into_iter().rev() {
            let original = self.stored[kind].get(id).and_then(|it| it.1);
            let Some(receipt) = (self.seen.get_mut(&(kind, id))).and_then(Seen::receipt_mut) else {
                continue;
            };
            let is_revised = original.is_some_and(|it| it != *receipt);
            let is_due = match part {
                _ if !was_stored => true,
                Some(part) if part.is_of_one_record() => {
                    request.is_dropped(part.rows.start) && fates[part.range().start] == Fate::Kept
                }
                // Other blocks may have the same pair, and have been stored earlier.
                Some(part) if part.shape == Shape::Pair => false,
                _ => is_revised,
            };
            if is_due {
                receipt.notes.stored_as = request.describe(part, stored);
            }
            // Its times must not be those of this try alone, since release 0.2 keeps nothing else.
            let time = receipt.notes.stored_as.time;
            match part.filter(|_| time != 0) {
                Some(part) if part.is_of_one_record() && (original.is_none() || is_revised) => {
                    let times = original
                        .map_or(TimeRange::EMPTY, Receipt::times)
                        .hull(TimeRange::at(time));
                    (receipt.oldest_row, receipt.newest_row) = (times.min, times.max)
                }
                Some(part)
                    if !was_stored
                        && part.range().any(|at| request.is_arrival(at))
                        && time < request.arrivals.start =>
                {
                    // No refused record may come to lie within them.
                    let oldest = time.max(*request.accepted.start());
                    receipt.oldest_row = receipt.oldest_row.min(oldest);
                    receipt.notes.revision = 1;
                }
                _ => {}
            }
        }
    }

    /// Every arrival gets its marks, even one that is left out: no shared receipt can tell of them all any longer.
    /// A mark begins at revision 1, so that a file keeps it among the receipts that its rows do not show.
    pub(super) fn add_marks(
        &mut self,
        (number, request): (usize, &Identity),
        before: &Before,
        fates: &[Fate],
    ) {
        for mark in &request.marks {
            let (at, is_kept) = (mark.row as usize, fates[mark.row as usize] == Fate::Kept);
            let copy = match request.is_arrival(at) {
                true if !is_kept => before.copies[at].stored_as(),
                true => Some(request.as_sent(at)),
                false => (is_kept && request.is_dropped(mark.row)).then(|| request.as_sent(at)),
            };
            let Some(copy) = copy else { continue };
            let mut own = Receipt::default().stored_as(copy);
            (own.oldest_row, own.newest_row, own.notes.revision) = (copy.time, copy.time, 1);
            let revise = |stored: Receipt| {
                if !is_kept && stored.newest_row >= copy.time {
                    return stored;
                }
                let mut next = stored.united(own, &request.accepted).stored_as(copy);
                next.notes.revision += 1;
                next
            };
            let place = (number, request.group_of(at));
            self.meet(IdKind::Block, (mark.id, Some(own)), place, revise);
        }
    }

    /// See [`super::Selection::found`].
    pub(super) fn found(&self) -> Ids {
        Ids::from_fn(|kind| {
            let items = self.stored[kind].iter().take_while(|it| it.1.is_some());
            let is_described = |it: &Item| it.1.is_some_and(|it| it.notes.stored_as.is_known());
            (items
                .filter(is_described)
                .filter(|it| self.seen.contains_key(&(kind, it.0))))
            .collect()
        })
    }
}
