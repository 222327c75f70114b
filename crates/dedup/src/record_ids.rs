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
//! 6. Of two neighbours whose times are far apart, one try may refuse one and the next accept both. So
//!    each has an id for its *half* of the pair, whatever becomes of the other.
//! 7. A repeated log that states no time has ids that count its copies (`counts`).
//! 8. A record that is stored again after it was dropped may get ids that say so (`marks`).
//!
//! A record or a pair that occurs again in its block gets another id each time. So a stored one
//! cancels only one of them, and a line that is meant twice is kept twice. Under a key, records that name
//! themselves are numbered through the whole request.
//!
//! An id is short-lived only if stored rows show all that it does (`horizon`). That takes a record which names itself,
//! states its time and its service, and is stored as it was sent. Rows do not show which logs were neighbours.
//!
//! Every id covers the tenant, the signal and the key. None covers which records were refused as too
//! old or too new: a receipt tells that, or else each row has an id for its place (`holes`).

use std::ops::{Range, RangeInclusive};

use stratum_model::{Attributes, Nanos, Value, attribute};

pub(crate) use self::block::OriginHashes;
use self::block::{Block, Record};
pub use self::builder::IdentityBuilder;
use crate::{
    Id, IdKind, Item, Receipt, RowClass,
    digest::is_blank,
    equal_rows::EqualRow,
    evidence::{Row, is_certain},
    purged_logs::PurgedLog,
};

mod block;
mod builder;
mod counts;
mod deliveries;
mod former;
mod holes;
mod keyed;
mod marks;
mod pairs;

pub(crate) const UID_KEY: &str = "log.record.uid";
const INSTANCE_KEY: &str = "service.instance.id";
/// Of one request, so that its ids fit in a commit.
pub(crate) const PARTS_MAX: usize = 1_100_000;

/// A request cannot be stored with all its ids, and so is not stored at all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("its records need over {PARTS_MAX} ids, which is about one each")]
pub struct TooManyIds;

/// The ids of one request and of its parts. Its accepted records are its rows, numbered from 0.
#[derive(Clone, Debug)]
pub struct Identity {
    pub request: Option<Id>,
    /// In the order of their blocks. Within a block, pairs are in the order of their rows.
    pub parts: Vec<Part>,
    /// Rows that would be stored twice if their block came again in another request. None if there
    /// is a key.
    pub doubtful_rows: u32,
    /// In order. Empty unless stored rows have been searched.
    pub(crate) equal_rows: Vec<EqualRow>,
    /// Each row of which that search has counted the stored copies, with their number. In order.
    pub(crate) counted_rows: Vec<(u32, u32)>,
    /// The same for the first row of some `twins`, of only those copies that came in one block, or with the equals
    /// of their neighbours.
    pub(crate) copies_in_pieces: Vec<(u32, u32)>,
    /// In order. Empty unless tombstones have been searched.
    pub(crate) purged_logs: Vec<PurgedLog>,
    pub(crate) former_ids: Vec<former::FormerId>,
    pub(crate) has_idempotency_key: bool,
    /// See [`IdentityBuilder::require_certainty`].
    pub(crate) requires_certainty: bool,
    pub(crate) key_hash: Option<u64>,
    /// In order.
    weak_blocks: Vec<deliveries::WeakBlock>,
    pub(crate) rows: Vec<Row>,
    /// For each block that has rows, the row after its last.
    block_ends: Vec<u32>,
    /// For each row of a block that has pairs or a key, a hash of its record. It ends with the last such row.
    pub(crate) record_hashes: Vec<u64>,
    /// For each record that was too old or too new, the rows before it. Another try of the request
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
    /// The times between those of the records that were too old and too new.
    pub(crate) accepted: RangeInclusive<Nanos>,
    /// Whether this try or an earlier one has holes, so that every row has an id of its own.
    pub(crate) has_holes: bool,
    /// A stored receipt of it may have forgotten a range of rows before this time, so those are sought.
    pub(crate) forgotten_before: Nanos,
    /// See [`Self::set_dropped_rows`].
    pub(crate) dropped_rows: Vec<u32>,
    /// Empty unless it is a retry that may need them.
    pub(crate) marks: Vec<marks::Mark>,
    /// The times that were stamped on its logs as they arrived.
    pub(crate) arrivals: Range<Nanos>,
    /// Of each row. Empty unless any has a name that covers no time.
    pub(crate) classes: Vec<RowClass>,
}

/// Rows that have an id. Parts overlap: a row can be in its block and in two pairs.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Part {
    pub kind: IdKind,
    pub id: Id,
    pub shape: Shape,
    /// Equal parts of one request cancel each other only if this differs. It tells blocks apart,
    /// since a forwarder can join a block to its own retry. But whoever gives a key has made up the
    /// request itself, and means all of it.
    pub group: u32,
    pub rows: Range<u32>,
    pub is_short_lived: bool,
}

/// What a part is, and so what it proves if its id is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shape {
    /// A record that names itself. It is stored.
    Named,
    /// Two neighbours. They are stored if they lie in a run of such pairs that has an identity. With
    /// one row, it is that row's half of a pair.
    Pair,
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
    /// One of several equal logs. As many are stored as its receipt says.
    Count {
        /// How many this try has.
        copies: u32,
    },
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
        matches!(self.shape, Shape::Named | Shape::Place { .. })
    }

    pub(crate) fn is_count(&self) -> bool {
        matches!(self.shape, Shape::Count { .. })
    }

    /// Its id as it is first stored. `rows` are those of its request.
    pub(crate) fn item(&self, rows: &[Row]) -> Item {
        let receipt = || {
            let mut receipt = Receipt::of(&rows[self.range()]);
            if let Shape::Count { copies } = self.shape {
                receipt.notes.equal_rows = copies;
            }
            receipt
        };
        (self.id, self.kind.has_receipts().then(receipt))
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

    pub(crate) fn rows_of_block(&self, block: usize) -> Range<usize> {
        let start = block.checked_sub(1).map_or(0, |it| self.block_ends[it]);
        start as usize..self.block_ends[block] as usize
    }

    /// Equal records cancel each other only if this differs, as with [`Part::group`].
    pub(crate) fn group_of(&self, row: usize) -> u32 {
        match self.has_idempotency_key {
            true => 0,
            false => self.block_of(row) as u32,
        }
    }

    /// Those of `twins` that lie in the same block as the row.
    pub(crate) fn twins_in_block_of(&self, row: usize) -> &[(u32, u32)] {
        let before =
            |block| (self.twins).partition_point(|it| self.block_of(it.0 as usize) < block);
        let block = self.block_of(row);
        &self.twins[before(block)..before(block + 1)]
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
            + capacity_bytes(&self.equal_rows)
            + capacity_bytes(&self.counted_rows)
            + capacity_bytes(&self.purged_logs)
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
            + capacity_bytes(&self.dropped_rows)
            + capacity_bytes(&self.marks)
            + capacity_bytes(&self.classes)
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
