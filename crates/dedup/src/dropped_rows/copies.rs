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
    /// By a receipt of its own that does not describe it. That has the time of its row, unless a recovery made it.
    Undescribed(Nanos),
    /// Only pairs with this stamp are stored, which may be of an unrelated block. They alone leave nothing out.
    Tied(Nanos),
    /// Its own ids have expired with it, while that of its request or block lasts for a younger row.
    Expired,
}

impl StoredCopy {
    pub fn stored_as(self) -> Option<StoredAs> {
        match self {
            Self::At(copy) => Some(copy),
            Self::Undescribed(time) => Some(StoredAs::at(time)),
            Self::Alike | Self::Findable | Self::Tied(_) | Self::Expired => None,
        }
    }
}

/// Of one row.
#[derive(Clone, Copy, Default)]
struct Evidence {
    /// By the ids that it has alone. They outrank those that it shares.
    own: Option<StoredAs>,
    /// Whether any of those describes it.
    is_described: bool,
    /// By the ids that it shares.
    stamp: Option<Nanos>,
    /// If its pair with a record that is no arrival is stored: the [`StoredAs::reach`] of that.
    reach: usize,
    /// Whether it and the next are arrivals, and their pair is stored.
    is_tied_to_next: bool,
    /// By such pairs. Unrelated blocks have them too, so it may be far too early.
    stamp_of_ties: Option<Nanos>,
    /// Of the receipts that it shares.
    newest_row: Option<Nanos>,
    /// Whether its request or block is stored, and whether that receipt describes its rows.
    is_in_whole: bool,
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

    fn has_stamp(&self, at: usize) -> bool {
        self.rows[at].is_stamped && self.arrivals.contains(&self.rows[at].time)
    }

    /// Whether the row has no name, and was stamped on arrival.
    pub(crate) fn is_arrival(&self, at: usize) -> bool {
        self.has_stamp(at) && !self.rows[at].names_itself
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
        let marks = self.marks.iter();
        for mark in marks.filter(|it| self.is_arrival(it.row as usize)) {
            if let Some((_, Some(receipt))) = stored(IdKind::Block, mark.id) {
                all[mark.row as usize].own(receipt);
            }
        }
        if let Some(receipt) = self.request.and_then(|id| stored(IdKind::Request, id)?.1) {
            all.iter_mut().for_each(|it| it.share(receipt, true));
            let (rows, arrivals) = (0..self.rows.len(), self.arrivals_in_no_block());
            for (at, stamp) in self.stamps(receipt, rows, arrivals) {
                all[at].stamp = Some(stamp);
            }
        }
        for part in self.parts.iter().filter(|it| !it.is_count()) {
            let (item, first) = (stored(part.kind, part.id), &mut all[part.range().start]);
            if part.shape == Shape::Named {
                first.has_timeless_name |= part.kind.has_receipts();
                first.has_stored_timed_name |= !part.kind.has_receipts() && item.is_some();
            }
            match item.and_then(|it| it.1) {
                Some(receipt) if part.is_of_one_record() => first.own(receipt),
                Some(receipt) if self.is_tie(part) => {
                    first.is_tied_to_next = true;
                    for (at, stamp) in
                        self.stamps(receipt, part.range(), self.arrivals_in(part.range()))
                    {
                        all[at].stamp_of_ties = all[at].stamp_of_ties.max(Some(stamp));
                    }
                }
                Some(receipt) => {
                    (all[part.range()].iter_mut())
                        .for_each(|it| it.share(receipt, part.is_block()));
                    for (at, stamp) in
                        self.stamps(receipt, part.range(), self.arrivals_in(part.range()))
                    {
                        all[at].stamp = all[at].stamp.max(Some(stamp));
                        all[at].reach = all[at].reach.max(receipt.notes.stored_as.reach());
                    }
                }
                None => {}
            }
        }
        self.stamp_tied_rows(&mut all);
        let copy = |(at, it): (usize, &Evidence)| {
            let (row, is_arrival) = (&self.rows[at], self.is_arrival(at));
            // Release 0.2 gave one id to all the copies of a name under a key.
            let had_own_id = (is_arrival || it.has_timeless_name)
                && (it.is_in_described || it.is_in_whole && self.repeats.is_empty());
            match it.own.or(it.stamp.map(StoredAs::at)) {
                Some(own) if row.names_itself && !it.is_described => {
                    StoredCopy::Undescribed(own.time)
                }
                // The line was left out for a row with its program's uid.
                Some(own) if row.names_itself && row.is_findable && !own.class.is_known() => {
                    StoredCopy::Findable
                }
                Some(own) => StoredCopy::At(own),
                None if row.names_itself && row.is_findable && it.has_stored_timed_name => {
                    StoredCopy::Findable
                }
                None if has_all_ids && had_own_id => StoredCopy::Expired,
                None => match it.newest_row {
                    Some(time) if row.is_stamped => StoredCopy::At(StoredAs::at(time)),
                    Some(_) if row.names_itself && row.is_findable && !it.has_timeless_name => {
                        StoredCopy::Findable
                    }
                    _ => it.stamp_of_ties.map_or(StoredCopy::Alike, StoredCopy::Tied),
                },
            }
        };
        all.iter().enumerate().map(copy).collect()
    }

    /// Whether it is a pair of two arrivals.
    pub(crate) fn is_tie(&self, part: &Part) -> bool {
        part.shape == Shape::Pair && part.range().all(|at| self.is_arrival(at))
    }

    /// For a pair with one arrival: that, and all the arrivals in a row from there.
    fn run_beside(&self, part: &Part) -> Option<(usize, Range<usize>)> {
        let pair = Some(part.range()).filter(|_| part.shape == Shape::Pair && !self.is_tie(part));
        let own = pair?.find(|&at| self.is_arrival(at))?;
        let block = self.rows_of_block(self.block_of(own));
        let before = (block.start..own)
            .rev()
            .take_while(|&at| self.is_arrival(at));
        let after = (own..block.end).take_while(|&at| self.is_arrival(at));
        Some((own, own - before.count()..own + after.count()))
    }

    /// A run of tied rows is a retry only beside some other record. The pair with that has their stamps, as far as
    /// it reaches.
    fn stamp_tied_rows(&self, all: &mut [Evidence]) {
        let mut rest = &self.rows[..];
        for run in all.chunk_by_mut(|it, _| it.is_tied_to_next) {
            let rows = rest.split_off(..run.len()).expect("each row has evidence");
            let ends = [0, run.len() - 1].map(|at| Some((at, run[at].stamp?, run[at].reach)));
            let is_in_piece = ends != [None; 2] && !run[0].is_in_whole;
            for (at, it) in (run.iter_mut().enumerate()).filter(|_| is_in_piece) {
                let near = ends
                    .iter()
                    .flatten()
                    .filter(|end| at.abs_diff(end.0) < end.2);
                let stamps = near.map(|end| end.1.saturating_add(rows[at].time - rows[end.0].time));
                it.stamp = it.stamp.or(stamps.min()).or(it.stamp_of_ties);
            }
        }
    }

    /// Of the `arrivals` among the `rows` of a receipt. Under one with holes, each has an id of its own.
    fn stamps(
        &self,
        receipt: Receipt,
        rows: Range<usize>,
        arrivals: impl Iterator<Item = (usize, Nanos)>,
    ) -> impl Iterator<Item = (usize, Nanos)> {
        let first = receipt.notes.stored_as;
        let shift = (!first.is_known()).then(|| self.shift_since(receipt, rows));
        let arrivals = arrivals.take_while(move |_| !receipt.notes.has_holes);
        arrivals.map(move |(at, offset)| match shift {
            None => (at, first.time.saturating_add(offset)),
            Some(shift) => (at, self.rows[at].time.saturating_sub(shift)),
        })
    }

    /// How much later these `rows` are stamped, at most, than in the first try under a receipt that describes none.
    /// Its newest time is the last stamp, unless a log states that time or a resend has moved it.
    fn shift_since(&self, receipt: Receipt, rows: Range<usize>) -> Nanos {
        let (stamped, stated): (Vec<_>, Vec<_>) = rows.partition(|&at| self.has_stamp(at));
        let is_stated = |time| stated.iter().any(|&at| self.rows[at].time == time);
        let (times, is_moved) = (receipt.times(), receipt.notes.revision > 0);
        let (row, time) = match is_moved || is_stated(times.max) && !is_stated(times.min) {
            true => (stamped.first(), times.min),
            false => (stamped.last(), times.max),
        };
        row.map_or(0, |&at| self.rows[at].time.saturating_sub(time))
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
            Some(part) if let Some((own, run)) = self.run_beside(part) => {
                let offset = |at: usize| self.rows[at].time - self.rows[own].time;
                let stamps = run.clone().map(|at| first_stamp((at, offset(at))));
                return StoredAs::of_run(stamps.min().unwrap_or_default(), run.len());
            }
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
        self.is_described |= said.is_some();
        let own = self
            .own
            .into_iter()
            .chain([said.unwrap_or(StoredAs::at(receipt.newest_row))]);
        self.own = own.max_by_key(|it| (it.class.is_known(), *it));
    }

    fn share(&mut self, receipt: Receipt, is_whole: bool) {
        self.newest_row = self.newest_row.max(Some(receipt.newest_row));
        self.is_in_whole |= is_whole;
        self.is_in_described |= is_whole && receipt.notes.stored_as.is_known();
    }
}
