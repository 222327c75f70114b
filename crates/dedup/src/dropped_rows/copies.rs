//! Reads from receipts how each row of a request is stored, and writes that into those of its commit.

use std::ops::Range;

use stratum_model::Nanos;

use crate::{Id, IdKind, Identity, Item, Part, Receipt, RowClass, Shape, StoredAs};

/// What ids say of the stored copy of a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum StoredCopy {
    /// There is none, or it has the row's own time, service and level.
    Alike,
    /// It has the row's own time and service, and any level.
    Findable,
    At(StoredAs),
    /// Its own ids have expired with it, while that of its request or block lasts for a younger row.
    Expired,
}

/// Of one row.
#[derive(Clone, Copy, Default)]
struct Evidence {
    /// By the ids that it has alone.
    own: Option<StoredAs>,
    /// By the finest kind of id that it shares.
    stamp: Option<Nanos>,
    /// Of the receipts that it shares.
    newest_row: Option<Nanos>,
    /// Whether a request or a block was stored by a release that gives each of its rows the ids that this try does.
    is_in_described: bool,
    has_timeless_name: bool,
    has_stored_timed_name: bool,
}

impl Identity {
    /// Tells it what its rows are like, in order, and the times that it has stamped on `arrivals`.
    pub fn note_rows(&mut self, arrivals: Range<Nanos>, classes: impl Iterator<Item = RowClass>) {
        self.arrivals = arrivals;
        if (self.parts.iter()).any(|it| it.shape == Shape::Named && it.kind.has_receipts()) {
            let classes = std::iter::zip(&self.rows, classes);
            self.classes =
                Vec::from_iter(classes.map(|(row, class)| match row.may_change_service {
                    true => class,
                    false => class.without_service(),
                }));
        }
    }

    /// Whether it has a row whose time no id covers.
    pub(crate) fn is_described(&self) -> bool {
        !(self.arrivals.is_empty() && self.classes.is_empty())
    }

    /// Whether the row has no name, and was stamped on arrival.
    pub(crate) fn is_arrival(&self, at: usize) -> bool {
        let row = &self.rows[at];
        row.is_stamped && !row.names_itself && self.arrivals.contains(&row.time)
    }

    /// Those of some `rows`, each with how much later than the first it was stamped. That is the same in every try.
    fn arrivals_in(&self, rows: Range<usize>) -> impl Iterator<Item = (usize, Nanos)> {
        let mut first = None;
        rows.filter(|&at| self.is_arrival(at)).map(move |at| {
            let time = self.rows[at].time;
            (at, time - *first.get_or_insert(time))
        })
    }

    /// Those that only the id of the request knows.
    fn arrivals_in_no_block(&self) -> impl Iterator<Item = (usize, Nanos)> {
        let mut blocks = self.blocks().map(Part::range).peekable();
        self.arrivals_in(0..self.rows.len()).filter(move |(at, _)| {
            while blocks.next_if(|it| it.end <= *at).is_some() {}
            blocks.peek().is_none_or(|it| !it.contains(at))
        })
    }

    /// For each row. With `has_all_ids`, one that is not `stored` has never been, or has expired with its rows.
    pub(crate) fn copies(
        &self,
        stored: impl Fn(IdKind, Id) -> Option<Item>,
        has_all_ids: bool,
    ) -> Vec<StoredCopy> {
        let mut all = vec![Evidence::default(); self.rows.len()];
        if let Some(receipt) = self.request.and_then(|id| stored(IdKind::Request, id)?.1) {
            all.iter_mut().for_each(|it| it.share(receipt, true));
            let (rows, arrivals) = (0..self.rows.len(), self.arrivals_in_no_block());
            self.note_stamps(&mut all, (receipt, rows), arrivals);
        }
        for part in self.parts.iter().filter(|it| !it.is_count()) {
            let (item, first) = (stored(part.kind, part.id), &mut all[part.range().start]);
            if part.shape == Shape::Named {
                first.has_timeless_name |= part.kind.has_receipts();
                first.has_stored_timed_name |= !part.kind.has_receipts() && item.is_some();
            }
            match item.and_then(|it| it.1) {
                Some(receipt) if part.is_of_one_record() => first.own(receipt),
                Some(receipt) => {
                    (all[part.range()].iter_mut())
                        .for_each(|it| it.share(receipt, part.is_block()));
                    let arrivals = self.arrivals_in(part.range());
                    self.note_stamps(&mut all, (receipt, part.range()), arrivals);
                }
                None => {}
            }
        }
        for mark in self
            .marks
            .iter()
            .filter(|it| self.is_arrival(it.row as usize))
        {
            if let Some((_, Some(receipt))) = stored(IdKind::Block, mark.id) {
                all[mark.row as usize].own(receipt);
            }
        }
        let copy = |(at, it): (usize, &Evidence)| {
            let (row, is_arrival) = (&self.rows[at], self.is_arrival(at));
            match it.own.max(it.stamp.map(StoredAs::at)) {
                Some(own) => StoredCopy::At(own),
                None if row.names_itself && row.is_findable && it.has_stored_timed_name => {
                    StoredCopy::Findable
                }
                None if (is_arrival || it.has_timeless_name)
                    && it.is_in_described
                    && has_all_ids =>
                {
                    StoredCopy::Expired
                }
                None => match it.newest_row {
                    Some(time) if row.is_stamped => StoredCopy::At(StoredAs::at(time)),
                    Some(_) if row.names_itself && row.is_findable && !it.has_timeless_name => {
                        StoredCopy::Findable
                    }
                    _ => StoredCopy::Alike,
                },
            }
        };
        all.iter().enumerate().map(copy).collect()
    }

    /// For the `arrivals` among the `rows` of a receipt. Under one with holes, each has an id of its own.
    fn note_stamps(
        &self,
        all: &mut [Evidence],
        (receipt, rows): (Receipt, Range<usize>),
        arrivals: impl Iterator<Item = (usize, Nanos)>,
    ) {
        let first = receipt.notes.stored_as;
        let shift = (!first.is_known()).then(|| self.shift_since(receipt, rows));
        for (at, offset) in arrivals.take_while(|_| !receipt.notes.has_holes) {
            let stamp = match shift {
                None => first.time.saturating_add(offset),
                Some(Some(shift)) => self.rows[at].time.saturating_sub(shift),
                Some(None) => receipt.newest_row,
            };
            all[at].stamp = all[at].stamp.max(Some(stamp));
        }
    }

    /// How much later these `rows` are stamped than in the first try under a receipt that describes none. Its times
    /// tell that only if every row is stamped on arrival. Unless it was revised, they must lie as far apart too.
    fn shift_since(&self, receipt: Receipt, rows: Range<usize>) -> Option<Nanos> {
        let rows = &self.rows[rows];
        if !(rows.iter()).all(|it| it.is_stamped && self.arrivals.contains(&it.time)) {
            return None;
        }
        let (own, stored) = (Receipt::of(rows).times(), receipt.times());
        let (own_span, span) = (own.max - own.min, stored.max.saturating_sub(stored.min));
        let fits = span == own_span || span > own_span && receipt.notes.revision > 0;
        (fits && stored.min > 0).then(|| own.min.saturating_sub(stored.min))
    }

    /// Of a row that this try stores.
    pub(crate) fn as_sent(&self, row: usize) -> StoredAs {
        StoredAs {
            time: self.rows[row].time,
            class: self.classes.get(row).copied().unwrap_or_default(),
        }
    }

    /// For the receipt of a `part`, or with `None` of the request, given how each row is `stored`.
    pub(crate) fn describe(
        &self,
        part: Option<&Part>,
        stored: impl Fn(usize) -> StoredAs,
    ) -> StoredAs {
        let first_stamp = |(at, offset): (usize, Nanos)| stored(at).time.saturating_sub(offset);
        let (rows, first_stamp) = match part {
            _ if !self.is_described() => return StoredAs::default(),
            Some(part) if part.is_count() => return StoredAs::default(),
            Some(part) if part.is_of_one_record() => return stored(part.range().start),
            Some(part) => (
                part.range(),
                self.arrivals_in(part.range()).map(first_stamp).min(),
            ),
            None => (
                0..self.rows.len(),
                self.arrivals_in_no_block().map(first_stamp).min(),
            ),
        };
        let oldest = || rows.map(|at| stored(at).time).min();
        StoredAs::at(first_stamp.or_else(oldest).unwrap_or_default())
    }
}

impl Evidence {
    fn own(&mut self, receipt: Receipt) {
        let said = Some(receipt.notes.stored_as).filter(|it| it.is_known());
        let own = self
            .own
            .into_iter()
            .chain([said.unwrap_or(StoredAs::at(receipt.newest_row))]);
        self.own = own.max_by_key(|it| (it.class.is_known(), *it));
    }

    fn share(&mut self, receipt: Receipt, is_whole: bool) {
        self.newest_row = self.newest_row.max(Some(receipt.newest_row));
        self.is_in_described |= is_whole && receipt.notes.stored_as.is_known();
    }
}
