//! Rows whose stored copies have been dropped, though an id over them lasts.
//!
//! Ids last for the longest retention, and for the youngest of their rows. The retry of a dropped record is mostly
//! refused as too old. But one that states no time is young again in each try, and one that names itself may have
//! another level or service. Those must be stored again.
//!
//! 1. Receipts say how each row is stored (`stored_as`, `copies`). [`Known::suspects`] holds that against the floors.
//! 2. A suspect that has no receipt to itself takes *marks*, and the registrars are asked again (`record_ids::marks`).
//! 3. The caller reads what each [`Doubt`] calls for. That can only spare a suspect.
//! 4. The selection keeps the others. It revises their receipts or marks, so of two such tries only one commits.
//!
//! Invariant: a row is stored again only if a receipt puts its copy below a floor, or if that copy must have a
//! time and a service at which there is none.

mod copies;

use std::ops::Range;

use itertools::izip;
use stratum_model::{Expiry, Nanos};

pub(crate) use self::copies::StoredCopy;
use crate::{
    Cutoff, Id, IdKind, Identity, Known, Receipt, RowClass, Shape, StoredAs, record_ids::PARTS_MAX,
};

/// A row whose stored copy may have been dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Suspect {
    pub row: u32,
    /// Equal rows of one group need a stored copy each.
    pub group: u32,
    /// That of the copy.
    pub time: Nanos,
    /// It may be off by up to [`Self::STAMPS_MAX`], since the stored try may have had another order.
    pub is_approximate: bool,
    pub doubt: Doubt,
}

impl Suspect {
    /// The logs of a block are stamped a nanosecond apart.
    pub const STAMPS_MAX: Nanos = PARTS_MAX as Nanos;
}

/// What would spare a [`Suspect`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Doubt {
    /// Its tombstone, since a purged record stays purged.
    Purged,
    /// That, or an equal row above the floors. The level of its copy is unknown.
    Stored,
    /// The name of the other service under which it is stored, if no floor has passed it there.
    Service(RowClass),
}

impl Known {
    /// In order. `rows` has the service and the level of each, and `floors` is what rules have dropped.
    /// If the catalog `was_recovered`, a receipt of release 0.2 may have the time of a try that stored nothing.
    pub fn suspects<'a>(
        &self,
        identity: &Identity,
        floors: &[Expiry],
        was_recovered: bool,
        rows: impl Iterator<Item = (&'a str, Option<&'a str>)>,
    ) -> Vec<Suspect> {
        if self.stored.is_empty() || floors.is_empty() && !identity.is_described() {
            return Vec::new();
        }
        let dropped_before = self.horizon.dropped_before;
        let has_all_ids = self.horizon.lost == Cutoff::default() && dropped_before > 0;
        let copies = identity.copies(|kind, id| self.stored[kind].get(id), has_all_ids);
        let all = izip!(0.., &identity.rows, rows, copies);
        let suspects = all.filter_map(|(number, row, (service, own_level), copy)| {
            let at_any_level = |time| {
                let may_be_dropped = floors.iter().any(|it| it.covers_a_level(service, time));
                may_be_dropped.then_some((time, Doubt::Stored))
            };
            let (time, doubt) = match copy {
                StoredCopy::Alike | StoredCopy::Tied(_) => return None,
                // A line may be stored under its program's uid alone.
                StoredCopy::Expired if row.is_findable => (row.time, Doubt::Stored),
                StoredCopy::Expired => (Nanos::MIN, Doubt::Purged),
                StoredCopy::Findable => at_any_level(row.time)?,
                // Its id covers all that is compared of its row, but for the time.
                StoredCopy::Undescribed(time)
                    if !(was_recovered
                        || row.may_change_service
                        || identity.requires_certainty)
                        && time >= dropped_before =>
                {
                    at_any_level(time)?
                }
                StoredCopy::At(_) | StoredCopy::Undescribed(_) => {
                    let StoredAs { time, class } = copy.stored_as()?;
                    let level = if class.is_known() {
                        class.level()
                    } else {
                        own_level
                    };
                    let is_expired = time < dropped_before;
                    if !(is_expired || class.is_of(service)) {
                        let may_be_dropped = floors.iter().any(|it| time < it.before);
                        may_be_dropped.then_some((time, Doubt::Service(class)))?
                    } else if !(is_expired
                        || floors.iter().any(|it| it.covers(service, level, time)))
                    {
                        return None;
                    } else if row.names_itself && row.is_findable {
                        // A line may have come again under its program's uid alone.
                        (row.time, Doubt::Stored)
                    } else if row.names_itself && !class.is_known() {
                        (time, Doubt::Stored)
                    } else {
                        (time, Doubt::Purged)
                    }
                }
            };
            Some(Suspect {
                row: number,
                group: identity.group_of(number as usize),
                time,
                is_approximate: identity.is_arrival(number as usize),
                doubt,
            })
        });
        suspects.collect()
    }
}

impl Identity {
    /// Has these `rows`, which are in order, stored again whatever their ids say.
    pub fn set_dropped_rows(&mut self, rows: Vec<u32>) {
        self.dropped_rows = rows;
    }

    /// The names that cover no time, each with its row. A purge keeps such ids beside its tombstones.
    pub fn timeless_names(&self) -> impl Iterator<Item = (u32, Id)> {
        let parts = self.parts.iter();
        let names = parts.filter(|it| it.shape == Shape::Named && it.kind == IdKind::Block);
        names.map(|it| (it.rows.start, it.id))
    }

    pub(crate) fn is_dropped(&self, row: u32) -> bool {
        self.dropped_rows.binary_search(&row).is_ok()
    }

    /// What becomes of a `stored` receipt over these `rows`, once this try is stored too.
    pub(crate) fn revise(&self, stored: Receipt, rows: Range<usize>, is_block: bool) -> Receipt {
        let dropped_before = |row| self.dropped_rows.partition_point(|&it| (it as usize) < row);
        let has_dropped_rows = dropped_before(rows.start) < dropped_before(rows.end);
        let rows = &self.rows[rows];
        if has_dropped_rows || is_block && !rows.iter().all(|row| stored.covers(row)) {
            let own = Receipt::of(rows).with_holes(self.has_holes && is_block);
            return stored.united(own, &self.accepted);
        }
        stored
    }
}

#[cfg(test)]
mod tests;
