//! The ids of a request and of its parts.
//!
//! 1. A request has an id if it has an idempotency key, or a block with an identity (`evidence`).
//! 2. A record that names itself has an id, which covers little else, so that it is known whatever a
//!    Collector adds to it. That of a line of a file covers nothing else (`line`).
//! 3. A block with an identity has an id, so that it is known in another request, unless all its
//!    records name themselves.
//! 4. So that the pieces of such a block are known if it is cut, each pair of neighbours in it has
//!    an id too. One log out of a larger block never has, since threads that log one line do get
//!    the same nanosecond.
//! 5. So that it is known if its records come in another order, a block that is out of order also
//!    has the id that it would have if it were sorted by time. It has that only if a match would be
//!    certain (`evidence`), since replicas log the same lines in different orders.
//! 6. Pairs are those of the block as it was sent, so a log also has one with a neighbour that is rejected. Of two
//!    neighbours whose times are far apart, each has an id for its *half* of the pair, which expires with it alone.
//!    A log with a coarse time also gives ids to the pairs among the rejected logs beside it (`rowless`).
//! 7. A log with neither a name nor a time has *ties* to the nearest records that have either (`ties`).
//! 8. In a try that rejects or stamps any, each record without a name has an id for its *place* (`places`).
//!
//! A record or a pair that occurs again in its block gets another id each time. Under a key, records that name
//! themselves are numbered through the whole request.
//!
//! An id is short-lived only if stored rows show all that it does (`horizon`). That takes records which state their time
//! and their service and are stored as they were sent: one that names itself, or a pair whose rows have links.
//!
//! Every id covers the tenant, the signal and the key. None covers which records were rejected.

use std::{ops::Range, sync::Arc};

use stratum_model::{Attributes, Expiry, Nanos, Value, attribute};

pub(crate) use self::block::OriginHashes;
use self::block::{Block, Record};
pub(crate) use self::neighbours::{HalfLink, Neighbour};
pub use self::{
    builder::IdentityBuilder,
    joins::Join,
    neighbours::{Side, tombstone_delivery},
};
use crate::{
    Id, IdKind, Item, Known, Receipt, RowClass, StoredAs, Unsealed,
    digest::is_blank,
    evidence::{Row, is_certain},
};

mod altered;
mod block;
mod builder;
mod deliveries;
mod former;
pub(crate) mod joins;
mod keyed;
mod neighbours;
mod pairs;
mod places;
pub(crate) mod rowless;
pub(crate) mod sent_lines;
mod ties;

pub(crate) const UID_KEY: &str = "log.record.uid";
const INSTANCE_KEY: &str = "service.instance.id";
/// Of one request, so that its ids fit in a commit.
pub(crate) const PARTS_MAX: usize = 1_100_000;

/// A request cannot be stored with all its ids, and so is not stored at all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("its records need over {PARTS_MAX} ids, which is about one each")]
pub struct TooManyIds;

/// The ids of one request and of its parts. Its accepted records are its rows, numbered from 0.
#[derive(Clone, Debug, Default)]
pub struct Identity {
    pub request: Option<Id>,
    /// In the order of their blocks. Within a block, pairs are in the order of their rows.
    pub parts: Vec<Part>,
    /// Rows that would be stored twice if their block came again in another request. None if there
    /// is a key.
    pub doubtful_rows: u32,
    pub(crate) former_ids: Vec<former::FormerId>,
    pub(crate) has_idempotency_key: bool,
    /// See [`IdentityBuilder::require_certainty`].
    pub(crate) requires_certainty: bool,
    /// See [`IdentityBuilder::link_rows`].
    pub(crate) has_links: bool,
    pub(crate) key_hash: Option<u64>,
    /// In order.
    weak_blocks: Vec<deliveries::WeakBlock>,
    pub(crate) rows: Vec<Row>,
    /// For each block that has rows, the row after its last.
    pub(crate) block_ends: Vec<u32>,
    /// For each row of a block that has pairs or a key, a hash of its record. It ends with the last such row.
    pub(crate) record_hashes: Vec<u64>,
    /// For each record that was rejected, the rows before it. Another try of the request
    /// may have a row for it.
    pub(crate) refused: Vec<u32>,
    /// For each row under a [`Shape::Sorted`], its place in the sorted block, where refused records
    /// count too. It ends with the last such row.
    pub(crate) ranks: Vec<u32>,
    /// The pairs that occur in several places of their block, other than in one run of equal records:
    /// the first row of each occurrence, with that of the last occurrence.
    pub(crate) scattered_pairs: Vec<(u32, u32)>,
    /// The logs without a uid that occur several times in their block: each row after the first row
    /// that equals it, in order.
    pub(crate) twins: Vec<(u32, u32)>,
    /// Under a key, the records that occur in several blocks: a hash of each with its row, in order.
    pub(crate) repeats: Vec<(u64, u32)>,
    /// The rejected neighbours of its logs that have pairs, in order.
    rejected_neighbours: Vec<(u32, Side, Neighbour)>,
    /// The rejected logs beside those with coarse times, in the order of those, and then outwards.
    rejected_runs: Vec<(u32, Side, Neighbour)>,
    /// Whether this try or an earlier one has holes, so that every row has an id of its own.
    pub(crate) has_holes: bool,
    /// Of each row. Empty unless any has an id that covers no time.
    pub(crate) classes: Vec<RowClass>,
    /// In order.
    pub(crate) joins: Vec<Join>,
    pub(crate) sent_lines: Arc<sent_lines::SentLines>,
    /// The rows whose names do not follow from any uid that they show, in order.
    pub(crate) named_apart: Vec<u32>,
    /// `None` unless it is sealed (`seal`).
    pub(crate) unsealed: Option<Unsealed>,
    /// If it is: what the id of each part was.
    pub(crate) unsealed_ids: Vec<Id>,
    /// The service of its rows from each of these on.
    services: Vec<(u32, Box<str>)>,
}

/// Rows that have an id. Parts overlap: a row can be in its block and in two pairs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Part {
    pub kind: IdKind,
    pub id: Id,
    pub shape: Shape,
    pub rows: Range<u32>,
    pub is_short_lived: bool,
}

/// What a part is, and so what it proves if its id is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shape {
    /// A record that names itself. It is stored.
    Named,
    /// Two rows in a row. They were sent together.
    Pair,
    /// A log's half of the pair on that side of it.
    Half(Side),
    /// The pair of a log with a neighbour that is rejected. It has the id that it would have with two rows.
    RejectedPair {
        side: Side,
        /// Otherwise it is only asked about.
        is_written: bool,
    },
    /// Two neighbours near this row, which a try has both rejected.
    RowlessPair {
        /// Otherwise it is only asked about.
        is_written: bool,
    },
    /// The rows that its receipt covers are stored.
    Block {
        /// How many of its records come before its first row, and were refused.
        refused_before: u32,
    },
    /// The block of the part before it, with its records sorted. It proves as much as a block.
    Sorted,
    /// One record, by its place in its block or request. It is stored.
    Place {
        /// Whether a match of that block or request would be.
        is_certain: bool,
    },
    /// A log with neither a name nor a time, by all that lies between it and a record that has either.
    Tie {
        /// Whether that record has one by itself.
        has_identity: bool,
        /// Whether that record has a name.
        is_certain: bool,
        /// How often its block has this log.
        copies: u32,
    },
    /// A log with a uid and a time that has been stored again. Its name has no receipt to revise.
    Mark,
}

impl Part {
    pub(crate) fn range(&self) -> Range<usize> {
        self.rows.start as usize..self.rows.end as usize
    }

    /// Whether its receipt tells which of its rows are stored.
    pub(crate) fn is_block(&self) -> bool {
        matches!(self.shape, Shape::Block { .. } | Shape::Sorted)
    }

    pub(crate) fn is_of_one_record(&self) -> bool {
        matches!(self.shape, Shape::Named | Shape::Place { .. } | Shape::Mark)
    }

    pub(crate) fn is_tie(&self) -> bool {
        matches!(self.shape, Shape::Tie { .. })
    }

    /// Whether a commit adds its id if that is new.
    pub(crate) fn is_written(&self) -> bool {
        !matches!(
            self.shape,
            Shape::Mark
                | Shape::RowlessPair { is_written: false }
                | Shape::RejectedPair {
                    is_written: false,
                    ..
                }
        )
    }

    /// Its id, with a receipt for the times of its rows. `rows` are those of its request.
    pub(crate) fn item(&self, rows: &[Row]) -> Item {
        (
            self.id,
            (self.kind.has_receipts()).then(|| Receipt::of(&rows[self.range()])),
        )
    }
}

impl Identity {
    pub fn row_count(&self) -> usize {
        self.rows.len()
    }

    /// The number of the row's block, among those that have rows.
    pub(crate) fn block_of(&self, row: usize) -> usize {
        self.block_ends.partition_point(|&end| end as usize <= row)
    }

    /// The rows of each block that has any.
    pub(crate) fn block_ranges(&self) -> impl Iterator<Item = Range<usize>> {
        let starts = [&0].into_iter().chain(&self.block_ends);
        std::iter::zip(starts, &self.block_ends).map(|it| *it.0 as usize..*it.1 as usize)
    }

    /// Equal records cancel each other only if this differs.
    pub(crate) fn group_of(&self, row: usize) -> u32 {
        match self.has_idempotency_key {
            true => 0,
            false => self.block_of(row) as u32,
        }
    }

    /// Whether a log without a uid occurs several times in this block.
    pub(crate) fn has_twins_in(&self, block: Range<usize>) -> bool {
        let next = self
            .twins
            .partition_point(|it| (it.0 as usize) < block.start);
        (self.twins.get(next)).is_some_and(|it| block.contains(&(it.0 as usize)))
    }

    /// Whether the row has no name, and was stamped on arrival.
    pub(crate) fn is_arrival(&self, at: usize) -> bool {
        self.rows[at].is_stamped && !self.rows[at].names_itself
    }

    /// Whether the row has a time and no name.
    pub(crate) fn is_timed_log(&self, at: usize) -> bool {
        !(self.rows[at].is_stamped || self.rows[at].names_itself)
    }

    /// Tells it the service and the level of each row, by which retention rules go.
    pub fn note_rows<'a>(&mut self, rows: impl Iterator<Item = (&'a str, Option<&'a str>)>) {
        if self.request.is_none() && self.parts.is_empty() {
            return;
        }
        let has_classes = self.timeless_names().next().is_some()
            || (0..self.rows.len()).any(|at| self.is_arrival(at));
        let mut classes = Vec::new();
        for (at, (service, level)) in (0..).zip(rows) {
            if self.services.last().is_none_or(|it| *it.1 != *service) {
                self.services.push((at, service.into()));
            }
            classes.extend(has_classes.then(|| RowClass::of(service, level)));
        }
        self.note_classes(classes.into_iter());
    }

    pub(crate) fn note_classes(&mut self, classes: impl Iterator<Item = RowClass>) {
        let own = |(row, class): (&Row, RowClass)| match row.may_change_service {
            true => class,
            false => class.without_service(),
        };
        self.classes = std::iter::zip(&self.rows, classes).map(own).collect();
    }

    pub(crate) fn service_of(&self, at: usize) -> &str {
        let end = self.services.partition_point(|it| it.0 as usize <= at);
        self.services[..end].last().map_or("", |it| &it.1)
    }

    /// Whether it has a name, and a try of it at another level may lie under one of the `floors`.
    pub(crate) fn is_under_a_floor(&self, at: usize, floors: &[Expiry]) -> bool {
        let row = &self.rows[at];
        row.names_itself
            && floors
                .iter()
                .any(|it| it.covers_a_level(self.service_of(at), row.time))
    }

    /// Whether its decision may depend on the floors of rules that hide these rows by now.
    pub fn needs_floors(&self, known: &Known, hidden: &[Expiry]) -> bool {
        let has_ids = !known.stored.is_empty();
        !hidden.is_empty()
            && (has_ids && !self.classes.is_empty()
                || (has_ids || known.calls_for_a_search(self))
                    && (0..self.rows.len()).any(|at| self.is_under_a_floor(at, hidden)))
    }

    /// The ids of single records that cover no time, each with its row. A purge keeps such ids beside its tombstones.
    pub fn timeless_names(&self) -> impl Iterator<Item = (u32, Id)> {
        let parts = self
            .parts
            .iter()
            .filter(|it| it.is_of_one_record() && it.is_written());
        (parts.filter(|it| it.kind == IdKind::Block)).map(|it| (it.rows.start, it.id))
    }

    pub fn has_holes(&self) -> bool {
        self.has_holes
    }

    /// The receipt of the whole request, as it is first stored.
    pub(crate) fn receipt(&self) -> Receipt {
        Receipt::of(&self.rows).with_holes(self.has_holes)
    }

    /// The id of one of its parts, as it is first stored with its rows.
    pub(crate) fn item(&self, part: &Part) -> Item {
        let (id, receipt) = part.item(&self.rows);
        let complete = |it: Receipt| match part.is_of_one_record() || part.is_tie() {
            true => it.stored_as(StoredAs {
                time: it.newest_row,
                class: self
                    .classes
                    .get(part.range().start)
                    .copied()
                    .unwrap_or_default(),
            }),
            false => it.with_holes(self.has_holes && part.is_block()),
        };
        let mut receipt = receipt.map(complete);
        if let (
            Some(receipt),
            Shape::Tie {
                copies: copies @ 2..,
                ..
            },
        ) = (&mut receipt, part.shape)
        {
            receipt.notes.equal_rows = copies;
        }
        (id, receipt)
    }

    /// Tries of one request have the same rows only if this is the same.
    pub fn rejected_records(&self) -> &[u32] {
        &self.refused
    }

    /// The parts that are a [`Shape::Block`].
    pub(crate) fn blocks(&self) -> impl Iterator<Item = &Part> {
        (self.parts.iter()).filter(|it| matches!(it.shape, Shape::Block { .. }))
    }

    /// How many rows the sender must be told were not stored, if the whole request is left out.
    /// `told_before` is what the try that was stored was told.
    pub fn equal_rows_of_retry(&self, told_before: u32) -> u32 {
        let rows = self.rows.len() as u32;
        if self.is_certain(&self.rows) {
            told_before.min(rows)
        } else {
            rows
        }
    }

    /// How many of the rows that are not `kept` have neither a key nor a name, and so are taken for a
    /// retry by their contents and times alone. With an empty list, no row is kept.
    pub fn rows_matched_by_times(&self, kept: &[bool]) -> u32 {
        let is_matched =
            |(at, row): &(usize, &Row)| !row.names_itself && kept.get(*at) != Some(&true);
        match self.has_idempotency_key {
            true => 0,
            false => self.rows.iter().enumerate().filter(is_matched).count() as u32,
        }
    }

    pub(crate) fn is_certain(&self, rows: &[Row]) -> bool {
        self.has_idempotency_key || is_certain(rows)
    }

    pub fn memory_bytes(&self) -> usize {
        capacity_bytes(&self.parts)
            + capacity_bytes(&self.former_ids)
            + capacity_bytes(&self.block_ends)
            + capacity_bytes(&self.record_hashes)
            + capacity_bytes(&self.weak_blocks)
            + capacity_bytes(&self.rows)
            + capacity_bytes(&self.refused)
            + capacity_bytes(&self.ranks)
            + capacity_bytes(&self.scattered_pairs)
            + capacity_bytes(&self.twins)
            + capacity_bytes(&self.repeats)
            + capacity_bytes(&self.rejected_neighbours)
            + capacity_bytes(&self.rejected_runs)
            + capacity_bytes(&self.services)
            + capacity_bytes(&self.classes)
            + capacity_bytes(&self.joins)
            + self.sent_lines.memory_bytes()
            + capacity_bytes(&self.named_apart)
            + capacity_bytes(&self.unsealed_ids)
    }
}

fn sent_time(row: &Row) -> Option<Nanos> {
    (!row.is_stamped).then_some(row.time)
}

fn id(kind: IdKind, newest: Option<Nanos>, neighbourhood: u64, hash: u128) -> Id {
    match newest {
        Some(newest) => Id::new(kind, newest, hash),
        None => Id::timeless(neighbourhood, hash),
    }
}

/// ULIDs, UUIDs of version 7 and counters that were made together begin alike.
fn first_bytes(uid: &Value) -> u64 {
    let bytes = match uid {
        Value::Text(text) => text.as_bytes(),
        Value::Bytes(bytes) => bytes,
        Value::Int(number) => return (*number as u64) >> 16,
        _ => &[],
    };
    let mut first = [0; 8];
    let length = bytes.len().min(first.len());
    first[..length].copy_from_slice(&bytes[..length]);
    u64::from_be_bytes(first)
}

pub(crate) fn value_of<'v, 'a>(attributes: &'v Attributes<'a>, key: &str) -> Option<&'v Value<'a>> {
    attribute(attributes, key).filter(|value| !is_blank(value))
}

fn capacity_bytes<T>(list: &Vec<T>) -> usize {
    list.capacity() * size_of::<T>()
}

pub(crate) mod line;
#[cfg(test)]
pub(crate) mod tests;
