//! What is kept with the id of a request or a block: which of its records were stored.
//!
//! Which records are rejected changes with time, with the retention and with its rules, so two tries of one request
//! can have different rows. A try that rejects none and stamps no unnamed log stores them all, and its receipt *covers*
//! them. Any other try has *holes*: its receipts cover nothing, and each record has an id of its own (`record_ids::places`).
//!
//! Stored receipts may also cover one or two ranges of times, and a recovery unites those of two tries.
//!
//! Only the receipt of a single record is ever revised, when that record is stored again.

use std::{cmp::Reverse, ops::RangeInclusive};

use stratum_model::{Nanos, TimeRange};
use stratum_wire::{convert, message};

use crate::{StoredAs, evidence::Row};

/// Which of the records under an id are stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Receipt {
    /// The time of the oldest row, stated or stamped on arrival, but for [`Notes::earlier`].
    pub oldest_row: Nanos,
    /// The id is kept until this row is gone for good.
    pub newest_row: Nanos,
    pub notes: Notes,
}
message!(Receipt { 1 newest_row, 2 notes, 3 oldest_row });

/// The parts of a receipt that are nearly always zero.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Notes {
    /// Counts the changes of the receipt. A commit must raise it by one (compare and swap).
    pub revision: u32,
    /// Of a request: how many rows were left out on weak evidence. Its retries are told of them too.
    /// Of a tie: how many copies of its log were stored together, if several were.
    pub equal_rows: u32,
    /// The records of these times are stored too.
    pub earlier: TimeRange,
    /// Records between the oldest row and the newest may have been refused, so it covers only `earlier`.
    /// Each other stored record has an id of its own.
    pub has_holes: bool,
    /// Only under the ids of records whose stored time may differ between tries.
    pub stored_as: StoredAs,
}

impl Default for Notes {
    fn default() -> Self {
        Self {
            revision: 0,
            equal_rows: 0,
            earlier: TimeRange::EMPTY,
            has_holes: false,
            stored_as: StoredAs::default(),
        }
    }
}

/// The top bit of the stored `equal_rows`.
const HAS_HOLES: u32 = 1 << 31;

/// Fields 1 to 4 counted rejections in legacy receipts.
struct StoredNotes {
    revision: u32,
    /// With [`HAS_HOLES`].
    equal_rows: u32,
    earlier: Option<TimeRange>,
    stored_as: Option<StoredAs>,
}
message!(StoredNotes { 5 revision, 6 equal_rows, 7 earlier, 8 stored_as });
convert!(
    Notes as StoredNotes,
    |notes| StoredNotes {
        revision: notes.revision,
        equal_rows: notes.equal_rows | if notes.has_holes { HAS_HOLES } else { 0 },
        earlier: Some(notes.earlier).filter(|it| !it.is_empty()),
        stored_as: Some(notes.stored_as).filter(|it| it.is_known()),
    },
    |stored| Ok(Notes {
        revision: stored.revision,
        equal_rows: stored.equal_rows & !HAS_HOLES,
        earlier: stored.earlier.unwrap_or(TimeRange::EMPTY),
        has_holes: stored.equal_rows & HAS_HOLES != 0,
        stored_as: stored.stored_as.unwrap_or_default(),
    })
);

impl Receipt {
    /// For `rows` that are stored together. There must be some.
    pub(crate) fn of(rows: &[Row]) -> Self {
        let times = rows.iter().map(|row| row.time);
        Self {
            oldest_row: times.clone().min().unwrap_or_default(),
            newest_row: times.max().unwrap_or_default(),
            notes: Notes::default(),
        }
    }

    /// The same, of a try that may have had holes.
    pub(crate) fn with_holes(mut self, has_holes: bool) -> Self {
        self.notes.has_holes = has_holes;
        self
    }

    pub(crate) fn stored_as(mut self, stored_as: StoredAs) -> Self {
        self.notes.stored_as = stored_as;
        self
    }

    /// For a record that is stored within that `row`. A revised receipt still takes in the times of the last.
    pub(crate) fn moved_to(mut self, row: StoredAs) -> Self {
        let mut times = TimeRange {
            min: row.time,
            max: row.time,
        };
        if self.notes.revision > 0 {
            times = times.hull(self.times());
        }
        (self.oldest_row, self.newest_row) = (times.min, times.max);
        self.stored_as(row)
    }

    /// From its oldest row to its newest.
    pub(crate) fn times(self) -> TimeRange {
        TimeRange {
            min: self.oldest_row.min(self.notes.earlier.min),
            max: self.newest_row,
        }
    }

    /// Those of which every record is stored, the latest first.
    fn ranges(self) -> impl Iterator<Item = TimeRange> {
        let (min, max) = (self.oldest_row, self.newest_row);
        let ranges = [TimeRange { min, max }, self.notes.earlier];
        let whole = ranges.into_iter().skip(self.notes.has_holes.into());
        whole.filter(|it| !it.is_empty())
    }

    /// Whether the record of `row` is stored. A try that refuses one which states no time has holes.
    pub(crate) fn covers(&self, row: &Row) -> bool {
        let is_stored = |time| self.ranges().any(|it| it.contains(time));
        (row.is_stamped && !self.notes.has_holes) || row.times_of_tries().into_iter().any(is_stored)
    }

    /// What the receipt of a request or a block tells of any one of its rows: at most a time that it is not before.
    pub(crate) fn of_any_row(self) -> Self {
        self.stored_as(StoredAs::at(self.notes.stored_as.time))
            .passed_on()
    }

    /// For a new id of the record that this one stands for, so that the two expire together.
    pub(crate) fn passed_on(self) -> Self {
        let TimeRange { min, max } = self.times();
        let receipt = Self {
            oldest_row: min,
            newest_row: max,
            notes: Notes::default(),
        };
        receipt.stored_as(self.notes.stored_as)
    }

    /// For a record that is stored again. It takes in the times of the `last` receipt, so that it counts as the later
    /// one, and has the revision after the `stored` one.
    pub(crate) fn after(mut self, last: Option<Self>, stored: Option<Self>) -> Self {
        let times = last
            .map_or(TimeRange::EMPTY, Self::times)
            .hull(self.times());
        (self.oldest_row, self.newest_row) = (times.min, times.max);
        self.notes.revision = stored.map_or(0, |it| it.notes.revision) + 1;
        self
    }

    /// Whether it covers every row that `other` does.
    pub(crate) fn takes_in(&self, other: &Self) -> bool {
        let mut ranges = other
            .ranges()
            .chain(other.notes.has_holes.then(|| other.times()));
        ranges.all(|range| self.ranges().any(|it| it.covers(range)))
    }

    /// What this and `new` cover, if the try of `new` refused no record within `accepted`. A range stays
    /// apart if a record that both tries refused may lie between them. Of three, the oldest is forgotten,
    /// and rows must answer for it.
    pub(crate) fn united(self, new: Self, accepted: &RangeInclusive<Nanos>) -> Self {
        if self.notes.has_holes || new.notes.has_holes {
            let times = self.times().hull(new.times());
            let whole = self.ranges().chain(new.ranges()).next();
            return Self {
                oldest_row: times.min,
                newest_row: times.max,
                notes: Notes {
                    earlier: whole.unwrap_or(TimeRange::EMPTY),
                    has_holes: true,
                    ..self.notes
                },
            };
        }
        let (mut ranges, joined): (Vec<_>, Vec<_>) = self.ranges().partition(|it| {
            *accepted.start() > it.max.saturating_add(1)
                || *accepted.end() < it.min.saturating_sub(1)
        });
        ranges.push(joined.into_iter().fold(new.times(), TimeRange::hull));
        ranges.sort_by_key(|it| Reverse(it.max));
        let earlier = ranges.get(1).copied().unwrap_or(TimeRange::EMPTY);
        Self {
            oldest_row: ranges[0].min,
            newest_row: ranges[0].max,
            notes: Notes {
                earlier,
                ..self.notes
            },
        }
    }

    /// Of two receipts for one id, the one for which this is greater is the later. It is either a
    /// revision, or was stored after the other's rows were gone.
    pub(crate) fn recency(&self) -> impl Ord + use<> {
        let earlier = self.notes.earlier;
        (
            self.newest_row,
            Reverse(self.oldest_row),
            self.notes.revision,
            // Of two tries with the same times, a recovery must keep the one that covers them.
            !self.notes.has_holes,
            (earlier.max, Reverse(earlier.min)),
            self.notes.stored_as,
        )
    }
}
